package history

import (
	"context"
	"errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

// CheckPeersHaveNoObjects fails if most of the peers that answer have segments in an object store. Replicas
// without that store could otherwise replace them all, and no erasure would reach the objects again.
func CheckPeersHaveNoObjects(ctx context.Context, peers []Peer) error {
	answerCount, holderCount := 0, 0
	var failures error
	for _, peer := range peers {
		archived, isArchived := peer.(storage.ArchivedCopy)
		if !isArchived {
			continue
		}
		hasObjects, err := storage.PeerHasObjects(ctx, archived)
		if failures = errors.Join(failures, err); err == nil {
			answerCount++
		}
		if hasObjects {
			holderCount++
		}
	}
	switch {
	case answerCount == 0:
		return failures
	case holderCount > answerCount/2:
		return entry.Errorf(entry.CodeInvalidConfiguration, "the shard has segments in an object store, but this node has no object_store; set it, and restart the node")
	}
	return nil
}

package history

import (
	"context"
	"errors"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// countObjectStores returns the number of stores of the peer's node. An earlier release shows only one that has a segment.
func (p RemotePeer) countObjectStores(ctx context.Context) (int, error) {
	response, err := callPeer(ctx, p.Service.ListReferences, &api.ListReferencesRequest{Shard: string(p.Shard), FromPosition: 1})
	if len(response.GetReferences()) > 0 || response.GetEvictedPosition() > 0 {
		return max(1, int(response.ObjectStoreCount)), err
	}
	return int(response.GetObjectStoreCount()), err
}

// CheckPeersHaveNoOtherStores fails if most of the peers that answer have more than storeCount object stores. Replicas
// without a store could otherwise replace them all, and neither a record nor an erasure would reach it again.
func CheckPeersHaveNoOtherStores(ctx context.Context, peers []Peer, storeCount int) error {
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer Peer) bool {
		_, isRemote := peer.(RemotePeer)
		return !isRemote
	})
	type answer struct {
		storeCount int
		err        error
	}
	answers := make(chan answer, len(peers))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, peer := range peers {
		go func() {
			count, err := peer.(RemotePeer).countObjectStores(ctx)
			answers <- answer{count, err}
		}()
	}
	var higherCount, otherCount int
	var failures error
	// No further answer matters once half of the peers have no more stores.
	for i := 0; i < len(peers) && 2*otherCount < len(peers); i++ {
		switch received := <-answers; {
		case received.err != nil:
			failures = errors.Join(failures, received.err)
		case received.storeCount > storeCount:
			higherCount++
		default:
			otherCount++
		}
	}
	switch {
	case higherCount+otherCount == 0:
		return failures
	case higherCount > otherCount:
		return entry.Errorf(entry.CodeInvalidConfiguration, "the shard's replicas use an object store, but this node has no %s; set it, and restart the node", objectstore.SettingNames[storeCount])
	}
	return nil
}

package node

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// runStoreWatch reads the owner record of each store until ctx ends. Another record means that the store was replaced
// or handed over, so what the replicas know of it is void, even if their shards are idle. An earlier copy of the
// store has the same record, so each poll also lists the tail of one shard that the node leads.
func (n *Node) runStoreWatch(ctx context.Context) {
	if !n.mayBeSuperseded() {
		return
	}
	_ = objectstore.RunOnEachStore(n.objects, func(storeIndex int, store objectstore.Bucket) error {
		var previous *objectstore.Ownership
		var isRecorded bool
		var listedName entry.ShardName
		for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, ownerPollInterval) {
			isRecorded = isRecorded || n.recordUsedStore(ctx, storeIndex, store) == nil
			ownership, err := storage.ReadStoreOwnership(ctx, store)
			if err != nil {
				continue // The replicas report a store that does not answer.
			}
			n.health.recordProblem(n.logger, problemStoreOmitted, n.checkSecondStore(ownership))
			hasChanged := previous != nil && ownership != *previous
			hasLoss := hasChanged && ownership.ShowsLossOf(*previous)
			if hosted := n.findNextLedShard(listedName); hosted != nil && !hasChanged {
				listedName, hasLoss = hosted.GetName(), hosted.tail.HasLostRecords(ctx, storeIndex)
			}
			if hasChanged || hasLoss {
				for _, hosted := range n.listShards() {
					hosted.requestStoreVerification()
					if hasLoss {
						hosted.tail.ReportReplacement(storeIndex)
					}
				}
			}
			previous = &ownership
		}
		return nil
	})
}

// findNextLedShard returns the shard that the node leads and whose name cyclically follows previous, or nil.
func (n *Node) findNextLedShard(previous entry.ShardName) *hostedShard {
	led := slices.DeleteFunc(n.listShards(), func(hosted *hostedShard) bool { return !hosted.LeadsShard() })
	if len(led) == 0 {
		return nil
	}
	return led[max(0, slices.IndexFunc(led, func(hosted *hostedShard) bool { return hosted.GetName() > previous }))]
}

// requestStoreVerification makes the replica compare the stores with its history again. It requires an object store.
func (h *hostedShard) requestStoreVerification() {
	h.ownership.Store(nil)
	h.tail.RequestVerification()
	if h.archive != nil {
		h.archive.RequestListing()
	}
}

// checkSecondStore fails if the store of ownership has had a second one that the node's configuration lacks.
func (n *Node) checkSecondStore(ownership objectstore.Ownership) error {
	if ownership.HasSecondStore && n.config.SecondObjectStore == "" {
		return storage.ErrSecondStoreOmitted
	}
	return nil
}

// checkErasureReachesAllStores is checkSecondStore with a new read. A rehearsal erases in no store.
func (n *Node) checkErasureReachesAllStores(ctx context.Context) error {
	if !n.mayBeSuperseded() || n.config.SecondObjectStore != "" {
		return nil
	}
	ownership, err := storage.ReadStoreOwnership(ctx, n.objects)
	if err != nil {
		return entry.Errorf(entry.CodeUnavailable, "the object store may still hold erased content: %v", err)
	}
	if err := n.checkSecondStore(ownership); err != nil {
		return entry.Errorf(entry.CodeAlreadyExists, "node %s: %v", n.config.Name, err)
	}
	return nil
}

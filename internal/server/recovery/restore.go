package recovery

import (
	"context"
	"errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// selectHistory returns the result of chooseHistory, and refuses any loss that request does not name.
func (s *storedHistories) selectHistory(request replica.RecoveryRequest) (Extension, error) {
	chosen := chooseHistory(s.Histories, &s.StoreContent, request)
	selected := s.extensions[chosen.index]
	if chosen.unusable == nil || request.AcceptsLossAfter(selected.Position) {
		return selected, chosen.conflict
	}
	return selected, errors.Join(chosen.conflict, entry.Errorf(entry.CodeUnsafeChange, "the object store may hold receipts of %[1]s after position %[2]d that cannot be used: %[3]v; "+
		"repair the store, or accept their loss with --accept-loss-after %[1]s=%[2]d", request.Shard, selected.Position, chosen.unusable))
}

// ReadStoredRegistry verifies the registry at location from its genesis. acceptLossAfter may be nil.
func ReadStoredRegistry(ctx context.Context, location archive.Location, trustedSets []entry.Hash, acceptLossAfter *uint64) (*batch.RegistryHistory, error) {
	var stored storedHistories
	if err := stored.addRegistryHistories(ctx, location, trustedSets); err != nil {
		return nil, err
	}
	if len(stored.Histories) == 0 {
		return nil, errors.Join(entry.Errorf(entry.CodeNotFound, "the object store has no usable records of %s", location.Shard), joinErrorsAfter(stored.Unusable, 0))
	}
	stored.readOwner(ctx, location.Bucket, stored.Histories[0].state.GetRegistry(), location.Shard)
	selected, err := stored.selectHistory(replica.RecoveryRequest{Shard: location.Shard, AcceptLossAfter: acceptLossAfter})
	if err != nil {
		return nil, err
	}
	return &batch.RegistryHistory{State: selected.state, Head: selected.tail.head, Batches: selected.batches}, nil
}

// StoredHistory is a data shard's history in the object store.
type StoredHistory struct {
	Extension
}

// FindStoredHistory returns the history with which a shard of state resumes after the loss of every disk. It reads only the
// records from the last checkpoint of the sealed segments on. empty is an empty store of that shard, which it does not change.
func FindStoredHistory(ctx context.Context, state *registry.State, name entry.ShardName, empty *storage.ShardStore, acceptLossAfter *uint64) (*StoredHistory, error) {
	request := replica.RecoveryRequest{Shard: name, AcceptLossAfter: acceptLossAfter}
	var stored storedHistories
	if err := stored.addShardHistories(ctx, Input{Request: request, Store: empty, VerifyHead: func(head proof.Head) error { return state.VerifyHead(name, head) }}); err != nil {
		return nil, err
	}
	if len(stored.Histories) == 0 {
		stored.addHistory(Extension{History: newHistory(verifier.New(empty.GetShardID()), map[uint64]entry.Hash{})})
	}
	stored.readOwner(ctx, empty.GetObjectStore(), state, name)
	selected, err := stored.selectHistory(request)
	return &StoredHistory{selected}, err
}

// FindHead returns the signed head at the history's end, if the store has that.
func (h *StoredHistory) FindHead() (_ proof.Head, isFound bool) {
	if h.tail == nil {
		return proof.Head{}, false
	}
	return h.tail.head, h.tail.head.Size == h.Position
}

// Install makes the empty target hold the history, and returns the verifier at its end. target gets only the records
// after the sealed segments. Its backfill finds and verifies the others in the object store.
func (h *StoredHistory) Install(ctx context.Context, target *storage.ShardStore) (*verifier.Verifier, error) {
	state, err := cloneVerifier(h.getObjectsEnd().state)
	if err != nil {
		return nil, err
	}
	if chain := state.GetChain(); len(h.objects) > 0 {
		if err := target.StartAfterObjects(storage.Start{Position: chain.GetPosition(), ChainHash: chain.GetChainHash(), Frontier: chain.GetFrontier()}); err != nil {
			return nil, err
		}
	}
	for verified, err := range h.readBatches(ctx, target.GetCurrentLog(), state) {
		if err == nil {
			err = target.Append(verified)
		}
		if err != nil {
			return nil, err
		}
	}
	return state, nil
}

// EmptyReplica is a shard's directory on a stopped node.
type EmptyReplica interface {
	// Fill keeps the records that install stores, which end at its result.
	Fill(install func(*storage.ShardStore) (*verifier.Verifier, error)) error
	// Clear undoes Fill.
	Clear() error
}

// InstallOnAll gives each of replicas the same result of find. A running owner may meanwhile erase an event of a tail that
// is too large for memory, whose stub then cites a later tombstone. It then starts again with the longer history.
func InstallOnAll(ctx context.Context, replicas []EmptyReplica, find func(empty *storage.ShardStore) (*StoredHistory, error)) (history *StoredHistory, err error) {
	for attempt := 1; ; attempt++ {
		for i := 0; i < len(replicas) && err == nil; i++ {
			err = replicas[i].Fill(func(target *storage.ShardStore) (_ *verifier.Verifier, err error) {
				if i == 0 {
					if history, err = find(target); err != nil {
						return nil, err
					}
				}
				return history.Install(ctx, target)
			})
		}
		if entry.GetCode(err) != entry.CodeInvalidStub || attempt == maxReadAttemptCount {
			return history, err
		}
		for _, cleared := range replicas {
			if err = cleared.Clear(); err != nil {
				return nil, err
			}
		}
	}
}

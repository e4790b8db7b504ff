package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// storeEvidence is what the object store alone holds of a shard.
type storeEvidence struct {
	histories []Extension
	unusable  []archive.UnusableObject
}

// selectHistory returns the history with the latest epoch. It refuses if the store shows that there was a longer or a later
// one, unless request accepts that loss. readOwnerEpoch returns the epoch that has taken the store over.
func (e *storeEvidence) selectHistory(request replica.RecoveryRequest, readOwnerEpoch func(Extension) (uint64, error)) (Extension, error) {
	if len(e.histories) == 0 {
		return Extension{}, errors.Join(entry.Errorf(entry.CodeNotFound, "the object store has no usable records of %s", request.Shard), joinErrorsAfter(e.unusable, 0))
	}
	latestEpoch := slices.MaxFunc(e.histories, func(a, b Extension) int { return cmp.Compare(a.EpochNumber, b.EpochNumber) }).EpochNumber
	latest := slices.DeleteFunc(slices.Clone(e.histories), func(history Extension) bool { return history.EpochNumber < latestEpoch })
	var positions []uint64
	for _, history := range latest {
		positions = append(positions, history.Position)
	}
	if index := slices.IndexFunc(positions, request.AcceptsLossAfter); index >= 0 && !slices.Contains(positions[index+1:], positions[index]) {
		return latest[index], nil
	}
	if len(latest) > 1 {
		return Extension{}, entry.Errorf(entry.CodeForkDetected, "the object store holds histories of %[1]s with the same epoch that end at positions %[2]v; "+
			"move the other's objects away, or keep one with --accept-loss-after %[1]s=POSITION", request.Shard, positions)
	}
	selected := latest[0]
	ownerEpoch, err := readOwnerEpoch(selected)
	if err == nil && ownerEpoch > latestEpoch {
		err = fmt.Errorf("it belongs to epoch %d, but its usable records are of epoch %d", ownerEpoch, latestEpoch)
	}
	if err = errors.Join(err, joinErrorsAfter(e.unusable, selected.Position)); err != nil {
		return Extension{}, entry.Errorf(entry.CodeUnsafeChange, "the object store may hold receipts of %[1]s after position %[2]d that cannot be used: %[3]v; "+
			"repair the store, or accept their loss with --accept-loss-after %[1]s=%[2]d", request.Shard, selected.Position, err)
	}
	return selected, nil
}

func readOwnerEpoch(ctx context.Context, bucket objectstore.Bucket, state *registry.State, name entry.ShardName) (uint64, error) {
	owner, err := storage.ReadShardOwner(ctx, bucket, state, name)
	return owner.Epoch, err
}

// ReadStoredRegistry verifies the registry at location from its genesis. acceptLossAfter may be nil.
func ReadStoredRegistry(ctx context.Context, location archive.Location, trustedSets []entry.Hash, acceptLossAfter *uint64) (*batch.RegistryHistory, error) {
	if err := objectstore.CheckCountry(ctx, location.Bucket, location.Shard.GetCountry()); err != nil {
		return nil, fmt.Errorf("%w: %w", storage.ErrObjectStore, err)
	}
	tails, unusable, err := location.FindTails(ctx, 0, nil)
	if err != nil {
		return nil, err
	}
	evidence := storeEvidence{unusable: unusable}
	for _, tail := range tails {
		state := verifier.New(location.ShardID)
		if batches, err := (batch.Reader{ShardID: location.ShardID, Source: tail.ReadPage}).ReadRegistry(ctx, state, tail.GetHead(), trustedSets); err != nil {
			evidence.unusable = append(evidence.unusable, archive.UnusableObject{LastPosition: tail.End.Position, Err: err})
		} else {
			evidence.histories = append(evidence.histories, Extension{History: newHistory(state, map[uint64]entry.Hash{}), batches: batches, tail: newChunkTail(tail)})
		}
	}
	selected, err := evidence.selectHistory(replica.RecoveryRequest{Shard: location.Shard, AcceptLossAfter: acceptLossAfter}, func(history Extension) (uint64, error) {
		return readOwnerEpoch(ctx, location.Bucket, history.state.GetRegistry(), location.Shard)
	})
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
	request, log := replica.RecoveryRequest{Shard: name, AcceptLossAfter: acceptLossAfter}, empty.GetCurrentLog()
	c := &collector{Input: Input{Request: request, Store: empty, VerifyHead: func(head proof.Head) error { return state.VerifyHead(name, head) }}}
	starts, err := c.getLocation().ListStarts(ctx)
	if err != nil {
		return nil, err
	}
	objects, err := listObjects(ctx, log)
	if err != nil {
		return nil, err
	}
	c.getObjects = func() (objectListing, error) { return objects, nil }
	var evidence storeEvidence
	for _, start := range starts {
		c.addHistoriesFrom(ctx, start, &evidence)
	}
	if len(evidence.histories) == 0 {
		evidence.histories = []Extension{{History: newHistory(verifier.New(empty.GetShardID()), map[uint64]entry.Hash{})}}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	selected, err := evidence.selectHistory(request, func(Extension) (uint64, error) { return readOwnerEpoch(ctx, empty.GetObjectStore(), state, name) })
	return &StoredHistory{selected}, err
}

// addHistoriesFrom adds what follows start to evidence. If nothing usable does, it replays the history from the genesis.
func (c *collector) addHistoriesFrom(ctx context.Context, start archive.Start, evidence *storeEvidence) {
	var histories []Extension
	var unusable []archive.UnusableObject
	state, err := c.getLocation().ReadStartState(ctx, start)
	if err == nil {
		prefix := Prefix{History: newHistory(state, map[uint64]entry.Hash{}), chain: newChain(c.Store.GetCurrentLog(), batch.Anchor{}, nil)}
		histories, unusable = c.findStoreExtensions(ctx, &prefix)
	}
	// Only an accepted checkpoint authenticates the state, and only objects lead to the start of a segment.
	histories = slices.DeleteFunc(histories, func(history Extension) bool {
		return state.GetPosition() > 0 && (len(history.objects) == 0 || history.state.GetLastCheckpointPosition() == state.GetLastCheckpointPosition())
	})
	if len(histories) == 0 && start.Position > 0 {
		err = fmt.Errorf("no usable records follow object %s: %w", start.Name, cmp.Or(err, errAnotherHistory))
		evidence.unusable = append(evidence.unusable, archive.UnusableObject{LastPosition: start.Position, Err: err})
		c.addHistoriesFrom(ctx, archive.Start{}, evidence)
		return
	}
	evidence.unusable = append(evidence.unusable, unusable...)
	for _, history := range histories {
		if !slices.ContainsFunc(evidence.histories, func(other Extension) bool { return other.ChainHash == history.ChainHash }) {
			evidence.histories = append(evidence.histories, history)
		}
	}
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

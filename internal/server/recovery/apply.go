package recovery

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// ErrNeedsSalvage is the result of Apply for BaseIntactPrefix. A running replica cannot take back applied
// records, so the caller must stop it, salvage its store, and start again with Collect.
var ErrNeedsSalvage = errors.New("the replica must be salvaged before the recovery continues")

// Replica is the running replica that Apply changes. Both methods give up its Raft log, and make it a restored replica at state.
type Replica interface {
	// ResumeStore calls resume, which makes the store end at state with applyPoint.
	ResumeStore(ctx context.Context, state *verifier.Verifier, resume func(applyPoint []byte) error) error
	// AppendRecords durably stores batches, which lead from the applied records to state.
	AppendRecords(ctx context.Context, state *verifier.Verifier, batches iter.Seq2[batch.Verified, error]) error
}

// Apply makes plan's repairs, and its next change of the replica. Unless plan.KeepsLog, the caller then
// collects and decides again, which gives the rest of the same plan. So does a call after a crash.
func Apply(ctx context.Context, plan *Plan, store *storage.ShardStore, target Replica) error {
	local, lastTombstone := plan.Local, plan.Local.Position
	if plan.Base == BaseLog {
		lastTombstone = proof.MaxSize
	}
	excluded := slices.DeleteFunc(slices.Clone(local.excludedObjects), func(object storage.ExcludedObject) bool { return object.BasePosition > plan.Position })
	if err := store.ExcludeObjects(excluded); err != nil {
		return err
	}
	log := local.chain.log
	if err := applyRepairs(ctx, log, local.Repairs, lastTombstone); err != nil {
		return err
	}
	// Each later step can delete the salvaged records that plan gives up.
	if plan.DiscardedPosition > 0 {
		if err := store.QuarantineSalvagedRecords(ctx, plan.Position); err != nil {
			return err
		}
	}
	if plan.KeepsLog() {
		return nil
	}
	if plan.Base == BaseIntactPrefix {
		// A salvage would prefer the records of an earlier one, which the prefix has used.
		if err := store.DiscardSalvagedRecords(); err != nil {
			return err
		}
		return ErrNeedsSalvage
	}
	reached := local.History
	if plan.Base == BaseLog {
		reached = plan.History
	}
	// The replica advances its verifier.
	state, err := cloneVerifier(reached.state)
	switch {
	case err != nil:
		return err
	case plan.Base != BaseLog:
		return target.ResumeStore(ctx, state, func(applyPoint []byte) error {
			return log.ResumeAt(batch.Anchor{Position: local.Position, ChainHash: local.ChainHash}, applyPoint)
		})
	case plan.Extension.IsRegistryCopy:
		return target.AppendRecords(ctx, state, func(yield func(batch.Verified, error) bool) {
			for _, verified := range plan.Extension.batches {
				if !yield(verified, nil) {
					return
				}
			}
		})
	case len(plan.Extension.objects) == 0:
		return copyRecords(ctx, plan, state, target)
	}
	return addObjects(ctx, plan, state, store, target)
}

// copyRecords appends the records of plan.Extension, which end at state, from the object store.
func copyRecords(ctx context.Context, plan *Plan, state *verifier.Verifier, target Replica) error {
	start, err := cloneVerifier(plan.Local.state)
	if err != nil {
		return err
	}
	return target.AppendRecords(ctx, state, plan.Extension.readBatches(ctx, plan.Local.chain.log, start))
}

// addObjects leaves the records of plan.Extension in their objects, since they may not fit the disk. That evicts
// all earlier segments, so it copies the records instead if the store lacks one of those and takes no upload.
func addObjects(ctx context.Context, plan *Plan, state *verifier.Verifier, store *storage.ShardStore, target Replica) error {
	log, objects := plan.Local.chain.log, plan.Extension.objects
	earlier, providingErr := log.ProvideObjects(ctx, objects[0].First)
	if errors.Is(providingErr, storage.ErrNotUploaded) && ctx.Err() == nil {
		if index := slices.IndexFunc(plan.Extension.citedPositions, func(cited uint64) bool { return cited > plan.Position }); index >= 0 {
			return entry.Errorf(entry.CodeUnsafeChange, "%v; a later object has a stub whose tombstone at position %d is lost, so the node cannot copy it; "+
				"put the missing object back, or empty the node and restore its backup again with --upload-missing; to give up the later records, move the objects from position %d on away", providingErr, plan.Extension.citedPositions[index], objects[index].First)
		}
		if err := copyRecords(ctx, plan, state, target); err != nil {
			return errors.Join(err, providingErr)
		}
		return nil
	} else if providingErr != nil {
		return providingErr
	}
	// The next plan adds the tail.
	state, err := cloneVerifier(plan.Extension.getObjectsEnd().state)
	if err != nil {
		return err
	}
	if err := target.ResumeStore(ctx, state, func(applyPoint []byte) error { return log.AdoptObjects(slices.Concat(earlier, objects), applyPoint) }); err != nil {
		return err
	}
	return store.IndexAdoptedObjects(ctx)
}

func applyRepairs(ctx context.Context, log *storage.StoredLog, repairs []Repair, lastTombstone uint64) error {
	for i, repair := range repairs {
		if err := log.ReplaceRecords(ctx, repair.Start, repair.End, lastTombstone, newRepairedSource(log, repairs[i:i+1])); err != nil {
			return err
		}
	}
	return nil
}

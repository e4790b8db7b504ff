package storage

import (
	"context"
	"errors"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
)

// The smallest stored run of the index covers 2^storedRunHeight segments.
const storedRunHeight = 4

// sequenceBoundaryKinds are the entries that ShardStore.EstimateSequence never misplaces a sequence number against.
var sequenceBoundaryKinds = []entry.Kind{entry.KindRevoke, entry.KindRevokeKey, entry.KindRotate, entry.KindInherit}

func (s *Store) getDerivedStore(shardDirectory string, shardID entry.Hash) derived.Store {
	name, prefix := parseObjectPrefix(formatObjectPrefix(shardDirectory, shardID))
	return derived.NewStore(s.options.Objects, name.GetCountry(), prefix)
}

// offloader reduces what a log keeps locally of its evicted segments.
type offloader struct{ log *recordLog }

// Offload does a bounded part of moving the local data of evicted segments to the object store, or into
// fewer files, and reports whether it found any. Releases before feature level 2 do not read the result, so
// it is the first call that also lets a rebuild of the index use the store. Calls must not overlap.
func (s *ShardStore) Offload(ctx context.Context) (hasProgressed bool, _ error) {
	s.store.mayOffload.Store(true)
	log, _ := s.getLogs()
	if log.base > 0 || log.evictedPosition.Load() == 0 {
		return false, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(log.lifetime, cancel)()
	hasMovedStates, statesErr := s.checkpoints.packs.OffloadPack(ctx, log.evictedPosition.Load())
	hasStoredRun, indexErr := offloader{log}.offloadIndex(ctx, true)
	err := errors.Join(statesErr, indexErr, offloader{log}.unpinOldTiles(ctx), offloader{log}.groupReferences(ctx))
	if err != nil && log.lifetime.Err() != nil {
		err = ErrClosed
	}
	return hasMovedStates || hasStoredRun, err
}

// offloadIndex does not wait for a rebuild of the index, which calls it too.
func (o offloader) offloadIndex(ctx context.Context, mayRepair bool) (hasProgressed bool, _ error) {
	// The proof of a checkpoint at the end of the last evicted segment must not need the store.
	maxPosition := max(o.log.evictedPosition.Load(), 1) - 1
	options := index.OffloadOptions{Height: o.log.segmentHeight + storedRunHeight, MaxPosition: maxPosition, ListBoundaries: o.listBoundaries}
	if mayRepair {
		options.AddPostings = func(replacement *index.Index, first, last uint64) error {
			return o.indexAgain(ctx, replacement, first, last)
		}
	}
	hasProgressed, err := o.log.index.Offload(ctx, options)
	if errors.Is(err, index.ErrIncomplete) {
		return false, nil
	}
	return hasProgressed, err
}

// offloadRebuiltIndex keeps the rebuild of a long history's index from filling the disk. ShardStore.Offload reports a lasting failure.
func (o offloader) offloadRebuiltIndex() {
	for hasProgressed := o.log.store.mayOffload.Load(); hasProgressed; {
		hasProgressed, _ = o.offloadIndex(o.log.lifetime, false)
	}
}

func (o offloader) listBoundaries(first, last uint64) (positions []uint64, err error) {
	for i := 0; i < len(sequenceBoundaryKinds) && err == nil; i++ {
		err = o.log.index.Visit(index.TableKind, []index.Term{makeKindTerm(sequenceBoundaryKinds[i])}, first, last, func(posting index.Posting) bool {
			positions = append(positions, posting.Position)
			return true
		})
	}
	slices.Sort(positions)
	return positions, err
}

// indexAgain adds the postings of the records from first to last to replacement.
func (o offloader) indexAgain(ctx context.Context, replacement *index.Index, first, last uint64) error {
	for ; first <= last; first += 1 << o.log.segmentHeight {
		if err := errors.Join(ctx.Err(), o.log.addScannedPostings(replacement, first, o.log.getSegment(first).last)); err != nil {
			return err
		}
	}
	return nil
}

// unpinOldTiles pins the segments again that stored runs have covered since the start of the log. The scrub does the same for all.
func (o offloader) unpinOldTiles(ctx context.Context) error {
	for l := o.log; l.objects.unpinnedPosition < l.index.GetStoredPosition(); l.objects.unpinnedPosition += 1 << l.segmentHeight {
		if err := errors.Join(ctx.Err(), l.pinRecords(l.getSegment(l.objects.unpinnedPosition+1))); err != nil {
			return err
		}
	}
	return nil
}

// EstimateSequence is FindSequence that never needs the object store. For an evicted entry it may return the
// position of a later one of the stream, but then no revocation or rotation is at or between the two.
func (s *ShardStore) EstimateSequence(grant uint64, stream uint8, sequence uint64) (uint64, error) {
	return useLog(s, func(log *recordLog) (position uint64, err error) {
		if last := log.getPosition(); grant <= last {
			err = log.queryIndex(func() error {
				position, err = log.index.EstimateSequence(makeSequenceTerm(grant, stream, sequence), last)
				return err
			})
		}
		return position, log.checkSequenceResult(position, err, grant, stream, sequence)
	})
}

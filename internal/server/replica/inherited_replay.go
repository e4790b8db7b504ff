package replica

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// replayTarget is a position among the records of the deferred entries up to last.
type replayTarget struct {
	last     logVersion
	position uint64
}

// deferredReplay asks the Applier for the root at target, without storing a record.
type deferredReplay struct {
	target  replayTarget
	batches []Batch
	// root stays zero if batches end before target.
	root entry.Hash
}

// matchesDeferredEntries reports whether the deferred entries yield the joiner's root. If that is not known yet,
// it requests a replay and returns false.
func (s *localState) matchesDeferredEntries(joiner *report) bool {
	p := &s.pipeline
	target := replayTarget{logVersion{s.state.generation, p.queue[len(p.queue)-1].id}, joiner.position}
	root, isKnown := p.replayedRoots[target]
	if !isKnown && p.outstandingCount == 0 {
		s.emitBatch(Batch{id: s.applied.id, membership: s.applied.membership, replay: &deferredReplay{target: target, batches: slices.Clone(p.queue)}})
	}
	return root != entry.Hash{} && root == joiner.root
}

// replayDeferred sets replay.root by applying replay.batches to a copy of the state.
func (a *Applier) replayDeferred(replay *deferredReplay, find LastEventFinder) error {
	copied, err := NewApplier(a.verifier.GetShardID(), a.EncodeState())
	if err != nil {
		return err
	}
	chain, lastEvents := a.verifier.GetChain(), map[entry.KeyHash]uint64{}
	findWithReplayed := func(keyHashes []entry.KeyHash, from, _ uint64) (positions []uint64, err error) {
		if positions = make([]uint64, len(keyHashes)); from <= a.point.Position {
			positions, err = find(keyHashes, from, a.point.Position)
		}
		for i := range positions {
			if position := lastEvents[keyHashes[i]]; position >= from {
				positions[i] = position
			}
		}
		return positions, err
	}
	frontier := chain.GetFrontier()
	for _, batch := range replay.batches {
		if err := copied.ResolveConditions(&batch, findWithReplayed); err != nil {
			return err
		}
		for _, record := range copied.Apply(batch).Verified.GetRecords() {
			if frontier.Append(record.ChainHash); record.Position == replay.target.position {
				replay.root = frontier.ComputeRoot()
				return nil
			}
			for keyHash := range record.Entry.VisitConditionHashes {
				lastEvents[keyHash] = record.Position
			}
		}
	}
	return nil
}

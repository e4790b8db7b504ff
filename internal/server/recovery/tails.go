package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
)

// tailCandidate is a tail in the object store, and what the sealed objects have shown about it.
type tailCandidate struct {
	*archive.Tail
	// base is the longest sequence of objects, possibly empty, that the tail continues, or nil.
	base *Extension
	// isInObject means that a verified object has the tail's last record.
	isInObject bool
}

func (c *collector) findTails(ctx context.Context, position uint64) (candidates []*tailCandidate, _ []archive.UnusableObject, _ error) {
	tails, unusable, err := c.getLocation().FindTails(ctx, position, c.VerifyHead)
	for _, tail := range tails {
		switch {
		case c.Begun == nil:
			candidates = append(candidates, &tailCandidate{Tail: tail})
		case c.Begun.Position > position && tail.HasChainHash(c.Begun.Position, c.Begun.ChainHash):
			tail.End = batch.Anchor{Position: c.Begun.Position, ChainHash: c.Begun.ChainHash}
			return []*tailCandidate{{Tail: tail}}, nil, nil
		}
	}
	return candidates, unusable, err
}

// findTailExtensions returns the extensions that end with one of candidates. objectsEnd is the last position that the objects reach.
func (c *collector) findTailExtensions(ctx context.Context, prefix *Prefix, candidates []*tailCandidate, objectsEnd uint64) (extensions []Extension, unusable []archive.UnusableObject) {
	for _, candidate := range candidates {
		if candidate.base == nil && candidate.GetFirstPosition() > objectsEnd+1 {
			err := fmt.Errorf("it has positions %d to %d, but not all before them", candidate.GetFirstPosition(), candidate.End.Position)
			unusable = append(unusable, archive.UnusableObject{LastPosition: candidate.End.Position, Err: err})
		}
		if candidate.base == nil || candidate.isInObject {
			continue
		}
		exclusion := storage.ExcludedObject{BasePosition: candidate.base.Position, BaseChainHash: candidate.base.ChainHash, LastChainHash: candidate.End.ChainHash}
		if c.Store.IsObjectExcluded(exclusion) {
			continue
		}
		switch extended, err := c.extendByTail(ctx, prefix.chain, candidate); {
		case err == nil:
			extensions = append(extensions, extended)
		case errors.Is(err, errContradictsRecord):
			prefix.excludedObjects = append(prefix.excludedObjects, exclusion)
		default:
			unusable = append(unusable, archive.UnusableObject{LastPosition: candidate.End.Position, Err: err})
		}
	}
	return extensions, unusable
}

// extendByTail is extendByObject for a tail. It also checks the stubs.
func (c *collector) extendByTail(ctx context.Context, local *chain, tail *tailCandidate) (Extension, error) {
	extended := *tail.base
	state, err := cloneVerifier(extended.state)
	if err != nil {
		return extended, err
	}
	start := state.GetChain()
	roots, frontier := maps.Clone(extended.Roots), start.GetFrontier()
	extended.previous, extended.tail = tail.base, tail.Tail
	for verified, err := range extended.readBatches(ctx, local.log, state) {
		if err != nil {
			return extended, fmt.Errorf("verify positions %d to %d: %w", state.GetPosition()+1, tail.End.Position, err)
		}
		for _, record := range verified.GetRecords() {
			if c.contradictsStoredRecord(ctx, local, batch.Anchor{Position: record.Position, ChainHash: record.ChainHash}, tail.End.Position) {
				return extended, errContradictsRecord
			}
			if record.Rejected != nil {
				return extended, fmt.Errorf("it has an entry at position %d that no replica would append: %s", record.Position, record.Rejected.Message)
			}
		}
		c.addRoots(roots, &frontier, verified)
	}
	extended.History = newHistory(state, roots)
	return extended, nil
}

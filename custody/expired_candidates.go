package custody

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/view"
)

// ExpiredCandidates complete the results of [ListCandidatesAfter] in several shards.
type ExpiredCandidates struct {
	// Positions is empty if the view cannot join the shards. The caller must then use [ListIndexedKeys].
	Positions view.Positions
	// Keys are normalized and in no order.
	Keys []string
}

// ListExpiredCandidates returns the keys whose expired rows in the shards of minPositions may give party a shipment
// with a row in any of those shards, at minPositions or earlier. It waits and fails like [ListHoldingsAfter].
func ListExpiredCandidates(ctx context.Context, v *view.View, minPositions view.Positions, party string) (ExpiredCandidates, error) {
	if len(minPositions) < 2 {
		return ExpiredCandidates{}, entry.Errorf(entry.CodeInvalidArgument, "the query has %d distinct shards; expected at least 2", len(minPositions))
	}
	for {
		join, positions, err := openJoin(ctx, v, minPositions)
		if join == nil {
			return ExpiredCandidates{Positions: positions}, err
		}
		startMaintenance(v, slices.Sorted(maps.Keys(minPositions)))
		traversal := &joinTraversal{join: join, party: epcis.NormalizeIdentifier(party)}
		if candidates, err := traversal.listCandidates(ctx, positions); !errors.Is(err, errHistoryDiscarded) {
			return candidates, err
		}
	}
}

// joinTraversal visits, in steps, the keys that may have a hand-over to party in any shard of a joinIndex, and their descendants.
type joinTraversal struct {
	join  *joinIndex
	party string
	// pending has the unvisited rows of each member, and last the unvisited shipments of the joinIndex.
	pending [][]entry.KeyHash
	// visitedKeys maps to true the keys of the result.
	visitedKeys map[string]bool
	// movedKeys have lost facts since before the refresh, so the indexes may lack their holders and parents.
	movedKeys []string
}

func (t *joinTraversal) listCandidates(ctx context.Context, minPositions view.Positions) (result ExpiredCandidates, err error) {
	j := t.join
	j.mutex.Lock()
	j.traversals = append(j.traversals, t)
	j.mutex.Unlock()
	defer func() {
		j.mutex.Lock()
		defer j.mutex.Unlock()
		j.traversals = slices.DeleteFunc(j.traversals, func(other *joinTraversal) bool { return other == t })
	}()
	err = j.refreshKeys(ctx, minPositions)
	for hasMore := true; hasMore && err == nil; {
		result.Positions, err = j.updateFrozen(ctx, minPositions, func(reader *view.Reader) { hasMore = t.runStep(reader) })
		if hasMore && err == nil && ctx.Err() != nil {
			err = entry.Errorf(entry.CodeTimeout, "the expired candidates of %q were incomplete after %d keys: %v", t.party, len(t.visitedKeys), ctx.Err())
		}
	}
	if err != nil {
		return ExpiredCandidates{}, err
	}
	for key, isListed := range t.visitedKeys {
		if isListed {
			result.Keys = append(result.Keys, key)
		}
	}
	return result, nil
}

func (t *joinTraversal) runStep(reader *view.Reader) (hasMore bool) {
	j := t.join
	if t.pending == nil {
		t.pending, t.visitedKeys = make([][]entry.KeyHash, len(j.members)+1), map[string]bool{}
		if len(j.shipments) != 0 {
			for _, term := range listPossibleHolderTerms(t.party) {
				t.addListed(term)
			}
		}
	}
	count := 0
	for ; len(t.movedKeys) != 0 && count < rowsPerStep; t.movedKeys, count = t.movedKeys[1:], count+1 {
		// The reader loads the ancestors of each listed key, so a moved key is also covered if only another one needs it.
		if key := t.movedKeys[0]; j.isNeeded(reader, key) {
			t.visitKey(key)
			t.visitedKeys[key] = true
		}
	}
	for ; count < rowsPerStep; count++ {
		index := slices.IndexFunc(t.pending, func(keyHashes []entry.KeyHash) bool { return len(keyHashes) != 0 })
		if index < 0 {
			return false
		}
		keyHash := t.pending[index][0]
		if t.pending[index] = t.pending[index][1:]; index < len(j.members) {
			t.visitKey(j.members[index].index.normalizeKey(string(reader.GetByKeyHash(j.members[index].shard, keyHash).Key)))
		} else if shipment := j.shipments[keyHash]; shipment != nil {
			t.visitKey(shipment.key)
		}
	}
	return true
}

func (t *joinTraversal) visitKey(key string) {
	if _, isVisited := t.visitedKeys[key]; !isVisited && key != "" {
		t.visitedKeys[key] = t.join.shipments[t.join.hashKey(key)] != nil
		t.addListed(formatParentTerm(key))
	}
}

func (t *joinTraversal) addListed(term string) {
	for index, member := range t.join.members {
		t.pending[index] = member.index.appendListed(t.pending[index], nil, term)
	}
	last := &t.pending[len(t.join.members)]
	*last = slices.AppendSeq(*last, t.join.terms.ListKeyHashes(term))
}

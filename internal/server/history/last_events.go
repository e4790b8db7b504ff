package history

import (
	"context"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// LastEvents finds the latest event of some keys in a range of records, without an index.
type LastEvents struct {
	keyHashes []entry.KeyHash
	positions map[entry.KeyHash]uint64
}

// NewLastEvents returns a LastEvents that has seen no entry.
func NewLastEvents(keyHashes []entry.KeyHash) LastEvents {
	events := LastEvents{keyHashes, make(map[entry.KeyHash]uint64, len(keyHashes))}
	for _, keyHash := range keyHashes {
		events.positions[keyHash] = 0
	}
	return events
}

// AddEntry takes the accepted entry at position, with its key hashes.
func (l LastEvents) AddEntry(position uint64, accepted *entry.Entry) {
	for keyHash := range accepted.VisitConditionHashes {
		if last, isSought := l.positions[keyHash]; isSought {
			l.positions[keyHash] = max(last, position)
		}
	}
}

// Fetch adds the entries from position from to the end of head, which needs only Size and Root. A
// replica gives no position to an invalid entry, so each is accepted.
func (l LastEvents) Fetch(ctx context.Context, shardID entry.Hash, peers []Peer, from uint64, head proof.Head) error {
	positions := make([]uint64, head.Size+1-from)
	for i := range positions {
		positions[i] = from + uint64(i)
	}
	copies := &batch.Copies{ShardID: shardID, Head: head, List: listCopies(peers)}
	err := copies.VisitEntries(ctx, positions, func(index int, prepared *verifier.Prepared) { l.AddEntry(positions[index], &prepared.Entry) })
	if err != nil {
		return fmt.Errorf("fetch positions %d to %d for the condition of an append: %w", from, head.Size, err)
	}
	return nil
}

// ListPositions returns the latest position of each key, or 0.
func (l LastEvents) ListPositions() []uint64 {
	positions := make([]uint64, len(l.keyHashes))
	for i, keyHash := range l.keyHashes {
		positions[i] = l.positions[keyHash]
	}
	return positions
}

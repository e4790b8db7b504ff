package logtest

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// FindLastEvents returns, for each of keyHashes, the position of its last event in records, or 0.
func FindLastEvents(records []verifier.Record, keyHashes []entry.KeyHash) []uint64 {
	lastPositions := map[entry.KeyHash]uint64{}
	for i := range records {
		for keyHash := range records[i].Entry.VisitConditionHashes {
			lastPositions[keyHash] = records[i].Position
		}
	}
	positions := make([]uint64, len(keyHashes))
	for i, keyHash := range keyHashes {
		positions[i] = lastPositions[keyHash]
	}
	return positions
}

package verifier

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// stubRule determines the erased_by of every event in a HistoryFile, so that a prover can neither
// withhold the keys' content nor disclose erased content or another key's.
type stubRule struct {
	file *HistoryFile
	// tombstonePositions holds, in ascending order, the tombstones that have each target.
	tombstonePositions map[entry.Target][]uint64
}

func (f *HistoryFile) newStubRule() stubRule { return stubRule{f, map[entry.Target][]uint64{}} }

// addTombstone must be called in ascending order of position.
func (r stubRule) addTombstone(position uint64, tombstone *entry.Tombstone) {
	for _, target := range tombstone.Targets {
		if r.file.HasKey(target.KeyHash) {
			r.tombstonePositions[target] = append(r.tombstonePositions[target], position)
		}
	}
}

// getErasedBy returns the first tombstone that covers an event of the file's keys, 0 if the event
// must have its body, or position if its content is omitted.
func (r stubRule) getErasedBy(position uint64, index int, keyHash entry.KeyHash) uint64 {
	var first uint64
	for _, target := range []entry.Target{{KeyHash: keyHash}, {KeyHash: keyHash, Position: position, Index: index}} {
		positions := r.tombstonePositions[target]
		if i, _ := slices.BinarySearch(positions, position+1); i < len(positions) && (first == 0 || positions[i] < first) {
			first = positions[i]
		}
	}
	if first == 0 && (!r.file.HasKey(keyHash) || r.file.Keys[0].Key == nil) {
		return position
	}
	return first
}

// RedactRecords replaces each event of f.Records whose content the file must not have with the
// stub that Verify expects. It returns the indexes of the records that lack a required body.
func (f *HistoryFile) RedactRecords(shardID entry.Hash) (incompleteIndexes []int, err error) {
	rule, entries := f.newStubRule(), make([]*entry.Entry, len(f.Records))
	for i, record := range f.Records {
		if entries[i], err = entry.Decode(record.Data); err != nil {
			return nil, newRejectionError(record.Position, entry.AsError(err))
		}
		if entries[i].Kind == entry.KindTombstone {
			rule.addTombstone(record.Position, entries[i].Tombstone)
		}
	}
	for i, decoded := range entries {
		for index := range decoded.Events {
			event := &decoded.Events[index]
			event.DeriveHashes(shardID)
			if erasedBy := rule.getErasedBy(f.Records[i].Position, index, event.KeyHash); erasedBy != 0 {
				event.ErasedBy = erasedBy
			} else if event.IsStub() {
				incompleteIndexes = append(incompleteIndexes, i)
			}
		}
		f.Records[i].Data = decoded.Encode()
	}
	return slices.Compact(incompleteIndexes), nil
}

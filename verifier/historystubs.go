package verifier

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/erasureindex"
)

// stubRule determines the erased_by of every event in a HistoryFile, so that a prover can neither
// withhold the keys' content nor disclose erased content or another key's.
type stubRule struct {
	file    *HistoryFile
	targets *erasureindex.Index
}

func (f *HistoryFile) newStubRule() stubRule { return stubRule{f, new(erasureindex.Index)} }

func (r stubRule) addTombstone(position uint64, tombstone *entry.Tombstone) {
	for _, target := range tombstone.Targets {
		if r.file.HasKey(target.KeyHash) {
			r.targets.AddTargets(position, target)
		}
	}
}

// getErasedBy returns the first tombstone that covers an event of the file's keys, 0 if the event
// must have its body, or position if its content is omitted.
func (r stubRule) getErasedBy(position uint64, index int, keyHash entry.KeyHash) uint64 {
	first := r.targets.FindTombstone(position, index, keyHash)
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

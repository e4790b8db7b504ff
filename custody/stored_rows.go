package custody

import (
	"bytes"
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/view"
)

// StoredRows are rows of one shard at one position, for a Merger.
type StoredRows struct {
	Shard entry.ShardName
	Rows  []StoredRow
}

// StoredRow is a row under its stored key.
type StoredRow struct {
	Key string
	// State is encoded by this Version, and covers the key's expired rows too. It is empty for a key that only has children.
	State []byte
	// IsExpired reports that the key has no row in memory, or one whose events are all erased.
	IsExpired bool
	// ChildKeys are or were linked to this key.
	ChildKeys [][]byte
}

// ReadStoredRows returns the rows of every spelling of the first keyCount keys, and their position.
// It stops after the key with which they reach maxBytes. With listsChildren, they have their
// ChildKeys and lack their last payloads. It waits and fails like [GetShipment].
func ReadStoredRows(ctx context.Context, v *view.View, shard entry.ShardName, keys []string, minPosition uint64, listsChildren bool, maxBytes int) (result StoredRows, keyCount int, position uint64, err error) {
	if listsChildren {
		if _, err := refreshHistory(ctx, v, shard, minPosition); err != nil {
			return result, 0, 0, err
		}
	}
	rows := &rowSet{shard: shard}
	listLeadingRows := func(keys []string, prepareKey func(key string)) {
		result, keyCount = StoredRows{Shard: shard}, 0
		for byteCount := 0; keyCount < len(keys) && byteCount < maxBytes; keyCount++ {
			prepareKey(keys[keyCount])
			for _, row := range rows.listRows(keys[keyCount : keyCount+1]).Rows {
				if listsChildren {
					row.State = removeLastPayload(row.State)
				}
				result.Rows, byteCount = append(result.Rows, row), byteCount+row.getSize()
			}
		}
	}
	err = rows.readFrozen(ctx, v, minPosition, func(reader *view.Reader) error {
		listLeadingRows(keys, func(key string) { rows.addKey(reader, key, listsChildren) })
		return nil
	})
	if err == nil && rows.isFromHistory {
		listLeadingRows(keys[:keyCount], func(string) {})
	}
	return result, keyCount, rows.position, err
}

// getSize returns an upper bound for the row's size in a message.
func (r *StoredRow) getSize() int {
	const fieldOverhead = 8
	size := len(r.Key) + len(r.State) + 3*fieldOverhead
	for _, child := range r.ChildKeys {
		size += len(child) + fieldOverhead
	}
	return size
}

func removeLastPayload(encoded []byte) []byte {
	decoded, err := decodeState(encoded)
	if err != nil || len(decoded.lastPayload) == 0 {
		return encoded
	}
	decoded.lastPayload = nil
	return append(decoded.appendHeader(nil), decoded.facts...)
}

// rowSet holds copies of one shard's rows at one position.
type rowSet struct {
	shard    entry.ShardName
	position uint64
	// spellings maps each added key to the keys of rows and childKeys that are its shipment's.
	spellings map[string][]string
	rows      map[string]view.Row
	childKeys map[string][][]byte
	// uncheckedKeys are the added keys that may have an expired row, and expiredSpellings the keys of rows that had one.
	uncheckedKeys    []string
	expiredSpellings map[string]bool
	// isFromHistory reports that a row was completed after the call of readFrozen's argument.
	isFromHistory bool
}

// readFrozen calls read, which adds keys, like [view.View.ReadRows]. It then adds to their rows
// what expired ones had.
func (s *rowSet) readFrozen(ctx context.Context, v *view.View, minPosition uint64, read func(*view.Reader) error) error {
	positions, err := v.ReadRows(ctx, view.Positions{s.shard: minPosition}, func(reader *view.Reader) error {
		s.spellings, s.rows, s.childKeys = map[string][]string{}, map[string]view.Row{}, map[string][][]byte{}
		s.uncheckedKeys, s.expiredSpellings = nil, map[string]bool{}
		return read(reader)
	})
	if err != nil {
		return err
	}
	s.position = positions[s.shard]
	if s.isFromHistory, err = v.MayHaveExpiredRows(ctx, s.shard, EndedRetention); err != nil || !s.isFromHistory {
		return err
	}
	completed := map[string]view.Row{}
	for _, key := range s.uncheckedKeys {
		// The index lists no spelling whose row has expired.
		for _, spelling := range epcis.ListSpellings(key) {
			if !slices.Contains(s.spellings[key], spelling) {
				s.spellings[key] = append(s.spellings[key], spelling)
			}
		}
		for _, spelling := range s.spellings[key] {
			row := s.rows[spelling]
			row.Position = s.position
			completed[spelling] = row
		}
	}
	if err := v.CompleteRows(ctx, s.shard, completed, EndedRetention); err != nil {
		return err
	}
	for spelling, row := range completed {
		if !bytes.Equal(row.State, s.rows[spelling].State) {
			s.rows[spelling], s.expiredSpellings[spelling] = row, true
		}
	}
	s.isFromHistory = len(s.expiredSpellings) != 0
	return nil
}

func (s *rowSet) addKey(reader *view.Reader, key string, listsChildren bool) {
	normalized := epcis.NormalizeIdentifier(key)
	s.spellings[key] = append(listAliases(reader, s.shard, normalized), normalized)
	keyIndex := reader.GetKeyIndex(s.shard).(*index)
	if keyIndex.keylessHoldCount != 0 {
		for _, spelling := range epcis.ListSpellings(key) {
			if !slices.Contains(s.spellings[key], spelling) && reader.Get(s.shard, []byte(spelling)).Found {
				s.spellings[key] = append(s.spellings[key], spelling)
			}
		}
	}
	for _, spelling := range s.spellings[key] {
		s.rows[spelling] = reader.Get(s.shard, []byte(spelling))
	}
	history := keyIndex.history.Load()
	defer history.lockForReading()()
	isSoleSpelling := len(s.spellings[key]) == 1 && (key == normalized || slices.Contains(epcis.ListSpellings(normalized), key))
	if !isSoleSpelling || !history.isOnlyRow(s.rows[normalized]) {
		s.uncheckedKeys = append(s.uncheckedKeys, key)
	}
	if listsChildren {
		rows := &shardRows{reader: reader, shard: s.shard, history: history}
		s.childKeys[normalized] = nil
		for _, keyHash := range reader.GetIndex(s.shard).(*index).appendListed(nil, history, parentPrefix+normalized) {
			child, _ := rows.getByKeyHash(keyHash)
			s.childKeys[normalized] = append(s.childKeys[normalized], []byte(child))
		}
	}
}

func (s *rowSet) hasKey(key string) bool { return s.spellings[key] != nil }

// listRows returns the rows of those of keys that were added.
func (s *rowSet) listRows(keys []string) StoredRows {
	result := StoredRows{Shard: s.shard}
	for _, key := range keys {
		for _, spelling := range s.spellings[key] {
			if row := s.rows[spelling]; len(row.State) > 0 || len(s.childKeys[spelling]) > 0 {
				result.Rows = append(result.Rows, StoredRow{Key: spelling, State: row.State, IsExpired: len(row.Key) == 0, ChildKeys: s.childKeys[spelling]})
			}
		}
	}
	return result
}

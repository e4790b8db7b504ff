package storage

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"path"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// entriesName is the only file in a directory of the quarantine that holds entries of a write-ahead log.
	// Its payload is the shard ID, the last position that the recovery kept, and a page of records.
	entriesName  = "entries"
	magicEntries = "CLQE"
)

// QuarantineEntries durably stores in QuarantineDirectory a page of entries that follow keptPosition, but have no positions.
// It does nothing for a page that is already there.
func (s *ShardStore) QuarantineEntries(page []byte, keptPosition uint64) error {
	files, digest := s.store.files, sha256.Sum256(page)
	directory := fmt.Sprintf("%s/%s+%x", QuarantineDirectory, path.Base(s.directory), digest[:8])
	if isStored, err := hasFile(files, directory+"/"+entriesName); isStored || err != nil {
		return err
	}
	for _, created := range []string{QuarantineDirectory, directory} {
		if err := createDirectory(files, created); err != nil {
			return err
		}
	}
	return replaceEnvelope(files, directory+"/"+entriesName, magicEntries, append(encodeEntriesHeader(s.id, keptPosition), page...))
}

// HasQuarantinedEntries reports whether a directory of ListQuarantinedShards is one of QuarantineEntries.
func (s *Store) HasQuarantinedEntries(directory string) (bool, error) {
	return hasFile(s.options.Files, path.Join(QuarantineDirectory, directory, entriesName))
}

// Tombstone is a tombstone that applies to the quarantine.
type Tombstone struct {
	// Position is that in the recovered shard.
	Position  uint64
	Timestamp int64
	Targets   []entry.Target
}

func encodeEntriesHeader(shardID entry.Hash, keptPosition uint64) []byte {
	return binary.BigEndian.AppendUint64(shardID[:], keptPosition)
}

// readQuarantinedEntries returns no records if such a directory holds another shard than shardID.
func (s *Store) readQuarantinedEntries(directory string, shardID entry.Hash) (_ []entry.Record, keptPosition uint64, _ error) {
	payload, err := readEnvelope(s.options.Files, path.Join(QuarantineDirectory, directory, entriesName), magicEntries)
	rest, isOfShard := bytes.CutPrefix(payload, shardID[:])
	if err != nil || !isOfShard || len(rest) < 8 {
		return nil, 0, err
	}
	records, err := entry.DecodeRecords(entry.GenesisPosition, rest[8:])
	return records, binary.BigEndian.Uint64(rest), err
}

// EraseQuarantinedEntries applies the targets of tombstones that name a whole key to such a directory, unless it holds another shard
// than shardID. A tombstone that precedes the recovery leaves the events with later timestamps.
// A failed write does not fail the Store. Calls for one directory must not overlap.
func (s *Store) EraseQuarantinedEntries(directory string, shardID entry.Hash, tombstones []Tombstone) error {
	records, keptPosition, err := s.readQuarantinedEntries(directory, shardID)
	if err != nil {
		return err
	}
	lastErasedTimestamps := map[entry.Target]int64{}
	for _, tombstone := range tombstones {
		isAfterRecovery := tombstone.Position > keptPosition
		if isAfterRecovery {
			tombstone.Timestamp = math.MaxInt64 // It follows every entry, whatever the lost leader's clock showed.
		}
		for _, target := range tombstone.Targets {
			// The entries follow keptPosition, so a later tombstone with a bound up to there covers none.
			if target.IsBounded() && (!isAfterRecovery || target.Position > keptPosition) {
				target = entry.Target{KeyHash: target.KeyHash}
			}
			lastErasedTimestamps[target] = max(lastErasedTimestamps[target], tombstone.Timestamp)
		}
	}
	payload, isChanged := encodeEntriesHeader(shardID, keptPosition), false
	for _, record := range records {
		if targets := listErasedKeys(shardID, record, lastErasedTimestamps); len(targets) > 0 {
			var erasures erasureSet
			erasures.insert(pendingTombstone{foreignTombstone, targets})
			data, isErased := erasures.eraseEvents(shardID, &record, foreignTombstone)
			record.Data, isChanged = data, isChanged || isErased
		}
		payload = entry.AppendRecord(payload, record)
	}
	if !isChanged {
		return nil
	}
	return replaceEnvelope(s.options.Files, path.Join(QuarantineDirectory, directory, entriesName), magicEntries, payload)
}

// listErasedKeys returns a target for each event of record whose whole key is erased through the record's timestamp.
func listErasedKeys(shardID entry.Hash, record entry.Record, lastErasedTimestamps map[entry.Target]int64) (targets []entry.Target) {
	decoded, err := entry.Decode(record.Data)
	if err != nil {
		return nil
	}
	for _, event := range decoded.Events {
		target := entry.Target{KeyHash: entry.HashKey(shardID, event.Key)}
		if last, isErased := lastErasedTimestamps[target]; isErased && !event.IsStub() && record.Timestamp <= last {
			targets = append(targets, target)
		}
	}
	return targets
}

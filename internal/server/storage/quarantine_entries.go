package storage

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"path"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// entriesName is the only file in a directory of the quarantine that holds entries of a write-ahead log.
	// Its payload is the shard ID and a page of records.
	entriesName  = "entries"
	magicEntries = "CLQE"
)

// QuarantineEntries durably stores in QuarantineDirectory a page of entries that have no positions. It does nothing for a page that is already there.
func (s *ShardStore) QuarantineEntries(page []byte) error {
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
	return replaceEnvelope(files, directory+"/"+entriesName, magicEntries, append(bytes.Clone(s.id[:]), page...))
}

// HasQuarantinedEntries reports whether a directory of ListQuarantinedShards is one of QuarantineEntries.
func (s *Store) HasQuarantinedEntries(directory string) (bool, error) {
	return hasFile(s.options.Files, path.Join(QuarantineDirectory, directory, entriesName))
}

// EraseQuarantinedEntries applies those of targets that name a whole key to such a directory, unless it holds another shard than shardID.
// A failed write does not fail the Store. Calls for one directory must not overlap.
func (s *Store) EraseQuarantinedEntries(directory string, shardID entry.Hash, targets []entry.Target) error {
	name := path.Join(QuarantineDirectory, directory, entriesName)
	payload, err := readEnvelope(s.options.Files, name, magicEntries)
	page, isOfShard := bytes.CutPrefix(payload, shardID[:])
	if err != nil || !isOfShard {
		return err
	}
	records, err := entry.DecodeRecords(entry.GenesisPosition, page)
	if err != nil {
		return err
	}
	var erasures erasureSet
	erasures.insert(pendingTombstone{foreignTombstone, targets})
	erased := bytes.Clone(shardID[:])
	for _, record := range records {
		record.Position = 0 // No single event has this position.
		record.Data, _ = erasures.eraseEvents(shardID, &record, foreignTombstone)
		erased = entry.AppendRecord(erased, record)
	}
	if bytes.Equal(erased, payload) {
		return nil
	}
	return replaceEnvelope(s.options.Files, name, magicEntries, erased)
}

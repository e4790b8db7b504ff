package client

import (
	"bytes"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ListRefused returns the ID and the Digest of each entry that was ever refused or has waited for a grant.
// Pruning keeps those. Without a Digest, a refused entry and the first queued one are listed with their events.
func (o *Outbox) ListRefused() (entries []OutboxEntry, _ error) {
	err := o.runReadTransaction(func(tx *bbolt.Tx) error {
		isListed := map[string]bool{}
		if refused := tx.Bucket(refusedBucket); refused != nil {
			cursor := refused.Cursor()
			for id, digest := cursor.First(); id != nil; id, digest = cursor.Next() {
				entries, isListed[string(id)] = append(entries, OutboxEntry{ID: bytes.Clone(id), Digest: entry.Hash(digest)}), true
			}
		}
		_, firstQueuedID := tx.Bucket(queueBucket).Cursor().First()
		return tx.Bucket(entriesBucket).ForEach(func(id, encoded []byte) error {
			// GetResult and Enqueue report a damaged record.
			record, _ := decodeOutboxRecord(id, encoded)
			if len(record.data) == 0 || record.chainHash != (entry.Hash{}) || isListed[string(id)] || record.outcome == Unknown && !bytes.Equal(id, firstQueuedID) {
				return nil
			}
			result, err := o.convertRecord(bytes.Clone(id), &record)
			entries = append(entries, result.OutboxEntry)
			return err
		})
	})
	return entries, o.convertError(err)
}

// SetRefusedDigest gives a Digest to an entry that ListRefused returns without one.
func (o *Outbox) SetRefusedDigest(id []byte, digest entry.Hash) error {
	return o.convertError(o.database.Update(func(tx *bbolt.Tx) error { return putRefusedDigest(tx, id, digest) }))
}

func putRefusedDigest(tx *bbolt.Tx, id []byte, digest entry.Hash) error {
	if digest == (entry.Hash{}) {
		return nil
	}
	refused, err := tx.CreateBucketIfNotExists(refusedBucket)
	if err != nil {
		return err
	}
	return refused.Put(id, digest[:])
}

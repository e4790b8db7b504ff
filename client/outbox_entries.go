package client

import (
	"bytes"

	"go.etcd.io/bbolt"
)

// backlogBucket has the fingerprints that c66c6c6 computed for queued entries.
var backlogBucket = []byte("backlog/1")

// fingerprintBucket maps an ID to OutboxEntry.Fingerprint. It is created on first use.
var fingerprintBucket = []byte("fingerprints/1")

func putFingerprint(tx *bbolt.Tx, queued OutboxEntry) error {
	if len(queued.Fingerprint) == 0 {
		return nil
	}
	fingerprints, err := tx.CreateBucketIfNotExists(fingerprintBucket)
	if err != nil || bytes.Equal(fingerprints.Get(queued.ID), queued.Fingerprint) {
		return err
	}
	return fingerprints.Put(queued.ID, queued.Fingerprint)
}

func getFingerprint(tx *bbolt.Tx, id []byte) (fingerprint []byte) {
	for _, name := range [][]byte{fingerprintBucket, backlogBucket} {
		if bucket := tx.Bucket(name); bucket != nil && fingerprint == nil {
			fingerprint = bucket.Get(id)
		}
	}
	return fingerprint
}

// annotationBucket has the values of SetAnnotations. It is created on first use.
var annotationBucket = []byte("annotations/1")

// SetAnnotations durably stores values of the caller by name, and deletes those that are nil.
// One whose name is an entry's ID is pruned with that entry.
func (o *Outbox) SetAnnotations(values map[string][]byte) error {
	return o.convertError(o.database.Update(func(tx *bbolt.Tx) error {
		annotations, err := tx.CreateBucketIfNotExists(annotationBucket)
		for name, value := range values {
			if err == nil && value == nil {
				err = annotations.Delete([]byte(name))
			} else if err == nil {
				err = annotations.Put([]byte(name), value)
			}
		}
		return err
	}))
}

// ListAnnotations returns all values that SetAnnotations has stored.
func (o *Outbox) ListAnnotations() (map[string][]byte, error) {
	values := map[string][]byte{}
	return values, o.convertError(o.runReadTransaction(func(tx *bbolt.Tx) error {
		if tx.Bucket(annotationBucket) == nil {
			return nil
		}
		return tx.Bucket(annotationBucket).ForEach(func(name, value []byte) error {
			values[string(name)] = bytes.Clone(value)
			return nil
		})
	}))
}

// OutboxSummary is the stored state of an entry, as of the latest CheckReceipts.
type OutboxSummary struct {
	ID, Fingerprint []byte
	// Outcome is empty if the record is damaged.
	Outcome Outcome
	// IsLost reports that the entry is refused because a restore has lost it.
	IsLost bool
}

// VisitEntries calls visit for each entry whose ID starts with prefix, in order of ID. visit must
// neither keep the slices nor call the Outbox.
func (o *Outbox) VisitEntries(prefix []byte, visit func(OutboxSummary)) error {
	return o.convertError(o.runReadTransaction(func(tx *bbolt.Tx) error {
		cursor := tx.Bucket(entriesBucket).Cursor()
		for id, encoded := cursor.Seek(prefix); id != nil && bytes.HasPrefix(id, prefix); id, encoded = cursor.Next() {
			record, _ := decodeOutboxRecord(id, encoded)
			visit(OutboxSummary{ID: id, Fingerprint: getFingerprint(tx, id), Outcome: record.outcome, IsLost: record.isLost()})
		}
		return nil
	}))
}

package client

import (
	"bytes"
	"maps"
	"slices"

	"go.etcd.io/bbolt"
)

// backlogBucket maps the ID of an entry that RecordBacklog found queued to the caller's fingerprint. It is created on first use.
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

// annotationBucket maps an ID to the value of SetAnnotation. It is created on first use.
var annotationBucket = []byte("annotations/1")

// SetAnnotation durably stores a value of the caller for id, until that entry is pruned.
func (o *Outbox) SetAnnotation(id, annotation []byte) error {
	return o.convertError(o.database.Update(func(tx *bbolt.Tx) error {
		annotations, err := tx.CreateBucketIfNotExists(annotationBucket)
		if err != nil {
			return err
		}
		return annotations.Put(id, annotation)
	}))
}

// GetAnnotation returns the value of the latest SetAnnotation for id, or nil.
func (o *Outbox) GetAnnotation(id []byte) (annotation []byte, _ error) {
	err := o.runReadTransaction(func(tx *bbolt.Tx) error {
		if annotations := tx.Bucket(annotationBucket); annotations != nil {
			annotation = bytes.Clone(annotations.Get(id))
		}
		return nil
	})
	return annotation, o.convertError(err)
}

// VisitFingerprints passes visit the ID and Fingerprint of each entry whose ID starts with prefix, in order of ID, until it
// returns false. It omits refused entries. visit must not keep its arguments or call the Outbox.
func (o *Outbox) VisitFingerprints(prefix []byte, visit func(id, fingerprint []byte) bool) error {
	return o.convertError(o.runReadTransaction(func(tx *bbolt.Tx) error {
		fingerprints := tx.Bucket(fingerprintBucket)
		if fingerprints == nil {
			return nil
		}
		cursor, records := fingerprints.Cursor(), tx.Bucket(entriesBucket)
		for id, fingerprint := cursor.Seek(prefix); id != nil && bytes.HasPrefix(id, prefix); id, fingerprint = cursor.Next() {
			// A damaged record may be that of a saved entry.
			if record, _ := decodeOutboxRecord(id, records.Get(id)); record.outcome != Refused && !visit(id, fingerprint) {
				break
			}
		}
		return nil
	}))
}

// RecordBacklog stores a fingerprint of each queued entry, which outlasts the entry's events until the entry is
// pruned. It returns the fingerprints of this and all earlier calls by ID. If only the write fails, as on a
// full disk, it returns them together with the error.
func (o *Outbox) RecordBacklog(computeFingerprint func(OutboxEntry) []byte) (map[string][]byte, error) {
	fingerprints, added := map[string][]byte{}, map[string][]byte{}
	err := o.runReadTransaction(func(tx *bbolt.Tx) error {
		if backlog := tx.Bucket(backlogBucket); backlog != nil {
			cursor := backlog.Cursor()
			for id, fingerprint := cursor.First(); id != nil; id, fingerprint = cursor.Next() {
				fingerprints[string(id)] = bytes.Clone(fingerprint)
			}
		}
		return tx.Bucket(queueBucket).ForEach(func(_, id []byte) error {
			if _, isRecorded := fingerprints[string(id)]; isRecorded {
				return nil
			}
			// Upload reports a damaged record.
			if record, err := decodeOutboxRecord(id, tx.Bucket(entriesBucket).Get(id)); err == nil {
				queued, err := o.convertRecord(bytes.Clone(id), &record)
				if err != nil {
					return err
				}
				added[string(id)] = computeFingerprint(queued.OutboxEntry)
			}
			return nil
		})
	})
	if err != nil {
		return nil, o.convertError(err)
	}
	if maps.Copy(fingerprints, added); len(added) == 0 {
		return fingerprints, nil
	}
	return fingerprints, o.convertError(o.database.Update(func(tx *bbolt.Tx) error {
		backlog, err := tx.CreateBucketIfNotExists(backlogBucket)
		for _, id := range slices.Sorted(maps.Keys(added)) {
			if err == nil {
				err = backlog.Put([]byte(id), added[id])
			}
		}
		return err
	}))
}

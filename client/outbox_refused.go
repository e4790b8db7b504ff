package client

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// retriableBucket has a key prefix and an ID for each key of a refused entry, until a later entry
// with that key is saved. It is created on first use.
var retriableBucket = []byte("retriable/1")

// supersededAdvice ends the refusal of an entry that KeepsKeyOrder has kept out of the queue.
const supersededAdvice = "; it was not tried again, since it could now follow a later event of its key. To append it anyway, send it as a new event"

type keyPrefix [8]byte

func computeKeyPrefix(event entry.Event) keyPrefix {
	hash := sha256.Sum256(epcis.NormalizeKey(event.Key))
	return keyPrefix(hash[:])
}

// recordKeyOrder updates retriableBucket for an entry with a final result.
func recordKeyOrder(tx *bbolt.Tx, finished *queuedEntry) (err error) {
	retriable := tx.Bucket(retriableBucket)
	if finished.record.outcome == Refused {
		retriable, err = tx.CreateBucketIfNotExists(retriableBucket)
	}
	if retriable == nil {
		return err
	}
	for _, event := range finished.content.Events {
		prefix := computeKeyPrefix(event)
		if finished.record.outcome == Refused {
			err = cmp.Or(err, retriable.Put(append(prefix[:], finished.id...), []byte{1}))
		} else {
			err = cmp.Or(err, deleteKeys(retriable, prefix[:], func([]byte) bool { return true }))
		}
	}
	return err
}

// deleteKeys deletes the keys with prefix that isObsolete accepts. bucket may be nil.
func deleteKeys(bucket *bbolt.Bucket, prefix []byte, isObsolete func(key []byte) bool) (err error) {
	if bucket == nil {
		return nil
	}
	var keys [][]byte
	cursor := bucket.Cursor()
	for key, _ := cursor.Seek(prefix); key != nil && bytes.HasPrefix(key, prefix); key, _ = cursor.Next() {
		if isObsolete(key) {
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		err = cmp.Or(err, bucket.Delete(key))
	}
	return err
}

// findSuperseded returns the IDs of those entries that were refused with the same Fingerprint, and whose
// keys have a later entry that is saved or queued. A condition keeps the order by itself.
func findSuperseded(tx *bbolt.Tx, entries []OutboxEntry) map[string]bool {
	records, retriable, isSuperseded := tx.Bucket(entriesBucket), tx.Bucket(retriableBucket), map[string]bool{}
	var isQueued map[keyPrefix]bool
	for _, retried := range entries {
		encoded := records.Get(retried.ID)
		if encoded == nil || retried.IfLastPosition != nil {
			continue
		}
		// Enqueue reports a damaged record.
		record, _ := decodeOutboxRecord(retried.ID, encoded)
		if record.outcome != Refused || record.isLost() {
			continue
		}
		if fingerprint := getFingerprint(tx, retried.ID); fingerprint != nil && !bytes.Equal(fingerprint, retried.Fingerprint) {
			continue
		}
		if isQueued == nil {
			isQueued = findQueuedKeys(tx)
		}
		isSuperseded[string(retried.ID)] = slices.ContainsFunc(retried.Events, func(event entry.Event) bool {
			prefix := computeKeyPrefix(event)
			return isQueued[prefix] || retriable == nil || retriable.Get(append(prefix[:], retried.ID...)) == nil
		})
	}
	return isSuperseded
}

func findQueuedKeys(tx *bbolt.Tx) map[keyPrefix]bool {
	isQueued, cursor := map[keyPrefix]bool{}, getQueue(tx).Cursor()
	for _, id := cursor.First(); id != nil; _, id = cursor.Next() {
		// Upload reports a damaged record.
		record, _ := decodeOutboxRecord(id, tx.Bucket(entriesBucket).Get(id))
		if content, err := decodeQueued(record.data); err == nil {
			for _, event := range content.Events {
				isQueued[computeKeyPrefix(event)] = true
			}
		}
	}
	return isQueued
}

package client

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// retriableBucket has a key prefix and an ID for each key of a refused entry, until a later entry with that key is saved.
// The value is the uvarint order of the entry's first refusal, which a retry keeps. It is created on first use.
var retriableBucket = []byte("retriable/1")

// supersededAdvice ends the refusal of an entry that KeepsKeyOrder has kept out of the queue.
const supersededAdvice = "; it was not tried again, since it could now follow a later event of its key. To append it anyway, send it as a new event"

type keyPrefix [8]byte

func computeKeyPrefix(event entry.Event) keyPrefix {
	hash := sha256.Sum256(epcis.NormalizeKey(event.Key))
	return keyPrefix(hash[:])
}

// droppedKey replaces the key of a refused event, since the encoding needs one.
const droppedKey = "?"

// encodeWithoutPayloads returns the stored form of a refused entry under DropsRefusedPayloads, which lacks the keys too.
func encodeWithoutPayloads(events []entry.Event) []byte {
	events = slices.Clone(events)
	for index := range events {
		events[index].Key, events[index].Payload = []byte(droppedKey), nil
	}
	return encodeUnsigned(events)
}

// getKeyOrder returns the value of markKey in retriable, which may be nil. An entry without one is later than all refused ones.
func getKeyOrder(retriable *bbolt.Bucket, markKey []byte) uint64 {
	if retriable != nil {
		if order, byteCount := binary.Uvarint(retriable.Get(markKey)); byteCount > 0 {
			return order
		}
	}
	return math.MaxUint64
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
	// The first event of a key deletes the entry's own mark, which a second one would take for a later entry.
	isRecorded := map[keyPrefix]bool{}
	for _, event := range finished.content.Events {
		prefix := computeKeyPrefix(event)
		if isRecorded[prefix] {
			continue
		}
		isRecorded[prefix] = true
		markKey := slices.Concat(prefix[:], finished.id)
		if order := getKeyOrder(retriable, markKey); finished.record.outcome != Refused {
			err = cmp.Or(err, deleteKeys(retriable, prefix[:], func(key []byte) bool { return getKeyOrder(retriable, key) <= order }))
		} else if order == math.MaxUint64 {
			// Release 9733fbdfae7e stored 1 for every entry.
			sequence, sequenceErr := retriable.NextSequence()
			err = cmp.Or(err, sequenceErr, retriable.Put(markKey, binary.AppendUvarint(nil, 1+sequence)))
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
	var queuedOrders map[keyPrefix]uint64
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
		if queuedOrders == nil {
			queuedOrders = findQueuedOrders(tx)
		}
		isSuperseded[string(retried.ID)] = slices.ContainsFunc(retried.Events, func(event entry.Event) bool {
			prefix := computeKeyPrefix(event)
			order := getKeyOrder(retriable, append(prefix[:], retried.ID...))
			return order == math.MaxUint64 || queuedOrders[prefix] >= order
		})
	}
	return isSuperseded
}

// findQueuedOrders returns the highest getKeyOrder among the queued entries of each key.
func findQueuedOrders(tx *bbolt.Tx) map[keyPrefix]uint64 {
	orders, cursor := map[keyPrefix]uint64{}, getQueue(tx).Cursor()
	for _, id := cursor.First(); id != nil; _, id = cursor.Next() {
		// Upload reports a damaged record.
		record, _ := decodeOutboxRecord(id, tx.Bucket(entriesBucket).Get(id))
		if content, err := decodeQueued(record.data); err == nil {
			for _, event := range content.Events {
				prefix := computeKeyPrefix(event)
				orders[prefix] = max(orders[prefix], getKeyOrder(tx.Bucket(retriableBucket), append(prefix[:], id...)))
			}
		}
	}
	return orders
}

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

// firstKeyOrder precedes the order of every refusal. Release 9733fbdfae7e stored it for every entry.
const firstKeyOrder = 1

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
	return encodeUnsigned(cloneWithoutPayloads(events))
}

func cloneWithoutPayloads(events []entry.Event) []entry.Event {
	events = slices.Clone(events)
	for index := range events {
		events[index].Key, events[index].Payload = []byte(droppedKey), nil
	}
	return events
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
			err = cmp.Or(err, deleteKeys(retriable, prefix[:], func(key []byte) bool {
				// A requeued entry superseded the earlier refusals when it was first saved. Only other requeued entries can precede it now.
				return getKeyOrder(retriable, key) <= order && (!isRequeued(finished.queueKey) || getFormerReceipts(tx, key[len(prefix):]) != nil)
			}))
		} else if order == math.MaxUint64 {
			sequence, sequenceErr := retriable.NextSequence()
			err = cmp.Or(err, sequenceErr, retriable.Put(markKey, binary.AppendUvarint(nil, firstKeyOrder+sequence)))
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

// keyOrderChecker implements KeepsKeyOrder in one call of Enqueue.
type keyOrderChecker struct {
	tx *bbolt.Tx
	// queuedOrders has the highest getKeyOrder among the queued entries of each key. It is loaded on first use.
	queuedOrders map[keyPrefix]uint64
}

// isSuperseded reports whether retried, which has record, was refused with the same Fingerprint, and one of its
// keys has a later entry that is saved or queued. A condition keeps the order by itself.
func (c *keyOrderChecker) isSuperseded(retried OutboxEntry, record outboxRecord) bool {
	if retried.IfLastPosition != nil || record.outcome != Refused || record.isLost() {
		return false
	}
	if hasOtherFingerprint(c.tx, retried) {
		return false
	}
	if c.queuedOrders == nil {
		c.loadQueuedOrders()
	}
	return slices.ContainsFunc(retried.Events, func(event entry.Event) bool {
		prefix := computeKeyPrefix(event)
		order := getKeyOrder(c.tx.Bucket(retriableBucket), append(prefix[:], retried.ID...))
		return order == math.MaxUint64 || c.queuedOrders[prefix] >= order
	})
}

func hasOtherFingerprint(tx *bbolt.Tx, retried OutboxEntry) bool {
	fingerprint := getFingerprint(tx, retried.ID)
	return fingerprint != nil && !bytes.Equal(fingerprint, retried.Fingerprint)
}

// prepareRetry precedes the queuing of a refused entry. If that has a condition, a saved entry may have deleted its marks.
// All remaining marks of those keys are later, so it gets firstKeyOrder.
func (c *keyOrderChecker) prepareRetry(retried OutboxEntry) (err error) {
	retriable := c.tx.Bucket(retriableBucket)
	if retriable == nil || retried.IfLastPosition == nil || hasOtherFingerprint(c.tx, retried) {
		return nil
	}
	if c.queuedOrders == nil {
		c.loadQueuedOrders()
	}
	for _, event := range retried.Events {
		prefix := computeKeyPrefix(event)
		if markKey := slices.Concat(prefix[:], retried.ID); retriable.Get(markKey) == nil {
			err = cmp.Or(err, retriable.Put(markKey, binary.AppendUvarint(nil, firstKeyOrder)))
		}
	}
	return err
}

// loadQueuedOrders omits the requeued entries. They superseded the earlier ones when they were first saved.
func (c *keyOrderChecker) loadQueuedOrders() {
	c.queuedOrders = map[keyPrefix]uint64{}
	cursor := getQueue(c.tx).Cursor()
	for key, id := cursor.First(); id != nil; key, id = cursor.Next() {
		// Upload reports a damaged record.
		record, _ := decodeOutboxRecord(id, c.tx.Bucket(entriesBucket).Get(id))
		if content, err := decodeQueued(record.data); err == nil && !isRequeued(key) {
			c.addQueued(id, content.Events, firstKeyOrder)
		}
	}
}

// addEnqueued must get each entry that joins the end of the queue. Among entries with firstKeyOrder, the order of the call decides.
func (c *keyOrderChecker) addEnqueued(queued OutboxEntry) {
	if c.queuedOrders != nil {
		c.addQueued(queued.ID, queued.Events, firstKeyOrder+1)
	}
}

func (c *keyOrderChecker) addQueued(id []byte, events []entry.Event, minOrder uint64) {
	for _, event := range events {
		prefix := computeKeyPrefix(event)
		if order := getKeyOrder(c.tx.Bucket(retriableBucket), append(prefix[:], id...)); order >= minOrder {
			c.queuedOrders[prefix] = max(c.queuedOrders[prefix], order)
		}
	}
}

package client

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// Under KeepsKeyOrder, an entry keeps its first queue order through every refusal and restore. A refused entry
// is superseded if one of its keys has an entry with a higher order that is queued, or was saved since the refusal.

// keyOrderBucket maps the keyPrefix of each key of a refused entry to its big-endian keyOrders. It is created on first use.
//
// Versions 1 and 2 stored a mark there instead: the prefix and a refused entry's ID, until a later entry with that key was saved.
// Its value is the uvarint number of the refusal, or tiedMark in every file of release 9733fbdfae7e.
var keyOrderBucket = []byte("retriable/1")

const tiedMark = 1

// supersededAdvice ends the refusal of a superseded entry.
const supersededAdvice = "; it was not tried again, since it could now follow a later event of its key. To append it anyway, send it as a new event"

type keyPrefix [8]byte

func computeKeyPrefix(event entry.Event) keyPrefix {
	hash := sha256.Sum256(epcis.NormalizeKey(event.Key))
	return keyPrefix(hash[:])
}

// keyOrders has the highest queue orders among the entries of one key.
type keyOrders struct{ Saved, Refused uint64 }

// loadKeyOrders reports whether the key is tracked. bucket may be nil.
func loadKeyOrders(bucket *bbolt.Bucket, prefix keyPrefix) (orders keyOrders, isTracked bool) {
	if bucket == nil {
		return orders, false
	}
	key, value := bucket.Cursor().Seek(prefix[:])
	if bytes.Equal(key, prefix[:]) {
		_, _ = binary.Decode(value, binary.BigEndian, &orders) // The value has a fixed size.
	}
	return orders, bytes.HasPrefix(key, prefix[:])
}

// recordKeyOrder updates keyOrderBucket for an entry that is refused, or that some history may have saved.
func recordKeyOrder(tx *bbolt.Tx, finished *queuedEntry) (err error) {
	bucket, isRefused := tx.Bucket(keyOrderBucket), finished.record.outcome == Refused
	if isRefused {
		bucket, err = tx.CreateBucketIfNotExists(keyOrderBucket)
	}
	if bucket == nil {
		return err
	}
	for _, event := range finished.content.Events {
		prefix := computeKeyPrefix(event)
		orders, isTracked := loadKeyOrders(bucket, prefix)
		switch {
		case isRefused:
			orders.Refused = max(orders.Refused, finished.getOrder())
		case isTracked:
			orders.Saved = max(orders.Saved, finished.getOrder())
		default:
			continue
		}
		encoded, encodeErr := binary.Append(nil, binary.BigEndian, orders)
		err = cmp.Or(err, encodeErr, bucket.Put(prefix[:], encoded))
	}
	return err
}

// pruneKeyOrders forgets the marks of pruned entries, and the keys whose refused entries all precede minOrder.
func pruneKeyOrders(tx *bbolt.Tx, minOrder uint64) error {
	bucket := tx.Bucket(keyOrderBucket)
	return deleteKeys(bucket, nil, func(key []byte) bool {
		if id := key[len(keyPrefix{}):]; len(id) > 0 {
			return tx.Bucket(entriesBucket).Get(id) == nil
		}
		orders, _ := loadKeyOrders(bucket, keyPrefix(key))
		return orders.Refused < minOrder
	})
}

// getMinKeyOrder returns the lowest keyOrders.Refused that a retry of the record can need.
func (r *outboxRecord) getMinKeyOrder() uint64 {
	switch {
	case r.outcome == Saved, r.isLost(), r.isSuperseded, r.outcome == Unknown && r.queueOrder == 0:
		return math.MaxUint64
	case r.queueOrder < counterOrders:
		return 0
	}
	return r.queueOrder
}

// keyOrderChecker implements KeepsKeyOrder in one call of Enqueue.
type keyOrderChecker struct {
	tx *bbolt.Tx
	// lastEarlierTiedOrder is Outbox.lastEarlierTiedOrder.
	lastEarlierTiedOrder uint64
	// queuedOrders has the highest order among the queued entries of each key. It is loaded on first use.
	queuedOrders map[keyPrefix]uint64
}

// getLastTiedOrder returns a bound for the orders that checkRetry has given to entries with tiedMark.
func getLastTiedOrder(tx *bbolt.Tx) uint64 {
	if bucket := tx.Bucket(keyOrderBucket); bucket != nil {
		return tiedOrders + bucket.Sequence()
	}
	return tiedOrders
}

// checkRetry returns the order of retried, whose refused record has the same Fingerprint, and whether it is superseded.
// isFinal is false if only queued entries, which may yet be refused, supersede it. A condition keeps the order by itself.
func (c *keyOrderChecker) checkRetry(retried OutboxEntry, refused outboxRecord) (order uint64, isSuperseded, isFinal bool, err error) {
	if c.queuedOrders == nil {
		c.loadQueuedOrders()
	}
	bucket := c.tx.Bucket(keyOrderBucket)
	order = cmp.Or(refused.queueOrder, getMarkOrder(bucket, retried))
	// Only the caller knows the order of tied entries, and shows it by the order in which it repeats them after one OpenOutbox.
	// Each retry gets a new order, so one that has an order has passed this check against all lower ones.
	isTied := order >= tiedOrders && order <= c.lastEarlierTiedOrder
	isLater := func(other uint64) bool {
		return other > order && (!isTied || other <= c.lastEarlierTiedOrder || other >= markOrders)
	}
	isFinal = order == unmarkedOrder || slices.ContainsFunc(retried.Events, func(event entry.Event) bool {
		orders, isTracked := loadKeyOrders(bucket, computeKeyPrefix(event))
		return !isTracked || isLater(orders.Saved)
	})
	isSuperseded = isFinal || slices.ContainsFunc(retried.Events, func(event entry.Event) bool { return isLater(c.queuedOrders[computeKeyPrefix(event)]) })
	if isSuperseded = isSuperseded && retried.IfLastPosition == nil; isTied && !isSuperseded {
		_, err = bucket.NextSequence()
		order = getLastTiedOrder(c.tx)
	}
	return order, isSuperseded, isFinal, err
}

// getMarkOrder returns the order of an entry that version 1 or 2 has refused. bucket may be nil.
func getMarkOrder(bucket *bbolt.Bucket, refused OutboxEntry) (order uint64) {
	if bucket == nil {
		return unmarkedOrder
	}
	for _, event := range refused.Events {
		prefix := computeKeyPrefix(event)
		switch mark, _ := binary.Uvarint(bucket.Get(append(prefix[:], refused.ID...))); mark {
		case 0:
			return unmarkedOrder
		case tiedMark:
			order = max(order, tiedOrders)
		default:
			order = max(order, markOrders+mark)
		}
	}
	return order
}

func (c *keyOrderChecker) loadQueuedOrders() {
	c.queuedOrders = map[keyPrefix]uint64{}
	cursor := getQueue(c.tx).Cursor()
	for key, id := cursor.First(); id != nil; key, id = cursor.Next() {
		// Upload reports a damaged record.
		record, _ := decodeOutboxRecord(id, c.tx.Bucket(entriesBucket).Get(id))
		if content, err := decodeQueued(record.data); err == nil && !record.isSuperseded {
			c.addQueued(content.Events, cmp.Or(record.queueOrder, getQueueOrder(key)))
		}
	}
}

// addQueued must get each entry that joins the queue to be appended.
func (c *keyOrderChecker) addQueued(events []entry.Event, order uint64) {
	for index := 0; index < len(events) && c.queuedOrders != nil; index++ {
		prefix := computeKeyPrefix(events[index])
		c.queuedOrders[prefix] = max(c.queuedOrders[prefix], order)
	}
}

func (r *outboxRecord) getSupersededRefusal() entry.Error {
	refusal := r.refusal
	if r.outcome == Saved || r.isLost() {
		refusal = entry.Error{Code: entry.CodeUnsafeChange, Message: "the entry was refused in a history that a restore can bring back"}
	}
	refusal.Message = strings.TrimSuffix(refusal.Message, supersededAdvice) + supersededAdvice
	return refusal
}

// inheritOrder completes a new queued record for the entry of stored.
func (r *outboxRecord) inheritOrder(stored outboxRecord) {
	if r.queueOrder, r.isSuperseded = stored.getFormerOrder(), stored.isSuperseded; r.isSuperseded {
		r.refusal = stored.getSupersededRefusal()
	}
}

// refuseSupersededEntries refuses the leading superseded entries of batch. Without any, it returns batch up to the first one.
func (u *upload) refuseSupersededEntries(batch []queuedEntry) ([]queuedEntry, error) {
	count := 0
	for ; count < len(batch) && batch[count].record.isSuperseded; count++ {
		batch[count].record.outcome = Refused
	}
	if count > 0 {
		return nil, u.storeBatch(batch[:count])
	}
	if index := slices.IndexFunc(batch, func(queued queuedEntry) bool { return queued.record.isSuperseded }); index >= 0 {
		batch = batch[:index]
	}
	return batch, nil
}

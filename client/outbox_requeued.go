package client

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// requeuedPrefix precedes the queue order and a counter in the queue key of an entry that a restore had lost. Other
// keys start at 1, so it keeps its order before the entries that were queued after it was saved.
var requeuedPrefix = [8]byte{}

func isRequeued(queueKey []byte) bool { return bytes.HasPrefix(queueKey, requeuedPrefix[:]) }

// isLost reports whether withdrawLostReceipts has refused the record.
func (r *outboxRecord) isLost() bool { return r.outcome == Refused && len(r.data) == 0 }

// The ranges of queue orders. A record of version 1 or 2 has none, and its position stands in. The keys that those versions
// gave to requeued entries are below all three.
const (
	countryPositionOrders = (iota + 1) << 60
	ownPositionOrders
	counterOrders
)

// The orders of the entries that version 1 or 2 has refused. Those that are not superseded follow all that it has saved.
const (
	unmarkedOrder = tiedOrders - 1
	tiedOrders    = ownPositionOrders + 1<<58
	markOrders    = ownPositionOrders + 1<<59
)

// getQueueOrder returns the order in which the entry with queueKey first joined the queue. Positions cannot give that, since each history has its own.
func getQueueOrder(queueKey []byte) uint64 {
	if isRequeued(queueKey) {
		return binary.BigEndian.Uint64(queueKey[len(requeuedPrefix):])
	}
	return counterOrders + binary.BigEndian.Uint64(queueKey)
}

func (q *queuedEntry) getOrder() uint64 {
	return cmp.Or(q.record.queueOrder, getQueueOrder(q.queueKey))
}

// getFormerOrder returns the queue order of an entry that was saved or refused.
func (r *outboxRecord) getFormerOrder() uint64 {
	if r.isInCountry {
		return cmp.Or(r.queueOrder, countryPositionOrders+r.position)
	}
	return cmp.Or(r.queueOrder, ownPositionOrders+r.position)
}

// pushRequeuedID queues id, which has had the record r. It takes its counter from entriesBucket, so that the queue's other keys stay consecutive.
func (r *outboxRecord) pushRequeuedID(queue *bbolt.Bucket, id []byte) error {
	counter, err := queue.Tx().Bucket(entriesBucket).NextSequence()
	err = cmp.Or(err, deleteID(queue.Tx(), lostBucket, id))
	queueKey := binary.BigEndian.AppendUint64(bytes.Clone(requeuedPrefix[:]), r.getFormerOrder())
	return cmp.Or(err, queue.Put(binary.BigEndian.AppendUint64(queueKey, counter), id))
}

// lostBucket has the IDs of the entries that a restore has lost, until they are queued again, skipped or pruned. It is created on first use.
var lostBucket = []byte("lost/1")

// markLost refuses saved, which a restore has lost, with message.
func markLost(tx *bbolt.Tx, saved savedRecord, message string) error {
	lostIDs, err := tx.CreateBucketIfNotExists(lostBucket)
	if err != nil {
		return err
	}
	saved.outcome, saved.refusal, saved.data, saved.condition = Refused, entry.Error{Code: entry.CodeChainMismatch, Message: message}, nil, nil
	return cmp.Or(keepStoredSignature(tx, saved.id), tx.Bucket(entriesBucket).Put(saved.id, saved.encode()), lostIDs.Put(saved.id, nil))
}

// isAwaited reports whether visitLostEntries has id.
func isAwaited(tx *bbolt.Tx, id []byte) bool {
	lost := tx.Bucket(lostBucket)
	if lost == nil {
		return false
	}
	key, _ := lost.Cursor().Seek(id)
	return bytes.Equal(key, id) && !isReplaced(tx, id)
}

// visitLostEntries calls visit with each ID in lostBucket that other entries may wait for, and its former queue order.
func visitLostEntries(tx *bbolt.Tx, visit func(id []byte, order uint64)) {
	if lost := tx.Bucket(lostBucket); lost != nil {
		cursor := lost.Cursor()
		for id, _ := cursor.First(); id != nil; id, _ = cursor.Next() {
			if isReplaced(tx, id) {
				continue
			}
			// GetResult and Enqueue report a damaged record.
			record, _ := decodeOutboxRecord(id, tx.Bucket(entriesBucket).Get(id))
			visit(id, record.getFormerOrder())
		}
	}
}

// checkOrderGroups fails if an entry of batch has to follow a lost one. Of requeued entries, it first returns those before that entry.
func (u *upload) checkOrderGroups(batch []queuedEntry) ([]queuedEntry, error) {
	if u.GetOrderGroup == nil {
		return batch, nil
	}
	lostCounts, firstLostOrders := map[string]int{}, map[string]uint64{}
	// A repeat that resolveRepeats has left kept counts as queued, so later entries of every group wait for it.
	lostCount, firstRepeatOrder := 0, uint64(math.MaxUint64)
	if err := u.runReadTransaction(func(tx *bbolt.Tx) error {
		visitLostEntries(tx, func(id []byte, order uint64) {
			group := u.GetOrderGroup(id)
			lostCounts[group]++
			firstLostOrders[group] = min(cmp.Or(firstLostOrders[group], order), order)
			if lostCount++; hasKeptRepeat(tx, id) {
				firstRepeatOrder = min(firstRepeatOrder, order)
			}
		})
		return nil
	}); err != nil || len(lostCounts) == 0 {
		return batch, u.convertError(err)
	}
	for index, queued := range batch {
		group, order := u.GetOrderGroup(queued.id), queued.getOrder()
		if group != "" && lostCounts[group] > 0 && order > firstLostOrders[group] {
			lostCount = lostCounts[group]
		} else if order <= firstRepeatOrder {
			continue
		}
		if index > 0 && isRequeued(queued.queueKey) {
			return batch[:index], nil
		}
		return nil, entry.Errorf(entry.CodeUnsafeChange, "the queued entry with key %.200q follows %d entries that a restore has lost", queued.content.Events[0].Key, lostCount)
	}
	return batch, nil
}

// SkipLostEntries ends the wait of GetOrderGroup for the entries that are known to be lost.
func (o *Outbox) SkipLostEntries() error {
	return o.convertError(o.database.Update(func(tx *bbolt.Tx) error {
		return deleteKeys(tx.Bucket(lostBucket), nil, func([]byte) bool { return true })
	}))
}

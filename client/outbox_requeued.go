package client

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// requeuedPrefix precedes the counter in the queue key of an entry that a restore had lost. Other
// keys start at 1, so it keeps its order before the entries that were queued after it was saved.
var requeuedPrefix = [8]byte{}

func isRequeued(queueKey []byte) bool { return bytes.HasPrefix(queueKey, requeuedPrefix[:]) }

// isLost reports whether withdrawLostReceipts has refused the record.
func (r *outboxRecord) isLost() bool { return r.outcome == Refused && len(r.data) == 0 }

// pushRequeuedID takes its counter from entriesBucket, so that the queue's other keys stay consecutive.
func pushRequeuedID(queue *bbolt.Bucket, id []byte) error {
	counter, err := queue.Tx().Bucket(entriesBucket).NextSequence()
	if lost := queue.Tx().Bucket(lostBucket); lost != nil {
		err = cmp.Or(err, lost.Delete(id))
	}
	return cmp.Or(err, queue.Put(binary.BigEndian.AppendUint64(bytes.Clone(requeuedPrefix[:]), counter), id))
}

// lostBucket has the IDs of the entries that a restore has lost, until they are queued again, skipped or pruned. It is created on first use.
var lostBucket = []byte("lost/1")

// checkOrderGroups fails if an entry of batch has to follow a lost one.
func (u *upload) checkOrderGroups(batch []queuedEntry) error {
	if u.GetOrderGroup == nil || isRequeued(batch[0].queueKey) {
		return nil
	}
	lostCounts := map[string]int{}
	if err := u.runReadTransaction(func(tx *bbolt.Tx) error {
		if tx.Bucket(lostBucket) == nil {
			return nil
		}
		return tx.Bucket(lostBucket).ForEach(func(id, _ []byte) error {
			lostCounts[u.GetOrderGroup(id)]++
			return nil
		})
	}); err != nil || len(lostCounts) == 0 {
		return u.convertError(err)
	}
	for _, queued := range batch {
		if group := u.GetOrderGroup(queued.id); group != "" && lostCounts[group] > 0 {
			return entry.Errorf(entry.CodeUnsafeChange, "the queued entry with key %.200q follows %d entries that a restore has lost", queued.content.Events[0].Key, lostCounts[group])
		}
	}
	return nil
}

// SkipLostEntries ends the wait of GetOrderGroup for the entries that are known to be lost.
func (o *Outbox) SkipLostEntries() error {
	return o.convertError(o.database.Update(func(tx *bbolt.Tx) error {
		return deleteKeys(tx.Bucket(lostBucket), nil, func([]byte) bool { return true })
	}))
}

package client

import (
	"cmp"
	"time"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// SetLeaderLookupTimeout must precede the first Consumer.
func (c *Client) SetLeaderLookupTimeout(timeout time.Duration) {
	c.cluster.leaderLookupTimeout = timeout
}

// ReplaceQueuedData stores data as the encoding of the queued entry with id.
func (o *Outbox) ReplaceQueuedData(id string, data []byte) error {
	return o.database.Update(func(tx *bbolt.Tx) error {
		return tx.Bucket(entriesBucket).Put([]byte(id), (&outboxRecord{outcome: Unknown, data: data}).encode())
	})
}

// DetachRefusalReserve leaves the reserve that release 9733fbdfae7e kept, and frees no page.
func (o *Outbox) DetachRefusalReserve() error {
	return o.database.Update(func(tx *bbolt.Tx) error {
		return tx.MoveBucket(refusalReserveBucket, nil, tx.Bucket(versionBucket))
	})
}

// SetTimeout must precede the first call.
func (c *Client) SetTimeout(timeout time.Duration) { c.cluster.timeout = timeout }

// ReleaseReserve does what the first failed write on a full disk does.
func (o *Outbox) ReleaseReserve() error { return o.releaseReserve() }

// DowngradeRefusals gives refused, which are all refused entries in order, the marks of an earlier version.
// With isTied those are the marks of release 9733fbdfae7e.
func (o *Outbox) DowngradeRefusals(isTied bool, refused ...OutboxEntry) error {
	return o.database.Update(func(tx *bbolt.Tx) error {
		marks := tx.Bucket(keyOrderBucket)
		err := deleteKeys(marks, nil, func([]byte) bool { return true })
		for _, marked := range refused {
			record, decodeErr := decodeOutboxRecord(marked.ID, tx.Bucket(entriesBucket).Get(marked.ID))
			record.queueOrder = 0
			prefix, mark := computeKeyPrefix(marked.Events[0]), uint64(tiedMark)
			if !isTied {
				sequence, _ := marks.NextSequence()
				mark += sequence
			}
			err = cmp.Or(err, decodeErr, tx.Bucket(entriesBucket).Put(marked.ID, record.encode()), marks.Put(append(prefix[:], marked.ID...), []byte{byte(mark)}))
		}
		return err
	})
}

// DowngradeFormat gives the file the layout and records of version 1 or 2.
func (o *Outbox) DowngradeFormat(version int) error {
	return o.database.Update(func(tx *bbolt.Tx) (err error) {
		saved := map[string]outboxRecord{}
		err = tx.Bucket(entriesBucket).ForEach(func(id, encoded []byte) (err error) {
			saved[string(id)], err = decodeOutboxRecord(id, encoded)
			return err
		})
		for id, record := range saved {
			record.queueOrder = 0
			err = cmp.Or(err, tx.Bucket(entriesBucket).Put([]byte(id), record.encode()))
		}
		var parent *bbolt.Bucket
		if err == nil && version == 2 {
			parent, err = tx.CreateBucket([]byte("chainlog-outbox/2"))
		}
		return cmp.Or(err, tx.MoveBucket(queueBucket, tx.Bucket(versionBucket), parent), tx.DeleteBucket(versionBucket))
	})
}

// DowngradeRequeuedKeys gives the requeued entries the keys of versions 1 and 2, which have no queue order.
func (o *Outbox) DowngradeRequeuedKeys() error {
	return o.database.Update(func(tx *bbolt.Tx) (err error) {
		queue, ids := getQueue(tx), map[string]string{}
		cursor := queue.Cursor()
		for key, id := cursor.First(); isRequeued(key); key, id = cursor.Next() {
			ids[string(key)] = string(id)
		}
		for key, id := range ids {
			err = cmp.Or(err, queue.Delete([]byte(key)), queue.Put([]byte(key[:8]+key[16:]), []byte(id)))
		}
		return err
	})
}

// ListLinkEntries returns the entries that precede the tombstones of the plan.
func (p *ErasurePlan) ListLinkEntries() []entry.Entry { return p.listLinkEntries() }

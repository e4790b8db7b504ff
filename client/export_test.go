package client

import (
	"cmp"
	"time"

	"go.etcd.io/bbolt"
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

// ResetKeyOrders leaves the marks that release 9733fbdfae7e stored.
func (o *Outbox) ResetKeyOrders() error {
	return o.database.Update(func(tx *bbolt.Tx) (err error) {
		retriable := tx.Bucket(retriableBucket)
		var keys []string
		_ = retriable.ForEach(func(key, _ []byte) error {
			keys = append(keys, string(key))
			return nil
		})
		for _, key := range keys {
			err = cmp.Or(err, retriable.Put([]byte(key), []byte{1}))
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

package client

import (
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

package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"

	"go.etcd.io/bbolt"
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
	return cmp.Or(err, queue.Put(binary.BigEndian.AppendUint64(bytes.Clone(requeuedPrefix[:]), counter), id))
}

// HasLostEntries reports whether CheckReceipts has found that a restore lost an entry whose ID starts with prefix
// and is at least minID, and that entry has not been queued again.
func (o *Outbox) HasLostEntries(prefix, minID []byte) (isLost bool, _ error) {
	err := o.runReadTransaction(func(tx *bbolt.Tx) error {
		cursor := tx.Bucket(entriesBucket).Cursor()
		for id, encoded := cursor.Seek([]byte(max(string(prefix), string(minID)))); !isLost && id != nil && bytes.HasPrefix(id, prefix); id, encoded = cursor.Next() {
			// GetResult and Enqueue report a damaged record.
			record, _ := decodeOutboxRecord(id, encoded)
			isLost = record.isLost()
		}
		return nil
	})
	return isLost, o.convertError(err)
}

// UploadRequeued is Upload for only the entries that were queued again after a restore had lost them.
// It keeps the order for a caller that has more of those to enqueue.
func (o *Outbox) UploadRequeued(ctx context.Context, c *Client, onResult func(OutboxResult)) error {
	return (&upload{Outbox: o, client: c, onResult: onResult, isRequeuedOnly: true}).runUpload(ctx)
}

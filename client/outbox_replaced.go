package client

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/bbolt"
)

// replacedBucket has the IDs of MarkReplaced, until they are enqueued again or pruned. It is created on first use.
var replacedBucket = []byte("replaced/1")

func isReplaced(tx *bbolt.Tx, id []byte) bool {
	replaced := tx.Bucket(replacedBucket)
	return replaced != nil && replaced.Get(id) != nil
}

// MarkReplaced records that the entry with correctionID replaces those of ids that were saved, and first queued before it.
// Until its first result, it also replaces queued ones, which are still uploaded.
// GetOrderGroup then makes no entry wait for them after a restore, unless they are enqueued again.
func (o *Outbox) MarkReplaced(correctionID []byte, ids [][]byte) error {
	if err := o.runReadTransaction(func(tx *bbolt.Tx) error {
		records := tx.Bucket(entriesBucket)
		correction, err := decodeOutboxRecord(correctionID, records.Get(correctionID))
		correctionOrder := correction.getFormerOrder()
		if correction.position == 0 {
			correctionOrder = cmp.Or(correction.queueOrder, math.MaxUint64)
		}
		ids = slices.DeleteFunc(slices.Clone(ids), func(id []byte) bool {
			// GetResult and Enqueue report a damaged record.
			record, _ := decodeOutboxRecord(id, records.Get(id))
			isQueuedEarlier := record.outcome == Unknown && correctionOrder == math.MaxUint64
			return record.position == 0 && !isQueuedEarlier || record.getFormerOrder() > correctionOrder || isReplaced(tx, id)
		})
		return err
	}); err != nil {
		return o.convertError(err)
	}
	return updateWithReserve(o, ids, func(tx *bbolt.Tx, id []byte) error {
		replaced, err := tx.CreateBucketIfNotExists(replacedBucket)
		if err != nil {
			return err
		}
		return replaced.Put(id, []byte{1})
	})
}

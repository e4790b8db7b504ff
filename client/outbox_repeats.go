package client

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"go.etcd.io/bbolt"
)

// repeatBucket maps the ID of a saved entry to the record that replaces it if a restore has lost it. It is created on first use.
var repeatBucket = []byte("repeats/1")

// KeepRepeats durably keeps the events of those entries that were saved, for a caller that has repeated them and could not
// confirm their receipts. The next check of a receipt discards its events, or queues them if a restore has lost the entry.
// It skips an entry with invalid events or another Fingerprint.
func (o *Outbox) KeepRepeats(entries ...OutboxEntry) error {
	records, maxEntryBytes := map[string][]byte{}, 0
	if err := o.runReadTransaction(func(tx *bbolt.Tx) error {
		for _, repeated := range entries {
			stored, _ := decodeOutboxRecord(repeated.ID, tx.Bucket(entriesBucket).Get(repeated.ID))
			if fingerprint := getFingerprint(tx, repeated.ID); stored.outcome != Saved && !stored.isLost() || fingerprint != nil && !bytes.Equal(fingerprint, repeated.Fingerprint) {
				continue
			}
			if record, err := newQueuedRecord(repeated); err == nil {
				records[string(repeated.ID)], maxEntryBytes = record.encode(), max(maxEntryBytes, len(record.data))
			}
		}
		return nil
	}); err != nil || len(records) == 0 {
		return o.convertError(err)
	}
	return o.convertError(o.database.Update(func(tx *bbolt.Tx) error {
		repeats, err := tx.CreateBucketIfNotExists(repeatBucket)
		if err != nil {
			return err
		}
		for _, repeated := range entries {
			if encoded := records[string(repeated.ID)]; encoded != nil {
				err = cmp.Or(err, repeats.Put(repeated.ID, encoded))
			}
		}
		return cmp.Or(err, growReserve(tx, maxEntryBytes))
	}))
}

func hasKeptRepeat(tx *bbolt.Tx, id []byte) bool {
	repeats := tx.Bucket(repeatBucket)
	return repeats != nil && repeats.Get(id) != nil
}

// listRepeatedIDs returns the keys of repeatBucket.
func listRepeatedIDs(tx *bbolt.Tx) (ids [][]byte) {
	if repeats := tx.Bucket(repeatBucket); repeats != nil {
		cursor := repeats.Cursor()
		for id, _ := cursor.First(); id != nil; id, _ = cursor.Next() {
			ids = append(ids, bytes.Clone(id))
		}
	}
	return ids
}

// resolveRepeats follows a check of the receipts. It queues the repeats of lost entries in their former order,
// and discards the others unless their receipts are deferred. With GetOrderGroup, a repeat stays kept while an earlier entry is lost.
func (o *Outbox) resolveRepeats() error {
	var ids [][]byte
	if err := o.runReadTransaction(func(tx *bbolt.Tx) error {
		firstLostOrder := uint64(math.MaxUint64)
		if ids = listRepeatedIDs(tx); len(ids) > 0 && o.GetOrderGroup != nil {
			visitLostEntries(tx, func(id []byte, order uint64) {
				if !hasKeptRepeat(tx, id) {
					firstLostOrder = min(firstLostOrder, order)
				}
			})
		}
		ids = slices.DeleteFunc(ids, func(id []byte) bool {
			record, _ := decodeOutboxRecord(id, tx.Bucket(entriesBucket).Get(id))
			return record.outcome == Saved && isDeferred(tx, record.getReceipt(o.shard)) || record.isLost() && record.getFormerOrder() > firstLostOrder
		})
		return nil
	}); err != nil {
		return o.convertError(err)
	}
	return updateWithReserve(o, ids, func(tx *bbolt.Tx, id []byte) (err error) {
		records, repeats := tx.Bucket(entriesBucket), tx.Bucket(repeatBucket)
		// Enqueue may have replaced the record since it was listed.
		if stored, _ := decodeOutboxRecord(id, records.Get(id)); stored.isLost() {
			err = cmp.Or(updateFormerReceipts(tx, OutboxEntry{ID: id}, stored), stored.pushRequeuedID(getQueue(tx), id), records.Put(id, bytes.Clone(repeats.Get(id))))
		}
		o.scheduleOverwrite()
		return cmp.Or(err, repeats.Delete(id))
	})
}

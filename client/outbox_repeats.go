package client

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"

	"go.etcd.io/bbolt"
)

// repeatBucket has the IDs of KeepRepeats. It is created on first use.
var repeatBucket = []byte("repeats/1")

// maxRepeatBytes bounds the memory of one repeatRecords.
const maxRepeatBytes = 64 << 20

// repeatRecords maps IDs of repeatBucket to the encoded record that replaces the saved one if a restore has lost it.
// They stay out of the file, because the entry may have been erased instead.
type repeatRecords struct {
	mutex     sync.Mutex
	records   map[string][]byte
	sizeBytes int
}

func (r *repeatRecords) getRecord(id []byte) []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.records[string(id)]
}

// setRecord deletes the record of id if encoded is nil or exceeds maxRepeatBytes with the others.
func (r *repeatRecords) setRecord(id, encoded []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sizeBytes -= len(r.records[string(id)])
	if delete(r.records, string(id)); encoded != nil && r.sizeBytes+len(encoded) <= maxRepeatBytes {
		r.records[string(id)], r.sizeBytes = encoded, r.sizeBytes+len(encoded)
	}
}

// KeepRepeats is for a caller that has repeated saved entries and could not confirm their receipts. It keeps up to 64 MiB of
// their events in memory. The next check of a receipt discards those, or queues them if a restore has lost the entry.
// The IDs are stored durably: with GetOrderGroup, a lost entry whose events are gone counts as queued, and later ones wait for it,
// until it is enqueued or SkipLostEntries is called. It skips an entry with invalid events or another Fingerprint.
func (o *Outbox) KeepRepeats(entries ...OutboxEntry) error {
	var ids [][]byte
	if err := o.runReadTransaction(func(tx *bbolt.Tx) error {
		for _, repeated := range entries {
			stored, _ := decodeOutboxRecord(repeated.ID, tx.Bucket(entriesBucket).Get(repeated.ID))
			if fingerprint := getFingerprint(tx, repeated.ID); stored.outcome != Saved && !stored.isLost() || fingerprint != nil && !bytes.Equal(fingerprint, repeated.Fingerprint) {
				continue
			}
			if record, err := newQueuedRecord(repeated); err == nil {
				record.inheritOrder(stored)
				o.repeats.setRecord(repeated.ID, record.encode())
				ids = append(ids, repeated.ID)
			}
		}
		return nil
	}); err != nil || len(ids) == 0 {
		return o.convertError(err)
	}
	err := o.database.Update(func(tx *bbolt.Tx) error {
		repeats, err := tx.CreateBucketIfNotExists(repeatBucket)
		for index := 0; index < len(ids) && err == nil; index++ {
			err = repeats.Put(ids[index], []byte{1})
		}
		return err
	})
	for index := 0; index < len(ids) && err != nil; index++ {
		o.repeats.setRecord(ids[index], nil)
	}
	return o.convertError(err)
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

// resolveRepeats follows a check of the receipts. It queues the repeats of lost entries in their former order, and discards the others
// unless their receipts are deferred. With GetOrderGroup, a repeat stays kept while an earlier entry is lost, or its events are gone.
func (u *upload) resolveRepeats() error {
	var ids [][]byte
	if err := u.runReadTransaction(func(tx *bbolt.Tx) error {
		firstLostOrder := uint64(math.MaxUint64)
		if ids = listRepeatedIDs(tx); len(ids) > 0 && u.GetOrderGroup != nil {
			visitLostEntries(tx, func(id []byte, order uint64) {
				if u.repeats.getRecord(id) == nil {
					firstLostOrder = min(firstLostOrder, order)
				}
			})
		}
		ids = slices.DeleteFunc(ids, func(id []byte) bool {
			record, _ := decodeOutboxRecord(id, tx.Bucket(entriesBucket).Get(id))
			return record.outcome == Saved && isDeferred(tx, record.getReceipt(u.shard)) || isAwaited(tx, id) && record.getFormerOrder() >= firstLostOrder
		})
		return nil
	}); err != nil {
		return u.convertError(err)
	}
	if err := updateWithReserve(u.Outbox, ids, func(tx *bbolt.Tx, id []byte) (err error) {
		records, repeated := tx.Bucket(entriesBucket), u.repeats.getRecord(id)
		// Enqueue may have replaced the record since it was listed.
		if stored, _ := decodeOutboxRecord(id, records.Get(id)); stored.isLost() && repeated != nil {
			err = cmp.Or(updateFormerReceipts(tx, OutboxEntry{ID: id}, stored), stored.pushRequeuedID(getQueue(tx), id), records.Put(id, repeated))
		} else if stored.isLost() && u.GetOrderGroup == nil {
			u.client.cluster.logger.Warn("a restore has lost an entry whose repeat the outbox no longer has; repeat it again", "shard", u.shard, "position", stored.position)
		}
		return cmp.Or(err, tx.Bucket(repeatBucket).Delete(id))
	}); err != nil {
		return err
	}
	for _, id := range ids {
		u.repeats.setRecord(id, nil)
	}
	return nil
}

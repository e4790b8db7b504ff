package client

import (
	"cmp"
	"encoding/binary"

	"go.etcd.io/bbolt"
)

// reserveBucket maps its own name to zeros. bbolt writes a changed page to a free one, so on a full
// disk an upload needs the pages of this value before it can free any.
var reserveBucket = []byte("reserve/1")

// growReserve makes the reserve suffice for a transaction that changes one entry of entryBytes.
func growReserve(tx *bbolt.Tx, entryBytes int) error {
	// bbolt does not split a leaf of up to maxLeafEntries. pathBytes covers the other pages.
	const maxLeafEntries, pathBytes = 4, 64 << 10
	sizeBytes := pathBytes + maxLeafEntries*entryBytes
	reserve, err := tx.CreateBucketIfNotExists(reserveBucket)
	if err != nil || len(reserve.Get(reserveBucket)) >= sizeBytes {
		return err
	}
	return reserve.Put(reserveBucket, make([]byte, sizeBytes))
}

// growRefusalReserve adds to the reserve the bytes by which the queued records and retriableBucket grow if all entries
// are refused. It appends chunks, which the bucket's sequence counts, so that it need not rewrite the whole reserve.
func growRefusalReserve(tx *bbolt.Tx) (err error) {
	const bytesPerEntry, entriesPerChunk = 256, 64
	reserve, chunk := tx.Bucket(reserveBucket), make([]byte, bytesPerEntry*entriesPerChunk)
	for chunkCount := uint64(countQueued(tx) / entriesPerChunk); err == nil && reserve.Sequence() < chunkCount; {
		var index uint64
		index, err = reserve.NextSequence()
		// The prefix sorts the chunks after the value of growReserve.
		err = cmp.Or(err, reserve.Put(binary.BigEndian.AppendUint64([]byte{0xff}, index), chunk))
	}
	return err
}

// encodeWithinReserve is encode, but omits a refusal's message once the reserve is in use, since its length has no limit.
func (r *outboxRecord) encodeWithinReserve(tx *bbolt.Tx) []byte {
	if r.outcome != Refused || tx.Bucket(reserveBucket) != nil {
		return r.encode()
	}
	shortened := *r
	shortened.refusal.Message = "no space for details"
	return shortened.encode()
}

func releaseReserve(tx *bbolt.Tx) error {
	if tx.Bucket(reserveBucket) == nil {
		return nil
	}
	return tx.DeleteBucket(reserveBucket)
}

// updateWithReserve calls update for each of items in one transaction. On a full disk it uses the reserve, in as many transactions as that needs.
func updateWithReserve[T any](o *Outbox, items []T, update func(*bbolt.Tx, T) error) error {
	if len(items) == 0 {
		return nil
	}
	updateItems := func(tx *bbolt.Tx) (err error) {
		for _, item := range items {
			err = cmp.Or(err, update(tx, item))
		}
		return err
	}
	err := o.database.Update(updateItems)
	if err != nil && o.database.Update(releaseReserve) == nil {
		if half := len(items) / 2; half > 0 {
			if err := updateWithReserve(o, items[:half], update); err != nil {
				return err
			}
			return updateWithReserve(o, items[half:], update)
		}
		err = o.database.Update(updateItems)
	}
	return o.convertError(err)
}

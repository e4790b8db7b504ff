package client

import (
	"cmp"
	"encoding/binary"
	"math/bits"

	"go.etcd.io/bbolt"
)

// reserveBucket maps its own name to zeros. bbolt writes a changed page to a free one, so on a full
// disk an upload needs the pages of this value before it can free any.
var reserveBucket = []byte("reserve/1")

// refusalReserveBucket has the chunks of growRefusalReserve.
var refusalReserveBucket = []byte("refusal reserve/1")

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

// markSizesKey maps, in shardBucket, to the big-endian markSizes.
var markSizesKey = []byte("mark sizes")

// markSizes has the bytes that keyOrderBucket needs for the further keys, and formerSignatureBucket for the IDs,
// of the entries that have joined the queue since it was empty.
type markSizes struct{ TotalBytes, MaxEntryBytes, MaxKeyCount uint64 }

func loadMarkSizes(tx *bbolt.Tx) (sizes markSizes) {
	if first, _ := getQueue(tx).Cursor().First(); first != nil {
		_, _ = binary.Decode(tx.Bucket(shardBucket).Get(markSizesKey), binary.BigEndian, &sizes) // A missing value leaves zeros.
	}
	return sizes
}

func (s *markSizes) addEntry(queued OutboxEntry) {
	// A key has bbolt's element header, a keyPrefix and keyOrders. Its page may be half empty, and branch pages repeat keys.
	const bytesPerKey = 3 * 40
	keyCount := uint64(max(len(queued.Events)-1, 0))
	entryBytes := keyCount*bytesPerKey + 4*uint64(len(queued.ID))
	*s = markSizes{s.TotalBytes + entryBytes, max(s.MaxEntryBytes, entryBytes), max(s.MaxKeyCount, keyCount)}
}

// growRefusalReserve adds to the reserve the bytes by which the queued records and keyOrderBucket grow if all entries
// are refused, which also suffice for one former signature of each. It appends chunks, which the bucket's sequence counts, so that it need not rewrite the whole reserve.
func growRefusalReserve(tx *bbolt.Tx, marks markSizes) error {
	// bytesPerEntry allows for the half-empty pages of formerSignatureBucket.
	const bytesPerEntry, entriesPerChunk, pathPages = 512, 32, 4
	reserve, err := tx.CreateBucketIfNotExists(refusalReserveBucket)
	if err != nil {
		return err
	}
	chunk := make([]byte, bytesPerEntry*entriesPerChunk)
	queuedCount := uint64(countQueued(tx))
	// One refusal rewrites a path of pages for each of its keys, but no more pages than the marks fill.
	markBytes := min(marks.TotalBytes, queuedCount*marks.MaxEntryBytes)
	markBytes += min(markBytes, marks.MaxKeyCount*pathPages*uint64(tx.DB().Info().PageSize))
	encoded, err := binary.Append(nil, binary.BigEndian, marks)
	err = cmp.Or(err, tx.Bucket(shardBucket).Put(markSizesKey, encoded))
	for chunkCount := (queuedCount*bytesPerEntry + markBytes) / uint64(len(chunk)); err == nil && reserve.Sequence() < chunkCount; {
		var index uint64
		index, err = reserve.NextSequence()
		err = cmp.Or(err, reserve.Put(binary.BigEndian.AppendUint64(nil, index), chunk))
	}
	// The list of free pages gets 8 bytes for each page of the chunks, and each transaction rewrites it.
	listBytes := uint(reserve.Sequence()) * uint(len(chunk)/tx.DB().Info().PageSize+1) * 8
	// A power of two keeps the rewrites of that reserve rare.
	return cmp.Or(err, growReserve(tx, 1<<bits.Len(listBytes)))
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

// releaseReserve frees reserveBucket first, since the list of the other bucket's pages needs that space.
func (o *Outbox) releaseReserve() error {
	for _, name := range [][]byte{reserveBucket, refusalReserveBucket} {
		if err := o.database.Update(func(tx *bbolt.Tx) error {
			if tx.Bucket(name) == nil {
				return nil
			}
			return tx.DeleteBucket(name)
		}); err != nil {
			return err
		}
	}
	return nil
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
	if err != nil && o.releaseReserve() == nil {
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

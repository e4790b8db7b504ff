package client

import "go.etcd.io/bbolt"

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

func releaseReserve(tx *bbolt.Tx) error {
	if tx.Bucket(reserveBucket) == nil {
		return nil
	}
	return tx.DeleteBucket(reserveBucket)
}

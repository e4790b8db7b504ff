package client

import "go.etcd.io/bbolt"

// MeasureFormerSignatures returns the bytes of the leaf pages of formerSignatureBucket, which must exist.
func (o *Outbox) MeasureFormerSignatures() (sizeBytes int, _ error) {
	err := o.database.View(func(tx *bbolt.Tx) error {
		sizeBytes = tx.Bucket(formerSignatureBucket).Stats().LeafAlloc
		return nil
	})
	return sizeBytes, err
}

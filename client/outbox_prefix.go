package client

import (
	"bytes"

	"go.etcd.io/bbolt"
)

// FindID returns the lowest ID that starts with prefix, or nil. A caller that ends its IDs with a
// hash of the events can so detect a name that is reused for other events.
func (o *Outbox) FindID(prefix []byte) (id []byte, _ error) {
	err := o.runReadTransaction(func(tx *bbolt.Tx) error {
		if key, _ := tx.Bucket(entriesBucket).Cursor().Seek(prefix); bytes.HasPrefix(key, prefix) {
			id = bytes.Clone(key)
		}
		return nil
	})
	return id, o.convertError(err)
}

package index

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

func makeRecordKey(id, position uint64) []byte {
	return binary.BigEndian.AppendUint64(makeKey(id, keyRecord), position)
}

// PutRecord keeps a copy of the record at position, which must hold nothing erasable. A crash or a reset may lose it.
func (x *Index) PutRecord(position uint64, record []byte) error {
	return x.writeDatabase(func() error {
		if x.closed.Load() {
			return ErrClosed
		}
		batch := x.database.pebble.NewBatch()
		defer batch.Close() //nolint:errcheck // Only releases memory.
		return errors.Join(batch.Set(makeRecordKey(x.id, position), record, nil), x.database.commit(batch, pebble.NoSync))
	})
}

// GetRecord returns what PutRecord has kept for position, or nil if it cannot.
func (x *Index) GetRecord(position uint64) (record []byte) {
	_ = x.database.use(func() error {
		value, closer, err := x.database.pebble.Get(makeRecordKey(x.id, position))
		if err != nil {
			return err
		}
		record = slices.Clone(value)
		return closer.Close()
	})
	return record
}

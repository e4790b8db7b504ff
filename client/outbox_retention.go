package client

import (
	"cmp"
	"encoding/binary"
	"time"

	"go.etcd.io/bbolt"
)

// finishTimePrecision spares Enqueue a write for each saved entry of an input that is repeated often.
const finishTimePrecision = 24 * time.Hour

// logTimeKey maps, in shardBucket, to the varint timestamp of the latest receipt.
var logTimeKey = []byte("log time")

// getLogTime returns 0 before the first receipt.
func getLogTime(tx *bbolt.Tx) int64 {
	timestamp, _ := binary.Varint(tx.Bucket(shardBucket).Get(logTimeKey))
	return timestamp
}

func putLogTime(tx *bbolt.Tx, timestamp int64) error {
	return tx.Bucket(shardBucket).Put(logTimeKey, binary.AppendVarint(nil, timestamp))
}

// getFinishTime returns the present time, which a slow clock cannot put before the latest receipt.
func getFinishTime(tx *bbolt.Tx) int64 { return max(time.Now().UnixMicro(), getLogTime(tx)) }

// PruneUnused forgets the saved and refused entries whose IDs were last enqueued over retention ago, both by
// this device's clock and by the shard's time at the latest receipt. So a wrong clock forgets nothing early.
// Enqueue then treats those IDs as new.
func (o *Outbox) PruneUnused(retention time.Duration) error {
	return o.convertError(o.database.Update(func(tx *bbolt.Tx) error {
		return deleteFinished(tx, min(time.Now().UnixMicro(), getLogTime(tx))-(retention+finishTimePrecision).Microseconds())
	}))
}

// Prune is PruneUnused for the entries that were last used before cutoff, which it trusts.
func (o *Outbox) Prune(cutoff time.Time) error {
	return o.convertError(o.database.Update(func(tx *bbolt.Tx) error { return deleteFinished(tx, cutoff.UnixMicro()) }))
}

func deleteFinished(tx *bbolt.Tx, cutoff int64) error {
	records := tx.Bucket(entriesBucket)
	var expired [][]byte
	hasCountryRecord := false
	err := records.ForEach(func(id, encoded []byte) error {
		// GetResult and Enqueue report a damaged record.
		if record, err := decodeOutboxRecord(id, encoded); err == nil && record.outcome != Unknown && record.finishTime < cutoff {
			expired = append(expired, id)
		} else if record.isInCountry {
			hasCountryRecord = true
		}
		return nil
	})
	if !hasCountryRecord {
		err = cmp.Or(err, tx.Bucket(shardBucket).Delete(lastCountryReceiptKey))
	}
	for _, id := range expired {
		err = cmp.Or(err, records.Delete(id))
		for _, name := range [][]byte{backlogBucket, fingerprintBucket} {
			if bucket := tx.Bucket(name); bucket != nil {
				err = cmp.Or(err, bucket.Delete(id))
			}
		}
	}
	return err
}

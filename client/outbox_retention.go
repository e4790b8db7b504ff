package client

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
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

// runBucket maps the varint time at which the outbox was opened to that of its last RenewUsed. It is created on first use.
var runBucket = []byte("runs/1")

// renewalPrecision spares RenewUsed a write for most calls.
const renewalPrecision = time.Hour

// RenewUsed makes PruneUnused treat every ID that was enqueued since OpenOutbox as if it were enqueued now.
// Call it regularly if a restart would enqueue all of them again.
func (o *Outbox) RenewUsed() error {
	key, renewalTime, now := binary.AppendVarint(nil, o.runStartTime), o.runStartTime, int64(0)
	err := o.runReadTransaction(func(tx *bbolt.Tx) error {
		if runs := tx.Bucket(runBucket); runs != nil && runs.Get(key) != nil {
			renewalTime, _ = binary.Varint(runs.Get(key))
		}
		now = getFinishTime(tx)
		return nil
	})
	if err != nil || now-renewalTime < renewalPrecision.Microseconds() {
		return o.convertError(err)
	}
	return o.convertError(o.database.Update(func(tx *bbolt.Tx) error {
		runs, err := tx.CreateBucketIfNotExists(runBucket)
		if err != nil {
			return err
		}
		return runs.Put(key, binary.AppendVarint(nil, now))
	}))
}

// pruneRuns forgets the runs that were last renewed before cutoff, and returns a cutoff that keeps the entries of the others.
func pruneRuns(tx *bbolt.Tx, cutoff int64) (entryCutoff int64, err error) {
	runs, entryCutoff := tx.Bucket(runBucket), cutoff
	if runs == nil {
		return cutoff, nil
	}
	var expired [][]byte
	cursor := runs.Cursor()
	for key, value := cursor.First(); key != nil; key, value = cursor.Next() {
		startTime, _ := binary.Varint(key)
		if renewalTime, _ := binary.Varint(value); renewalTime < cutoff {
			expired = append(expired, key)
		} else {
			entryCutoff = min(entryCutoff, startTime-finishTimePrecision.Microseconds())
		}
	}
	for _, key := range expired {
		err = cmp.Or(err, runs.Delete(key))
	}
	return entryCutoff, err
}

// PruneUnused forgets the saved and refused entries whose IDs were last enqueued over retention ago, both by
// this device's clock and by the shard's time at the latest receipt. So a wrong clock forgets nothing early.
// Enqueue then treats those IDs as new.
func (o *Outbox) PruneUnused(retention time.Duration) error {
	return o.convertError(o.database.Update(func(tx *bbolt.Tx) error {
		cutoff, err := pruneRuns(tx, min(time.Now().UnixMicro(), getLogTime(tx))-(retention+finishTimePrecision).Microseconds())
		return cmp.Or(err, o.deleteFinished(tx, cutoff))
	}))
}

// Prune is PruneUnused for the entries that were last used before cutoff, which it trusts.
func (o *Outbox) Prune(cutoff time.Time) error {
	return o.convertError(o.database.Update(func(tx *bbolt.Tx) error { return o.deleteFinished(tx, cutoff.UnixMicro()) }))
}

func (o *Outbox) deleteFinished(tx *bbolt.Tx, cutoff int64) error {
	records := tx.Bucket(entriesBucket)
	var expired [][]byte
	hasCountryRecord, strippedRecords, minKeyOrder := false, map[string][]byte{}, uint64(math.MaxUint64)
	err := records.ForEach(func(id, encoded []byte) error {
		// GetResult and Enqueue report a damaged record.
		record, err := decodeOutboxRecord(id, encoded)
		// A lost entry with a kept repeat counts as queued.
		if err == nil && record.outcome != Unknown && record.finishTime < cutoff && (!record.isLost() || !hasKeptRepeat(tx, id)) {
			expired = append(expired, id)
			return nil
		}
		hasCountryRecord, minKeyOrder = hasCountryRecord || record.isInCountry, min(minKeyOrder, record.getMinKeyOrder())
		if o.DropsRefusedPayloads && record.outcome == Refused && !record.isLost() {
			content, err := decodeQueued(record.data)
			if err == nil && slices.ContainsFunc(content.Events, func(event entry.Event) bool { return len(event.Payload) > 0 || string(event.Key) != droppedKey }) {
				record.data = encodeWithoutPayloads(content.Events)
				strippedRecords[string(id)] = record.encode()
			}
		}
		return nil
	})
	for id, encoded := range strippedRecords {
		err = cmp.Or(err, records.Put([]byte(id), encoded))
	}
	if len(strippedRecords)+len(expired) > 0 {
		o.scheduleOverwrite()
	}
	if !hasCountryRecord {
		err = cmp.Or(err, tx.Bucket(shardBucket).Delete(lastCountryReceiptKey))
	}
	for _, id := range expired {
		o.repeats.setRecord(id, nil)
		err = cmp.Or(err, records.Delete(id))
		for _, name := range [][]byte{backlogBucket, fingerprintBucket, annotationBucket, lostBucket, formerReceiptBucket, formerSignatureBucket, repeatBucket, replacedBucket} {
			err = cmp.Or(err, deleteID(tx, name, id))
		}
	}
	return cmp.Or(err, pruneKeyOrders(tx, minKeyOrder))
}

package storage

import (
	"context"
	"errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// RedundantCopy is a batch.Copy for repairs that needs no peer. It holds the genesis and the
// uploaded segments of Records, or of its salvaged records if it has no others.
type RedundantCopy struct {
	Records *ShardStore
	// Genesis is the encoded entry that the registry holds.
	Genesis []byte
}

// String implements batch.Copy.
func (c RedundantCopy) String() string { return "the registry and the object store" }

// ReadPage implements batch.Copy for a treeSize of 0.
func (c RedundantCopy) ReadPage(_ context.Context, from, to, _ uint64) (page []byte, _ []entry.Hash, _ error) {
	log, prefix := c.Records.getLogs()
	if prefix != nil && log.getPosition() == 0 {
		log = prefix
	}
	var err error = entry.Errorf(entry.CodeUnavailable, "neither holds position %d", from)
	if from > log.base && from <= log.getPosition() && !log.isEvicted(from) {
		if c.Records.HasObjectStore() {
			if reference, _ := log.getReference(log.getSegment(from)); reference != nil {
				records, readErr := log.readObject(reference.Object, from, to)
				for _, record := range records {
					page = entry.AppendRecord(page, record.Record)
				}
				if err = readErr; err == nil {
					return page, nil, nil
				}
			}
		}
		// The object takes precedence, because the local timestamp may be damaged.
		if from == entry.GenesisPosition {
			if timestamp, isReadable := log.readUncheckedTimestamp(from); isReadable {
				return entry.AppendRecord(nil, entry.Record{Position: from, Timestamp: timestamp, Data: c.Genesis}), nil, nil
			}
		}
	}
	return nil, nil, err
}

// ProveRecords implements batch.Copy. A repair does not call it.
func (c RedundantCopy) ProveRecords(context.Context, []uint64, uint64) ([]verifier.ProvedRecord, error) {
	return nil, errors.ErrUnsupported
}

// readUncheckedTimestamp returns the timestamp of the local record at position, even if that fails its checksum.
func (l *recordLog) readUncheckedTimestamp(position uint64) (timestamp int64, isReadable bool) {
	err := l.scanBatches(position, position, func(batch *readBatch) error {
		unchecked := storedRecord{slot: batch.records[0].slot}
		unchecked.parseFrame()
		timestamp, isReadable = unchecked.Timestamp, unchecked.frameBytes > 0
		return nil
	})
	return timestamp, isReadable && err == nil
}

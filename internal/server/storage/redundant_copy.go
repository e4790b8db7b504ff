package storage

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// RedundantCopy is a batch.Copy for repairs that needs no peer. It holds the genesis, the uploaded
// segments and the intact frames of Records, or of its salvaged records if it has no others.
type RedundantCopy struct {
	Records *ShardStore
	// Genesis is the encoded entry that the registry holds.
	Genesis []byte
}

// String implements batch.Copy.
func (c RedundantCopy) String() string { return "the registry and the object store" }

// ReadPage implements batch.Copy for a treeSize of 0.
func (c RedundantCopy) ReadPage(ctx context.Context, from, to, _ uint64) (page []byte, _ []entry.Hash, _ error) {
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
			if record, isRebuilt := log.rebuildGenesis(c.Genesis); isRebuilt {
				return entry.AppendRecord(nil, record), nil, nil
			}
		}
		frames, scanErr := log.scanFrames(ctx, from, to)
		if len(frames) > 0 {
			return frames, nil, nil
		}
		err = errors.Join(err, scanErr)
	}
	return nil, nil, err
}

// ProveRecords implements batch.Copy. A repair does not call it.
func (c RedundantCopy) ProveRecords(context.Context, []uint64, uint64) ([]verifier.ProvedRecord, error) {
	return nil, errors.ErrUnsupported
}

// rebuildGenesis returns the record of the encoded genesis, if its local slot holds a timestamp that gives the
// stored chain hash. It tries each possible offset, because the two varints before the timestamp may be damaged.
func (l *recordLog) rebuildGenesis(genesis []byte) (record entry.Record, isRebuilt bool) {
	record = entry.Record{Position: entry.GenesisPosition, Data: genesis}
	err := l.scanBatches(record.Position, record.Position, func(batch *readBatch) error {
		stored, hasher := &batch.records[0], chainHasher{shardID: l.codec.shardID}
		maxOffset := min(checksumBytes+2*binary.MaxVarintLen32, len(stored.slot)-timestampBytes)
		for offset := checksumBytes; offset <= maxOffset && !isRebuilt; offset++ {
			record.Timestamp = int64(binary.BigEndian.Uint64(stored.slot[offset:]))
			chainHash, _ := hasher.hashRecord(l.baseChainHash, &record)
			isRebuilt = chainHash == stored.chainHash
		}
		return nil
	})
	return record, isRebuilt && err == nil
}

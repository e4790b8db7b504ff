package storage

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// RedundantCopy is a batch.Copy for repairs that needs no peer. It holds the genesis, the uploaded
// segments and the intact frames of Records and of its salvaged records.
type RedundantCopy struct {
	Records *ShardStore
	// Genesis is the encoded entry that the registry holds.
	Genesis []byte
	// Replacements is the result of FindReplacements. It may hold erased bodies.
	Replacements map[uint64]entry.Record
}

// String implements batch.Copy.
func (c RedundantCopy) String() string { return "the registry and the object store" }

// ReadPage implements batch.Copy for a treeSize of 0.
func (c RedundantCopy) ReadPage(ctx context.Context, from, to, _ uint64) (page []byte, _ []entry.Hash, _ error) {
	log, prefix := c.Records.getLogs()
	page, err := c.readLogPage(ctx, log, from, to)
	if len(page) == 0 && prefix != nil && log.base == 0 {
		var salvagedErr error
		page, salvagedErr = c.readLogPage(ctx, prefix, from, to)
		err = errors.Join(err, salvagedErr)
	}
	if record, isFound := c.Replacements[from]; isFound && len(page) == 0 {
		page = entry.AppendRecord(nil, record)
	}
	if len(page) > 0 {
		return page, nil, nil
	}
	if err == nil {
		err = entry.Errorf(entry.CodeUnavailable, "neither holds position %d", from)
	}
	return nil, nil, err
}

// readLogPage is ReadPage for one log. The page is empty if log has no copy of the record at from.
func (c RedundantCopy) readLogPage(ctx context.Context, log *recordLog, from, to uint64) (page []byte, objectErr error) {
	if from <= log.base || from > log.getPosition() || log.isEvicted(from) {
		return nil, nil
	}
	if c.Records.HasObjectStore() {
		if reference, _ := log.getReference(log.getSegment(from)); reference != nil {
			records, err := log.readObject(reference.Object, from, to)
			for _, record := range records {
				page = entry.AppendRecord(page, record.Record)
			}
			if objectErr = err; err == nil {
				return page, nil
			}
		}
	}
	page, scanErr := log.scanFrames(ctx, from, to)
	// The genesis is rebuilt last, because the local timestamp may be damaged.
	if len(page) == 0 && from == entry.GenesisPosition {
		if record, isRebuilt := log.rebuildGenesis(c.Genesis); isRebuilt {
			page = entry.AppendRecord(nil, record)
		}
	}
	return page, errors.Join(objectErr, scanErr)
}

// ProveRecords implements batch.Copy. A repair does not call it.
func (c RedundantCopy) ProveRecords(context.Context, []uint64, uint64) ([]verifier.ProvedRecord, error) {
	return nil, errors.ErrUnsupported
}

// rebuildGenesis returns the record of the encoded genesis, if its local slot holds a timestamp that gives the
// stored chain hash. It tries each possible offset, because the two varints before the timestamp may be damaged.
// If the row is damaged too, the timestamp is unchecked, and the repair verifies it against a later chain hash.
func (l *recordLog) rebuildGenesis(genesis []byte) (record entry.Record, isRebuilt bool) {
	record = entry.Record{Position: entry.GenesisPosition, Data: genesis}
	err := l.scanBatches(record.Position, record.Position, func(batch *readBatch) (err error) {
		stored, hasher := &batch.records[0], chainHasher{shardID: l.codec.shardID}
		if stored.slot == nil {
			record.Timestamp, err = l.readGenesisTimestamp(len(genesis))
			isRebuilt = len(genesis) > 0
			return err
		}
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

// readGenesisTimestamp reads the timestamp from the frame that Append writes for a genesis of genesisBytes, without a check.
func (l *recordLog) readGenesisTimestamp(genesisBytes int) (int64, error) {
	const signerNumberBytes = 1
	lengthBytes := len(binary.AppendUvarint(nil, uint64(max(genesisBytes-signerBytes, 0))<<1))
	var timestamp [timestampBytes]byte
	err := readOrZero(l.files, l.getSegment(entry.GenesisPosition).name+recordsSuffix, timestamp[:], int64(headerBytes+checksumBytes+lengthBytes+signerNumberBytes))
	return int64(binary.BigEndian.Uint64(timestamp[:])), err
}

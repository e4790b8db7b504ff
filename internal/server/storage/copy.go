package storage

import (
	"cmp"
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// copyPageBytes bounds the records in one answer of a Copy.
const copyPageBytes = 4 << 20

// Copy is a shard's stored records as a batch.Copy.
type Copy struct{ Records *ShardStore }

// String implements batch.Copy.
func (c Copy) String() string { return "the stored copy of " + string(c.Records.name) }

// selectRecords returns a read-only view of the prefix if that holds the tree of treeSize, and otherwise
// c.Records. Two replicas that each lack a different range can then complete each other.
func (c Copy) selectRecords(treeSize uint64) (_ *ShardStore, release func()) {
	s := c.Records
	s.logMutex.RLock()
	if treeSize > 0 && !s.isClosed && s.prefix != nil && treeSize <= min(s.prefix.getPosition(), s.log.base) {
		return &ShardStore{log: s.prefix}, s.logMutex.RUnlock
	}
	s.logMutex.RUnlock()
	return s, func() {}
}

// ReadPage implements batch.Copy.
func (c Copy) ReadPage(_ context.Context, from, to, treeSize uint64) (page []byte, consistencyPath []entry.Hash, _ error) {
	source, release := c.selectRecords(treeSize)
	defer release()
	page, count, err := source.ReadRecordsAsOf(cmp.Or(treeSize, anyTombstone), from, to, copyPageBytes)
	if err == nil && treeSize != 0 {
		consistencyPath, err = source.ProveConsistency(from+uint64(count)-1, treeSize)
	}
	return page, consistencyPath, err
}

// ProveRecords implements batch.Copy.
func (c Copy) ProveRecords(_ context.Context, positions []uint64, treeSize uint64) ([]verifier.ProvedRecord, error) {
	source, release := c.selectRecords(treeSize)
	defer release()
	records, err := useLog(source, func(log *recordLog) ([]entry.Record, error) { return log.fetchRecords(positions, copyPageBytes) })
	proved, prover := make([]verifier.ProvedRecord, len(records)), source.NewProver(treeSize)
	for i := 0; i < len(records) && err == nil; i++ {
		proved[i], err = prover.ProveRecord(records[i])
	}
	return proved, err
}

// ProveRecord adds its inclusion proof to a stored record.
func (p *Prover) ProveRecord(record entry.Record) (proved verifier.ProvedRecord, err error) {
	proved.Record = record
	if proved.InclusionPath, err = p.ProveInclusion(record.Position); err == nil {
		proved.PreviousChainHash, err = p.GetChainHash(record.Position - 1)
	}
	return proved, err
}

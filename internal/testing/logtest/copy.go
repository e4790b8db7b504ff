package logtest

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// copyPageRecordCount is small, so that short logs have several pages.
const copyPageRecordCount = 17

// Copy is a Log as a batch.Copy.
type Copy struct {
	*Log
	// AlterRecord, if set, changes each record of a page before it is sent. It must not modify the bytes of Data.
	AlterRecord func(*entry.Record)
}

// String implements batch.Copy.
func (c Copy) String() string { return "test copy" }

// ReadPage implements batch.Copy.
func (c Copy) ReadPage(_ context.Context, from, to, treeSize uint64) (page []byte, path []entry.Hash, _ error) {
	to = min(to, from+copyPageRecordCount-1)
	for _, record := range c.ListRecords(from, to) {
		if c.AlterRecord != nil {
			c.AlterRecord(&record)
		}
		page = entry.AppendRecord(page, record)
	}
	if treeSize != 0 {
		path = c.ProveConsistency(to, treeSize)
	}
	return page, path, nil
}

// ProveRecords implements batch.Copy.
func (c Copy) ProveRecords(_ context.Context, positions []uint64, treeSize uint64) (proved []verifier.ProvedRecord, _ error) {
	for _, position := range positions {
		proved = append(proved, c.ProveRecord(position, treeSize))
	}
	return proved, nil
}

// WithholdEvents returns a Copy that replaces the events at position by stubs that cite citedPosition.
func (l *Log) WithholdEvents(position, citedPosition uint64) Copy {
	return Copy{Log: l, AlterRecord: func(record *entry.Record) {
		if record.Position == position {
			record.Data, _ = entry.EraseEvents(l.ID, record.Data, func(int, entry.KeyHash) uint64 { return citedPosition })
		}
	}}
}

// VerifyRecords returns records, which follow state, as a batch, and advances state. It takes them as
// the true history, stubs included.
func VerifyRecords(state *verifier.Verifier, records []entry.Record) batch.Verified {
	return verifyRecords(state.GetShardID(), state.GetChain(), state, records)
}

// GetBatch returns the records at positions from to to as a batch.
func (l *Log) GetBatch(from, to uint64) batch.Verified {
	return verifyRecords(l.ID, verifier.NewHashChain(from-1, l.GetChainHash(from-1)), &recordedVerdicts{l, from - 1}, l.ListRecords(from, to))
}

func verifyRecords(shardID entry.Hash, chain verifier.Chain, judge batch.Judge, records []entry.Record) batch.Verified {
	anchor := batch.Anchor{ChainHash: chain.GetChainHash()}
	for _, record := range records {
		digest, signatures := entry.ComputeMalformedDigest(record.Data), []entry.Signature(nil)
		if decoded, err := entry.Decode(record.Data); err == nil {
			digest, signatures = decoded.ComputeDigest(shardID), decoded.Signatures
		}
		anchor.Position, anchor.ChainHash = record.Position, entry.ComputeChainHash(anchor.ChainHash, record.Position, record.Timestamp, digest, signatures)
	}
	candidate := batch.Prepare(shardID, records)
	checks := batch.Checks{CheckStubs: func(context.Context, []batch.Record) error { return nil }}
	if err := candidate.Check(context.Background(), &chain, []batch.Anchor{anchor}, checks); err != nil {
		panic(err)
	}
	return candidate.Verify(judge)
}

// recordedVerdicts is a batch.Judge that repeats a log's verdicts after position.
type recordedVerdicts struct {
	log      *Log
	position uint64
}

func (v *recordedVerdicts) Apply(*verifier.Prepared, int64) verifier.Verdict {
	v.position++
	return v.log.GetVerdict(v.position)
}

// AcceptRecord returns the batch of a history in which record follows previousChainHash and is valid.
func AcceptRecord(shardID, previousChainHash entry.Hash, record entry.Record) batch.Verified {
	return verifyRecords(shardID, verifier.NewHashChain(record.Position-1, previousChainHash), acceptingJudge{}, []entry.Record{record})
}

type acceptingJudge struct{}

func (acceptingJudge) Apply(*verifier.Prepared, int64) verifier.Verdict { return verifier.Verdict{} }

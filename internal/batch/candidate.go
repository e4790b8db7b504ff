package batch

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Anchor ties the records through Position to a value that the caller trusts.
type Anchor struct {
	Position uint64
	// Head has a trusted Size and Root, and ConsistencyPath leads to it from Position.
	Head            proof.Head
	ConsistencyPath []entry.Hash
	// ChainHash is the trusted chain hash at Position. It is used if Head.Size is 0.
	ChainHash entry.Hash
}

func (a *Anchor) checkChain(chain *verifier.Chain) error {
	if a.Head.Size != 0 {
		return chain.CheckHead(a.Head, a.ConsistencyPath)
	}
	if actual := chain.GetChainHash(); actual != a.ChainHash {
		return entry.Errorf(entry.CodeChainMismatch, "the records give chain hash %s at position %d, expected %s", actual, a.Position, a.ChainHash)
	}
	return nil
}

// Checks are the caller's parts of Candidate.Check.
type Checks struct {
	// CheckStubs fails unless a tombstone of the chain covers each stub in records, as
	// Tombstones.CheckStubs does. If it is nil, every stub is refused.
	CheckStubs func(ctx context.Context, records []Record) error
	// Diagnose, if set, is called after the comparison with each anchor, whose result is mismatch. An
	// error from it takes precedence. It cannot make a mismatch acceptable.
	Diagnose func(ctx context.Context, candidate *Candidate, anchor Anchor, mismatch error) error
}

// Judge gives consecutive entries their verdicts. *verifier.Verifier implements it.
type Judge interface {
	Apply(prepared *verifier.Prepared, timestamp int64) verifier.Verdict
}

// Candidate is a run of received records whose encodings and signatures have been examined.
type Candidate struct {
	// Page is what a Reader decoded the records from.
	Page Page

	received  []entry.Record
	prepared  []verifier.Prepared
	records   []Record
	isChecked bool
	// judgedCount is the number of records in the batches before the last one.
	judgedCount int
}

var recycledCandidates = sync.Pool{New: func() any { return new(Candidate) }}

// Prepare runs the checks that need no state on consecutive records. It is safe for concurrent use.
func Prepare(shardID entry.Hash, records []entry.Record) *Candidate {
	c := recycledCandidates.Get().(*Candidate)
	c.received, c.prepared = records, verifier.PrepareRecordsInto(c.prepared, shardID, records)
	return c
}

// PrepareWithHeads is Prepare that also verifies the signatures of heads, in the same signature batch.
func PrepareWithHeads(registry *verifier.Registry, shard entry.ShardName, records []entry.Record, heads []proof.Head) (c *Candidate, err error) {
	c = recycledCandidates.Get().(*Candidate)
	c.received = records
	c.prepared, err = verifier.PrepareRecordsAndHeads(registry, shard, records, heads, c.prepared)
	return c, err
}

// Check fails unless the records continue chain, match each of anchors, and have only stubs that a
// tombstone covers. anchors ascend, and end at the last record. chain advances only on success.
func (c *Candidate) Check(ctx context.Context, chain *verifier.Chain, anchors []Anchor, checks Checks) error {
	first := chain.GetPosition() + 1
	if len(c.received) == 0 || c.received[0].Position != first || anchors[len(anchors)-1].Position-first+1 != uint64(len(c.received)) {
		return entry.Errorf(entry.CodeChainMismatch, "page is empty, does not decode, or does not start at position %d", first)
	}
	extended, hasStubs := *chain, false
	c.records = slices.Grow(c.records[:0], len(c.received))
	for _, anchor := range anchors {
		start, end := len(c.records), int(anchor.Position-first+1)
		for i, chainHash := range extended.AppendRecords(c.prepared[start:end], c.received[start:end]) {
			prepared := &c.prepared[start+i]
			c.records = append(c.records, Record{Record: c.received[start+i], ChainHash: chainHash, Entry: &prepared.Entry, Rejected: prepared.Err})
			hasStubs = hasStubs || prepared.Entry.HasStubs()
		}
		mismatch := anchor.checkChain(&extended)
		if checks.Diagnose != nil {
			if err := checks.Diagnose(ctx, c, anchor, mismatch); err != nil {
				return err
			}
		}
		if mismatch != nil {
			return mismatch
		}
	}
	if hasStubs && checks.CheckStubs == nil {
		return entry.Errorf(entry.CodeInvalidStub, "positions %d to %d hold a stub, expected none", first, extended.GetPosition())
	}
	if hasStubs {
		if err := checks.CheckStubs(ctx, c.records); err != nil {
			return err
		}
	}
	*chain, c.isChecked = extended, true
	return nil
}

// GetRecords returns the records that Check has hashed, which the caller must not modify. Before
// Verify, their Rejected covers only the encoding and the signatures.
func (c *Candidate) GetRecords() []Record { return c.records }

// maxStateBytes is the size of checkpoint states at which a batch ends.
const maxStateBytes = 16 << 20

// Verify has judge, which must be at the position before the records, give them their verdicts. It
// panics unless Check has succeeded.
func (c *Candidate) Verify(judge Judge) Verified { return c.verifyRecords(judge, math.MaxInt) }

// VerifyPart is Verify for the next records, until their checkpoint states reach maxStateBytes. Call
// it while HasRemainingRecords.
func (c *Candidate) VerifyPart(judge Judge) Verified { return c.verifyRecords(judge, maxStateBytes) }

func (c *Candidate) verifyRecords(judge Judge, stateLimitBytes int) Verified {
	if !c.isChecked {
		panic(fmt.Sprintf("Verify of %d records without a successful Check", len(c.received)))
	}
	state, canPrefetch := judge.(*verifier.Verifier)
	start, prefetchedCount, stateBytes := c.judgedCount, c.judgedCount, 0
	for i := start; i < len(c.records); i++ {
		if stateBytes >= stateLimitBytes {
			// The candidate must not keep these states in memory.
			records := slices.Clone(c.records[start:i])
			for ; c.judgedCount < i; c.judgedCount++ {
				c.records[c.judgedCount].State = nil
			}
			return Verified{records: records}
		}
		if canPrefetch && i == prefetchedCount {
			prefetchedCount += state.PrefetchGrants(c.prepared[i:])
		}
		setVerdict(&c.records[i], judge.Apply(&c.prepared[i], c.records[i].Timestamp))
		stateBytes += len(c.records[i].State)
	}
	c.isChecked = false
	return Verified{records: c.records[start:], candidate: c}
}

// HasRemainingRecords reports whether checked records await their verdicts.
func (c *Candidate) HasRemainingRecords() bool { return c.isChecked }

// Recycle lets a later candidate reuse the memory of the records and their Entry structs, none of
// which may be used again. The keys, payloads and Data stay valid. Calling it is optional.
func (c *Candidate) Recycle() {
	if c.judgedCount != 0 {
		// Earlier batches, which may still be in use, share the Entry structs.
		return
	}
	clear(c.records)
	for i := range c.prepared {
		c.prepared[i].Reset()
	}
	*c = Candidate{records: c.records[:0], prepared: c.prepared[:0]}
	recycledCandidates.Put(c)
}

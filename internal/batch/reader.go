package batch

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxPageReads is the number of a Reader's pages in progress: one is checked against the chain, two
// have their signatures verified, and one is fetched.
const maxPageReads = 4

// Page is a run of consecutive records as a source holds it, before any check.
type Page struct {
	FirstPosition uint64
	// Records is in the page encoding.
	Records []byte
	// Head and ConsistencyPath, or else LastChainHash, are the Anchor of the last record.
	Head            proof.Head
	ConsistencyPath []entry.Hash
	LastChainHash   entry.Hash
	// ChainHashes is nil, or has the hash that the source lists for each record. Only Checks.Diagnose uses it.
	ChainHashes []entry.Hash
	// Release, if set, lets the source reuse the memory of Records. Calling it is optional.
	Release func()
}

// decodeRecords returns no records if the page does not decode, or does not start at from.
func (p *Page) decodeRecords(from uint64) []entry.Record {
	if p.FirstPosition != from {
		return nil
	}
	records, _ := entry.DecodeRecords(from, p.Records)
	return records
}

// PageSource calls accept with a page that should start at from and end at or before to, and whose
// anchor it vouches for. If accept fails, it may call it again with another copy. It must be safe for
// concurrent use.
type PageSource func(ctx context.Context, from, to uint64, accept func(Page) error) error

// FetchRecords returns at least one unverified record from position from on, and none after to.
func (source PageSource) FetchRecords(ctx context.Context, from, to uint64) (records []entry.Record, err error) {
	err = source(ctx, from, to, func(page Page) error {
		if records = page.decodeRecords(from); len(records) == 0 || uint64(len(records)) > to-from+1 {
			return entry.Errorf(entry.CodeChainMismatch, "received %d records for positions %d to %d", len(records), from, to)
		}
		return nil
	})
	return records, err
}

// Reader fetches and verifies a range of a shard.
type Reader struct {
	ShardID entry.Hash
	Source  PageSource
	Checks
}

// Advance is ReadBatches from the position of state, which judges the records.
func (r Reader) Advance(ctx context.Context, state *verifier.Verifier, last uint64) iter.Seq2[Verified, error] {
	return r.ReadBatches(ctx, state.GetChain(), state, last)
}

// ReadBatches yields the records after chain through position last, and ends with the first error. A
// page that fails a check is requested from the source's next copy, and never reaches judge. The next
// pages are fetched and prepared meanwhile; the checks and judge run on the caller's goroutine.
func (r Reader) ReadBatches(ctx context.Context, chain verifier.Chain, judge Judge, last uint64) iter.Seq2[Verified, error] {
	return func(yield func(Verified, error) bool) {
		window := readWindow{Reader: r, last: last}
		defer window.stopReads()
		for chain.GetPosition() < last {
			var accepted *Candidate
			start := chain
			err := window.readPage(ctx, chain.GetPosition()+1, func(candidate *Candidate) error {
				accepted, chain = candidate, start
				page := &candidate.Page
				anchor := Anchor{Head: page.Head, ConsistencyPath: page.ConsistencyPath, ChainHash: page.LastChainHash}
				if anchor.Position = chain.GetPosition() + uint64(len(candidate.received)); anchor.Position > last {
					return r.refuseLongPage(ctx, candidate, chain, anchor, last)
				}
				return candidate.Check(ctx, &chain, []Anchor{anchor}, r.Checks)
			})
			if err != nil {
				yield(Verified{}, err)
				return
			}
			for hasRemaining := true; hasRemaining; {
				verified := accepted.VerifyPart(judge)
				if hasRemaining = accepted.HasRemainingRecords(); !yield(verified, nil) {
					return
				}
			}
		}
	}
}

// refuseLongPage prefers the error of Check, which can name an inserted record.
func (r Reader) refuseLongPage(ctx context.Context, candidate *Candidate, chain verifier.Chain, anchor Anchor, last uint64) error {
	if err := candidate.Check(ctx, &chain, []Anchor{anchor}, r.Checks); err != nil {
		return err
	}
	return entry.Errorf(entry.CodeChainMismatch, "page ends at position %d, beyond the expected %d", anchor.Position, last)
}

// pageRead is one call of a PageSource on its own goroutine.
type pageRead struct {
	from   uint64
	cancel context.CancelFunc
	// nextPosition follows the source's first copy, or is 0 if that has no records. It is final once
	// decoded is closed.
	decoded      chan struct{}
	nextPosition uint64
	// Each of candidates is answered on results. err is final once candidates is closed.
	candidates chan *Candidate
	results    chan error
	err        error
}

// readWindow fetches and prepares the next pages on the assumption that the ones before them are
// accepted, and discards them otherwise.
type readWindow struct {
	Reader
	last  uint64
	reads []*pageRead
}

// readPage calls accept, on the caller's goroutine, for each copy of the page at from.
func (w *readWindow) readPage(ctx context.Context, from uint64, accept func(*Candidate) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if len(w.reads) == 0 || w.reads[0].from != from {
		w.stopReads()
		w.startRead(ctx, from)
	}
	for len(w.reads) < maxPageReads {
		previous := w.reads[len(w.reads)-1]
		if <-previous.decoded; previous.nextPosition == 0 || previous.nextPosition > w.last {
			break
		}
		w.startRead(ctx, previous.nextPosition)
	}
	read := w.reads[0]
	w.reads = slices.Delete(w.reads, 0, 1)
	return read.finish(accept)
}

func (w *readWindow) startRead(ctx context.Context, from uint64) {
	ctx, cancel := context.WithCancel(ctx)
	read := &pageRead{from: from, cancel: cancel, decoded: make(chan struct{}), candidates: make(chan *Candidate), results: make(chan error)}
	w.reads = append(w.reads, read)
	go func() {
		defer close(read.candidates)
		var decodedOnce sync.Once
		defer decodedOnce.Do(func() { close(read.decoded) })
		read.err = w.Source(ctx, from, w.last, func(page Page) error {
			records := page.decodeRecords(from)
			decodedOnce.Do(func() {
				if len(records) > 0 {
					read.nextPosition = from + uint64(len(records))
				}
				close(read.decoded)
			})
			candidate := Prepare(w.ShardID, records)
			candidate.Page = page
			read.candidates <- candidate
			return <-read.results
		})
	}()
}

// finish offers each copy to accept, and waits for the goroutine.
func (p *pageRead) finish(accept func(*Candidate) error) error {
	defer p.cancel()
	for candidate := range p.candidates {
		p.results <- accept(candidate)
	}
	return p.err
}

// stopReads discards the pages that were read ahead.
func (w *readWindow) stopReads() {
	for _, read := range w.reads {
		read.cancel()
		_ = read.finish(func(*Candidate) error { return context.Canceled }) // The page is not used.
	}
	w.reads = nil
}

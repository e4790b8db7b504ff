package audit

import (
	"context"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxPageReads is the number of a range's pages in progress: one is checked against the chain, two
// have their signatures verified, and one is fetched.
const maxPageReads = 4

// preparedPage is a page after the checks that need no state. It has no records if it does not
// decode, or does not start at the requested position.
type preparedPage struct {
	Page
	records  []entry.Record
	prepared []verifier.Prepared
}

var preparedPages = sync.Pool{New: func() any { return new(preparedPage) }}

func (r *pageReader) preparePage(page Page, records []entry.Record) *preparedPage {
	p := preparedPages.Get().(*preparedPage)
	p.Page, p.records, p.prepared = page, records, verifier.PrepareRecordsInto(p.prepared, r.shardID, records)
	return p
}

// recycle lets later pages reuse the memory of p, and of its Records if they are from an export.
func (p *preparedPage) recycle() {
	if p.file != nil {
		pageFiles.Put(p.file)
	}
	for i := range p.prepared {
		p.prepared[i].Reset()
	}
	*p = preparedPage{prepared: p.prepared}
	preparedPages.Put(p)
}

// pageRead is one call of Source.ReadPage on its own goroutine.
type pageRead struct {
	from   uint64
	cancel context.CancelFunc
	// nextPosition follows the source's first copy, or is 0 if that has no records. It is final once
	// decoded is closed.
	decoded      chan struct{}
	nextPosition uint64
	// Each of copies is answered on verdicts. err is final once copies is closed.
	copies   chan *preparedPage
	verdicts chan error
	err      error
}

// pageReader reads the pages of one range. It fetches and prepares the next pages on the assumption
// that the ones before them are accepted, and discards them otherwise.
type pageReader struct {
	source  Source
	shardID entry.Hash
	last    uint64
	reads   []*pageRead
}

// readPage is Source.ReadPage for a prepared page. It calls accept on the caller's goroutine.
func (r *pageReader) readPage(ctx context.Context, from uint64, accept func(*preparedPage) error) error {
	if len(r.reads) == 0 || r.reads[0].from != from {
		r.stopReads()
		r.startRead(ctx, from)
	}
	for len(r.reads) < maxPageReads {
		previous := r.reads[len(r.reads)-1]
		if <-previous.decoded; previous.nextPosition == 0 || previous.nextPosition > r.last {
			break
		}
		r.startRead(ctx, previous.nextPosition)
	}
	read := r.reads[0]
	r.reads = slices.Delete(r.reads, 0, 1)
	return read.finish(accept)
}

func (r *pageReader) startRead(ctx context.Context, from uint64) {
	ctx, cancel := context.WithCancel(ctx)
	read := &pageRead{from: from, cancel: cancel, decoded: make(chan struct{}), copies: make(chan *preparedPage), verdicts: make(chan error)}
	r.reads = append(r.reads, read)
	go func() {
		defer close(read.copies)
		var decodedOnce sync.Once
		defer decodedOnce.Do(func() { close(read.decoded) })
		read.err = r.source.ReadPage(ctx, from, r.last, func(page Page) error {
			records, err := entry.DecodeRecords(from, page.Records)
			if err != nil || page.FirstPosition != from {
				records = nil
			}
			decodedOnce.Do(func() {
				if len(records) > 0 {
					read.nextPosition = from + uint64(len(records))
				}
				close(read.decoded)
			})
			read.copies <- r.preparePage(page, records)
			return <-read.verdicts
		})
	}()
}

// finish offers each copy to accept, and waits for the goroutine.
func (p *pageRead) finish(accept func(*preparedPage) error) error {
	defer p.cancel()
	for page := range p.copies {
		p.verdicts <- accept(page)
	}
	return p.err
}

// stopReads discards the pages that were read ahead.
func (r *pageReader) stopReads() {
	for _, read := range r.reads {
		read.cancel()
		_ = read.finish(func(*preparedPage) error { return context.Canceled }) // The page is not used.
	}
	r.reads = nil
}

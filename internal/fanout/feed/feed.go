// Package feed is the sending side of the fan-out, on replicas and relays. A Feed holds one shard's
// recent pages, and a Server sends them to subscribers within an egress budget.
package feed

import (
	"context"
	"sort"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// MaxPageAge bounds how long a feed keeps a page, and so how long it keeps erased content.
	MaxPageAge = 6 * time.Second
	// maxWriteBytes is the soft limit on the pages that one write to a subscriber carries.
	maxWriteBytes = 1 << 20
	// catchUpRetentionFactor multiplies a relay's retention until MaxPageAge after it has caught up. Views
	// that restart together need the same pages seconds apart. See journal/decisions/catch-up.md.
	catchUpRetentionFactor = 8
)

// Options configures a Feed.
type Options struct {
	// Admit fails unless a new subscriber may read the shard.
	Admit func(ctx context.Context, peer transport.Peer) error
	// Authorize is the cheap form of Admit. It is called before every page, so that a revocation ends the stream.
	Authorize func(ctx context.Context, peer transport.Peer) error
	// AuthorizeChild, by default Authorize, is called before every write of a stripe. It must check at least the
	// peer's address, because a tree names its children only by key, and members can share a key.
	AuthorizeChild func(ctx context.Context, peer transport.Peer) error
	// RetentionBytes limits the recent pages that the feed keeps.
	RetentionBytes int
	// Replica is nil on a relay, which serves only the pages that it keeps.
	Replica Replica
}

// Feed holds one shard's recent pages. A replica calls AddBatch and PublishHead, and a relay PublishPage.
type Feed struct {
	shard   entry.ShardName
	options Options
	server  *Server
	// ctx ends when the feed is removed from its server.
	ctx    context.Context
	cancel context.CancelCauseFunc

	subscribers subscriberSet
	relays      relayTable
	batches     batchQueue
	broadcaster broadcaster

	mutex sync.Mutex
	// pages are consecutive, oldest first.
	pages     []*page
	pageBytes int
	counters
	// changed fires when position rises, and changedWithoutStripes if no stripes carry the new records.
	changed, changedWithoutStripes wait.Event
}

type counters struct {
	// position is the last one that the feed can serve.
	position uint64
	// tombstonePosition is that of the last page with a tombstone. Pages up to it may hold
	// erased content, so only earlier subscribers get them.
	tombstonePosition uint64
	// addedBytes and addedRecords count every page ever added.
	addedBytes, addedRecords uint64
	// laggedAt is when a relay last trailed the head by more than catchUpLag.
	laggedAt time.Time
}

// getRetentionBytes returns what a relay keeps that has normalBytes configured, and last lagged at laggedAt.
func getRetentionBytes(normalBytes float64, laggedAt time.Time) float64 {
	if time.Since(laggedAt) < MaxPageAge {
		return catchUpRetentionFactor * normalBytes
	}
	return normalBytes
}

// ObserveHead tells a relay's feed the size of a verified head.
func (f *Feed) ObserveHead(size uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if size > f.position+catchUpLag {
		f.laggedAt = time.Now()
	}
}

// PublishPage adds a verified page with at least one record, and keeps message. hasTombstone tells
// whether it may hold a tombstone.
func (f *Feed) PublishPage(message *api.Page, hasTombstone bool) {
	f.addPage(newPage(message), hasTombstone)
}

// PublishCompressedPage is PublishPage for a page from the stripes, whose message has no records. The feed releases records.
func (f *Feed) PublishCompressedPage(message *api.Page, records *code.CompressedRecords, hasTombstone bool) {
	added := newPage(message)
	added.compressed, added.byteCount, added.isStriped = records, added.byteCount+records.ByteCount, true
	f.addPage(added, hasTombstone)
}

// addPage starts the run afresh if added does not continue it.
func (f *Feed) addPage(added *page, hasTombstone bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.pages) > 0 && added.first != f.pages[len(f.pages)-1].last+1 {
		f.pages, f.pageBytes = nil, 0
	}
	f.pages, f.position = append(f.pages, added), added.last
	f.pageBytes += added.byteCount
	f.addedBytes += uint64(added.byteCount)
	f.addedRecords += added.last - added.first + 1
	for len(f.pages) > 1 && float64(f.pageBytes) > getRetentionBytes(float64(f.options.RetentionBytes), f.laggedAt) {
		f.dropOldestLocked()
	}
	if hasTombstone {
		f.tombstonePosition = max(f.tombstonePosition, added.last)
	}
	if f.changed.Fire(); !added.isStriped {
		f.changedWithoutStripes.Fire()
	}
}

// advanceWithoutPages serves the stored records up to position. They may hold a tombstone, so the pages are dropped.
func (f *Feed) advanceWithoutPages(position uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if position > f.position {
		f.pages, f.pageBytes, f.position = nil, 0, position
		f.changed.Fire()
		f.changedWithoutStripes.Fire()
	}
}

// DropPages releases every page that the feed holds.
func (f *Feed) DropPages() { f.dropPagesBefore(time.Now().Add(time.Hour)) }

func (f *Feed) dropOldestLocked() {
	f.pageBytes -= f.pages[0].byteCount
	f.pages[0].compressed.Release()
	f.pages[0], f.pages = nil, f.pages[1:]
}

func (f *Feed) dropPagesBefore(cutoff time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for len(f.pages) > 0 && f.pages[0].createdAt.Before(cutoff) {
		f.dropOldestLocked()
	}
}

func (f *Feed) getCounters() counters {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.counters
}

// listPages returns the kept pages that end at or after from, up to about maxBytes. The first may
// start before or after from.
func (f *Feed) listPages(from uint64, maxBytes int) (pages []*page) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := sort.Search(len(f.pages), func(i int) bool { return f.pages[i].last >= from })
	for byteCount := 0; index < len(f.pages) && byteCount < maxBytes; index++ {
		pages, byteCount = append(pages, f.pages[index]), byteCount+f.pages[index].byteCount
	}
	return pages
}

// readPages returns at least one page, starting at position from, which is at most the feed's
// position. Kept pages up to staleThrough are not used, because they may predate a tombstone.
func (f *Feed) readPages(ctx context.Context, from, staleThrough uint64) ([]*page, error) {
	pages, to := decompressPages(f.listPages(from, maxWriteBytes)), f.getCounters().position
	switch {
	case from <= staleThrough:
		to = staleThrough
	case len(pages) == 0:
	case pages[0].first > from:
		to = pages[0].first - 1
	case pages[0].first == from:
		return pages, nil
	default:
		message, err := transport.TrimPage(pages[0].message, from)
		if err == nil {
			pages[0] = newPage(message)
		}
		return pages, err
	}
	if f.options.Replica == nil {
		return nil, entry.Errorf(entry.CodeRangeUnavailable, "this relay no longer holds position %d of shard %s; read it from a replica", from, f.shard)
	}
	message, err := f.options.Replica.ReadPage(ctx, from, to)
	if err != nil {
		return nil, err
	}
	return []*page{newPage(message)}, nil
}

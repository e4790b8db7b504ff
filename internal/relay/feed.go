// Package relay fans a shard's pages and snapshot chunks out to many consumers.
// Replicas and relays share the tail server: it encodes each page once for all
// subscribers, and past its egress budget it redirects subscribers to the relays
// among them, so that capacity grows with the number of consumers.
package relay

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

const (
	// maxPageAge bounds how long a feed keeps a page, and so how long it keeps erased content.
	maxPageAge = 6 * time.Second
	// maxWriteBytes is the soft limit on the pages that one write to a subscriber carries.
	maxWriteBytes = 1 << 20
)

// FeedOptions configures a Feed.
type FeedOptions struct {
	// Admit fails unless a new subscriber may read the shard.
	Admit func(ctx context.Context, peer transport.Peer) error
	// Authorize is the cheap form of Admit. It is called before every write to
	// a subscriber, so that a revocation ends the stream.
	Authorize func(ctx context.Context, peer transport.Peer) error
	// ReadPage, on a replica, returns stored records that start at from and end
	// at or before to. It is nil on a relay, which serves only published pages.
	ReadPage func(ctx context.Context, from, to uint64) (*api.Page, error)
	// RetentionBytes limits the recent pages that the feed keeps.
	RetentionBytes int
}

// Feed holds one shard's recent pages. A replica calls Advance, and the feed
// reads each new page once, on demand; a relay calls Publish.
type Feed struct {
	shard   entry.ShardName
	options FeedOptions
	// closed is closed when the feed is removed from its server.
	closed chan struct{}

	// readMutex lets one subscriber read the next page for all.
	readMutex sync.Mutex

	mutex sync.Mutex
	// pages are consecutive, oldest first.
	pages     []*page
	pageBytes int
	// position is the last one that the feed can serve.
	position uint64
	// tombstonePosition is that of the last published tombstone. Pages up to it
	// may hold erased content, so only earlier subscribers get them.
	tombstonePosition uint64
	upstreamPath      []uint64
	// changed is closed and replaced when position or upstreamPath changes.
	changed chan struct{}
	// addedBytes and addedRecords count every page ever added.
	addedBytes, addedRecords uint64

	// isReplaying reports that the feed grows faster than its shard, because its relay is catching up.
	isReplaying atomic.Bool
	// descendantCount includes the subscribers of subscribers.
	subscriberCount, descendantCount atomic.Int64
	standbyCount                     atomic.Int64
	// slotInterval is the time.Duration between writes to a subscriber that has caught up, or 0.
	slotInterval atomic.Int64
	// subscribers belongs to Server.mutex.
	subscribers subscriberSet
}

func (f *Feed) isReplica() bool { return f.options.ReadPage != nil }

// Advance makes the stored records up to position available to subscribers.
func (f *Feed) Advance(position uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.position = position
	f.notifyLocked()
}

// Publish adds a verified page with at least one record, and keeps message. hasTombstone tells
// whether its batch holds a tombstone, which may not have been judged yet.
func (f *Feed) Publish(message *api.Page, hasTombstone bool) {
	added := newPage(message)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.addLocked(added)
	f.position = added.last
	if hasTombstone {
		f.tombstonePosition = max(f.tombstonePosition, added.last)
	}
	f.notifyLocked()
}

// SetUpstreamPath records the relay IDs from the replica down to this
// relay, inclusive. Subscribers that are on the path are refused.
func (f *Feed) SetUpstreamPath(path []uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.Equal(f.upstreamPath, path) {
		f.upstreamPath = slices.Clone(path)
		f.notifyLocked()
	}
}

func (f *Feed) setRetentionBytes(byteCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.options.RetentionBytes = byteCount
}

// DropPages releases every page that the feed holds.
func (f *Feed) DropPages() {
	f.dropPagesBefore(time.Now().Add(time.Hour))
}

func (f *Feed) notifyLocked() {
	close(f.changed)
	f.changed = make(chan struct{})
}

// addLocked appends a page, and starts the run afresh if the page does not continue it.
func (f *Feed) addLocked(added *page) {
	if len(f.pages) > 0 && added.first != f.getLastCachedLocked()+1 {
		f.pages, f.pageBytes = nil, 0
	}
	f.pages = append(f.pages, added)
	f.pageBytes += added.byteCount
	f.addedBytes += uint64(added.byteCount)
	f.addedRecords += added.last - added.first + 1
	for len(f.pages) > 1 && f.pageBytes > f.options.RetentionBytes {
		f.dropOldestLocked()
	}
}

func (f *Feed) dropOldestLocked() {
	f.pageBytes -= f.pages[0].byteCount
	f.pages[0] = nil
	f.pages = f.pages[1:]
}

func (f *Feed) dropPagesBefore(cutoff time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for len(f.pages) > 0 && f.pages[0].createdAt.Before(cutoff) {
		f.dropOldestLocked()
	}
}

func (f *Feed) getLastCachedLocked() uint64 {
	if len(f.pages) == 0 {
		return 0
	}
	return f.pages[len(f.pages)-1].last
}

// feedState is a feed's state at one moment.
type feedState struct {
	position, lastCached, tombstonePosition uint64
	addedBytes, addedRecords                uint64
	upstreamPath                            []uint64
	changed                                 <-chan struct{}
}

func (f *Feed) getState() feedState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return feedState{
		position: f.position, lastCached: f.getLastCachedLocked(), tombstonePosition: f.tombstonePosition,
		addedBytes: f.addedBytes, addedRecords: f.addedRecords,
		upstreamPath: f.upstreamPath, changed: f.changed,
	}
}

// appendCached appends the cached pages that end at or after from, up to
// maxWriteBytes. The first of them may start before or after from.
func (f *Feed) appendCached(pages []*page, from uint64) []*page {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := sort.Search(len(f.pages), func(i int) bool { return f.pages[i].last >= from })
	for byteCount := 0; index < len(f.pages) && byteCount < maxWriteBytes; index++ {
		pages = append(pages, f.pages[index])
		byteCount += f.pages[index].byteCount
	}
	return pages
}

// appendPages appends at least one page to the empty slice pages, starting at
// position from, which is at most the feed's position. A replica reads positions
// up to staleThrough from storage, because their cached pages may predate a tombstone.
func (f *Feed) appendPages(ctx context.Context, pages []*page, from, staleThrough uint64) ([]*page, error) {
	var err error
	pages = f.appendCached(pages, from)
	isReplica := f.isReplica()
	switch {
	case isReplica && from <= staleThrough:
		return f.appendStored(ctx, pages[:0], from, staleThrough)
	case isReplica && len(pages) == 0:
		return f.appendNext(ctx, pages, from, staleThrough)
	case len(pages) > 0 && pages[0].first == from:
		return pages, nil
	case len(pages) > 0 && pages[0].first < from:
		pages[0], err = pages[0].sliceFrom(from)
		return pages, err
	case isReplica:
		return f.appendStored(ctx, pages[:0], from, pages[0].first-1)
	default:
		return nil, f.newRangeError(from)
	}
}

func (f *Feed) newRangeError(from uint64) error {
	return entry.Errorf(entry.CodeRangeUnavailable, "this relay no longer holds position %d of shard %s; read it from a replica", from, f.shard)
}

func (f *Feed) newClosedError() error {
	return entry.Errorf(entry.CodeUnavailable, "this source stopped serving shard %s; use another", f.shard)
}

// appendStored reads a page for one subscriber.
func (f *Feed) appendStored(ctx context.Context, pages []*page, from, to uint64) ([]*page, error) {
	message, err := f.options.ReadPage(ctx, from, to)
	if err != nil {
		return nil, err
	}
	return append(pages, newPage(message)), nil
}

// appendNext reads the page after the cached ones, and caches it. A subscriber
// that is catching up reads its own page instead: that read waits for the bulk
// budget, and must not hold readMutex against the live subscribers.
func (f *Feed) appendNext(ctx context.Context, pages []*page, from, staleThrough uint64) ([]*page, error) {
	if position := f.getState().position; position-from > catchUpLag {
		return f.appendStored(ctx, pages, from, position)
	}
	f.readMutex.Lock()
	state := f.getState()
	if state.lastCached >= from {
		f.readMutex.Unlock()
		return f.appendPages(ctx, pages, from, staleThrough)
	}
	defer f.readMutex.Unlock()
	pages, err := f.appendStored(ctx, pages, from, state.position)
	if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.addLocked(pages[0])
	return pages, nil
}

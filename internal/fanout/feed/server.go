package feed

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/stripe"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// DefaultEgressBytesPerSecond is about half of a 1 Gbit/s link.
	DefaultEgressBytesPerSecond = 64 << 20
	// peakBytesPerSecond is the rate of a busy shard. Trees are sized for it at any load, so a burst reshapes none.
	peakBytesPerSecond = 32 << 20
	// maintenanceInterval is how often a server measures rates and drops old pages.
	maintenanceInterval = 500 * time.Millisecond
	// requestTimeout bounds the wait for a stream's TailRequest, and for a redirected subscriber to leave.
	requestTimeout = 20 * time.Second
	// maxRequestBytes limits the frames that a subscriber sends.
	maxRequestBytes = 64 << 10
)

// Server serves the tail streams of any number of feeds.
type Server struct {
	// Stripes holds the stripes that this process sends.
	Stripes stripe.Table

	budget                   float64
	sentBytes, redirectCount atomic.Uint64

	mutex sync.Mutex
	feeds map[*Feed]struct{}
}

// NewServer returns a server that sends about egressBytesPerSecond of a feed (0 selects the default).
// The budget is soft: a subscriber that no relay can take is always served.
func NewServer(egressBytesPerSecond int64) *Server {
	return &Server{budget: float64(cmp.Or(egressBytesPerSecond, DefaultEgressBytesPerSecond)), feeds: map[*Feed]struct{}{}}
}

// AddFeed returns a new, empty feed for shard.
func (s *Server) AddFeed(shard entry.ShardName, options Options) *Feed {
	if options.AuthorizeChild == nil {
		options.AuthorizeChild = options.Authorize
	}
	feed := &Feed{shard: shard, options: options, server: s}
	feed.ctx, feed.cancel = context.WithCancelCause(context.Background())
	feed.subscribers.measuredAt = time.Now()
	feed.broadcaster.initialize(feed)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.feeds[feed] = struct{}{}
	return feed
}

// RemoveFeed ends the feed's streams and releases its pages.
func (s *Server) RemoveFeed(feed *Feed) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.feeds, feed)
	feed.cancel(entry.Errorf(entry.CodeUnavailable, "this source stopped serving shard %s; use another", feed.shard))
	feed.DropPages()
}

func (s *Server) listFeeds() []*Feed {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.feeds))
}

// Run measures the feeds' rates and enforces the age limit of pages until ctx is cancelled.
func (s *Server) Run(ctx context.Context) {
	for previous := time.Now(); wait.Sleep(ctx, maintenanceInterval); {
		now := time.Now()
		for _, feed := range s.listFeeds() {
			feed.dropPagesBefore(now.Add(-MaxPageAge))
			feed.subscribers.measureRate(feed.getCounters().addedBytes, now.Sub(previous))
			feed.broadcaster.maintainProbes()
		}
		s.Stripes.DropOldFragments()
		previous = now
	}
}

// ServeTail serves one stream from the feed that findFeed returns for the requested shard.
func (s *Server) ServeTail(ctx context.Context, conn *transport.Conn, findFeed func(shard string) (*Feed, error)) error {
	conn.MaxFrameBytes = maxRequestBytes
	var request api.TailRequest
	if err := conn.SetReadDeadline(time.Now().Add(requestTimeout)); err != nil {
		return err
	}
	if err := cmp.Or(conn.ReadMessage(transport.FrameTailRequest, &request), conn.SetReadDeadline(time.Time{})); err != nil {
		return err
	}
	feed, err := findFeed(request.Shard)
	if err != nil {
		return err
	}
	if err := feed.options.Admit(ctx, conn.Peer); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	feed.relays.recordFailures(request.UnreachableRelays)
	defer context.AfterFunc(feed.ctx, cancel)()
	switch {
	case request.JoinsTrees:
		err = feed.broadcaster.serveMember(ctx, conn, &request)
	case request.TreeId != 0:
		err = s.Stripes.ServeChild(ctx, conn, stripe.Key{Shard: feed.shard, TreeID: request.TreeId}, request.FromPosition, feed.options.AuthorizeChild, &s.sentBytes)
	default:
		err = feed.servePages(ctx, conn, &request)
	}
	return cmp.Or(context.Cause(feed.ctx), err)
}

// Statistics counts a server's work.
type Statistics struct {
	SubscriberCount int
	// UnreachableRelayCount counts, for each feed, the relays to which a reader has recently failed to connect.
	UnreachableRelayCount int
	// These are totals since the server was created.
	SentBytes, RedirectCount, MismatchedFragmentCount uint64
}

// GetStatistics returns the server's counters.
func (s *Server) GetStatistics() Statistics {
	statistics := Statistics{SentBytes: s.sentBytes.Load(), RedirectCount: s.redirectCount.Load(), MismatchedFragmentCount: s.Stripes.GetMismatchCount()}
	for _, feed := range s.listFeeds() {
		statistics.SubscriberCount += feed.subscribers.countStreams()
		statistics.UnreachableRelayCount += len(feed.relays.listFailedAddresses())
	}
	return statistics
}

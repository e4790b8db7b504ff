package relay

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// DefaultEgressBytesPerSecond is about half of a 1 Gbit/s link.
const DefaultEgressBytesPerSecond = 64 << 20

// maintenanceInterval is how often a server measures rates, sheds subscribers and drops old pages.
const maintenanceInterval = 500 * time.Millisecond

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Server serves the tail streams of any number of feeds under one egress budget.
type Server struct {
	budget float64

	sentBytes, redirectCount atomic.Uint64

	mutex sync.Mutex
	feeds map[*Feed]struct{}
	// demand is the sum of every subscriber's demand.
	demand float64
	// congestedAt is when a subscriber was last dropped for a slow link.
	congestedAt time.Time
}

// NewServer returns a server that redirects subscribers to relays while it
// would otherwise send more than egressBytesPerSecond (0 selects the default).
// The budget is soft: a subscriber that no relay can take is always served.
func NewServer(egressBytesPerSecond int64) *Server {
	return &Server{
		budget: float64(cmp.Or(egressBytesPerSecond, DefaultEgressBytesPerSecond)),
		feeds:  map[*Feed]struct{}{},
	}
}

// AddFeed returns a new, empty feed for shard.
func (s *Server) AddFeed(shard entry.ShardName, options FeedOptions) *Feed {
	feed := &Feed{shard: shard, options: options, closed: make(chan struct{}), changed: make(chan struct{})}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.feeds[feed] = struct{}{}
	return feed
}

// RemoveFeed ends the feed's streams and releases its pages.
func (s *Server) RemoveFeed(feed *Feed) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, found := s.feeds[feed]; found {
		delete(s.feeds, feed)
		close(feed.closed)
		feed.DropPages()
	}
}

// Run enforces the budget and the age limit of pages until ctx is cancelled.
func (s *Server) Run(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for previous := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			now := time.Now()
			s.maintainFeeds(now, now.Sub(previous))
			previous = now
		}
	}
}

func (s *Server) maintainFeeds(now time.Time, elapsed time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.demand = 0
	for feed := range s.feeds {
		feed.dropPagesBefore(now.Add(-maxPageAge))
		s.demand += feed.subscribers.measureDemand(feed.getState(), now, elapsed, s.budget*catchUpShare)
		feed.updatePacing()
		feed.updateStandbyAdvice()
	}
	s.shedSubscribers(now)
}

// Statistics counts a server's work.
type Statistics struct {
	SubscriberCount int
	// SentBytes and RedirectCount are totals since the server was created.
	SentBytes, RedirectCount uint64
}

// GetStatistics returns the server's counters.
func (s *Server) GetStatistics() Statistics {
	statistics := Statistics{SentBytes: s.sentBytes.Load(), RedirectCount: s.redirectCount.Load()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for feed := range s.feeds {
		statistics.SubscriberCount += int(feed.subscriberCount.Load())
	}
	return statistics
}

package relay

import (
	"context"
	"math/rand/v2"
	"sort"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

// A standby hides the short delays of a subscriber's source and link, which are over before it
// could change source. The leaves of the tree are the standbys, because their links are unused.
const (
	// standbyDelay is how long a standby holds a page before it sends it to a subscriber that has not reported it.
	standbyDelay        = 20 * time.Millisecond
	standbyPollInterval = 5 * time.Millisecond
	// maxStandbyCount is the number of subscribers for which one feed is a standby. Half of a tree's relays are leaves.
	maxStandbyCount = 4
	// minStandbyBytesPerSecond is the feed's rate from which a standby is worth its connection and
	// reports. The advice is withdrawn at half of it.
	minStandbyBytesPerSecond = 4 << 20
)

// updateStandbyAdvice advises a standby to the live relays on other machines, if the feed is busy.
// The caller holds Server.mutex.
func (f *Feed) updateStandbyAdvice() {
	state := f.getState()
	for _, relay := range f.subscribers.relays {
		minRate := float64(minStandbyBytesPerSecond)
		if relay.needsStandby.Load() {
			minRate /= 2
		}
		relay.needsStandby.Store(relay.crossesNetwork() && f.subscribers.bytesPerSecond >= minRate && !f.isReplaying.Load() && !relay.isCatchingUp(state))
	}
}

// chooseBranch returns the relays on other machines that feed serves, in random order.
func (s *Server) chooseBranch(feed *Feed) (relays []*api.Relay) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, subscriber := range feed.subscribers.relays {
		if !subscriber.isLocal {
			relays = append(relays, subscriber.relay)
		}
	}
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	return relays[:min(len(relays), maxRedirectChoices)]
}

// serveStandby redirects the subscriber toward a leaf, or on a leaf sends it the pages that are late.
func (t *tailStream) serveStandby(ctx context.Context) error {
	if relays := t.server.chooseBranch(t.feed); len(relays) > 0 {
		return t.sendRedirect(relays)
	}
	defer t.feed.standbyCount.Add(-1)
	if t.feed.standbyCount.Add(1) > maxStandbyCount || t.feed.isReplica() || t.subscriber.isLocal {
		return entry.Errorf(entry.CodeUnavailable, "this source cannot be a standby for shard %s; ask a replica again", t.feed.shard)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// neededPosition is the first position that the subscriber lacks, or 0 while it can take none.
	var neededPosition atomic.Uint64
	go func() {
		defer cancel()
		var report api.TailReport
		for t.conn.ReadMessage(transport.FrameTailReport, &report) == nil {
			if report.WasBlocked {
				neededPosition.Store(0)
			} else {
				neededPosition.Store(report.Position + 1)
			}
		}
	}()
	ticker := time.NewTicker(standbyPollInterval)
	defer ticker.Stop()
	for {
		if err := t.sendLatePages(ctx, neededPosition.Load()); err != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-t.feed.closed:
			return t.feed.newClosedError()
		case <-ctx.Done():
			return nil
		}
	}
}

func (t *tailStream) sendLatePages(ctx context.Context, neededPosition uint64) error {
	if _, err := t.sendStatusIfDue(ctx, t.feed.getState()); err != nil || neededPosition == 0 {
		return err
	}
	next := max(t.subscriber.next.Load(), neededPosition)
	if t.subscriber.next.Store(next); !t.feed.hadPosition(next, time.Now().Add(-standbyDelay)) {
		return nil
	}
	return t.sendPages(ctx)
}

// hadPosition reports whether the feed still holds a page that it had at the given time, and that ends at or after position.
func (f *Feed) hadPosition(position uint64, at time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := sort.Search(len(f.pages), func(i int) bool { return f.pages[i].last >= position })
	return index < len(f.pages) && f.pages[index].createdAt.Before(at)
}

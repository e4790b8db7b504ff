package feed

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// maxRelayLag is the number of records by which a relay may trail a new subscriber.
const maxRelayLag = 4 * catchUpLag

// pageStream sends whole pages to one subscriber: all of them, or those that no stripes carry.
type pageStream struct {
	feed    *Feed
	conn    *transport.Conn
	request *api.TailRequest
	machine string
	// isLocal is set if the stream stays on this machine, and so takes nothing from the budget.
	isLocal bool
	// relay is set if the subscriber offered to relay.
	relay *offeredRelay

	// next is the first position that is neither sent nor left to the stripes.
	next   atomic.Uint64
	isFull atomic.Bool
	// These belong to subscriberSet.mutex. laggedAt is the subscriber's counters.laggedAt.
	admittedBytesPerSecond float64
	isRedirected           bool
	laggedAt               time.Time
	// staleThrough is the last tombstone's page when the stream began to carry all pages.
	staleThrough uint64
}

func (f *Feed) servePages(ctx context.Context, conn *transport.Conn, request *api.TailRequest) error {
	if position := f.getCounters().position; f.options.Replica == nil && position > 0 && request.FromPosition > position+maxRelayLag {
		return entry.Errorf(entry.CodeRangeUnavailable, "this relay is at position %d of shard %s, far below %d; read from a replica", position, f.shard, request.FromPosition)
	}
	stream := &pageStream{
		feed: f, conn: conn, request: request,
		machine: IdentifyMachine(conn.Peer), isLocal: transport.IsLocalPeer(conn), relay: f.relays.acquireRelay(request, conn.Peer),
	}
	defer f.relays.releaseRelay(stream.relay)
	defer f.subscribers.addStream(stream)()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	modes := make(chan *api.TailMode)
	go func() {
		defer cancel()
		for mode := new(api.TailMode); conn.ReadMessage(transport.FrameTailMode, mode) == nil; mode = new(api.TailMode) {
			select {
			case modes <- mode:
			case <-ctx.Done():
			}
		}
	}()
	var err error
	for mode := (&api.TailMode{FromPosition: request.FromPosition, ReceivesStripes: request.ReceivesStripes}); mode != nil; {
		mode, err = stream.sendUntilNextMode(ctx, mode, modes)
	}
	return err
}

// findRedirect returns relays if a subscriber that needs all pages must get them there.
func (s *pageStream) findRedirect(mode *api.TailMode) []*api.Relay {
	if mode.ReceivesStripes {
		s.isFull.Store(false)
		return nil
	}
	return s.feed.subscribers.admitFullStream(s, s.feed.getCounters(), s.feed.server.budget)
}

func (s *pageStream) advisesStripes() bool {
	return s.feed.options.Replica != nil && s.feed.subscribers.needsStripes(s.feed.server.budget)
}

func (s *pageStream) sendRedirect(ctx context.Context, relays []*api.Relay) error {
	s.feed.server.redirectCount.Add(1)
	err := s.conn.WriteMessage(transport.FrameTailRedirect, &api.TailRedirect{Relays: relays, AdvisesStripes: s.advisesStripes()})
	if err == nil {
		// Closing with a frame unread would reset the connection, and discard the redirect.
		wait.Sleep(ctx, requestTimeout)
	}
	return err
}

// sendUntilNextMode returns a nil mode when the stream ends. The interval of statuses doubles while the feed is idle.
func (s *pageStream) sendUntilNextMode(ctx context.Context, mode *api.TailMode, modes <-chan *api.TailMode) (*api.TailMode, error) {
	s.next.Store(max(mode.FromPosition, entry.GenesisPosition))
	event, statusTimer := &s.feed.changedWithoutStripes, time.NewTimer(0)
	defer statusTimer.Stop()
	if !mode.ReceivesStripes {
		event = &s.feed.changed
	}
	var statusTime time.Time
	var statusPosition uint64
	for interval := time.Duration(0); ; {
		changed, current := event.GetChannel(), s.feed.getCounters()
		position := current.position
		if statusTime.IsZero() {
			// No page has content that a tombstone up to the first status's position erases.
			s.staleThrough = current.tombstonePosition
		}
		// The first status precedes all pages, because the stream may be redirected instead.
		hasPages := s.next.Load() <= position && !statusTime.IsZero()
		var status *api.TailStatus
		isBurst := hasPages && s.isFull.Load() && s.feed.subscribers.hasRateDoubled(s, current, s.feed.server.budget)
		if hasGrown := position != statusPosition; time.Since(statusTime) >= interval || hasGrown && (interval > transport.MinStatusInterval || isBurst) {
			if interval = min(2*interval, transport.MaxStatusInterval); hasGrown || interval == 0 {
				interval = transport.MinStatusInterval
			}
			if relays := s.findRedirect(mode); len(relays) > 0 {
				return nil, s.sendRedirect(ctx, relays)
			}
			status = &api.TailStatus{Position: position, IntervalMilliseconds: uint32(interval.Milliseconds()), AdvisesStripes: s.advisesStripes()}
			statusTime, statusPosition = time.Now(), position
			statusTimer.Reset(interval)
		}
		var pages []*page
		var err error
		if hasPages {
			pages, err = s.takePages(ctx, position)
		}
		if err == nil {
			err = s.sendFrames(ctx, pages, status)
		}
		if err != nil {
			return nil, err
		}
		if interval > transport.MinStatusInterval {
			// The first page after an idle period is announced at once, even if stripes carry it.
			changed = s.feed.changed.GetChannel()
		}
		if latest := s.feed.getCounters().position; s.next.Load() <= position || latest != position {
			changed = wait.Closed
		}
		select {
		case <-changed:
		case <-statusTimer.C:
		case mode := <-modes:
			return mode, nil
		case <-ctx.Done():
			return nil, nil
		}
	}
}

// takePages returns the pages of the next write. position is the feed's.
func (s *pageStream) takePages(ctx context.Context, position uint64) ([]*page, error) {
	if !s.isFull.Load() {
		return slices.DeleteFunc(s.feed.listPages(s.next.Swap(position+1), math.MaxInt), func(kept *page) bool {
			return kept.isStriped || kept.last > position || kept.last <= s.staleThrough
		}), nil
	}
	pages, err := s.feed.readPages(ctx, s.next.Load(), s.staleThrough)
	if err == nil {
		s.next.Store(pages[len(pages)-1].last + 1)
	}
	return pages, err
}

// sendFrames makes one write of pages and status, which may be nil. It checks the permission after
// the pages were chosen, so that no record that follows a revocation reaches the revoked key.
func (s *pageStream) sendFrames(ctx context.Context, pages []*page, status *api.TailStatus) error {
	encoder := frameEncoders.Get().(*frameEncoder)
	defer frameEncoders.Put(encoder)
	frames, err := encoder.encodePages(pages, s.request.Compress && !s.isLocal)
	if err == nil && status != nil {
		frames, err = transport.AppendFrame(frames, transport.FrameTailStatus, status)
	}
	if err != nil || len(frames) == 0 {
		return err
	}
	if err := s.feed.options.Authorize(ctx, s.conn.Peer); err != nil {
		return err
	}
	byteCount, err := s.conn.Write(frames)
	s.feed.server.sentBytes.Add(uint64(byteCount))
	return err
}

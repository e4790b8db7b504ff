package relay

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

const (
	// requestTimeout bounds the wait for a stream's TailRequest.
	requestTimeout = 20 * time.Second
	// maxRequestBytes limits a TailRequest.
	maxRequestBytes = 64 << 10
	// writeTimeout disconnects a subscriber that has stopped reading.
	writeTimeout = time.Minute
	// maxWritesPerSecond is a feed's target for all its live subscribers together. Each
	// write costs both sides a system call and a wakeup, and the subscriber a head's signatures.
	maxWritesPerSecond = 2000
	// minSlotInterval and maxSlotInterval bound the delay that this target adds.
	minSlotInterval = 2 * time.Millisecond
	maxSlotInterval = 20 * time.Millisecond
)

// ServeTail serves one tail stream from the feed that findFeed returns for the requested shard.
func (s *Server) ServeTail(ctx context.Context, conn *transport.Conn, findFeed func(shard string) (*Feed, error)) error {
	request, err := readTailRequest(conn)
	if err != nil {
		return err
	}
	feed, err := findFeed(request.Shard)
	if err != nil {
		return err
	}
	if err := feed.options.Admit(ctx, conn.Peer); err != nil {
		return err
	}
	state := feed.getState()
	if request.FromPosition <= state.tombstonePosition {
		return feed.newRangeError(request.FromPosition)
	}
	subscriber := newSubscriber(request, conn)
	stream := tailStream{
		server: s, feed: feed, subscriber: subscriber, conn: conn,
		compress: request.Compress && !subscriber.isLocal, staleThrough: state.lastCached,
	}
	if err := stream.checkCycle(state); err != nil {
		return err
	}
	if relays := s.admitSubscriber(feed, subscriber, state); len(relays) > 0 {
		return stream.sendRedirect(relays)
	}
	defer s.removeSubscriber(feed, subscriber)
	feed.subscriberCount.Add(1)
	defer feed.subscriberCount.Add(-1)

	// A subscriber sends nothing more, so this read ends when it disconnects.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.CopyN(io.Discard, conn, 1)
		cancel()
	}()
	return stream.run(ctx)
}

func readTailRequest(conn *transport.Conn) (*api.TailRequest, error) {
	conn.MaxFrameBytes = maxRequestBytes
	if err := conn.SetReadDeadline(time.Now().Add(requestTimeout)); err != nil {
		return nil, err
	}
	var request api.TailRequest
	if err := conn.ReadMessage(transport.FrameTailRequest, &request); err != nil {
		return nil, err
	}
	request.FromPosition = max(request.FromPosition, 1)
	return &request, conn.SetReadDeadline(time.Time{})
}

// tailStream sends one feed to one subscriber.
type tailStream struct {
	server       *Server
	feed         *Feed
	subscriber   *subscriber
	conn         *transport.Conn
	compress     bool
	staleThrough uint64

	// statusSentAt and sentPath describe the last TailStatus.
	statusSentAt time.Time
	sentPath     []uint64
	pages        []*page
}

func (t *tailStream) run(ctx context.Context) error {
	interval := transport.GetStatusInterval(t.feed.shard)
	statusTimer := time.NewTimer(interval)
	defer statusTimer.Stop()
	for {
		state := t.feed.getState()
		if err := t.checkCycle(state); err != nil {
			return err
		}
		if time.Since(t.statusSentAt) >= interval || !slices.Equal(t.sentPath, state.upstreamPath) {
			if err := t.sendStatus(ctx, state); err != nil {
				return err
			}
			statusTimer.Reset(interval)
		}
		ready := state.changed
		if t.subscriber.next.Load() <= state.position {
			if err := t.sendPages(ctx); err != nil {
				return err
			}
			if t.subscriber.next.Load() <= state.position {
				ready = closedChannel
			} else {
				t.waitForNextSlot()
			}
		}
		select {
		case <-ready:
		case <-statusTimer.C:
		case relays := <-t.subscriber.redirect:
			return t.sendRedirect(relays)
		case <-t.feed.closed:
			return entry.Errorf(entry.CodeUnavailable, "this source stopped serving shard %s; use another", t.feed.shard)
		case <-ctx.Done():
			return nil
		}
	}
}

// waitForNextSlot paces a subscriber that has caught up, so that a feed's writes
// per second stay bounded however many subscribers it has. The slots are the same
// for all of them, so they share one page for each. A page on a quiet shard never waits.
func (t *tailStream) waitForNextSlot() {
	if interval := min(time.Duration(t.feed.subscriberCount.Load())*time.Second/maxWritesPerSecond, maxSlotInterval); interval >= minSlotInterval {
		now := time.Now()
		time.Sleep(now.Truncate(interval).Add(interval).Sub(now))
	}
}

var closedChannel = func() <-chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// checkCycle fails if the subscriber is a relay that feeds this source.
func (t *tailStream) checkCycle(state feedState) error {
	if relay := t.subscriber.relay; relay != nil && slices.Contains(state.upstreamPath, t.subscriber.offer.Id) {
		return entry.Errorf(entry.CodeRelayCycle, "relay %s is upstream of this source for shard %s; subscribe to a replica", relay.Address, t.feed.shard)
	}
	return nil
}

func (t *tailStream) sendStatus(ctx context.Context, state feedState) error {
	frame, err := transport.AppendFrame(nil, transport.FrameTailStatus, &api.TailStatus{Position: state.position, UpstreamPath: state.upstreamPath})
	if err != nil {
		return err
	}
	t.statusSentAt, t.sentPath = time.Now(), state.upstreamPath
	// A status precedes pages at least once per interval, so its deadline covers their writes too.
	if err := t.conn.SetWriteDeadline(t.statusSentAt.Add(writeTimeout)); err != nil {
		return err
	}
	return t.write(ctx, frame)
}

func (t *tailStream) sendPages(ctx context.Context) error {
	var err error
	if t.pages, err = t.feed.appendPages(ctx, t.pages[:0], t.subscriber.next.Load(), t.staleThrough); err != nil {
		return err
	}
	defer clear(t.pages)
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	*buffer = (*buffer)[:0]
	var frames []byte
	for _, page := range t.pages {
		getFrame := page.getFrame
		if t.compress {
			getFrame = page.getCompressedFrame
		}
		if frames, err = getFrame(); err != nil {
			return err
		}
		if len(t.pages) > 1 {
			*buffer = append(*buffer, frames...)
			frames = *buffer
		}
	}
	t.subscriber.next.Store(t.pages[len(t.pages)-1].last + 1)
	return t.write(ctx, frames)
}

// write checks the permission after the frames were chosen, so that no record
// that follows a revocation reaches the revoked key.
func (t *tailStream) write(ctx context.Context, frames []byte) error {
	if err := t.feed.options.Authorize(ctx, t.conn.Peer); err != nil {
		return err
	}
	t.subscriber.sentBytes.Add(uint64(len(frames)))
	t.server.sentBytes.Add(uint64(len(frames)))
	_, err := t.conn.Write(frames)
	return err
}

func (t *tailStream) sendRedirect(relays []*api.Relay) error {
	t.server.redirectCount.Add(1)
	return t.conn.WriteMessage(transport.FrameTailRedirect, &api.TailRedirect{Relays: relays})
}

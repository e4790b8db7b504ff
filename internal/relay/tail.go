package relay

import (
	"context"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// requestTimeout bounds the wait for a stream's TailRequest, and for a redirected subscriber to leave.
	requestTimeout = 20 * time.Second
	// maxRequestBytes limits a TailRequest.
	maxRequestBytes = 64 << 10
	// writeTimeout disconnects a subscriber that has stopped reading.
	writeTimeout = time.Minute
	// maxRelayLag is the number of records by which a relay may trail a new subscriber.
	maxRelayLag = 4 * catchUpLag
	// reportIntervalBytes makes a busy stream report about every 8 ms, and a quiet one hardly ever.
	reportIntervalBytes = 256 << 10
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
	if !feed.isReplica() && state.position > 0 && request.FromPosition > state.position+maxRelayLag {
		return entry.Errorf(entry.CodeRangeUnavailable, "this relay is at position %d of shard %s, far below %d; read from a replica", state.position, feed.shard, request.FromPosition)
	}
	subscriber := newSubscriber(request, conn)
	stream := tailStream{
		server: s, feed: feed, subscriber: subscriber, conn: conn,
		compress: request.Compress && !subscriber.isLocal, staleThrough: state.lastCached,
	}
	if err := stream.checkCycle(state); err != nil {
		return err
	}
	if request.IsStandby {
		return stream.serveStandby(ctx)
	}
	if relays := s.admitSubscriber(feed, subscriber, state); len(relays) > 0 {
		return stream.sendRedirect(relays)
	}
	defer s.removeSubscriber(feed, subscriber)
	feed.subscriberCount.Add(1)
	defer feed.subscriberCount.Add(-1)

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		s.receiveReports(conn, feed, subscriber)
		cancel()
	}()
	return stream.run(ctx)
}

// receiveReports returns when the subscriber disconnects or sends anything but a report.
func (s *Server) receiveReports(conn *transport.Conn, feed *Feed, reporter *subscriber) {
	var meter congestionMeter
	var report api.TailReport
	for conn.ReadMessage(transport.FrameTailReport, &report) == nil {
		reporter.descendantCount.Store(int64(min(report.DescendantCount, maxDescendantCount)))
		now, position := time.Now(), feed.getState().position
		lag := position - min(position, report.Position)
		if meter.isCongested(now, position, lag, report.WasBlocked || feed.isReplaying.Load()) {
			s.dropCongestedSubscriber(feed, reporter, now)
		}
	}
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
		if isSent, err := t.sendStatusIfDue(ctx, state); err != nil {
			return err
		} else if isSent {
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
				t.feed.waitForNextSlot()
			}
		}
		select {
		case <-ready:
		case <-statusTimer.C:
		case relays := <-t.subscriber.redirect:
			err := t.sendRedirect(relays)
			if err == nil {
				// Closing with a report unread would reset the connection, and discard the redirect.
				wait.Sleep(ctx, requestTimeout)
			}
			return err
		case <-t.subscriber.congested:
			// The subscriber may see a reset instead, which spares it the queued pages.
			return entry.Errorf(entry.CodeUnavailable, "the link from this source is too slow for shard %s; use another source", t.feed.shard)
		case <-t.feed.closed:
			return t.feed.newClosedError()
		case <-ctx.Done():
			return nil
		}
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

// sendStatusIfDue also ends a stream that has become a cycle.
func (t *tailStream) sendStatusIfDue(ctx context.Context, state feedState) (isSent bool, err error) {
	if err := t.checkCycle(state); err != nil {
		return false, err
	}
	if time.Since(t.statusSentAt) < transport.GetStatusInterval(t.feed.shard) && slices.Equal(t.sentPath, state.upstreamPath) {
		return false, nil
	}
	return true, t.sendStatus(ctx, state)
}

func (t *tailStream) sendStatus(ctx context.Context, state feedState) error {
	frame, err := transport.AppendFrame(nil, transport.FrameTailStatus, &api.TailStatus{
		Position: state.position, UpstreamPath: state.upstreamPath, ReportIntervalBytes: reportIntervalBytes, AdvisesStandby: t.subscriber.needsStandby.Load(),
	})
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

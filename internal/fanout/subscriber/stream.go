package subscriber

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

const (
	// statusIntervalsPerTimeout is the number of keepalives that a source may miss.
	statusIntervalsPerTimeout = 4
	// admissionTimeout bounds the wait for a stream's first frame, which follows the source's permission check.
	admissionTimeout = 2 * time.Second
)

// redirectError ends a stream whose source has named relays to use instead.
type redirectError struct{ relays []Source }

func (redirectError) Error() string { return "the source redirected the subscriber to relays" }

// pageStream is a connection that carries whole pages.
type pageStream struct {
	*Subscriber
	sender
	kind         sourceKind
	timeoutShift int
	isConnected  atomic.Bool
	// isBetweenFrames is set from the end of a frame until further bytes arrive.
	isBetweenFrames atomic.Bool

	conn *transport.Conn
	idle *idleTimeoutConn
	// framePosition is the position of the queue at the start of the current frame, of which frameBytes have arrived.
	framePosition uint64
	frameBytes    int
	// nextPosition is where the next page must start, or 0 once the source may skip pages.
	nextPosition atomic.Uint64
}

func getSilenceTimeout(statusInterval time.Duration, timeoutShift int) time.Duration {
	return statusIntervalsPerTimeout * min(max(statusInterval, transport.MinStatusInterval<<timeoutShift), transport.MaxStatusInterval)
}

func getDialTimeout(timeoutShift int) time.Duration { return 2 * getSilenceTimeout(0, timeoutShift) }

// readFrames dials source unless s.conn is set. It returns only with an error.
func (s *pageStream) readFrames(ctx context.Context, source Source, request *api.TailRequest) (err error) {
	request.FromPosition, request.ReceivesStripes = s.queue.getState().position+1, s.kind == replicaSource && s.stripes.isDelivering.Load()
	if !request.ReceivesStripes {
		s.nextPosition.Store(request.FromPosition)
	}
	if s.conn == nil {
		if s.conn, err = s.dialSource(ctx, source, getDialTimeout(s.timeoutShift)); err != nil {
			return err
		}
	}
	if err := s.sendRequest(ctx, s.conn, request); err != nil {
		return err
	}
	s.idle = &idleTimeoutConn{Conn: s.conn.Conn, timeout: max(getSilenceTimeout(0, s.timeoutShift), admissionTimeout)}
	s.conn.Conn = s.idle
	s.conn.ObserveReads(s.recordRead)
	s.isConnected.Store(true)
	s.options.Logger.Debug("connected to a source", "shard", s.options.Shard, "source", source.Name, "position", request.FromPosition-1)
	s.goroutines.Go(func() { s.fail(s.sendModes(ctx, request.ReceivesStripes)) })
	hasSpace := func() bool { return !s.queue.getState().isFull }
	return s.runReadLoop(s.conn, hasSpace, func(mayWait func() bool) (err error) {
		for err == nil && (!mayWait() || s.queue.hasSpace.WaitUntil(ctx, hasSpace)) {
			err = s.readFrame()
		}
		return err
	})
}

// sendModes tells the source each time that the stripes start or stop to deliver.
func (s *pageStream) sendModes(ctx context.Context, receivesStripes bool) error {
	for s.stripes.deliveryChanged.WaitUntil(ctx, func() bool { return s.stripes.isDelivering.Load() != receivesStripes }) {
		if s.kind != replicaSource {
			return errRestart
		}
		receivesStripes = !receivesStripes
		s.nextPosition.Store(0)
		if err := s.conn.WriteMessage(transport.FrameTailMode, &api.TailMode{FromPosition: s.queue.getState().position + 1, ReceivesStripes: receivesStripes}); err != nil {
			return err
		}
	}
	return nil
}

func (s *pageStream) recordRead(byteCount int) {
	s.isBetweenFrames.Store(false)
	s.frameBytes += byteCount
	s.progress.recordRead(s.framePosition, s.frameBytes)
}

func (s *pageStream) readFrame() error {
	s.framePosition, s.frameBytes = s.queue.getState().position, 0
	frameType, payload, err := s.conn.ReadFrame()
	if s.isBetweenFrames.Store(true); err != nil {
		return err
	}
	switch frameType {
	case transport.FramePage:
		return s.handlePage(payload)
	case transport.FrameTailStatus:
		var status api.TailStatus
		err := transport.DecodeFrame(payload, &status)
		if minPosition := s.options.MinSourcePosition; err == nil && status.Position < minPosition {
			return entry.Errorf(entry.CodePositionNotReached, "source %s is at position %d of shard %s, expected at least %d", s.name, status.Position, s.options.Shard, minPosition)
		}
		interval := time.Duration(status.IntervalMilliseconds) * time.Millisecond
		s.idle.timeout = getSilenceTimeout(interval, s.timeoutShift)
		s.stripes.announcePosition(status.Position)
		s.stripes.startDeliveryIfReady(interval > transport.MinStatusInterval)
		s.handleAdvice(status.AdvisesStripes)
		return err
	case transport.FrameTailRedirect:
		return s.handleRedirect(payload)
	}
	return transport.CheckFrameType(frameType, transport.FramePage)
}

func (s *pageStream) handlePage(payload []byte) error {
	page := new(api.Page)
	if err := transport.DecodeFrame(payload, page); err != nil {
		return err
	}
	expected := s.nextPosition.Load()
	if page.RecordCount == 0 || expected != 0 && page.FirstPosition != expected {
		return entry.Errorf(entry.CodeChainMismatch, "a page declares %d records from position %d; expected at least one from position %d", page.RecordCount, page.FirstPosition, expected)
	}
	if expected != 0 {
		s.nextPosition.CompareAndSwap(expected, transport.GetLastPosition(page)+1)
	}
	s.queue.addPage(Page{Page: page, sender: &s.sender})
	return nil
}

func (s *pageStream) handleAdvice(advisesStripes bool) {
	if advisesStripes && s.kind == replicaSource && !s.options.IsPinned {
		s.stripes.joinOnce.Do(func() { s.goroutines.Go(s.stripes.joinReplicas) })
	}
}

func (s *pageStream) handleRedirect(payload []byte) error {
	var message api.TailRedirect
	if err := transport.DecodeFrame(payload, &message); err != nil {
		return err
	}
	s.handleAdvice(message.AdvisesStripes)
	var redirect redirectError
	for _, relay := range message.Relays {
		if source, isValid := newRelaySource(relay); isValid && len(redirect.relays) < transport.MaxRedirectRelays {
			redirect.relays = append(redirect.relays, source)
		}
	}
	return redirect
}

// idleTimeoutConn fails a Read that receives nothing for timeout, however long a frame takes.
type idleTimeoutConn struct {
	net.Conn
	timeout time.Duration
}

// Read implements io.Reader.
func (c *idleTimeoutConn) Read(buffer []byte) (int, error) {
	// A pause of this process expires one deadline even though data has arrived, so it takes two.
	for range 2 {
		if err := c.SetReadDeadline(time.Now().Add(c.timeout / 2)); err != nil {
			return 0, err
		}
		count, err := c.Conn.Read(buffer)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		if count > 0 {
			return count, nil
		}
	}
	return 0, entry.Errorf(entry.CodeTimeout, "the source at %s sent nothing for %s", c.RemoteAddr(), c.timeout)
}

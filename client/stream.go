package client

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

const (
	// statusIntervalsPerTimeout is the number of keepalives that a source may miss.
	statusIntervalsPerTimeout = 4
	// maxQueuedBytes stops the receiver until the queued pages are taken. Pages that queue up are
	// verified as one batch, so a Consumer that falls behind becomes more efficient.
	maxQueuedBytes = 1 << 20
	// maxRedirectRelays bounds the relays that are taken from one redirect.
	maxRedirectRelays = 4
	// maxAwaitedRelays bounds the delay that a source gains by claiming to be deep in a tree.
	maxAwaitedRelays = 6
)

// tailStream is a connection to a source, with the goroutine that receives from it.
type tailStream struct {
	source source
	conn   *transport.Conn
	// stopClosing detaches the stream from the Consumer's context.
	stopClosing func() bool

	// sourcePosition is the last position that the source has said it can serve.
	sourcePosition atomic.Uint64
	// relayCount is the number of relays from a replica to the source, inclusive, as the source reports it.
	relayCount atomic.Int64

	mutex       sync.Mutex // guards the fields below
	changed     sync.Cond
	pages       []*api.Page
	queuedBytes int
	// err is why the stream ended. It follows the queued pages.
	err error
	// blockCount counts the times that the receiver waited for the Consumer.
	blockCount uint64
	// isAwaitingPages reports that the Consumer has handled all pages and waits for more.
	isAwaitingPages bool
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

func (c *Consumer) openStream(from source, request *api.TailRequest, silenceTimeout time.Duration) (*tailStream, error) {
	ctx, cancel := context.WithTimeout(c.ctx, 2*silenceTimeout)
	defer cancel()
	conn, err := transport.Dial(ctx, c.client.certificate, from.target, transport.ProtocolTail)
	if err != nil {
		return nil, err
	}
	// On loopback, compression costs more CPU than the copies that it saves.
	request.Compress = !conn.Peer.Address.IsLoopback()
	if err := conn.WriteMessage(transport.FrameTailRequest, request); err != nil {
		conn.Close()
		return nil, err
	}
	// The first frame can wait for the source's permission check.
	reader := &idleTimeoutConn{Conn: conn.Conn, timeout: max(silenceTimeout, confirmTimeout)}
	conn.Conn = reader
	stream := &tailStream{source: from, conn: conn}
	stream.changed.L = &stream.mutex
	stream.stopClosing = context.AfterFunc(c.ctx, func() { stream.fail(context.Cause(c.ctx)) })
	c.goroutines.Go(func() {
		receiver := frameReceiver{stream: stream, offer: c.options.RelayOffer}
		err := receiver.receiveFrame()
		for reader.timeout = silenceTimeout; err == nil; {
			err = receiver.receiveFrame()
		}
		stream.fail(err)
	})
	return stream, nil
}

// fail ends the stream with err, unless it has ended.
func (s *tailStream) fail(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		s.err = err
		s.conn.Close()
		s.changed.Broadcast()
	}
}

func (s *tailStream) close() {
	s.stopClosing()
	s.fail(net.ErrClosed)
}

// getLagTimeout returns how long the source may trail a replica. It grows with each relay above
// the Consumer, so that the subscriber just below a fault moves first, and its subtree stays.
func (s *tailStream) getLagTimeout() time.Duration {
	return lagTimeout * time.Duration(1+min(s.relayCount.Load(), maxAwaitedRelays))
}

// takePages waits for pages and returns all that are queued.
func (s *tailStream) takePages() ([]*api.Page, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.pages) == 0 {
		if s.err != nil {
			return nil, s.err
		}
		s.isAwaitingPages = true
		s.changed.Wait()
	}
	s.isAwaitingPages = false
	pages := s.pages
	s.pages, s.queuedBytes = nil, 0
	s.changed.Broadcast()
	return pages, nil
}

func (s *tailStream) addPage(page *api.Page, sizeBytes int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pages = append(s.pages, page)
	s.queuedBytes += sizeBytes
	s.changed.Broadcast()
	for s.queuedBytes >= maxQueuedBytes && s.err == nil {
		s.blockCount++
		s.changed.Wait()
	}
	return s.err
}

// getBackpressure returns how often the receiver has waited for the Consumer, and whether the
// Consumer has received pages to work on now.
func (s *tailStream) getBackpressure() (blockCount uint64, isBusy bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.blockCount, !s.isAwaitingPages || len(s.pages) > 0
}

// frameReceiver is the state of a stream's receiving goroutine.
type frameReceiver struct {
	stream       *tailStream
	offer        *RelayOffer
	hasStatus    bool
	upstreamPath []uint64

	// reportIntervalBytes is the source's choice; 0 asks for no reports.
	reportIntervalBytes, unreportedBytes int
	reportedBlockCount                   uint64
}

func (r *frameReceiver) receiveFrame() error {
	frameType, payload, err := r.stream.conn.ReadFrame()
	if err != nil {
		return err
	}
	switch frameType {
	case transport.FramePage:
		page := new(api.Page)
		if err := transport.DecodeFrame(payload, page); err != nil {
			return err
		}
		sizeBytes := transport.FrameHeaderBytes + len(payload)
		if err := r.stream.addPage(page, sizeBytes); err != nil {
			return err
		}
		if r.unreportedBytes += sizeBytes; r.reportIntervalBytes > 0 && r.unreportedBytes >= r.reportIntervalBytes {
			r.sendReport(page.GetFirstPosition() + uint64(page.GetRecordCount()) - 1)
		}
		return nil
	case transport.FrameTailStatus:
		return r.handleStatus(payload)
	case transport.FrameTailRedirect:
		return decodeRedirect(payload)
	}
	return entry.Errorf(entry.CodeMalformedFrame, "a tail stream has a frame of type %d", frameType)
}

func (r *frameReceiver) sendReport(position uint64) {
	blockCount, _ := r.stream.getBackpressure()
	report := &api.TailReport{Position: position, WasBlocked: blockCount != r.reportedBlockCount}
	if r.offer != nil && r.offer.CountDescendants != nil {
		report.DescendantCount = uint32(r.offer.CountDescendants())
	}
	r.unreportedBytes, r.reportedBlockCount = 0, blockCount
	// If the source has closed the stream, its last frames tell why.
	_, _ = r.stream.conn.TryWriteMessage(transport.FrameTailReport, report)
}

func (r *frameReceiver) handleStatus(payload []byte) error {
	var status api.TailStatus
	if err := transport.DecodeFrame(payload, &status); err != nil {
		return err
	}
	r.reportIntervalBytes = int(status.GetReportIntervalBytes())
	r.stream.relayCount.Store(int64(len(status.GetUpstreamPath())))
	if r.stream.sourcePosition.Store(status.GetPosition()); r.offer == nil {
		return nil
	}
	path := status.GetUpstreamPath()
	if slices.Contains(path, r.offer.ID) {
		return entry.Errorf(entry.CodeRelayCycle, "source %s receives its pages from this relay", r.stream.source.Name)
	}
	if (!r.hasStatus || !slices.Equal(path, r.upstreamPath)) && r.offer.OnUpstreamPath != nil {
		r.offer.OnUpstreamPath(path)
	}
	r.hasStatus, r.upstreamPath = true, path
	return nil
}

func decodeRedirect(payload []byte) error {
	var message api.TailRedirect
	if err := transport.DecodeFrame(payload, &message); err != nil {
		return err
	}
	var redirect redirectError
	for _, relay := range message.GetRelays() {
		if len(relay.GetPublicKey()) == len(entry.PublicKey{}) && len(redirect.relays) < maxRedirectRelays {
			redirect.relays = append(redirect.relays, newRelaySource(transport.Target{Address: relay.GetAddress(), PublicKey: entry.PublicKey(relay.GetPublicKey())}))
		}
	}
	return redirect
}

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
	// ctx ends with the stream.
	ctx    context.Context
	cancel context.CancelFunc

	// sourcePosition is the last position that the source has said it can serve.
	sourcePosition atomic.Uint64
	// relayCount is the number of relays from a replica to the source, inclusive, as the source reports it.
	relayCount atomic.Int64
	// advisesStandby is the source's latest advice, and onStandbyAdvice is called whenever that is true.
	advisesStandby  atomic.Bool
	onStandbyAdvice func()

	mutex       sync.Mutex // guards the fields below
	changed     sync.Cond
	pages       []receivedPage
	queuedBytes int
	// receivedPosition is the last one that a queued or taken page declares.
	receivedPosition uint64
	// standbyPosition is the last one that came from a standby. The source's pages may repeat those up to it.
	standbyPosition uint64
	standby         standbyLink
	// err is why the stream ended. It follows the queued pages.
	err error
	// blockCount counts the times that the receiver waited for the Consumer.
	blockCount uint64
	// isAwaitingPages reports that the Consumer has handled all pages and waits for more.
	isAwaitingPages bool
}

// receivedPage is a page that awaits verification.
type receivedPage struct {
	*api.Page
	sender    *source
	sizeBytes int
}

// idleTimeoutConn fails a Read that receives nothing for timeout, however long a frame takes.
type idleTimeoutConn struct {
	net.Conn
	// laterTimeout replaces timeout after the first data.
	timeout, laterTimeout time.Duration
}

// Read implements io.Reader.
func (c *idleTimeoutConn) Read(buffer []byte) (int, error) {
	// A pause of this process expires one deadline even though data has arrived, so it takes two.
	for range 2 {
		if err := c.SetReadDeadline(time.Now().Add(c.timeout / 2)); err != nil {
			return 0, err
		}
		count, err := c.Conn.Read(buffer)
		if count > 0 {
			c.timeout = c.laterTimeout
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		if count > 0 {
			return count, nil
		}
	}
	return 0, entry.Errorf(entry.CodeTimeout, "the source at %s sent nothing for %s", c.RemoteAddr(), c.timeout)
}

// dialSource sends request to a source. The connection's reads fail after silenceTimeout, which
// the first frame may exceed because it waits for the source's permission check.
func (c *Consumer) dialSource(ctx context.Context, from source, request *api.TailRequest, silenceTimeout time.Duration) (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*silenceTimeout)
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
	conn.Conn = &idleTimeoutConn{Conn: conn.Conn, timeout: max(silenceTimeout, confirmTimeout), laterTimeout: silenceTimeout}
	return conn, nil
}

// openStream connects to a source. It calls keepStandby on a new goroutine if the source advises a standby.
func (c *Consumer) openStream(from source, request *api.TailRequest, silenceTimeout time.Duration, keepStandby func(*tailStream)) (*tailStream, error) {
	conn, err := c.dialSource(c.ctx, from, request, silenceTimeout)
	if err != nil {
		return nil, err
	}
	stream := &tailStream{source: from, conn: conn, receivedPosition: request.GetFromPosition() - 1}
	stream.changed.L = &stream.mutex
	stream.ctx, stream.cancel = context.WithCancel(c.ctx)
	context.AfterFunc(stream.ctx, func() { stream.fail(context.Cause(stream.ctx)) })
	stream.onStandbyAdvice = sync.OnceFunc(func() { c.goroutines.Go(func() { keepStandby(stream) }) })
	c.goroutines.Go(func() {
		receiver := frameReceiver{stream: stream, offer: c.options.RelayOffer}
		var err error
		for err == nil {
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
		s.cancel()
		s.changed.Broadcast()
	}
}

// getLagTimeout returns how long the source may trail a replica. It grows with each relay above
// the Consumer, so that the subscriber just below a fault moves first, and its subtree stays.
func (s *tailStream) getLagTimeout() time.Duration {
	return lagTimeout * time.Duration(1+min(s.relayCount.Load(), maxAwaitedRelays))
}

// takePages waits for pages, and returns the queued ones up to the first from another sender.
// After the stream's last page it returns the error that ended it.
func (s *tailStream) takePages() (pages []*api.Page, sender source, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.pages) == 0 {
		if s.err != nil {
			return nil, s.source, s.err
		}
		s.isAwaitingPages = true
		s.changed.Wait()
	}
	s.isAwaitingPages = false
	first := s.pages[0].sender
	for _, queued := range s.pages {
		if queued.sender != first {
			break
		}
		pages, s.queuedBytes = append(pages, queued.Page), s.queuedBytes-queued.sizeBytes
	}
	s.pages = slices.Delete(s.pages, 0, len(pages))
	s.changed.Broadcast()
	return pages, *first, nil
}

// addPage queues the records of a page frame that the other of source and standby has not
// delivered, and waits while the queue is full. It returns the page's last position.
func (s *tailStream) addPage(payload []byte, sender *source) (lastPosition uint64, err error) {
	page := new(api.Page)
	if err := transport.DecodeFrame(payload, page); err != nil {
		return 0, err
	}
	lastPosition = page.GetFirstPosition() + uint64(page.GetRecordCount()) - 1
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isStandby := sender != &s.source
	if (isStandby || page.GetFirstPosition() <= s.standbyPosition) && !trimPage(page, s.receivedPosition) {
		return lastPosition, s.err
	}
	if s.receivedPosition = lastPosition; isStandby {
		s.standbyPosition = lastPosition
	}
	sizeBytes := transport.FrameHeaderBytes + len(payload)
	s.pages, s.queuedBytes = append(s.pages, receivedPage{page, sender, sizeBytes}), s.queuedBytes+sizeBytes
	s.changed.Broadcast()
	s.reportToStandbyLocked()
	for s.queuedBytes >= maxQueuedBytes && s.err == nil {
		s.blockCount++
		s.changed.Wait()
	}
	return lastPosition, s.err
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
		position, err := r.stream.addPage(payload, &r.stream.source)
		if r.unreportedBytes += len(payload); err == nil && r.reportIntervalBytes > 0 && r.unreportedBytes >= r.reportIntervalBytes {
			r.sendReport(position)
		}
		return err
	case transport.FrameTailStatus:
		return r.handleStatus(payload)
	case transport.FrameTailRedirect:
		return decodeRedirect(payload)
	}
	return newFrameTypeError(frameType)
}

func newFrameTypeError(frameType transport.FrameType) error {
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
	if r.stream.advisesStandby.Store(status.GetAdvisesStandby()); status.GetAdvisesStandby() {
		r.stream.onStandbyAdvice()
	}
	r.stream.relayCount.Store(int64(len(status.GetUpstreamPath())))
	if r.stream.sourcePosition.Store(status.GetPosition()); r.offer == nil {
		return nil
	}
	path := status.GetUpstreamPath()
	if slices.Contains(path, r.offer.ID) {
		return entry.Errorf(entry.CodeRelayCycle, "source %s receives its pages from this relay", r.stream.source.Name)
	}
	if (!r.hasStatus || !slices.Equal(path, r.upstreamPath)) && r.offer.OnUpstreamPath != nil {
		r.offer.OnUpstreamPath(path, r.stream.source.isRelay && transport.IsLocalPeer(r.stream.conn))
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

package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// standbyReportInterval is the least time between two reports to a standby.
	standbyReportInterval = 4 * time.Millisecond
	// The pause before a search for a standby doubles between these bounds while none lasts.
	minStandbyRetryDelay = 50 * time.Millisecond
	maxStandbyRetryDelay = 10 * time.Second
)

var errStandbyNotAdvised = errors.New("the source no longer advises a standby")

// standbyLink is the connection to a standby: a second relay, which sends the pages that the
// source delivers late. They are verified like the source's.
type standbyLink struct {
	// conn is nil while the stream has no standby.
	conn       *transport.Conn
	reportedAt time.Time
}

// standbyKeeper finds and reads the standbys of one stream.
type standbyKeeper struct {
	*Consumer
	// replicas ends with the leader, and rootName is the replica at the top of the stream's own tree.
	replicas       []node
	rootName       string
	request        *api.TailRequest
	silenceTimeout time.Duration
}

func (t *tailer) newStandbyKeeper(replicas []node, silenceTimeout time.Duration) *standbyKeeper {
	request := t.newTailRequest(source{})
	request.IsStandby = true
	return &standbyKeeper{Consumer: t.Consumer, replicas: moveToBack(replicas, t.leaderName), rootName: t.rootName, request: request, silenceTimeout: silenceTimeout}
}

// chooseRoot returns the replica in whose tree to search. The subscriber of a replica prefers another
// tree, which hides that replica's delays from its whole subtree. The others prefer their own, so
// that they do not all fetch the same late pages.
func (k *standbyKeeper) chooseRoot(stream *tailStream, attempt int) source {
	// Most failures are a leaf that is taken, so each replica gets several attempts.
	const attemptsPerRoot = 6
	roots := slices.Clone(k.replicas)
	if stream.source.isRelay {
		moveToFront(roots, k.rootName)
	} else {
		roots = moveToBack(roots, k.rootName)
	}
	return source{node: roots[attempt/attemptsPerRoot%len(roots)]}
}

// keepStandby returns when stream ends.
func (k *standbyKeeper) keepStandby(stream *tailStream) {
	for attempt := 0; k.options.Node == ""; {
		delay := min(minStandbyRetryDelay<<min(attempt/4, 16), maxStandbyRetryDelay)
		if !wait.Sleep(stream.ctx, delay+rand.N(delay)) {
			return
		}
		if !stream.advisesStandby.Load() {
			continue
		}
		startTime := time.Now()
		err := k.followRedirects(stream, k.chooseRoot(stream, attempt))
		k.client.cluster.logger.Debug("no standby", "shard", k.shard, "error", err)
		if attempt++; errors.Is(err, errStandbyNotAdvised) || time.Since(startTime) > maxStandbyRetryDelay {
			attempt = 0
		}
	}
}

// followRedirects reads the standby to which next leads, and returns why that ended.
func (k *standbyKeeper) followRedirects(stream *tailStream, next source) (err error) {
	for range maxRedirectCount {
		err = k.readStandby(stream, next)
		redirect, _ := errors.AsType[redirectError](err)
		index := slices.IndexFunc(redirect.relays, func(relay source) bool { return !slices.Contains(k.request.GetFailedRelays(), relay.Address) })
		if index < 0 {
			break
		}
		next = redirect.relays[index]
	}
	return err
}

func (k *standbyKeeper) readStandby(stream *tailStream, from source) error {
	k.request.FromPosition = stream.getReceivedPosition() + 1
	conn, err := k.dialSource(stream.ctx, from, k.request, k.silenceTimeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(stream.ctx, func() { conn.Close() })()
	defer stream.setStandby(nil)
	for stream.advisesStandby.Load() {
		frameType, payload, err := conn.ReadFrame()
		switch {
		case err != nil:
		case frameType == transport.FramePage:
			_, err = stream.addPage(payload, &from)
		case frameType == transport.FrameTailStatus:
			stream.setStandby(conn)
		case frameType == transport.FrameTailRedirect:
			err = decodeRedirect(payload)
		default:
			err = newFrameTypeError(frameType)
		}
		if err != nil {
			return err
		}
	}
	return errStandbyNotAdvised
}

func (s *tailStream) getReceivedPosition() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.receivedPosition
}

// setStandby directs the reports to conn, which may be nil, and sends one.
func (s *tailStream) setStandby(conn *transport.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.standby = standbyLink{conn: conn}
	s.reportToStandbyLocked()
}

func (s *tailStream) reportToStandbyLocked() {
	isBlocked := s.queuedBytes >= maxQueuedBytes
	if s.standby.conn == nil || (time.Since(s.standby.reportedAt) < standbyReportInterval && !isBlocked) {
		return
	}
	s.standby.reportedAt = time.Now()
	// The standby's reader notices a broken connection.
	_, _ = s.standby.conn.TryWriteMessage(transport.FrameTailReport, &api.TailReport{Position: s.receivedPosition, WasBlocked: isBlocked})
}

// trimPage removes the records up to position from page, and reports whether any remain. The head
// and its proof concern only the page's end, so they stay valid. A malformed page is left for
// verification to refuse.
func trimPage(page *api.Page, position uint64) bool {
	first := page.GetFirstPosition()
	if first > position {
		return true
	}
	removedCount := position - first + 1
	if removedCount >= uint64(page.GetRecordCount()) {
		return false
	}
	if rest, err := entry.SkipRecords(page.GetRecords(), int(removedCount)); err == nil {
		page.FirstPosition, page.RecordCount, page.Records = position+1, page.GetRecordCount()-uint32(removedCount), rest
	}
	return true
}

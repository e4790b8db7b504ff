package client

import (
	"context"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// A Writer looks for another replica if a ping has no answer within pingTimeout. The ping waits behind
	// the entries, which adds up to maxTransferDelay at transferBytesPerSecond.
	pingTimeout            = 200 * time.Millisecond
	maxTransferDelay       = 500 * time.Millisecond
	transferBytesPerSecond = 1 << 20
	// maxPingInterval bounds how late a waiting Writer learns that its replica is slow.
	maxPingInterval = 250 * time.Millisecond
	// failureTimeout is how long a Writer stays with a replica that fails every attempt.
	failureTimeout = 200 * time.Millisecond
	// resultTimeout is how long a receipt may take from a replica that does not report itself as slow.
	resultTimeout = 3 * time.Second
	// A latencyEstimate grows by at most one latencyGrowthRatio-th of the time that passes.
	latencyGrowthRatio = 8
)

// appendConnection is an append stream to any replica. It outlasts changes of the leader.
type appendConnection struct {
	*transport.Conn
	nodeName string
	shard    *sharedShard
	// state is what refreshState has fetched on the connection, or nil.
	state *writerState
	// verifier counts the goroutine that has set isVerifying.
	verifier sync.WaitGroup
	// proofs belongs to that goroutine.
	proofs transport.ProofHistory

	// The Writer's mutex guards the fields below.
	// responses, of responseBytes in total, wait to be verified. None is after a responseError.
	responses     [][]byte
	tracer        responseTracer
	responseBytes int
	responseError error
	isVerifying   bool
	// activityTime is the time of the last result, or of the first send since all attempts were answered.
	activityTime time.Time
	// pingTime is the time of the unanswered ping, and failureTime that of the first failed attempt
	// since the last saved one. Each is zero if there is none.
	pingTime, failureTime time.Time
	// pongTime is the time of the last answer to a ping.
	pongTime time.Time
	// pongs, if not nil, is notified of each such answer.
	pongs wait.Signal
	// isMoving is set while a successor is being opened or waits to take over.
	isMoving  bool
	successor *appendConnection
	// isSlow is that of the last response. A successor then takes over the attempts in flight too.
	isSlow bool
	stall  stallKind
	// cancelDial, if not nil, ends the search for the successor of a stalled connection.
	cancelDial context.CancelFunc
}

// stallKind is what a connection has failed to deliver in time.
type stallKind int

const (
	stallNone stallKind = iota
	stallPing
	stallResult
)

// latencyEstimate follows the latency of a Writer's receipts. It grows more slowly than the delay of a
// replica that falls behind, which therefore cannot extend its own timeouts.
type latencyEstimate struct {
	value      time.Duration
	sampleTime time.Time
}

func (e *latencyEstimate) addSample(latency time.Duration, now time.Time) {
	e.value, e.sampleTime = min(latency, e.value+now.Sub(e.sampleTime)/latencyGrowthRatio), now
}

// getOldestAttemptAge returns 0 if no attempt is in flight.
func (p *pipeline) getOldestAttemptAge(now time.Time) time.Duration {
	for _, pending := range p.numbered[:p.sendIndex] {
		if pending.isInFlight {
			return now.Sub(pending.sendTime)
		}
	}
	return 0
}

// waitUntilSent closes the connection if the write fails.
func (c *appendConnection) waitUntilSent() { _, _ = c.Write(nil) }

// replaceStalledConnection changes to another replica, unless the stalled connection answers first. An
// overloaded node is slow with both, so it loses no writer, and skips the handshakes that were cancelled.
func (s *sender) replaceStalledConnection() error {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	s.mutex.Lock()
	stalled := s.connection
	if !s.pipeline.isStalled {
		s.mutex.Unlock()
		return nil
	}
	stalled.cancelDial = cancel
	s.mutex.Unlock()
	successor, err := s.openConnection(ctx, nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
		if err == nil {
			successor.Close()
		}
	case err != nil:
		// No caller awaits these attempts, and the Writer cannot change its shard while they are in flight.
		if s.pipeline.isStalled && s.pipeline.hasAllNumberedResults() {
			stalled.Close()
		}
		return err
	case s.connection == nil:
		s.useConnection(successor)
	default:
		s.setSuccessor(stalled, successor)
	}
	return nil
}

// endStall follows an answer on a stalled connection. The caller holds the mutex.
func (w *Writer) endStall(connection *appendConnection) {
	if connection.stall = stallNone; connection.cancelDial != nil {
		connection.cancelDial()
	}
	if w.connection == connection {
		w.pipeline.isStalled = false
		w.startSender()
	}
}

// useConnection requires the mutex, and that no attempt is in flight.
func (w *Writer) useConnection(connection *appendConnection) {
	if w.connection != nil {
		w.connection.Close()
	}
	w.connection, w.selector.nodeName = connection, connection.nodeName
	w.pipeline.window.credit = initialCredit
	w.goroutines.Go(func() { w.receiveResponses(connection) })
}

// startMove opens a successor of connection to the replica that its node has proposed. The Writer
// appends through connection meanwhile, and stays if it cannot reach that replica. The caller holds the mutex.
func (w *Writer) startMove(connection *appendConnection, nodeName string) {
	connection.isMoving = true
	w.goroutines.Go(func() {
		successor, err := w.dialNamedReplica(nodeName)
		if err != nil {
			// A slow replica repeats its proposal in every response.
			wait.Sleep(w.ctx, connectTimeout)
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if err != nil {
			connection.isMoving = false
		} else {
			w.setSuccessor(connection, successor)
		}
	})
}

// setSuccessor makes successor take over once the attempts in flight have ended. The caller holds the mutex.
func (w *Writer) setSuccessor(connection, successor *appendConnection) {
	if w.connection != connection || connection.successor != nil {
		successor.Close()
		return
	}
	connection.successor, w.pipeline.isDraining = successor, true
	if w.pipeline.isStalled {
		w.pipeline.isStalled = false
		connection.Close()
	}
	w.finishMove()
}

func (w *Writer) dialNamedReplica(nodeName string) (*appendConnection, error) {
	ctx, cancel := context.WithTimeout(w.ctx, maxScaledTimeout)
	defer cancel()
	shard := w.getTarget()
	route, err := w.client.cluster.resolveForAppends(ctx, shard.name)
	if err != nil {
		return nil, err
	}
	for _, replica := range route.listReplicas() {
		if replica.Name == nodeName {
			conn, err := transport.Dial(ctx, w.client.certificate, replica.target, transport.ProtocolAppend)
			return &appendConnection{Conn: conn, nodeName: nodeName, shard: shard}, err
		}
	}
	return nil, entry.Errorf(entry.CodeNotFound, "node %.80q is not a replica of shard %s", nodeName, route.shard)
}

// finishMove changes to the successor, if there is one and no attempt is in flight. Closing a slow connection
// ends its attempts as unknown, so the same bytes go to the successor. The caller holds the mutex.
func (w *Writer) finishMove() {
	switch {
	case !w.pipeline.isDraining:
	case w.pipeline.inFlightCount > 0 && w.connection.isSlow:
		w.connection.Close()
	case w.pipeline.inFlightCount == 0:
		w.pipeline.isDraining = false
		w.useConnection(w.connection.successor)
		w.startSender()
	}
}

// markStalled makes the sender look for another replica. The caller holds the mutex.
func (w *Writer) markStalled(connection *appendConnection, kind stallKind, now time.Time) {
	// A sender that is blocked in a write cannot dial.
	if w.isSending || connection.successor != nil {
		connection.Close()
		return
	}
	connection.stall, w.pipeline.isStalled = kind, true
	w.pipeline.lastFailure = entry.Errorf(entry.CodeUnavailable, "node %s has not answered an entry for %s", connection.nodeName, w.pipeline.getOldestAttemptAge(now).Round(time.Millisecond))
	w.selector.reportStreamFailure(connection.nodeName, now)
}

// scaleTimeout lengthens timeout for the Writer's latency and its recent changes of replica. The caller holds the mutex.
func (w *Writer) scaleTimeout(timeout time.Duration, now time.Time) time.Duration {
	return w.selector.scaleTimeout(max(timeout, 2*w.typicalLatency.value), now)
}

// checkConnection pings a silent replica, and leaves one that has failed. One that answers pings is
// kept while its shard elects a leader. The caller holds the mutex.
func (w *Writer) checkConnection(now time.Time) {
	connection := w.connection
	if connection == nil || connection.stall != stallNone {
		return
	}
	hasExpired := func(startTime time.Time, timeout time.Duration) bool {
		return !startTime.IsZero() && now.Sub(startTime) >= w.scaleTimeout(timeout, now)
	}
	transferDelay := min(time.Duration(w.pendingBytes)*time.Second/transferBytesPerSecond, maxTransferDelay).Truncate(stallTimeout)
	isWaiting := w.pipeline.inFlightCount > 0 && !connection.isVerifying
	switch silence := now.Sub(connection.activityTime); {
	case hasExpired(connection.failureTime, failureTimeout) && w.pipeline.inFlightCount == 0:
		connection.Close()
	case isWaiting && w.pipeline.getOldestAttemptAge(now) >= w.scaleTimeout(resultTimeout, now):
		w.markStalled(connection, stallResult, now)
	case isWaiting && hasExpired(connection.pingTime, pingTimeout+transferDelay):
		w.markStalled(connection, stallPing, now)
	case isWaiting && connection.pingTime.IsZero() && silence >= stallTimeout/2 && now.Sub(connection.pongTime) >= min(silence/2, maxPingInterval):
		connection.pingTime = now
		go connection.sendPing() //nolint:errcheck // The receiver reports the closed connection.
	}
}

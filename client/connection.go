package client

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

const (
	// silenceTimeout is the time without a response after which a Writer reconnects to a leader
	// that has no successor.
	silenceTimeout = 4 * time.Second
	// gatewayTimeout is the least time without an answer of the leader after which a Writer leaves a gateway.
	gatewayTimeout = 500 * time.Millisecond
	// maxHandoverSilence is below the time in which replicas replace a silent leader. A former leader
	// that has responded since is therefore still running.
	maxHandoverSilence = 250 * time.Millisecond
)

// appendConnection is an append stream to the leader, or to a gateway: a follower that forwards to it.
type appendConnection struct {
	*transport.Conn
	// node is the other end.
	node node

	// The Writer's mutex guards the fields below.
	leader *leader
	// stopWatching cancels the reaction to the replacement of leader. It is nil once the stream has ended.
	stopWatching func() bool
	// activityTime is responseTime, or the time of the first send since all attempts were answered.
	responseTime, activityTime time.Time
	// failureTime is when the node began to answer that it reaches no leader, or zero.
	failureTime time.Time
}

func (c *appendConnection) isForwarded() bool { return c.node.target != c.leader.node.target }

// waitUntilSent closes the connection if the write fails.
func (c *appendConnection) waitUntilSent() { _, _ = c.Write(nil) }

func (s *sender) connect() (err error) {
	if s.leader, err = s.leaders.getLeader(s.ctx); err != nil {
		return err
	}
	connection, timeout := &appendConnection{leader: s.leader, node: s.leader.node}, s.options.Timeout
	s.mutex.Lock()
	// A named node gets one connection, so any failure leads back to the leader.
	if named, found := s.leaders.findNode(s.pipeline.nextNodeName); found && named.target != connection.node.target {
		connection.node, timeout = named, min(timeout, gatewayTimeout)
	}
	s.pipeline.nextNodeName = ""
	s.mutex.Unlock()
	ctx, cancel := joinContexts(s.ctx, s.leader.ctx, time.Now().Add(timeout))
	defer cancel()
	if connection.Conn, err = transport.Dial(ctx, s.client.certificate, connection.node.target, transport.ProtocolAppend); err != nil {
		if connection.isForwarded() {
			return nil
		}
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connection = connection
	s.watchLeader(connection)
	s.goroutines.Go(func() { s.receiveResponses(connection) })
	return nil
}

// watchLeader closes connection when the leader is replaced, unless its node can serve as a gateway.
// If thousands of Writers reconnected at once, their handshakes would overload the new leader; the
// node moves them gradually instead. The caller holds the mutex.
func (w *Writer) watchLeader(connection *appendConnection) {
	connection.stopWatching = context.AfterFunc(connection.leader.ctx, func() {
		successor, now := w.leaders.getCurrentLeader(), time.Now()
		w.mutex.Lock()
		defer w.mutex.Unlock()
		isRunning := now.Sub(connection.responseTime) < maxHandoverSilence &&
			(w.pipeline.inFlightCount == 0 || now.Sub(connection.activityTime) < stallTimeout) &&
			(w.pipeline.lastFailure == nil || w.pipeline.lastFailure.Code != entry.CodeNoQuorum)
		if connection.stopWatching == nil || successor == connection.leader || !isRunning && !connection.isForwarded() {
			connection.Close()
			return
		}
		connection.leader = successor
		w.watchLeader(connection)
	})
}

// closeStalledConnection closes a connection through which no entry reaches a leader. The caller
// holds the mutex.
func (w *Writer) closeStalledConnection(now time.Time) {
	connection := w.connection
	if connection == nil {
		return
	}
	timeout := silenceTimeout
	if connection.isForwarded() {
		timeout = min(max(gatewayTimeout, 2*w.pipeline.window.latency), silenceTimeout)
	}
	isSilent := w.pipeline.inFlightCount > 0 && now.Sub(connection.activityTime) >= timeout
	isFailing := connection.isForwarded() && !connection.failureTime.IsZero() && now.Sub(connection.failureTime) >= gatewayTimeout/2
	if isSilent || isFailing {
		connection.Close()
	}
}

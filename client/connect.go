package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// connectionPreparer makes the first calls on a new connection. Its calls may overlap, and outlast openConnection.
type connectionPreparer func(context.Context, *appendConnection) error

// connect replaces the connection by a new one, after prepare, if set, has succeeded on it.
func (s *sender) connect(prepare connectionPreparer) (*appendConnection, error) {
	connection, err := s.openConnection(s.ctx, prepare)
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.useConnection(connection)
	}
	return connection, err
}

// openConnection returns a connection to the first replica that is ready. It adds a replica after each failure
// or retry.HedgeDelay, and keeps waiting for the earlier ones: a new attempt would lose its place in a node's
// queue of handshakes, whereas an abandoned one costs the node nothing. Meanwhile it redials the replicas
// that have failed, because one may return long before a silent one times out.
func (s *sender) openConnection(parent context.Context, prepare connectionPreparer) (*appendConnection, error) {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	shard := s.getTarget()
	isFirstWriter := !shard.hasWriter.Swap(true)
	var early *earlyStream
	if isFirstWriter {
		early = s.client.startEarlyStream(ctx, shard.name.GetCountry())
	}
	replicas, failed, lastTimeout, err := s.listCandidates(isFirstWriter, early)
	if err != nil {
		return nil, err
	}
	if prepare != nil {
		lastTimeout += resultTimeout
	}
	timer := time.AfterFunc(maxScaledTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	// The attempt ends once the only candidate that has not failed has had lastTimeout.
	pending := slices.Clone(replicas)
	if len(pending) == 1 {
		timer.Reset(lastTimeout)
	}
	replicas = append(replicas, failed...)
	var chosen atomic.Pointer[appendConnection]
	var failure *entry.Error
	for answer := range retry.Hedge(ctx, len(replicas), 1, func(ctx context.Context, index int, send func(*appendConnection, error)) {
		conn, err := early.takeOrDial(ctx, s.client, replicas[index])
		if err != nil {
			send(nil, err)
		}
		for err != nil {
			if !wait.Sleep(ctx, connectTimeout+rand.N(connectTimeout/2)) {
				return
			}
			conn, err = transport.Dial(ctx, s.client.certificate, replicas[index].target, transport.ProtocolAppend)
		}
		connection := &appendConnection{Conn: conn, nodeName: replicas[index].Name, shard: shard}
		if prepare != nil {
			err = prepare(ctx, connection)
		}
		if send(connection, err); err == nil {
			<-ctx.Done()
		}
		if chosen.Load() != connection {
			conn.Close()
		}
	}) {
		if answer.Err == nil {
			chosen.Store(answer.Value)
			return answer.Value, nil
		}
		if ctx.Err() != nil {
			break
		}
		latest := retry.ConvertError(answer.Err)
		// A majority confirms that a port is pending, so that is no failure of this replica.
		if !retry.IsRetriable(latest.Code) || latest.Code == entry.CodePortPending {
			return nil, latest
		}
		failure = retry.SelectFailure(failure, latest)
		index := slices.IndexFunc(pending, func(other node) bool { return other.Name == replicas[answer.ServerIndex].Name })
		if index < 0 {
			continue
		}
		s.reportFailures(pending[index])
		if pending = slices.Delete(pending, index, index+1); len(pending) == 0 {
			return nil, failure
		} else if len(pending) == 1 {
			timer.Reset(lastTimeout)
		}
	}
	if parent.Err() == nil {
		s.reportFailures(pending...)
	}
	return nil, retry.SelectFailure(failure, retry.ConvertError(context.Cause(ctx)))
}

func (s *sender) reportFailures(replicas ...node) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, replica := range replicas {
		s.selector.reportFailure(replica.Name, time.Now())
	}
}

// listCandidates returns the replicas to try, in order, and the time allowed for connecting to the last.
// failed holds the other replicas, except that of a stalled connection.
func (s *sender) listCandidates(isFirstWriter bool, early *earlyStream) (candidates, failed []node, _ time.Duration, _ error) {
	route, err := s.resolveRoute()
	if s.hasRoute = err == nil; err != nil {
		return nil, nil, 0, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	replicas := route.listReplicas()
	// Further Writers spread over the replicas.
	if isFirstWriter {
		s.selector.nodeName = s.client.findResponsiveNode(route.shard)
	}
	if index := slices.IndexFunc(replicas, early.isOpenTo); index >= 0 {
		s.selector.nodeName = replicas[index].Name
	}
	candidates = s.selector.listCandidates(replicas)
	for _, replica := range replicas {
		isCandidate := slices.ContainsFunc(candidates, func(other node) bool { return other.Name == replica.Name })
		if !isCandidate && (s.connection == nil || s.connection.nodeName != replica.Name) {
			failed = append(failed, replica)
		}
	}
	return candidates, failed, s.selector.scaleTimeout(connectTimeout, time.Now()), nil
}

// resolveRoute checks the registry after each round of failures on all replicas, because the shard may have moved.
func (s *sender) resolveRoute() (route, error) {
	cluster := s.client.cluster
	known, err := cluster.resolveForAppends(s.ctx, s.getTarget().name)
	s.mutex.Lock()
	failureCount := s.selector.failureCount
	s.mutex.Unlock()
	if err != nil || failureCount < s.checkedFailureCount+len(known.listReplicas()) {
		// The selector forgets old failures.
		s.checkedFailureCount = min(s.checkedFailureCount, failureCount)
		return known, err
	}
	s.checkedFailureCount = failureCount
	cluster.checkRegistry(s.ctx, s.shard.GetCountry())
	return cluster.resolveForAppends(s.ctx, s.getTarget().name)
}

// earlyStream is an append stream whose handshake overlaps the first fetch of the registry. Nothing is
// sent on it before the registry has authenticated its server. A nil *earlyStream is one that failed.
type earlyStream struct {
	address string
	// opened delivers the stream, if there is one, and is then closed.
	opened chan *transport.Conn
	isOpen atomic.Bool
}

// startEarlyStream dials a seed if the Client lacks the country's registry. A stream that nobody takes ends with ctx.
func (c *Client) startEarlyStream(ctx context.Context, code string) *earlyStream {
	country := c.cluster.countries[code]
	if country == nil || len(country.seeds) == 0 || country.current.Load() != nil {
		return nil
	}
	seed := country.seeds[rand.IntN(len(country.seeds))]
	early := &earlyStream{address: seed.Address, opened: make(chan *transport.Conn)}
	go func() {
		defer close(early.opened)
		conn, err := transport.Dial(ctx, c.certificate, seed.target, transport.ProtocolAppend)
		if err != nil {
			return
		}
		early.isOpen.Store(true)
		select {
		case early.opened <- conn:
		case <-ctx.Done():
			conn.Close()
		}
	}()
	return early
}

func (e *earlyStream) isOpenTo(replica node) bool {
	return e != nil && e.address == replica.Address && e.isOpen.Load()
}

// takeOrDial returns an authenticated append stream to replica.
func (e *earlyStream) takeOrDial(ctx context.Context, c *Client, replica node) (*transport.Conn, error) {
	if e != nil && e.address == replica.Address {
		if conn := <-e.opened; conn != nil && replica.target.VerifyPeer(conn.Peer) == nil {
			return conn, nil
		} else if conn != nil {
			conn.Close()
		}
	}
	return transport.Dial(ctx, c.certificate, replica.target, transport.ProtocolAppend)
}

package subscriber

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// maxRedirectCount is the number of redirects and failed relays without a page after which a
	// Subscriber insists on a replica.
	maxRedirectCount = 16
	// maxFailedRelays bounds the relays that a Subscriber remembers as failed.
	maxFailedRelays = 32
	// maxTimeoutShift bounds the doubling of the silence timeout, which follows each timeout of a replica.
	maxTimeoutShift = 4
	// failureMemory is how long a failure counts towards a backoff.
	failureMemory = 10 * time.Second
)

var (
	errRestart  = errors.New("the stream must start again, without a fault of its source")
	errRejected = errors.New("a page of the stream was rejected")
)

// sourceKind tells why a source was chosen.
type sourceKind int

const (
	replicaSource sourceKind = iota
	configuredRelay
	// A redirectedRelay is used only until the Subscriber has caught up.
	redirectedRelay
)

// sourceSelector is the goroutine that keeps a stream of pages open. It owns its fields.
type sourceSelector struct {
	*Subscriber
	// relays are tried before any replica, the preferred one first.
	relays       []Source
	relayKind    sourceKind
	failedRelays []string
	// unreachableRelays are those to which no connection succeeded since the last request to a replica.
	unreachableRelays []*api.Relay
	// failureTimes holds when each replica last failed. The one that failed longest ago is next.
	failureTimes map[string]time.Time
	attempts
}

// attempts counts what has happened since the last verified page.
type attempts struct {
	refusingReplicas            []string
	redirectCount, timeoutCount int
	backoff                     retry.Backoff
}

func (s *sourceSelector) readSources() {
	s.relays, s.relayKind, s.failureTimes = s.options.Relays, configuredRelay, map[string]time.Time{}
	for s.ctx.Err() == nil {
		replicas, err := s.options.ListReplicas(s.ctx)
		if err != nil {
			s.cancel(err)
			return
		}
		source, kind, conn := s.chooseSource(replicas)
		startTime, startPosition := time.Now(), s.verifiedPosition.Load()
		err = s.readSource(source, kind, conn)
		if s.verifiedPosition.Load() > startPosition || time.Since(startTime) > failureMemory {
			s.attempts, s.relays = attempts{}, nil
		}
		if time.Since(startTime) > failureMemory {
			s.failedRelays = nil
		}
		if redirect, ok := errors.AsType[redirectError](err); ok && s.redirectCount < maxRedirectCount {
			s.relays = slices.DeleteFunc(redirect.relays, func(relay Source) bool { return slices.Contains(s.failedRelays, relay.Name) })
			if kind == replicaSource {
				s.relayKind = redirectedRelay
			}
			s.redirectCount++
		} else if s.ctx.Err() == nil && !errors.Is(err, errRestart) {
			s.handleFailure(source, kind, err, len(replicas))
		}
	}
}

// chooseSource returns the best relay that accepts a connection, with that connection, or else a replica and nil.
func (s *sourceSelector) chooseSource(replicas []Source) (Source, sourceKind, *transport.Conn) {
	var chosen dialResult
	results := s.dialRelays(s.relays, getDialTimeout(s.getTimeoutShift()))
	s.relays = nil
	for _, result := range results {
		switch {
		case result.err != nil:
			s.unreachableRelays = append(s.unreachableRelays, result.source.describeRelay())
			s.handleFailure(result.source, s.relayKind, result.err, len(replicas))
		case chosen.conn == nil:
			chosen = result
		default:
			result.conn.Close()
			s.relays = append(s.relays, result.source)
		}
	}
	if chosen.conn != nil {
		return chosen.source, s.relayKind, chosen.conn
	}
	return slices.MinFunc(replicas, func(a, b Source) int { return s.failureTimes[a.Name].Compare(s.failureTimes[b.Name]) }), replicaSource, nil
}

func (s *sourceSelector) getTimeoutShift() int { return min(s.timeoutCount, maxTimeoutShift) }

// readSource queues the pages of one connection, and returns why it ended. conn may be nil.
func (s *sourceSelector) readSource(source Source, kind sourceKind, conn *transport.Conn) error {
	ctx, cancel := context.WithCancelCause(s.ctx)
	stream := &pageStream{Subscriber: s.Subscriber, sender: sender{source.Name, cancel}, kind: kind, timeoutShift: s.getTimeoutShift(), conn: conn}
	// Publishing the stream before it reads the queue's position lets RejectPage restart it.
	s.stream.Store(stream)
	defer s.stream.Store(nil)
	s.lag.changed.Fire()
	request := &api.TailRequest{RelayOffer: s.options.Offer, FailedRelays: s.failedRelays, UnreachableRelays: s.unreachableRelays}
	if kind == replicaSource {
		request.RefuseRedirect, s.unreachableRelays = s.options.IsPinned || s.redirectCount >= maxRedirectCount-1, nil
	}
	cancel(stream.readFrames(ctx, source, request))
	return context.Cause(ctx)
}

func (s *sourceSelector) handleFailure(source Source, kind sourceKind, err error, replicaCount int) {
	failure := retry.ConvertError(err)
	if !errors.Is(err, errRejected) {
		s.reportFailure(source.Name, failure)
	}
	if kind != replicaSource {
		s.failedRelays = append(s.failedRelays[max(0, len(s.failedRelays)+1-maxFailedRelays):], source.Name)
		s.redirectCount++
		return
	}
	switch failure.Code {
	case entry.CodeTimeout:
		s.timeoutCount++
	case entry.CodePermissionDenied, entry.CodeUnauthenticated, entry.CodeNetworkNotAllowed, entry.CodeWrongCountry:
		if !slices.Contains(s.refusingReplicas, source.Name) {
			s.refusingReplicas = append(s.refusingReplicas, source.Name)
		}
		if len(s.refusingReplicas) > replicaCount/2 {
			s.cancel(failure)
		}
	}
	// A replica that fails for the first time in a while is replaced without a delay.
	if time.Since(s.failureTimes[source.Name]) < failureMemory {
		wait.Sleep(s.ctx, s.backoff.GetNextDelay(failure))
	}
	s.failureTimes[source.Name] = time.Now()
}

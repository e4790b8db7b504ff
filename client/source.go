package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// maxRedirectCount is the number of redirects and failed relays without a page after which a
	// Consumer insists on a replica.
	maxRedirectCount = 16
	// maxFailedRelays bounds the relays that a Consumer remembers as failed.
	maxFailedRelays = 32
	// maxTimeoutShift bounds the doubling of the silence timeout on a slow network or machine.
	maxTimeoutShift = 4
	// A source may end a stream whose link is slow after minStreamDuration. That doubles, up to
	// maxMoveShift times, with each stream in a row that lasted less than stableStreamDuration,
	// because moving does not help if the Consumer's own link is the slow one.
	minStreamDuration    = 250 * time.Millisecond
	maxMoveShift         = 7
	stableStreamDuration = time.Minute
	// leaderLookupTimeout bounds the call that lets a new Consumer prefer followers.
	leaderLookupTimeout = 200 * time.Millisecond
)

// source is a replica or a relay. A relay's Name is its address.
type source struct {
	node
	isRelay bool
}

func newRelaySource(target transport.Target) source {
	return source{node: node{Node: entry.Node{Name: target.Address, Address: target.Address}, target: target}, isRelay: true}
}

// redirectError ends a stream whose source has named relays to use instead.
type redirectError struct{ relays []source }

func (redirectError) Error() string { return "the source redirected the subscriber to relays" }

// tailer is the goroutine of a Consumer that chooses sources and verifies their pages. It owns its
// fields.
type tailer struct {
	*Consumer
	// chain ends with the last record that was sent to batches.
	chain verifier.Chain
	stubs *stubChecker

	// relays are tried before any replica, in order.
	relays       []source
	failedRelays []string
	// failureTimes holds when each replica last failed. The one that failed longest ago is next.
	failureTimes map[string]time.Time
	// rootName is the replica that was asked last, and so the root of the Consumer's tree.
	leaderName, rootName string
	backlog              backlogMeter
	// moveCount counts the streams in a row that delivered pages and ended within stableStreamDuration.
	moveCount int
	// nextName, if set, is a replica that is known to be better than the last source.
	nextName string

	// These fields count since the last verified page.
	refusals      map[string]bool
	redirectCount int
	silenceCount  int
	backoff       backoff
}

func (t *tailer) run() {
	t.failureTimes, t.refusals = map[string]time.Time{}, map[string]bool{}
	if t.options.Node == "" {
		t.leaderName = t.findLeaderName()
		for _, address := range t.options.Relays {
			// Pages are verified and a request holds no record, so the relay needs no authentication.
			t.relays = append(t.relays, newRelaySource(transport.Target{Address: address, Unauthenticated: true}))
		}
	}
	for t.ctx.Err() == nil {
		replicas, err := t.listReplicas()
		if err != nil {
			t.cancel(err)
			return
		}
		next, startTime := source{node: replicas[0]}, time.Now()
		if len(t.relays) > 0 {
			next, t.relays = t.relays[0], t.relays[1:]
		}
		startPosition := t.chain.GetPosition()
		if !next.isRelay {
			t.rootName = next.Name
		}
		failed, err := t.consumeSource(next, replicas)
		if time.Since(startTime) > stableStreamDuration {
			t.moveCount = 0
		} else if t.chain.GetPosition() > startPosition {
			t.moveCount++
		}
		if time.Since(startTime) > t.client.cluster.timeout {
			t.resetFailureCounts()
		}
		lag, _ := errors.AsType[lagError](err)
		t.nextName = lag.nodeName
		if redirect, ok := errors.AsType[redirectError](err); ok && t.redirectCount < maxRedirectCount {
			t.relays = redirect.relays
			t.redirectCount++
		} else if t.ctx.Err() == nil {
			t.handleSourceFailure(failed, convertError(err), len(replicas))
		}
	}
}

// findLeaderName returns the leader's name if it is known or quickly found, and otherwise "".
func (t *tailer) findLeaderName() string {
	tracker := &t.client.cluster.getShard(t.shard).leaders
	if tracker.getCurrentLeader() == nil {
		ctx, cancel := context.WithTimeout(t.ctx, leaderLookupTimeout)
		defer cancel()
		response, err := CallReplicas(ctx, t.client, t.shard, func(ctx context.Context, endpoint Endpoint) (*connect.Response[api.GetLeaderResponse], error) {
			return endpoint.newAppendService().GetLeader(ctx, connect.NewRequest(&api.GetLeaderRequest{Shard: string(t.shard)}))
		})
		if err == nil {
			tracker.observeHint(response.Msg.GetLeader())
		}
	}
	if current := tracker.getCurrentLeader(); current != nil {
		return current.node.Name
	}
	return ""
}

// listReplicas returns the eligible replicas, the best first.
func (t *tailer) listReplicas() ([]node, error) {
	route, err := t.client.cluster.resolveShard(t.ctx, t.shard)
	if err != nil {
		return nil, err
	}
	replicas := shuffleNodes(route.listReplicas())
	if t.options.RelayOffer != nil {
		// The relays of one machine ask the same replica, which lets them share one stream.
		slices.SortFunc(replicas, func(a, b node) int { return bytes.Compare(t.rankReplica(a), t.rankReplica(b)) })
	}
	if name := t.options.Node; name != "" {
		if replicas = slices.DeleteFunc(replicas, func(replica node) bool { return replica.Name != name }); len(replicas) == 0 {
			return nil, entry.Errorf(entry.CodeNotFound, "node %s is no longer a replica of shard %s", name, t.shard)
		}
	}
	replicas = moveToBack(replicas, t.leaderName)
	slices.SortStableFunc(replicas, func(a, b node) int { return t.failureTimes[a.Name].Compare(t.failureTimes[b.Name]) })
	moveToFront(replicas, t.nextName)
	return replicas, nil
}

// moveToBack returns nodes, or a copy in which the named one is the last.
func moveToBack(nodes []node, name string) []node {
	if index := slices.IndexFunc(nodes, func(candidate node) bool { return candidate.Name == name }); index >= 0 {
		return slices.Concat(nodes[:index], nodes[index+1:], nodes[index:index+1])
	}
	return nodes
}

// rankReplica is a rendezvous hash of replica for this machine and shard.
func (t *tailer) rankReplica(replica node) []byte {
	// Machines without a name all prefer one replica, which then redirects more of them.
	hostName, _ := os.Hostname()
	rank := sha256.Sum256(fmt.Appendf(nil, "%s %s %s", hostName, t.shard, replica.Name))
	return rank[:]
}

func containsNode(nodes []node, name string) bool {
	return slices.ContainsFunc(nodes, func(candidate node) bool { return candidate.Name == name })
}

func (t *tailer) handleSourceFailure(failed source, failure *entry.Error, replicaCount int) {
	if failure.Code.IsIntegrityFailure() {
		t.raiseAlarm(failed.Name, failure)
	} else {
		t.client.cluster.logger.Debug("changing source", "shard", t.shard, "source", failed.Name, "error", failure)
	}
	if previous := t.lastFailure.Load(); previous == nil || rankFailure(failure) >= rankFailure(previous) {
		t.lastFailure.Store(failure)
	}
	if failure.Code == entry.CodeTimeout {
		t.silenceCount++
		// Another silent replica would cost another timeout, so one that has answered a call is next.
		if name := t.client.endpoints.getPreferredNode(t.shard); t.failureTimes[name].IsZero() && name != failed.Name {
			t.nextName = name
		}
	}
	if failed.isRelay {
		t.failedRelays = append(t.failedRelays[max(0, len(t.failedRelays)+1-maxFailedRelays):], failed.Address)
		t.redirectCount++
		return
	}
	switch failure.Code {
	case entry.CodePermissionDenied, entry.CodeUnauthenticated, entry.CodeNetworkNotAllowed, entry.CodeWrongCountry:
		if t.refusals[failed.Name] = true; len(t.refusals) > replicaCount/2 {
			t.cancel(failure)
		}
	}
	// A replica that fails for the first time in a while is replaced without a delay.
	if time.Since(t.failureTimes[failed.Name]) < t.client.cluster.timeout {
		wait.Sleep(t.ctx, t.backoff.getNextDelay(failure))
	}
	t.failureTimes[failed.Name] = time.Now()
}

func (t *tailer) resetFailureCounts() {
	t.redirectCount, t.silenceCount, t.relays = 0, 0, nil
	t.backoff.reset()
	clear(t.refusals)
	t.lastFailure.Store(nil)
}

func (t *tailer) newTailRequest(from source) *api.TailRequest {
	request := &api.TailRequest{
		Shard: string(t.shard), FromPosition: t.chain.GetPosition() + 1, FailedRelays: t.failedRelays,
		RefuseRedirect:          t.options.Node != "" || (t.redirectCount >= maxRedirectCount-1 && !from.isRelay),
		MinDurationMilliseconds: uint32(minStreamDuration.Milliseconds() << min(t.moveCount, maxMoveShift)),
	}
	if offer := t.options.RelayOffer; offer != nil {
		request.RelayOffer = &api.RelayOffer{Port: uint32(offer.Port), RetentionBytes: offer.RetentionBytes, Id: offer.ID}
	}
	return request
}

// consumeSource verifies and forwards the pages of one connection, and returns why it ended.
// The source at fault is from, or its standby.
func (t *tailer) consumeSource(from source, replicas []node) (source, error) {
	silenceTimeout := statusIntervalsPerTimeout * transport.GetStatusInterval(t.shard) << min(t.silenceCount, maxTimeoutShift)
	stream, err := t.openStream(from, t.newTailRequest(from), silenceTimeout, t.newStandbyKeeper(replicas, silenceTimeout).keepStandby)
	if err != nil {
		return from, err
	}
	t.client.cluster.logger.Debug("connected to a source", "shard", t.shard, "source", from.Name, "position", t.chain.GetPosition())
	t.stream.Store(stream)
	defer t.stream.Store(nil)
	defer stream.fail(net.ErrClosed)
	t.backlog.restart()
	for {
		waitStart := time.Now()
		pages, sender, err := stream.takePages()
		if err != nil {
			return sender, err
		}
		waitEnd := time.Now()
		batch, err := t.verifyPages(pages)
		if err != nil {
			return sender, err
		}
		t.resetFailureCounts()
		t.relayBatch(batch)
		position, endPosition := t.chain.GetPosition(), max(batch.Head.Size, stream.sourcePosition.Load())
		select {
		case t.batches <- batch:
		case <-t.ctx.Done():
			return from, context.Cause(t.ctx)
		}
		if t.backlog.isFallingBehind(2*stream.getLagTimeout(), waitStart, waitEnd, position, endPosition-position) && t.options.Node == "" {
			return from, entry.Errorf(entry.CodeUnavailable, "source %s sends more slowly than the shard grows: position %d of %d", from.Name, position, endPosition)
		}
	}
}

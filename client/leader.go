package client

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// watchDuration is how long the replicas are watched after the last sign of trouble.
	watchDuration = time.Second
	// leaderPollWait is how long a replica holds one GetLeader call.
	leaderPollWait = 500 * time.Millisecond
	// leaderPollTimeout bounds one GetLeader call, including a TLS handshake on a busy node.
	leaderPollTimeout = 5 * time.Second
	// leaderWaitTimeout is how long getLeader waits before it reports why there is no leader.
	leaderWaitTimeout = 200 * time.Millisecond
)

// leader is a node that is believed to lead a shard. It is replaced only by another node.
type leader struct {
	node node
	// ctx ends when the leader is replaced, which aborts whatever waits for it.
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// leaderTracker follows one shard's leader for all Writers of a process. It asks the replicas only
// while some Writer makes no progress, so a healthy or idle shard costs nothing.
type leaderTracker struct {
	cluster *cluster
	shard   entry.ShardName
	// found is closed when the first leader is known.
	found chan struct{}

	mutex   sync.Mutex // guards the fields below
	current *leader
	term    uint64
	// hasFailed reports that current refused or was unreachable since a replica last named it.
	hasFailed     bool
	watchDeadline time.Time
	// watchedNodes holds the names of the replicas that have a watchReplica goroutine.
	watchedNodes map[string]bool
	// hasAnswer reports that some replica has answered, if only that it knows no leader.
	hasAnswer bool
	pollError error
}

// callLeader runs call on the shard's leader. After a transient error or a change of leader it
// runs call again, so call must be idempotent. Calls do not overlap.
func callLeader[T any](ctx context.Context, c *Client, shard entry.ShardName, call func(context.Context, Endpoint) (T, error)) (value T, _ error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	deadline, _ := ctx.Deadline()
	tracker := &c.cluster.getShard(shard).leaders
	var failure *entry.Error
	for delays := (backoff{}); ctx.Err() == nil; {
		target, err := tracker.getLeader(ctx)
		if err == nil {
			attemptCtx, cancelAttempt := joinContexts(ctx, target.ctx, deadline)
			go func() {
				for wait.Sleep(attemptCtx, stallTimeout) {
					tracker.startWatching()
				}
			}()
			value, err = call(attemptCtx, c.endpoints.getEndpoint(target.node))
			cancelAttempt()
		}
		if err == nil {
			return value, nil
		}
		latest := convertError(err)
		if !isRetriableAtLeader(target, latest) {
			return value, latest
		}
		if failure == nil || rankFailure(latest) > 0 {
			failure = latest
		}
		tracker.waitBeforeRetry(ctx, target, latest, &delays)
	}
	return value, explainContextError(ctx, shard, failure)
}

// isRetriableAtLeader is isRetriable for an error from target, or from getLeader if target is nil.
// An unknown shard is final from the registry, but not from a node that the shard has left.
func isRetriableAtLeader(target *leader, err *entry.Error) bool {
	return isRetriable(err.Code) && (target != nil || err.Code != entry.CodeUnknownShard)
}

func (t *leaderTracker) getCurrentLeader() *leader {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.current
}

// getLeader returns the presumed leader. If none was ever known, it waits briefly for one.
func (t *leaderTracker) getLeader(ctx context.Context) (*leader, error) {
	if current := t.getCurrentLeader(); current != nil {
		return current, nil
	}
	if _, err := t.cluster.resolveShard(ctx, t.shard); err != nil {
		return nil, err
	}
	t.startWatching()
	select {
	case <-t.found:
		return t.getCurrentLeader(), nil
	case <-ctx.Done():
		return nil, getContextError(ctx)
	case <-time.After(leaderWaitTimeout):
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.hasAnswer && t.pollError != nil {
		return nil, entry.Errorf(entry.CodeUnavailable, "no replica of shard %s has named a leader: %v; check it with 'chainlog status'", t.shard, t.pollError)
	}
	return nil, entry.Errorf(entry.CodeNoQuorum, "shard %s has no leader; check its replicas with 'chainlog status'", t.shard)
}

// waitBeforeRetry backs off after a failure at target, which may be nil. A new leader ends the wait.
func (t *leaderTracker) waitBeforeRetry(ctx context.Context, target *leader, failure *entry.Error, delays *backoff) {
	replaced := (<-chan struct{})(t.found)
	if target != nil {
		replaced = target.ctx.Done()
		if failure.Code != entry.CodeOverloaded {
			t.mutex.Lock()
			t.hasFailed = t.hasFailed || t.current == target
			t.mutex.Unlock()
			t.startWatching()
		}
	}
	select {
	case <-replaced:
		delays.reset()
	case <-ctx.Done():
	case <-time.After(delays.getNextDelay(failure)):
	}
}

// getRoute returns the shard's route from the cached registry, without waiting.
func (t *leaderTracker) getRoute() (route, bool) {
	if country := t.cluster.countries[t.shard.GetCountry()]; country != nil && country.current.Load() != nil {
		return route{registrySnapshot: country.current.Load(), shard: t.shard}, true
	}
	return route{}, false
}

// findNode returns a node of the shard's country from the cached registry.
func (t *leaderTracker) findNode(name string) (node, bool) {
	if route, found := t.getRoute(); found {
		if registered, found := route.state.FindNodeByName(name); found {
			return route.convertNode(registered), true
		}
	}
	return node{}, false
}

// startWatching long-polls every replica for a new leader during the next watchDuration.
func (t *leaderTracker) startWatching() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if t.watchDeadline.Sub(now) > watchDuration/2 {
		return
	}
	route, found := t.getRoute()
	if !found {
		return
	}
	if t.watchedNodes == nil {
		t.watchedNodes = map[string]bool{}
	}
	for _, replica := range route.listReplicas() {
		t.watchDeadline = now.Add(watchDuration)
		if !t.watchedNodes[replica.Name] {
			t.watchedNodes[replica.Name] = true
			go t.watchReplica(replica.Name)
		}
	}
}

func (t *leaderTracker) watchReplica(name string) {
	root := t.cluster.root
	for delays := (backoff{}); ; {
		t.mutex.Lock()
		route, _ := t.getRoute()
		registered, isRegistered := route.state.FindNodeByName(name)
		if !isRegistered || time.Now().After(t.watchDeadline) || root.ctx.Err() != nil {
			delete(t.watchedNodes, name)
			t.mutex.Unlock()
			return
		}
		request := &api.GetLeaderRequest{Shard: string(t.shard), AfterTerm: t.term, WaitMs: uint32(leaderPollWait.Milliseconds())}
		t.mutex.Unlock()

		ctx, cancel := context.WithTimeout(root.ctx, leaderPollTimeout)
		response, err := root.endpoints.getEndpoint(route.convertNode(registered)).newAppendService().GetLeader(ctx, connect.NewRequest(request))
		cancel()
		t.mutex.Lock()
		t.hasAnswer, t.pollError = t.hasAnswer || err == nil, err
		t.mutex.Unlock()
		if err != nil {
			wait.Sleep(root.ctx, min(delays.getNextDelay(convertError(err)), stallTimeout))
			continue
		}
		t.observeHint(response.Msg.GetLeader())
		// The pause bounds the call rate against a node that answers at once.
		wait.Sleep(root.ctx, minBackoff)
	}
}

// observeHint adopts the leader of a higher term. It adopts any leader after the current one has
// failed, so that a false or rolled-back term cannot pin it. It ignores the hint's address:
// entries go only to nodes that the registry lists.
func (t *leaderTracker) observeHint(hint *api.LeaderHint) {
	next, found := t.findNode(hint.GetNode())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !found || (t.current != nil && hint.GetTerm() <= t.term && !t.hasFailed) {
		return
	}
	previous := t.current
	t.term, t.hasFailed = hint.GetTerm(), false
	if previous != nil && previous.node.target == next.target {
		return
	}
	t.current = &leader{node: next}
	t.current.ctx, t.current.cancel = context.WithCancelCause(t.cluster.root.ctx)
	if previous == nil {
		close(t.found)
	} else {
		previous.cancel(entry.Errorf(entry.CodeNotLeader, "node %s has replaced node %s as the leader of shard %s", next.Name, previous.node.Name, t.shard))
	}
}

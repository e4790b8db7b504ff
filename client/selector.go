package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// connectTimeout bounds a first attempt to connect to a replica.
	connectTimeout = time.Second
	// maxScaledTimeout bounds the result of scaleTimeout, before its jitter.
	maxScaledTimeout = 8 * time.Second
	// failureRetention is how long a failure lengthens the timeouts.
	failureRetention = 15 * time.Second
)

// replicaSelector chooses the one replica through which a caller appends. Any replica will do, so
// it knows nothing of leaders.
type replicaSelector struct {
	// nodeName is the replica in use, or "".
	nodeName string
	// failedNames are not chosen again until every replica has failed.
	failedNames []string
	// failedStreamNames are the replicas that failed on an open append stream.
	failedStreamNames []string
	failureCount      int
	failureTime       time.Time
	// jitter, from 0 to 1, keeps the callers that failed together from timing out together.
	jitter float64
}

// listCandidates returns those of replicas that have not failed: the one in use, and then the others in
// random order. If all have failed, it returns the one that failed first.
func (s *replicaSelector) listCandidates(replicas []node) []node {
	moveToFront(shuffleNodes(replicas), s.nodeName)
	for ; ; s.failedNames = s.failedNames[1:] {
		candidates := slices.DeleteFunc(slices.Clone(replicas), func(replica node) bool { return slices.Contains(s.failedNames, replica.Name) })
		if len(candidates) > 0 {
			s.nodeName = candidates[0].Name
			return candidates
		}
	}
}

// hasStreamFailed reports whether a stream to the replica has failed recently. The node that proposes it cannot know that.
// A failure to connect does not count, because a move keeps the current stream until its successor is open.
func (s *replicaSelector) hasStreamFailed(nodeName string, now time.Time) bool {
	return now.Sub(s.failureTime) <= failureRetention && slices.Contains(s.failedStreamNames, nodeName)
}

func (s *replicaSelector) reportStreamFailure(nodeName string, now time.Time) {
	if s.reportFailure(nodeName, now); !slices.Contains(s.failedStreamNames, nodeName) {
		s.failedStreamNames = append(s.failedStreamNames, nodeName)
	}
}

func (s *replicaSelector) reportFailure(nodeName string, now time.Time) {
	if now.Sub(s.failureTime) > failureRetention {
		s.failedNames, s.failedStreamNames, s.failureCount = nil, nil, 0
	}
	s.nodeName, s.failedNames, s.failureTime = "", append(s.failedNames, nodeName), now
	s.failureCount, s.jitter = s.failureCount+1, rand.Float64()
}

// reportTimelyReceipt restores the timeouts. The receipt shows that neither the shard nor the caller's link is overloaded.
func (s *replicaSelector) reportTimelyReceipt() { s.failureCount = 0 }

// scaleTimeout at least doubles timeout for each recent failure. Changing replicas costs a handshake, and
// helps nothing if they are all overloaded or the caller's own link is slow.
func (s *replicaSelector) scaleTimeout(timeout time.Duration, now time.Time) time.Duration {
	for i := 0; i < s.failureCount && timeout < maxScaledTimeout && now.Sub(s.failureTime) <= failureRetention; i++ {
		timeout = time.Duration(float64(timeout) * (2 + s.jitter))
	}
	return min(timeout, time.Duration(float64(maxScaledTimeout)*(1+s.jitter)))
}

// findResponsiveNode returns the name of a node that has answered about shard or its registry, or "".
func (c *Client) findResponsiveNode(shard entry.ShardName) string {
	return cmp.Or(c.endpoints.getPreferredNode(shard), c.cluster.root.endpoints.getPreferredNode(entry.GetRegistryName(shard.GetCountry())))
}

// callOneReplica runs call on a replica of shard. After a transient error, or if the replica is slow or stops
// answering, it runs call on another, so call must be idempotent. Calls do not overlap.
func callOneReplica[T any](ctx context.Context, c *Client, shard entry.ShardName, call func(context.Context, Endpoint) (T, error)) (T, error) {
	return transferToReplica(ctx, c, shard, 0, call)
}

// transferToReplica is callOneReplica for a request that may take transferTime to send. Probes wait behind
// it, and an attempt may outlast the Client's default timeout by that time.
func transferToReplica[T any](callerCtx context.Context, c *Client, shard entry.ShardName, transferTime time.Duration, call func(context.Context, Endpoint) (T, error)) (value T, _ error) {
	transferCtx, cancelTransfer := c.withDefaultTimeout(callerCtx, c.cluster.timeout+transferTime)
	defer cancelTransfer()
	ctx, cancel := c.withTimeout(callerCtx)
	defer cancel()
	var selector replicaSelector
	var failure *entry.Error
	var triedNames []string
	for delays := (retry.Backoff{}); ctx.Err() == nil; {
		route, err := c.cluster.resolveShard(ctx, shard)
		if err != nil {
			return value, err
		}
		if failure == nil {
			selector.nodeName = c.findResponsiveNode(shard)
		}
		endpoint := c.endpoints.getEndpoint(selector.listCandidates(route.listReplicas())[0])
		// With the first probe, a failure to connect leaves no outcome unknown.
		failedNames := triedNames
		triedNames = append(triedNames, endpoint.Node.Name)
		if err = probeReplica(ctx, endpoint, shard, failedNames, selector.scaleTimeout(retry.HedgeDelay, time.Now())); err == nil {
			attemptCtx, cancelAttempt := context.WithCancelCause(transferCtx)
			go func(timeout time.Duration) {
				for wait.Sleep(attemptCtx, retry.HedgeDelay) {
					if err := probeReplica(attemptCtx, endpoint, shard, failedNames, timeout); err != nil {
						cancelAttempt(err)
					}
				}
			}(selector.scaleTimeout(connectTimeout, time.Now()) + transferTime)
			value, err = call(attemptCtx, endpoint)
			cancelAttempt(nil)
		}
		if err == nil {
			c.endpoints.setPreferredNode(shard, endpoint.Node.Name)
			return value, nil
		}
		latest := retry.ConvertError(err)
		if !retry.IsRetriable(latest.Code) {
			return value, latest
		}
		failure = retry.SelectFailure(failure, latest)
		selector.reportFailure(endpoint.Node.Name, time.Now())
		c.endpoints.setPreferredNode(shard, selector.listCandidates(route.listReplicas())[0].Name)
		wait.Sleep(ctx, delays.GetNextDelay(latest))
	}
	return value, explainContextError(ctx, shard, failure)
}

// probeReplica also fails if the replica is slow and names a faster one that is not among failedNames.
func probeReplica(ctx context.Context, endpoint Endpoint, shard entry.ShardName, failedNames []string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := endpoint.newAppendService().GetLeader(ctx, connect.NewRequest(&api.GetLeaderRequest{Shard: string(shard)}))
	if err == nil && response.Msg.GetMoveTo() != "" && !slices.Contains(failedNames, response.Msg.GetMoveTo()) {
		return entry.Errorf(entry.CodeUnavailable, "the replica of shard %s on node %s trails the majority", shard, endpoint.Node.Name)
	}
	return err
}

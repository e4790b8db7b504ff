package client

import (
	"context"
	"errors"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// callMajority returns equal results of call from a majority of an open replica set of shard. It
// serves claims that no proof supports, such as the absence of an entry. It asks every replica, so
// a slow or faulty one delays nothing, and repeats the calls until a majority agrees. The caller
// must not modify the results, which a late answer may still be compared with.
func callMajority[T any](ctx context.Context, c *Client, shard entry.ShardName, call func(context.Context, Endpoint) (T, error), isEqual func(a, b T) bool) ([]T, error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	tally := answerTally[T]{isEqual: isEqual, answers: map[string]T{}}
	for {
		asked, err := c.cluster.resolveShard(ctx, shard)
		if err != nil {
			return nil, err
		}
		// callAndCount returns neither a result nor an error if the replicas to ask may have changed.
		callAndCount := func(ctx context.Context, endpoint Endpoint) ([]T, error) {
			answer, err := call(ctx, endpoint)
			if err != nil {
				return nil, err
			}
			current, err := c.cluster.resolveShard(ctx, shard)
			if err != nil {
				return nil, err
			}
			agreed, dissentingNodes := tally.addAnswer(current, endpoint.Node.Name, answer)
			if agreed != nil && len(dissentingNodes) > 0 {
				c.cluster.logger.Warn("a node's answer differs from the majority's", "shard", shard, "nodes", dissentingNodes)
			}
			if agreed != nil || current.registrySnapshot != asked.registrySnapshot {
				return agreed, nil
			}
			wait.Sleep(ctx, retry.HedgeDelay)
			return nil, entry.Errorf(entry.CodeNoQuorum, "no majority of shard %s confirms that the answer of node %s is complete (%d nodes gave another); check it with 'chainlog status'",
				shard, endpoint.Node.Name, len(dissentingNodes))
		}
		var agreed []T
		nodes := asked.listReplicas()
		err = collectAnswers(ctx, c, shard, nodes, len(nodes), callAndCount, func(_ string, answers []T) bool {
			agreed = answers
			return true
		}, asked.registrySnapshot)
		if err != nil && !errors.Is(err, errRegistryChanged) || agreed != nil {
			return agreed, err
		}
	}
}

// answerTally holds the latest answer of each node, by name. It is safe for concurrent use.
type answerTally[T any] struct {
	isEqual func(a, b T) bool
	mutex   sync.Mutex
	answers map[string]T
}

// addAnswer returns the answers that equal answer if they are a majority's, and the nodes that gave another.
func (t *answerTally[T]) addAnswer(current route, nodeName string, answer T) (agreed []T, dissentingNodes []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.answers[nodeName] = answer
	agreeingNodes := map[string]bool{}
	for name, other := range t.answers {
		if t.isEqual(answer, other) {
			agreed, agreeingNodes[name] = append(agreed, other), true
		} else {
			dissentingNodes = append(dissentingNodes, name)
		}
	}
	if !current.hasMajority(agreeingNodes) {
		return nil, dissentingNodes
	}
	return agreed, dissentingNodes
}

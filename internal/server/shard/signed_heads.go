package shard

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	// signedHeadTimeout bounds how long a silent replica delays the start from a checkpoint.
	signedHeadTimeout = 2 * time.Second
	// liveFollowerTimeout bounds one attempt's wait for a follower whose node is alive, while no replica has sent a head.
	liveFollowerTimeout = 30 * time.Second
)

// headAnswer is the result of FetchHead on one node.
type headAnswer struct {
	node replica.NodeID
	// head is nil unless a majority has signed it.
	head *proof.Head
	// isReceived is false after a failure that a repeated request may not have.
	isReceived bool
}

// fetchSignedHeads implements history.CatchUp.FetchSignedHeads for a target from leader. It returns none only if each
// follower is dead or has answered without one: the sole survivor of a recovery may have no head until this replica signs.
func (s *Runner) fetchSignedHeads(ctx context.Context, leader replica.NodeID) (heads []proof.Head, _ error) {
	ctx, cancel := context.WithTimeout(ctx, liveFollowerTimeout)
	defer cancel()
	nodes := s.env.GetRegistry().ListReplicaNodes(s.name)
	answers, pendingCount := make(chan headAnswer, len(nodes)), 0
	var unanswered []replica.NodeID
	for _, node := range nodes {
		if node.Number != s.env.Self {
			pendingCount, unanswered = pendingCount+1, append(unanswered, node.Number)
			go func() { answers <- s.fetchSignedHead(ctx, node) }()
		}
	}
	isLiveFollower := func(node replica.NodeID) bool { return node != leader && s.env.Monitor.GetPeer(node).IsAlive }
	ticker := time.NewTicker(signedHeadTimeout)
	defer ticker.Stop()
	hasLeaderAnswered, hasFollowerHead, hasTimedOut := false, false, false
	for pendingCount > 0 && (!hasLeaderAnswered || !hasFollowerHead) && (!hasTimedOut || len(heads) == 0 && slices.ContainsFunc(unanswered, isLiveFollower)) {
		select {
		case <-ticker.C:
			hasTimedOut = true
		case answer := <-answers:
			pendingCount, hasLeaderAnswered = pendingCount-1, hasLeaderAnswered || answer.node == leader
			unanswered = slices.DeleteFunc(unanswered, func(node replica.NodeID) bool { return answer.isReceived && node == answer.node })
			if answer.head != nil {
				heads, hasFollowerHead = append(heads, *answer.head), hasFollowerHead || answer.node != leader
			}
		}
	}
	switch index := slices.IndexFunc(unanswered, isLiveFollower); {
	case !hasFollowerHead && index < 0:
		return nil, nil
	case len(heads) == 0:
		return nil, entry.Errorf(entry.CodeUnavailable, "node %s is running, but has not sent the signed head of shard %s that must include the leader's checkpoint",
			s.getNodeName(unanswered[index]), s.name)
	}
	return heads, nil
}

// fetchSignedHead takes a refusal, as from a node of an earlier release, for an answer without a head.
func (s *Runner) fetchSignedHead(ctx context.Context, node entry.Node) headAnswer {
	response, err := transport.Call(ctx, s.env.GetPeerClient(node).FetchHead, &api.FetchHeadRequest{Shard: string(s.name)})
	answer := headAnswer{node: node.Number, isReceived: true}
	if err != nil {
		code := entry.GetCode(err)
		answer.isReceived = connect.CodeOf(err) == connect.CodeUnimplemented || code == entry.CodeUnknownShard || code != "" && !retry.IsRetriable(code)
	} else if head, err := proof.ParseHead(response.GetHead()); err == nil && s.env.GetRegistry().VerifyHead(s.name, head) == nil {
		answer.head = &head
	}
	return answer
}

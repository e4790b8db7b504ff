package shard

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// signedHeadTimeout bounds how long a silent replica delays the start from a checkpoint.
const signedHeadTimeout = 2 * time.Second

// fetchSignedHeads implements history.CatchUp.FetchSignedHeads for a target from leader. It returns none unless another
// replica has one: the sole survivor of a recovery may have no head until this replica signs.
func (s *Runner) fetchSignedHeads(ctx context.Context, leader replica.NodeID) (heads []proof.Head) {
	ctx, cancel := context.WithTimeout(ctx, signedHeadTimeout)
	defer cancel()
	type answer struct {
		isLeader bool
		head     *proof.Head
	}
	state := s.env.GetRegistry()
	nodes := state.ListReplicaNodes(s.name)
	answers, pendingCount := make(chan answer, len(nodes)), 0
	for _, node := range nodes {
		if node.Number == s.env.Self {
			continue
		}
		pendingCount++
		go func() {
			result := answer{isLeader: node.Number == leader}
			// A node that fails has no usable head, like one of an earlier release.
			response, _ := transport.Call(ctx, s.env.GetPeerClient(node).FetchHead, &api.FetchHeadRequest{Shard: string(s.name)})
			if head, err := proof.ParseHead(response.GetHead()); err == nil && state.VerifyHead(s.name, head) == nil {
				result.head = &head
			}
			answers <- result
		}()
	}
	for hasLeaderAnswered, hasFollowerHead := false, false; !hasLeaderAnswered || !hasFollowerHead; pendingCount-- {
		if pendingCount == 0 && hasFollowerHead {
			break
		} else if pendingCount == 0 {
			return nil
		}
		result := <-answers
		if hasLeaderAnswered = hasLeaderAnswered || result.isLeader; result.head != nil {
			heads, hasFollowerHead = append(heads, *result.head), hasFollowerHead || !result.isLeader
		}
	}
	return heads
}

package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// The records that a recovery of the registry gave up still verify, so other nodes and clients would copy
// them from a node that returns with them. That node therefore withholds its copy.

const (
	// withheldRegistryCheckInterval separates the comparisons of a withheld copy.
	withheldRegistryCheckInterval = time.Second
	// maxConfirmationCount bounds the requests for a confirmed head to one replica. Together they outlast an election.
	maxConfirmationCount = 3
)

// copyRelation is what a node holds of the registry, relative to this node's copy.
type copyRelation int

const (
	relationUnknown copyRelation = iota
	// relationUnreachable is a node that does not answer.
	relationUnreachable
	// relationWithheld is a node that withholds its own copy.
	relationWithheld
	// relationEmpty is a node without a signed head of the registry.
	relationEmpty
	// relationIncludes is a head that equals or extends the copy.
	relationIncludes
	// relationExcludes is a confirmed head that lacks records of the copy. Only a recovery causes that.
	relationExcludes
)

// registryComparison summarizes the other nodes' relations to this node's copy.
type registryComparison struct {
	// isIncluded means that a majority of the registry's replicas includes the copy. The other fields are then unset.
	isIncluded bool
	// isExcluded means that a node excludes the copy. One suffices, since a majority has confirmed its head.
	isExcluded bool
	// hasUnknownReplica means that a replica of the registry has relationUnknown, relationUnreachable or relationWithheld.
	hasUnknownReplica bool
	// isLastHistory means that a majority of the replicas answers, as a recovery requires, and no node serves a head that lacks records of the copy.
	isLastHistory bool
}

// checkRegistryHistory withholds the copy if it is excluded. It precedes startServing.
func (n *Node) checkRegistryHistory(ctx context.Context) error {
	if n.compareRegistryCopy(context.WithoutCancel(ctx)).isExcluded { // a node that is stopped meanwhile still serves briefly
		version := n.registry.GetVersion()
		n.health.recordProblem(n.logger, problemRegistryWithheld, fmt.Errorf(
			"node %s withholds its copy of %s of size %d, because a majority of the replicas has confirmed a head that lacks records of it", n.config.Name, version.GetName(), version.Size))
	}
	return nil
}

// runWithheldRegistryChecks serves a withheld copy again once the history that excluded it is gone: a majority of the
// replicas includes it, no node excludes it and all the other replicas are empty, or it is the last history.
// A further recovery can then continue from it.
func (n *Node) runWithheldRegistryChecks(ctx context.Context) error {
	for n.health.hasProblem(problemRegistryWithheld) && wait.Sleep(ctx, withheldRegistryCheckInterval) {
		if comparison := n.compareRegistryCopy(ctx); comparison.isIncluded || comparison.isLastHistory || !comparison.isExcluded && !comparison.hasUnknownReplica {
			n.health.recordProblem(n.logger, problemRegistryWithheld, nil)
		}
	}
	return nil
}

// compareRegistryCopy asks every node, because the abandoned records may have moved the registry's replicas.
// It returns as soon as a majority of the replicas that the copy lists includes it.
func (n *Node) compareRegistryCopy(ctx context.Context) registryComparison {
	version := n.registry.GetVersion()
	ownHead, err := proof.ParseHead(version.Note)
	if err != nil {
		return registryComparison{isIncluded: true} // the copy is empty
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type nodeRelation struct {
		relation  copyRelation
		isReplica bool
	}
	definition, _ := version.GetShard(version.GetName())
	nodes := version.ListNodes()
	results := make(chan nodeRelation, len(nodes))
	for _, node := range nodes {
		go func() {
			results <- nodeRelation{n.compareWithRegistryReplica(ctx, node, ownHead), definition.HasReplicaOn(node.Number)}
		}()
	}
	replicaCount := len(version.ListReplicaNodes(version.GetName()))
	nodeCounts, replicaCounts := map[copyRelation]int{}, map[copyRelation]int{}
	for range nodes {
		result := <-results
		if nodeCounts[result.relation]++; result.isReplica {
			replicaCounts[result.relation]++
		}
		if replicaCounts[relationIncludes] > replicaCount/2 {
			return registryComparison{isIncluded: true}
		}
	}
	return registryComparison{
		isExcluded:        nodeCounts[relationExcludes] > 0,
		hasUnknownReplica: replicaCounts[relationUnknown]+replicaCounts[relationUnreachable]+replicaCounts[relationWithheld] > 0,
		isLastHistory:     nodeCounts[relationExcludes]+nodeCounts[relationUnknown] == 0 && replicaCount-replicaCounts[relationUnreachable] > replicaCount/2,
	}
}

func isRegistryWithheld(status *api.GetStatusResponse) bool {
	return slices.ContainsFunc(status.GetProblems(), func(problem *api.Problem) bool { return problem.Code == problemRegistryWithheld })
}

func (n *Node) compareWithRegistryReplica(ctx context.Context, node entry.Node, ownHead proof.Head) copyRelation {
	if node.Number == n.env.Self {
		return relationIncludes
	}
	if status := n.fetchStatusWithin(ctx, node, &api.GetStatusRequest{}, registryCopyTimeout); status == nil {
		return relationUnreachable
	} else if isRegistryWithheld(status) {
		return relationWithheld
	} else if status.RegistryPosition == 0 {
		return relationEmpty
	}
	// The first request needs no majority.
	for attempt := range 1 + maxConfirmationCount {
		if relation, err := n.compareRegistryHead(ctx, node, ownHead, attempt > 0); relation != relationUnknown || err != nil {
			return relation
		}
	}
	return relationUnknown
}

// compareRegistryHead returns relationUnknown for an unconfirmed head that does not include ownHead, since node may only lag.
func (n *Node) compareRegistryHead(ctx context.Context, node entry.Node, ownHead proof.Head, confirm bool) (copyRelation, error) {
	ctx, cancel := context.WithTimeout(ctx, registryCopyTimeout)
	defer cancel()
	name, target := string(n.registry.GetVersion().GetName()), getTarget(node)
	client := transport.NewReadClient(n.credentials.getHTTPClient(target, false), target.GetURL())
	response, err := transport.Call(ctx, client.GetHead, &api.GetHeadRequest{Shard: name, Confirm: confirm})
	if err != nil {
		return relationUnknown, err
	}
	head, err := proof.ParseHead(response.Head)
	if err != nil {
		return relationUnknown, err
	}
	isIncluded := head.Size == ownHead.Size && head.Root == ownHead.Root
	if head.Size > ownHead.Size {
		consistency, err := transport.Call(ctx, client.GetConsistencyProof, &api.GetConsistencyProofRequest{Shard: name, OldSize: ownHead.Size, NewSize: head.Size})
		if err != nil {
			return relationUnknown, err
		}
		path, err := transport.DecodeProofPath("hashes", consistency.Hashes)
		if err != nil {
			return relationUnknown, err
		}
		isIncluded = proof.CheckConsistency(path, ownHead.Size, ownHead.Root, head.Size, head.Root) == nil
	}
	switch {
	case isIncluded:
		return relationIncludes, nil
	case response.Confirmed:
		return relationExcludes, nil
	}
	return relationUnknown, nil
}

package node

import (
	"context"
	"fmt"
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

// copyRelation is what a replica of the registry holds, relative to this node's copy.
type copyRelation int

const (
	relationUnknown copyRelation = iota
	// relationEmpty is a node without a signed head of the registry.
	relationEmpty
	// relationIncludes is a head that equals or extends the copy.
	relationIncludes
	// relationExcludes is a confirmed head that lacks records of the copy. Only a recovery causes that.
	relationExcludes
)

// checkRegistryHistory withholds the copy if a majority of the registry's replicas excludes it. It precedes
// startServing, and ends as soon as no such majority is possible.
func (n *Node) checkRegistryHistory(ctx context.Context) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // a node that is stopped meanwhile still serves briefly
	defer cancel()
	relations, replicaCount := n.compareWithRegistryReplicas(ctx)
	requiredCount, excludingCount := replicaCount/2+1, 0
	for pendingCount := replicaCount; excludingCount < requiredCount && excludingCount+pendingCount >= requiredCount; pendingCount-- {
		if <-relations == relationExcludes {
			excludingCount++
		}
	}
	if version := n.registry.GetVersion(); excludingCount >= requiredCount {
		n.health.recordProblem(n.logger, problemRegistryWithheld, fmt.Errorf(
			"node %s withholds its copy of %s of size %d, because a majority of the replicas has confirmed a head that lacks records of it", n.config.Name, version.GetName(), version.Size))
	}
	return nil
}

// runWithheldRegistryChecks serves a withheld copy again once the history that excluded it is gone: no replica excludes
// it, and a majority includes it or all the rest are empty. A further recovery can then continue from it.
func (n *Node) runWithheldRegistryChecks(ctx context.Context) error {
	for n.health.hasProblem(problemRegistryWithheld) && wait.Sleep(ctx, withheldRegistryCheckInterval) {
		relations, replicaCount := n.compareWithRegistryReplicas(ctx)
		counts := map[copyRelation]int{}
		for range replicaCount {
			counts[<-relations]++
		}
		if counts[relationExcludes] == 0 && (counts[relationIncludes] > replicaCount/2 || counts[relationUnknown] == 0) {
			n.health.recordProblem(n.logger, problemRegistryWithheld, nil)
		}
	}
	return nil
}

// compareWithRegistryReplicas returns a channel that receives one value for each replica of the registry.
func (n *Node) compareWithRegistryReplicas(ctx context.Context) (_ <-chan copyRelation, replicaCount int) {
	version := n.registry.GetVersion()
	ownHead, err := proof.ParseHead(version.Note)
	if err != nil {
		return nil, 0 // the copy is empty
	}
	replicas := version.ListReplicaNodes(version.GetName())
	relations := make(chan copyRelation, len(replicas))
	for _, node := range replicas {
		go func() { relations <- n.compareWithRegistryReplica(ctx, node, ownHead) }()
	}
	return relations, len(replicas)
}

func (n *Node) compareWithRegistryReplica(ctx context.Context, node entry.Node, ownHead proof.Head) copyRelation {
	if node.Number == n.env.Self {
		return relationIncludes
	}
	if status := n.fetchStatusWithin(ctx, node, &api.GetStatusRequest{}, registryCopyTimeout); status == nil {
		return relationUnknown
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

package operator

import (
	"context"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// WaitForAllowlist fails unless a majority of each shard's replicas applies the Client's copy of the registry within
// timeout. Every other replica, relay and view then applies its allowlist or stops serving within max_staleness.
func (o *Operator) WaitForAllowlist(ctx context.Context, timeout time.Duration) error {
	names, err := o.waitForRegistryCopies(ctx, timeout, func(replicaCount int) int { return replicaCount/2 + 1 })
	if len(names) > 0 {
		return entry.Errorf(entry.CodeUnavailable, "the allowlist is saved, but nodes %v have not applied it and may serve records to other networks; "+
			"reconnect or start them, and run the command again", names)
	}
	return err
}

// WaitForRemoval fails unless every replica applies the Client's copy of the registry within timeout.
// A majority is not enough, because max_staleness does not limit what a replica sends to another node.
func (o *Operator) WaitForRemoval(ctx context.Context, timeout time.Duration) error {
	names, err := o.waitForRegistryCopies(ctx, timeout, func(replicaCount int) int { return replicaCount })
	if len(names) > 0 {
		return entry.Errorf(entry.CodeUnavailable, "the removal is saved, but nodes %v have not applied it and accept the removed node's key until they reach another node; "+
			"reconnect, start or replace them, and run the command again", names)
	}
	return err
}

// IsNodeRemoved reports whether the registry had a node with name, and has none now.
func (o *Operator) IsNodeRemoved(ctx context.Context, name string) (bool, error) {
	state, err := getRegistry(ctx, o.Client, o.Country)
	if err != nil {
		return false, err
	}
	if _, found := state.FindNodeByName(name); found {
		return false, nil
	}
	log, err := o.Client.GetRegistryLog(ctx, o.Country)
	return slices.ContainsFunc(log.Records, func(record entry.Record) bool {
		return slices.ContainsFunc(listChanges(record), func(change entry.Change) bool {
			put, isPut := change.(entry.PutNode)
			return isPut && put.Name == name && state.IsRemovedKey(put.PublicKey)
		})
	}), err
}

func listChanges(record entry.Record) []entry.Change {
	switch decoded, err := entry.Decode(record.Data); {
	case err == nil && decoded.Genesis != nil:
		return decoded.Genesis.Changes
	case err == nil && decoded.Configure != nil:
		return decoded.Configure.Changes
	}
	return nil
}

// waitForRegistryCopies returns the nodes that lack the Client's copy of the registry at the timeout,
// in the open replica sets in which fewer than getRequiredCount nodes have it.
func (o *Operator) waitForRegistryCopies(ctx context.Context, timeout time.Duration, getRequiredCount func(replicaCount int) int) ([]string, error) {
	state, err := o.Client.GetCachedRegistry(ctx, o.Country)
	if err != nil {
		return nil, err
	}
	outdated, deadline := state.ListNodes(), time.Now().Add(timeout)
	for {
		cluster := fetchNodeStates(ctx, o.Client, state, outdated)
		outdated = slices.DeleteFunc(outdated, func(node entry.Node) bool { return hasRegistryCopy(cluster.reports[node.Number], state) })
		names := listBlockingNodes(state, outdated, getRequiredCount)
		if len(names) == 0 || time.Now().After(deadline) || !wait.Sleep(ctx, pollInterval) {
			return names, nil
		}
	}
}

// hasRegistryCopy reports whether the node of report, which may be nil, applies state or a later one.
func hasRegistryCopy(report *api.GetStatusResponse, state *registry.State) bool {
	return report.GetRegistryPosition() >= state.GetPosition() && report.GetRegistryEpoch() == state.GetEpochNumber() && !isRegistryWithheld(report)
}

func isRegistryWithheld(report *api.GetStatusResponse) bool {
	return slices.ContainsFunc(report.GetProblems(), func(problem *api.Problem) bool { return problem.Code == "registry_withheld" })
}

func listBlockingNodes(state *registry.State, outdated []entry.Node, getRequiredCount func(replicaCount int) int) (names []string) {
	for _, shard := range state.ListShards() {
		for _, set := range shard.ListOpenSets() {
			members := slices.DeleteFunc(slices.Clone(outdated), func(node entry.Node) bool { return !slices.Contains(set.Nodes, node.Number) })
			if !shard.Name.IsRegistry() && len(set.Nodes)-len(members) < getRequiredCount(len(set.Nodes)) {
				for _, node := range members {
					names = append(names, node.Name)
				}
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

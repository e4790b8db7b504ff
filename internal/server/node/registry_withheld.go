package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
)

// checkRegistryCopy updates the copy of the registry. If a recovery has abandoned it, and no epoch that it accepts
// replaces it, the node withholds it: its records still verify, so other nodes and clients would adopt them.
func (n *Node) checkRegistryCopy(ctx context.Context) {
	defer n.examinedFork.Store(new(n.registry.CheckFork()))
	switch relation := n.registry.UpdateFromSources(ctx, n.getRegistrySources()); {
	case relation == registrycopy.RelationExcluded:
		version := n.registry.GetVersion()
		err := fmt.Errorf("node %s withholds its copy of %s of size %d, because a confirmed head lacks records of it", n.config.Name, version.GetName(), version.Size)
		if fork := n.registry.CheckFork(); fork != nil {
			err = fmt.Errorf("%w: %w", err, fork)
		}
		n.health.recordProblem(n.logger, problemRegistryWithheld, err)
	case relation == registrycopy.RelationIncluded || n.health.hasProblem(problemRegistryWithheld) && n.hasOnlyRegistryHistory(ctx):
		n.health.recordProblem(n.logger, problemRegistryWithheld, nil)
	}
}

// checkAllowlistIsKnown fails while the copy of the registry is withheld, or has met another history or a pause that
// checkRegistryCopy has yet to examine.
func (n *Node) checkAllowlistIsKnown() error {
	// During a pause, a recovery can have replaced the registry. A shard can follow that recovery before the copy does.
	if n.env.Revocations.Refresher.HasPausedSince(n.examinedPauseCount.Load()) || n.registry.IsSuperseded() {
		return entry.Errorf(entry.CodeNotReady, "node %s has yet to read the registry after a pause or a recovery", n.config.Name)
	}
	if fork, examined := n.registry.CheckFork(), n.examinedFork.Load(); fork != nil && (examined == nil || !errors.Is(fork, *examined)) {
		return fork
	}
	return (*registryReplica)(n).CheckServing()
}

func (n *Node) runRegistryCopyChecks(ctx context.Context) error {
	refresher := n.env.Revocations.Refresher
	for {
		refresh, pauseCount := refresher.GetRefresh(), refresher.CountPauses()
		if pauseCount == n.examinedPauseCount.Load() {
			select {
			case <-time.After(abandonmentCheckInterval):
			case <-refresh.Context.Done():
			case <-ctx.Done():
				return nil
			}
		}
		if n.health.hasProblem(problemRegistryWithheld) || n.registry.CheckFork() != nil || pauseCount != n.examinedPauseCount.Load() {
			n.checkRegistryCopy(ctx)
		}
		n.examinedPauseCount.Store(pauseCount)
	}
}

// hasOnlyRegistryHistory reports whether a majority of the registry's replicas answers, and no node serves
// a copy. A further recovery then needs the withheld one.
func (n *Node) hasOnlyRegistryHistory(ctx context.Context) bool {
	version := n.registry.GetVersion()
	nodes, replicas, answerCount := version.ListNodes(), version.ListReplicaNodes(version.GetName()), 0
	for i, status := range n.fetchStatuses(ctx, nodes) {
		if status.GetRegistryPosition() > 0 && !isRegistryWithheld(status) {
			return false
		}
		if (status != nil || nodes[i].Number == n.env.Self) && slices.Contains(replicas, nodes[i]) {
			answerCount++
		}
	}
	return answerCount > len(replicas)/2
}

func isRegistryWithheld(status *api.GetStatusResponse) bool {
	return slices.ContainsFunc(status.GetProblems(), func(problem *api.Problem) bool { return problem.Code == problemRegistryWithheld })
}

package shard

import (
	"slices"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/migrationmarker"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// migrationGate limits a shard that needs `chainlog upgrade migrate` to its operators. Stopped data or a backup can have
// a flattened copy that a revocation has missed, or events that a condition would miss, and no replica looks for those.
// An operator holds a grant from the root keys with the permission configure, so no operator depends on a flattened copy.
// None of this is part of a verdict.
type migrationGate struct {
	shard       entry.ShardName
	getRegistry func() *verifier.Registry
	// useVerifier calls its argument with the applied state, under that state's lock.
	useVerifier func(func(*verifier.Verifier))
	// isOpen caches that the shard is migrated. A recovery that loses the marker creates another Runner.
	isOpen atomic.Bool
}

func (g *migrationGate) isMigrated(state *verifier.Verifier) bool {
	if !g.isOpen.Load() && (g.shard.IsRegistry() || migrationmarker.IsMigratedBy(g.getRegistry(), g.shard, migrationmarker.ListSigners(state))) {
		g.isOpen.Store(true)
	}
	return g.isOpen.Load()
}

func isOperatorGrant(grant verifier.Grant) bool {
	return grant.Parent == entry.RootGrant && grant.Permissions.Contains(entry.PermissionConfigure)
}

// checkCaller fails unless the shard is migrated or key holds an operator's grant.
func (g *migrationGate) checkCaller(key entry.PublicKey) (err error) {
	if !g.isOpen.Load() {
		g.useVerifier(func(state *verifier.Verifier) {
			if !g.isMigrated(state) && !slices.ContainsFunc(state.ListGrantsOf(key), func(grant verifier.Grant) bool { return grant.IsLive(state.GetTimestamp()) && isOperatorGrant(grant) }) {
				err = migrationmarker.NewError(g.shard)
			}
		})
	}
	return err
}

// checkEntry admits to an unmigrated shard the entries of the root keys and operators, those that only end grants, and
// the grants that replace the descendants of a flattened copy. It requires the lock of state.
func (g *migrationGate) checkEntry(state *verifier.Verifier, e *entry.Entry) *entry.Error {
	if g.isMigrated(state) || e.Grant == entry.RootGrant || e.Kind == entry.KindRevoke {
		return nil
	}
	grant, _ := state.GetGrant(e.Grant)
	if isOperatorGrant(grant) || e.Kind == entry.KindGrant && !mayBeBelowFlattenedCopy(state, grant) {
		return nil
	}
	return migrationmarker.NewError(g.shard)
}

// mayBeBelowFlattenedCopy is also true for a flattened copy itself. Only the final backfill shows which grants are copies.
func mayBeBelowFlattenedCopy(state *verifier.Verifier, grant verifier.Grant) bool {
	for ; grant.Position != entry.RootGrant; grant, _ = state.GetGrant(grant.Parent) {
		if state.GetRevocations().HasIssuerKeys(grant.Position) {
			return true
		}
	}
	return !state.GetRevocations().HasFinalBackfill()
}

func (g *migrationGate) appendProblem(problems []*api.Problem) []*api.Problem {
	if !g.isOpen.Load() {
		g.useVerifier(func(state *verifier.Verifier) {
			if !g.isMigrated(state) && state.GetPosition() > 0 && !state.GetInheritance().IsPending {
				problems = append(problems, &api.Problem{
					Code:    migrationmarker.ProblemCode,
					Message: "this replica has no record of the migration of " + string(g.shard) + ", so it serves only operators",
					Remedy:  "run `chainlog upgrade migrate " + g.shard.GetCountry() + "`; if that has succeeded, wait for the replica to catch up",
				})
			}
		})
	}
	return problems
}

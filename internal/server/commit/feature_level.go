package commit

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// checkFeatureLevel refuses an entry that needs more than level. The refusal is retriable, since this node's copy of the registry may lag.
func checkFeatureLevel(e *entry.Entry, level entry.FeatureLevel) *entry.Error {
	if requiredLevel := e.GetFeatureLevel(); requiredLevel > level {
		return entry.Errorf(entry.CodeNotReady, "this %s entry needs feature level %d, and this node's registry has level %d; see 'chainlog upgrade status'", e.Kind, requiredLevel, level)
	}
	return nil
}

// levelSupport records that all nodes of the registry at a position support a feature level.
type levelSupport struct {
	registryPosition uint64
	level            entry.FeatureLevel
}

// errSupportUnconfirmed marks an attempt for confirmLevelSupport, which replaces it.
var errSupportUnconfirmed = entry.Errorf(entry.CodeNotReady, "this replica has not asked the nodes for their feature levels")

// findRequestedLevel returns the highest level that e sets, or 0.
func findRequestedLevel(e *entry.Entry) (level entry.FeatureLevel) {
	if e.Kind == entry.KindConfigure {
		for _, change := range e.Configure.Changes {
			if change, setsLevel := change.(entry.SetFeatureLevel); setsLevel {
				level = max(level, change.Level)
			}
		}
	}
	return level
}

// checkLevelSupport fails if e raises the feature level of state, which may be nil, and confirmLevelSupport has not succeeded for that.
func (q *Queue) checkLevelSupport(e *entry.Entry, state *registry.State) *entry.Error {
	level := findRequestedLevel(e)
	if state == nil || level <= state.GetFeatureLevel() {
		return nil
	}
	if confirmed := q.levelSupport.Load(); confirmed != nil && *confirmed == (levelSupport{state.GetPosition(), level}) {
		return nil
	}
	return errSupportUnconfirmed
}

// confirmLevelSupport asks every node whether it supports the level of each attempt with errSupportUnconfirmed.
// The commit task must not wait for those answers, so the client has to send the entry again after a success.
func (q *Queue) confirmLevelSupport(attempts []*attempt) {
	for i, refused := range attempts {
		if refused.result.Err != errSupportUnconfirmed {
			continue
		}
		var state *registry.State
		q.shard.UseVerifier(func(v *verifier.Verifier) { state = v.GetRegistry() })
		level := findRequestedLevel(&refused.result.Prepared.Entry)
		ctx, cancel := context.WithTimeout(context.Background(), headTimeout)
		err := q.shard.CheckNodeSupport(ctx, state.ListNodes(), level)
		if cancel(); err == nil {
			q.levelSupport.Store(&levelSupport{state.GetPosition(), level})
			err = entry.Errorf(entry.CodeNotReady, "this replica of shard %s has only now confirmed that all nodes support feature level %d; send the same entry again", q.name, level)
		}
		markFailed(attempts[i:i+1], api.Outcome_OUTCOME_REFUSED, entry.AsError(err))
	}
}

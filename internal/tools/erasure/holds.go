package erasure

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// ResolveHolds sets the OpenHolds of the plan's matches, without those that another spelling or
// one of shards has released. A hold whose release cannot be searched counts as open.
func (p *Plan) ResolveHolds(ctx context.Context, logClient *client.Client, shards []entry.ShardName) {
	queries := map[entry.ShardName]client.Query{}
	for _, shard := range shards {
		queries[shard] = client.Query{}
	}
	for index := range p.Matches {
		match := &p.Matches[index]
		for _, hold := range match.holds {
			if _, isOpen, err := custody.ResolveHold(ctx, logClient, queries, hold); err != nil || isOpen {
				match.OpenHolds = append(match.OpenHolds, hold.Name)
			}
		}
	}
}

// applyHoldChange opens or releases hold.
func (m *Match) applyHoldChange(hold custody.Hold, change custody.HoldChange) {
	hasName := func(open custody.Hold) bool { return open.Name == hold.Name }
	if change == custody.HoldReleased {
		m.holds = slices.DeleteFunc(m.holds, hasName)
	} else if !slices.ContainsFunc(m.holds, hasName) {
		m.holds = append(m.holds, hold)
	}
}

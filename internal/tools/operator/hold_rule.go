package operator

import (
	"context"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// HoldRulePlan is the hold_rule entry of one shard.
type HoldRulePlan struct {
	// Grants get entry.PermissionHold, and are in ascending order of position.
	Grants []entry.GrantState
}

// BuildEntry returns the entry for the root keys to sign.
func (p *HoldRulePlan) BuildEntry() entry.Entry {
	rule := &entry.HoldRule{Grants: []uint64{}}
	for _, grant := range p.Grants {
		rule.Grants = append(rule.Grants, grant.Position)
	}
	return entry.Entry{Kind: entry.KindHoldRule, HoldRule: rule}
}

// PlanHoldRule names the live grants of keys that may append, and their issuers. It returns nil if shard has the rule.
// It omits a grant that its key has not accepted: any issuer could otherwise get the permission by issuing a grant to one of keys.
func PlanHoldRule(ctx context.Context, logClient *client.Client, shard entry.ShardName, keys []entry.PublicKey) (*HoldRulePlan, error) {
	registry, err := logClient.GetRegistry(ctx, shard.GetCountry())
	if err != nil {
		return nil, err
	}
	if err := registry.RequireFeatureLevel(entry.KindHoldRule.GetFeatureLevel(), "the hold rule"); err != nil {
		return nil, err
	}
	var positions []uint64
	for _, key := range keys {
		accepted, err := logClient.ListAcceptedGrants(ctx, shard, key)
		if err != nil {
			return nil, err
		}
		for _, grant := range accepted {
			if grant.Permissions.Contains(entry.PermissionAppend) {
				positions = append(positions, grant.Position)
			}
		}
	}
	// The state must cover every one of positions.
	if _, err := logClient.GetConfirmedHead(ctx, shard, slices.Max(append(positions, entry.GenesisPosition))); err != nil {
		return nil, err
	}
	state, err := logClient.GetVerifier(ctx, shard)
	if err != nil || state.HasHoldRule() {
		return nil, err
	}
	if state.GetInheritance().IsPending {
		return nil, entry.Errorf(entry.CodeNotReady, "port %s has not opened yet; run the command again once it has", shard)
	}
	named := map[uint64]entry.GrantState{}
	for _, position := range positions {
		for position != entry.RootGrant {
			grant, isLive := state.FindLiveGrant(position)
			if !isLive {
				return nil, entry.Errorf(entry.CodeNotReady, "grant %d of %s has ended during the command; run it again", position, shard)
			}
			named[position], position = grant.GrantState, grant.Parent
		}
	}
	plan := new(HoldRulePlan)
	for _, position := range slices.Sorted(maps.Keys(named)) {
		plan.Grants = append(plan.Grants, named[position])
	}
	return plan, nil
}

package client

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// CheckLegalHolds fails with entry.CodeLegalHold if the shard would now refuse a tombstone of p for that reason.
// The replicas enforce the holds in any case. If a hold may exist, it replays the shard from its last checkpoint.
func (p *ErasurePlan) CheckLegalHolds(ctx context.Context, c *Client) error {
	if !p.hasLevel5 || p.SearchErr != nil {
		return nil //nolint:nilerr // A key that cannot read the shard cannot read its holds.
	}
	if mayHave, err := mayHaveLegalHolds(ctx, c, p.Shard); err != nil || !mayHave {
		return err
	}
	state, err := c.GetConfirmedVerifier(ctx, p.Shard)
	if err != nil {
		return err
	}
	for index, target := range slices.Concat(p.Targets, p.staleLinks, p.aliasTargets) {
		refusal := state.GetLegalHolds().CheckTarget(target.KeyHash)
		if refusal != nil && index < len(p.Matches) {
			return entry.Errorf(refusal.Code, "%s refuses to erase %.80q, so nothing was erased: %s", p.Shard, p.Matches[index].Key, refusal.Message)
		} else if refusal != nil {
			return refusal
		}
	}
	return nil
}

// mayHaveLegalHolds reports whether shard has ever had a legal hold, or may have inherited one. It fails only if it cannot read shard.
func mayHaveLegalHolds(ctx context.Context, c *Client, shard entry.ShardName) (bool, error) {
	shards, err := c.AddPredecessors(ctx, []entry.ShardName{shard})
	if err != nil || len(shards) > 1 {
		return err == nil, err
	}
	for _, err := range c.FindRecords(ctx, shard, Query{Kind: entry.KindLegalHold}) {
		return err == nil, err
	}
	return false, nil
}

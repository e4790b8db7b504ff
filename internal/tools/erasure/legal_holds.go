package erasure

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// checkLegalHolds names a held key of plan before any shard has erased anything. Only the replicas' verdict
// enforces a hold, so holds that cannot be read do not prevent the attempt.
func checkLegalHolds(ctx context.Context, logClient *client.Client, plan *Plan) error {
	if len(plan.Matches) == 0 {
		return nil
	}
	if holds, err := logClient.GetLegalHolds(ctx, plan.Shard); err == nil {
		for _, match := range plan.Matches {
			if refusal := holds.CheckTargets(match.target); refusal != nil {
				return entry.Errorf(refusal.Code, "key %q cannot be erased in %s: %s. Nothing was erased", match.Key, plan.Shard, refusal.Message)
			}
		}
	}
	return nil
}

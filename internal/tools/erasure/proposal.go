package erasure

import (
	"context"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// SubmitProposal checks the tombstones of proposal for holds that removable lacks, and then calls submit. It repeats both if
// a key gets an event between them. It returns the results of the last call, if any, and the error of the last check.
func SubmitProposal(ctx context.Context, logClient *client.Client, proposal *client.Proposal, removable client.RemovableHolds, submit func() []client.Result) (results []client.Result, _ error) {
	for range client.MaxErasureAttempts {
		check := checkHolds
		if results != nil {
			// Earlier tombstones may be saved, which the errors of checkHolds deny.
			check = client.RemovableHolds.CheckHolds
		}
		if err := setConditions(ctx, logClient, proposal, removable, check); err != nil {
			return results, err
		}
		results = submit()
		if !slices.ContainsFunc(results, func(result client.Result) bool { return entry.GetCode(result.Err) == entry.CodeUnsafeChange }) {
			break
		}
	}
	return results, nil
}

// setConditions passes the holds of the tombstones that are not yet saved to check, and sets their conditions.
func setConditions(ctx context.Context, logClient *client.Client, proposal *client.Proposal, removable client.RemovableHolds, check func(client.RemovableHolds, []client.ErasedHold, error) error) error {
	if err := removable.ValidateTypes(); err != nil || slices.Contains(removable, client.AllHolds) {
		return err
	}
	tombstones := map[entry.ShardName][]*entry.Tombstone{}
	for _, proposed := range proposal.Entries {
		if proposed.Entry.Tombstone == nil {
			continue
		}
		if isUsed, err := logClient.IsSequenceUsed(ctx, proposed); err != nil || !isUsed {
			tombstones[proposed.Shard] = append(tombstones[proposed.Shard], proposed.Entry.Tombstone)
		}
	}
	shards := slices.Sorted(maps.Keys(tombstones))
	for _, shard := range shards {
		var targets []entry.Target
		for _, tombstone := range tombstones[shard] {
			targets = append(targets, tombstone.Targets...)
		}
		report, searchErr := findOpenHolds(ctx, logClient, shard, shards, targets, 0)
		if err := check(removable, report.Holds, searchErr); err != nil {
			return err
		}
		for _, tombstone := range tombstones[shard] {
			if err := report.SetCondition(tombstone); err != nil {
				return err
			}
		}
	}
	return nil
}

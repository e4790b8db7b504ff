package client

import (
	"cmp"
	"context"
	"slices"
)

// SubmitCheckedProposal checks the tombstones of proposal for holds as PlanErasureRequest does, and then calls submit, which
// must pass proposal to SubmitProposal. It repeats both if a key gets an event between them. It returns the results of the last call, if any,
// and the error of the last check or a TombstoneResult.CheckErr.
func (c *Client) SubmitCheckedProposal(ctx context.Context, proposal *Proposal, removable RemovableHolds, submit func() []Result) (results []Result, checkErr error) {
	if err := removable.ValidateTypes(); err != nil {
		return nil, err
	}
	// pending has the indexes of the tombstones that need a check and are not saved.
	var pending []int
	shards := slices.Clone(proposal.Scope.Shards)
	for index, proposed := range proposal.Entries {
		if proposed.Entry.Tombstone != nil && !removable.hasAll() {
			if isUsed, err := c.IsSequenceUsed(ctx, proposed); err != nil || !isUsed {
				pending = append(pending, index)
			}
			shards = append(shards, proposed.Shard)
		}
	}
	check := c.newHoldCheck(slices.Compact(slices.Sorted(slices.Values(shards))), removable)
	for attemptCount := 0; attemptCount < MaxErasureAttempts; attemptCount++ {
		if err := check.setConditions(ctx, proposal, pending, results == nil); err != nil {
			return results, cmp.Or(checkErr, err)
		}
		results = submit()
		pendingCount := len(pending)
		pending = slices.DeleteFunc(pending, func(index int) bool {
			proposed, result := &proposal.Entries[index], results[index]
			if uncovered := check.listUncoveredTargets(proposed.Shard, proposed.Entry.Tombstone); result.Outcome == Saved && len(uncovered) != 0 {
				checkErr = cmp.Or(checkErr, check.checkSavedTombstone(ctx, proposed.Shard, uncovered, result.Receipt.Position))
			}
			return result.Outcome == Saved
		})
		if !proposal.hasFailedCondition {
			break
		} else if len(pending) < pendingCount {
			// The limit is for one tombstone, since each saved one can fail the condition of the next.
			attemptCount = -1
		}
		if len(pending) != 0 {
			check.switchWatch(proposal.Entries[pending[0]].Entry.Tombstone.Condition)
		}
	}
	return results, checkErr
}

// setConditions checks the tombstones at indexes of proposal, and sets their conditions.
func (h *holdCheck) setConditions(ctx context.Context, proposal *Proposal, indexes []int, isFirstAttempt bool) error {
	var targets []shardTarget
	for _, index := range indexes {
		targets = append(targets, listShardTargets(proposal.Entries[index].Shard, proposal.Entries[index].Entry.Tombstone.Targets)...)
	}
	report, searchErr := h.findChangedHolds(ctx, targets, nil)
	err := h.removable.CheckHolds(report.holds, searchErr)
	if isFirstAttempt {
		err = addHoldAdvice(err, searchErr)
	}
	for _, index := range indexes {
		if proposed := &proposal.Entries[index]; err == nil {
			proposed.Entry.Tombstone.Condition, err = h.newCondition(ctx, proposed.Shard, proposed.Entry.Tombstone.Targets, report.positions[proposed.Shard], report)
		}
	}
	if err != nil || len(indexes) == 0 {
		return err
	}
	// The first tombstone fails each later condition that watches all.
	first := &proposal.Entries[indexes[0]]
	return h.client.skipUnrelatedTombstones(ctx, first.Shard, first.Entry.Tombstone, h)
}

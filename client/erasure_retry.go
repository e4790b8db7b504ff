package client

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// MaxErasureAttempts limits how often one target is checked and sent while its tombstone's keys keep receiving events.
const MaxErasureAttempts = 32

// TombstoneResult is the result for the next TargetCount targets of an erasure.
type TombstoneResult struct {
	Result
	TargetCount int
}

// TombstonePlanner checks up to entry.MaxTargets targets for holds, and returns their one tombstone.
type TombstonePlanner func(targets []entry.Target) ([]entry.Entry, error)

// AppendTombstones is AppendEntries that checks and sends a tombstone again if its condition fails. It bisects a tombstone
// whose targets keep receiving events, so it can return more results than tombstones. They are in the order of the targets.
// Of a key without packings and open holds that fails every attempt, it erases the events singly, up to the confirmed head.
//
// It calls planAgain, concurrently, for targets whose holds may have changed. An error of planAgain becomes their refusal.
func (c *Client) AppendTombstones(ctx context.Context, shard entry.ShardName, tombstones []entry.Entry, planAgain TombstonePlanner) []TombstoneResult {
	return slices.Concat(c.appendTombstoneParts(ctx, shard, tombstones, planAgain)...)
}

// appendTombstoneParts is AppendTombstones with one list of results for each of tombstones.
func (c *Client) appendTombstoneParts(ctx context.Context, shard entry.ShardName, tombstones []entry.Entry, planAgain TombstonePlanner) [][]TombstoneResult {
	retrier := tombstoneRetrier{client: c, shard: shard, planAgain: planAgain, writer: c.NewWriter(shard, WriterOptions{isDirect: true})}
	defer retrier.writer.Close()
	parts := make([][]TombstoneResult, len(tombstones))
	var retries errgroup.Group
	retries.SetLimit(maxSearchRequests)
	for index, result := range c.AppendEntries(ctx, shard, tombstones...) {
		retries.Go(func() error {
			parts[index] = retrier.retryTombstone(ctx, tombstones[index].Tombstone, result, 1, false)
			return nil
		})
	}
	_ = retries.Wait() // Errors are in parts.
	return parts
}

type tombstoneRetrier struct {
	client    *Client
	shard     entry.ShardName
	planAgain TombstonePlanner
	// writer serves all attempts, so that no connection setup lies between a check and its tombstone.
	writer *Writer
	// pacerMutex serializes pacer.waitToSend.
	pacerMutex sync.Mutex
	pacer      erasurePacer
}

// retryTombstone returns the final results for tombstone, whose attempt number attemptCount had result.
func (r *tombstoneRetrier) retryTombstone(ctx context.Context, tombstone *entry.Tombstone, result Result, attemptCount int, shouldBisect bool) (results []TombstoneResult) {
	partSize := len(tombstone.Targets)
	hasFailed := entry.GetCode(result.Err) == entry.CodeConditionFailed && tombstone.Condition != nil
	if attemptCount == MaxErasureAttempts || !hasFailed {
		if hasFailed && partSize == 1 && tombstone.Targets[0].Position == 0 {
			result = r.client.eraseUpToHead(ctx, r.shard, tombstone.Targets[0], result)
		}
		return []TombstoneResult{{result, partSize}}
	}
	if shouldBisect {
		// An even size keeps the two results of ListEventTargets in one tombstone.
		if partSize = (partSize + 1) / 2; hasHoldReference(tombstone.Targets) {
			partSize += partSize % 2
		}
	}
	for targets := range slices.Chunk(tombstone.Targets, partSize) {
		part := entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: targets, Condition: tombstone.Condition}}
		r.pacerMutex.Lock()
		r.pacer.waitToSend(ctx, &part)
		r.pacerMutex.Unlock()
		hasTargetEvent, err := r.renewCondition(ctx, part.Tombstone, len(targets) < len(tombstone.Targets))
		if err != nil {
			results = append(results, TombstoneResult{newFailedResult(entry.AsError(err), false), len(targets)})
			continue
		}
		result := r.writer.appendAndWait(ctx, newPendingEntry(part))
		r.pacer.addResult(result)
		// A container's events cause no bisection: they can fail every part, down to single targets.
		results = append(results, r.retryTombstone(ctx, part.Tombstone, result, attemptCount+1, hasTargetEvent)...)
	}
	return results
}

// renewCondition replaces the condition of tombstone by one at the confirmed head, and reports whether a target has an event between the two.
// It reads whole histories only if such an event may affect holds, or if isPart and the condition may watch another part's containers.
func (r *tombstoneRetrier) renewCondition(ctx context.Context, tombstone *entry.Tombstone, isPart bool) (hasTargetEvent bool, _ error) {
	head, err := r.client.GetConfirmedHead(ctx, r.shard, 0)
	if err != nil {
		return false, err
	}
	previous, isTarget := tombstone.Condition, mapConditionKeys(tombstone)
	needsPlan := head.Size <= previous.Position || isPart && len(previous.WatchedKeyHashes) > 0
	for keyHashes := range slices.Chunk(slices.Collect(maps.Keys(isTarget)), proof.MaxSelectorKeys) {
		if head.Size <= previous.Position {
			break
		}
		for record, err := range r.client.FindRecords(ctx, r.shard, Query{keyHashes: keyHashes, From: previous.Position + 1, To: head.Size}) {
			if err != nil {
				return false, err
			}
			for index := range record.Entry.Events {
				event := &record.Entry.Events[index]
				if isTargetEvent, isWatched := isTarget[event.KeyHash]; isWatched {
					hasTargetEvent, needsPlan = hasTargetEvent || isTargetEvent, needsPlan || MayAffectHolds(event)
				}
			}
		}
	}
	if !needsPlan {
		tombstone.Condition = &entry.ErasureCondition{Position: head.Size, WatchedKeyHashes: previous.WatchedKeyHashes}
		return hasTargetEvent, nil
	}
	planned, err := r.planAgain(tombstone.Targets)
	if err == nil {
		tombstone.Condition = planned[0].Tombstone.Condition
	}
	return hasTargetEvent, err
}

// mapConditionKeys maps each key whose events fail the condition of tombstone to whether it is a target's.
func mapConditionKeys(tombstone *entry.Tombstone) map[entry.KeyHash]bool {
	isTarget := map[entry.KeyHash]bool{}
	for _, keyHash := range tombstone.Condition.WatchedKeyHashes {
		isTarget[keyHash] = false
	}
	for _, target := range tombstone.Targets {
		if _, isWatched := isTarget[target.KeyHash]; isWatched || target.Position == 0 {
			isTarget[target.KeyHash] = true
		}
	}
	return isTarget
}

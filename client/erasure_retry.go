package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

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
	// CheckErr is set if the tombstone is saved, but has or may have removed a hold by an event that no condition could cover.
	CheckErr error
}

// TombstonePlanner checks up to entry.MaxTargets targets for holds, and returns their one tombstone.
type TombstonePlanner func(targets []entry.Target) ([]entry.Entry, error)

// AppendTombstones is AppendEntries that checks and sends a tombstone again if its condition fails. It bisects a tombstone
// whose targets keep receiving events, so it can return more results than tombstones. They are in the order of the targets.
// Of a key that fails every attempt, has no open hold and cannot be a parent, it erases the events singly, up to the confirmed head.
//
// It calls planAgain, concurrently, for targets whose holds may have changed. An error of planAgain becomes their refusal.
func (c *Client) AppendTombstones(ctx context.Context, shard entry.ShardName, tombstones []entry.Entry, planAgain TombstonePlanner) []TombstoneResult {
	return slices.Concat(c.appendTombstoneParts(ctx, shard, tombstones, nil, planAgain)...)
}

// appendTombstoneParts is AppendTombstones with one list of results for each of tombstones. check, unless nil, has planned them.
func (c *Client) appendTombstoneParts(ctx context.Context, shard entry.ShardName, tombstones []entry.Entry, check *holdCheck, planAgain TombstonePlanner) [][]TombstoneResult {
	retrier := tombstoneRetrier{client: c, shard: shard, check: check, planAgain: planAgain, writer: c.NewWriter(shard, WriterOptions{isDirect: true})}
	defer retrier.writer.Close()
	var covered []entry.Entry
	isUncovered := make([]bool, len(tombstones))
	for index, content := range tombstones {
		if isUncovered[index] = len(check.listUncoveredTargets(shard, content.Tombstone)) != 0; !isUncovered[index] {
			covered = append(covered, content)
		}
	}
	coveredResults := c.AppendEntries(ctx, shard, covered...)
	parts := make([][]TombstoneResult, len(tombstones))
	var retries errgroup.Group
	retries.SetLimit(maxSearchRequests)
	// exclusion keeps the erasure's own tombstones from failing a condition that watches all.
	var exclusion sync.RWMutex
	for index, content := range tombstones {
		var result TombstoneResult
		if !isUncovered[index] {
			result.Result, coveredResults = coveredResults[0], coveredResults[1:]
		}
		retries.Go(func() error {
			tombstone, lock := *content.Tombstone, exclusion.RLocker()
			if tombstone.Condition.WatchesTombstones() {
				lock = &exclusion
			}
			lock.Lock()
			defer lock.Unlock()
			if isUncovered[index] {
				retrier.waitToSend(ctx, &tombstone)
				result = retrier.sendTombstone(ctx, &tombstone, retrier.planCondition(ctx, &tombstone))
			}
			parts[index] = retrier.retryTombstone(ctx, &tombstone, result, 1, false)
			return nil
		})
	}
	_ = retries.Wait() // Errors are in parts.
	return parts
}

type tombstoneRetrier struct {
	client    *Client
	shard     entry.ShardName
	check     *holdCheck
	planAgain TombstonePlanner
	// writer serves all attempts, so that no connection setup lies between a check and its tombstone.
	writer *Writer
	// pacerMutex serializes pacer.waitToSend.
	pacerMutex sync.Mutex
	pacer      erasurePacer
}

// retryTombstone returns the final results for tombstone, whose attempt number attemptCount had result.
func (r *tombstoneRetrier) retryTombstone(ctx context.Context, tombstone *entry.Tombstone, result TombstoneResult, attemptCount int, shouldBisect bool) (results []TombstoneResult) {
	partSize := len(tombstone.Targets)
	hasFailed := entry.GetCode(result.Err) == entry.CodeConditionFailed && tombstone.Condition != nil
	if attemptCount == MaxErasureAttempts || !hasFailed {
		if hasFailed && partSize == 1 && tombstone.Targets[0].Position == 0 {
			result = r.eraseUpToHead(ctx, tombstone.Targets[0], result)
		}
		result.TargetCount = partSize
		return []TombstoneResult{result}
	}
	if shouldBisect {
		partSize = (partSize + 1) / 2
	}
	for _, targets := range splitTargets(tombstone.Targets, partSize) {
		part := &entry.Tombstone{Targets: targets, Condition: tombstone.Condition}
		r.waitToSend(ctx, part)
		hasTargetEvent, err := r.renewCondition(ctx, part, len(targets) < len(tombstone.Targets))
		// A container's events cause no bisection: they can fail every part, down to single targets.
		results = append(results, r.retryTombstone(ctx, part, r.sendTombstone(ctx, part, err), attemptCount+1, hasTargetEvent)...)
	}
	return results
}

func (r *tombstoneRetrier) waitToSend(ctx context.Context, tombstone *entry.Tombstone) {
	r.pacerMutex.Lock()
	defer r.pacerMutex.Unlock()
	r.pacer.waitToSend(ctx, &entry.Entry{Kind: entry.KindTombstone, Tombstone: tombstone})
}

// sendTombstone appends tombstone, and then checks its uncovered targets again. It refuses it if planErr is not nil.
func (r *tombstoneRetrier) sendTombstone(ctx context.Context, tombstone *entry.Tombstone, planErr error) TombstoneResult {
	return r.sendAndCheck(ctx, tombstone, r.check.listUncoveredTargets(r.shard, tombstone), planErr)
}

func (r *tombstoneRetrier) sendAndCheck(ctx context.Context, tombstone *entry.Tombstone, uncovered []entry.Target, planErr error) (result TombstoneResult) {
	if planErr != nil {
		return TombstoneResult{Result: newFailedResult(entry.AsError(planErr), false)}
	}
	result.Result = r.writer.appendAndWait(ctx, newPendingEntry(entry.Entry{Kind: entry.KindTombstone, Tombstone: new(*tombstone)}))
	if r.pacer.addResult(result.Result); result.Outcome == Saved && len(uncovered) != 0 {
		result.CheckErr = r.check.checkSavedTombstone(ctx, r.shard, uncovered, result.Receipt.Position)
	}
	return result
}

// planCondition checks the targets of tombstone again, and replaces its condition.
func (r *tombstoneRetrier) planCondition(ctx context.Context, tombstone *entry.Tombstone) error {
	planned, err := r.planAgain(tombstone.Targets)
	if err != nil {
		return err
	} else if len(planned) != 1 {
		return entry.Errorf(entry.CodeLimitExceeded, "the %d targets of one tombstone were packed into over %d containers during the erasure", len(tombstone.Targets), entry.MaxWatchedKeys)
	}
	tombstone.Condition = planned[0].Tombstone.Condition
	return r.client.skipUnrelatedTombstones(ctx, r.shard, tombstone, r.check)
}

// renewCondition replaces the condition of tombstone by one at the confirmed head, and reports whether a target has an event between the two.
// It reads whole histories only if such an event may affect holds, if another shard's may, or if isPart and the condition may watch another part's containers.
func (r *tombstoneRetrier) renewCondition(ctx context.Context, tombstone *entry.Tombstone, isPart bool) (hasTargetEvent bool, _ error) {
	head, err := r.client.GetConfirmedHead(ctx, r.shard, 0)
	if err != nil {
		return false, err
	}
	previous, isTarget := tombstone.Condition, mapConditionKeys(tombstone)
	needsPlan := r.check.switchWatch(previous) || head.Size <= previous.Position || previous.WatchesTombstones() || isPart && len(previous.WatchedKeyHashes) > 0 || len(r.check.listUncoveredTargets(r.shard, tombstone)) != 0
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
					hasTargetEvent, needsPlan = hasTargetEvent || isTargetEvent, needsPlan || mayAffectHolds(event)
				}
			}
		}
	}
	if !needsPlan {
		tombstone.Condition = &entry.ErasureCondition{Position: head.Size, WatchedKeyHashes: previous.WatchedKeyHashes}
		return hasTargetEvent, nil
	}
	return hasTargetEvent, r.planCondition(ctx, tombstone)
}

// skipUnrelatedTombstones moves a condition that watches all tombstones to the confirmed head, unless a record since its position names a key that decides its holds.
// Otherwise each unrelated erasure during a long check would fail it. check, unless nil, has planned tombstone.
func (c *Client) skipUnrelatedTombstones(ctx context.Context, shard entry.ShardName, tombstone *entry.Tombstone, check *holdCheck) error {
	previous := tombstone.Condition
	if !previous.WatchesTombstones() {
		return nil
	}
	// A condition has only canonical spellings, so only check knows the others.
	if state, err := c.GetCachedRegistry(ctx, shard.GetCountry()); err != nil || check == nil && state.MayHaveUnlistedSpellings(shard) {
		return err
	}
	head, err := c.GetConfirmedHead(ctx, shard, 0)
	if err != nil || head.Size <= previous.Position {
		return err
	}
	queries := []Query{{Kind: entry.KindTombstone}}
	for keyHashes := range slices.Chunk(slices.Collect(maps.Keys(mapConditionKeys(tombstone))), proof.MaxSelectorKeys) {
		queries = append(queries, Query{keyHashes: keyHashes})
	}
	var hasRelatedRecord atomic.Bool
	var searches errgroup.Group
	searches.SetLimit(maxSearchRequests)
	for _, query := range queries {
		query.From, query.To = previous.Position+1, head.Size
		searches.Go(func() error {
			for record, err := range c.FindRecords(ctx, shard, query) {
				if err != nil {
					return err
				} else if query.keyHashes != nil || check.hasAnyRow(shard, record.Entry.Tombstone.Targets) {
					hasRelatedRecord.Store(true)
					break
				}
			}
			return nil
		})
	}
	if err := searches.Wait(); err != nil || hasRelatedRecord.Load() {
		return err
	}
	tombstone.Condition = &entry.ErasureCondition{Position: head.Size, WatchedKeyHashes: previous.WatchedKeyHashes}
	return nil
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

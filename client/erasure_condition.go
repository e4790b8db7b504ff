package client

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// planTombstones checks targets at the confirmed head of shard, and returns their tombstones.
func (h *holdCheck) planTombstones(ctx context.Context, shard entry.ShardName, targets []entry.Target) ([]entry.Entry, error) {
	report, searchErr := h.findChangedHolds(ctx, listShardTargets(shard, targets), nil)
	if err := h.removable.CheckHolds(report.holds, searchErr); err != nil {
		return nil, err
	}
	return h.newTombstones(ctx, shard, targets, report.positions[shard], report)
}

// newTombstones is entry.NewTombstones with the result of newCondition. It halves a tombstone that would watch too many keys.
func (h *holdCheck) newTombstones(ctx context.Context, shard entry.ShardName, targets []entry.Target, position uint64, report holdReport) (tombstones []entry.Entry, _ error) {
	for parts := splitTargets(targets, entry.MaxTargets); len(parts) > 0; {
		part := parts[0]
		condition, err := h.newCondition(ctx, shard, part, position, report)
		if err != nil {
			return nil, err
		} else if halves := splitTargets(part, (len(part)+1)/2); isFullCondition(condition) && len(halves) > 1 {
			parts = slices.Replace(parts, 0, 1, halves...)
			continue
		} else if isFullCondition(condition) && !h.checksAgain {
			return nil, entry.Errorf(entry.CodeLimitExceeded, "a key is in %d or more containers, which no condition covers; use PlanErasureRequest", entry.MaxWatchedKeys)
		}
		parts, tombstones = parts[1:], append(tombstones, entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: part, Condition: condition}})
	}
	return tombstones, nil
}

// splitTargets divides targets into parts of up to size targets. The check for holds covers a key's events only together,
// so adjacent ones stay in one part, even a larger one, of up to entry.MaxTargets.
func splitTargets(targets []entry.Target, size int) (parts [][]entry.Target) {
	continuesKey := func(index int) bool {
		return 0 < index && index < len(targets) && targets[index].Position != 0 && targets[index].KeyHash == targets[index-1].KeyHash
	}
	for len(targets) > 0 {
		end := min(size, len(targets))
		for continuesKey(end) {
			end--
		}
		for end == 0 || end < entry.MaxTargets && continuesKey(end) {
			end++
		}
		parts, targets = append(parts, targets[:end:end]), targets[end:]
	}
	return parts
}

// newCondition returns the condition that no key which decides the holds of targets has an event in shard after position.
// It watches up to entry.MaxWatchedKeys of them. It is nil if there is no such key, or below entry.FeatureLevelRecordedFacts.
func (h *holdCheck) newCondition(ctx context.Context, shard entry.ShardName, targets []entry.Target, position uint64, report holdReport) (*entry.ErasureCondition, error) {
	if isConditional, err := h.isConditional(ctx, shard); err != nil || !isConditional {
		return nil, err
	}
	shardID, err := h.client.GetShardID(ctx, shard)
	if err != nil {
		return nil, err
	}
	mapWatchedKeys := func(usesContainers bool) map[entry.KeyHash]bool {
		isWatched := map[entry.KeyHash]bool{}
		for _, target := range targets {
			address := shardTarget{shard: shard, Target: target}
			keys := report.dependencies[address]
			if containers := report.unheldContainers[address]; usesContainers && containers != nil {
				keys = slices.Concat(keys, containers)
			} else if report.watchesTombstones[address] {
				// Two erasures can each be harmless only because the other's target keeps or ends a link. This hash is sorted first.
				isWatched[entry.AnyTombstone] = true
			}
			// Where conditions apply, only the canonical spelling gets new events.
			for _, key := range keys {
				if keyHash := entry.HashKey(shardID, []byte(key)); target != (entry.Target{KeyHash: keyHash}) {
					isWatched[keyHash] = true
				}
			}
		}
		return isWatched
	}
	isWatched := mapWatchedKeys(true)
	if isWatched[entry.AnyTombstone] || len(isWatched) >= entry.MaxWatchedKeys {
		isWatched = mapWatchedKeys(false)
	}
	hasWholeKey := slices.ContainsFunc(targets, func(target entry.Target) bool { return target.Position == 0 })
	if !hasWholeKey && len(isWatched) == 0 {
		return nil, nil
	}
	watched := slices.SortedFunc(maps.Keys(isWatched), func(a, b entry.KeyHash) int { return bytes.Compare(a[:], b[:]) })
	return &entry.ErasureCondition{Position: position, WatchedKeyHashes: watched[:min(len(watched), entry.MaxWatchedKeys)]}, nil
}

// switchWatch makes the next conditions watch containers if failed has watched tombstones, and otherwise tombstones. Only a bulk
// erasure together with a busy former container then fails every attempt. It reports whether that is a change. h may be nil.
func (h *holdCheck) switchWatch(failed *entry.ErasureCondition) (hasChanged bool) {
	if h == nil {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	hasChanged, h.prefersContainers = h.prefersContainers != failed.WatchesTombstones(), failed.WatchesTombstones()
	return hasChanged
}

// isFullCondition reports whether a result of newCondition may omit keys.
func isFullCondition(condition *entry.ErasureCondition) bool {
	return condition != nil && len(condition.WatchedKeyHashes) == entry.MaxWatchedKeys
}

// isConditional reports whether the replicas of shard evaluate conditions.
func (h *holdCheck) isConditional(ctx context.Context, shard entry.ShardName) (bool, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	level, err := h.fetchFeatureLevel(ctx, shard.GetCountry())
	return level >= entry.FeatureLevelRecordedFacts, err
}

// listUncoveredTargets returns the targets of tombstone whose holds can change without a failure of its condition:
// by an event in another shard or past the limit of watched keys, by a tombstone before entry.FeatureLevelProvedFacts, or by any if shard has no conditions. h may be nil.
func (h *holdCheck) listUncoveredTargets(shard entry.ShardName, tombstone *entry.Tombstone) []entry.Target {
	if h == nil {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// A country's shard can get a port at any time.
	isOnlyShard := len(h.coveredShards) == 1 && string(shard) != shard.GetCountry()
	return slices.DeleteFunc(slices.Clone(tombstone.Targets), func(target entry.Target) bool {
		if tombstone.Condition == nil && target.Position == 0 {
			return false
		}
		row := h.rows[rowAddress{shard, target.KeyHash}]
		return row == nil || !row.mayChangeHolds[target] || tombstone.Condition != nil && isOnlyShard && !isFullCondition(tombstone.Condition) && !tombstone.Condition.WatchesTombstones()
	})
}

// checkSavedTombstone returns the TombstoneResult.CheckErr of the tombstone at position, of which uncovered are the listUncoveredTargets.
func (h *holdCheck) checkSavedTombstone(ctx context.Context, shard entry.ShardName, uncovered []entry.Target, position uint64) error {
	report, err := h.findChangedHolds(ctx, listShardTargets(shard, uncovered), map[entry.ShardName]uint64{shard: position})
	if err != nil {
		return fmt.Errorf("the tombstone at position %d of %s is saved, but the check for holds that were opened meanwhile failed: %w", position, shard, err)
	}
	changed := slices.DeleteFunc(report.holds, func(hold ErasedHold) bool { return hold.Shard == shard && hold.Position > position })
	if unnamed := h.removable.listUnnamedHolds(changed); len(unnamed) != 0 {
		return entry.Errorf(entry.CodeUnsafeChange, "the tombstone at position %d of %s is saved, but concurrent events made it %s; tell the authority of each hold", position, shard, describeChanges(unnamed))
	}
	if unreadCount := h.countUnreadEvents(shard, uncovered, position); unreadCount != 0 {
		return entry.Errorf(entry.CodeUnsafeChange, "the tombstone at position %d of %s is saved, but has erased %d concurrent events that the check had not read; "+
			"if one was a packing, its shipment has lost its container's holds. After 'chainlog upgrade finalize' the replicas prevent that", position, shard, unreadCount)
	}
	return nil
}

// countUnreadEvents returns the sum of the unreadCounts of targets for the tombstone at position.
func (h *holdCheck) countUnreadEvents(shard entry.ShardName, targets []entry.Target, position uint64) (unreadCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, target := range targets {
		if row := h.rows[rowAddress{shard, target.KeyHash}]; row != nil && target.Position == 0 {
			unreadCount += row.unreadCounts[position]
		}
	}
	return unreadCount
}

// fetchFeatureLevel has one answer for the whole erasure. It uses the cached registry if the current one is unavailable,
// which must not prevent an erasure. The caller holds h.mutex.
func (h *holdCheck) fetchFeatureLevel(ctx context.Context, country string) (entry.FeatureLevel, error) {
	if level, isKnown := h.featureLevels[country]; isKnown {
		return level, nil
	}
	state, err := h.client.GetCachedRegistry(ctx, country)
	if err != nil {
		return 0, err
	}
	if state.GetFeatureLevel() < entry.FeatureLevelRecordedFacts {
		if current, err := h.client.GetRegistry(ctx, country); err == nil {
			state = current
		}
	}
	h.featureLevels[country] = state.GetFeatureLevel()
	return state.GetFeatureLevel(), nil
}

func getErasureCondition(content *entry.Entry) *entry.ErasureCondition {
	if content.Tombstone == nil {
		return nil
	}
	return content.Tombstone.Condition
}

package client

import (
	"bytes"
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// HoldReport is the result of FindErasedHolds.
type HoldReport struct {
	Holds []ErasedHold
	// position is the last one that Holds reflects.
	position uint64
	// watchedKeys has the keys in the erasure's shard that decide a target's holds, except that of a whole-key target.
	watchedKeys map[entry.Target][]entry.KeyHash
	// isConditional is false below entry.FeatureLevelRecordedFacts.
	isConditional bool
}

// SetCondition lets tombstone be saved only while the report is current for its targets.
func (r *HoldReport) SetCondition(tombstone *entry.Tombstone) error {
	var watched []entry.KeyHash
	hasWholeKey := false
	for _, target := range tombstone.Targets {
		watched, hasWholeKey = append(watched, r.watchedKeys[target]...), hasWholeKey || target.Position == 0
	}
	if tombstone.Condition = nil; !r.isConditional || !hasWholeKey && len(watched) == 0 {
		return nil
	}
	slices.SortFunc(watched, func(a, b entry.KeyHash) int { return bytes.Compare(a[:], b[:]) })
	if watched = slices.Compact(watched); len(watched) > entry.MaxWatchedKeys {
		return entry.Errorf(entry.CodeLimitExceeded, "the %d targets of one tombstone are in %d containers, expected at most %d; erase fewer keys at once",
			len(tombstone.Targets), len(watched), entry.MaxWatchedKeys)
	}
	tombstone.Condition = &entry.ErasureCondition{Position: r.position, WatchedKeyHashes: watched}
	return nil
}

// NewTombstones is entry.NewTombstones with SetCondition.
func (r *HoldReport) NewTombstones(targets []entry.Target) ([]entry.Entry, error) {
	tombstones := entry.NewTombstones(targets)
	for index := range tombstones {
		if err := r.SetCondition(tombstones[index].Tombstone); err != nil {
			return nil, err
		}
	}
	return tombstones, nil
}

// hasFeatureLevel uses the cached feature level if the registry is unavailable, which must not prevent an erasure.
func (c *Client) hasFeatureLevel(ctx context.Context, shard entry.ShardName, level entry.FeatureLevel) (bool, error) {
	state, err := c.GetCachedRegistry(ctx, shard.GetCountry())
	if err != nil {
		return false, err
	}
	if state.GetFeatureLevel() < level {
		if current, err := c.GetRegistry(ctx, shard.GetCountry()); err == nil {
			state = current
		}
	}
	return state.GetFeatureLevel() >= level, nil
}

func getErasureCondition(content *entry.Entry) *entry.ErasureCondition {
	if content.Tombstone == nil {
		return nil
	}
	return content.Tombstone.Condition
}

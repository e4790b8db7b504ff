package client

import (
	"context"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
)

// listWholeKeys returns the whole-key targets whose rows have had an event, and the shards in which those keys can have a hold that no target covers.
func (h *holdCheck) listWholeKeys(ctx context.Context, targets []shardTarget) (wholeKeys []shardTarget, mergedShards []entry.ShardName, _ error) {
	mergedShards, err := h.listMergedShards(ctx)
	if err != nil || len(mergedShards) == 0 || h.removable.hasAll() {
		return nil, nil, err
	}
	for _, target := range targets {
		if row := h.rows[rowAddress{target.shard, target.KeyHash}]; row != nil && target.Position == 0 && !row.IsEmpty() {
			h.linkRow(row, target.key)
			wholeKeys = append(wholeKeys, target)
		}
	}
	return wholeKeys, mergedShards, nil
}

// listLinks returns the distinct known links of targets.
func (h *holdCheck) listLinks(targets []shardTarget) (links []string) {
	for _, target := range targets {
		if link := h.getRow(target).link; link != "" {
			links = append(links, link)
		}
	}
	slices.Sort(links)
	return slices.Compact(links)
}

// prefetchPossibleParents does the reads of addPossibleParents for the keys that an earlier check has found. It precedes the
// request for the tombstone's head, so that a key's events during those reads do not fail the condition. The later calls repeat its errors.
func (h *holdCheck) prefetchPossibleParents(ctx context.Context, targets []shardTarget, positions map[entry.ShardName]uint64) {
	wholeKeys, mergedShards, _ := h.listWholeKeys(ctx, targets)
	if links := h.listLinks(wholeKeys); len(links) != 0 {
		_ = h.readShipments(ctx, mergedShards, links, positions)
	}
}

// addPossibleParents adds to deciding the other whole keys of targets that may have a hold through another shard.
// The erasure of a key ends the links of its contents in that shard, even if none of its own events there shows a packing.
// If those shards cannot be read, or if the key is unknown, it searches the target's shard for such contents instead.
func (h *holdCheck) addPossibleParents(ctx context.Context, targets, deciding []shardTarget, positions map[entry.ShardName]uint64) ([]shardTarget, error) {
	wholeKeys, mergedShards, err := h.listWholeKeys(ctx, targets)
	if err != nil {
		return nil, err
	}
	// A row whose events are all erased has its key only in its contents' packings.
	unlinked := slices.DeleteFunc(slices.Clone(wholeKeys), func(target shardTarget) bool { return h.getRow(target).link != "" })
	if _, err := h.findParents(ctx, unlinked, positions); err != nil {
		return nil, err
	}
	candidates := slices.DeleteFunc(wholeKeys, func(target shardTarget) bool { return h.getRow(target).MayChangeHolds(target.Target) })
	for _, target := range candidates {
		// The key can also get a hold there later, which no condition covers.
		h.getRow(target).markMayChangeHolds(target.Target)
	}
	links := h.listLinks(candidates)
	if len(links) == 0 {
		return deciding, nil
	}
	if readErr := h.readShipments(ctx, mergedShards, links, positions); readErr != nil {
		// The comparison of a known key needs those shards in any case.
		if len(h.listLinks(deciding)) != 0 {
			return nil, readErr
		}
		parents, err := h.findParents(ctx, candidates, positions)
		if err != nil || len(parents) == 0 {
			return deciding, err
		}
		cause := entry.AsError(readErr)
		return nil, entry.Errorf(cause.Code, "key %q has had contents in %s, and may have a hold in one of %v: %s", h.getRow(parents[0]).link, parents[0].shard, mergedShards, cause.Message)
	}
	for _, target := range candidates {
		if slices.ContainsFunc(h.histories[h.getRow(target).link], func(history *rules.History) bool {
			return history.MayChangeHolds(entry.Target{KeyHash: history.KeyHash})
		}) {
			deciding = append(deciding, shardTarget{shard: target.shard, Target: target.Target})
		}
	}
	return deciding, nil
}

// contentScan is one search of a shard for packings into the keys of some rows. Later checks continue it.
type contentScan struct {
	// position is the last one that packingPositions reflects for every row.
	position uint64
	// packingPositions has each row, with the first packing into it since its key's erasure, or math.MaxUint64.
	packingPositions map[*historyRow]uint64
	// linkedRows is indexed by link. unlinkedRows has the rows that had none when they were added.
	linkedRows   map[string][]*historyRow
	unlinkedRows map[entry.KeyHash]*historyRow
}

// findParents returns those of targets that an event of their shard, up to its element of positions, packs a key into. It links their rows.
func (h *holdCheck) findParents(ctx context.Context, targets []shardTarget, positions map[entry.ShardName]uint64) (parents []shardTarget, _ error) {
	for _, target := range targets {
		if h.contentScans[target.shard] == nil {
			h.contentScans[target.shard] = &contentScan{math.MaxUint64, map[*historyRow]uint64{}, map[string][]*historyRow{}, map[entry.KeyHash]*historyRow{}}
		}
		h.contentScans[target.shard].addRow(h.getRow(target))
	}
	for _, target := range targets {
		if err := h.continueScan(ctx, target.shard, positions[target.shard]); err != nil {
			return nil, err
		} else if h.contentScans[target.shard].packingPositions[h.getRow(target)] <= positions[target.shard] {
			parents = append(parents, target)
		}
	}
	return parents, nil
}

func (s *contentScan) addRow(row *historyRow) {
	if s.packingPositions[row] != 0 {
		return
	}
	s.position, s.packingPositions[row] = min(s.position, row.GetErasurePosition()), math.MaxUint64
	if row.link == "" {
		s.unlinkedRows[row.KeyHash] = row
	} else {
		s.linkedRows[row.link] = append(s.linkedRows[row.link], row)
	}
}

// continueScan extends the contentScan of shard to lastPosition.
func (h *holdCheck) continueScan(ctx context.Context, shard entry.ShardName, lastPosition uint64) error {
	scan := h.contentScans[shard]
	if scan.position >= lastPosition {
		return nil
	}
	shardID, err := h.client.GetShardID(ctx, shard)
	if err != nil {
		return err
	}
	err = h.client.visitPackings(ctx, shard, scan.position+1, lastPosition, func(container string, position uint64) bool {
		rows := slices.Clone(scan.linkedRows[container])
		if len(scan.unlinkedRows) != 0 {
			for _, spelling := range epcis.ListSpellings(container) {
				if row := scan.unlinkedRows[entry.HashKey(shardID, []byte(spelling))]; row != nil {
					rows = append(rows, row)
				}
			}
		}
		for _, row := range rows {
			if position > row.GetErasurePosition() {
				h.linkRow(row, container)
				scan.packingPositions[row] = min(scan.packingPositions[row], position)
			}
		}
		return true
	})
	if err == nil {
		scan.position = lastPosition
	}
	return err
}

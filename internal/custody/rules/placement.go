package rules

import (
	"cmp"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Placement is the part of a Shipment that an index lists.
type Placement struct {
	// Key, Holder and Container are those of the Shipment. HolderTime is in Unix microseconds.
	Key, Holder, Container string
	HolderTime             int64
	// HasOwnHold reports that one of the shipment's own rows has an open hold.
	HasOwnHold bool
}

// FindPlacement is GetShipment of a normalized key without the inherited holds, and needs no history for those. The result is zero without a row in memory.
func (m *Merger) FindPlacement(key string) (placement Placement) {
	row := m.Shipments[key]
	if row == nil || !row.isInMemory || !row.HasEvents() {
		return placement
	}
	r := &m.resolver
	r.Rows, r.IncompleteKeys, r.keyErasures = m, nil, m.keyErasures
	placement.Key, placement.HasOwnHold = row.Addresses[0].Key, len(row.openHolds) != 0
	// FindPossession finds these links cached.
	if row.Facts.HasParent() || row.Facts.HasEvictedLink() {
		links, gaps := r.getLinks(key, r.getEffectiveState(&row.State), true)
		for _, l := range links {
			if l.end == maxOrder {
				placement.Container = cmp.Or(placement.Container, l.parentKey)
			}
		}
		for _, gap := range gaps {
			if gap.isLatest {
				r.IncompleteKeys = append(r.IncompleteKeys, gap.key)
			}
		}
	}
	if latest := r.FindPossession(key, &row.State); len(latest.Holder) != 0 {
		placement.Holder, placement.HolderTime = string(latest.Holder), latest.Order.Time
	}
	m.addLinkedRows(r.linkedRows)
	m.IncompleteKeys = append(m.IncompleteKeys, r.IncompleteKeys...)
	return placement
}

// HasRowInMemory reports whether a loaded, normalized key has a row whose IsExpired is false.
func (m *Merger) HasRowInMemory(key string) bool {
	row := m.Shipments[key]
	return row != nil && row.isInMemory
}

// RaiseCombinedPositions raises positions to the last position of each row of a normalized key and of its
// past and present ancestors, if those rows are in several shards.
func (m *Merger) RaiseCombinedPositions(key string, positions map[entry.ShardName]uint64) {
	row := m.findRow(key)
	if len(row.shardFacts) < 2 && !row.Facts.HasParent() {
		return
	}
	var parts []shardFacts
	isListed := map[*MergedRow]bool{row: true}
	for queue := []*MergedRow{row}; len(queue) != 0; queue = queue[1:] {
		parts = append(parts, queue[0].shardFacts...)
		for _, parent := range queue[0].Facts.ListParents() {
			if parentRow := m.findRow(parent); !isListed[parentRow] {
				queue, isListed[parentRow] = append(queue, parentRow), true
			}
		}
	}
	if slices.ContainsFunc(parts, func(part shardFacts) bool { return part.shard != parts[0].shard }) {
		for _, part := range parts {
			positions[part.shard] = max(positions[part.shard], part.lastPosition)
		}
	}
}

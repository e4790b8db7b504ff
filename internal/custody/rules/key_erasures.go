package rules

import (
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// shardErasure says that a tombstone in shard erased all of a key's events there, up to the order end.
type shardErasure struct {
	shard entry.ShardName
	end   eventOrder
}

// getFactShard returns the shard of the state's fact at order. It is empty outside a MergedRow.
func (s *State) getFactShard(order eventOrder) entry.ShardName {
	for _, row := range s.shardFacts {
		if s.hasFactIn(row, order) {
			return row.shard
		}
	}
	return ""
}

// dependsOnOtherShard reports whether the link's event was repeated outside l.childShard, and the parent's events cover no delivery inside it.
func (r *Resolver) dependsOnOtherShard(child *State, l link, repetitions []eventOrder) bool {
	local := slices.DeleteFunc(slices.Clone(repetitions), func(order eventOrder) bool { return child.getFactShard(order) != l.childShard })
	if len(local) == len(repetitions) {
		return false
	}
	isCovered, _ := r.checkDeliveries(child, l, local)
	return !isCovered
}

// isErasedInOtherShard reports whether the erasure of key outside shard may have removed the end of a link that began at start.
func (r *Resolver) isErasedInOtherShard(key string, shard entry.ShardName, start eventOrder) bool {
	return slices.ContainsFunc(r.keyErasures[key], func(erasure shardErasure) bool {
		return start.isBefore(erasure.end) && erasure.shard != shard
	})
}

// TakeUncheckedKeys returns the keys whose erasure in shard would make an inherited holder of the answers so far unknown,
// except those of earlier calls. Such an erasure leaves no row. Pass their rows to AddKeyErasures, and then answer again.
func (m *Merger) TakeUncheckedKeys(shard entry.ShardName) (keys []string) {
	if m.checkedRows == nil {
		m.checkedRows = map[RowAddress]bool{}
	}
	for linked := range m.linkedRows {
		if address := (RowAddress{shard, linked.Key}); linked.Shard != shard && !m.checkedRows[address] {
			keys, m.checkedRows[address] = append(keys, linked.Key), true
		}
	}
	return keys
}

// AddKeyErasures records the erasures of whole keys in rows, which were read with ReadOptions.HasAllFacts.
// It reports whether there is any.
func (m *Merger) AddKeyErasures(rows StoredRows) (hasErasure bool, _ error) {
	if m.resolver = (Resolver{}); m.keyErasures == nil {
		m.keyErasures = map[string][]shardErasure{}
	}
	for _, row := range rows.Rows {
		decoded, err := decodeStoredRow(rows.Shard, row)
		if err != nil {
			return false, err
		}
		for f := range decoded.Facts.ListFacts(keyErasure) {
			key, logTime := epcis.NormalizeIdentifier(row.Key), f.GetOrder().logTime
			m.keyErasures[key], hasErasure = append(m.keyErasures[key], shardErasure{rows.Shard, eventOrder{logTime, logTime, math.MaxUint64}}), true
		}
	}
	return hasErasure, nil
}

func (m *Merger) addLinkedRows(addresses []RowAddress) {
	if m.linkedRows == nil && len(addresses) != 0 {
		m.linkedRows = map[RowAddress]bool{}
	}
	for _, address := range addresses {
		m.linkedRows[address] = true
	}
}

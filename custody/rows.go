package custody

import (
	"cmp"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/view"
)

// shardRows is the rowSource of one shard, frozen at one position.
type shardRows struct {
	reader *view.Reader
	shard  entry.ShardName
	// history, if not nil, is locked for reading, and replaces the facts of the shipments that it has.
	history *historyIndex
	// parents caches the states of parents.
	parents map[string]*rules.State
	// linkedRows, if not nil, receives the key hashes of the parents and merged spellings that are read.
	linkedRows map[entry.KeyHash]struct{}
	// err is the first error in decoding a state.
	err error
}

func (r *shardRows) addLinkedRow(key string) {
	if r.linkedRows != nil {
		r.linkedRows[entry.HashKey(r.reader.GetShardID(r.shard), []byte(key))] = struct{}{}
	}
}

func (r *shardRows) decodeRow(row view.Row) *rules.State {
	decoded, err := rules.DecodeState(row.State)
	r.err = cmp.Or(r.err, err)
	return &decoded
}

// mergeAliases returns the merged rows of a normalized key, or nil if it has no alias.
func (r *shardRows) mergeAliases(key string) *rules.MergedRow {
	aliases := listAliasRows(r.reader, r.shard, key)
	if len(aliases) == 0 {
		return nil
	}
	merged := &rules.MergedRow{}
	for _, spelling := range append(aliases, key) {
		r.addLinkedRow(spelling)
		if row := r.reader.Get(r.shard, []byte(spelling)); len(row.State) != 0 {
			merged.AddState(RowAddress{Shard: r.shard, Key: spelling}, *r.decodeRow(row))
		}
	}
	merged.FinishMerge()
	return merged
}

func (r *shardRows) GetState(key string) *rules.State {
	parent := r.parents[key]
	if parent == nil {
		if r.parents == nil || len(r.parents) >= rules.MaxParentCount {
			r.parents = map[string]*rules.State{}
		}
		r.addLinkedRow(key)
		if complete := r.history.findShipment(key); complete != nil {
			parent = &rules.State{Facts: complete.facts}
		} else if merged := r.mergeAliases(key); merged != nil {
			parent = &merged.State
		} else {
			parent = r.decodeRow(r.reader.Get(r.shard, []byte(key)))
		}
		r.parents[key] = parent
	}
	return parent
}

// getByKeyHash returns the key and the row in memory, if any, of a key hash that an index lists.
func (r *shardRows) getByKeyHash(keyHash entry.KeyHash) (string, view.Row) {
	row := r.reader.GetByKeyHash(r.shard, keyHash)
	if len(row.Key) == 0 && r.history != nil && r.history.shipments[keyHash] != nil {
		return r.history.shipments[keyHash].key, row
	}
	return string(row.Key), row
}

package custody

import (
	"cmp"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/view"
)

// listAliases returns the other spellings of a normalized key that have a row, in ascending order.
func listAliases(reader *view.Reader, shard entry.ShardName, key string) []string {
	// GetKeyIndex can wait, and only a Digital Link has aliases that cannot be listed.
	if !epcis.HasUnlistedSpellings(key) {
		return slices.DeleteFunc(epcis.ListSpellings(key)[1:], func(alias string) bool { return len(reader.Get(shard, []byte(alias)).Key) == 0 })
	}
	getIndex := reader.GetPartialIndex
	if reader.MayHaveUnlistedSpellings(shard) {
		getIndex = reader.GetKeyIndex
	}
	return listIndexedAliases(reader, shard, getIndex(shard).(*index), key)
}

func listIndexedAliases(reader *view.Reader, shard entry.ShardName, keyIndex *index, key string) (aliases []string) {
	for hash := range keyIndex.ListKeyHashes(formatAliasTerm(key)) {
		aliases = append(aliases, string(reader.GetByKeyHash(shard, hash).Key))
	}
	slices.Sort(aliases)
	return aliases
}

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
	aliases := listAliases(r.reader, r.shard, key)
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

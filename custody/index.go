package custody

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/view"
)

// fullRowFactCount is the number of facts of one kind from which a linked row enters the fact cache.
// It is below MaxFactCount, since one commit can add several.
const fullRowFactCount = MaxFactCount * 3 / 4

// index is the view.Index of a shard: what a read of one shipment needs beside its rows. Lists come from a keyIndex.
// Readers of a version call it during commits, so it may be later than their rows.
type index struct {
	factCache
	// fullRowFactCount is that constant, except in tests.
	fullRowFactCount int
	// keylessHoldCount is the number of rows that have an open hold and no key, which aliases lacks.
	keylessHoldCount atomic.Int64

	aliasMutex sync.RWMutex
	// aliases has the keys of the rows that are not normalized, in ascending order, by computeTermHash of the normalized key.
	aliases map[string][]string
	// keyRestoredAt maps each row that got an event after all its earlier ones were erased to a position at or after that event.
	keyRestoredAt map[entry.KeyHash]uint64
}

func getIndex(reader *view.Reader, shard entry.ShardName) *index {
	return reader.GetPartialIndex(shard).(*index)
}

// OnChange implements view.Index.
func (i *index) OnChange(change view.Change) {
	// reduceEvent wrote the states, so they decode.
	oldState, _ := rules.DecodeState(change.OldState)
	newState, _ := rules.DecodeState(change.NewState)
	// A row without events has no key, or only that of a link that does not count.
	hadKey, hasKey := oldState.HasEvents(), newState.HasEvents()
	if !hadKey && len(oldState.Holds) != 0 {
		i.keylessHoldCount.Add(-1)
	}
	if !hasKey && len(newState.Holds) != 0 {
		i.keylessHoldCount.Add(1)
	}
	if hadKey != hasKey {
		i.updateKey(change, hasKey, max(newState.LastPosition, newState.LastLinkPosition))
	}
	if i.keepsFullRows.Load() && len(newState.Facts) > len(oldState.Facts) && !change.IsPending && isFullRow(&newState, i.fullRowFactCount) {
		i.addRow(change.KeyHash, change.NewState)
	}
}

// isFullRow reports whether a row has all facts of its events, but may soon drop one that a holder depends on.
func isFullRow(row *rules.State, factCount int) bool {
	return (row.MayBeParent || row.Facts.HasParent()) && row.Facts.HasKindWith(factCount) && row.Facts.HasAllFacts()
}

// updateKey handles a change after which a row has its key for the first time, or no longer.
func (i *index) updateKey(change view.Change, hasKey bool, lastPosition uint64) {
	normalizedKey, isRestored := epcis.NormalizeKey(change.Key), hasKey && len(change.OldState) != 0
	isAlias := string(normalizedKey) != string(change.Key)
	// Only this goroutine changes keyRestoredAt.
	if !isAlias && !isRestored && i.keyRestoredAt[change.KeyHash] == 0 {
		return
	}
	i.aliasMutex.Lock()
	defer i.aliasMutex.Unlock()
	if i.aliases == nil {
		i.aliases, i.keyRestoredAt = map[string][]string{}, map[entry.KeyHash]uint64{}
	}
	if delete(i.keyRestoredAt, change.KeyHash); isRestored {
		i.keyRestoredAt[change.KeyHash] = lastPosition
	}
	if !isAlias {
		return
	}
	termHash := computeTermHash(normalizedKey)
	aliases := i.aliases[termHash]
	switch position, found := slices.BinarySearch(aliases, string(change.Key)); {
	case hasKey && !found:
		i.aliases[termHash] = slices.Insert(aliases, position, string(change.Key))
	case !hasKey && found && len(aliases) == 1:
		delete(i.aliases, termHash)
	case !hasKey && found:
		i.aliases[termHash] = slices.Delete(aliases, position, position+1)
	}
}

// listAliases returns the other spellings that have a row with a key, of the normalized key with the given computeTermHash.
func (i *index) listAliases(termHash string) []string {
	i.aliasMutex.RLock()
	defer i.aliasMutex.RUnlock()
	return slices.Clone(i.aliases[termHash])
}

func (i *index) hasAliases() bool {
	i.aliasMutex.RLock()
	defer i.aliasMutex.RUnlock()
	return len(i.aliases) != 0
}

// listAliasesOf is listAliases for a normalized key.
func (i *index) listAliasesOf(key string) []string {
	if !i.hasAliases() {
		return nil
	}
	return i.listAliases(computeTermHash(key))
}

func (i *index) getKeyRestoredAt(keyHash entry.KeyHash) uint64 {
	i.aliasMutex.RLock()
	defer i.aliasMutex.RUnlock()
	return i.keyRestoredAt[keyHash]
}

package client

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
)

// listAliasTargets returns the targets that erase the aliases of the shipments of unlisted, a result of FindUnlistedSpellings.
func listAliasTargets(shardID entry.Hash, unlisted []string) (targets []entry.Target) {
	for _, link := range slices.Compact(slices.Sorted(slices.Values(spelling.NormalizeKeys(unlisted)))) {
		targets = append(targets, entry.Target{KeyHash: entry.HashKey(shardID, []byte(spelling.GetAliasKey(shardID, link)))})
	}
	return targets
}

// checkNotAliasKey refuses the erasure of an alias key by itself, which would hide the events of its spellings.
func checkNotAliasKey(key string) error {
	if spelling.IsAliasKey(key) {
		return entry.Errorf(entry.CodeUnsafeChange, "key %q records the other spellings of a shipment; erase that shipment's key, which includes them", key)
	}
	return nil
}

// checkNotAlias is checkNotAliasKey for the event at index of record.
func checkNotAlias(shardID entry.Hash, record *Record, index int) error {
	if event := &record.Entry.Events[index]; record.Rejected == nil && spelling.IsAlias(shardID, event) {
		return entry.Errorf(entry.CodeUnsafeChange, "event %d at position %d is an alias, by which readers find the events of key %q; erase that whole key, which includes the alias", index, record.Position, event.Payload)
	}
	return nil
}

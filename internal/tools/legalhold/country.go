// Package legalhold keeps a country's legal holds equal in all of its shards.
//
// A shard knows only hashes of the held keys, which differ by shard. So Country.PlanHold recovers a case's keys from their
// events, and gives each shard the hashes that it lacks. That places a hold, completes a new port's, and repairs one
// after a recovery. Its invariants:
//
//  1. A hold lists only keys that have an event in the country, and it keeps those events. So they can name its keys later.
//  2. A plan marks a hold complete only if it has every key that any shard lists for the case.
//  3. A plan removes no key, so it can be repeated after any failure.
package legalhold

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Country is the open legal holds of a country's shards, after every entry that was acknowledged before ReadCountry.
type Country struct {
	// Shards omits the registry.
	Shards []entry.ShardName

	client *client.Client
	states map[entry.ShardName]shardState
}

type shardState struct {
	id entry.Hash
	// holds is indexed by case.
	holds map[string]entry.LegalHold
}

// ReadCountry needs the read permission and a majority in each shard of the country.
func ReadCountry(ctx context.Context, logClient *client.Client, name string) (*Country, error) {
	registry, err := logClient.GetConfirmedRegistry(ctx, name)
	if err != nil {
		return nil, err
	}
	country := &Country{Shards: registry.ListDataShards(), client: logClient, states: map[entry.ShardName]shardState{}}
	verifiers := make([]*verifier.Verifier, len(country.Shards))
	if err := country.forEachShard(func(index int, shard entry.ShardName) (err error) {
		verifiers[index], err = logClient.GetConfirmedVerifier(ctx, shard)
		return err
	}); err != nil {
		return nil, err
	}
	for index, shard := range country.Shards {
		country.states[shard] = shardState{verifiers[index].GetShardID(), map[string]entry.LegalHold{}}
		for _, hold := range verifiers[index].GetLegalHolds().ListHolds() {
			country.states[shard].holds[hold.Case] = hold
		}
	}
	return country, nil
}

func (c *Country) forEachShard(call func(index int, shard entry.ShardName) error) error {
	errs := client.MapShards(c.Shards, func(shard entry.ShardName) error {
		if err := call(slices.Index(c.Shards, shard), shard); err != nil {
			return fmt.Errorf("read %s: %w", shard, err)
		}
		return nil
	})
	return errors.Join(errs...)
}

// Summary describes one case.
type Summary struct {
	Case string `json:"case"`
	// KeyCount is the highest count in any shard.
	KeyCount int `json:"key_count"`
	// UnconfirmedShards erase nothing, or lack the hold or some of its keys.
	UnconfirmedShards []entry.ShardName `json:"unconfirmed_shards"`
}

// ListCases returns the cases that are open in any shard, in ascending order.
func (c *Country) ListCases() (summaries []Summary) {
	keyCounts := map[string]int{}
	for _, state := range c.states {
		for caseName, hold := range state.holds {
			keyCounts[caseName] = max(keyCounts[caseName], len(hold.KeyHashes))
		}
	}
	for _, caseName := range slices.Sorted(maps.Keys(keyCounts)) {
		unconfirmed := slices.DeleteFunc(slices.Clone(c.Shards), func(shard entry.ShardName) bool {
			hold := c.states[shard].holds[caseName]
			return hold.IsComplete && len(hold.KeyHashes) == keyCounts[caseName]
		})
		summaries = append(summaries, Summary{caseName, keyCounts[caseName], unconfirmed})
	}
	return summaries
}

// HeldKeys are the keys of one case, as their events spell them.
type HeldKeys struct {
	Case string
	// Keys are in ascending order.
	Keys []string
	// UnknownCount is the highest number of a shard's key hashes for the case that are of none of Keys. A recovery can cause those.
	UnknownCount int
}

// FindKeys returns the keys that any shard holds for caseName, with addedKeys. It reads the events of the held keys.
func (c *Country) FindKeys(ctx context.Context, caseName string, addedKeys []string) (HeldKeys, error) {
	found := make([][]string, len(c.Shards))
	if err := c.forEachShard(func(index int, shard entry.ShardName) (err error) {
		found[index], err = c.findKeyTexts(ctx, shard, c.listUnknownHashes(shard, caseName, addedKeys))
		return err
	}); err != nil {
		return HeldKeys{}, err
	}
	held := HeldKeys{Case: caseName, Keys: slices.Concat(append(found, addedKeys)...)}
	// Only the canonical spelling can have later events.
	for _, key := range held.Keys {
		held.Keys = append(held.Keys, string(epcis.NormalizeKey([]byte(key))))
	}
	slices.Sort(held.Keys)
	held.Keys = slices.Compact(held.Keys)
	for _, shard := range c.Shards {
		held.UnknownCount = max(held.UnknownCount, len(c.listUnknownHashes(shard, caseName, held.Keys)))
	}
	return held, nil
}

// listUnknownHashes returns the key hashes that shard holds for caseName, without those of keys.
func (c *Country) listUnknownHashes(shard entry.ShardName, caseName string, keys []string) []entry.KeyHash {
	return subtractHashes(c.states[shard].holds[caseName].KeyHashes, c.hashKeys(shard, keys))
}

// hashKeys returns the distinct hashes of keys in shard, in ascending order.
func (c *Country) hashKeys(shard entry.ShardName, keys []string) []entry.KeyHash {
	keyHashes := make([]entry.KeyHash, len(keys))
	for index, key := range keys {
		keyHashes[index] = entry.HashKey(c.states[shard].id, []byte(key))
	}
	slices.SortFunc(keyHashes, entry.KeyHash.Compare)
	return slices.Compact(keyHashes)
}

// subtractHashes returns keyHashes without removed, which ascends.
func subtractHashes(keyHashes, removed []entry.KeyHash) []entry.KeyHash {
	return slices.DeleteFunc(slices.Clone(keyHashes), func(keyHash entry.KeyHash) bool {
		_, found := slices.BinarySearchFunc(removed, keyHash, entry.KeyHash.Compare)
		return found
	})
}

// findKeyTexts returns the keys with keyHashes that have an event in shard which is not erased.
func (c *Country) findKeyTexts(ctx context.Context, shard entry.ShardName, keyHashes []entry.KeyHash) (keys []string, _ error) {
	for part := range slices.Chunk(keyHashes, proof.MaxSelectorKeys) {
		isMissing := map[entry.KeyHash]bool{}
		for _, keyHash := range part {
			isMissing[keyHash] = true
		}
		for record, err := range c.client.FindRecords(ctx, shard, client.Query{KeyHashes: part}) {
			if err != nil {
				return nil, err
			}
			for _, event := range record.Entry.Events {
				if isMissing[event.KeyHash] && !event.IsStub() {
					keys = append(keys, string(event.Key))
					delete(isMissing, event.KeyHash)
				}
			}
			if len(isMissing) == 0 {
				break
			}
		}
	}
	return keys, nil
}

// PlanHold returns the entries after which shard holds all of held.Keys, or none if it does. If held has
// unknown keys, a shard that may lack them stays or becomes incomplete.
func (c *Country) PlanHold(shard entry.ShardName, held HeldKeys) (entries []entry.Entry) {
	earlier, isOpen := c.states[shard].holds[held.Case]
	missing := subtractHashes(c.hashKeys(shard, held.Keys), earlier.KeyHashes)
	isComplete := held.UnknownCount == 0 || earlier.IsComplete && len(c.listUnknownHashes(shard, held.Case, held.Keys)) == held.UnknownCount
	if isOpen && len(missing) == 0 && earlier.IsComplete == isComplete {
		return nil
	}
	for isLast := false; !isLast; {
		part := missing[:min(len(missing), entry.MaxLegalHoldKeys)]
		missing, isLast = missing[len(part):], len(part) == len(missing)
		entries = append(entries, entry.Entry{Kind: entry.KindLegalHold, LegalHold: &entry.LegalHold{Case: held.Case, KeyHashes: part, IsComplete: isLast && isComplete}})
	}
	return entries
}

// CheckCapacity fails with entry.CodeLimitExceeded if a shard would refuse an entry of PlanHold. That could leave an incomplete hold.
func (c *Country) CheckCapacity(held HeldKeys) error {
	for _, shard := range c.Shards {
		holdCount, keyHashCount := 1, len(held.Keys)+len(c.listUnknownHashes(shard, held.Case, held.Keys))
		for caseName, hold := range c.states[shard].holds {
			if caseName != held.Case {
				holdCount, keyHashCount = holdCount+1, keyHashCount+len(hold.KeyHashes)
			}
		}
		if holdCount > verifier.MaxLegalHolds || keyHashCount > verifier.MaxHeldKeyHashes {
			return entry.Errorf(entry.CodeLimitExceeded, "%s would have %d legal holds with %d keys; the limits are %d and %d. Release a case, or hold fewer keys with --named-only",
				shard, holdCount, keyHashCount, verifier.MaxLegalHolds, verifier.MaxHeldKeyHashes)
		}
	}
	return nil
}

// PlanRelease returns the entry that ends the hold of caseName in shard, or none if it has no such hold.
func (c *Country) PlanRelease(shard entry.ShardName, caseName string) []entry.Entry {
	if _, isOpen := c.states[shard].holds[caseName]; !isOpen {
		return nil
	}
	return []entry.Entry{{Kind: entry.KindLegalRelease, LegalRelease: &entry.LegalRelease{Case: caseName}}}
}

// Package spelling defines the keys under which a shard can have the events of one shipment. It performs no I/O.
//
// A shard that has never had feature level 1 has only the canonical key. Any other shard can also have the spellings of
// epcis.ListSpellings, and unlisted ones, which cannot be derived from the key. For each unlisted spelling,
// `chainlog upgrade migrate` appends an alias: an event of AliasType under the shipment's alias key, with that spelling as its payload.
//
// Invariants:
//  1. An alias counts only if its spelling normalizes to the key of the shipment. So a forged alias adds no other shipment's events.
//  2. An alias follows all events of its spelling, since the shard admits only canonical keys by then. So a condition that
//     counts the alias key's events misses no event of an unlisted spelling.
//  3. An erasure removes aliases only together with the whole shipment, and after all its spellings. So a repeated erasure finds each spelling that remains.
//  4. The custody row of an alias key never expires. So a view knows a shipment's spellings without a search.
package spelling

import (
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// AliasType is the event type of an alias.
const AliasType = "chainlog.alias"

const aliasKeyPrefix = "urn:chainlog:aliases:"

// ListDerived returns the spellings of key that need no alias, and that a shard can have. hadLevel1 is the result of registry.State.MayHaveUnlistedSpellings.
func ListDerived(key string, hadLevel1 bool) []string {
	if hadLevel1 {
		return epcis.ListSpellings(key)
	}
	return []string{epcis.NormalizeIdentifier(key)}
}

// ListConditionKeys returns the keys whose events count for a condition on key.
func ListConditionKeys(shardID entry.Hash, key string, hadLevel1 bool) []string {
	keys := ListDerived(key, hadLevel1)
	if link := epcis.NormalizeIdentifier(key); hadLevel1 && epcis.HasUnlistedSpellings(link) {
		keys = append(keys, GetAliasKey(shardID, link))
	}
	return keys
}

// HashLink returns the hash in the alias key of a canonical key. Releases up to 8709d7a4 indexed the events of its unlisted spellings under that hash.
func HashLink(shardID entry.Hash, link string) entry.KeyHash {
	sum := codec.HashTagged("chainlog unlisted spellings\x00", append(shardID[:], link...))
	return entry.KeyHash(sum[:])
}

// FormatAliasKey returns the alias key for a result of HashLink.
func FormatAliasKey(linkHash entry.KeyHash) string { return aliasKeyPrefix + linkHash.String() }

// GetAliasKey returns the key of the aliases of a canonical key.
func GetAliasKey(shardID entry.Hash, link string) string {
	return FormatAliasKey(HashLink(shardID, link))
}

// IsAliasKey reports whether key has the form of a result of GetAliasKey.
func IsAliasKey(key string) bool { return strings.HasPrefix(key, aliasKeyPrefix) }

// NewAlias returns the alias of an unlisted spelling.
func NewAlias(shardID entry.Hash, unlisted string) entry.Event {
	return entry.NewEvent(AliasType, []byte(GetAliasKey(shardID, epcis.NormalizeIdentifier(unlisted))), []byte(unlisted))
}

// IsAliasPayload reports whether payload is an unlisted spelling of the shipment that has aliasKey.
func IsAliasPayload(shardID entry.Hash, aliasKey, payload []byte) bool {
	if len(payload) > entry.MaxKeyBytes {
		return false
	}
	link, isUnlisted := epcis.NormalizeUnlisted(payload)
	return isUnlisted && string(aliasKey) == GetAliasKey(shardID, link)
}

// IsAlias reports whether event is an alias that counts. Its payload is then the spelling.
func IsAlias(shardID entry.Hash, event *entry.Event) bool {
	return event.Type == AliasType && IsAliasPayload(shardID, event.Key, event.Payload)
}

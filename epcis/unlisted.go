package epcis

import (
	"bytes"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// NormalizeUnlisted returns the normalized form of key if key is an unlisted spelling: one that
// ListSpellings of that form omits, such as a Digital Link on another host or with a query.
func NormalizeUnlisted(key []byte) (link string, isUnlisted bool) {
	canonical := NormalizeKey(key)
	if bytes.Equal(canonical, key) || isListedURN(string(key), string(canonical)) {
		return "", false
	}
	return string(canonical), true
}

// isListedURN reports whether spelling, which normalizes to link, is among the URNs of ListSpellings(link).
func isListedURN(spelling, link string) bool {
	if !strings.HasPrefix(spelling, "urn:epc:") {
		return false
	}
	company, _, _ := strings.Cut(spelling, ".")
	companyDigits := len(company) - strings.LastIndexByte(company, ':') - 1
	for urn := range formatURNs(link, max(companyDigits, minURNCompanyDigits), min(companyDigits, maxURNCompanyDigits)) {
		if urn == spelling {
			return true
		}
	}
	return spelling == bicURNPrefix+link
}

// HashUnlisted returns the hash under which a replica indexes the events of all unlisted spellings of
// key. No key has that hash. It reports false if key cannot have such spellings.
func HashUnlisted(shardID entry.Hash, key string) (_ entry.KeyHash, hasSpellings bool) {
	link := NormalizeIdentifier(key)
	if !HasUnlistedSpellings(link) {
		return entry.KeyHash{}, false
	}
	sum := codec.HashTagged("chainlog unlisted spellings\x00", append(shardID[:], link...))
	return entry.KeyHash(sum[:]), true
}

// HasUnlistedSpellings reports whether canonicalKey can have spellings that ListSpellings omits.
func HasUnlistedSpellings(canonicalKey string) bool {
	return strings.HasPrefix(canonicalKey, digitalLinkPrefix)
}

// HashUnlistedHold returns the hash under which a replica indexes the holds of one unlisted spelling of canonicalKey,
// which has keyHash. It tells that spelling from the other erased keys of an entry.
func HashUnlistedHold(canonicalKey string, keyHash entry.KeyHash) entry.KeyHash {
	sum := codec.HashTagged("chainlog unlisted hold\x00", append(keyHash[:], canonicalKey...))
	return entry.KeyHash(sum[:])
}

// HashHoldReference returns the key hash of a tombstone's target that erases nothing, and records that the hold
// at its position and index had an unlisted spelling of canonicalKey. No key has that hash.
func HashHoldReference(shardID entry.Hash, canonicalKey string) entry.KeyHash {
	sum := codec.HashTagged("chainlog hold reference\x00", append(shardID[:], canonicalKey...))
	return entry.KeyHash(sum[:])
}

// HashHoldTargets returns the key hash of key, and its HashHoldReference. It reports false unless key is an unlisted spelling.
func HashHoldTargets(shardID entry.Hash, key []byte) (keyHash, reference entry.KeyHash, isUnlisted bool) {
	link, isUnlisted := NormalizeUnlisted(key)
	return entry.HashKey(shardID, key), HashHoldReference(shardID, link), isUnlisted
}

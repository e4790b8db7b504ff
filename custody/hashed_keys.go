package custody

import (
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// A hashed key stands for a normalized key in a request to a view that must not learn that key:
//
//	hashedKeyPrefix keyHash:16 termHash:16
//
// The ChildKeys of its row are the spellings of that key with a row in memory, and with ReadOptions.ListsChildren its children.
// An event can have a key of this form, so a view also reads it like any other.
const (
	hashedKeyPrefix = "\x00hashed key\x00"
	keyHashSize     = len(entry.KeyHash{})
)

// computeTermHash returns the hash under which the indexes list the children and aliases of a normalized key.
func computeTermHash[Key string | []byte](key Key) string {
	termHash := entry.HashKey(entry.Hash{}, []byte(key))
	return string(termHash[:])
}

func formatHashedKey(shardID entry.Hash, normalizedKey string) string {
	keyHash := entry.HashKey(shardID, []byte(normalizedKey))
	return hashedKeyPrefix + string(keyHash[:]) + computeTermHash(normalizedKey)
}

func parseHashedKey(key string) (keyHash entry.KeyHash, termHash string, isHashed bool) {
	hashes, hasPrefix := strings.CutPrefix(key, hashedKeyPrefix)
	if !hasPrefix || len(hashes) != 2*keyHashSize {
		return keyHash, "", false
	}
	return entry.KeyHash([]byte(hashes)), hashes[keyHashSize:], true
}

// addHashedKeyMatches adds the ChildKeys of key if that is a hashed key.
func (s *rowSet) addHashedKeyMatches(reader *view.Reader, key string) {
	keyHash, termHash, isHashed := parseHashedKey(key)
	if !isHashed || s.options.report != nil {
		return
	}
	if s.hadLevel1 {
		// The index lacks a row that an erasure has removed from the view's snapshot.
		reader.GetKeyIndex(s.shard)
	}
	if match := reader.GetByKeyHash(s.shard, keyHash).Key; len(match) != 0 {
		s.childKeys[key] = append(s.childKeys[key], match)
	}
	for _, alias := range s.index.listAliases(termHash) {
		if match := reader.Get(s.shard, []byte(alias)).Key; len(match) != 0 {
			s.childKeys[key] = append(s.childKeys[key], match)
		}
	}
	if s.links != nil {
		s.childKeys[key] = s.links.appendChildren(s.childKeys[key], hashedParentPrefix+termHash)
	}
}

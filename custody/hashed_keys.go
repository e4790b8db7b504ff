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

// computeTermHash returns what follows parentPrefix and aliasPrefix in the terms of a normalized key.
func computeTermHash[Key string | []byte](key Key) string {
	termHash := entry.HashKey(entry.Hash{}, []byte(key))
	return string(termHash[:])
}

func formatParentTerm[Key string | []byte](key Key) string {
	return parentPrefix + computeTermHash(key)
}

func formatAliasTerm(key string) string { return aliasPrefix + computeTermHash(key) }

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

// addHashedKeyMatches adds the ChildKeys of key if that is a hashed key. history is nil or locked for reading.
func (s *rowSet) addHashedKeyMatches(reader *view.Reader, history *historyIndex, key string) {
	keyHash, termHash, isHashed := parseHashedKey(key)
	if !isHashed {
		return
	}
	getIndex := reader.GetPartialIndex
	if s.options.ListsChildren || reader.MayHaveUnlistedSpellings(s.shard) {
		getIndex = reader.GetKeyIndex
	}
	keyIndex := getIndex(s.shard).(*index)
	keyHashes := keyIndex.appendListed([]entry.KeyHash{keyHash}, nil, aliasPrefix+termHash)
	if s.options.ListsChildren {
		keyHashes = keyIndex.appendListed(keyHashes, history, parentPrefix+termHash)
	}
	rows := &shardRows{reader: reader, shard: s.shard, history: history}
	for _, listed := range keyHashes {
		if match, _ := rows.getByKeyHash(listed); match != "" {
			s.childKeys[key] = append(s.childKeys[key], []byte(match))
		}
	}
}

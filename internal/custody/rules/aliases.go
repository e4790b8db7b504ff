package rules

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
)

// ListAliases returns the spellings that the aliases in the row of aliasKey name. isComplete is false if the row has evicted some.
func ListAliases(shardID entry.Hash, aliasKey string, encoded []byte) (spellings []string, isComplete bool) {
	// Reduce wrote the state, so it decodes.
	decoded, _ := DecodeState(encoded)
	for f := range decoded.Facts.ListFacts(aliasSpelling) {
		if spelling.IsAliasPayload(shardID, []byte(aliasKey), f.GetValue()) {
			spellings = append(spellings, string(f.GetValue()))
		}
	}
	return spellings, !decoded.Facts.hasEvictedKind(aliasSpelling)
}

package view

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestTermIndexMatchesMapWhileItGrowsAndShrinks(t *testing.T) {
	var index TermIndex
	term, expected, random := []byte("term"), map[entry.KeyHash]bool{}, rand.New(rand.NewPCG(1, 2))
	for _, addPercent := range []int{90, 50, 10, 90, 0} {
		for range 4000 {
			keyHash := entry.KeyHash{1, byte(random.IntN(256))}
			if random.IntN(100) < addPercent {
				index.AddKey(term, keyHash)
				expected[keyHash] = true
			} else {
				index.RemoveKey(term, keyHash)
				delete(expected, keyHash)
			}
			listed, listedCount := map[entry.KeyHash]bool{}, 0
			for keyHash := range index.ListKeyHashes("term") {
				listed[keyHash] = true
				listedCount++
			}
			if listedCount != len(expected) || !maps.Equal(listed, expected) {
				t.Fatalf("index lists %d key hashes, expected %d others", listedCount, len(expected))
			}
			if set := index.sets["term"]; set != nil && len(set.slots) > 2*listedCount+4 {
				t.Fatalf("%d key hashes take %d slots", listedCount, len(set.slots))
			}
		}
	}
	if len(index.sets) != 0 {
		t.Errorf("the term remains with %d key hashes", len(expected))
	}
}

package client

import (
	"slices"
	"strconv"
	"testing"

	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
)

func TestEverySpellingIsListedOnce(t *testing.T) {
	keys := []string{"plain", "urn:epc:id:sgtin:0614141.107346.1", "https://example.com/01/10614141073464/21/1", "https://id.gs1.org/01/10614141073464/21/1"}
	var expected []string
	for _, key := range keys {
		expected = append(expected, epcis.ListSpellings(key)...)
	}
	expected = slices.Compact(slices.Sorted(slices.Values(expected)))
	for firstIndex := range keys {
		var actual []string
		for _, spelling := range newSpellingList(slices.Concat(keys[firstIndex:], keys), true).listDistinct() {
			actual = append(actual, string(spelling))
		}
		if slices.Sort(actual); !slices.Equal(actual, expected) {
			t.Errorf("from key %q: got spellings %q, expected %q", keys[firstIndex], actual, expected)
		}
	}
}

func TestSpellingsOfSeveralPartsKeepTheOrderOfTheKeys(t *testing.T) {
	keys := make([]string, spelling.KeysPerPart+2)
	for index := range keys {
		keys[index] = strconv.Itoa(index)
	}
	actual := newSpellingList(append(keys, "0"), false).listDistinct()
	if !slices.EqualFunc(actual, keys, func(spelling []byte, key string) bool { return string(spelling) == key }) {
		t.Errorf("got %d spellings, expected the %d keys in order", len(actual), len(keys))
	}
}

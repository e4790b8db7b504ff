package custody

import (
	"math"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

func TestHashedKeyListsItsSpellingsAndChildren(t *testing.T) {
	const path = "/01/04012345123456/21/7"
	const link, spelling = "https://id.gs1.org" + path, "https://brand.example" + path
	c := newTester(t)
	c.Append("tote", "loaded", `{}`)
	c.Append(spelling, "loaded", `{}`)
	c.Append("item", "packing", `{"eventTime":"2020-01-01T00:00:00Z",`+formatPacking("ADD", "pallet", "item")+`}`)
	hashedKeys := map[string]string{}
	testutil.Must(c.View.ReadRows(t.Context(), view.Positions{viewtest.Shard: 0}, func(reader *view.Reader) error {
		for _, key := range []string{"tote", link, "pallet", "absent"} {
			hashedKeys[key] = formatHashedKey(reader.GetShardID(viewtest.Shard), key)
		}
		return nil
	}))
	position := c.Append(hashedKeys["tote"], "loaded", `{"holder":"carrier"}`)
	for key, expected := range map[string][]string{"tote": {"tote"}, link: {spelling}, "pallet": {"item"}, "absent": nil} {
		stored, _, _, err := ReadStoredRows(t.Context(), c.View, viewtest.Shard, []string{hashedKeys[key]}, ReadOptions{MinPosition: position, ListsChildren: true}, math.MaxInt)
		testutil.RequireNoError(t, err)
		var matches []string
		for _, row := range stored.Rows {
			for _, match := range row.ChildKeys {
				matches = append(matches, string(match))
			}
		}
		if !slices.Equal(matches, expected) {
			t.Errorf("the hashed key of %q matches %q, expected %q", key, matches, expected)
		}
	}
	// A stored key can have the form of a hashed key.
	c.requireHolder(hashedKeys["tote"], "carrier")
	c.requireHoldings("carrier", hashedKeys["tote"])
}

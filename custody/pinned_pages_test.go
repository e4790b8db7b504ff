package custody

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

func TestLaterPageKeepsCandidateThatWasWithdrawnAfterTheFirst(t *testing.T) {
	const handOver = `"type":"ObjectEvent","eventTime":"2020-01-01T00:00:00Z","bizStep":"receiving","destinationList":[{"type":"possessing_party","destination":"carrier"}]`
	c := newTester(t)
	for _, key := range []string{"box1", "box2", "box3"} {
		c.Append(key, "receiving", "{"+handOver+"}")
	}
	position := c.Append("box3", "receiving", "{"+handOver+errorDeclaration+"}")
	first := testutil.Must(ListCandidatesAfter(t.Context(), c.View, viewtest.Shard, "carrier", "", position, 1))
	c.Append("box2", "receiving", "{"+handOver+errorDeclaration+"}")
	c.requireHoldings("carrier", "box1")
	second := testutil.Must(ListCandidatesAfter(t.Context(), c.View, viewtest.Shard, "carrier", first.Keys[0], first.Position, 10))
	if !slices.Equal(second.Keys, []string{"box2"}) {
		t.Errorf("the second page has %v, expected box2", second.Keys)
	}
}

func TestIndexedKeysAreThoseAtMinPosition(t *testing.T) {
	c := newTester(t)
	appendPacking := func(parent, members string) uint64 {
		return c.Append("item", "packing", `{"eventTime":"2020-01-01T00:00:00Z",`+formatPacking("ADD", parent, "item")+members+`}`)
	}
	appendPacking("crate", "")
	position := appendPacking("pallet", "")
	c.Append("returned", "scanned", `{}`)
	appendPacking("tote", "")
	testutil.Must(c.View.Get(t.Context(), viewtest.Shard, nil, appendPacking("crate", errorDeclaration)))
	page := testutil.Must(ListIndexedKeys(t.Context(), c.View, viewtest.Shard, 0, position, 1000))
	if !slices.Equal(page.Keys, []string{"item", "pallet"}) || page.NextPosition != 0 {
		t.Errorf("the page is %+v, expected only item and pallet", page)
	}
	if !slices.Equal(page.CandidateKeys, []string{"crate"}) {
		t.Errorf("CandidateKeys = %v, expected crate", page.CandidateKeys)
	}
}

func TestPagesKeepCandidateThatGetsAnotherSpellingBetweenThem(t *testing.T) {
	const linkPrefix, urn = "https://id.gs1.org/01/04012345123456/21/", "urn:epc:id:sgtin:4012345.012345.3"
	for _, spelling := range []string{linkPrefix + "3", "https://brand.example/01/04012345123456/21/3"} {
		for _, firstPageCount := range []int{1, 2} {
			c := newTester(t)
			c.Append(linkPrefix+"2", "received", `{"holder":"carrier"}`)
			c.Append(linkPrefix+"4", "received", `{"holder":"carrier"}`)
			position := c.Append(urn, "received", `{"holder":"carrier"}`)
			first := testutil.Must(ListCandidatesAfter(t.Context(), c.View, viewtest.Shard, "carrier", "", position, firstPageCount))
			testutil.Must(c.View.Get(t.Context(), viewtest.Shard, nil, c.Append(spelling, "scanned", `{}`)))
			second := testutil.Must(ListCandidatesAfter(t.Context(), c.View, viewtest.Shard, "carrier", first.Keys[firstPageCount-1], first.Position, 10))
			if keys := slices.Concat(first.Keys, second.Keys); !slices.ContainsFunc(keys, func(key string) bool { return epcis.NormalizeIdentifier(key) == linkPrefix+"3" }) {
				t.Errorf("the pages have %v after a scan of %s, expected a spelling of it", keys, spelling)
			}
		}
	}
}

func TestRowThatGetsItsKeyAgainAfterMinPositionIsACandidate(t *testing.T) {
	c := newTester(t)
	for _, key := range []string{"earlier", "later"} {
		c.EraseEvent(key, c.Append(key, "customs_release", `{}`), 0)
		c.requireNoShipment(key)
	}
	position := c.Append("earlier", "scanned", `{}`)
	c.requireHoldings("carrier")
	c.Append("earlier", "scanned", `{}`)
	testutil.Must(c.View.Get(t.Context(), viewtest.Shard, nil, c.Append("later", "scanned", `{}`)))
	page := testutil.Must(ListIndexedKeys(t.Context(), c.View, viewtest.Shard, 0, position, 1000))
	if !slices.Equal(page.CandidateKeys, []string{"later"}) {
		t.Errorf("CandidateKeys = %v, expected later", page.CandidateKeys)
	}
}

func TestReadAtAnEarlierPositionCachesNoStateWithoutALaterHold(t *testing.T) {
	c := newTester(t)
	earlierPosition := c.Append("box", "loaded", `{"holder":"carrier"}`)
	c.EraseEvent("box", c.Append("box", "customs_hold", `{}`), 0)
	latestPosition := testutil.Must(c.View.Get(t.Context(), viewtest.Shard, nil, c.Append("other", "scanned", `{}`))).Position
	var stored StoredRows
	for _, position := range []uint64{earlierPosition, latestPosition} {
		var err error
		stored, _, _, err = ReadStoredRows(t.Context(), c.View, viewtest.Shard, []string{"box"}, ReadOptions{MinPosition: position, IsExactPosition: true, HasAllFacts: true}, 1)
		testutil.RequireNoError(t, err)
	}
	if hasOpenHold := rules.HasOpenHold(stored.Rows[0].State); !hasOpenHold {
		t.Errorf("the row at position %d has no hold, expected one", latestPosition)
	}
}

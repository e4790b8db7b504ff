package custody

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

// BenchmarkHoldingsPage reads 10,000 of a party's million keys.
func BenchmarkHoldingsPage(b *testing.B) {
	const keyCount, pageSize = 1_000_000, 10_000
	tester, events := viewtest.New(b, NewDefinition()), make([]entry.Event, entry.MaxEvents)
	for start := 0; start < keyCount; start += len(events) {
		for index := range events {
			events[index] = entry.NewEvent("loaded", fmt.Appendf(nil, "SHIP%07d", start+index), []byte(`{"holder":"carrier"}`))
		}
		tester.AppendEvents(viewtest.DefaultSubject, events...)
	}
	for b.Loop() {
		if page, err := ListHoldingsAfter(b.Context(), tester.View, viewtest.Shard, "carrier", "SHIP0500000", 0, pageSize); err != nil || len(page.Keys) != pageSize {
			b.Fatalf("the page has %d keys, expected %d; error: %v", len(page.Keys), pageSize, err)
		}
	}
}

func TestHoldingsPageIsExactDespiteEntriesBetweenSteps(t *testing.T) {
	testutil.SkipIfShort(t)
	const keyCount, parentCount = 4 * rowsPerStep, 4
	c, random := newTester(t), rand.New(rand.NewPCG(1, 1))
	var keys []string
	for number := range keyCount {
		keys = append(keys, fmt.Sprintf("urn:key:%04d", number))
		c.Append(keys[number], "loaded", `{"holder":"urn:carrier","eventTime":"2020-01-01T00:00:00Z"}`)
	}
	appendChange := func() {
		switch parent, key := keys[random.IntN(parentCount)], keys[random.IntN(4*parentCount)]; random.IntN(8) {
		case 0:
			c.EraseKey(key)
		case 1, 2, 3:
			c.appendEPCIS(formatPacking([]string{"ADD", "DELETE"}[random.IntN(2)], parent, key))
		default:
			c.appendEPCIS(formatHandOver([]string{parent, key}[random.IntN(2)], []string{"urn:carrier", "urn:importer"}[random.IntN(2)]))
		}
	}
	for round := range 100 {
		var scan *holdingsScan
		var page Holdings
		for scan == nil || scan.hasLostPage() {
			scan = &holdingsScan{shard: viewtest.Shard, party: "urn:carrier", maxCount: []int{1, 5, keyCount}[round%3]}
			for !scan.isComplete() {
				if scan.index == nil {
					testutil.RequireNoError(t, scan.prepareScan(t.Context(), c.View, 0))
				}
				scan.truncatePage()
				appendChange()
				testutil.Must(c.View.ReadAt(t.Context(), view.Positions{viewtest.Shard: 0}, scan.runStep))
			}
			scan.stopScan()
			page = testutil.Must(scan.confirmChanged(t.Context(), c.View, scan.buildPage(c.Get(keys[0]).Position)))
		}
		expected := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			shipment, _, err := GetShipment(t.Context(), c.View, viewtest.Shard, key, 0)
			return err != nil || shipment == nil || shipment.Holder != scan.party
		})
		if page.IsTruncated {
			expected = expected[:max(len(page.Keys), 1)]
		}
		if !slices.Equal(page.Keys, expected) {
			t.Fatalf("round %d: the page has keys %v, expected %v", round, page.Keys, expected)
		}
	}
}

func TestHoldingsPageOmitsKeyWhoseOnlyEventIsErasedBetweenSteps(t *testing.T) {
	c := newTester(t)
	position := c.Append("box", "loaded", `{"holder":"carrier"}`)
	scan := &holdingsScan{shard: viewtest.Shard, party: "carrier", maxCount: 1}
	testutil.RequireNoError(t, scan.prepareScan(t.Context(), c.View, 0))
	defer scan.stopScan()
	testutil.Must(c.View.ReadAt(t.Context(), view.Positions{viewtest.Shard: 0}, scan.runStep))
	c.EraseEvent("box", position, 0)
	testutil.Must(c.View.ReadAt(t.Context(), view.Positions{viewtest.Shard: 0}, scan.runStep))
	if keys := scan.buildPage(0).Keys; len(keys) != 0 {
		t.Errorf("the page has keys %v, expected none", keys)
	}
}

func TestHoldingsAreConfirmedAtThePositionOfTheirPage(t *testing.T) {
	c := newTester(t)
	c.expireRows("expired")
	scan := &holdingsScan{shard: viewtest.Shard, party: "carrier", maxCount: 10}
	if testutil.RequireNoError(t, scan.prepareScan(t.Context(), c.View, 0)); scan.history == nil {
		t.Fatal("scan.history is nil, expected the index of a shard with a removed key")
	}
	c.Append("box", "loaded", `{"holder":"carrier"}`)
	page := testutil.Must(runScan(t.Context(), c.View, 0, scan))
	c.Append("box", "loaded", `{"holder":"importer"}`)
	if confirmed := testutil.Must(scan.confirmChanged(t.Context(), c.View, page)); confirmed.Position != page.Position || !slices.Equal(confirmed.Keys, []string{"box"}) {
		t.Errorf("the page is %+v, expected box at position %d", confirmed, page.Position)
	}
}

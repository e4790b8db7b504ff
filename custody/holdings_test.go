package custody

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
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
	startTime := time.Now()
	testutil.Must(ListHoldings(b.Context(), tester.View, viewtest.Shard, "carrier", 0, 1))
	buildTime := time.Since(startTime)
	defer b.ReportMetric(buildTime.Seconds(), "s/build")
	for b.Loop() {
		if page, err := ListHoldingsAfter(b.Context(), tester.View, viewtest.Shard, "carrier", "SHIP0500000", 0, pageSize); err != nil || len(page.Keys) != pageSize {
			b.Fatalf("the page has %d keys, expected %d; error: %v", len(page.Keys), pageSize, err)
		}
	}
}

// In every second round, a container changes hands during the call, in one entry.
func TestHoldingsPageAgreesWithGetAtItsPosition(t *testing.T) {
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
	listExpectedKeys := func() []string {
		return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			shipment, _, err := GetShipment(t.Context(), c.View, viewtest.Shard, key, 0)
			return err != nil || shipment == nil || shipment.Holder != "urn:carrier"
		})
	}
	for round := range 100 {
		for range 1 + round%4 {
			appendChange()
		}
		expected, position := listExpectedKeys(), c.Get(keys[0]).Position
		var page Holdings
		var group errgroup.Group
		group.Go(func() (err error) {
			page, err = ListHoldings(t.Context(), c.View, viewtest.Shard, "urn:carrier", 0, []int{1, 5, keyCount}[round%3])
			return err
		})
		if round%2 == 0 {
			c.appendEPCIS(formatHandOver(keys[random.IntN(parentCount)], []string{"urn:carrier", "urn:importer"}[random.IntN(2)]))
		}
		if testutil.RequireNoError(t, group.Wait()); page.Position != position {
			expected = listExpectedKeys()
		}
		if page.IsTruncated {
			expected = expected[:max(len(page.Keys), 1)]
		}
		if !slices.Equal(page.Keys, expected) {
			t.Fatalf("round %d: the page has keys %v, expected %v", round, page.Keys, expected)
		}
	}
}

func TestHoldingsOmitAKeyWhoseOnlyEventIsErased(t *testing.T) {
	c := newTester(t)
	position := c.Append("box", "loaded", `{"holder":"carrier"}`)
	c.requireHoldings("carrier", "box")
	c.EraseEvent("box", position, 0)
	c.requireHoldings("carrier")
}

func TestUnresolvedKeyIsResolvedAtThePositionOfItsPage(t *testing.T) {
	c := newTester(t)
	c.expireRows("box")
	position := c.Append("box", "loaded", `{"holder":"carrier"}`)
	index := testutil.Must(readKeyIndex(t.Context(), c.View, holderIndex, view.Positions{viewtest.Shard: position}))
	defer index.Release()
	c.Append("box", "loaded", `{"holder":"importer"}`)
	testutil.RequireNoError(t, index.State.completeKeys(t.Context(), index, index.State.tree.ListKeys(unresolvedPrefix+anyHolderTerm)))
	if keys := index.State.tree.ListKeys(holderPrefix + "carrier"); !slices.Equal(keys, []string{"box"}) {
		t.Errorf("the carrier holds %v at position %d, expected box", keys, position)
	}
	c.requireHoldings("importer", "box")
}

func TestUnresolvedKeyIsResolvedDespiteAnExpiryAfterThePositionOfItsPage(t *testing.T) {
	c := newTester(t)
	c.expireRows("urn:tote")
	c.appendEPCISAt(1, formatPacking("ADD", "urn:tote", carton))
	position := c.Append("urn:tote", "delivered", `{"holder":"urn:carrier"}`)
	index := testutil.Must(readKeyIndex(t.Context(), c.View, holderIndex, view.Positions{viewtest.Shard: position}))
	defer index.Release()
	unresolvedKeys := index.State.tree.ListKeys(unresolvedPrefix + anyHolderTerm)
	if !slices.Contains(unresolvedKeys, "urn:tote") {
		t.Fatalf("unresolvedKeys = %v, expected urn:tote", unresolvedKeys)
	}
	c.AdvanceClock(2 * day)
	testutil.RequireNoError(t, index.State.completeKeys(t.Context(), index, unresolvedKeys))
	// The expiry may apply early to the tote, but the carton keeps the holder that it inherits.
	expected := []string{epcis.NormalizeIdentifier(carton)}
	if keys := index.State.tree.ListKeys(holderPrefix + "urn:carrier"); !slices.Equal(keys, expected) {
		t.Errorf("the carrier holds %v at position %d, expected %v", keys, position, expected)
	}
	c.requireHoldings("urn:carrier", carton)
}

// BenchmarkHoldingsAfterAHandOver hands over a container with 100,000 items, and reads a page.
func BenchmarkHoldingsAfterAHandOver(b *testing.B) {
	const itemCount, prefix = 100_000, "https://id.gs1.org/00/"
	tester, events := viewtest.New(b, NewDefinition()), make([]entry.Event, 500)
	newPacking := func(key, item string) entry.Event {
		return entry.NewEvent("packing", []byte(key), []byte(`{"eventTime":"2020-01-01T00:00:00Z",`+formatPacking("ADD", "vessel", item)+`}`))
	}
	tester.AppendEvents(viewtest.DefaultSubject, newPacking("vessel", "item"))
	for start := 0; start < itemCount; start += len(events) {
		for index := range events {
			item := fmt.Sprintf("%s%017dx", prefix, start+index)
			events[index] = newPacking(item, item)
		}
		tester.AppendEvents(viewtest.DefaultSubject, events...)
	}
	testutil.Must(ListHoldings(b.Context(), tester.View, viewtest.Shard, "carrier", 0, 1))
	for number := 0; b.Loop(); number++ {
		party := fmt.Sprint("carrier", number)
		position := tester.Append("vessel", "loaded", `{"holder":"`+party+`"}`)
		if page, err := ListHoldings(b.Context(), tester.View, viewtest.Shard, party, position, 10); err != nil || len(page.Keys) != 10 {
			b.Fatalf("the page has %d keys, expected 10; error: %v", len(page.Keys), err)
		}
	}
}

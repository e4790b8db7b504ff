package custody

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

// deliverLinkChange packs or unpacks, mostly along a hierarchy of modelKeys, so that chains of links form and end often.
func (m *custodyMachine) deliverLinkChange(t *rapid.T) {
	o := m.drawOccurrence(t)
	if o.parent != "" && rapid.IntRange(0, 3).Draw(t, "ignoresHierarchy") != 3 {
		parentIndex := rapid.IntRange(1, len(modelKeys)-1).Draw(t, "parentIndex")
		o.eventClass, o.parent = relationClasses[0], modelKeys[parentIndex]
		o.objects = modelKeys[parentIndex-min(len(o.objects), parentIndex) : parentIndex]
	}
	m.deliverOccurrence(t, o, 5)
}

func (m *custodyMachine) placeHold(t *rapid.T) {
	eventType := rapid.SampledFrom([]string{"customs_hold", "customs_hold.vet"}).Draw(t, "type")
	m.appendDeliveries(t, delivery{}, epcis.LogEvent{Key: rapid.SampledFrom(modelKeys[1:]).Draw(t, "key"), Type: eventType})
}

// releaseInheritedHold names an open hold under any key, which need not have inherited it.
func (m *custodyMachine) releaseInheritedHold(t *rapid.T) {
	reference := &model{deliveries: m.deliveries}
	if holds := reference.listOwnHolds(rapid.SampledFrom(modelKeys).Draw(t, "owner")); len(holds) != 0 {
		eventType := rapid.SampledFrom(holds).Draw(t, "hold").FormatInheritedReleaseType()
		m.appendDeliveries(t, delivery{}, epcis.LogEvent{Key: rapid.SampledFrom(modelKeys).Draw(t, "key"), Type: eventType})
	}
}

func newLimitedDefinition(maxFactCount int) view.Definition {
	definition := NewDefinition()
	definition.Reduce = func(state []byte, event *view.Event) ([]byte, error) {
		return reduceWithLimit(state, event, maxFactCount)
	}
	definition.NewIndex = func() view.Index { return &index{fullRowFactCount: maxFactCount} }
	return definition
}

// The model evaluates every prefix of the log. A failure prints the -rapid.seed that reproduces it.
func TestInheritedHoldsMatchModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		definition := newLimitedDefinition(rapid.SampledFrom([]int{MaxFactCount, 1, 2}).Draw(t, "maxFactCount"))
		m := newCustodyMachine(t, definition, true, rapid.Bool().Draw(t, "hasExpiry"))
		actions := slices.Concat(slices.Repeat([]func(*rapid.T){m.deliverLinkChange}, 6), []func(*rapid.T){
			m.placeHold, m.deliverAgain, m.deliverAgain, m.releaseInheritedHold, m.placeHold, m.appendTypes, m.eraseDelivery, m.appendSnapshot,
		})
		m.deliverAtomically(t)
		for range 3 {
			for range 8 {
				if len(m.deliveries) == 0 {
					m.deliverNew(t)
				}
				rapid.SampledFrom(actions).Draw(t, "action")(t)
			}
			m.compareViews(t)
		}
		m.startViews(t)
		m.compareViews(t)
		m.compareMergedShards(t)
	})
}

func TestOnlyAReleaseLiftsAnInheritedHold(t *testing.T) {
	packing := formatPacking("ADD", "urn:tote", "urn:box")
	for name, escape := range map[string]func(c custodyTester){
		"unpacking":           func(c custodyTester) { c.appendEPCISAt(3, formatPacking("DELETE", "urn:tote", "urn:box")) },
		"emptying":            func(c custodyTester) { c.appendEPCISAt(3, formatPacking("DELETE", "urn:tote", "")) },
		"repacking":           func(c custodyTester) { c.appendEPCISAt(3, formatPacking("ADD", "urn:other", "urn:box")) },
		"declaration":         func(c custodyTester) { c.appendEPCISAt(2, packing+errorDeclaration) },
		"release of own hold": func(c custodyTester) { c.Append("urn:box", "customs_release.vet", `{}`) },
		"expiry":              func(c custodyTester) { c.expireRows("urn:box", "urn:item") },
		"eviction": func(c custodyTester) {
			for trip := range MaxFactCount + 1 {
				c.appendEPCISAt(3+trip, formatPacking("ADD", fmt.Sprint("urn:other", trip), "urn:box"))
			}
			// The holder then needs no history.
			c.Append("urn:box", "loaded", `{"holder":"carrier"}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTester(t)
			c.appendEPCISAt(1, formatPacking("ADD", "urn:box", "urn:item"))
			c.appendEPCISAt(2, packing)
			c.Append("urn:tote", "customs_hold.vet", `{}`)
			escape(c)
			c.requireHold("urn:box", true)
			c.EraseEvent("urn:box", c.Append("urn:box", c.getShipment("urn:box").Holds[0].FormatInheritedReleaseType(), `{}`), 0)
			c.Append("urn:box", "scanned", `{}`)
			c.requireHold("urn:box", false)
			c.requireHold("urn:item", true)
			c.Append("urn:tote", "customs_release.vet", `{}`)
			c.Append("urn:item", "scanned", `{}`)
			c.requireHold("urn:item", false)
		})
	}
}

func TestItemInheritsAHoldWhileItsBoxsRepackingIsLooselyWithdrawn(t *testing.T) {
	c, variants := newTester(t), formatAmbiguousEvents(formatPacking("ADD", "urn:other", "urn:box"))
	c.appendEPCISAt(1, formatPacking("ADD", "urn:tote", "urn:box"))
	c.appendEPCISAt(2, variants[0])
	c.appendEPCISAt(2, variants[1]+errorDeclaration)
	c.appendEPCISAt(3, formatPacking("ADD", "urn:box", "urn:item"))
	c.Append("urn:tote", "customs_hold", `{}`)
	// The declaration now has its exact match, so the repacking counts again.
	c.appendEPCISAt(2, variants[1])
	c.requireContainer("urn:box", "urn:other")
	c.requireHold("urn:item", true)
}

// BenchmarkGetOfAReusedCrate packs a crate into a new container for each trip. The first container keeps a hold from after its trip.
func BenchmarkGetOfAReusedCrate(b *testing.B) {
	for _, tripCount := range []int{1, 30, 200, 2000} {
		tester := viewtest.New(b, NewDefinition())
		appendEvent := func(trip int, key string) {
			tester.Append(key, "packing", fmt.Sprintf(`{"eventTime":"2025-01-01T00:00:%02d.%04dZ",%s}`, trip/1000, trip%1000, formatPacking("ADD", fmt.Sprint("urn:container", trip), "urn:crate")))
		}
		for trip := range tripCount + 1 {
			appendEvent(trip, fmt.Sprint("urn:container", trip))
			appendEvent(trip, "urn:crate")
		}
		tester.Append("urn:container0", "customs_hold", `{}`)
		tester.Append("urn:crate", "loaded", `{"holder":"urn:carrier"}`)
		for _, key := range []string{"urn:crate", "urn:item"} {
			tester.Append(key, "packing", `{"eventTime":"2025-01-02T00:00:00Z",`+formatPacking("ADD", "urn:crate", "urn:item")+`}`)
		}
		for _, key := range []string{"urn:crate", "urn:item"} {
			b.Run(fmt.Sprintf("trips=%d/%s", tripCount, key), func(b *testing.B) {
				for b.Loop() {
					if shipment, _, err := GetShipment(b.Context(), tester.View, viewtest.Shard, key, 0); err != nil || shipment.IsOnCustomsHold {
						b.Fatalf("GetShipment(%q) = %+v, %v; expected no hold", key, shipment, err)
					}
				}
			})
		}
	}
}

// rowCountingSource counts the keys of ReadRows. A Reader takes it for a remote view.
type rowCountingSource struct {
	Source
	keyCount int
}

func (s *rowCountingSource) ReadRows(ctx context.Context, query *Query, keys []string, listsChildren, hasAllFacts bool) (StoredRows, error) {
	s.keyCount += len(keys)
	return s.Source.ReadRows(ctx, query, keys, listsChildren, hasAllFacts)
}

func TestReaderReadsEachLevelOfADeepAncestryAboutTwice(t *testing.T) {
	const levelCount = 200
	c := newTester(t)
	for level := range levelCount {
		c.appendEPCISAt(1, formatPacking("ADD", fmt.Sprint("urn:box", level+1), fmt.Sprint("urn:box", level)))
	}
	position := c.Append(fmt.Sprint("urn:box", levelCount), "customs_hold", `{}`)
	source := &rowCountingSource{Source: viewSource{c.View}}
	reader := &Reader{Source: source, Queries: []Query{{Shard: viewtest.Shard, MinPosition: position}}}
	if shipment := testutil.Must(reader.GetShipment(t.Context(), "urn:box0")); !shipment.IsOnCustomsHold || source.keyCount > 3*levelCount {
		t.Errorf("IsOnCustomsHold = %t after reading %d keys, expected true after at most %d", shipment.IsOnCustomsHold, source.keyCount, 3*levelCount)
	}
}

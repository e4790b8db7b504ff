package custody

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

// linkTester has one tailing view, and a writer that appends and erases.
type linkTester struct {
	*memorysource.Source
	t      *testing.T
	view   *view.View
	writer *logtest.Writer
}

func newLinkTester(t *testing.T) *linkTester {
	source := memorysource.NewShard(logtest.NewLog(t))
	opened := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source},
		view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}))
	t.Cleanup(func() { _ = opened.Close() })
	return &linkTester{source, t, opened, source.Log.AddWriter("eraser", entry.PermissionAppend|entry.PermissionErase)}
}

// appendEPCIS appends one entry with the copies of an EPCIS event, and returns its position.
func (l *linkTester) appendEPCIS(dayOfYear int, members string) uint64 {
	var events []entry.Event
	for event := range (custodyTester{t: l.t}).mapEPCIS(dayOfYear, members) {
		events = append(events, l.writer.NewEvent(event.Type, event.Key, string(event.Payload)))
	}
	return l.writer.AppendEvents(events...)
}

func (l *linkTester) readPlan(key string) *linkPlan {
	l.Publish()
	return readLinkPlan(l.t.Context(), l.view, l.writer, key)
}

// eraseWithLinks erases the key's events at position, or all if that is 0.
func (l *linkTester) eraseWithLinks(key string, position uint64) {
	plan := l.readPlan(key)
	for _, address := range plan.events {
		if position == 0 || address.Position == position {
			plan.selectEvent(address)
		}
	}
	plan.appendLinks(l.writer)
	plan.appendTombstone()
}

// describeCustody returns the holder, the container and the number of holds of key.
func (l *linkTester) describeCustody(key string) string {
	l.Publish()
	shipment, _, err := GetShipment(l.t.Context(), l.view, viewtest.Shard, key, l.Log.GetPosition())
	if testutil.RequireNoError(l.t, err); shipment == nil {
		shipment = &Shipment{}
	}
	return fmt.Sprintf("%s,%s,%d", shipment.Holder, shipment.Container, len(shipment.Holds))
}

func (l *linkTester) requireCustody(key, expected string) {
	l.t.Helper()
	if actual := l.describeCustody(key); actual != expected {
		l.t.Errorf("%s has the holder, container and hold count %q, expected %q", key, actual, expected)
	}
}

func TestErasedPackingHidesNoEarlierOrLaterHold(t *testing.T) {
	l := newLinkTester(t)
	l.appendEPCIS(1, formatPacking("ADD", "urn:tote", "urn:item"))
	l.writer.AppendEvent("customs_hold.vet", "urn:tote", `{}`)
	l.eraseWithLinks("urn:item", 0)
	l.writer.AppendEvent("customs_hold.tax", "urn:tote", `{"holder":"carrier"}`)
	l.requireCustody("urn:item", "carrier,urn:tote,2")
	// The link of the unpacking has its event time, and only the origins order the two.
	l.appendEPCIS(1, formatPacking("DELETE", "urn:tote", "urn:item"))
	for range 3 {
		l.eraseWithLinks("urn:item", 0)
	}
	l.writer.AppendEvent("customs_hold.police", "urn:tote", `{}`)
	l.requireCustody("urn:item", ",,2")
}

func TestErasedLinkOrTombstoneWithoutLinksKeepsNothing(t *testing.T) {
	l := newLinkTester(t)
	position := l.appendEPCIS(1, formatHandOver("urn:item", "urn:person"))
	plan := l.readPlan("urn:item")
	plan.selectThrough(position)
	plan.appendLinks(l.writer)
	l.writer.EraseEvent("urn:item", position, 0)
	plan.appendTombstone()
	l.requireCustody("urn:item", ",,0")

	position = l.appendEPCIS(2, formatHandOver("urn:item", "urn:person"))
	l.eraseWithLinks("urn:item", position)
	l.requireCustody("urn:item", "urn:person,,0")
	l.writer.EraseEvent("urn:item", position+1, 0)
	l.requireCustody("urn:item", ",,0")
}

func TestReplacedLinkDoesNotOutliveTheErasureOfItsKey(t *testing.T) {
	l := newLinkTester(t)
	position := l.appendEPCIS(1, formatHandOver("urn:item", "urn:person"))
	l.eraseWithLinks("urn:item", position)
	l.eraseWithLinks("urn:item", 0)
	l.requireCustody("urn:item", "urn:person,,0")
	l.writer.EraseThrough("urn:item", position, false)
	l.requireCustody("urn:item", ",,0")
	// This read takes the whole history, which has the first link's tombstone.
	l.Log.AdvanceClock(2 * EndedRetention)
	l.Log.AppendCheckpoint()
	l.writer.AppendEvent("scanned", "urn:item", `{}`)
	l.requireCustody("urn:item", ",,0")
}

func TestEventAfterAnErasureMatchesItsLink(t *testing.T) {
	const randomID = `,"eventID":"urn:uuid:6f1c2a9e-3b7d-4c55-9a10-0e5d8b7f4a21"`
	handOver, unpacking := formatHandOver(lot, "buyer"), formatQuantityPacking("DELETE", "urn:tote", `,"quantity":5`)
	for name, test := range map[string]struct{ erased, later, expected string }{
		"declaration with an ID":    {handOver + randomID, handOver + randomID + errorDeclaration, "seller,,1"},
		"declaration without an ID": {handOver, handOver + errorDeclaration, ",,1"},
		"repeat with an ID":         {unpacking + randomID, unpacking + randomID, "seller,,1"},
		"repeat without an ID":      {unpacking, unpacking, "seller,,1"},
		"other unpacking":           {unpacking, strings.Replace(unpacking, ":5", ":6", 1), "seller,,0"},
	} {
		t.Run(name, func(t *testing.T) {
			l, key := newLinkTester(t), "https://id.gs1.org/01/04012345123456/10/L77"
			l.appendEPCIS(1, formatHandOver(lot, "seller"))
			l.appendEPCIS(1, formatQuantityPacking("ADD", "urn:tote", `,"quantity":10`))
			l.eraseWithLinks(key, l.appendEPCIS(2, test.erased))
			position := l.appendEPCIS(2, test.later)
			l.writer.AppendEvent("customs_hold", "urn:tote", `{}`)
			l.requireCustody(key, test.expected)
			l.eraseWithLinks(key, position)
			l.requireCustody(key, test.expected)
		})
	}
}

func TestErasedDeclarationOfAnotherEventLeavesALaterLinkCertain(t *testing.T) {
	l := newLinkTester(t)
	handOver := l.appendEPCIS(1, formatHandOver("urn:item", "buyer"))
	declaration := l.appendEPCIS(1, formatHandOver("urn:item", "other")+`,"eventID":"urn:uuid:6f1c2a9e-3b7d-4c55-9a10-0e5d8b7f4a21"`+errorDeclaration)
	for _, position := range []uint64{declaration, handOver} {
		l.eraseWithLinks("urn:item", position)
		l.requireCustody("urn:item", "buyer,,0")
	}
}

func TestOfTwoLinksOfOneEventTheLaterPlannedCounts(t *testing.T) {
	l := newLinkTester(t)
	position := l.appendEPCIS(1, formatHandOver("urn:item", "buyer"))
	plans := []*linkPlan{l.readPlan("urn:item")}
	l.appendEPCIS(1, formatHandOver("urn:item", "other")+errorDeclaration)
	plans = slices.Insert(plans, 0, l.readPlan("urn:item"))
	for _, plan := range plans {
		plan.selectThrough(position)
		plan.appendLinks(l.writer)
	}
	plans[0].appendTombstone()
	l.requireCustody("urn:item", "buyer,,0")
}

func TestLinkRevivesNoExpiredRowAndEndsNoDeparture(t *testing.T) {
	l := newLinkTester(t)
	advanceClock := func(duration time.Duration) {
		l.Log.AdvanceClock(duration + time.Minute)
		l.Log.AppendCheckpoint()
		l.Publish()
	}
	requireRowCount := func(expected uint64) {
		t.Helper()
		if digest := testutil.Must(l.view.ComputeDigest(t.Context(), viewtest.Shard, l.Log.GetPosition())); uint64(digest.RowCount) != expected {
			t.Errorf("RowCount = %d, expected %d", digest.RowCount, expected)
		}
	}
	for _, key := range []string{"expired", "departed"} {
		l.writer.AppendEvent("departing", key, `{"holder":"carrier"}`)
		if key == "expired" {
			advanceClock(DepartedRetention)
		}
		l.eraseWithLinks(key, 0)
	}
	l.requireCustody("expired", ",,0")
	advanceClock(EndedRetention)
	l.requireCustody("departed", "carrier,,0")
	requireRowCount(1)
	advanceClock(DepartedRetention)
	requireRowCount(0)
	l.writer.AppendEvent("scanned", "expired", `{}`)
	l.requireCustody("expired", "carrier,,0")
}

// Two events that differ only in members that the link does not keep must have equal links, or else a link could confirm a guess of those.
func TestLinkDependsOnNoErasedMember(t *testing.T) {
	for _, format := range []string{
		`{"holder":"carrier","driver":"%s"}`,
		`{"holder":"carrier","eventTime":"2025-01-01T00:00:00Z","type":"gate_in","driver":"%s"}`,
		`{"eventTime":"2025-01-01T00:00:00Z",` + formatPacking("ADD", "urn:tote", "urn:item") + `,"urn:driver":"%s","disposition":null}`,
		`{"eventTime":"2025-01-01T00:00:00Z",` + formatHandOver("urn:item", "carrier") + `,"eventID":"ni:///sha-256;%s"}`,
		`{"eventTime":"2025-01-01T00:00:00Z",` + formatHandOver("urn:item", "carrier") + `,"eventID":"urn:uuid:%s0000-0000-5000-8000-000000000000"}`,
		`{"eventTime":"2025-01-01T00:00:00Z",` + formatHandOver("urn:item", "carrier") + `,"urn:driver":"%s"` + errorDeclaration + `}`,
	} {
		var links [2][]byte
		for index, secret := range []string{"abba", "face"} {
			var planner rules.LinkPlanner
			planner.AddEvent(&rules.Event{Key: []byte("urn:item"), Payload: fmt.Appendf(nil, format, secret), Position: 7, Timestamp: time.Unix(1<<31, 0)})
			links[index], _ = planner.GetLink(7, 0, 0)
		}
		if !json.Valid(links[0]) || !bytes.Equal(links[0], links[1]) {
			t.Errorf("events of the form %s have the links %s and %s, expected one", format, links[0], links[1])
		}
	}
}

// The model knows no respellings and no ambiguous packings, so this test compares two logs that differ only in their erasures.
func TestErasureWithLinksChangesNoAnswerAboutRespelledEvents(t *testing.T) {
	t.Parallel()
	const lotKey = "https://id.gs1.org/01/04012345123456/10/L77"
	var candidates []string
	for _, members := range []string{
		formatPacking("ADD", serialLink, "urn:item"), formatPacking("DELETE", serialLink, "urn:item"), formatPacking("DELETE", serialLink, ""),
		formatQuantityPacking("ADD", serialLink, `,"quantity":5`), formatQuantityPacking("DELETE", serialLink, `,"quantity":3`),
		formatHandOver("urn:item", "seller"), formatHandOver(serialLink, "buyer"), formatHandOver(serialLink, "buyer") + `,"holder":"agent"`,
	} {
		candidates = slices.Concat(candidates, formatAmbiguousEvents(members), []string{members + `,"disposition":null`, members + `,"eventID":"urn:event"`, members})
	}
	rapid.Check(t, func(random *rapid.T) {
		erased, unerased := newLinkTester(t), newLinkTester(t)
		base := rapid.SliceOfN(rapid.IntRange(0, 7), 1, 4).Draw(random, "events")
		for range rapid.IntRange(2, 10).Draw(random, "eventCount") {
			const variantCount = 6
			members := candidates[rapid.SampledFrom(base).Draw(random, "event")*variantCount+rapid.IntRange(0, variantCount-1).Draw(random, "variant")]
			if !strings.Contains(members, "errorDeclaration") && rapid.IntRange(0, 3).Draw(random, "isDeclaration") == 3 {
				members += errorDeclaration
			}
			day, placesHold := rapid.IntRange(1, 2).Draw(random, "day"), rapid.IntRange(0, 3).Draw(random, "placesHold") == 3
			for _, l := range []*linkTester{erased, unerased} {
				if l.appendEPCIS(day, members); placesHold {
					l.writer.AppendEvent(fmt.Sprint("customs_hold.", l.Log.GetPosition()), serialLink, `{}`)
				}
			}
		}
		keys := []string{"urn:item", serialLink, lotKey}
		for range 4 {
			key := rapid.SampledFrom(keys).Draw(random, "key")
			erased.eraseWithLinks(key, rapid.SampledFrom(append(erased.readPlan(key).events, entry.EventAddress{})).Draw(random, "address").Position)
			var answers [2][]string
			for index, l := range []*linkTester{erased, unerased} {
				for _, key := range keys {
					answers[index] = append(answers[index], l.describeCustody(key))
				}
			}
			if !reflect.DeepEqual(answers[0], answers[1]) {
				random.Fatalf("the answers for %q are %q after the erasure, expected %q", keys, answers[0], answers[1])
			}
		}
	})
}

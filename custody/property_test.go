package custody

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

var (
	modelKeys    = []string{"urn:a", "urn:b", "urn:c", "urn:d"}
	modelParties = []string{"urn:carrier", "urn:importer", "urn:terminal"}
	modelTypes   = []string{
		"customs_hold", "customs_hold.vet", "customs_release", "customs_release.vet", "holding", "delivered", "departing",
	}
)

// custodyMachine appends random deliveries, and compares views that tail, replay and restore with the model.
type custodyMachine struct {
	*memorysource.Source
	hasRelations, hasExpiry bool
	writers                 []*logtest.Writer
	occurrences             []*occurrence
	deliveries              []*delivery
	// views starts with the attester.
	views      []*view.View
	checkpoint uint64
}

func (m *custodyMachine) openView(t *rapid.T, source viewsource.Source, options view.Options) *view.View {
	options.Logger, options.ReadTimeout, options.MinAttestationCount = slog.New(slog.DiscardHandler), time.Minute, 1
	opened := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source}, options))
	t.Cleanup(func() { _ = opened.Close() })
	testutil.Must(opened.Get(t.Context(), viewtest.Shard, nil, m.Log.GetPosition()))
	m.views = append(m.views, opened)
	return opened
}

func (m *custodyMachine) drawOccurrence(t *rapid.T) *occurrence {
	keys := rapid.Permutation(modelKeys).Draw(t, "keys")
	o := &occurrence{
		id: len(m.occurrences), action: "OBSERVE", objects: keys[:1], hasEventID: rapid.Bool().Draw(t, "hasEventID"),
		holder:     rapid.SampledFrom(modelParties).Draw(t, "holder"),
		eventClass: rapid.SampledFrom([]string{"ObjectEvent", ""}).Draw(t, "eventClass"),
		// Few distinct times give ties, and a positive offset is after the log's time.
		eventTime: convertTime(logtest.StartTimestamp).Add(time.Duration(rapid.IntRange(-8, 1).Draw(t, "dayOffset")) * day),
	}
	if m.hasRelations && rapid.IntRange(0, 2).Draw(t, "isRelation") != 0 {
		o.eventClass, o.parent = rapid.SampledFrom(relationClasses).Draw(t, "relation"), keys[3]
		o.action = rapid.SampledFrom([]string{"ADD", "DELETE", "OBSERVE"}).Draw(t, "action")
		o.objects = keys[:rapid.SampledFrom([]int{2, 0, 1, 3}).Draw(t, "childCount")]
		if rapid.Bool().Draw(t, "omitsHolder") {
			o.holder = ""
		}
	}
	m.occurrences = append(m.occurrences, o)
	return o
}

func mapOccurrence(o *occurrence, isDeclaration bool) []epcis.LogEvent {
	event := map[string]any{"eventTime": o.eventTime, "type": "gate_in", "holder": o.holder, "urn:test:number": o.id}
	if o.eventTime.IsZero() {
		delete(event, "eventTime")
	}
	if o.eventClass == "" {
		return []epcis.LogEvent{{Key: o.objects[0], Type: "gate_in", Payload: testutil.Must(json.Marshal(event))}}
	}
	delete(event, "holder")
	event["type"], event["action"] = o.eventClass, o.action
	if o.parent == "" {
		event["epcList"] = o.objects
	} else {
		event["parentID"], event["childEPCs"] = o.parent, o.objects
	}
	if o.holder != "" {
		event["bizStep"], event["destinationList"] = "receiving", []any{map[string]string{"type": "possessing_party", "destination": o.holder}}
	}
	if o.hasEventID {
		event["eventID"] = fmt.Sprint("urn:event:", o.id)
	}
	if isDeclaration {
		event["errorDeclaration"] = map[string]any{"declarationTime": o.eventTime}
	}
	document := map[string]any{"type": "EPCISDocument", "epcisBody": map[string]any{"eventList": []any{event}}}
	return slices.Collect(testutil.Must(epcis.ReadDocument(bytes.NewReader(testutil.Must(json.Marshal(document))))).MapEvent(0))
}

func (m *custodyMachine) appendDeliveries(t *rapid.T, template delivery, mapped ...epcis.LogEvent) {
	writer := rapid.SampledFrom(m.writers).Draw(t, "writer")
	var events []entry.Event
	for _, event := range mapped {
		events = append(events, writer.NewEvent(event.Type, event.Key, string(event.Payload)))
	}
	template.position = writer.AppendEvents(events...)
	template.logTime = convertTime(m.Log.GetRecord(template.position).Timestamp)
	template.grant, template.subject = writer.Grant, "broker"
	template.issuers = []entry.Issuer{{Grant: entry.GenesisPosition, Subject: "admin"}, {Grant: entry.RootGrant, Subject: entry.RootSubject}}
	if broker := m.writers[0]; writer != broker {
		template.subject, template.issuers = "customs", slices.Insert(template.issuers, 0, entry.Issuer{Grant: broker.Grant, Subject: "broker"})
	}
	for index, event := range mapped {
		template.key, template.eventType, template.index = event.Key, event.Type, index
		m.deliveries = append(m.deliveries, new(template))
	}
}

func (m *custodyMachine) deliverOccurrence(t *rapid.T, o *occurrence, declarationPercent int) {
	isDeclaration := o.eventClass != "" && rapid.IntRange(0, 99).Draw(t, "percentile") >= 100-declarationPercent
	m.appendDeliveries(t, delivery{occurrence: o, isDeclaration: isDeclaration}, mapOccurrence(o, isDeclaration)...)
}

func (m *custodyMachine) deliverNew(t *rapid.T) {
	for range rapid.IntRange(1, 4).Draw(t, "occurrenceCount") {
		m.deliverOccurrence(t, m.drawOccurrence(t), 10)
	}
}

func (m *custodyMachine) deliverAgain(t *rapid.T) {
	if len(m.occurrences) == 0 {
		t.Skip("no occurrence to repeat")
	}
	m.deliverOccurrence(t, rapid.SampledFrom(m.occurrences).Draw(t, "occurrence"), 70)
}

func (m *custodyMachine) deliverWithoutTime(t *rapid.T) {
	o := &occurrence{holder: rapid.SampledFrom(modelParties).Draw(t, "holder"), objects: []string{rapid.SampledFrom(modelKeys).Draw(t, "key")}}
	m.deliverOccurrence(t, o, 0)
}

func (m *custodyMachine) appendTypes(t *rapid.T) {
	for _, eventType := range rapid.SliceOfN(rapid.SampledFrom(modelTypes), 1, 3).Draw(t, "types") {
		m.appendDeliveries(t, delivery{}, epcis.LogEvent{Key: rapid.SampledFrom(modelKeys).Draw(t, "key"), Type: eventType})
	}
}

func (m *custodyMachine) eraseDelivery(t *rapid.T) {
	if len(m.deliveries) == 0 {
		t.Skip("no event to erase")
	}
	erased := rapid.SampledFrom(m.deliveries).Draw(t, "delivery")
	if rapid.IntRange(0, 7).Draw(t, "scope") == 7 {
		m.Log.Admin.EraseKey(erased.key)
		m.deliveries = slices.DeleteFunc(m.deliveries, func(d *delivery) bool { return d.key == erased.key })
		return
	}
	m.Log.Admin.EraseEvent(erased.key, erased.position, erased.index)
	erased.isErased = true
}

func (m *custodyMachine) appendSnapshot(t *rapid.T) {
	if m.hasExpiry {
		// The extra minute keeps the comparison clear of the rounding of expiry times to seconds.
		m.Log.AdvanceClock(time.Duration(rapid.SampledFrom([]int{0, 2, 15, 31}).Draw(t, "dayCount"))*day + time.Minute)
	}
	reference := buildModel(m.deliveries)
	for _, d := range m.deliveries {
		d.isExpired = d.isExpired || reference.isExpired(d.key, convertTime(m.Log.GetClock()))
	}
	m.checkpoint = m.Log.AppendCheckpoint()
	m.Publish()
	// The attestation is the next entry.
	testutil.Must(m.views[0].Get(t.Context(), viewtest.Shard, nil, m.checkpoint+1))
}

func (m *custodyMachine) startViews(t *rapid.T) {
	if rapid.IntRange(0, 3).Draw(t, "compaction") != 3 {
		m.Compact()
	}
	for _, earlier := range m.views[1:] {
		testutil.RequireNoError(t, earlier.Close())
	}
	m.views = m.views[:1]
	m.openView(t, m.Source, view.Options{IgnoreSnapshots: true})
	if status := m.openView(t, m.Source, view.Options{}).GetStatus()[0]; status.RestoredFrom != m.checkpoint {
		t.Fatalf("RestoredFrom = %d, expected %d; refused: %v", status.RestoredFrom, m.checkpoint, status.RefusedSnapshots)
	}
}

func (m *custodyMachine) compareViews(t *rapid.T) {
	m.Publish()
	reference, position := buildModel(m.deliveries), m.Log.GetPosition()
	// A view's history index follows several changes at once if no holdings are listed between them.
	parties := modelParties
	if m.hasExpiry && rapid.IntRange(0, 2).Draw(t, "skipsHoldings") == 2 {
		parties = nil
	}
	expectedDigest := testutil.Must(m.views[0].ComputeDigest(t.Context(), viewtest.Shard, position))
	for viewIndex, v := range m.views {
		expectedHoldings := map[string][]string{}
		for _, key := range modelKeys {
			actual, _, err := GetShipment(t.Context(), v, viewtest.Shard, key, position)
			if actual != nil {
				sortHolds(actual.Holds)
				actual.ContainerTime, actual.LastPayload = time.Time{}, nil
				expectedHoldings[actual.Holder] = append(expectedHoldings[actual.Holder], key)
			}
			if expected := reference.getShipment(key); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("view %d has\n%+v, %v; expected\n%+v", viewIndex, actual, err, expected)
			}
		}
		for _, party := range parties {
			if keys := listAllPages(t, v, party); !slices.Equal(keys, expectedHoldings[party]) {
				t.Fatalf("view %d lists %v for %s, expected %v", viewIndex, keys, party, expectedHoldings[party])
			}
		}
		if digest := testutil.Must(v.ComputeDigest(t.Context(), viewtest.Shard, position)); digest != expectedDigest {
			t.Fatalf("view %d has digest %+v, expected %+v", viewIndex, digest, expectedDigest)
		}
	}
}

// listAllPages reads the holdings of party in pages of one key.
func listAllPages(t *rapid.T, v *view.View, party string) (keys []string) {
	for afterKey := ""; ; afterKey = keys[len(keys)-1] {
		page := testutil.Must(ListHoldingsAfter(t.Context(), v, viewtest.Shard, party, afterKey, 0, 1))
		if keys = append(keys, page.Keys...); !page.IsTruncated {
			return keys
		}
	}
}

// A failure prints the -rapid.seed that reproduces it.
func TestTailingReplayingAndRestoredViewsMatchModel(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, options := range map[string]struct{ hasRelations, hasExpiry bool }{"relations": {true, false}, "expiry": {false, true}, "relations and expiry": {true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rapid.Check(t, func(t *rapid.T) {
				m := &custodyMachine{Source: memorysource.NewShard(logtest.NewLog(t)), hasRelations: options.hasRelations, hasExpiry: options.hasExpiry}
				broker := m.Log.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
				m.writers = []*logtest.Writer{broker, broker.Delegate(entry.Grant{Subject: "customs", Permissions: entry.PermissionAppend})}
				m.openView(t, &memorysource.Attester{Source: m.Source, Writer: m.Log.AddWriter("attester", entry.PermissionAttest)}, view.Options{Attest: true})
				t.Repeat(map[string]func(*rapid.T){
					"": m.compareViews, "deliver": m.deliverNew, "repeat or withdraw": m.deliverAgain, "deliver without time": m.deliverWithoutTime,
					"append types": m.appendTypes, "erase": m.eraseDelivery, "snapshot": m.appendSnapshot, "start": m.startViews,
				})
				m.startViews(t)
				m.compareViews(t)
			})
		})
	}
}

package custody

import (
	"bytes"
	"cmp"
	"context"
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
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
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
	// hasVariants adds quantities, and events that match loosely.
	hasVariants bool
	writers     []*logtest.Writer
	occurrences []*occurrence
	deliveries  []*delivery
	// views starts with the attester.
	views      []*view.View
	checkpoint uint64
	definition view.Definition
	// earlierShipments are the expected answers at earlierPosition, or nil after an erasure or expiry.
	earlierShipments []*Shipment
	earlierPosition  uint64
	// labeledTimes has the event times of the links with labels. No further event has one of those, since the model has no uncertain matches.
	labeledTimes []time.Time
}

func newCustodyMachine(t *rapid.T, definition view.Definition, hasRelations, hasExpiry bool) *custodyMachine {
	m := &custodyMachine{Source: memorysource.NewShard(logtest.NewLog(t)), definition: definition, hasRelations: hasRelations, hasExpiry: hasExpiry, hasVariants: rapid.Bool().Draw(t, "hasVariants")}
	broker := m.Log.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
	m.writers = []*logtest.Writer{broker, broker.Delegate(entry.Grant{Subject: "customs", Permissions: entry.PermissionAppend})}
	m.openView(t, &memorysource.Attester{Source: m.Source, Writer: m.Log.AddWriter("attester", entry.PermissionAttest)}, view.Options{Attest: true})
	return m
}

func (m *custodyMachine) openView(t *rapid.T, source viewsource.Source, options view.Options) *view.View {
	options.Logger, options.ReadTimeout, options.MinAttestationCount = slog.New(slog.DiscardHandler), time.Minute, 1
	opened := testutil.Must(view.OpenSources(m.definition, map[entry.ShardName]viewsource.Source{viewtest.Shard: source}, options))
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
		eventTime: rules.ConvertTime(logtest.StartTimestamp).Add(time.Duration(rapid.IntRange(-8, 1).Draw(t, "dayOffset")) * day),
	}
	o.eventTime = o.eventTime.Add(time.Duration(len(m.labeledTimes)) * time.Microsecond)
	if m.hasRelations && rapid.IntRange(0, 2).Draw(t, "isRelation") != 0 {
		o.eventClass, o.parent = rapid.SampledFrom(relationClasses).Draw(t, "relation"), keys[3]
		o.action = rapid.SampledFrom([]string{"ADD", "DELETE", "OBSERVE"}).Draw(t, "action")
		o.objects = keys[:rapid.SampledFrom([]int{2, 0, 1, 3}).Draw(t, "childCount")]
		if m.hasVariants && rapid.Bool().Draw(t, "isByQuantity") {
			o.isByQuantity, o.amount = true, rapid.SampledFrom([]int{1, 2, 0}).Draw(t, "amount")
		}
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
	if o.isByQuantity {
		var quantities []any
		for _, class := range o.objects {
			element := map[string]any{"epcClass": class, "quantity": o.amount}
			if quantities = append(quantities, element); o.amount == 0 {
				delete(element, "quantity")
			}
		}
		event["childEPCs"], event["childQuantityList"] = []string{}, quantities
	}
	event["readPoint"] = map[string]string{"id": fmt.Sprint("https://id.gs1.org/414/4012345000016?gate=", o.variant)}
	if o.holder != "" {
		event["bizStep"], event["destinationList"] = "receiving", []any{map[string]string{"type": "possessing_party", "destination": o.holder}}
	}
	if o.hasEventID {
		event["eventID"] = fmt.Sprintf("urn:uuid:00000000-0000-%d000-8000-%012d", 4+o.id%2, o.id)
	}
	if isDeclaration {
		event["errorDeclaration"] = map[string]any{"declarationTime": o.eventTime}
	}
	document := map[string]any{"type": "EPCISDocument", "epcisBody": map[string]any{"eventList": []any{event}}}
	return slices.Collect(testutil.Must(epcis.ReadDocument(bytes.NewReader(testutil.Must(json.Marshal(document))))).MapEvent(0))
}

func (m *custodyMachine) appendDeliveries(t *rapid.T, template delivery, mapped ...epcis.LogEvent) {
	m.appendEntry(t, buildDeliveries(template, mapped))
}

func buildDeliveries(template delivery, mapped []epcis.LogEvent) (deliveries []*delivery) {
	for _, event := range mapped {
		template.key, template.eventType, template.payload = event.Key, event.Type, event.Payload
		deliveries = append(deliveries, new(template))
	}
	return deliveries
}

// deliverAtomically appends several occurrences as one entry, under types that need not match their payloads.
func (m *custodyMachine) deliverAtomically(t *rapid.T) {
	var deliveries []*delivery
	for range rapid.IntRange(2, 8).Draw(t, "occurrenceCount") {
		o := m.drawOccurrence(t)
		deliveries = append(deliveries, buildDeliveries(delivery{occurrence: o}, mapOccurrence(o, false))...)
	}
	rapid.SampledFrom(deliveries).Draw(t, "delivery").eventType = rapid.SampledFrom(modelTypes).Draw(t, "type")
	m.appendEntry(t, deliveries)
}

func (m *custodyMachine) appendEntry(t *rapid.T, deliveries []*delivery) {
	var template delivery
	writer := rapid.SampledFrom(m.writers).Draw(t, "writer")
	var events []entry.Event
	for _, d := range deliveries {
		events = append(events, writer.NewEvent(d.eventType, d.key, string(d.payload)))
	}
	template.position = writer.AppendEvents(events...)
	template.logTime = rules.ConvertTime(m.Log.GetRecord(template.position).Timestamp)
	template.grant, template.subject = writer.Grant, "broker"
	template.issuers = []entry.Issuer{{Grant: entry.GenesisPosition, Subject: "admin"}, {Grant: entry.RootGrant, Subject: entry.RootSubject}}
	if broker := m.writers[0]; writer != broker {
		template.subject, template.issuers = "customs", slices.Insert(template.issuers, 0, entry.Issuer{Grant: broker.Grant, Subject: "broker"})
	}
	for index, d := range deliveries {
		d.position, d.index, d.logTime = template.position, index, template.logTime
		d.grant, d.subject, d.issuers = template.grant, template.subject, template.issuers
	}
	m.deliveries = append(m.deliveries, deliveries...)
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
	o := rapid.SampledFrom(m.occurrences).Draw(t, "occurrence")
	if slices.ContainsFunc(m.labeledTimes, o.eventTime.Equal) {
		return
	}
	if !m.hasVariants || o.hasEventID || o.eventClass == "" {
		m.deliverOccurrence(t, o, 70)
		return
	}
	for range rapid.IntRange(1, 4).Draw(t, "variantCount") {
		switch variant := rapid.IntRange(0, 2).Draw(t, "variant"); {
		case variant == 0:
			m.deliverOccurrence(t, o, 50)
		case o.parent == "":
			m.deliverOccurrence(t, o.createVariant(variant), 50)
		default:
			// The model has no uncertain links, so a packing has only one delivered variant.
			m.deliverOccurrence(t, o.createVariant(variant), 100)
		}
	}
}

func (o *occurrence) createVariant(variant int) *occurrence {
	created := *o
	created.variant = variant
	return &created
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
	m.earlierShipments = nil
	if rapid.IntRange(0, 7).Draw(t, "scope") == 7 {
		m.Log.Admin.EraseKey(erased.key)
		m.removeKey(erased.key)
		return
	}
	m.Log.Admin.EraseEvent(erased.key, erased.position, erased.index)
	erased.isErased = true
	expireRow(m.deliveries, erased.key)
}

// removeKey applies the erasure of a whole key to the model.
func (m *custodyMachine) removeKey(key string) {
	m.deliveries = slices.DeleteFunc(m.deliveries, func(d *delivery) bool { return d.key == key })
	for _, d := range m.deliveries {
		d.isParentErased = d.isParentErased || d.occurrence != nil && d.parent == key
	}
}

func (m *custodyMachine) appendSnapshot(t *rapid.T) {
	if m.hasExpiry {
		for _, key := range rapid.Permutation(modelKeys).Draw(t, "keys")[:rapid.SampledFrom([]int{0, 4, 2}).Draw(t, "departureCount")] {
			template, event := delivery{}, epcis.LogEvent{Key: key, Type: "departing"}
			if rapid.IntRange(0, 3).Draw(t, "isLateUpload") == 3 {
				template.lateTime = rules.ConvertTime(logtest.StartTimestamp).Add(-4 * day)
				event.Payload = testutil.Must(json.Marshal(map[string]any{"eventTime": template.lateTime}))
			}
			m.appendDeliveries(t, template, event)
		}
		// The extra minute keeps the comparison clear of the rounding of expiry times to seconds.
		m.Log.AdvanceClock(time.Duration(rapid.SampledFrom([]int{0, 2, 15, 31}).Draw(t, "dayCount"))*day + time.Minute)
	}
	m.earlierShipments = nil
	reference := buildModel(m.deliveries)
	for _, key := range modelKeys {
		isPastRetention := reference.isPastRetention(key, rules.ConvertTime(m.Log.GetClock()))
		for _, d := range slices.Backward(m.deliveries) {
			if d.key == key {
				d.isPastRetention = d.isPastRetention || isPastRetention
				break
			}
		}
		expireRow(m.deliveries, key)
	}
	m.checkpoint = m.Log.AppendCheckpoint()
	m.Publish()
	// The attestation of the states is the last entry. That of the payloads may precede it.
	for position := m.checkpoint + 1; ; position++ {
		testutil.Must(m.views[0].Get(t.Context(), viewtest.Shard, nil, position))
		if testutil.Must(entry.Decode(m.Log.GetRecord(position).Data)).Attest.ViewName == Name {
			return
		}
	}
}

// statePartSource withholds the payload parts of snapshots, so that reads must fetch each payload.
type statePartSource struct{ viewsource.Source }

func (s statePartSource) GetManifest(ctx context.Context, hash entry.Hash) (*snapshot.Manifest, error) {
	manifest, err := s.Source.GetManifest(ctx, hash)
	if err == nil && manifest.ViewName != Name {
		return nil, entry.Errorf(entry.CodeNotFound, "manifest %s is withheld", hash)
	}
	return manifest, err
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
	var source viewsource.Source = m.Source
	if m.Log.GetPosition()%2 == 0 {
		source = statePartSource{source}
	}
	if status := m.openView(t, source, view.Options{}).GetStatus()[0]; status.RestoredFrom != m.checkpoint {
		t.Fatalf("RestoredFrom = %d, expected %d; refused: %v", status.RestoredFrom, m.checkpoint, status.RefusedSnapshots)
	}
}

func (m *custodyMachine) compareViews(t *rapid.T) {
	m.Publish()
	reference, position := buildModel(m.deliveries), m.Log.GetPosition()
	// A view's index follows several changes at once if no holdings are listed between them.
	parties := modelParties
	if m.hasExpiry && rapid.IntRange(0, 2).Draw(t, "skipsHoldings") == 2 {
		parties = nil
	}
	expectedDigest := testutil.Must(m.views[0].ComputeDigest(t.Context(), viewtest.Shard, position))
	for viewIndex, v := range m.views {
		expectedHoldings, expectedContents, expectedHeldKeys := map[string][]string{}, map[string][]string{}, []string(nil)
		for _, key := range modelKeys {
			actual, _, err := GetShipment(t.Context(), v, viewtest.Shard, key, position)
			if viewIndex != 0 && actual != nil {
				m.compareLastPayload(t, key, actual.LastPayload)
			}
			if removeUnmodeledFields(actual) != nil {
				expectedHoldings[actual.Holder] = append(expectedHoldings[actual.Holder], key)
				if row := testutil.Must(v.Get(t.Context(), viewtest.Shard, []byte(key), position)); len(row.Key) != 0 {
					expectedContents[actual.Container] = append(expectedContents[actual.Container], key)
					if rules.HasOpenHold(row.State) {
						expectedHeldKeys = append(expectedHeldKeys, key)
					}
				}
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
		if parties != nil {
			compareLists(t, v, expectedContents, expectedHeldKeys)
		}
		if digest := testutil.Must(v.ComputeDigest(t.Context(), viewtest.Shard, position)); digest != expectedDigest {
			t.Fatalf("view %d has digest %+v, expected %+v", viewIndex, digest, expectedDigest)
		}
	}
}

// compareLists checks the contents of each of modelKeys, and the keys with a hold of their own.
func compareLists(t *rapid.T, v *view.View, expectedContents map[string][]string, expectedHeldKeys []string) {
	for _, container := range modelKeys {
		if page := testutil.Must(ListContentsAfter(t.Context(), v, viewtest.Shard, container, "", 0, len(modelKeys))); !slices.Equal(page.Keys, expectedContents[container]) {
			t.Fatalf("the contents of %s are %v, expected %v", container, page.Keys, expectedContents[container])
		}
	}
	if page := testutil.Must(ListHeldKeysAfter(t.Context(), v, viewtest.Shard, "", 0, len(modelKeys))); !slices.Equal(page.Keys, expectedHeldKeys) {
		t.Fatalf("the keys with a hold are %v, expected %v", page.Keys, expectedHeldKeys)
	}
}

// compareLastPayload compares actual with the answer of the view that has never restarted.
func (m *custodyMachine) compareLastPayload(t *rapid.T, key string, actual []byte) {
	if expected, _, err := GetShipment(t.Context(), m.views[0], viewtest.Shard, key, m.Log.GetPosition()); err != nil || !slices.Equal(actual, expected.LastPayload) {
		t.Fatalf("the last payload of %s is %q, expected that of %+v (%v)", key, actual, expected, err)
	}
}

// compareEarlierPosition reads at the position of its previous call.
func (m *custodyMachine) compareEarlierPosition(t *rapid.T) {
	for index, expected := range m.earlierShipments {
		shipments, err := readShipments(t.Context(), m.views[0], viewtest.Shard, modelKeys[index:index+1], ReadOptions{MinPosition: m.earlierPosition, IsExactPosition: true, followsQuantities: true})
		testutil.RequireNoError(t, err)
		if actual := removeUnmodeledFields(shipments[0]); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the view has at position %d\n%+v; expected\n%+v", m.earlierPosition, actual, expected)
		}
	}
	m.earlierShipments, m.earlierPosition = nil, m.Log.GetPosition()
	reference := buildModel(m.deliveries)
	for _, key := range modelKeys {
		m.earlierShipments = append(m.earlierShipments, reference.getShipment(key))
	}
}

// compareMergedShards distributes the deliveries over two shards, and checks the holders, containers and holds of a Merger.
func (m *custodyMachine) compareMergedShards(t *rapid.T) {
	bounded, complete := map[RowAddress][]byte{}, map[RowAddress]*rules.HistoryReducer{}
	for _, d := range m.deliveries {
		d.isExpired, d.isParentErased = false, false
		address := RowAddress{Shard: rapid.SampledFrom([]entry.ShardName{"nl", "de"}).Draw(t, "shard"), Key: d.key}
		if strings.HasPrefix(d.eventType, "customs_") {
			// A release lifts only the holds of its own shard.
			address.Shard = "nl"
		}
		event := &view.Event{Type: d.eventType, Key: []byte(d.key), Payload: d.payload, Position: d.position, Index: d.index, Timestamp: d.logTime, IsErased: d.isErased}
		bounded[address] = testutil.Must(m.definition.Reduce(bounded[address], event))
		complete[address] = cmp.Or(complete[address], &rules.HistoryReducer{KeepsAllFacts: true})
		complete[address].AddEvent((*rules.Event)(event))
	}
	readRows := func(keys []string, hasAllFacts bool) (rows []StoredRows) {
		for address, state := range bounded {
			if hasAllFacts {
				state = complete[address].EncodeState()
			}
			if slices.Contains(keys, address.Key) {
				rows = append(rows, StoredRows{Shard: address.Shard, Rows: []StoredRow{{Key: address.Key, State: state}}})
			}
		}
		return rows
	}
	reference := buildModel(m.deliveries)
	for _, key := range modelKeys {
		merger := Merger{FollowsQuantities: true}
		var actual *Shipment
		testutil.RequireNoError(t, merger.LoadKeys([]string{key}, func(keys []string) ([]StoredRows, error) { return readRows(keys, false), nil }))
		testutil.RequireNoError(t, merger.CompleteAnswers(func() { actual = cmp.Or(merger.GetShipment(key), &Shipment{}) },
			func(keys []string, hasAllFacts bool) ([]StoredRows, error) { return readRows(keys, hasAllFacts), nil }))
		expected := cmp.Or(reference.getShipment(key), &Shipment{})
		sortHolds(actual.Holds)
		hasEqualHolds := slices.EqualFunc(actual.Holds, expected.Holds, func(a, b Hold) bool { return a.Position == b.Position && a.Index == b.Index })
		if actual.Holder != expected.Holder || actual.Container != expected.Container || !hasEqualHolds {
			t.Fatalf("two shards give\n%+v; expected\n%+v", actual, expected)
		}
	}
}

func removeUnmodeledFields(shipment *Shipment) *Shipment {
	if shipment != nil {
		sortHolds(shipment.Holds)
		shipment.ContainerTime, shipment.LastPayload = time.Time{}, nil
	}
	return shipment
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
				m := newCustodyMachine(t, NewDefinition(), options.hasRelations, options.hasExpiry)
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

// A low limit makes short histories exceed every bound on a row's facts.
func TestHistoriesPastTheLimitsOfRowsMatchModel(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		definition := newLimitedDefinition(rapid.IntRange(1, 3).Draw(t, "maxFactCount"))
		m := newCustodyMachine(t, definition, true, rapid.Bool().Draw(t, "hasExpiry"))
		actions := []func(*rapid.T){m.deliverAgain, m.deliverNew, m.eraseDelivery, m.deliverAtomically, m.appendSnapshot, m.appendTypes, m.deliverWithoutTime}
		m.deliverAtomically(t)
		for range 5 {
			for range 5 {
				if len(m.deliveries) == 0 {
					m.deliverNew(t)
				}
				actions[rapid.IntRange(0, len(actions)-1).Draw(t, "actionIndex")](t)
			}
			m.compareViews(t)
			m.compareEarlierPosition(t)
		}
		m.startViews(t)
		m.compareViews(t)
		m.compareMergedShards(t)
	})
}

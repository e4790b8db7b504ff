package custody

import (
	"fmt"
	"iter"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

const (
	container = "urn:epc:id:sscc:4012345.3111111111"
	pallet    = "urn:epc:id:sscc:4012345.3222222222"
	carton    = "urn:epc:id:sscc:4012345.3333333333"
)

type custodyTester struct {
	*viewtest.Tester
	t *testing.T
}

func newTester(t *testing.T) custodyTester { return custodyTester{viewtest.New(t, NewDefinition()), t} }

// Append keeps the spelling of key, since the view must also answer for such stored events.
func (c custodyTester) Append(key, eventType, payload string) uint64 {
	c.t.Helper()
	return c.AppendVerbatim(viewtest.DefaultSubject, entry.NewEvent(eventType, []byte(key), []byte(payload)))
}

func (c custodyTester) getShipment(key string) Shipment {
	c.t.Helper()
	shipment, _, err := GetShipment(c.t.Context(), c.View, viewtest.Shard, key, 0)
	if err != nil || shipment == nil {
		c.t.Fatalf("GetShipment(%q) = %v, %v", key, shipment, err)
	}
	return *shipment
}

// requireHoldings checks the list of party's keys, and that each of them names party as its holder.
func (c custodyTester) requireHoldings(party string, keys ...string) {
	c.t.Helper()
	var expected []string
	for _, key := range keys {
		expected = append(expected, epcis.NormalizeIdentifier(key))
		if holder := c.getShipment(key).Holder; holder != party {
			c.t.Errorf("holder of %s = %q, expected %q", key, holder, party)
		}
	}
	slices.Sort(expected)
	if holdings, err := ListHoldings(c.t.Context(), c.View, viewtest.Shard, party, 0, 10); err != nil || !slices.Equal(holdings.Keys, expected) {
		c.t.Errorf("holdings of %s = %+v, %v; expected %v", party, holdings, err, expected)
	}
}

// appendEPCIS appends the log events of one EPCIS event with the given members.
func (c custodyTester) appendEPCIS(members string) {
	c.t.Helper()
	c.appendEPCISAt(0, members)
}

// appendEPCISAt is appendEPCIS with an eventTime on the given day of the year before the log's time.
func (c custodyTester) appendEPCISAt(dayOfYear int, members string) {
	c.t.Helper()
	for event := range c.mapEPCIS(dayOfYear, members) {
		c.Append(event.Key, event.Type, string(event.Payload))
	}
}

func (c custodyTester) mapEPCIS(dayOfYear int, members string) iter.Seq[epcis.LogEvent] {
	c.t.Helper()
	eventTime := time.Date(2025, time.January, dayOfYear, 0, 0, 0, 0, time.UTC).Format(time.RFC3339)
	document, err := epcis.ReadDocument(strings.NewReader(`{"@context":["https://ref.gs1.org/standards/epcis/2.0.0/epcis-context.jsonld"],
		"type":"EPCISDocument","schemaVersion":"2.0","creationDate":"2026-01-01T00:00:00Z","epcisBody":{"eventList":[
		{"eventTime":"` + eventTime + `","eventTimeZoneOffset":"+00:00",` + members + `}]}}`))
	if err != nil {
		c.t.Fatal(err)
	}
	return document.MapEvent(0)
}

const errorDeclaration = `,"errorDeclaration":{"declarationTime":"2026-01-02T00:00:00Z"}`

func formatHandOver(key, party string) string {
	return fmt.Sprintf(`"type":"ObjectEvent","action":"OBSERVE","bizStep":"receiving","epcList":[%q],"destinationList":[{"type":"possessing_party","destination":%q}]`, key, party)
}

func formatPacking(action, parent, child string) string {
	members := fmt.Sprintf(`"type":"AggregationEvent","action":%q,"parentID":%q`, action, parent)
	if child != "" {
		members += fmt.Sprintf(`,"childEPCs":[%q]`, child)
	}
	return members
}

func TestPlainEventsSetHolderAndCustomsHold(t *testing.T) {
	c := newTester(t)
	c.Append("box", "loaded", `{"note":{"holder":"nested"},"holder":"carrier"}`)
	c.Append("other", "loaded", `{"holder":"carrier"}`)
	c.Append("box", "customs_hold", `{}`)
	position := c.Append("box", "anything", "\xff not JSON")
	getLogTime := func(position int64) time.Time { return rules.ConvertTime(logtest.StartTimestamp + 1000*(position-1)) }
	expected := Shipment{
		Shard: viewtest.Shard, Rows: []RowAddress{{Shard: viewtest.Shard, Key: "box"}},
		Key: "box", Holder: "carrier", HolderTime: getLogTime(3), IsOnCustomsHold: true,
		Holds: []Hold{{
			Key: "box", Shard: viewtest.Shard, Position: 5, Time: getLogTime(5), Grant: 2, Subject: viewtest.DefaultSubject,
			Issuers: []entry.Issuer{{Grant: 1, Subject: "admin"}, {Grant: 0, Subject: "root"}},
		}},
		EventCount: 3, LastPosition: position, LastTime: getLogTime(6), LastType: "anything", LastPayload: []byte("\xff not JSON"),
	}
	if shipment := c.getShipment("box"); !reflect.DeepEqual(shipment, expected) {
		t.Errorf("shipment = %+v, expected %+v", shipment, expected)
	}
	c.requireHoldings("carrier", "box", "other")
	if holdings, err := ListHoldings(t.Context(), c.View, viewtest.Shard, "carrier", 0, 1); err != nil || len(holdings.Keys) != 1 || !holdings.IsTruncated {
		t.Errorf("holdings = %+v, %v; expected one key and IsTruncated", holdings, err)
	}
	c.Append("box", "customs_release", `{"holder":"importer"}`)
	c.requireHoldings("carrier", "other")
	c.requireHoldings("importer", "box")
	if c.getShipment("box").IsOnCustomsHold {
		t.Error("the hold remains after its release")
	}
}

func TestErasureAndExpiryReachHoldings(t *testing.T) {
	c := newTester(t)
	c.Append("box", "loaded", `{"holder":"carrier"}`)
	c.EraseEvent("box", c.Append("box", "received", `{"holder":"importer"}`), 0)
	c.requireHoldings("importer")
	c.Append("erased", "loaded", `{"holder":"carrier"}`)
	c.EraseKey("erased")
	c.Append("box", "delivered", `{}`)
	c.AdvanceClock(23 * time.Hour)
	c.requireHoldings("carrier", "box")
	c.AdvanceClock(2 * time.Hour)
	c.requireHoldings("carrier")
	if shipment, position, err := GetShipment(t.Context(), c.View, viewtest.Shard, "box", 0); shipment != nil || position == 0 || err != nil {
		t.Errorf("GetShipment = %+v, %d, %v; expected no shipment", shipment, position, err)
	}
}

func TestPackedShipmentsFollowTheirContainers(t *testing.T) {
	c := newTester(t)
	c.appendEPCIS(formatHandOver(carton, "urn:shipper"))
	c.appendEPCIS(formatPacking("ADD", pallet, carton))
	c.appendEPCIS(formatPacking("ADD", container, pallet))
	c.requireHoldings("urn:shipper", carton)
	c.appendEPCIS(formatHandOver(container, "urn:carrier"))
	c.Append(epcis.NormalizeIdentifier(container), "customs_hold", `{}`)
	c.requireHoldings("urn:shipper")
	c.requireHoldings("urn:carrier", container, pallet, carton)
	if shipment := c.getShipment(carton); !shipment.IsOnCustomsHold || shipment.Container != epcis.NormalizeIdentifier(pallet) {
		t.Errorf("carton = %+v, expected the container's hold and the pallet", shipment)
	}

	c.appendEPCIS(formatPacking("DELETE", container, ""))
	c.requireHoldings("urn:carrier", container, pallet, carton)
	if shipment := c.getShipment(pallet); !shipment.IsOnCustomsHold || shipment.Container != "" {
		t.Errorf("unpacked pallet = %+v, expected the hold and no container", shipment)
	}
	c.appendEPCIS(formatHandOver(container, "urn:depot"))
	c.requireHoldings("urn:depot", container)
	c.requireHoldings("urn:carrier", pallet, carton)
	c.appendEPCIS(formatPacking("DELETE", pallet, carton))
	c.appendEPCIS(formatHandOver(pallet, "urn:importer"))
	c.requireHoldings("urn:importer", pallet)
	c.requireHoldings("urn:carrier", carton)
}

func TestContainerCycleEnds(t *testing.T) {
	c := newTester(t)
	c.appendEPCIS(formatPacking("ADD", pallet, carton))
	c.appendEPCIS(formatPacking("ADD", carton, pallet))
	c.appendEPCIS(formatHandOver(pallet, "urn:carrier"))
	c.requireHoldings("urn:carrier", pallet, carton)
}

func TestErrorDeclarationRestoresPreviousHolder(t *testing.T) {
	c := newTester(t)
	for number := range 7 {
		c.appendEPCIS(formatHandOver(carton, fmt.Sprint("urn:party", number)))
	}
	c.appendEPCIS(formatHandOver(carton, "urn:party5") + errorDeclaration)
	c.requireHoldings("urn:party6", carton)
	c.appendEPCIS(formatHandOver(carton, "urn:party6") + errorDeclaration)
	c.requireHoldings("urn:party4", carton)
	c.appendEPCIS(formatHandOver(carton, "urn:party4") + errorDeclaration)
	c.appendEPCIS(formatHandOver(carton, "urn:party3") + errorDeclaration)
	c.requireHoldings("urn:party2", carton)
	if eventCount := c.getShipment(carton).EventCount; eventCount != 11 {
		t.Errorf("EventCount = %d, expected 11", eventCount)
	}
}

func FuzzReduceAcceptsAnyEvent(f *testing.F) {
	f.Add("holding", []byte(`{"holder":"x"}`))
	f.Add("receiving", []byte(`{"eventTime":"2026-01-01T00:00:00Z",`+formatHandOver(carton, "urn:a")+`}`))
	f.Fuzz(func(t *testing.T, eventType string, payload []byte) {
		var encoded []byte
		for position := range uint64(7) {
			var err error
			if encoded, err = reduceEvent(encoded, &view.Event{Key: []byte("k"), Type: eventType, Payload: payload, Position: position + 2}); err != nil {
				t.Fatal(err)
			}
		}
	})
}

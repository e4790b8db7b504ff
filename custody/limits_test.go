package custody

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestEvictedHandOverStillDecidesHolder(t *testing.T) {
	c := newTester(t)
	c.appendEPCISAt(1, formatHandOver(carton, "urn:shipper"))
	c.appendEPCISAt(2, formatPacking("ADD", pallet, carton))
	c.appendEPCISAt(3, formatHandOver(pallet, "urn:carrier"))
	c.appendEPCISAt(4, formatPacking("DELETE", pallet, carton))
	for number := range MaxFactCount {
		c.requireHoldings("urn:carrier", []string{carton, pallet}[:2-min(number, 1)]...)
		c.appendEPCISAt(100-number, formatHandOver(pallet, fmt.Sprint("urn:party", number)))
	}
	c.requireHolder(pallet, "urn:party0")
	c.requireHoldings("urn:carrier", carton)
}

func TestEveryTripOfReusedContainerKeepsItsHolderAfterErrorDeclaration(t *testing.T) {
	const tripCount = MaxFactCount + 8
	c := newTester(t)
	for trip := range tripCount {
		c.appendEPCISAt(trip, formatPacking("ADD", pallet, fmt.Sprint("urn:item:", trip)))
		c.appendEPCISAt(trip, formatHandOver(pallet, fmt.Sprint("urn:party:", trip)))
		c.appendEPCISAt(trip, formatPacking("DELETE", pallet, ""))
	}
	c.appendEPCISAt(tripCount-1, formatPacking("DELETE", pallet, "")+errorDeclaration)
	for trip := range tripCount - 1 {
		c.requireHoldings(fmt.Sprint("urn:party:", trip), fmt.Sprint("urn:item:", trip))
	}
}

func TestRepeatedObservationsKeepHolderFromEarlierContainer(t *testing.T) {
	c := newTester(t)
	c.appendEPCIS(formatHandOver(carton, "urn:shipper"))
	c.appendEPCIS(formatPacking("ADD", container, carton))
	c.appendEPCIS(formatHandOver(container, "urn:warehouse"))
	c.appendEPCIS(formatPacking("DELETE", container, carton))
	for number := range MaxFactCount + 1 {
		c.appendEPCISAt(number, formatPacking("OBSERVE", pallet, carton))
	}
	c.requireHoldings("urn:warehouse", container, carton)
	c.requireHoldings("urn:shipper")
}

func TestErasedContainerDoesNotRepackItsFormerContents(t *testing.T) {
	c := newTester(t)
	c.appendEPCIS(formatPacking("ADD", container, carton))
	c.appendEPCIS(formatHandOver(pallet, "urn:shipper"))
	c.appendEPCIS(formatPacking("ADD", container, pallet))
	c.appendEPCIS(formatHandOver(container, "urn:first"))
	c.appendEPCIS(formatPacking("DELETE", container, ""))
	c.appendEPCIS(formatHandOver(carton, "urn:consignee"))
	c.EraseKey(epcis.NormalizeIdentifier(container))
	c.requireHoldings("urn:shipper")
	c.appendEPCIS(formatPacking("ADD", container, "urn:new"))
	c.appendEPCIS(formatHandOver(container, "urn:second"))
	c.Append(epcis.NormalizeIdentifier(container), "customs_hold", "")
	c.requireHoldings("urn:consignee", carton)
	c.requireHoldings("urn:second", container, "urn:new")
	c.requireHolder(pallet, "")
	c.requireHold(carton, false)
	c.requireHold("urn:new", true)
}

func TestDeeplyNestedShipmentFollowsOutermostContainer(t *testing.T) {
	c, keys := newTester(t), []string{"urn:level:0"}
	for level := range 9 {
		keys = append(keys, fmt.Sprint("urn:level:", level+1))
		c.appendEPCIS(formatPacking("ADD", keys[level+1], keys[level]))
	}
	c.appendEPCIS(formatHandOver(keys[9], "urn:carrier"))
	c.Append(keys[9], "customs_hold", "")
	c.requireHoldings("urn:carrier", keys...)
	c.requireHold(keys[0], true)
}

func TestLargestStateFitsAndExcessHoldsStayOpen(t *testing.T) {
	testutil.SkipIfShort(t)
	var encoded []byte
	text := strings.Repeat("x", entry.MaxTextBytes)
	event := view.Event{Key: []byte("k"), Subject: text, Issuers: slices.Repeat([]entry.Issuer{{Grant: 1 << 40, Subject: text}}, entry.MaxDepth+1)}
	applyEvent := func(eventType, payload string) {
		event.Position, event.Type, event.Payload = event.Position+1, eventType, []byte(payload)
		encoded = testutil.Must(reduceEvent(encoded, &event))
	}
	for number := range 2 * MaxFactCount {
		identifier := fmt.Sprint(number, strings.Repeat(text, 300))
		applyEvent("loaded", fmt.Sprintf(`{"holder":%q}`, identifier))
		for _, action := range []string{"ADD", "DELETE"} {
			for _, members := range []string{formatPacking(action, identifier[:2000], "k"), formatAssociation(action, identifier[:2000], "k")} {
				applyEvent("packing", `{"eventTime":"2025-01-01T00:00:00Z",`+members+`}`)
			}
		}
	}
	for number := range MaxHoldCount + 5 {
		applyEvent(fmt.Sprintf("customs_hold.%0100d", number), "")
	}
	if applyEvent("scanned", strings.Repeat("x", entry.MaxEntryBytes)); len(encoded) > view.MaxStateSize {
		t.Errorf("the state has %d bytes, the maximum is %d", len(encoded), view.MaxStateSize)
	}
	holds := rules.DecodeHolds(testutil.Must(rules.DecodeState(encoded)).Holds, "k")
	if len(holds) != MaxHoldCount+1 || holds[MaxHoldCount].Name != OverflowHoldName {
		t.Errorf("%d holds are open, expected %d and %q", len(holds), MaxHoldCount, OverflowHoldName)
	}
}

func TestPackingDeliveredAgainAfterErasureOfContainerLinksChild(t *testing.T) {
	c := newTester(t)
	c.appendEPCIS(formatPacking("ADD", container, carton))
	c.EraseKey(epcis.NormalizeIdentifier(container))
	c.appendEPCIS(formatPacking("ADD", container, carton))
	c.Append(epcis.NormalizeIdentifier(container), "customs_hold", `{"holder":"urn:carrier"}`)
	c.requireContainer(carton, container)
	c.requireHold(carton, true)
	c.requireHoldings("urn:carrier", container, carton)
	c.EraseKey(epcis.NormalizeIdentifier(container))
	c.Append(epcis.NormalizeIdentifier(container), "customs_hold", `{"holder":"urn:carrier"}`)
	c.requireHold(carton, false)
	c.requireHoldings("urn:carrier", container)
}

func TestErasedUnpackingDoesNotGiveChildToLaterHolderOfContainer(t *testing.T) {
	c := newTester(t)
	c.appendEPCISAt(1, formatPacking("ADD", "urn:tote", "urn:box"))
	c.appendEPCISAt(2, formatHandOver("urn:tote", "urn:first"))
	c.appendEPCISAt(3, formatPacking("DELETE", "urn:tote", ""))
	c.EraseEvent("urn:tote", c.getShipment("urn:tote").LastPosition, 0)
	c.appendEPCISAt(4, formatHandOver("urn:tote", "urn:second"))
	c.requireHolder("urn:box", "")
	c.requireHoldings("urn:second", "urn:tote")
}

func TestHolderWithMalformedTextIsUnknown(t *testing.T) {
	c := newTester(t)
	for key, holder := range map[string]string{"urn:a": `urn:p\ud800`, "urn:b": `urn:p\uDC01`, "urn:c": "urn:p\xff"} {
		c.Append(key, "loaded", `{"holder":"urn:shipper"}`)
		c.Append(key, "loaded", `{"holder":"`+holder+`"}`)
		c.requireHolder(key, "")
	}
	c.appendEPCIS(strings.Replace(formatHandOver("urn:d", "PARTY"), "PARTY", `urn:p\ud801`, 1))
	c.requireHolder("urn:d", "")
	c.appendEPCIS(strings.NewReplacer("PARTY", `urn:p\ud801`, `"KEYS"`, `"urn:e","urn:f"`).Replace(formatHandOver("KEYS", "PARTY")))
	c.requireHolder("urn:e", "")
	c.Append("urn:valid", "loaded", `{"holder":"urn:p\ufffd","note":"\ud83d\ude00 \\ud800"}`)
	c.requireHoldings("urn:p\ufffd", "urn:valid")
	c.requireHoldings("urn:shipper")
}

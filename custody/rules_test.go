package custody

import (
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

const day = 24 * time.Hour

func (c custodyTester) requireHold(key string, expected bool) {
	c.t.Helper()
	if actual := c.getShipment(key).IsOnCustomsHold; actual != expected {
		c.t.Errorf("IsOnCustomsHold of %s = %t, expected %t", key, actual, expected)
	}
}

func (c custodyTester) requireHolder(key, expected string) {
	c.t.Helper()
	if actual := c.getShipment(key).Holder; actual != expected {
		c.t.Errorf("holder of %s = %q, expected %q", key, actual, expected)
	}
}

func (c custodyTester) requireContainer(key, expected string) {
	c.t.Helper()
	if actual := c.getShipment(key).Container; actual != epcis.NormalizeIdentifier(expected) {
		c.t.Errorf("container of %s = %q, expected %q", key, actual, expected)
	}
}

func (c custodyTester) requireNoShipment(key string) {
	c.t.Helper()
	if shipment, _, err := GetShipment(c.t.Context(), c.View, viewtest.Shard, key, 0); shipment != nil || err != nil {
		c.t.Errorf("GetShipment(%q) = %+v, %v; expected no shipment", key, shipment, err)
	}
}

func formatAssociation(action, parent, child string) string {
	return strings.Replace(formatPacking(action, parent, child), "Aggregation", "Association", 1)
}

func TestNamedHoldsAreIndependent(t *testing.T) {
	c := newTester(t)
	for _, eventType := range []string{"customs_hold.vet", "customs_hold.vet", "customs_hold.tax", "customs_release.tax", "customs_release", "customs_hold", "customs_release.vet", "customs_release."} {
		c.Append("box", eventType, `{}`)
		c.requireHold("box", true)
	}
	c.Append("box", "released", `{}`)
	c.requireHold("box", false)
}

func TestErasureNeitherReleasesNorReopensHold(t *testing.T) {
	c := newTester(t)
	c.Append("released", "customs_hold", `{}`)
	c.EraseEvent("released", c.Append("released", "customs_release", `{"officer":"Jansen"}`), 0)
	c.requireHold("released", false)
	c.EraseEvent("held", c.Append("held", "customs_hold", `{"driver":"Jansen"}`), 0)
	c.AdvanceClock(1000 * day)
	c.requireHold("held", true)
	c.EraseKey("held")
	c.requireNoShipment("held")
}

func TestHoldingStepIsNoCustomsHold(t *testing.T) {
	c := newTester(t)
	c.appendEPCIS(`"type":"ObjectEvent","action":"OBSERVE","bizStep":"holding","epcList":["urn:box"]`)
	c.requireHold("urn:box", false)
}

func TestErrorDeclarationOfReleaseIsNoRelease(t *testing.T) {
	c := newTester(t)
	c.Append("urn:box", "customs_hold", `{}`)
	c.appendEPCIS(`"type":"ObjectEvent","action":"OBSERVE","bizStep":"customs_release","epcList":["urn:box"]` + errorDeclaration)
	c.requireHold("urn:box", true)
}

func TestHolderFollowsEventTime(t *testing.T) {
	c := newTester(t)
	c.appendEPCISAt(7, formatHandOver(carton, "urn:importer"))
	c.appendEPCISAt(5, formatHandOver(carton, "urn:carrier"))
	c.requireHolder(carton, "urn:importer")
	c.Append("box", "received", `{"holder":"importer","eventTime":"2025-01-07T00:00:00Z"}`)
	c.Append("box", "loaded", `{"holder":"carrier","eventTime":"2025-01-07T01:00:00+02:00"}`)
	c.requireHolder("box", "importer")
	const futureHandOver = `{"holder":"depot","eventTime":"2099-01-01T00:00:00Z"}`
	c.Append("box", "stored", futureHandOver)
	c.requireHolder("box", "depot")
	c.Append("box", "loaded", `{"holder":"carrier"}`)
	c.Append("box", "stored", futureHandOver)
	c.requireHolder("box", "carrier")
}

func TestErrorDeclarationWithdrawsEveryDelivery(t *testing.T) {
	c := newTester(t)
	c.appendEPCISAt(1, formatHandOver(carton, "urn:carrier"))
	for _, suffix := range []string{"", "", errorDeclaration, "", errorDeclaration, ""} {
		c.appendEPCISAt(2, formatHandOver(carton, "urn:importer")+suffix)
	}
	c.requireHolder(carton, "urn:carrier")
}

func TestCorrectiveEventThatChangesOnlyObjectListIsNotWithdrawn(t *testing.T) {
	c := newTester(t)
	format := func(objects string) string {
		return strings.Replace(formatHandOver("", "urn:carrier"), `[""]`, objects, 1)
	}
	c.appendEPCIS(format(`["urn:a","urn:b","urn:wrong"]`))
	c.appendEPCIS(format(`["urn:wrong","urn:b","urn:a"]`) + errorDeclaration)
	c.requireHoldings("urn:carrier")
	c.appendEPCIS(format(`["urn:a","urn:b","urn:c"]`))
	c.requireHoldings("urn:carrier", "urn:a", "urn:b", "urn:c")
}

func TestHolderMemberIsReadAsJSON(t *testing.T) {
	c := newTester(t)
	for payload, expected := range map[string]string{
		`{"type":"gate_in","eventTime":"2025-01-01T00:00:00Z","holder":"x"}`: "x",
		`{"holde\u0072":"x"}`:          "x",
		`{"holder":"y","holder":"x"}`:  "x",
		`{"holder":"x","holder":null}`: "",
		`{"holder":"x"`:                "",
		`text {"holder":"x"}`:          "",
		`{"Holder":"x"}`:               "",
		`{"event\u0054ime":"2025-01-01T00:00:00Z",` + formatHandOver("k", "x") + `}`: "x",
	} {
		c.Append(payload, "scanned", payload)
		c.requireHolder(payload, expected)
	}
}

func TestAggregationAndAssociationEndSeparately(t *testing.T) {
	c := newTester(t)
	c.appendEPCISAt(1, formatAssociation("ADD", container, "urn:sensor"))
	c.appendEPCISAt(2, formatPacking("DELETE", container, ""))
	c.appendEPCISAt(3, formatPacking("DELETE", container, "urn:sensor"))
	c.requireContainer("urn:sensor", container)
	c.appendEPCISAt(4, formatPacking("ADD", container, carton))
	c.appendEPCISAt(5, formatAssociation("DELETE", container, ""))
	c.requireContainer("urn:sensor", "")
	c.requireContainer(carton, container)
}

func TestDeleteFromOtherParentDoesNotUnpack(t *testing.T) {
	c := newTester(t)
	c.appendEPCISAt(1, formatPacking("ADD", pallet, carton))
	c.appendEPCISAt(2, formatHandOver(pallet, "urn:carrier"))
	c.appendEPCISAt(3, formatPacking("ADD", container, carton))
	c.appendEPCISAt(4, formatPacking("DELETE", pallet, carton))
	c.requireContainer(carton, container)
	c.requireHoldings("urn:carrier", pallet, carton)
}

func TestRowExpiresAfterRetentionUnlessHoldIsOpen(t *testing.T) {
	for eventType, retention := range map[string]time.Duration{"delivered": day, "destroying": day, "departing": 14 * day} {
		c := newTester(t)
		c.Append("held", "customs_hold", `{}`)
		c.Append("held", eventType, `{}`)
		c.Append("box", eventType, `{}`)
		c.AdvanceClock(retention - time.Minute)
		c.requireHold("box", false)
		if c.AdvanceClock(2 * time.Minute); c.Get("box").Found {
			t.Errorf("the row remains %s after an event of type %s", retention, eventType)
		}
		c.AdvanceClock(1000 * day)
		c.requireHold("held", true)
		c.Append("held", "customs_release", `{}`)
		c.AdvanceClock(31 * day)
		c.requireNoShipment("held")
	}
}

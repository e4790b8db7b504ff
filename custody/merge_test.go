package custody

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

func formatHolder(holder, eventTime string) string {
	return fmt.Sprintf(`{"holder":%q,"eventTime":%q}`, holder, eventTime)
}

func TestHoldingsMergeSpellings(t *testing.T) {
	const urn = "urn:epc:id:sscc:9521234.1000000001"
	c, link := newTester(t), epcis.NormalizeIdentifier(urn)
	c.appendEPCISAt(1, formatPacking("ADD", urn, "urn:packed"))
	c.appendEPCISAt(1, formatPacking("ADD", urn, "urn:unpacked"))
	c.Append(link, "loaded", `{"holder":"first"}`)
	c.Append(urn, "loaded", `{"holder":"second"}`)
	c.Append("urn:unpacked", "unpacking", `{"eventTime":"2999-01-01T00:00:00Z",`+formatPacking("DELETE", urn, "urn:unpacked")+`}`)
	c.Append(urn, "loaded", `{"holder":"third"}`)
	requireKeys := func(party string, expected ...string) {
		t.Helper()
		if page, err := ListHoldings(t.Context(), c.View, viewtest.Shard, party, 0, 10); err != nil || !slices.Equal(page.Keys, expected) {
			t.Errorf("ListHoldings(%q) = %v, %v; expected %v", party, page.Keys, err, expected)
		}
	}
	requireKeys("first")
	requireKeys("second", "urn:unpacked")
	requireKeys("third", urn, "urn:packed")
	c.EraseKey(urn)
	requireKeys("first", link, "urn:packed", "urn:unpacked")
	requireKeys("third")
}

func TestEveryRFC3339FormOrdersHandOver(t *testing.T) {
	c := newTester(t)
	for _, eventTime := range []string{"2016-01-05t00:00:00z", "2016-12-31T23:59:60Z", "2017-01-01T00:59:60.5+01:00"} {
		c.Append(eventTime, "loaded", formatHolder("later", "2017-01-01T00:00:00Z"))
		c.Append(eventTime, "loaded", formatHolder("earlier", eventTime))
		c.requireHolder(eventTime, "later")
	}
}

func TestErasedHoldUnderOtherSpellingStaysOpen(t *testing.T) {
	c, link := newTester(t), epcis.NormalizeIdentifier(carton)
	c.EraseEvent(carton, c.Append(carton, "customs_hold", `{}`), 0)
	c.requireHold(link, true)
	c.Append(link, "loaded", `{"holder":"carrier"}`)
	c.AdvanceClock(2 * day)
	c.requireHoldings("carrier", link)
	c.requireHold(link, true)
	c.Append(carton, "customs_release", `{}`)
	c.requireHold(link, false)
}

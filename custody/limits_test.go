package custody

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestEvictedHandOverGivesUnknownHolder(t *testing.T) {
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
	c.requireHolder(carton, "")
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
	holds := decodeHolds(testutil.Must(decodeState(encoded)).holds, "k")
	if len(holds) != MaxHoldCount+1 || holds[MaxHoldCount].Name != OverflowHoldName {
		t.Errorf("%d holds are open, expected %d and %q", len(holds), MaxHoldCount, OverflowHoldName)
	}
}

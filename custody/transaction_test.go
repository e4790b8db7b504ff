package custody

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
)

func formatTransactionEvent(bills ...string) string {
	return `"type":"TransactionEvent","action":"ADD","bizStep":"receiving","epcList":[],"destinationList":[{"type":"possessing_party","destination":"urn:waal"}],` +
		`"bizTransactionList":[{"bizTransaction":"` + strings.Join(bills, `"},{"bizTransaction":"`) + `"}]`
}

// appendReleasedCopy appends what a release stored under urn:b for the transactions urn:a, urn:b and urn:c.
func (c custodyTester) appendReleasedCopy(addedMembers string) {
	c.Append("urn:b", "receiving", fmt.Sprintf(`{"eventTime":"2025-01-01T00:00:00Z",%s%s}`, strings.Replace(formatTransactionEvent("urn:b"), `"epcList":[],`, "", 1), addedMembers))
}

// emptyObjectsHash is in the copies of e21c547. Those of 85b67b1 have no such member.
const emptyObjectsHash = `,"urn:chainlog:objectsHash":"0"`

func TestDeclarationWithdrawsCopyForTransactionAcrossUpgrade(t *testing.T) {
	event := formatTransactionEvent("urn:a", "urn:b", "urn:c")
	for steps, expected := range map[string]string{
		"oldEvent oldDeclaration event":     "",
		"oldEvent oldDeclaration reordered": "",
		"event oldDeclaration":              "",
		"oldEvent declaration":              "",
		"declaration oldEvent":              "",
		"oldEvent event declaration":        "",
		"oldEvent declaration correction":   "urn:waal",
		"oldEvent correction declaration":   "urn:waal",
		"event declaration correction":      "urn:waal",
	} {
		t.Run(steps, func(t *testing.T) {
			c, merged := newTester(t), factList(nil)
			for step := range strings.FieldsSeq(steps) {
				if members, isOld := map[string]string{"oldEvent": "", "oldDeclaration": errorDeclaration}[step]; isOld {
					c.appendReleasedCopy(members + emptyObjectsHash)
				} else {
					c.appendEPCISAt(1, map[string]string{
						"event": event, "declaration": event + errorDeclaration,
						"reordered": formatTransactionEvent("urn:b", "urn:c", "urn:a"), "correction": formatTransactionEvent("urn:a", "urn:b"),
					}[step])
				}
				row := testutil.Must(reduceEvent(nil, &view.Event{Key: []byte("urn:b"), Payload: c.getShipment("urn:b").LastPayload}))
				merged = mergeFacts(merged, testutil.Must(decodeState(row)).facts)
			}
			c.requireHolder("urn:b", expected)
			if holder := (&state{facts: merged}).findOwnPossession(maxOrder).holder; string(holder) != expected {
				t.Errorf("holder from one row for each event = %q, expected %q", holder, expected)
			}
		})
	}
}

func TestCopyWithoutItsOtherTransactionsIdentifiesItsEvent(t *testing.T) {
	checkHolder := func(releasedMembers, members, expected string) error {
		c := newTester(t)
		c.appendReleasedCopy(releasedMembers)
		c.appendEPCISAt(1, members)
		if holder := c.getShipment("urn:b").Holder; holder != expected {
			return fmt.Errorf("holder = %q, expected %q", holder, expected)
		}
		return nil
	}
	testutil.ExpectFailure(t, `holder = ""`, checkHolder(errorDeclaration+emptyObjectsHash, formatTransactionEvent("urn:a", "urn:b"), "urn:waal"))
	testutil.ExpectFailure(t, `holder = "urn:waal"`, checkHolder(errorDeclaration, formatTransactionEvent("urn:a", "urn:b", "urn:c"), ""))
}

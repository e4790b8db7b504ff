package custody

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

const serialLink = "https://id.gs1.org/01/04012345123456/21/7"

func formatReceipt(lists string, parties ...string) string {
	var elements []string
	for _, party := range parties {
		elements = append(elements, fmt.Sprintf(`{"type":"possessing_party","destination":%q}`, party))
	}
	return `"type":"ObjectEvent","action":"OBSERVE","bizStep":"receiving","destinationList":[` + strings.Join(elements, ",") + `],` + lists
}

func formatTransactions(names ...string) string {
	return formatReceipt(`"epcList":[],"bizTransactionList":[{"bizTransaction":"`+strings.Join(names, `"},{"bizTransaction":"`)+`"}]`, "buyer")
}

// formatLotReceipt names the keys a, b and serialLink, the last with lotSegments.
func formatLotReceipt(lotSegments string) string {
	return formatReceipt(`"epcList":["a","`+strings.Replace(serialLink, "/21/", lotSegments+"/21/", 1)+`","b"]`, "buyer")
}

// earlierRelease marks an event whose narrowed copies get the objectsHash that earlier releases stored.
const earlierRelease = " "

var detailsHashPattern = regexp.MustCompile(`(objectsHash":"[0-9a-f]+):[0-9a-f]*`)

func TestDeclarationWithdrawsExactOrUniqueMatches(t *testing.T) {
	const withdrawn, valid, unknown = "seller", "buyer", ""
	abc, ab, lotA, lotB := formatTransactions("a", "b", "c"), formatTransactions("a", "b"), formatLotReceipt("/10/A"), formatLotReceipt("/10/B")
	parties, reversed := formatReceipt(`"epcList":["a","b"]`, "buyer", "agent"), formatReceipt(`"epcList":["a","b"]`, "agent", "buyer")
	const eventID = `,"eventID":"urn:e"`
	for name, test := range map[string]struct {
		events []string
		// expected has the holders of a, which gets a whole event, and of b, which gets narrowed copies.
		expected [2]string
	}{
		"fewer transactions":              {[]string{abc, abc + errorDeclaration, ab}, [2]string{valid, valid}},
		"fewer without the original":      {[]string{abc + errorDeclaration, ab}, [2]string{valid, valid}},
		"one transaction":                 {[]string{abc, abc + errorDeclaration, formatTransactions("b")}, [2]string{withdrawn, valid}},
		"reordered transactions":          {[]string{abc, formatTransactions("b", "c", "a") + errorDeclaration}, [2]string{withdrawn, withdrawn}},
		"corrected lot":                   {[]string{lotA, lotA + errorDeclaration, lotB}, [2]string{valid, valid}},
		"added lot":                       {[]string{formatLotReceipt(""), formatLotReceipt("") + errorDeclaration, lotB}, [2]string{valid, valid}},
		"declaration without the lot":     {[]string{lotA, lotA, formatLotReceipt("") + errorDeclaration}, [2]string{withdrawn, withdrawn}},
		"two lots for that declaration":   {[]string{lotA, lotB, formatLotReceipt("") + errorDeclaration}, [2]string{unknown, unknown}},
		"reordered parties":               {[]string{parties, reversed + errorDeclaration}, [2]string{withdrawn, withdrawn}},
		"reordered parties with an ID":    {[]string{parties + eventID, reversed + eventID + errorDeclaration}, [2]string{withdrawn, withdrawn}},
		"corrected order of parties":      {[]string{reversed, reversed + errorDeclaration, parties}, [2]string{valid, valid}},
		"stored event":                    {[]string{earlierRelease + lotA, lotA + errorDeclaration}, [2]string{withdrawn, withdrawn}},
		"stored transactions":             {[]string{earlierRelease + abc, earlierRelease + formatTransactions("b", "a", "c") + errorDeclaration}, [2]string{withdrawn, withdrawn}},
		"stored declaration and a repeat": {[]string{earlierRelease + parties, earlierRelease + parties + errorDeclaration, parties}, [2]string{withdrawn, unknown}},
		"stored correction":               {[]string{earlierRelease + abc, earlierRelease + abc + errorDeclaration, earlierRelease + ab}, [2]string{valid, unknown}},
		"its new declaration":             {[]string{earlierRelease + lotA, earlierRelease + lotB, lotA + errorDeclaration}, [2]string{valid, unknown}},
		"stored lot, then none":           {[]string{earlierRelease + lotA, earlierRelease + lotA + errorDeclaration, formatLotReceipt("")}, [2]string{valid, unknown}},
		"stored repeat":                   {[]string{earlierRelease + abc, earlierRelease + abc}, [2]string{valid, valid}},
		"the same with a lot":             {[]string{earlierRelease + lotA, earlierRelease + lotA + errorDeclaration, lotA}, [2]string{withdrawn, unknown}},
	} {
		t.Run(name, func(t *testing.T) {
			for start := range test.events {
				c := newTester(t)
				c.appendEPCIS(formatReceipt(`"epcList":["a","b"]`, "seller"))
				for _, members := range slices.Concat(test.events[start:], test.events[:start]) {
					for event := range c.mapEPCIS(1, members) {
						if strings.HasPrefix(members, earlierRelease) {
							event.Payload = detailsHashPattern.ReplaceAll(event.Payload, []byte("$1"))
						}
						c.Append(event.Key, event.Type, string(event.Payload))
					}
				}
				for index, key := range []string{"a", "b"} {
					c.requireHolder(key, test.expected[index])
					for _, party := range []string{"seller", "buyer"} {
						if keys := testutil.Must(ListHoldings(t.Context(), c.View, viewtest.Shard, party, 0, 10)).Keys; slices.Contains(keys, key) != (party == test.expected[index]) {
							t.Errorf("%s holds %v, and the holder of %s is %q", party, keys, key, test.expected[index])
						}
					}
				}
			}
		})
	}
}

func TestStoredCorrectionOfOnlyTheTransactionsNamesTheHolder(t *testing.T) {
	c, original := newTester(t), formatTransactions("a", "b", "c")
	for _, members := range []string{original, original + errorDeclaration, formatTransactions("a", "b")} {
		c.appendStoredEPCIS(1, members)
	}
	// The payloads under the first key tell the correction from a repeat.
	c.requireHolder("a", "buyer")
	var err error
	if holder := c.getShipment("b").Holder; holder != "buyer" {
		err = fmt.Errorf("the holder is %q, expected buyer", holder)
	}
	testutil.ExpectFailure(t, `the holder is ""`, err)
}

func TestUncertainPackingsKeepHoldsAndHideHolders(t *testing.T) {
	for _, members := range []string{formatPacking("ADD", "urn:crate", "box"), formatPacking("DELETE", "urn:tote", "box"), formatPacking("DELETE", "urn:tote", "")} {
		c := newTester(t)
		c.appendEPCISAt(1, formatPacking("ADD", "urn:tote", "box"))
		c.appendEPCISAt(2, formatHandOver("box", "urn:shipper"))
		for _, event := range formatAmbiguousEvents(members) {
			c.appendEPCISAt(3, event)
		}
		c.requireHolder("box", "urn:shipper")
		c.appendEPCISAt(4, formatHandOver("urn:tote", "urn:carrier"))
		c.Append("urn:tote", "customs_hold", `{}`)
		c.requireHold("box", true)
		c.requireHolder("box", "")
		c.requireHoldings("urn:carrier", "urn:tote")
		c.appendEPCISAt(5, formatHandOver("box", "urn:importer"))
		c.requireHoldings("urn:importer", "box")
	}
}

func TestLaterUnpackingDoesNotSettleAnAmbiguousOne(t *testing.T) {
	c := newTester(t)
	c.appendEPCISAt(1, formatPacking("ADD", "urn:tote", "box"))
	for _, members := range formatAmbiguousEvents(formatPacking("DELETE", "urn:tote", "box")) {
		c.appendEPCISAt(2, members)
	}
	c.appendEPCISAt(3, formatHandOver("urn:tote", "urn:carrier"))
	c.appendEPCISAt(4, formatPacking("DELETE", "urn:tote", "box"))
	c.requireHolder("box", "")
	c.requireHoldings("urn:carrier", "urn:tote")
}

// formatAmbiguousEvents returns two events with members, and a declaration that matches both only loosely.
func formatAmbiguousEvents(members string) (events []string) {
	for gate, suffix := range []string{"", "", errorDeclaration} {
		events = append(events, fmt.Sprintf(`%s,"readPoint":{"id":"https://id.gs1.org/414/4012345000016?gate=%d"}%s`, members, gate, suffix))
	}
	return events
}

// appendStoredEPCIS appends the copies that an earlier release stored.
func (c custodyTester) appendStoredEPCIS(dayOfYear int, members string) {
	for event := range c.mapEPCIS(dayOfYear, members) {
		c.Append(event.Key, event.Type, detailsHashPattern.ReplaceAllString(string(event.Payload), "$1"))
	}
}

func TestStoredCorrectionOfAPackingKeepsTheContainersHold(t *testing.T) {
	c := newTester(t)
	packing := formatPacking("ADD", "urn:tote", "box")
	for _, members := range []string{packing, packing + errorDeclaration, packing} {
		c.appendStoredEPCIS(1, members)
	}
	c.appendEPCISAt(2, formatHandOver("urn:tote", "urn:carrier"))
	c.Append("urn:tote", "customs_hold", `{}`)
	c.requireHold("box", true)
	c.requireHolder("box", "")
	c.requireHoldings("urn:carrier", "urn:tote")
}

func TestStoredCorrectionInAnyShardMakesTheHolderUnknown(t *testing.T) {
	c, abc := newTester(t), formatTransactions("a", "b", "c")
	events := []string{formatReceipt(`"epcList":["a","b"]`, "seller"), abc, abc + errorDeclaration, formatTransactions("a", "b")}
	for _, keepsAllFacts := range []bool{false, true} {
		for shardMask := range 1 << len(events) {
			reducers := [2]rules.HistoryReducer{{KeepsAllFacts: keepsAllFacts}, {KeepsAllFacts: keepsAllFacts}}
			for index, expected := range []string{"seller", "buyer", "seller", ""} {
				event := slices.Collect(c.mapEPCIS(1, events[index]))[1]
				reducers[shardMask>>index&1].AddEvent(&rules.Event{
					Key: []byte("b"), Type: event.Type, Payload: detailsHashPattern.ReplaceAll(event.Payload, []byte("$1")), Position: uint64(index + 1), Timestamp: time.Unix(2e9, 0),
				})
				var merger Merger
				for shardIndex, shard := range []entry.ShardName{"nl", "de"} {
					testutil.RequireNoError(t, merger.AddRows(StoredRows{Shard: shard, Rows: []StoredRow{{Key: "b", State: reducers[shardIndex].EncodeState()}}}))
				}
				if holder := merger.GetShipment("b").Holder; holder != expected {
					t.Errorf("the holder is %q after event %d with shardMask %04b and keepsAllFacts %t, expected %q", holder, index, shardMask, keepsAllFacts, expected)
				}
			}
		}
	}
}

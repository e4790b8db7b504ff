package custody

import (
	"fmt"
	"strings"
	"testing"
)

// respellings has functions that add to a packing into serialLink what its canonical form lacks.
var respellings = map[string]func(members string) string{
	"null": func(members string) string { return members + `,"disposition":null` },
	"stem": func(members string) string {
		return strings.Replace(members, serialLink, "https://example.com/dl/01/04012345123456/21/7", 1)
	},
}

func TestCorrectionOfOnlyTheSpellingCounts(t *testing.T) {
	packing := formatPacking("ADD", serialLink, "urn:item")
	for name, respell := range respellings {
		for _, spellings := range [][2]string{{respell(packing), packing}, {packing, respell(packing)}} {
			wrong, declaration, correction := spellings[0], spellings[0]+errorDeclaration, spellings[1]
			for _, events := range [][]string{{wrong, declaration, correction}, {wrong, correction, declaration}, {correction, declaration, wrong}} {
				c := newTester(t)
				c.Append(serialLink, "customs_hold", `{}`)
				for _, members := range events {
					c.appendEPCISAt(1, members)
				}
				if shipment := c.getShipment("urn:item"); len(shipment.Holds) != 1 || shipment.Container != serialLink {
					t.Errorf("%s: after %q, the item has the container %q and the holds %v", name, events, shipment.Container, shipment.Holds)
				}
			}
		}
	}
}

func TestRespelledRepeatOfAPackingCountsOnce(t *testing.T) {
	packing, unpacking := formatQuantityPacking("ADD", serialLink, `,"quantity":5`), formatQuantityPacking("DELETE", serialLink, `,"quantity":5`)
	for name, respell := range respellings {
		if holdCount := countLotHolds(t, respell(unpacking), unpacking); holdCount != 1 {
			t.Errorf("%s: after a repeated unpacking, the lot has %d holds, expected 1", name, holdCount)
		}
		if holdCount := countLotHolds(t, packing, respell(packing), formatQuantityPacking("DELETE", serialLink, `,"quantity":15`)); holdCount != 0 {
			t.Errorf("%s: after a repeated packing, the lot has %d holds, expected 0", name, holdCount)
		}
	}
}

func TestRespelledRepeatOfAHandOverDoesNotOutrankALaterOne(t *testing.T) {
	for _, holderMember := range []string{``, `,"holder":"seller"`} {
		c := newTester(t)
		c.appendEPCISAt(1, formatHandOver("box", "seller")+holderMember)
		c.appendEPCISAt(1, formatHandOver("box", "buyer"))
		c.appendEPCISAt(1, formatHandOver("box", "seller")+holderMember+`,"disposition":null`)
		c.requireHolder("box", "buyer")
	}
}

func TestDeclarationWithTheEventIDAndAnotherPackingTypeWithdrawsItsEvent(t *testing.T) {
	c, unpacking := newTester(t), formatPacking("DELETE", "urn:tote", "urn:item")+`,"eventID":"urn:event"`
	c.appendEPCISAt(1, formatPacking("ADD", "urn:tote", "urn:item"))
	c.appendEPCISAt(2, unpacking)
	c.appendEPCISAt(2, strings.Replace(unpacking, "Aggregation", "Association", 1)+errorDeclaration)
	c.Append("urn:tote", "customs_hold", `{}`)
	if holds := c.getShipment("urn:item").Holds; len(holds) != 1 {
		t.Errorf("the item has the holds %v, expected 1", holds)
	}
}

func TestRespelledQuantityOfTheOnlyObjectIsTheSameEvent(t *testing.T) {
	formatUnpacking := func(quantity string) string {
		return formatQuantityPacking("DELETE", serialLink, `,"quantity":`+quantity)
	}
	for _, spellings := range [][2]string{{`"%d"`, `%d`}, {`%d`, `"%d.0"`}, {`%d`, `%d,"uom":null`}, {`"%d"`, `%d,"uom":null`}} {
		format := func(index, amount int) string { return formatUnpacking(fmt.Sprintf(spellings[index], amount)) }
		for name, test := range map[string]struct {
			events            []string
			expectedHoldCount int
		}{
			"repeat":         {[]string{format(0, 5), format(1, 5)}, 1},
			"declaration":    {[]string{format(0, 10), format(1, 10) + errorDeclaration}, 1},
			"correction":     {[]string{format(0, 10), format(0, 10) + errorDeclaration, format(1, 10)}, 0},
			"other quantity": {[]string{format(0, 10), format(1, 11) + errorDeclaration}, 0},
		} {
			if holdCount := countLotHolds(t, test.events...); holdCount != test.expectedHoldCount {
				t.Errorf("%s with the spellings %q: the lot has %d holds, expected %d", name, spellings, holdCount, test.expectedHoldCount)
			}
		}
	}
}

// Each event has two objects, so the copy under b has only a hash of the quantity of a.
func TestDeclarationOfAnotherObjectsQuantityMatchesAsSpelled(t *testing.T) {
	const text, number = `{"epcClass":"a","quantity":"1"}`, `{"epcClass":"a","quantity":1}`
	if holder := findHolderAfterDeclaration(t, formatTwoQuantities(text), formatTwoQuantities(`{"epcClass":"a","quantity":"2"}`)); holder != "buyer" {
		t.Errorf("after the declaration of another quantity, the holder is %q, expected buyer", holder)
	}
	c := newTester(t)
	c.appendEPCISAt(1, formatHandOver("b", "seller"))
	for _, members := range []string{formatTwoQuantities(text), formatTwoQuantities(text) + errorDeclaration, formatTwoQuantities(number)} {
		c.appendEPCISAt(2, formatReceipt(members, "buyer"))
	}
	c.requireHolder("b", "buyer")
}

func TestLooseDeclarationWithdrawsAStoredCopyWithAQuantityAsAString(t *testing.T) {
	c := newTester(t)
	c.appendEPCISAt(1, formatHandOver("b", "seller"))
	// This is the copy that 5366c9d2 stores.
	c.Append("b", "receiving", `{"eventTime":"2025-01-02T00:00:00Z",`+formatReceipt(`"quantityList":[{"epcClass":"b","quantity":1}],"urn:chainlog:objectsHash":"d093ab2552cd1a3c:"}`, "buyer"))
	c.appendEPCISAt(2, formatReceipt(formatTwoQuantities(`{"epcClass":"a","quantity":"1","uom":null}`), "buyer")+`,"disposition":null`+errorDeclaration)
	c.requireHolder("b", "seller")
}

package custody

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// findHolderAfterDeclaration returns the holder of b after a hand-over to buyer with eventMembers, and a declaration with declarationMembers.
func findHolderAfterDeclaration(t *testing.T, eventMembers, declarationMembers string) string {
	c := newTester(t)
	c.appendEPCISAt(1, formatHandOver("b", "seller"))
	c.appendEPCISAt(2, formatReceipt(eventMembers, "buyer"))
	c.appendEPCISAt(2, formatReceipt(declarationMembers, "buyer")+errorDeclaration)
	return c.getShipment("b").Holder
}

func formatTwoQuantities(firstElement string) string {
	return `"quantityList":[` + firstElement + `,{"epcClass":"b","quantity":1}]`
}

func TestDeclarationThatRespellsAListWithdrawsItsEvent(t *testing.T) {
	const plainQuantity, link = `{"epcClass":"a","quantity":1}`, "/01/04012345123456/21/8"
	formatTransactions := func(elements string) string { return `"bizTransactionList":[` + elements + `,{"bizTransaction":"b"}]` }
	for name, spellings := range map[string][2]string{
		"null":                 {formatTwoQuantities(plainQuantity), formatTwoQuantities(`{"epcClass":"a","quantity":1,"uom":null}`)},
		"string":               {formatTwoQuantities(plainQuantity), formatTwoQuantities(`{"epcClass":"a","quantity":"1"}`)},
		"repeated object":      {`"epcList":["a","b"]`, `"epcList":["a","a","b"]`},
		"container URN":        {`"epcList":["CSQU3054383","b"]`, `"epcList":["b","urn:epc:id:bic:CSQU3054383"]`},
		"path":                 {`"epcList":["https://example.com` + link + `","b"]`, `"epcList":["https://example.com/dl` + link + `","b"]`},
		"null in transaction":  {formatTransactions(`{"bizTransaction":"a"}`), formatTransactions(`{"bizTransaction":"a","type":null}`)},
		"repeated transaction": {formatTransactions(`{"bizTransaction":"a"}`), formatTransactions(`{"bizTransaction":"a"},{"bizTransaction":"a"}`)},
	} {
		for index := range spellings {
			if holder := findHolderAfterDeclaration(t, spellings[index], spellings[1-index]); holder != "seller" {
				t.Errorf("%s: after the declaration of %s, the holder is %q, expected seller", name, spellings[index], holder)
			}
		}
	}
}

func TestRepeatThatRespellsAListCountsOnce(t *testing.T) {
	formatUnpacking := func(quantity, otherElements string) string {
		return formatQuantityPacking("DELETE", serialLink, `,"quantity":`+quantity+`},`+otherElements[:len(otherElements)-1])
	}
	const other = `{"epcClass":"other","quantity":1}`
	for repeat, expectedHoldCount := range map[string]int{
		formatUnpacking(`"5"`, other):                                            1,
		formatUnpacking(`5`, `{"epcClass":"other","quantity":"1.0","uom":null}`): 1,
		formatUnpacking(`5`, `{"epcClass":"other","quantity":2}`):                0,
		formatUnpacking(`5`, other+","+other):                                    0,
	} {
		if holdCount := countLotHolds(t, formatUnpacking(`5`, other), repeat); holdCount != expectedHoldCount {
			t.Errorf("after %s, the lot has %d holds, expected %d", repeat, holdCount, expectedHoldCount)
		}
	}
}

func TestRepeatOfAStoredCopyWithARespelledQuantityCountsOnce(t *testing.T) {
	c := newTester(t)
	// This is the copy that 5366c9d2 stores, without a hash of the canonical list.
	c.Append("b", "receiving", `{"eventTime":"2025-01-02T00:00:00Z",`+formatReceipt(`"quantityList":[{"epcClass":"b","quantity":1}],"urn:chainlog:objectsHash":"d093ab2552cd1a3c:"}`, "buyer"))
	c.appendEPCISAt(2, formatHandOver("b", "seller"))
	c.appendEPCISAt(2, formatReceipt(formatTwoQuantities(`{"epcClass":"a","quantity":1}`), "buyer"))
	var err error
	if holder := c.getShipment("b").Holder; holder != "seller" {
		err = fmt.Errorf("the holder is %q, expected seller", holder)
	}
	testutil.ExpectFailure(t, `the holder is "buyer"`, err)
}

func TestExactDeclarationWithdrawsAStoredCopyWithARespelledQuantity(t *testing.T) {
	c := newTester(t)
	c.appendEPCISAt(1, formatHandOver("b", "seller"))
	// This is the copy that 5366c9d2 stores.
	c.Append("b", "receiving", `{"eventTime":"2025-01-02T00:00:00Z",`+formatReceipt(`"quantityList":[{"epcClass":"b","quantity":1}],"urn:chainlog:objectsHash":"d093ab2552cd1a3c:"}`, "buyer"))
	c.requireHolder("b", "buyer")
	c.appendEPCISAt(2, formatReceipt(formatTwoQuantities(`{"epcClass":"a","quantity":"1","uom":null}`), "buyer")+errorDeclaration)
	c.requireHolder("b", "seller")
}

// countLotHolds returns the holds of lot after half of it is unpacked from a container, once with each of deliveries, and that container is held.
func countLotHolds(t *testing.T, deliveries ...string) int {
	c := newTester(t)
	c.appendEPCISAt(1, formatQuantityPacking("ADD", serialLink, `,"quantity":10`))
	for _, members := range deliveries {
		c.appendEPCISAt(2, members)
	}
	c.Append(serialLink, "customs_hold", `{}`)
	return len(c.getShipment(lot).Holds)
}

func TestRepeatWithAPathBeforeTheKeyOfItsParentCountsOnce(t *testing.T) {
	for parent, expectedHoldCount := range map[string]int{
		"https://example.com/dl/v1/01/04012345123456/21/7":   1,
		"https://example.com/dl/gtin/4012345123456/ser/7":    1,
		"https://example.com/dl/01/04012345123456/10/A/21/7": 0,
		"https://example.com/dl/01/04012345123456/21/7?17=1": 0,
	} {
		const half = `,"quantity":5`
		if holdCount := countLotHolds(t, formatQuantityPacking("DELETE", serialLink, half), formatQuantityPacking("DELETE", parent, half)); holdCount != expectedHoldCount {
			t.Errorf("with the parent %s, the lot has %d holds, expected %d", parent, holdCount, expectedHoldCount)
		}
	}
}

func TestRepeatWithAPathBeforeTheKeyOfAChildCountsOnce(t *testing.T) {
	formatUnpacking := func(stem string) string {
		return formatQuantityPacking("DELETE", serialLink, `,"quantity":5`) + `,"childEPCs":["` + stem + `/01/04012345123456/21/8"]`
	}
	if holdCount := countLotHolds(t, formatUnpacking("https://example.com"), formatUnpacking("https://example.com/dl")); holdCount != 1 {
		t.Errorf("the lot has %d holds, expected 1", holdCount)
	}
}

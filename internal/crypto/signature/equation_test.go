package signature

import (
	"slices"
	"testing"
)

func requireEquation(t *testing.T) {
	if !HasEquation() {
		t.Skip("this processor lacks AVX2 or FMA")
	}
}

func acceptAll(equation *Equation, items []Item) bool {
	equation.Reset()
	equation.AddItems(items)
	return equation.AcceptAll()
}

// The valid cases include small-order components and non-canonical encodings. Each batch has many of them, and at most one invalid case.
func TestEquationAcceptsExactlyTheLibrarysValidBatches(t *testing.T) {
	requireEquation(t)
	g := newCaseGenerator(*firstSeed)
	var equation Equation
	var validItems []Item
	var counts verdictCounts
	for range *caseCount / 20 {
		item, isHonest := g.generateCase()
		switch {
		case isHonest:
			counts.honest++
		case verifyWithLibrary(item):
			counts.unusualValid++
		default:
			counts.invalid++
			if acceptAll(&equation, slices.Insert(slices.Clone(validItems), g.random.IntN(len(validItems)+1), item)) {
				t.Fatalf("accepted key %x, message %x, signature %x, which the library rejects", *item.PublicKey, item.Message, *item.Signature)
			}
			continue
		}
		if validItems = append(validItems, item); g.random.IntN(20) == 0 {
			if !acceptAll(&equation, validItems) {
				t.Fatalf("%d valid signatures were not accepted", len(validItems))
			}
			validItems = nil
		}
	}
	if min(counts.honest, counts.unusualValid, counts.invalid) < *caseCount/200 {
		t.Errorf("a class has under a tenth of the cases: %+v", counts)
	}
}

// These are the 196 test vectors of ZIP-215.
func TestEquationAcceptsSmallOrderSignatures(t *testing.T) {
	requireEquation(t)
	var items []Item
	points := newCaseGenerator(0).smallPoints
	for _, key := range points {
		for _, commitment := range points {
			var signature [64]byte
			copy(signature[:], commitment.encoding[:])
			items = append(items, Item{PublicKey: &key.encoding, Message: []byte("Zcash"), Signature: &signature})
		}
	}
	if !acceptAll(new(Equation), items) {
		t.Errorf("%d pairs of small-order points were not accepted", len(items))
	}
}

package rules

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// A class, such as a lot, can be in several parents at once. It has their holds, but not their holders, which may differ.

// maxUnitBytes is the length at which a unit is truncated. UN/CEFACT's codes have three characters.
const maxUnitBytes = 32

// quantityHeaderSize is that of an encoded epcis.Quantity without its unit:
//
//	has_amount:u8 is_observation:u8 amount:f64 unit
const quantityHeaderSize = 10

func appendQuantity(buffer []byte, quantity epcis.Quantity) []byte {
	buffer = codec.AppendBool(codec.AppendBool(buffer, quantity.HasAmount), quantity.IsObservation)
	return append(binary.BigEndian.AppendUint64(buffer, math.Float64bits(quantity.Amount)), quantity.Unit[:min(len(quantity.Unit), maxUnitBytes)]...)
}

func decodeQuantity(encoded []byte) epcis.Quantity {
	if len(encoded) < quantityHeaderSize {
		return epcis.Quantity{}
	}
	return epcis.Quantity{
		HasAmount: encoded[0] != 0, IsObservation: encoded[1] != 0,
		Amount: math.Float64frombits(binary.BigEndian.Uint64(encoded[2:])), Unit: string(encoded[quantityHeaderSize:]),
	}
}

// balance is how much of a class one parent has.
type balance struct {
	// millionths has a positive amount for each unit. They are integers, so that 0.1 and 0.2 add up to 0.3.
	millionths map[string]float64
	// hasUnknownAmount reports a packing without a positive amount, which no unpacking of an amount undoes.
	hasUnknownAmount bool
}

func (b *balance) isEmpty() bool { return len(b.millionths) == 0 && !b.hasUnknownAmount }

// applyFact applies a packing or an unpacking of a quantity. isBound is that of hasRemainder.
func (b *balance) applyFact(f fact, isBound bool) {
	if b.millionths == nil {
		b.millionths = map[string]float64{}
	}
	quantity, isPacking := f.getQuantity(), f.GetKind().addsQuantity()
	switch amount, current := math.Round(quantity.Amount*1e6), b.millionths[quantity.Unit]; {
	case !isPacking && !quantity.HasAmount:
		*b = balance{}
	case !isPacking && amount >= current:
		delete(b.millionths, quantity.Unit)
	case !isPacking:
		b.millionths[quantity.Unit] -= amount
	case amount == 0:
		b.hasUnknownAmount = b.hasUnknownAmount || !quantity.IsObservation || b.isEmpty() || isBound
	case quantity.IsObservation:
		b.millionths[quantity.Unit] = max(current, amount)
	default:
		b.millionths[quantity.Unit] += amount
	}
}

// groupQuantityFacts maps parents to their quantity facts, the earliest first. It omits a parent that has nothing left,
// whatever its own facts are.
func (l FactList) groupQuantityFacts() (groups map[string][]fact) {
	for f := range l.VisitFacts {
		if f.GetKind().hasQuantity() {
			if groups == nil {
				groups = map[string][]fact{}
			}
			groups[string(f.GetValue())] = append(groups[string(f.GetValue())], f)
		}
	}
	maps.DeleteFunc(groups, func(_ string, facts []fact) bool {
		slices.Reverse(facts)
		return !slices.ContainsFunc(relations[:], func(kinds relation) bool { return hasRemainder(facts, kinds, factSeries{}, nil, true) })
	})
	return groups
}

// hasRemainder replays one parent's facts of a relation with its emptyings. isErased, unless nil, selects the packings to omit.
// With isBound, the result is true if it would be for any lower balance, in which an observation can start an unknown amount.
func hasRemainder(facts []fact, kinds relation, emptyings factSeries, isErased func(fact) bool, isBound bool) bool {
	var remainder balance
	for _, f := range facts {
		isCounted := f.GetKind() == kinds.quantityDeleted || f.GetKind() == kinds.quantityAdded && (isErased == nil || !isErased(f))
		if isCounted && !emptyings.hasFactAfter(f.GetOrder()) {
			remainder.applyFact(f, isBound)
		}
	}
	return !remainder.isEmpty()
}

// listQuantityParents returns, in ascending order, the keys of the parents that have some of child.
func (r *Resolver) listQuantityParents(childKey string, child *State) (parentKeys []string) {
	for _, kinds := range relations {
		if child.Facts.findEvictionOrder(kinds.quantityAdded) != minOrder || child.Facts.findEvictionOrder(kinds.quantityDeleted) != minOrder {
			r.IncompleteKeys = append(r.IncompleteKeys, childKey)
		}
	}
	repetitions := child.Facts.groupRepetitions()
	for parentKey, facts := range child.Facts.groupQuantityFacts() {
		parent := r.getState(parentKey)
		isErased := func(packing fact) bool {
			l := link{parentKey: parentKey, parent: parent, start: packing.GetOrder()}
			isCovered, isErased := r.checkDeliveries(child, l, repetitions[packing.getDigest()])
			if !isCovered {
				r.IncompleteKeys = append(r.IncompleteKeys, parentKey)
			}
			if isErased && r.mayHaveDeliveryAfterErasure(child, l) {
				r.IncompleteKeys = append(r.IncompleteKeys, childKey)
			}
			return isErased
		}
		if slices.ContainsFunc(relations[:], func(kinds relation) bool {
			emptyings := r.getSeries(parent, kinds.emptied)
			// Only the latest emptying counts.
			if facts[0].GetOrder().isBefore(emptyings.eviction) && !emptyings.hasFactAfter(emptyings.eviction) {
				r.IncompleteKeys = append(r.IncompleteKeys, parentKey)
			}
			isUncertain := slices.ContainsFunc(facts, func(f fact) bool { return f.getIdentity().isUncertain }) ||
				r.getSeries(parent, kinds.emptied|uncertainEndFlag).hasFactAfter(minOrder) ||
				r.getSeries(child, kinds.quantityDeleted|uncertainEndFlag).findNext(minOrder, maxOrder, []byte(parentKey), false) != maxOrder
			return hasRemainder(facts, kinds, emptyings, isErased, isUncertain)
		}) {
			parentKeys = append(parentKeys, parentKey)
		}
	}
	slices.Sort(parentKeys)
	return parentKeys
}

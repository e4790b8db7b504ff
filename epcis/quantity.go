package epcis

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// Quantity is how much of a class, such as a lot, an event packs or unpacks.
type Quantity struct {
	// HasAmount is false if the event states no amount.
	HasAmount bool
	Amount    float64
	// Unit is the member uom, or empty for a count.
	Unit string
	// IsObservation reports that the parent already had this quantity.
	IsObservation bool
}

// maxAmount is the largest quantity of one element that counts as an amount.
const maxAmount = 1e15

// findQuantity returns what childQuantityList says of a normalized key. isListed is false if it lacks the key, or childEPCs has it.
// A packing in several units has no amount, and an unpacking in several counts only the first, so neither understates what remains.
func (fields *factFields) findQuantity(key string) (total Quantity, isListed bool) {
	for _, element := range fields.childQuantities.VisitChildren {
		if NormalizeIdentifier(element.GetMember("epcClass").GetString()) != key {
			continue
		}
		switch part := parseQuantity(element); {
		case !isListed:
			total, isListed = part, true
		case total.HasAmount && part.HasAmount && part.Unit == total.Unit:
			total.Amount += part.Amount
		case fields.action != "DELETE":
			total = Quantity{}
		}
	}
	if !isListed {
		return Quantity{}, false
	}
	for _, element := range fields.childInstances.VisitChildren {
		if NormalizeIdentifier(element.GetString()) == key {
			return Quantity{}, false
		}
	}
	total.IsObservation = fields.action == "OBSERVE"
	return total, true
}

func parseQuantity(element jsonscan.Value) (parsed Quantity) {
	for name, value := range element.VisitChildren {
		if name == "quantity" && value.GetKind() != jsonscan.Null {
			// An invalid amount is 0, which unpacks nothing.
			amount, _ := parseAmount(value)
			parsed = Quantity{HasAmount: true, Amount: min(amount, maxAmount), Unit: strings.Clone(element.GetMember("uom").GetString())}
		}
	}
	return parsed
}

var decimalPattern = regexp.MustCompile(`^\d+(?:\.\d+)?$`)

// parseAmount takes a number from 0, or a string of decimal digits. It returns 0 for anything else.
func parseAmount(value jsonscan.Value) (amount float64, isAmount bool) {
	if text := value.GetString(); text != "" && decimalPattern.MatchString(text) {
		amount, _ = strconv.ParseFloat(text, 64) // An overflow gives infinity.
		return amount, true
	}
	amount = value.GetNumber()
	return max(amount, 0), value.GetKind() == jsonscan.Number && amount >= 0
}

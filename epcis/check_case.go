package epcis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// These checks refuse a payload that would be a packing or a hand-over, but for the case of a name or a term.

// findInAnyCase returns the member name, or else one that differs from it only in case, with the result of checkSpelling.
func (event members) findInAnyCase(name string) (_ gjson.Result, spellingErr error) {
	if value, isPresent := event[name]; isPresent {
		return value, nil
	}
	for actual, value := range event {
		if strings.EqualFold(actual, name) {
			return value, event.checkSpelling(name)
		}
	}
	return gjson.Result{}, nil
}

// normalizeTermInAnyCase is normalizeTerm in lower case, for a prefix in any case.
func normalizeTermInAnyCase(value gjson.Result) string {
	term := strings.ToLower(jsonscan.GetString(value))
	for _, prefix := range vocabularyPrefixes {
		if len(term) > len(prefix) && strings.EqualFold(term[:len(prefix)], prefix) {
			return term[len(prefix):]
		}
	}
	return term
}

func checkTermCase(name string, value gjson.Result) error {
	if expected := normalizeTermInAnyCase(value); normalizeTerm(jsonscan.GetString(value)) != expected {
		return newMemberError(name, value, fmt.Sprintf("%q", expected))
	}
	return nil
}

func (event members) checkPackingCase() error {
	eventType, typeErr := event.findInAnyCase("type")
	for _, expected := range []string{"AggregationEvent", "AssociationEvent"} {
		if actual := jsonscan.GetString(eventType); strings.EqualFold(actual, expected) {
			parent, parentErr := event.findInAnyCase("parentID")
			if !parent.Exists() {
				return nil
			} else if actual != expected {
				return newMemberError("type", eventType, fmt.Sprintf("%q", expected))
			}
			return cmp.Or(typeErr, parentErr)
		}
	}
	return nil
}

func (event members) checkHandOverCase() error {
	step, stepErr := event.findInAnyCase("bizStep")
	role := getHolderRole(normalizeTermInAnyCase(step))
	if role == "" {
		return nil
	}
	// Once the step is exact, checkHandOver checks these names.
	parties, _ := event.findInAnyCase(role + "List")
	var partyTypes []gjson.Result
	for _, party := range parties.Array() {
		partyType, _ := mapMembers(party).findInAnyCase("type")
		partyTypes = append(partyTypes, partyType)
	}
	index := slices.IndexFunc(partyTypes, func(partyType gjson.Result) bool { return normalizeTermInAnyCase(partyType) == "possessing_party" })
	if index < 0 || !parties.IsArray() {
		return nil
	}
	return cmp.Or(stepErr, checkTermCase("bizStep", step), checkTermCase("a party's type", partyTypes[index]))
}

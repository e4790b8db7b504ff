package epcis

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// These checks refuse a payload that would be a packing or a hand-over, but for the case of a name or a term.

// findInAnyCase returns the member name, or else one that differs from it only in case, with the result of checkSpelling.
func findInAnyCase(object jsonscan.Value, name string) (_ jsonscan.Value, spellingErr error) {
	if value := object.GetMember(name); value.Exists() {
		return value, nil
	}
	for actual := range object.VisitChildren {
		if strings.EqualFold(actual, name) && object.GetMember(actual).Exists() {
			return object.GetMember(actual), checkSpelling(object, name)
		}
	}
	return jsonscan.Value{}, nil
}

// normalizeTermInAnyCase is normalizeTerm in lower case, for a prefix in any case.
func normalizeTermInAnyCase(value jsonscan.Value) string {
	term := strings.ToLower(value.GetString())
	for _, prefix := range vocabularyPrefixes {
		if len(term) > len(prefix) && strings.EqualFold(term[:len(prefix)], prefix) {
			return term[len(prefix):]
		}
	}
	return term
}

func checkTermCase(name string, value jsonscan.Value) error {
	if expected := normalizeTermInAnyCase(value); normalizeTerm(value.GetString()) != expected {
		return newMemberError(name, value, fmt.Sprintf("%q", expected))
	}
	return nil
}

func checkPackingCase(event jsonscan.Value) error {
	eventType, typeErr := findInAnyCase(event, "type")
	for _, expected := range []string{"AggregationEvent", "AssociationEvent"} {
		if actual := eventType.GetString(); strings.EqualFold(actual, expected) {
			parent, parentErr := findInAnyCase(event, "parentID")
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

func checkHandOverCase(event jsonscan.Value) error {
	step, stepErr := findInAnyCase(event, "bizStep")
	role := getHolderRole(normalizeTermInAnyCase(step))
	if role == "" {
		return nil
	}
	// Once the step is exact, checkHandOver checks these names.
	parties, _ := findInAnyCase(event, role+"List")
	if !parties.IsArray() {
		return nil
	}
	for _, party := range parties.VisitChildren {
		if partyType, _ := findInAnyCase(party, "type"); normalizeTermInAnyCase(partyType) == "possessing_party" {
			return cmp.Or(stepErr, checkTermCase("bizStep", step), checkTermCase("a party's type", partyType))
		}
	}
	return nil
}

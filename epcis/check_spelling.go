package epcis

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"

	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
)

// maxHoldNameBytes is what entry.MaxTypeBytes leaves after "customs_release.".
const maxHoldNameBytes = 112

// holdLikePattern matches the types of holds and releases, and their misspellings. It omits holding, customs_holder and hold_loaded.
var holdLikePattern = regexp.MustCompile(`(?i)^ *(?:customs?[-_.: ]?(?:hold|release)[ds]?(?:[^a-z]|$)|hold *(?:[.:]|$))`)

// checkTypeAndKeySpelling fails for an event that is meant to place or release a hold, or to name a container, and would not.
// A release may have a key in lower case, under which an earlier release of this program took its hold.
func checkTypeAndKeySpelling(eventType string, key []byte) error {
	name, change := holdtype.ParseType(eventType)
	if change == holdtype.Opened && len(name) > maxHoldNameBytes {
		return fmt.Errorf("the hold's name has %d bytes, so its release would exceed the limit of a type; expected at most %d", len(name), maxHoldNameBytes)
	}
	if change == 0 && mayBeHoldLike(eventType) && holdLikePattern.MatchString(eventType) {
		return fmt.Errorf("type %q places and releases no hold; expected customs_hold or customs_release, alone or followed by .NAME", eventType)
	}
	if change == holdtype.Released {
		return nil
	}
	return checkContainerCase(key)
}

// mayBeHoldLike spares almost every event holdLikePattern.
func mayBeHoldLike(eventType string) bool {
	const prefixLength = 4
	eventType = strings.TrimLeft(eventType, " ")
	prefix := eventType[:min(len(eventType), prefixLength)]
	return strings.EqualFold(prefix, "cust") || strings.EqualFold(prefix, "hold")
}

// checkContainerCase fails for a container number, or its BIC URN, with a letter in lower case. It would be another shipment.
func checkContainerCase(identifier []byte) error {
	number := bytes.TrimPrefix(identifier, []byte(bicURNPrefix))
	if len(number) != containerNumberLength || !bytes.ContainsAny(number[:containerLetterCount], "abcdefghijklmnopqrstuvwxyz") {
		return nil
	}
	if upper := string(bytes.ToUpper(number)); isContainerNumber(upper) {
		return fmt.Errorf("the container number %q has letters in lower case; expected %s", number, upper)
	}
	return nil
}

// containerLikePattern matches a container number as people type it: in any case, and with spaces or hyphens.
var containerLikePattern = regexp.MustCompile(`^(?:urn:epc:id:bic:)?([A-Za-z]{3}[UJZujz])[ -]?(\d{6})[ -]?(\d)$`)

// ParseTypedIdentifier is NormalizeIdentifier for an identifier that a person has typed. It also corrects the case and
// the separators of a container number, and fails if its check digit is wrong.
func ParseTypedIdentifier(text string) (string, error) {
	match := containerLikePattern.FindStringSubmatch(text)
	if match == nil {
		return NormalizeIdentifier(text), CheckKey([]byte(text))
	}
	number := strings.ToUpper(strings.Join(match[1:], ""))
	if !isContainerNumber(number) {
		return "", fmt.Errorf("the container number %s has a wrong check digit", number)
	}
	return number, nil
}

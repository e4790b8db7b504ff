package epcis

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// CheckEvents fails with entry.CodeInvalidArgument if the custody rules would misread a key, a hold's type, or a member that decides a holder,
// a container or the end of a shipment. Writers call it before they sign. Replicas do not, and other payloads always pass.
func CheckEvents(events ...entry.Event) error {
	for index := range events {
		event := &events[index]
		if err := cmp.Or(CheckKey(event.Key), checkTypeAndKeySpelling(event.Type, event.Key), checkPayload(event.Type, event.Payload)); err != nil {
			return entry.Errorf(entry.CodeInvalidArgument, "the event of key %.80q: %v", event.Key, err)
		}
	}
	return nil
}

// misplacedQualifierPatterns match a Digital Link that has the qualifier before its key or in its query.
var misplacedQualifierPatterns = map[string]*regexp.Regexp{
	"21": compileMisplacedPattern("21|ser"), "235": compileMisplacedPattern("235"), "10": compileMisplacedPattern("10|lot"),
	"254": compileMisplacedPattern("254|glnx"), "8011": compileMisplacedPattern("8011|cpsn"),
}

func compileMisplacedPattern(names string) *regexp.Regexp {
	return regexp.MustCompile(fmt.Sprintf(`^(?i:https?):[^?#]*(?:/(?:%s)/[^/?#]+(?:/(?:\d+|cpv|lot|ser)/[^/?#]+)*/(?:01|gtin|8006|itip|414|gln|8010|cpid)/\d{4}|\?(?:[^#]*[&;])?(?:%[1]s)=[^&;#])`, names))
}

// unsupportedQualifierPattern matches a Digital Link with a product variant or a service relation instance, which no canonical key has.
var unsupportedQualifierPattern = regexp.MustCompile(fmt.Sprintf(`^[^?#]*/(?:(?:01|gtin|8006|itip)/%s|(?:8017|8018|gsrnp?)/%s)`, formatQualifierPattern("22|cpv"), formatQualifierPattern("8019|srin")))

// formatQualifierPattern matches the value of a GS1 key, and then one of names as a qualifier in the path or the query.
func formatQualifierPattern(names string) string {
	return fmt.Sprintf(`\d+(?:/[^/?#]+/[^/?#]+)*(?:/(?:%s)/[^/?#]|/?\?(?:[^#]*[&;])?(?:%[1]s)=[^&;#])`, names)
}

// CheckKey fails if NormalizeKey would drop a qualifier that is more specific than any that it keeps, and so merge distinct objects.
func CheckKey(key []byte) error {
	// Only a link has qualifiers, and every link has a slash.
	if !bytes.Contains(key, []byte("/")) {
		return nil
	}
	canonical := NormalizeKey(key)
	if bytes.Equal(canonical, key) {
		return nil
	}
	segments := strings.Split(strings.TrimPrefix(string(canonical), digitalLinkPrefix), "/")
	for _, qualifier := range primaryKeys[segments[0]].qualifiers {
		if len(segments) > 2 && segments[2] == qualifier {
			break
		} else if misplacedQualifierPatterns[qualifier].Match(key) {
			return fmt.Errorf("the Digital Link %.200q has a qualifier before its key or in its query; expected it after the key, as in /01/GTIN/21/SERIAL", key)
		}
	}
	if len(segments) == 2 && unsupportedQualifierPattern.Match(key) {
		return fmt.Errorf("the Digital Link %.200q has only the qualifier 22 or 8019, which a key cannot have; expected none, a lot or a serial number, or a key that is no Digital Link", key)
	}
	return nil
}

// CheckQueryKey is CheckKey for the key or party of a query or an erasure, which would cover another object. It fails with entry.CodeInvalidArgument.
func CheckQueryKey(key string) error {
	if err := CheckKey([]byte(key)); err != nil {
		return entry.Errorf(entry.CodeInvalidArgument, "%v. Events that an earlier release took under this link count for %.200q", err, NormalizeIdentifier(key))
	}
	return nil
}

// checkSpelling fails if the name of a member of object differs only in case from name. A member that is null is absent.
func checkSpelling(object jsonscan.Value, name string) error {
	for actual := range object.VisitChildren {
		// Case folding can change the length of a name, but only by making it longer than name, which is ASCII.
		if len(actual) >= len(name) && actual != name && strings.EqualFold(actual, name) && object.GetMember(actual).Exists() {
			return fmt.Errorf("member %q must be spelled %q", actual, name)
		}
	}
	return nil
}

func newMemberError(name string, value jsonscan.Value, expected string) error {
	return fmt.Errorf("%s is %.80s; expected %s", name, cmp.Or(value.GetRaw(), "missing"), expected)
}

// minDeclarationYear excludes the Unix epoch in any time zone, and all earlier default times.
const minDeclarationYear = 1971

func checkPayload(logType string, payload []byte) error {
	if text, hasMark := bytes.CutPrefix(payload, []byte("\uFEFF")); hasMark && hasCustodyMembers(text) {
		return errors.New("the payload starts with a byte order mark, so it is not JSON; expected none")
	}
	document := jsonscan.Parse(payload)
	defer document.Release()
	event := document.GetRoot()
	if !event.IsObject() {
		return nil
	}
	if declaration := event.GetMember("errorDeclaration"); declaration.IsObject() && isDeclaration(payload) {
		// Serializers write an absent declaration as an object of default values, such as a zero time.
		declarationTime, err := ParseEventTime(declaration.GetMember("declarationTime").GetString())
		if err != nil || declarationTime.Year() < minDeclarationYear {
			return newMemberError("errorDeclaration", declaration, "no such member, or one whose declarationTime is an RFC 3339 time after 1970")
		}
		return nil
	} else if event.GetMember("holder").Exists() && event.GetMember("holder").GetKind() != jsonscan.String {
		return newMemberError("holder", event.GetMember("holder"), "a string")
	}
	holder := event.GetMember("holder").GetString()
	isPacking, packingErr := checkPacking(event)
	isHandOver, handOverErr := checkHandOver(event)
	if err := cmp.Or(CheckKey([]byte(holder)), packingErr, handOverErr, checkPackingCase(event)); err != nil {
		return err
	} else if err := checkHandOverCase(event); err != nil && holder == "" {
		return err
	}
	isRead, isFinal := isPacking || isHandOver || holder != "", slices.Contains(finalSteps, logType)
	if err := checkSpelling(event, "errorDeclaration"); isRead && err != nil {
		return err
	}
	// The rules read a declaration without a type or a time as the event that it is meant to withdraw.
	needsTime := isPacking || isHandOver && holder == "" || (isRead || isFinal) && event.GetMember("errorDeclaration").IsObject()
	if needsTime && event.GetMember("type").GetString() == "" {
		return newMemberError("type", event.GetMember("type"), "an EPCIS type, such as ObjectEvent")
	}
	if declaration := event.GetMember("errorDeclaration"); isRead && declaration.Exists() && !declaration.IsObject() {
		return newMemberError("errorDeclaration", declaration, "an object")
	}
	if eventTime := event.GetMember("eventTime"); needsTime || eventTime.Exists() && (holder != "" || isFinal) {
		if _, err := ParseEventTime(eventTime.GetString()); err != nil {
			return newMemberError("eventTime", eventTime, "an RFC 3339 time with its offset, such as 2026-03-01T08:00:00+01:00")
		}
	}
	return nil
}

// hasCustodyMembers reports whether payload is a JSON object with a holder, a bizStep, a parentID or an errorDeclaration.
func hasCustodyMembers(payload []byte) bool {
	document := jsonscan.Parse(payload)
	defer document.Release()
	event := document.GetRoot()
	return slices.ContainsFunc([]string{"holder", "bizStep", "parentID", "errorDeclaration"}, func(name string) bool { return event.GetMember(name).Exists() })
}

// isDeclaration reports whether the rules read payload as an error declaration. That must repeat the members of a stored event, valid or not.
func isDeclaration(payload []byte) bool {
	facts, _ := ParseFacts(nil, payload)
	return facts.IsErrorDeclaration
}

func checkIdentifier(name string, value jsonscan.Value) error {
	identifier := value.GetString()
	if identifier == "" {
		return newMemberError(name, value, "an identifier")
	}
	return cmp.Or(CheckKey([]byte(identifier)), checkContainerCase([]byte(identifier)))
}

// checkList calls checkElement for each element of the member name, which must be an array or absent.
func checkList(event jsonscan.Value, name string, checkElement func(jsonscan.Value) error) error {
	if list := event.GetMember(name); list.Exists() && !list.IsArray() {
		return newMemberError(name, list, "an array")
	}
	for _, element := range event.GetMember(name).VisitChildren {
		if err := checkElement(element); err != nil {
			return err
		}
	}
	return nil
}

var (
	prefixedTypePattern = regexp.MustCompile(`^(?:epcis:|https://ref\.gs1\.org/epcis/)(?:Aggregation|Association)Event$`)
	childListPattern    = regexp.MustCompile(`(?i)^(?:child_?(?:epc|quantit)|(?:input|output)?quantityList$)`)
	// soleChildListPattern applies only without any known children, since a DELETE then empties its parent.
	soleChildListPattern = regexp.MustCompile(`(?i)^(?:children$|(?:epcis:|https://ref\.gs1\.org/epcis/)(?:child|epcList$|quantityList$))`)
)

func checkPacking(event jsonscan.Value) (isPacking bool, _ error) {
	eventType, action := event.GetMember("type").GetString(), event.GetMember("action").GetString()
	if strings.Contains(eventType, ":") && prefixedTypePattern.MatchString(eventType) && event.GetMember("parentID").Exists() {
		return true, newMemberError("type", event.GetMember("type"), "AggregationEvent or AssociationEvent without a prefix")
	}
	// EPCIS lets an observation omit its parent.
	if eventType != "AggregationEvent" && eventType != "AssociationEvent" || action == "OBSERVE" && !event.GetMember("parentID").Exists() {
		return false, nil
	} else if !slices.Contains(actions, action) {
		return true, newMemberError("action", event.GetMember("action"), fmt.Sprint("one of ", actions))
	}
	hasChildren := event.GetMember("childEPCs").HasElements() || event.GetMember("childQuantityList").HasElements()
	for name, list := range event.VisitChildren {
		if name != "childEPCs" && name != "childQuantityList" && list.IsArray() && event.GetMember(name).HasElements() && (childListPattern.MatchString(name) || !hasChildren && soleChildListPattern.MatchString(name)) {
			return true, fmt.Errorf("member %.80q is unknown; expected childEPCs or childQuantityList", name)
		}
	}
	return true, cmp.Or(
		checkIdentifier("parentID", event.GetMember("parentID")),
		checkList(event, "childEPCs", func(element jsonscan.Value) error { return checkIdentifier("an element of childEPCs", element) }),
		checkList(event, "childQuantityList", func(element jsonscan.Value) error {
			if amount, isAmount := parseAmount(element.GetMember("quantity")); element.GetMember("quantity").Exists() && !isAmount {
				return newMemberError("a quantity in childQuantityList", element.GetMember("quantity"), "a number from 0")
			} else if isAmount && amount == 0 && action != "DELETE" {
				// The rules read it as an unknown amount.
				return newMemberError("a quantity in childQuantityList", element.GetMember("quantity"), "a number above 0, or none if it is unknown")
			} else if unit := element.GetMember("uom"); unit.Exists() && unit.GetKind() != jsonscan.String {
				return newMemberError("a uom in childQuantityList", unit, "a string")
			}
			return cmp.Or(checkSpelling(element, "quantity"), checkSpelling(element, "uom"), checkIdentifier("an epcClass in childQuantityList", element.GetMember("epcClass")))
		}),
		checkUnits(event, action))
}

// checkUnits fails if childQuantityList has one class in several units, of which the rules read at most one.
func checkUnits(event jsonscan.Value, action string) error {
	units := map[string]Quantity{}
	for _, element := range event.GetMember("childQuantityList").VisitChildren {
		class, unit := NormalizeIdentifier(element.GetMember("epcClass").GetString()), parseQuantity(element)
		// A packing without a quantity makes every amount unknown.
		if unit.Amount = 0; !unit.HasAmount && action != "DELETE" {
			continue
		}
		if earlier, isListed := units[class]; isListed && earlier != unit {
			return fmt.Errorf("childQuantityList has the class %.200q in several units; expected one event for each uom", class)
		}
		units[class] = unit
	}
	return nil
}

var partyDescriptions = map[string]string{
	"source":      "the source of the possessing_party in sourceList",
	"destination": "the destination of the possessing_party in destinationList",
}

func checkHandOver(event jsonscan.Value) (isHandOver bool, _ error) {
	role := getHolderRole(event.GetMember("bizStep").GetString())
	if role == "" {
		return false, nil
	}
	err := checkList(event, role+"List", func(element jsonscan.Value) error {
		if normalizeTerm(element.GetMember("type").GetString()) != "possessing_party" {
			return checkSpelling(element, "type")
		}
		isHandOver = true
		return checkIdentifier(partyDescriptions[role], element.GetMember(role))
	})
	return isHandOver, cmp.Or(checkSpelling(event, role+"List"), err)
}

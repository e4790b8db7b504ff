package epcis

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// CheckEvents fails with entry.CodeInvalidArgument if the custody rules would misread a key, or a member that decides a holder,
// a container or the end of a shipment. Writers call it before they sign. Replicas do not, and other payloads always pass.
func CheckEvents(events ...entry.Event) error {
	for index := range events {
		event := &events[index]
		if err := cmp.Or(CheckKey(event.Key), checkPayload(event.Type, event.Payload)); err != nil {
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

// members maps the names of a JSON object to its values. The last of equal names counts, and null is absent.
type members map[string]gjson.Result

func mapMembers(object gjson.Result) members {
	values := members{}
	for name, value := range object.ForEach {
		if values[name.Str] = value; value.Type == gjson.Null {
			delete(values, name.Str)
		}
	}
	return values
}

// checkSpelling fails if the name of a member differs only in case from one of names.
func (event members) checkSpelling(names ...string) error {
	for actual := range event {
		for _, name := range names {
			if actual != name && strings.EqualFold(actual, name) {
				return fmt.Errorf("member %q must be spelled %q", actual, name)
			}
		}
	}
	return nil
}

func newMemberError(name string, value gjson.Result, expected string) error {
	return fmt.Errorf("%s is %.80s; expected %s", name, cmp.Or(value.Raw, "missing"), expected)
}

// minDeclarationYear excludes the Unix epoch in any time zone, and all earlier default times.
const minDeclarationYear = 1971

// mayFailCheck reports whether payload has an escape or, in any case, a name or type that checkPayload needs for a refusal.
func mayFailCheck(payload []byte) bool {
	lowerCase := bytes.ToLower(payload)
	return slices.ContainsFunc([]string{"eventtime", "holder", "errordeclaration", "bizstep", "ationevent", `\u`}, func(fragment string) bool {
		return bytes.Contains(lowerCase, []byte(fragment))
	})
}

func checkPayload(logType string, payload []byte) error {
	if text, hasMark := bytes.CutPrefix(payload, []byte("\uFEFF")); hasMark && hasCustodyMembers(text) {
		return errors.New("the payload starts with a byte order mark, so it is not JSON; expected none")
	}
	object, isObject := jsonscan.ParseObject(payload, "")
	if !isObject || !mayFailCheck(payload) {
		return nil
	}
	event := mapMembers(object)
	if declaration := event["errorDeclaration"]; declaration.IsObject() && isDeclaration(payload) {
		// Serializers write an absent declaration as an object of default values, such as a zero time.
		declarationTime, err := ParseEventTime(jsonscan.GetString(mapMembers(declaration)["declarationTime"]))
		if err != nil || declarationTime.Year() < minDeclarationYear {
			return newMemberError("errorDeclaration", declaration, "no such member, or one whose declarationTime is an RFC 3339 time after 1970")
		}
		return nil
	} else if event["holder"].Exists() && event["holder"].Type != gjson.String {
		return newMemberError("holder", event["holder"], "a string")
	}
	holder := jsonscan.GetString(event["holder"])
	isPacking, packingErr := event.checkPacking()
	isHandOver, handOverErr := event.checkHandOver()
	if err := cmp.Or(CheckKey([]byte(holder)), packingErr, handOverErr, event.checkPackingCase()); err != nil {
		return err
	} else if err := event.checkHandOverCase(); err != nil && holder == "" {
		return err
	}
	isRead, isFinal := isPacking || isHandOver || holder != "", slices.Contains(finalSteps, logType)
	if err := event.checkSpelling("errorDeclaration"); isRead && err != nil {
		return err
	}
	// The rules read a declaration without a type or a time as the event that it is meant to withdraw.
	needsTime := isPacking || isHandOver && holder == "" || (isRead || isFinal) && event["errorDeclaration"].IsObject()
	if needsTime && jsonscan.GetString(event["type"]) == "" {
		return newMemberError("type", event["type"], "an EPCIS type, such as ObjectEvent")
	}
	if declaration := event["errorDeclaration"]; isRead && declaration.Exists() && !declaration.IsObject() {
		return newMemberError("errorDeclaration", declaration, "an object")
	}
	if eventTime := event["eventTime"]; needsTime || eventTime.Exists() && (holder != "" || isFinal) {
		if _, err := ParseEventTime(jsonscan.GetString(eventTime)); err != nil {
			return newMemberError("eventTime", eventTime, "an RFC 3339 time with its offset, such as 2026-03-01T08:00:00+01:00")
		}
	}
	return nil
}

// hasCustodyMembers reports whether payload is a JSON object with a holder, a bizStep, a parentID or an errorDeclaration.
func hasCustodyMembers(payload []byte) bool {
	object, _ := jsonscan.ParseObject(payload, "")
	event := mapMembers(object)
	return slices.ContainsFunc([]string{"holder", "bizStep", "parentID", "errorDeclaration"}, func(name string) bool { return event[name].Exists() })
}

// isDeclaration reports whether the rules read payload as an error declaration. That must repeat the members of a stored event, valid or not.
func isDeclaration(payload []byte) bool {
	facts, _ := ParseFacts(nil, payload)
	return facts.IsErrorDeclaration
}

func checkIdentifier(name string, value gjson.Result) error {
	identifier := jsonscan.GetString(value)
	if identifier == "" {
		return newMemberError(name, value, "an identifier")
	}
	return CheckKey([]byte(identifier))
}

// checkList calls checkElement for each element of the member name, which must be an array or absent.
func (event members) checkList(name string, checkElement func(gjson.Result) error) error {
	if list := event[name]; list.Exists() && !list.IsArray() {
		return newMemberError(name, list, "an array")
	}
	for _, element := range event[name].Array() {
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

func (event members) checkPacking() (isPacking bool, _ error) {
	eventType, action := jsonscan.GetString(event["type"]), jsonscan.GetString(event["action"])
	if prefixedTypePattern.MatchString(eventType) && event["parentID"].Exists() {
		return true, newMemberError("type", event["type"], "AggregationEvent or AssociationEvent without a prefix")
	}
	// EPCIS lets an observation omit its parent.
	if eventType != "AggregationEvent" && eventType != "AssociationEvent" || action == "OBSERVE" && !event["parentID"].Exists() {
		return false, nil
	} else if !slices.Contains(actions, action) {
		return true, newMemberError("action", event["action"], fmt.Sprint("one of ", actions))
	}
	hasChildren := hasElements(event["childEPCs"]) || hasElements(event["childQuantityList"])
	for name, list := range event {
		if name != "childEPCs" && name != "childQuantityList" && hasElements(list) && (childListPattern.MatchString(name) || !hasChildren && soleChildListPattern.MatchString(name)) {
			return true, fmt.Errorf("member %.80q is unknown; expected childEPCs or childQuantityList", name)
		}
	}
	return true, cmp.Or(
		checkIdentifier("parentID", event["parentID"]),
		event.checkList("childEPCs", func(element gjson.Result) error { return checkIdentifier("an element of childEPCs", element) }),
		event.checkList("childQuantityList", func(element gjson.Result) error {
			class := mapMembers(element)
			if amount, isAmount := parseAmount(class["quantity"]); class["quantity"].Exists() && !isAmount {
				return newMemberError("a quantity in childQuantityList", class["quantity"], "a number from 0")
			} else if isAmount && amount == 0 && action != "DELETE" {
				// The rules read it as an unknown amount.
				return newMemberError("a quantity in childQuantityList", class["quantity"], "a number above 0, or none if it is unknown")
			} else if unit := class["uom"]; unit.Exists() && unit.Type != gjson.String {
				return newMemberError("a uom in childQuantityList", unit, "a string")
			}
			return cmp.Or(class.checkSpelling("quantity", "uom"), checkIdentifier("an epcClass in childQuantityList", class["epcClass"]))
		}),
		event.checkUnits(action))
}

// checkUnits fails if childQuantityList has one class in several units, of which the rules read at most one.
func (event members) checkUnits(action string) error {
	units := map[string]Quantity{}
	for _, element := range event["childQuantityList"].Array() {
		class, unit := NormalizeIdentifier(jsonscan.GetMemberString(element, "epcClass")), parseQuantity(element)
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

func (event members) checkHandOver() (isHandOver bool, _ error) {
	role := getHolderRole(jsonscan.GetString(event["bizStep"]))
	if role == "" {
		return false, nil
	}
	err := event.checkList(role+"List", func(element gjson.Result) error {
		if normalizeTerm(jsonscan.GetMemberString(element, "type")) != "possessing_party" {
			return mapMembers(element).checkSpelling("type")
		}
		isHandOver = true
		return checkIdentifier(fmt.Sprintf("the %s of the possessing_party in %[1]sList", role), mapMembers(element)[role])
	})
	return isHandOver, cmp.Or(event.checkSpelling(role+"List"), err)
}

// Package holdtype defines the event types that open and release customs holds.
package holdtype

import (
	"cmp"
	"slices"
	"strings"
)

// While a key has MaxOpenCount open holds, a further one opens the hold OverflowName instead.
const (
	MaxOpenCount = 128
	OverflowName = "overflow"
)

// Change is the effect of an event type on a hold.
type Change uint8

// The zero Change means no effect.
const (
	Opened Change = iota + 1
	Released
)

// ParseType returns the name of the hold that eventType opens or releases.
func ParseType(eventType string) (name string, change Change) {
	switch eventType {
	case "customs_hold", "hold":
		return "", Opened
	case "customs_release", "release", "released":
		return "", Released
	}
	// An empty suffix is the name ".", so a grant for the prefix "customs_release." cannot end the hold without a name.
	if name, found := strings.CutPrefix(eventType, "customs_hold."); found {
		return cmp.Or(name, "."), Opened
	}
	if name, found := strings.CutPrefix(eventType, "customs_release."); found {
		return cmp.Or(name, "."), Released
	}
	if strings.HasPrefix(eventType, "customs_release@") && unnamedReleasePattern.MatchString(eventType) {
		return strings.TrimPrefix(eventType, "customs_release"), Released
	}
	return "", 0
}

// IsPlainRelease reports whether eventType is a release that carriers and terminals also use, in other meanings.
func IsPlainRelease(eventType string) bool { return eventType == "release" || eventType == "released" }

// NeedsPermission reports whether the hold rule reserves eventType to the grants with the permission hold.
func NeedsPermission(eventType string) bool {
	_, change := ParseType(eventType)
	return change != 0 && !IsPlainRelease(eventType)
}

// ParseEffect is ParseType for an accepted event. lacksPermission is the LacksHoldPermission of its entry's verdict.
func ParseEffect(eventType string, lacksPermission bool) (name string, change Change) {
	if lacksPermission {
		return "", 0
	}
	return ParseType(eventType)
}

// ApplyChange returns a key's open holds, in the order in which they were opened, after a result of ParseType.
// It also returns the name of the hold that is affected, which may be OverflowName. It modifies holds.
func ApplyChange[Hold any](holds []Hold, name string, change Change, getName func(Hold) string, newHold func(name string) Hold) ([]Hold, string) {
	hasName := func(hold Hold) bool { return getName(hold) == name }
	if change == Opened && len(holds) >= MaxOpenCount && !slices.ContainsFunc(holds, hasName) {
		name = OverflowName
	}
	if change == Released {
		holds = slices.DeleteFunc(holds, hasName)
	} else if change == Opened && !slices.ContainsFunc(holds, hasName) {
		holds = append(holds, newHold(name))
	}
	return holds, name
}

// FormatType returns an event type that opens the hold with name.
func FormatType(name string) string {
	if name == "" {
		return "customs_hold"
	}
	return "customs_hold." + name
}

// FormatReleaseType returns an event type that releases the hold with name.
func FormatReleaseType(name string) string {
	return "customs_release" + strings.TrimPrefix(FormatType(name), "customs_hold")
}

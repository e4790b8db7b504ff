// Package holdtype defines the event types that open and release customs holds.
package holdtype

import (
	"cmp"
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
	return "", 0
}

// FormatType returns an event type that opens the hold with name.
func FormatType(name string) string {
	if name == "" {
		return "customs_hold"
	}
	return "customs_hold." + name
}

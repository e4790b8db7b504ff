package checker

import (
	"errors"
	"fmt"
	"strings"

	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

func (t *grantTable) startHoldRule(e *spec.Entry) error {
	if e.Grant != 0 || t.hasHoldRule {
		return errors.New("only the root keys start the hold rule, and only once")
	}
	t.hasHoldRule = true
	for _, position := range e.NamedGrants {
		if named := t.grants[position]; named != nil {
			named.Permissions |= spec.PermissionHold
		}
	}
	return nil
}

// isDeniedHolds reports whether the hold rule is in force, and g, which may be nil, lacks its permission.
func (t *grantTable) isDeniedHolds(g *grant) bool {
	return t.hasHoldRule && g != nil && g.Permissions&spec.PermissionHold == 0
}

func (t *grantTable) checkHoldTypes(e *spec.Entry, g *grant) error {
	for _, event := range e.Events {
		verb, _, _ := strings.Cut(event.Type, ".")
		if t.isDeniedHolds(g) && (event.Type == "hold" || verb == "customs_hold" || verb == "customs_release") {
			return fmt.Errorf("lacks the permission hold for type %q", event.Type)
		}
	}
	return nil
}

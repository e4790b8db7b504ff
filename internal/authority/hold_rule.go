package authority

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
)

// The hold rule reserves customs holds to the grants with entry.PermissionHold. A genesis starts it, or one hold_rule
// entry under the root keys. Its invariants:
//
//  1. The rule is in force exactly if the root keys have the permission. Before that no grant has it, since grants only narrow.
//  2. The issuer of a grant with the permission has it too. A hold_rule entry is the only way in which a grant widens.
//  3. The start is in the root keys' leaf of each later checkpoint, and the permission in each grant's. So a proof cannot
//     omit the rule, and a port cannot open without it.
//  4. The rule never ends, and changes neither the verdict nor the effect of an earlier entry.
//
// CheckHoldTypes decides the verdict, and LacksHoldPermission the effect of the types that any grant may append.

// GetHoldRulePosition returns the position of the entry that started the hold rule, or 0.
func (s *State) GetHoldRulePosition() uint64 {
	if len(s.ordered) == 0 {
		return 0
	}
	return s.ordered[0].HoldRulePosition
}

// isDeniedHolds reports whether the hold rule is in force and grant lacks its permission.
func (s *State) isDeniedHolds(grant *Grant) bool {
	return !grant.Permissions.Contains(entry.PermissionHold) && s.GetHoldRulePosition() != 0
}

// CheckHoldTypes returns the verdict on events under the grant at position, which lacks the permission that the hold rule requires.
func CheckHoldTypes(position uint64, events []entry.Event) *entry.Error {
	for i := range events {
		if holdtype.NeedsPermission(events[i].Type) {
			return entry.Errorf(entry.CodeTypeNotAllowed, "type %q of event %d needs the permission hold, which grant %d lacks", events[i].Type, i, position)
		}
	}
	return nil
}

// HasPlainRelease reports whether one of events has a type that any grant may append, and that lifts a hold only under the permission.
func HasPlainRelease(events []entry.Event) bool {
	// A Writer derives the events' hashes meanwhile, so this loop must not copy an event.
	for i := range events {
		if holdtype.IsPlainRelease(events[i].Type) {
			return true
		}
	}
	return false
}

// LacksHoldPermission reports whether events, which grant authorizes, have a plain release that lifts no hold.
func (s *State) LacksHoldPermission(grant *Grant, events []entry.Event) bool {
	return s.isDeniedHolds(grant) && HasPlainRelease(events)
}

// checkHoldRule ignores a named grant that is not in the state. It may have ended while the root keys signed, and a
// proof or an import has only some of the grants.
func (s *State) checkHoldRule(signer *Grant, rule *entry.HoldRule, position uint64) *entry.Error {
	if signer.Position != entry.RootGrant {
		return entry.Errorf(entry.CodePermissionDenied, "grant %d cannot start the hold rule: the root keys must sign it", signer.Position)
	}
	if startPosition := s.GetHoldRulePosition(); startPosition != 0 {
		return entry.Errorf(entry.CodeInvalidTarget, "the hold rule has been in force since position %d: issue a grant with the permission hold instead", startPosition)
	}
	for _, named := range rule.Grants {
		if named >= position {
			return entry.Errorf(entry.CodeInvalidTarget, "named grant %d is not before position %d", named, position)
		}
		if grant := s.grants[named]; grant != nil && grant.Parent != entry.RootGrant && !rule.NamesGrant(grant.Parent) {
			return entry.Errorf(entry.CodeGrantTooWide, "the hold rule names grant %d, but not its issuer, grant %d", named, grant.Parent)
		}
	}
	return nil
}

func (s *State) applyHoldRule(rule *entry.HoldRule, position uint64) {
	s.grants[entry.RootGrant].StartHoldRule(position)
	for _, named := range rule.Grants {
		if grant := s.grants[named]; grant != nil {
			grant.Permissions |= entry.PermissionHold
		}
	}
}

// translateHoldRule returns rule with the port's positions of the grants that are imported so far.
func (i *Import) translateHoldRule(rule *entry.HoldRule) *entry.HoldRule {
	translated := new(entry.HoldRule)
	for _, named := range rule.Grants {
		if position, found := i.mapPosition(named); found {
			translated.Grants = append(translated.Grants, position)
		}
	}
	return translated
}

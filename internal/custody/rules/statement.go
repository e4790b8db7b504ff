package rules

import (
	"strings"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
)

// statement is what the payload of one event says about its key.
type statement struct {
	order eventOrder
	// statedTime is the eventTime, or without one the log's time.
	statedTime int64
	identity   identity
	// withdrawnDetail is the ListDetail of the delivery that a withdrawal has matched exactly.
	withdrawnDetail epcis.ListDetail
	// quantity belongs to the claim whose kind has one.
	quantity epcis.Quantity
	// isParent reports that the event names the key as a parent, or is erased and may have.
	isParent bool
	// isDeclaration reports an error declaration, also of an event without claims.
	isDeclaration bool
	// isCountingLink reports a link event that counts. Its order is that of its origin.
	isCountingLink bool
	// An event can both hand over and change a relation.
	claims     [2]claim
	claimCount int
}

// claim is the kind and value of a fact.
type claim struct {
	kind  factKind
	value string
}

func truncateClaim(value string) string {
	if len(value) > entry.MaxKeyBytes {
		return strings.ToValidUTF8(value[:entry.MaxKeyBytes], "")
	}
	return value
}

func (s *statement) addClaim(kind factKind, value string) {
	s.claims[s.claimCount] = claim{kind, truncateClaim(value)}
	s.claimCount++
}

// appendFacts appends the fact of each claim.
func (s *statement) appendFacts(buffer []byte) []byte {
	for _, claim := range s.claims[:s.claimCount] {
		buffer = s.appendFact(buffer, claim.kind, claim.value)
	}
	return buffer
}

func (s *statement) isWithdrawal() bool { return s.claims[0].kind == Withdrawal }

// setEventTime ignores an eventTime after the log's, which would outrank hand-overs yet to happen.
func (s *statement) setEventTime(eventTime time.Time) {
	s.statedTime = eventTime.UnixMicro()
	s.order.Time = min(s.order.Time, s.statedTime)
}

// newStatement returns a statement without claims, at the event's log time.
func newStatement(event *Event) statement {
	logTime := event.Timestamp.UnixMicro()
	return statement{order: eventOrder{logTime, logTime, event.Position*entry.MaxEvents + uint64(event.Index)}, statedTime: logTime}
}

func parseStatement(event *Event) (s statement) {
	s = newStatement(event)
	if event.IsErased {
		s.isParent = true
		hasLink := event.FindErasure != nil && event.FindErasure(event.Position, event.Index).HasLinks
		if _, change := ParseHoldType(event.Type); change == 0 && !hasLink {
			s.addClaim(erasedEvent, "")
		}
		return s
	}
	if event.Type == entry.LinkType {
		return parseLinkStatement(event)
	}
	if event.Type == spelling.AliasType && spelling.IsAliasKey(string(event.Key)) {
		if len(event.Payload) <= entry.MaxKeyBytes {
			s.addClaim(aliasSpelling, string(event.Payload))
		}
		return s
	}
	facts, isEPCIS := epcis.ParseFacts(event.Key, event.Payload)
	holder := facts.HolderMember
	if s.isDeclaration = facts.IsErrorDeclaration; holder != "" {
		facts.Holder = holder
	} else if !isEPCIS {
		if !facts.Time.IsZero() {
			s.setEventTime(facts.Time)
		}
		return s
	}
	s.addClaims(&facts)
	// Decoding turns malformed text into U+FFFD, which would merge distinct parties. The holder is then unknown.
	if !s.isWithdrawal() && strings.Contains(facts.Holder, "\uFFFD") && jsonscan.HasMalformedText(event.Payload) {
		s.claims[0].value = ""
	}
	if isEPCIS && (holder == "" || !facts.IsPlainJSON) {
		s.setEventTime(facts.Time)
		if s.identity.Identity, s.isParent = facts.Identity, facts.IsParent; holder != "" {
			s.identity.Exact, s.identity.Loose = s.identity.Exact.Extend(holder), s.identity.Loose.Extend(holder)
			if s.identity.hasCanonical() {
				s.identity.Canonical = s.identity.Canonical.Extend(holder)
			}
		}
	} else if holder != "" && facts.HasTime {
		s.setEventTime(facts.Time)
		s.identity.Loose = computePlainDigest(facts.Time, holder)
		// Only a payload with a type can be a declaration, so only its other members matter.
		if s.identity.Exact, s.identity.isPlain = s.identity.Loose, isEPCIS; isEPCIS {
			s.identity.Exact = facts.Identity.Exact.Extend(holder)
		}
	}
	return s
}

func (s *statement) addClaims(facts *epcis.Facts) {
	if facts.Holder != "" {
		s.addClaim(HandOver, facts.Holder)
	}
	kinds := aggregation
	if facts.IsAssociation {
		kinds = association
	}
	if facts.IsByQuantity {
		kinds.added, kinds.deleted, s.quantity = kinds.quantityAdded, kinds.quantityDeleted, facts.Quantity
	}
	switch {
	case facts.Packing == epcis.Packed:
		s.addClaim(kinds.added, facts.Container)
	case facts.Packing == epcis.Unpacked:
		s.addClaim(kinds.deleted, facts.Container)
	case facts.UnpacksAll:
		s.addClaim(kinds.emptied, "")
	}
	if facts.IsErrorDeclaration && s.claimCount != 0 {
		s.claimCount = 0
		s.addClaim(Withdrawal, facts.Container)
	}
}

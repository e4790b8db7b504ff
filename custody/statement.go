package custody

import (
	"encoding/binary"
	"strings"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
	"github.com/ridgeway-exchange/chainlog/view"
)

// statement is what the payload of one event says about its key.
type statement struct {
	order eventOrder
	// statedTime is the eventTime, or without one the log's time.
	statedTime int64
	// fingerprint is equal for all deliveries of an event, or 0 if it has no eventTime.
	fingerprint uint64
	// isParent reports that the event names the key as a parent, or is erased and may have.
	isParent bool
	// An event can both hand over and change a relation.
	claims     [2]claim
	claimCount int
}

// claim is the kind and value of a fact.
type claim struct {
	kind  factKind
	value string
}

func (s *statement) addClaim(kind factKind, value string) {
	if len(value) > entry.MaxKeyBytes {
		value = strings.ToValidUTF8(value[:entry.MaxKeyBytes], "")
	}
	s.claims[s.claimCount] = claim{kind, value}
	s.claimCount++
}

func (s *statement) isWithdrawal() bool { return s.claims[0].kind == withdrawal }

// setEventTime ignores an eventTime after the log's, which would outrank hand-overs yet to happen.
func (s *statement) setEventTime(eventTime time.Time) {
	s.statedTime = eventTime.UnixMicro()
	s.order.time = min(s.order.time, s.statedTime)
}

func parseStatement(event *view.Event) statement {
	logTime := event.Timestamp.UnixMicro()
	s := statement{order: eventOrder{logTime, logTime, event.Position*entry.MaxEvents + uint64(event.Index)}, statedTime: logTime}
	if event.IsErased {
		s.isParent = true
		if _, change := ParseHoldType(event.Type); change == 0 {
			s.addClaim(erasedEvent, "")
		}
		return s
	}
	holder, timeText := parseHolder(event.Payload)
	facts, isEPCIS := epcis.ParseFacts(event.Key, event.Payload)
	if holder != "" {
		facts.Holder = holder
	}
	s.addClaims(&facts)
	// Decoding turns malformed text into U+FFFD, which would merge distinct parties. The holder is then unknown.
	if !s.isWithdrawal() && strings.Contains(facts.Holder, "\uFFFD") && jsonscan.HasMalformedText(event.Payload) {
		s.claims[0].value = ""
	}
	if isEPCIS && (holder == "" || !facts.IsPlainJSON) {
		s.setEventTime(facts.Time)
		s.fingerprint, s.isParent = facts.Fingerprint, facts.IsParent
	} else if holder != "" && timeText != "" {
		if eventTime, err := epcis.ParseEventTime(timeText); err == nil {
			s.setEventTime(eventTime)
			s.fingerprint = uint64(eventTime.UnixNano())
		}
	}
	if holder != "" && s.fingerprint != 0 {
		digest := codec.HashTagged("", append(binary.BigEndian.AppendUint64(nil, s.fingerprint), holder...))
		s.fingerprint = binary.BigEndian.Uint64(digest[:])
	}
	return s
}

// parseHolder returns the members holder, normalized, and eventTime of a payload that has a holder.
func parseHolder(payload []byte) (holder, eventTime string) {
	object, isObject := jsonscan.ParseObject(payload, "lder")
	if !isObject {
		return "", ""
	}
	for name, value := range object.ForEach {
		switch name.Str {
		case "holder":
			holder = jsonscan.GetString(value)
		case "eventTime":
			eventTime = jsonscan.GetString(value)
		}
	}
	return epcis.NormalizeIdentifier(holder), eventTime
}

func (s *statement) addClaims(facts *epcis.Facts) {
	if facts.Holder != "" {
		s.addClaim(handOver, facts.Holder)
	}
	kinds := aggregation
	if facts.IsAssociation {
		kinds = association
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
		s.addClaim(withdrawal, facts.Container)
	}
}

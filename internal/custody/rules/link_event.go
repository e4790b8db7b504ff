package rules

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"strconv"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// A link event, of entry.LinkType, keeps what an erased event stated about custody. It counts if all of these hold, which findCountingOrigin decides:
//  1. It follows its original, and precedes the first tombstone that covers the original.
//  2. That tombstone has its links, and is under the same grant, which therefore has the permission erase.
//  3. The first tombstone of its origin has its links too, and the key was not erased as a whole after the origin.
//
// Invariants:
//   - A link's facts have the order of its origin, so every prefix of the log has the facts that it had before the erasure.
//   - The view looks ahead, with Event.FindErasure, so no state has a pending link. While it tails, no link counts.
//   - A link has no value that is computed from an erased member. A digest that would cover one becomes a label, and
//     labels are equal where the digests of the key's events were.
//   - A link is no event for the count, the last event or the phase.

// linkPayload is the payload of a link event. No member has a name that the rules read in other payloads.
type linkPayload struct {
	linkAddresses
	// LogTime and EventTime are the origin's, in Unix microseconds. EventTime is as stated, or else LogTime.
	LogTime          int64 `json:"log_time"`
	EventTime        int64 `json:"event_time"`
	EventNanoseconds int   `json:"event_nanoseconds,omitempty"`
	// IsDeclaration reports that HandOver and Packing are those of the event that the origin withdraws.
	IsDeclaration bool          `json:"is_declaration,omitempty"`
	HandOver      *linkHandOver `json:"hand_over,omitempty"`
	Packing       *linkPacking  `json:"packing,omitempty"`
	// Identity is nil if the origin repeats no event and no declaration can match it.
	Identity *linkIdentity `json:"identity,omitempty"`
}

type linkAddresses struct {
	// Original is the event that the link replaces. If that is a link, Origin is the event that first made the statement.
	Original linkAddress  `json:"original"`
	Origin   *linkAddress `json:"origin,omitempty"`
}

// linkAddress is a position and an index.
type linkAddress [2]uint64

func (a linkAddress) isValid() bool { return a[0] != 0 && a[0] < 1<<50 && a[1] < entry.MaxEvents }

func (a linkAddress) getEventAddress() entry.EventAddress {
	return entry.EventAddress{Position: a[0], Index: int(a[1])}
}

func newLinkAddress(address entry.EventAddress) linkAddress {
	return linkAddress{address.Position, uint64(address.Index)}
}

type linkHandOver struct {
	// Holder is empty if it is unknown.
	Holder string `json:"to"`
}

// The values of linkPacking.Action.
const (
	linkActionAdd    = "add"
	linkActionDelete = "delete"
	linkActionEmpty  = "empty"
)

type linkPacking struct {
	Action        string   `json:"action"`
	IsAssociation bool     `json:"is_association,omitempty"`
	Parent        string   `json:"parent,omitempty"`
	IsClass       bool     `json:"is_class,omitempty"`
	IsObservation bool     `json:"is_observation,omitempty"`
	Amount        *float64 `json:"quantity,omitempty"`
	Unit          string   `json:"uom,omitempty"`
}

// linkIdentity gives an identity. An empty Exact or Loose is the digest that the link's other members give.
type linkIdentity struct {
	// EventID is a UUID that is random or made from a time. Any other ID could be a hash of the event.
	EventID      string           `json:"event_id,omitempty"`
	Exact        string           `json:"exact,omitempty"`
	Loose        string           `json:"loose,omitempty"`
	Canonical    string           `json:"canonical,omitempty"`
	Transactions string           `json:"transactions,omitempty"`
	ListDetail   epcis.ListDetail `json:"list_detail,omitempty"`
	IsPlain      bool             `json:"is_plain,omitempty"`
	// ComparedThrough is, if Loose is a label, the log time of the key's last event with the same EventTime that the planner has read.
	ComparedThrough int64 `json:"compared_through,omitempty"`
}

// GetLinkOriginal returns the event that a link replaces, and the one that first made its statement. Those differ if the former is a link.
func GetLinkOriginal(payload []byte) (original, origin entry.EventAddress, isLink bool) {
	var addresses linkAddresses
	if json.Unmarshal(payload, &addresses) != nil {
		return original, origin, false
	}
	if addresses.Origin == nil {
		addresses.Origin = &addresses.Original
	}
	return addresses.Original.getEventAddress(), addresses.Origin.getEventAddress(), addresses.Original.isValid() && addresses.Origin.isValid()
}

// findCountingOrigin returns the origin of a link event, and whether the link counts.
func findCountingOrigin(link *Event) (_ entry.EventAddress, counts bool) {
	if link.FindErasure == nil || link.IsErased {
		return entry.EventAddress{}, false
	}
	original, origin, isLink := GetLinkOriginal(link.Payload)
	if !isLink || original.Position >= link.Position || origin.Position > original.Position {
		return origin, false
	}
	erasure := link.FindErasure(original.Position, original.Index)
	return origin, erasure.HasLinks && erasure.Position > link.Position && erasure.Grant == link.Grant && link.FindErasure(origin.Position, origin.Index).HasLinks
}

// parseLinkStatement returns what a link event that is not erased states. That is nothing unless it counts.
func parseLinkStatement(event *Event) statement {
	s := newStatement(event)
	origin, counts := findCountingOrigin(event)
	if s.isCountingLink = counts; !counts {
		return s
	}
	var link linkPayload
	decoder := json.NewDecoder(bytes.NewReader(event.Payload))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&link)
	facts, isKnown := link.getFacts()
	if err != nil || !isKnown {
		// These rules do not know what the original stated.
		s.addClaim(erasedEvent, "")
		return s
	}
	logTime := min(link.LogTime, s.order.logTime)
	s.order, s.statedTime = eventOrder{min(link.EventTime, logTime), logTime, origin.Position*entry.MaxEvents + uint64(origin.Index)}, link.EventTime
	if s.identity = link.getIdentity(&facts); link.HandOver != nil && facts.Holder == "" && !link.IsDeclaration {
		s.addClaim(HandOver, "")
	}
	s.addClaims(&facts)
	return s
}

// getFacts returns the link's claims. isKnown is false for a value that no planner of these rules writes.
func (l *linkPayload) getFacts() (facts epcis.Facts, isKnown bool) {
	facts.Time, facts.IsErrorDeclaration = time.UnixMicro(l.EventTime).Add(time.Duration(l.EventNanoseconds)), l.IsDeclaration
	if l.HandOver != nil {
		facts.Holder = l.HandOver.Holder
	}
	isKnown = l.Identity != nil && l.Identity.ListDetail <= epcis.ListDetailUnknown || l.Identity == nil && l.Packing == nil && !l.IsDeclaration
	packing := l.Packing
	if packing == nil {
		return facts, isKnown
	}
	facts.IsAssociation, facts.Container, facts.IsByQuantity = packing.IsAssociation, packing.Parent, packing.IsClass
	if facts.Quantity = (epcis.Quantity{Unit: packing.Unit, IsObservation: packing.IsObservation}); packing.Amount != nil {
		facts.Quantity.HasAmount, facts.Quantity.Amount = true, *packing.Amount
	}
	facts.Packing = map[string]epcis.Packing{linkActionAdd: epcis.Packed, linkActionDelete: epcis.Unpacked}[packing.Action]
	facts.UnpacksAll = packing.Action == linkActionEmpty
	return facts, isKnown && (facts.UnpacksAll || facts.Packing != 0 && packing.Parent != "")
}

// deriveIdentity returns the digests of an event with facts that has eventID, or without one those of a plain hand-over.
func deriveIdentity(facts *epcis.Facts, eventID string) epcis.Identity {
	if eventID != "" {
		return facts.ComputeIdentityWithID(eventID)
	}
	digest := computePlainDigest(facts.Time, facts.Holder)
	return epcis.Identity{Exact: digest, Loose: digest}
}

func computePlainDigest(eventTime time.Time, holder string) epcis.Digest {
	return epcis.Digest{}.Extend(strconv.FormatInt(eventTime.UnixNano(), 10), holder)
}

func (l *linkPayload) getIdentity(facts *epcis.Facts) (i identity) {
	stored := l.Identity
	if stored == nil {
		return i
	}
	i.Identity, i.isPlain, i.hasLabel = deriveIdentity(facts, stored.EventID), stored.IsPlain, stored.Loose != ""
	i.ListDetail, i.comparedThrough = stored.ListDetail, stored.ComparedThrough
	var transactions epcis.Digest
	for digest, label := range map[*epcis.Digest]string{&i.Exact: stored.Exact, &i.Loose: stored.Loose, &i.Canonical: stored.Canonical, &transactions: stored.Transactions} {
		if label != "" {
			*digest = epcis.Digest{}.Extend(entry.LinkType, label, strconv.FormatInt(l.EventTime, 10))
		}
	}
	if stored.Transactions != "" {
		i.Transactions = binary.BigEndian.Uint64(transactions[:]) | 1
	}
	return i
}

// mergeLinkFacts returns facts with those of a counting link. Unlike an event, a link can precede a repeat or a declaration that facts has already.
func (s *statement) mergeLinkFacts(facts FactList, maxFactCount int) (limited FactList) {
	limiter := factLimiter{maxCount: maxFactCount}
	var holderBuckets []byte
	for f := range mergeFacts(facts, s.appendFacts(nil)).VisitFacts {
		if f.GetKind() == EvictedHolders {
			holderBuckets = f.GetValue()
		} else {
			limited = limiter.limitLastFact(append(limited, f...), len(limited))
		}
	}
	return appendEvictedHolders(limited, holderBuckets, limiter.holderBucket)
}

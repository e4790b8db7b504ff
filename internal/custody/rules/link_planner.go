package rules

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// unhashedIDPattern matches the UUIDs of versions 1, 4, 6 and 7. The CBV also defines IDs that are hashes of the event.
var unhashedIDPattern = regexp.MustCompile(`(?i)^(?:urn:uuid:)?[0-9a-f]{8}-[0-9a-f]{4}-[1467][0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$`)

// LinkPlanner makes the links of one stored key's events. It takes the key's whole history in the log's order, with
// Event.Grant and Event.FindErasure. The zero value is empty.
type LinkPlanner struct {
	// links has the link of each event that needs one, other than a link event.
	links map[entry.EventAddress]linkPayload
	// replacements has the payload that replaces each link event which counts or may count later.
	replacements map[entry.EventAddress][]byte
	// labels maps each digest that no link can carry to its label, and labeledEvents each label to the events whose links have it.
	labels        map[epcis.Digest]string
	labeledEvents map[string][]entry.EventAddress
	// lastLogTimes maps an event time to the log time of the last event with that time and a claim, which may be erased with its link.
	lastLogTimes map[int64]int64
	// isStored has the link events whose originals are not erased yet.
	isStored map[storedLink]bool
}

type storedLink struct {
	payload string
	grant   uint64
}

// EraseKey applies the erasure of the whole key.
func (p *LinkPlanner) EraseKey(uint64) { *p = LinkPlanner{} }

// AddEvent takes the key's next event.
func (p *LinkPlanner) AddEvent(event *Event) {
	if p.links == nil {
		p.links, p.replacements, p.isStored = map[entry.EventAddress]linkPayload{}, map[entry.EventAddress][]byte{}, map[storedLink]bool{}
		p.labels, p.labeledEvents, p.lastLogTimes = map[epcis.Digest]string{}, map[string][]entry.EventAddress{}, map[int64]int64{}
	}
	address := entry.EventAddress{Position: event.Position, Index: event.Index}
	if event.IsErased {
		return
	}
	parsed := parseStatement(event)
	if parsed.claimCount != 0 {
		p.lastLogTimes[parsed.statedTime] = max(p.lastLogTimes[parsed.statedTime], parsed.order.logTime)
	}
	if event.Type == entry.LinkType {
		p.addLinkEvent(address, event)
		return
	}
	if parsed.claimCount != 0 && parsed.claims[0].kind != aliasSpelling {
		p.links[address] = p.buildLink(address, event, &parsed)
	}
}

func (p *LinkPlanner) addLinkEvent(address entry.EventAddress, event *Event) {
	source := event.Payload
	original, origin, isLink := GetLinkOriginal(event.Payload)
	if _, counts := findCountingOrigin(event); !counts {
		// Another eraser's tombstone can make this link count before the caller's tombstone erases it. The replacement
		// takes its content from the original, since any writer can append a link that does not count.
		if source, _ = p.GetLink(original.Position, original.Index, 0); !isLink || source == nil {
			return
		}
		p.isStored[storedLink{string(event.Payload), event.Grant}] = true
		_, origin, _ = GetLinkOriginal(source)
	}
	// This keeps the members that only later rules know. GetLinkOriginal has parsed source as an object.
	var members map[string]any
	decoder := json.NewDecoder(bytes.NewReader(source))
	decoder.UseNumber()
	_ = decoder.Decode(&members)
	members["original"], members["origin"] = newLinkAddress(address), newLinkAddress(origin)
	p.replacements[address], _ = json.Marshal(members)
}

// GetLink returns the payload of the link that must precede the erasure of an event with links, or nil if the event needs none.
// isStored reports that the key has that link already, under grant.
func (p *LinkPlanner) GetLink(position uint64, index int, grant uint64) (payload []byte, isStored bool) {
	address := entry.EventAddress{Position: position, Index: index}
	payload = p.replacements[address]
	if link, isNeeded := p.links[address]; isNeeded {
		if link.Identity != nil && link.Identity.Loose != "" {
			link.Identity.ComparedThrough = p.lastLogTimes[link.EventTime]
		}
		payload, _ = json.Marshal(link) // It fails only for an amount that is not finite, which no event has.
	}
	return payload, p.isStored[storedLink{string(payload), grant}]
}

// ListMatches returns, in the log's order, the other events that repeat, respell or declare an event, and that only a label
// matches with its link. The erasure must cover them too, or else the rules no longer know which of them are one event.
func (p *LinkPlanner) ListMatches(position uint64, index int) []entry.EventAddress {
	matches, isVisited := []entry.EventAddress{{Position: position, Index: index}}, map[string]bool{}
	isListed := map[entry.EventAddress]bool{matches[0]: true}
	for next := 0; next < len(matches); next++ {
		stored := cmp.Or(p.links[matches[next]].Identity, &linkIdentity{})
		for _, label := range [...]string{stored.Exact, stored.Loose, stored.Canonical} {
			if isVisited[label] {
				continue
			}
			isVisited[label] = true
			for _, match := range p.labeledEvents[label] {
				if !isListed[match] {
					matches, isListed[match] = append(matches, match), true
				}
			}
		}
	}
	slices.SortFunc(matches[1:], func(a, b entry.EventAddress) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Index, b.Index))
	})
	return matches[1:]
}

// buildLink returns the link of an event with claims.
func (p *LinkPlanner) buildLink(address entry.EventAddress, event *Event, parsed *statement) linkPayload {
	facts, _ := epcis.ParseFacts(event.Key, event.Payload)
	link := linkPayload{LogTime: parsed.order.logTime, EventTime: parsed.statedTime, IsDeclaration: parsed.isWithdrawal(), Packing: newLinkPacking(&facts)}
	link.Original = newLinkAddress(address)
	if holder := cmp.Or(facts.HolderMember, facts.Holder); parsed.claims[0].kind == HandOver {
		link.HandOver = &linkHandOver{parsed.claims[0].value}
	} else if holder != "" {
		link.HandOver = &linkHandOver{truncateClaim(holder)}
	}
	original := parsed.identity
	if original.isZero() {
		return link
	}
	link.EventNanoseconds, link.Identity = facts.Time.Nanosecond()%1000, &linkIdentity{ListDetail: original.ListDetail, IsPlain: original.isPlain}
	keptFacts, _ := link.getFacts()
	if eventID := readEventID(event.Payload); unhashedIDPattern.MatchString(eventID) && deriveIdentity(&keptFacts, eventID).Exact == original.Exact {
		link.Identity.EventID = eventID
	}
	derived := deriveIdentity(&keptFacts, link.Identity.EventID)
	getLabel := func(digest, derivedDigest epcis.Digest, slot int) string {
		if digest == derivedDigest {
			return ""
		}
		if p.labels[digest] == "" {
			p.labels[digest] = fmt.Sprintf("%d.%d.%d.%d", link.LogTime, address.Position, address.Index, slot)
		}
		p.labeledEvents[p.labels[digest]] = append(p.labeledEvents[p.labels[digest]], address)
		return p.labels[digest]
	}
	var transactions epcis.Digest
	binary.BigEndian.PutUint64(transactions[:], original.Transactions)
	link.Identity.Exact, link.Identity.Loose = getLabel(original.Exact, derived.Exact, 0), getLabel(original.Loose, derived.Loose, 1)
	link.Identity.Canonical, link.Identity.Transactions = getLabel(original.Canonical, epcis.Digest{}, 2), getLabel(transactions, epcis.Digest{}, 3)
	return link
}

func readEventID(payload []byte) string {
	document := jsonscan.Parse(payload)
	defer document.Release()
	return strings.Clone(document.GetRoot().GetMember("eventID").GetString())
}

// newLinkPacking returns nil unless facts pack, unpack or empty.
func newLinkPacking(facts *epcis.Facts) *linkPacking {
	// A fact keeps only maxUnitBytes of the unit, and JSON needs whole characters.
	unit := strings.ToValidUTF8(facts.Quantity.Unit[:min(len(facts.Quantity.Unit), maxUnitBytes+utf8.UTFMax)], "")
	packing := &linkPacking{
		IsAssociation: facts.IsAssociation, Parent: truncateClaim(facts.Container), IsClass: facts.IsByQuantity, IsObservation: facts.Quantity.IsObservation, Unit: unit,
	}
	if facts.Quantity.HasAmount {
		packing.Amount = new(facts.Quantity.Amount)
	}
	switch {
	case facts.Packing == epcis.Packed:
		packing.Action = linkActionAdd
	case facts.Packing == epcis.Unpacked:
		packing.Action = linkActionDelete
	case facts.UnpacksAll:
		packing.Action = linkActionEmpty
	default:
		return nil
	}
	return packing
}

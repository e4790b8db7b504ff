package epcis

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// objectsHashName is the extension member that stands for the list elements which narrowing removed. Without it, an event
// that corrects only a list would equal the withdrawn one. Its value is "OBJECTS:DETAILS", or "OBJECTS" from an earlier release.
const objectsHashName = "urn:chainlog:objectsHash"

// Digest is the first half of a SHA-256 hash.
type Digest [16]byte

// Extend returns the digest of d followed by texts.
func (d Digest) Extend(texts ...string) Digest {
	return computeDigest(appendTexts(append(make([]byte, 0, 256), d[:]...), texts...))
}

func computeDigest(data []byte) Digest {
	sum := sha256.Sum256(data)
	return Digest(sum[:])
}

// ListDetail says whether an event's lists have more than normalized identifiers and quantities:
// a link with a lot or a query, or several business transactions as its keys.
type ListDetail uint8

// The values of ListDetail.
const (
	ListDetailAbsent ListDetail = iota
	ListDetailPresent
	// ListDetailUnknown is that of a copy that an earlier release narrowed.
	ListDetailUnknown
)

// Identity tells whether two payloads under one key are the same event. An error declaration has that of its event.
type Identity struct {
	// Exact is equal for an event and its declaration, and differs for a corrective event.
	Exact Digest
	// Canonical is the Exact of the event without empty members, without the path before the GS1 key of a parent, place or party, and with
	// a sole quantity as a number. It is zero if the event has that form.
	// A delivery that differs only in those is a repeat, or a correction if the other has an exact declaration.
	Canonical Digest
	// Loose also ignores the order of possessing parties, what normalization drops from the links of objects, places and parties,
	// the business transactions of an event that has those as its keys, and with an eventID the type of a packing.
	Loose Digest
	// Transactions is a hash of those business transactions, or 0 if the payload does not tell.
	Transactions uint64
	ListDetail   ListDetail
}

const encodingBufferBytes = 4 << 10

var encodingBuffers = sync.Pool{New: func() any { return new([encodingBufferBytes]byte) }}

// computeIdentity identifies an event by its eventID, or without one by its members. Writers
// reuse IDs by mistake, so the facts count in either case. parties has all candidates for facts.Holder.
func computeIdentity(event jsonscan.Value, eventID string, facts *Facts, parties []string) (identity Identity) {
	pooled := encodingBuffers.Get().(*[encodingBufferBytes]byte)
	defer func() {
		// The pool must not keep content that may be erased.
		clear(pooled[:])
		encodingBuffers.Put(pooled)
	}()
	buffer := binary.BigEndian.AppendUint64(pooled[:0], uint64(facts.Time.UnixNano()))
	buffer = codec.AppendBool(append(buffer, byte(facts.Packing)), facts.UnpacksAll)
	buffer = binary.BigEndian.AppendUint64(codec.AppendBool(buffer, facts.IsByQuantity), math.Float64bits(facts.Quantity.Amount))
	buffer = appendTexts(buffer, eventID, facts.Container, facts.Quantity.Unit)
	if eventID != "" {
		if len(parties) > 1 {
			identity.Loose = computeDigest(appendTexts(buffer, slices.Sorted(slices.Values(parties))...))
		} else {
			identity.Loose = computeDigest(appendTexts(buffer, facts.Holder))
		}
		for _, flag := range [...]bool{facts.IsAssociation, facts.Quantity.HasAmount, facts.Quantity.IsObservation} {
			buffer = codec.AppendBool(buffer, flag)
		}
		identity.Exact = computeDigest(appendTexts(buffer, facts.Holder))
		return identity
	}
	lists := summarizeLists(event)
	encoder, canonicalLists := canonicalEncoder{buffer: buffer}, lists
	identity.ListDetail, canonicalLists.objectsHash = lists.detail, lists.hashCanonicalObjects()
	identity.Exact, identity.Loose = encoder.computeDigests(event, canonicalLists, facts.Holder)
	if encoder.hasOmittedRedundancy || canonicalLists.objectsHash != lists.objectsHash {
		identity.Canonical, encoder = identity.Exact, canonicalEncoder{buffer: buffer, keepsRedundancy: true}
		identity.Exact, _ = encoder.computeDigests(event, lists, facts.Holder)
	}
	if lists.hasTransactionKeys && lists.detailsHash != "" {
		identity.Transactions = hashTexts(0, lists.detailsHash) | 1
	}
	return identity
}

// computeDigests encodes an event that has no eventID.
func (e *canonicalEncoder) computeDigests(event jsonscan.Value, lists listSummary, holder string) (exact, loose Digest) {
	e.buffer = binary.BigEndian.AppendUint64(e.buffer, lists.objectsHash)
	e.addMembers(event, func(name string, value jsonscan.Value) bool {
		return isIdentifyingMember(name, value) && (name != "bizTransactionList" || !lists.hasTransactionKeys)
	})
	loose = computeDigest(e.buffer)
	slices.Sort(e.linkDetails)
	return loose.Extend(append([]string{holder, lists.detailsHash}, e.linkDetails...)...), loose
}

// isIdentifyingMember reports whether a member of an event counts by its value.
func isIdentifyingMember(name string, value jsonscan.Value) bool {
	switch name {
	case "@context", "recordTime", "errorDeclaration", "eventTime", "eventTimeZoneOffset":
		return false
	}
	return !isObjectList(name) && !isGeneratedMember(name, value)
}

func isObjectList(name string) bool {
	switch name {
	case "epcList", "childEPCs", "inputEPCList", "outputEPCList", "quantityList", "childQuantityList", "inputQuantityList", "outputQuantityList":
		return true
	}
	return false
}

// listSummary stands for the lists that an event had before any narrowing.
type listSummary struct {
	// objectsHash is the result of hashObjects.
	objectsHash uint64
	// detailsHash covers what objectsHash omits, or is empty.
	detailsHash string
	detail      ListDetail
	// hasTransactionKeys reports that the event names business transactions, and no object or class.
	hasTransactionKeys bool
	// quantityList is the payload's last list of quantities that has an element.
	quantityList     jsonscan.Value
	quantityListName string
}

// hashCanonicalObjects returns the objectsHash that an event whose only object is a quantity has with that as a number, and without
// empty members. For any other event it returns objectsHash, since all copies must agree, and narrowed ones lack the other elements.
func (lists *listSummary) hashCanonicalObjects() uint64 {
	var element jsonscan.Value
	for _, element = range lists.quantityList.VisitChildren {
		break
	}
	if !element.IsObject() {
		return lists.objectsHash
	}
	var spelledSum, canonicalSum uint64
	for name, value := range element.VisitChildren {
		spelled := hashTexts(hashValue(value, maxValueDepth-2), name)
		spelledSum += spelled
		if amount, isAmount := parseAmount(value); isAmount && name == "quantity" && value.GetKind() == jsonscan.String {
			canonicalSum += hashTexts(hashNumber(amount), name)
		} else if !isEmptyValue(value) {
			canonicalSum += spelled
		}
	}
	hashList := func(elementSum uint64) uint64 { return hashTexts(hashTexts(elementSum, ""), lists.quantityListName) }
	if canonicalSum == spelledSum || hashList(spelledSum) != lists.objectsHash {
		return lists.objectsHash
	}
	return hashList(canonicalSum)
}

// summarizeLists takes the summary of a narrowed copy from its member objectsHashName. Nothing can verify that member,
// but as a mere input of a digest it makes no payload match one with other members or facts.
func summarizeLists(event jsonscan.Value) (lists listSummary) {
	var claim string
	var transactions jsonscan.Value
	hasObject := false
	for name, value := range event.VisitChildren {
		switch {
		case name == objectsHashName:
			claim = strings.Clone(value.GetString())
		case name == "bizTransactionList":
			transactions = value
		case name == "parentID" && value.GetString() != "", isObjectList(name) && value.HasElements():
			if hasObject = true; strings.HasSuffix(name, "uantityList") {
				lists.quantityList, lists.quantityListName = value, name
			}
		}
	}
	lists.hasTransactionKeys = !hasObject && transactions.HasElements()
	objectsText, detailsHash, hasDetailsField := strings.Cut(claim, ":")
	objectsHash, err := strconv.ParseUint(cmp.Or(objectsText, "0"), 16, 64)
	isNarrowed := claim != "" && err == nil
	if lists.objectsHash = objectsHash; !isNarrowed {
		lists.objectsHash = hashObjects(event)
	}
	switch {
	case isNarrowed && hasDetailsField:
		lists.detailsHash = detailsHash
	case !lists.hasTransactionKeys:
		lists.detailsHash = hashLinkDetails(event)
	case !isNarrowed:
		encoder := canonicalEncoder{keepsRedundancy: true}
		encoder.addValue("bizTransactionList", "", transactions, maxValueDepth)
		lists.detailsHash = fmt.Sprintf("%x", computeDigest(encoder.buffer))
	}
	isSoleTransaction := lists.hasTransactionKeys && !isNarrowed && countChildren(transactions) == 1
	if isNarrowed && !hasDetailsField {
		lists.detail = ListDetailUnknown
	} else if lists.detailsHash != "" && !isSoleTransaction {
		lists.detail = ListDetailPresent
	}
	return lists
}

func countChildren(value jsonscan.Value) (childCount int) {
	for range value.VisitChildren {
		childCount++
	}
	return childCount
}

// hashLinkDetails returns a hash of what normalization drops from the links in the object lists of event, or "" if that is nothing.
func hashLinkDetails(event jsonscan.Value) string {
	var details []string
	for name, list := range event.VisitChildren {
		// Every link has a slash or an escape.
		if !isObjectList(name) || !strings.ContainsAny(list.GetRaw(), `/\`) {
			continue
		}
		for _, element := range list.VisitChildren {
			if _, detail := splitLink(cmp.Or(element.GetString(), element.GetMember("epcClass").GetString())); detail != "" {
				details = append(details, name+detail)
			}
		}
	}
	if slices.Sort(details); len(details) == 0 {
		return ""
	}
	return fmt.Sprintf("%x", Digest{}.Extend(details...))
}

// buildIdentityMembers returns the members that a narrowed copy of the event object needs to keep its Identity.
func buildIdentityMembers(object jsonscan.Value) []member {
	if object.GetMember("eventID").GetString() != "" || object.GetMember(objectsHashName).GetString() != "" {
		return nil
	}
	lists := summarizeLists(object)
	return []member{newMember(objectsHashName, encodeString(fmt.Sprintf("%x:%s", lists.objectsHash, lists.detailsHash)))}
}

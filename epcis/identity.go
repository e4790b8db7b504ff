package epcis

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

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
	// Canonical is the Exact of the event without empty members, without the path before the GS1 key of a link, and
	// with its lists in the form of listSummary.canonical. It is zero if the event has that form.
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
	identity.ListDetail = lists.detail
	encodeEvent := func(hashes listHashes, keepsRedundancy bool) (exact, loose Digest, hasOmittedRedundancy bool) {
		encoder := canonicalEncoder{buffer: buffer, keepsRedundancy: keepsRedundancy}
		exact, loose = encoder.computeDigests(event, hashes, lists.hasTransactionKeys, facts.Holder)
		return exact, loose, encoder.hasOmittedRedundancy
	}
	// All copies of an event must have one Loose, including those that have no canonical hashes.
	sharedHashes := listHashes{lists.hashSoleQuantity(), lists.detailsHash}
	canonicalHashes := cmp.Or(lists.canonical, sharedHashes)
	var isRespelled bool
	identity.Exact, identity.Loose, isRespelled = encodeEvent(sharedHashes, false)
	if isRespelled || sharedHashes != lists.listHashes || canonicalHashes != lists.listHashes {
		if identity.Canonical = identity.Exact; canonicalHashes != sharedHashes {
			identity.Canonical, _, _ = encodeEvent(canonicalHashes, false)
		}
		identity.Exact, _, _ = encodeEvent(lists.listHashes, true)
	}
	if lists.hasTransactionKeys && lists.detailsHash != "" {
		identity.Transactions = hashTexts(0, lists.detailsHash) | 1
	}
	return identity
}

// ComputeIdentityWithID returns the Identity of an event that has these facts, eventID, which is not empty, and at most one possessing party.
func (facts *Facts) ComputeIdentityWithID(eventID string) Identity {
	return computeIdentity(jsonscan.Value{}, eventID, facts, nil)
}

// computeDigests encodes an event that has no eventID.
func (e *canonicalEncoder) computeDigests(event jsonscan.Value, lists listHashes, hasTransactionKeys bool, holder string) (exact, loose Digest) {
	e.buffer = binary.BigEndian.AppendUint64(e.buffer, lists.objectsHash)
	e.addMembers(event, func(name string, value jsonscan.Value) bool {
		return isIdentifyingMember(name, value) && (name != "bizTransactionList" || !hasTransactionKeys)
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

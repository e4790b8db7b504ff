package rules

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// MaxFactCount is the number of facts of each kind that a row keeps: those with the latest event times.
// An answer that may depend on others comes from the key's history.
const MaxFactCount = 32

// factKind says what a fact states.
type factKind uint8

const (
	// HandOver has the holder as its value, which is empty if that is unknown.
	HandOver factKind = iota
	// Withdrawal remembers an error declaration, for deliveries of its event that follow it.
	// Its value is the parent that the event names, if any.
	Withdrawal
	// A child's fact has the parent's key as its value. A parent's, that it was emptied, has none.
	aggregated
	disaggregated
	aggregationEmptied
	associated
	disassociated
	associationEmptied
	// firstParentEvent has the address of the event that set state.MayBeParent.
	firstParentEvent
	// keyErasure has the address of the latest erasure of the whole key, and the log time of the last event before it. Only a history gives it.
	keyErasure
	// repeatedLink has the order and identity of a later delivery of a link's event. Only mergeFacts gives it, so a row has it only from link events.
	repeatedLink
	// erasedEvent has the maximum order of an erased event, which may have ended a link. A row keeps only the latest.
	erasedEvent
	// lastRepeatedPacking has the address of the latest delivery of a packing that the row had already.
	lastRepeatedPacking
	// EvictedHolders has the distinct results of ComputeHolderBucket for the evicted hand-overs.
	EvictedHolders
	// withdrawnEvent remembers that an event was delivered which a withdrawal matches exactly.
	withdrawnEvent
	// These pack or unpack some of a class. The value is the parent's key.
	quantityAggregated
	quantityDisaggregated
	quantityAssociated
	quantityDisassociated
	// aliasSpelling has the payload of an alias, which only ListAliases checks.
	aliasSpelling
	// withdrawnLinkChange has the order of a fact with changesLink that a declaration has withdrawn, and that fact as its value.
	withdrawnLinkChange
	// inheritedRelease has the type of a holdtype.InheritedRelease.
	inheritedRelease
	factKindCount

	// evictedFlag marks a fact that replaces the evicted ones of a kind. It has the order of the
	// latest of them, and the maximum of their getStatedTime as its value.
	evictedFlag factKind = 0x80
	// uncertainEndFlag marks an unpacking or emptying that may be withdrawn. Only applyLooseMatches gives it.
	uncertainEndFlag factKind = 0x40
)

// relation has the kinds of fact that start and end one type of link between a child and a parent.
type relation struct{ added, deleted, emptied, quantityAdded, quantityDeleted factKind }

var (
	aggregation = relation{aggregated, disaggregated, aggregationEmptied, quantityAggregated, quantityDisaggregated}
	association = relation{associated, disassociated, associationEmptied, quantityAssociated, quantityDisassociated}
	relations   = [...]relation{aggregation, association}
)

// eventOrder sorts events by event time, log time and address. Times are in Unix microseconds.
type eventOrder struct {
	Time int64
	// logTime orders events of different shards. Within a shard it agrees with address.
	logTime int64
	// address is position * entry.MaxEvents + index.
	address uint64
}

var (
	minOrder = eventOrder{Time: math.MinInt64}
	maxOrder = eventOrder{Time: math.MaxInt64}
)

func compareOrders(a, b eventOrder) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.logTime, b.logTime), cmp.Compare(a.address, b.address))
}

func (o eventOrder) GetPosition() uint64 { return o.address / entry.MaxEvents }

func (o eventOrder) isBefore(other eventOrder) bool { return compareOrders(o, other) < 0 }

// fact is one thing that an event states about its key:
//
//	kind:u8 value_size:u16 identity_size:u8 quantity_size:u8 stated_time:i64 address:u64 log_time:i64 identity quantity value
type fact []byte

const factHeaderSize = 29

func (f fact) GetKind() factKind      { return factKind(f[0]) }
func (f fact) getQuantityOffset() int { return factHeaderSize + int(f[3]) }
func (f fact) getValueOffset() int    { return f.getQuantityOffset() + int(f[4]) }
func (f fact) getSize() int           { return f.getValueOffset() + int(binary.BigEndian.Uint16(f[1:])) }
func (f fact) GetOrder() eventOrder {
	logTime := int64(binary.BigEndian.Uint64(f[21:]))
	return eventOrder{min(f.getStatedTime(), logTime), logTime, binary.BigEndian.Uint64(f[13:])}
}
func (f fact) getStatedTime() int64  { return int64(binary.BigEndian.Uint64(f[5:])) }
func (f fact) getIdentity() identity { return decodeIdentity(f[factHeaderSize:f.getQuantityOffset()]) }
func (f fact) getQuantity() epcis.Quantity {
	return decodeQuantity(f[f.getQuantityOffset():f.getValueOffset()])
}
func (f fact) GetValue() []byte { return f[f.getValueOffset():] }
func (f fact) StartsLink() bool { return f.GetKind().startsLink() }

// getDigest returns the Exact of the fact's identity.
func (f fact) getDigest() (exact epcis.Digest) {
	if f.hasIdentity() {
		exact = epcis.Digest(f[factHeaderSize:])
	}
	return exact
}

func (f fact) hasIdentity() bool { return int(f[3]) >= minIdentitySize }

// getStatement returns the statement of the fact's event, without claims.
func (f fact) getStatement() *statement {
	return &statement{order: f.GetOrder(), statedTime: f.getStatedTime(), identity: f.getIdentity()}
}

func (k factKind) startsLink() bool   { return k == aggregated || k == associated }
func (k factKind) addsQuantity() bool { return k == quantityAggregated || k == quantityAssociated }
func (k factKind) hasQuantity() bool  { return quantityAggregated <= k && k <= quantityDisassociated }
func (k factKind) isPacking() bool    { return k.startsLink() || k.addsQuantity() }
func (k factKind) isEmptying() bool   { return k == aggregationEmptied || k == associationEmptied }

// changesLink reports a packing, an unpacking or an emptying.
func (k factKind) changesLink() bool {
	return aggregated <= k && k <= associationEmptied || k.hasQuantity() || k == repeatedLink
}

func (s *statement) appendFact(buffer []byte, kind factKind, value string) []byte {
	start := len(buffer)
	buffer = append(binary.BigEndian.AppendUint16(append(buffer, byte(kind)), uint16(len(value))), 0, 0)
	for _, field := range [...]uint64{uint64(s.statedTime), s.order.address, uint64(s.order.logTime)} {
		buffer = binary.BigEndian.AppendUint64(buffer, field)
	}
	buffer = s.identity.appendEncoding(buffer)
	quantityStart := len(buffer)
	if kind.hasQuantity() {
		buffer = appendQuantity(buffer, s.quantity)
	}
	buffer[start+3], buffer[start+4] = byte(quantityStart-start-factHeaderSize), byte(len(buffer)-quantityStart)
	return append(buffer, value...)
}

// appendAddressFact appends a fact that has no event time, and so belongs at the end of a list.
func appendAddressFact(buffer []byte, kind factKind, logTime int64, address uint64) []byte {
	return (&statement{order: eventOrder{logTime: logTime, address: address}, statedTime: math.MinInt64}).appendFact(buffer, kind, "")
}

// FactList is a concatenation of facts, the latest first.
type FactList []byte

// VisitFacts yields the facts, the latest first.
func (l FactList) VisitFacts(yield func(fact) bool) {
	for len(l) != 0 {
		size := fact(l).getSize()
		if !yield(fact(l[:size])) {
			return
		}
		l = l[size:]
	}
}

// ListFacts yields the facts of one kind, the latest first.
func (l FactList) ListFacts(kind factKind) iter.Seq[fact] {
	return func(yield func(fact) bool) {
		l.VisitFacts(func(f fact) bool { return f.GetKind() != kind || yield(f) })
	}
}

// omitKind returns a copy without the facts of kind.
func (l FactList) omitKind(kind factKind) (remaining FactList) {
	for f := range l.VisitFacts {
		if f.GetKind() != kind {
			remaining = append(remaining, f...)
		}
	}
	return remaining
}

// HasParent reports whether the list has a packing, also by quantity or withdrawn.
func (l FactList) HasParent() bool {
	for f := range l.VisitFacts {
		if f.unwrapWithdrawn().GetKind().isPacking() {
			return true
		}
	}
	return false
}

// ListParents includes those of withdrawn packings, which a read at an earlier position needs.
func (l FactList) ListParents() (parents []string) {
	for f := range l.VisitFacts {
		if f.StartsLink() || f.GetKind() == Withdrawal && len(f.GetValue()) != 0 {
			parents = append(parents, string(f.GetValue()))
		}
	}
	return parents
}

// GetEvictedKinds returns a bit for each kind of which facts were evicted.
func (l FactList) GetEvictedKinds() (mask uint) {
	for f := range l.VisitFacts {
		if f.GetKind()&evictedFlag != 0 {
			mask |= 1 << (f.GetKind() &^ evictedFlag)
		}
	}
	return mask
}

func (l FactList) hasEvictedKind(kind factKind) bool { return l.GetEvictedKinds()&(1<<kind) != 0 }

// findEvictionOrder returns the order after which the list has exactly the key's valid facts of kind,
// or minOrder if it has them all. Up to it, some were evicted, or may repeat an evicted or withdrawn event.
func (l FactList) findEvictionOrder(kind factKind) eventOrder {
	order, maxStatedTime := minOrder, int64(math.MinInt64)
	for f := range l.VisitFacts {
		if f.GetKind() == kind|evictedFlag && order == minOrder {
			order = f.GetOrder()
		}
		if f.GetKind().mayHideMatchOf(kind) {
			maxStatedTime = max(maxStatedTime, f.getMaxStatedTime())
		}
	}
	for f := range l.ListFacts(kind) {
		if f.hasIdentity() && f.getStatedTime() <= maxStatedTime && order.isBefore(f.GetOrder()) {
			return f.GetOrder()
		}
	}
	return order
}

// mayHideMatchOf reports whether a fact of kind k replaces evicted ones that can repeat or withdraw a fact of kind.
func (k factKind) mayHideMatchOf(kind factKind) bool {
	return k == kind|evictedFlag || k == Withdrawal|evictedFlag || k == withdrawnEvent|evictedFlag
}

// findMaxEvictedTimes returns, for each kind, the stated time up to which its facts may have an evicted match.
func (l FactList) findMaxEvictedTimes() (times [factKindCount]int64) {
	for kind := range times {
		times[kind] = math.MinInt64
	}
	for f := range l.VisitFacts {
		for kind := factKind(0); f.GetKind()&evictedFlag != 0 && kind < factKindCount; kind++ {
			if f.GetKind().mayHideMatchOf(kind) {
				times[kind] = max(times[kind], f.getMaxStatedTime())
			}
		}
	}
	return times
}

// getMaxStatedTime covers the facts that f replaces, or else f.
func (f fact) getMaxStatedTime() int64 {
	if f.GetKind()&evictedFlag == 0 || len(f.GetValue()) != 8 {
		return f.getStatedTime()
	}
	return int64(binary.BigEndian.Uint64(f.GetValue()))
}

// factLimiter bounds a list that is built from the latest fact to the earliest.
type factLimiter struct {
	maxCount int
	counts   [factKindCount]int
	// valueOffsets locates the value of each kind's fact with evictedFlag, or is 0.
	valueOffsets [factKindCount]int
	// holderBucket is that of the evicted hand-over. One event evicts at most one.
	holderBucket []byte
}

// limitLastFact evicts the fact that ends buffer and begins at start, if it is past maxCount.
func (l *factLimiter) limitLastFact(buffer []byte, start int) []byte {
	last := fact(buffer[start:])
	kind, statedTime := last.GetKind()&^evictedFlag, last.getMaxStatedTime()
	if kind == last.GetKind() && l.counts[kind] < l.maxCount {
		l.counts[kind]++
		return buffer
	}
	if last.GetKind() == HandOver {
		l.holderBucket = ComputeHolderBucket(last.GetValue())
	}
	if offset := l.valueOffsets[kind]; offset != 0 {
		binary.BigEndian.PutUint64(buffer[offset:], uint64(max(statedTime, int64(binary.BigEndian.Uint64(buffer[offset:])))))
		return buffer[:start]
	}
	l.valueOffsets[kind] = start + factHeaderSize
	evicted := statement{order: last.GetOrder(), statedTime: last.getStatedTime()}
	return evicted.appendFact(buffer[:start], kind|evictedFlag, string(binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(statedTime))))
}

// appendMergedFacts appends the list that results from applying s to facts.
func (s *statement) appendMergedFacts(buffer []byte, facts FactList, maxFactCount int) []byte {
	if s.claimCount != 0 && !s.identity.isZero() {
		s = new(s.applyExactMatches(facts))
	}
	if s.claimCount == 0 {
		return append(buffer, facts...)
	}
	limiter := factLimiter{maxCount: maxFactCount}
	pending := s.claims[:s.claimCount]
	appendPending := func() {
		for _, claim := range pending {
			source := *s
			if claim.kind == withdrawnEvent && s.isWithdrawal() {
				source.identity.ListDetail = s.withdrawnDetail
			}
			buffer = limiter.limitLastFact(source.appendFact(buffer, claim.kind, claim.value), len(buffer))
		}
		pending = nil
	}
	var holderBuckets []byte
	for f := range facts.VisitFacts {
		if pending != nil && f.GetOrder().isBefore(s.order) {
			appendPending()
		}
		switch {
		case f.GetKind() == EvictedHolders:
			holderBuckets = f.GetValue()
		case !s.removesFact(f):
			buffer = limiter.limitLastFact(append(buffer, f...), len(buffer))
		case f.GetKind().changesLink():
			buffer = limiter.limitLastFact(appendWithdrawnLinkChange(buffer, f), len(buffer))
		}
	}
	appendPending()
	return appendEvictedHolders(buffer, holderBuckets, limiter.holderBucket)
}

// removesFact reports whether s withdraws or supersedes f.
func (s *statement) removesFact(f fact) bool {
	if s.isWithdrawal() {
		return f.getDigest() == s.identity.Exact
	}
	kind := s.claims[0].kind
	return kind == f.GetKind() && (kind == erasedEvent || kind == lastRepeatedPacking)
}

// applyExactMatches returns what a row with facts keeps of s, given the earlier deliveries and declarations of its event.
func (s *statement) applyExactMatches(facts FactList) statement {
	kept, isDelivered, isDeclared := *s, false, false
	for f := range facts.VisitFacts {
		if f.getDigest() == s.identity.Exact {
			isDeclared, isDelivered = isDeclared || f.GetKind() == Withdrawal, isDelivered || f.GetKind() != Withdrawal
			kept.withdrawnDetail = f.getIdentity().ListDetail
		}
	}
	switch {
	case s.isWithdrawal() && isDeclared:
		kept.claimCount = 0
	case s.isWithdrawal() && isDelivered:
		kept.addClaim(withdrawnEvent, "")
	case isDelivered:
		kept = statement{order: eventOrder{s.order.logTime, s.order.logTime, s.order.address}, statedTime: s.order.logTime}
		if s.claims[s.claimCount-1].kind.isPacking() {
			kept.addClaim(lastRepeatedPacking, "")
		}
	case isDeclared:
		kept.claimCount = 0
		kept.addClaim(withdrawnEvent, "")
	}
	return kept
}

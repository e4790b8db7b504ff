package custody

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
)

// MaxFactCount is the number of facts of each kind that a row keeps: those with the latest event times.
const MaxFactCount = 32

// factKind says what a fact states.
type factKind uint8

const (
	// A handOver's value is the holder.
	handOver factKind = iota
	// A withdrawal remembers an error declaration, for deliveries of its event that follow it.
	withdrawal
	// A child's fact has the parent's key as its value. A parent's, that it was emptied, has none.
	aggregated
	disaggregated
	aggregationEmptied
	associated
	disassociated
	associationEmptied
	factKindCount
)

// relation has the kinds of fact that start and end one type of link between a child and a parent.
type relation struct{ added, deleted, emptied factKind }

var (
	aggregation = relation{aggregated, disaggregated, aggregationEmptied}
	association = relation{associated, disassociated, associationEmptied}
)

// eventOrder sorts events by event time, log time and address. Times are in Unix microseconds.
type eventOrder struct {
	time int64
	// logTime orders events of different shards. Within a shard it agrees with address.
	logTime int64
	// address is position * entry.MaxEvents + index.
	address uint64
}

var (
	minOrder = eventOrder{time: math.MinInt64}
	maxOrder = eventOrder{time: math.MaxInt64}
)

func compareOrders(a, b eventOrder) int {
	return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.logTime, b.logTime), cmp.Compare(a.address, b.address))
}

func (o eventOrder) isBefore(other eventOrder) bool { return compareOrders(o, other) < 0 }

// fact is one thing that an event states about its key:
//
//	kind:u8 value_size:u16 event_time:i64 address:u64 fingerprint:u64 log_time:i64 value
type fact []byte

const factHeaderSize = 35

func (f fact) getKind() factKind { return factKind(f[0]) }
func (f fact) getSize() int      { return factHeaderSize + int(binary.BigEndian.Uint16(f[1:])) }
func (f fact) getOrder() eventOrder {
	return eventOrder{int64(binary.BigEndian.Uint64(f[3:])), int64(binary.BigEndian.Uint64(f[27:])), binary.BigEndian.Uint64(f[11:])}
}
func (f fact) getFingerprint() uint64 { return binary.BigEndian.Uint64(f[19:]) }
func (f fact) getValue() []byte       { return f[factHeaderSize:] }
func (f fact) startsLink() bool       { return f.getKind() == aggregated || f.getKind() == associated }

func (s *statement) appendFact(buffer []byte, kind factKind, value string) []byte {
	buffer = binary.BigEndian.AppendUint16(append(buffer, byte(kind)), uint16(len(value)))
	for _, field := range [...]uint64{uint64(s.order.time), s.order.address, s.fingerprint} {
		buffer = binary.BigEndian.AppendUint64(buffer, field)
	}
	return append(binary.BigEndian.AppendUint64(buffer, uint64(s.order.logTime)), value...)
}

// factList is a concatenation of facts, the latest first.
type factList []byte

func (l factList) visitFacts(yield func(fact) bool) {
	for len(l) != 0 {
		size := fact(l).getSize()
		if !yield(fact(l[:size])) {
			return
		}
		l = l[size:]
	}
}

// listFacts yields the facts of one kind, the latest first.
func (l factList) listFacts(kind factKind) iter.Seq[fact] {
	return func(yield func(fact) bool) {
		l.visitFacts(func(f fact) bool { return f.getKind() != kind || yield(f) })
	}
}

func (l factList) hasParent() bool {
	for f := range l.visitFacts {
		if f.startsLink() {
			return true
		}
	}
	return false
}

// findEvictionOrder returns the order before which facts of kind may have been evicted, or minOrder.
func (l factList) findEvictionOrder(kind factKind) eventOrder {
	count := 0
	for f := range l.listFacts(kind) {
		if count++; count == MaxFactCount {
			return f.getOrder()
		}
	}
	return minOrder
}

// appendMergedFacts appends the list that results from applying s to facts.
func (s *statement) appendMergedFacts(buffer []byte, facts factList) []byte {
	if s.claimCount == 0 || s.isRedundant(facts) {
		return append(buffer, facts...)
	}
	var counts [factKindCount]int
	admitKind := func(kind factKind) bool {
		counts[kind]++
		return counts[kind] <= MaxFactCount
	}
	pending := s.claims[:s.claimCount]
	appendPending := func() {
		for _, claim := range pending {
			if admitKind(claim.kind) {
				buffer = s.appendFact(buffer, claim.kind, claim.value)
			}
		}
		pending = nil
	}
	for f := range facts.visitFacts {
		if pending != nil && f.getOrder().isBefore(s.order) {
			appendPending()
		}
		if (!s.isWithdrawal() || f.getFingerprint() != s.fingerprint) && admitKind(f.getKind()) {
			buffer = append(buffer, f...)
		}
	}
	appendPending()
	return buffer
}

// isRedundant reports whether facts has an earlier delivery of s, or its withdrawal.
func (s *statement) isRedundant(facts factList) bool {
	if s.fingerprint == 0 {
		return false
	}
	for f := range facts.visitFacts {
		if f.getFingerprint() == s.fingerprint && (!s.isWithdrawal() || f.getKind() == withdrawal) {
			return true
		}
	}
	return false
}

package rules

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/ridgeway-exchange/chainlog/epcis"
)

// logPrefix selects the entries up to one of them. Log times order the entries of several shards.
type logPrefix struct {
	logTime  int64
	position uint64
}

var (
	emptyPrefix = logPrefix{logTime: math.MinInt64}
	// unboundedPrefix follows the whole log.
	unboundedPrefix = logPrefix{logTime: math.MaxInt64}
)

func comparePrefixes(a, b logPrefix) int {
	return cmp.Or(cmp.Compare(a.logTime, b.logTime), cmp.Compare(a.position, b.position))
}

func (p logPrefix) isBefore(other logPrefix) bool { return comparePrefixes(p, other) < 0 }

// getFirstPrefix returns the shortest prefix that has the fact's event.
func (f fact) getFirstPrefix() logPrefix {
	order := f.GetOrder()
	return logPrefix{order.logTime, order.GetPosition()}
}

// prefixRange has the prefixes from start up to, but without, end.
type prefixRange struct{ start, end logPrefix }

func (r prefixRange) containsRange(other prefixRange) bool {
	return !other.start.isBefore(r.start) && !r.end.isBefore(other.end)
}

// appendWithdrawnLinkChange appends what a state keeps of f, which a declaration withdraws, for the prefixes before that declaration.
func appendWithdrawnLinkChange(buffer []byte, f fact) []byte {
	return (&statement{order: f.GetOrder(), statedTime: f.getStatedTime()}).appendFact(buffer, withdrawnLinkChange, string(f))
}

// unwrapWithdrawn returns the fact in a withdrawnLinkChange, and any other fact unchanged.
func (f fact) unwrapWithdrawn() fact {
	if f.GetKind() == withdrawnLinkChange {
		return fact(f.GetValue())
	}
	return f
}

// isInEveryPrefix reports whether facts of kind k describe erasures, which apply to every prefix, or what a row lacks.
func (k factKind) isInEveryPrefix() bool {
	return k == firstParentEvent || k == keyErasure || k == lastRepeatedPacking || k&evictedFlag != 0
}

// selectPrefix returns the state with the facts that s had at prefix, given all erasures so far.
func (s *State) selectPrefix(prefix logPrefix) *State {
	selected, hasWithdrawn, isDeclared := &State{shardFacts: s.shardFacts}, false, map[epcis.Digest]bool{}
	for f := range s.Facts.ListFacts(Withdrawal) {
		isDeclared[f.getDigest()] = isDeclared[f.getDigest()] || !prefix.isBefore(f.getFirstPrefix())
	}
	for f := range s.Facts.VisitFacts {
		kind := f.GetKind()
		if kind.isInEveryPrefix() || !prefix.isBefore(f.getFirstPrefix()) && (kind != withdrawnEvent || isDeclared[f.getDigest()]) {
			selected.Facts, hasWithdrawn = append(selected.Facts, f.unwrapWithdrawn()...), hasWithdrawn || kind == withdrawnLinkChange
		}
	}
	if hasWithdrawn {
		selected.Facts = mergeFacts(selected.Facts, nil)
	}
	return selected
}

// selectFacts returns the state with the facts for which isSelected is true, and with those that any evaluation of links needs.
func (s *State) selectFacts(isSelected func(unwrapped fact) bool) *State {
	selected := &State{shardFacts: s.shardFacts}
	for f := range s.Facts.VisitFacts {
		if kind := f.GetKind(); kind.isInEveryPrefix() || kind == Withdrawal || kind == withdrawnEvent || isSelected(f.unwrapWithdrawn()) {
			selected.Facts = append(selected.Facts, f...)
		}
	}
	return selected
}

// linkHistory says at which prefixes a key was a current parent of a child. It runs Resolver.listCurrentParents on the
// facts of a prefix, so the rules on repeats, declarations, quantities and erasures exist once.
type linkHistory struct {
	childKey, parentKey string
	child, parent       *State
	// changes has the prefixes at which either state gained a fact, in ascending order.
	changes []linkChange
	// isLinked caches the results of isLinkedAt.
	isLinked map[logPrefix]bool
	// incompleteKeys is Resolver.IncompleteKeys of those calls.
	incompleteKeys []string
}

type linkChange struct {
	prefix logPrefix
	// mayStartLink is false for a fact that can only end the link, such as a packing into another parent.
	mayStartLink bool
}

func newLinkHistory(rows rowSource, childKey, parentKey string) *linkHistory {
	namesParent := func(f fact) bool { return bytes.Equal(f.GetValue(), []byte(parentKey)) }
	h := &linkHistory{childKey: childKey, parentKey: parentKey, isLinked: map[logPrefix]bool{}}
	h.child = rows.GetState(childKey).selectFacts(func(f fact) bool {
		kind := f.GetKind()
		return kind.startsLink() || kind == repeatedLink || kind.changesLink() && !kind.isEmptying() && namesParent(f)
	})
	h.parent = rows.GetState(parentKey).selectFacts(func(f fact) bool { return f.GetKind().isEmptying() })
	for _, state := range [...]*State{h.child, h.parent} {
		isDeclaredTime := state.Facts.listDeclaredTimes()
		for f := range state.Facts.VisitFacts {
			if f = f.unwrapWithdrawn(); !f.GetKind().isInEveryPrefix() {
				h.changes = append(h.changes, linkChange{f.getFirstPrefix(), !f.StartsLink() || namesParent(f) || isDeclaredTime[f.getStatedTime()]})
			}
		}
	}
	slices.SortFunc(h.changes, func(a, b linkChange) int { return comparePrefixes(a.prefix, b.prefix) })
	return h
}

// listDeclaredTimes returns the stated times of the declarations. An event with another time matches none of them, not even loosely.
func (l FactList) listDeclaredTimes() (isDeclared map[int64]bool) {
	for f := range l.ListFacts(Withdrawal) {
		if isDeclared == nil {
			isDeclared = map[int64]bool{}
		}
		isDeclared[f.getStatedTime()] = true
	}
	return isDeclared
}

// stateMap is a rowSource. The empty key has the state of every key that the map lacks.
type stateMap map[string]*State

func (m stateMap) GetState(key string) *State { return cmp.Or(m[key], m[""]) }

func (h *linkHistory) isLinkedAt(prefix logPrefix) bool {
	isLinked, isCached := h.isLinked[prefix]
	if isCached {
		return isLinked
	}
	rows := stateMap{"": {}, h.childKey: h.child.selectPrefix(prefix), h.parentKey: h.parent.selectPrefix(prefix)}
	r := &Resolver{Rows: rows, followsQuantities: true}
	parentKeys := r.listCurrentParents(h.childKey, false)
	for _, key := range r.IncompleteKeys {
		if (key == h.childKey || key == h.parentKey) && !slices.Contains(h.incompleteKeys, key) {
			h.incompleteKeys = append(h.incompleteKeys, key)
		}
	}
	h.isLinked[prefix] = slices.Contains(parentKeys, h.parentKey)
	return h.isLinked[prefix]
}

// listLinkedRanges returns the parts of bounds in which the link existed. With stopsAtFirst, it returns at most one range, whose end may be too late.
func (h *linkHistory) listLinkedRanges(bounds prefixRange, stopsAtFirst bool) (ranges []prefixRange) {
	firstIndex := sort.Search(len(h.changes), func(index int) bool { return bounds.start.isBefore(h.changes[index].prefix) })
	isLinked := false
	for _, change := range slices.Concat([]linkChange{{bounds.start, true}}, h.changes[firstIndex:]) {
		if !change.prefix.isBefore(bounds.end) || isLinked && stopsAtFirst {
			break
		}
		if !isLinked && !change.mayStartLink || isLinked == h.isLinkedAt(change.prefix) {
			continue
		}
		if isLinked = !isLinked; isLinked {
			ranges = append(ranges, prefixRange{change.prefix, bounds.end})
		} else {
			ranges[len(ranges)-1].end = change.prefix
		}
	}
	return ranges
}

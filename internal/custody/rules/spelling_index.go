package rules

import (
	"cmp"

	"github.com/ridgeway-exchange/chainlog/epcis"
)

// spellingIndex gives all spellings of an event one Identity.Loose and one Identity.Transactions. Those two cover the spelling of its
// lists, since the copies that an earlier release narrowed have no hash of their canonical form.
type spellingIndex struct {
	looseDigests disjointSets[epcis.Digest]
	transactions disjointSets[uint64]
}

// disjointSets maps an element to another of its set. The one without an entry represents the set.
type disjointSets[Element comparable] map[Element]Element

func (s disjointSets[Element]) findRepresentative(element Element) Element {
	for parent, hasParent := s[element]; hasParent; parent, hasParent = s[element] {
		element = parent
	}
	return element
}

func (s disjointSets[Element]) joinSets(kept, added Element) {
	if kept, added = s.findRepresentative(kept), s.findRepresentative(added); kept != added {
		s[added] = kept
	}
}

func indexSpellings(facts FactList) spellingIndex {
	index, firstSpellings := spellingIndex{disjointSets[epcis.Digest]{}, disjointSets[uint64]{}}, map[epcis.Digest]identity{}
	for f := range facts.VisitFacts {
		if event := f.getIdentity(); event.hasCanonical() {
			firstSpellings[event.Canonical] = cmp.Or(firstSpellings[event.Canonical], event)
		}
	}
	for f := range facts.VisitFacts {
		event := f.getIdentity()
		if first, isRespelled := firstSpellings[event.getCanonical()]; isRespelled {
			if index.looseDigests.joinSets(first.Loose, event.Loose); first.Transactions != 0 && event.Transactions != 0 {
				index.transactions.joinSets(first.Transactions, event.Transactions)
			}
		}
	}
	return index
}

func (s spellingIndex) getIdentity(f fact) identity {
	event := f.getIdentity()
	event.Loose, event.Transactions = s.looseDigests.findRepresentative(event.Loose), s.transactions.findRepresentative(event.Transactions)
	return event
}

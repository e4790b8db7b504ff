// Package termtree lists keys under terms, in ascending order, in trees that are copied on write.
package termtree

import (
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/tidwall/btree"
)

// Posting lists Key under Term, with a Value for the caller.
type Posting struct {
	Term, Key string
	Value     int64
}

// owner has the postings that one row has added.
type owner[Data any] struct {
	key      string
	postings []Posting
	data     Data
}

// Tree has the postings of each owner, and a value of Data. Two owners must not have postings with equal Term and Key.
// Reads and Clone may be concurrent with each other, but not with a change.
type Tree[Data any] struct {
	// cloneMutex orders the calls of Clone, which writes to the trees' headers.
	cloneMutex sync.Mutex
	owners     *btree.BTreeG[*owner[Data]]
	postings   *btree.BTreeG[*Posting]
}

// New returns an empty Tree.
func New[Data any]() *Tree[Data] {
	options := btree.Options{NoLocks: true}
	return &Tree[Data]{
		owners:   btree.NewBTreeGOptions(func(a, b *owner[Data]) bool { return a.key < b.key }, options),
		postings: btree.NewBTreeGOptions(func(a, b *Posting) bool { return comparePostings(a, b) < 0 }, options),
	}
}

func comparePostings(a, b *Posting) int {
	if order := strings.Compare(a.Term, b.Term); order != 0 {
		return order
	}
	return strings.Compare(a.Key, b.Key)
}

// Clone returns an independent copy in constant time.
func (t *Tree[Data]) Clone() *Tree[Data] {
	t.cloneMutex.Lock()
	defer t.cloneMutex.Unlock()
	return &Tree[Data]{owners: t.owners.Copy(), postings: t.postings.Copy()}
}

// GetOwner returns the arguments of the last SetOwner for key. The caller must not modify postings.
func (t *Tree[Data]) GetOwner(key string) (postings []Posting, data Data, found bool) {
	if current, found := t.owners.Get(&owner[Data]{key: key}); found {
		return current.postings, current.data, true
	}
	return nil, data, false
}

// SetOwner replaces the postings and the data of key, and returns the postings that it has removed. It sorts and keeps postings.
func (t *Tree[Data]) SetOwner(key string, postings []Posting, data Data) (removed []Posting) {
	compareValues := func(a, b Posting) int { return comparePostings(&a, &b) }
	slices.SortFunc(postings, compareValues)
	postings = slices.CompactFunc(postings, func(a, b Posting) bool { return compareValues(a, b) == 0 })
	var previous []Posting
	if replaced, found := t.owners.Set(&owner[Data]{key, postings, data}); found {
		previous = replaced.postings
	}
	for _, posting := range previous {
		if _, isKept := slices.BinarySearchFunc(postings, posting, compareValues); !isKept {
			t.postings.Delete(&posting)
			removed = append(removed, posting)
		}
	}
	for _, posting := range postings {
		// The tree has its own copy, since a pointer into postings would keep the removed ones in memory.
		if index, isListed := slices.BinarySearchFunc(previous, posting, compareValues); !isListed || previous[index] != posting {
			t.postings.Set(new(posting))
		}
	}
	return removed
}

// DeleteOwner removes key, and returns its postings.
func (t *Tree[Data]) DeleteOwner(key string) []Posting {
	deleted, found := t.owners.Delete(&owner[Data]{key: key})
	if !found {
		return nil
	}
	for index := range deleted.postings {
		t.postings.Delete(&deleted.postings[index])
	}
	return deleted.postings
}

// ListPostings yields the postings of term whose keys follow afterKey.
func (t *Tree[Data]) ListPostings(term, afterKey string) iter.Seq[Posting] {
	return func(yield func(Posting) bool) {
		t.postings.Ascend(&Posting{Term: term, Key: afterKey}, func(posting *Posting) bool {
			return posting.Term == term && (posting.Key == afterKey || yield(*posting))
		})
	}
}

// ListKeys returns the keys under any of terms, in ascending order and without duplicates.
func (t *Tree[Data]) ListKeys(terms ...string) (keys []string) {
	for _, term := range terms {
		for posting := range t.ListPostings(term, "") {
			keys = append(keys, posting.Key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// HasTerm reports whether term lists a key.
func (t *Tree[Data]) HasTerm(term string) bool {
	for range t.ListPostings(term, "") {
		return true
	}
	return false
}

// VisitPostings yields all postings, by term and then by key.
func (t *Tree[Data]) VisitPostings(yield func(Posting) bool) {
	t.postings.Scan(func(posting *Posting) bool { return yield(*posting) })
}

// GetOwnerCount returns the number of owners.
func (t *Tree[Data]) GetOwnerCount() int { return t.owners.Len() }

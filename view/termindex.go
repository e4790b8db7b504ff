package view

import (
	"iter"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// TermIndex maps terms to sets of rows. Embed it in an [Index] whose OnChange
// calls AddKey and RemoveKey, and query it with [Reader.FindRows]. The zero value is empty.
type TermIndex struct {
	sets map[string]*keySet
}

// AddKey lists the row of a Change's KeyHash under term. It keeps no reference to term.
func (i *TermIndex) AddKey(term []byte, keyHash entry.KeyHash) {
	set := i.sets[string(term)]
	if set == nil {
		if i.sets == nil {
			i.sets = map[string]*keySet{}
		}
		set = &keySet{}
		i.sets[string(term)] = set
	}
	set.addKey(keyHash)
}

// RemoveKey undoes AddKey. A term without rows is dropped.
func (i *TermIndex) RemoveKey(term []byte, keyHash entry.KeyHash) {
	if set := i.sets[string(term)]; set != nil {
		if set.removeKey(keyHash); set.count == 0 {
			delete(i.sets, string(term))
		}
	}
}

// ListKeyHashes yields the key hashes under term, in no particular order.
func (i *TermIndex) ListKeyHashes(term string) iter.Seq[entry.KeyHash] {
	return func(yield func(entry.KeyHash) bool) {
		set := i.sets[term]
		if set == nil {
			return
		}
		for _, keyHash := range set.slots {
			if keyHash != (entry.KeyHash{}) && !yield(keyHash) {
				return
			}
		}
	}
}

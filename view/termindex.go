package view

import (
	"iter"
	"maps"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// TermIndex maps terms to sets of rows. Embed it in an [Index] whose OnChange
// calls AddKey and RemoveKey, and query it with [Reader.FindRows]. The zero value is empty.
type TermIndex struct {
	sets map[string]*keySet
}

type keySet struct {
	keyHashes map[entry.KeyHash]struct{}
	// peakCount is the largest size of keyHashes, whose memory a Go map never releases.
	peakCount int
}

// AddKey lists the row of keyHash under term. It keeps no reference to term.
func (i *TermIndex) AddKey(term []byte, keyHash entry.KeyHash) {
	set := i.sets[string(term)]
	if set == nil {
		if i.sets == nil {
			i.sets = map[string]*keySet{}
		}
		set = &keySet{keyHashes: map[entry.KeyHash]struct{}{}}
		i.sets[string(term)] = set
	}
	set.keyHashes[keyHash] = struct{}{}
	set.peakCount = max(set.peakCount, len(set.keyHashes))
}

// RemoveKey undoes AddKey. A term without rows is dropped.
func (i *TermIndex) RemoveKey(term []byte, keyHash entry.KeyHash) {
	set := i.sets[string(term)]
	if set == nil {
		return
	}
	delete(set.keyHashes, keyHash)
	switch count := len(set.keyHashes); {
	case count == 0:
		delete(i.sets, string(term))
	case count+8 < set.peakCount*2/3:
		smaller := make(map[entry.KeyHash]struct{}, count)
		maps.Copy(smaller, set.keyHashes)
		set.keyHashes, set.peakCount = smaller, count
	}
}

// ListKeyHashes yields the key hashes under term, in no particular order.
func (i *TermIndex) ListKeyHashes(term string) iter.Seq[entry.KeyHash] {
	var keyHashes map[entry.KeyHash]struct{}
	if set := i.sets[term]; set != nil {
		keyHashes = set.keyHashes
	}
	return maps.Keys(keyHashes)
}

package custody

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/view"
)

// The prefixes of the index's kinds of term.
const (
	holderPrefix = "h"
	// The term of a parent is the result of formatParentTerm.
	parentPrefix = "c"
	// A former holder can be the holder once the row is merged with another shard's or spelling's.
	formerHolderPrefix = "f"
	// An alias is a row whose key is not normalized. Its term is formatAliasTerm of the normalized key.
	aliasPrefix = "a"
	// The term of an evicted hand-over is the result of computeHolderBucket.
	evictedHolderPrefix = "b"
	// anyHolderTerm lists the rows whose evicted links may give them or their children to any party.
	anyHolderTerm = "e"
	// withdrawalTerm lists the rows with an error declaration, which does not keep the withdrawn holder.
	withdrawalTerm = "w"
)

// index lists each row under its own holder and under its past and present parents. A parent is
// also under its earlier holders, who may still hold what was unpacked from it.
type index struct {
	view.TermIndex
	oldTerms, newTerms termList
	aliasCount         int
	// keylessHoldCount is the number of rows that have an open hold and no key, which no term lists as aliases.
	keylessHoldCount int
	// history is nil until a query needs it.
	history atomic.Pointer[historyIndex]
	joins   joinMemberships
	cache   historyCache
	undo    undoLog

	// scanMutex guards scans, which concurrent readers change.
	scanMutex sync.Mutex
	scans     []*holdingsScan
	// keyRestoredAt maps each row that got an event after all its earlier ones were erased to a position at or after that event.
	keyRestoredAt map[entry.KeyHash]uint64
}

func (i *index) addScan(scan *holdingsScan) {
	i.scanMutex.Lock()
	defer i.scanMutex.Unlock()
	i.scans = append(i.scans, scan)
}

func (i *index) removeScan(scan *holdingsScan) {
	i.scanMutex.Lock()
	defer i.scanMutex.Unlock()
	i.scans = slices.DeleteFunc(i.scans, func(other *holdingsScan) bool { return other == scan })
}

// notifyScans reports a change of key. isRemoval means that some of its events have left memory.
func (i *index) notifyScans(key []byte, isRemoval bool) {
	i.scanMutex.Lock()
	defer i.scanMutex.Unlock()
	for _, scan := range i.scans {
		scan.changedKeys = append(scan.changedKeys, string(key))
		if isRemoval && scan.history != nil {
			scan.removedKeys = append(scan.removedKeys, string(key))
		}
	}
}

// notifyUnlinked reports a key whose links may be in neither index until the next refresh, although a row in memory depends on them.
func (i *index) notifyUnlinked(key string) {
	i.scanMutex.Lock()
	defer i.scanMutex.Unlock()
	for _, scan := range i.scans {
		scan.unlinkedKeys = append(scan.unlinkedKeys, key)
	}
}

// hasRelatives reports whether key is an alias, or has a child or an alias.
func (i *index) hasRelatives(key string) bool {
	return key != epcis.NormalizeIdentifier(key) || len(i.appendListed(i.appendListed(nil, nil, formatAliasTerm(key)), i.history.Load(), formatParentTerm(key))) != 0
}

// termList holds the terms of one state. Those of parents are not hashed yet, since few of them change.
type termList struct {
	terms  [][]byte
	buffer []byte
}

func (l *termList) addTerm(prefix string, value []byte) {
	if start := len(l.buffer); len(value) != 0 {
		l.buffer = append(append(l.buffer, prefix...), value...)
		l.terms = append(l.terms, l.buffer[start:])
	}
}

// hasTerm searches from just before expectedIndex, since an event shifts a row's terms by about one.
func (l *termList) hasTerm(term []byte, expectedIndex int) bool {
	start := min(max(expectedIndex-1, 0), len(l.terms))
	isEqual := func(other []byte) bool { return bytes.Equal(term, other) }
	return slices.ContainsFunc(l.terms[start:], isEqual) || slices.ContainsFunc(l.terms[:start], isEqual)
}

func (l *termList) loadTerms(row *rules.State) {
	l.terms, l.buffer = l.terms[:0], l.buffer[:0]
	needsHolder, hasEvicted := true, row.Facts.GetEvictedKinds() != 0
	hasWithdrawal := false
	for f := range row.Facts.VisitFacts {
		hasWithdrawal = hasWithdrawal || f.GetKind() == rules.Withdrawal
		switch {
		// A read at an earlier position needs the children whose packing was withdrawn since.
		case f.StartsLink(), f.GetKind() == rules.Withdrawal:
			l.addTerm(parentPrefix, f.GetValue())
		case f.GetKind() == rules.HandOver && needsHolder:
			l.addTerm(holderPrefix, f.GetValue())
			needsHolder = row.MayBeParent || hasEvicted || row.Facts.HasLooseMatch(f)
		case f.GetKind() == rules.HandOver:
			l.addTerm(formerHolderPrefix, f.GetValue())
		case f.GetKind() == rules.EvictedHolders:
			for bucket := range f.ListHolderBuckets() {
				l.addTerm(evictedHolderPrefix, bucket)
			}
		}
	}
	if hasWithdrawal {
		l.addTerm("", []byte(withdrawalTerm))
	}
	if hasEvicted && row.Facts.HasEvictedLink() {
		l.addTerm("", []byte(anyHolderTerm))
	}
}

// updateAlias handles a change after which a row has its key for the first time, or no longer.
func (i *index) updateAlias(change view.Change, normalizedKey string, hasKey bool) {
	switch {
	case normalizedKey == string(change.Key):
	case hasKey:
		i.AddKey([]byte(formatAliasTerm(normalizedKey)), change.KeyHash)
		i.aliasCount++
	default:
		i.RemoveKey([]byte(formatAliasTerm(normalizedKey)), change.KeyHash)
		i.aliasCount--
	}
}

// appendListed appends the key hashes under term in the index, and in history unless it is nil.
func (i *index) appendListed(keyHashes []entry.KeyHash, history *historyIndex, term string) []entry.KeyHash {
	if history != nil {
		keyHashes = slices.AppendSeq(keyHashes, history.terms.ListKeyHashes(term))
	}
	return slices.AppendSeq(keyHashes, i.ListKeyHashes(term))
}

// normalizeKey returns the normalized form of an existing row's key.
func (i *index) normalizeKey(key string) string {
	if i.aliasCount == 0 {
		return key
	}
	return epcis.NormalizeIdentifier(key)
}

func (i *index) OnChange(change view.Change) {
	i.undo.recordChange(change)
	// reduceEvent wrote the states, so they decode.
	oldState, _ := rules.DecodeState(change.OldState)
	newState, _ := rules.DecodeState(change.NewState)
	// A row whose events are all erased has no key.
	hadKey, hasKey, history := oldState.EventCount != 0, newState.EventCount != 0, i.history.Load()
	if !hadKey && len(oldState.Holds) != 0 {
		i.keylessHoldCount--
	}
	if !hasKey && len(newState.Holds) != 0 {
		i.keylessHoldCount++
	}
	// A full list can drop a fact at once that counts after a withdrawal in an expired row.
	mayDropFact := history != nil && history.shipments[change.KeyHash] != nil && newState.Facts.GetEvictedKinds() != 0
	if hadKey == hasKey && oldState.MayBeParent == newState.MayBeParent && bytes.Equal(oldState.Facts, newState.Facts) && !mayDropFact {
		return
	}
	var normalizedKey string
	if hadKey != hasKey {
		normalizedKey = epcis.NormalizeIdentifier(string(change.Key))
		i.updateAlias(change, normalizedKey, hasKey)
		if delete(i.keyRestoredAt, change.KeyHash); hasKey && len(change.OldState) != 0 {
			if i.keyRestoredAt == nil {
				i.keyRestoredAt = map[entry.KeyHash]uint64{}
			}
			i.keyRestoredAt[change.KeyHash] = newState.LastPosition
		}
	}
	i.notifyScans(change.Key, hadKey && !hasKey)
	if hadKey && !hasKey && i.hasRelatives(string(change.Key)) {
		i.notifyUnlinked(normalizedKey)
	}
	addsParent := i.updateTerms(change.KeyHash, &oldState, &newState)
	if hadKey != hasKey || addsParent {
		i.joins.recordChange(change.Key, hadKey && !hasKey, oldState.Facts)
	}
	switch {
	case history == nil:
		return
	case hadKey && !hasKey:
		history.recordRemoval(change, normalizedKey, oldState.Facts)
	case hasKey && (len(change.OldState) != 0 || change.FirstPosition <= history.checkedPosition):
		history.recordChange(change.KeyHash, addsParent || !hadKey || addsWithdrawnParent(oldState.Facts, newState.Facts))
	}
	if len(history.dirty)+len(history.concurrentChanges) > maxDirtyCount {
		i.history.Store(nil)
	}
}

func (i *index) updateTerms(keyHash entry.KeyHash, oldState, newState *rules.State) (addsParent bool) {
	i.oldTerms.loadTerms(oldState)
	i.newTerms.loadTerms(newState)
	for termIndex, term := range i.oldTerms.terms {
		if !i.newTerms.hasTerm(term, termIndex) {
			i.RemoveKey(convertTerm(term), keyHash)
		}
	}
	for termIndex, term := range i.newTerms.terms {
		if !i.oldTerms.hasTerm(term, termIndex) {
			i.AddKey(convertTerm(term), keyHash)
			addsParent = addsParent || term[0] == parentPrefix[0]
		}
	}
	return addsParent
}

// convertTerm returns the index's form of a term in a termList.
func convertTerm(term []byte) []byte {
	if term[0] == parentPrefix[0] {
		return []byte(formatParentTerm(term[len(parentPrefix):]))
	}
	return term
}

// addsWithdrawnParent reports whether newFacts link to a parent that oldFacts name only in a withdrawal, which has the same term.
func addsWithdrawnParent(oldFacts, newFacts rules.FactList) bool {
	for f := range oldFacts.ListFacts(rules.Withdrawal) {
		if newFacts.HasLinkTo(f.GetValue()) && !oldFacts.HasLinkTo(f.GetValue()) {
			return true
		}
	}
	return false
}

// OnErase implements view.ErasureObserver.
func (i *index) OnErase(keyHash entry.KeyHash) {
	i.cache.recordErasure(keyHash)
	i.undo.recordErasure(keyHash)
	i.joins.recordErasure(keyHash)
	if history := i.history.Load(); history != nil {
		if key := history.recordErasure(keyHash); key != "" {
			i.notifyScans([]byte(key), true)
			i.notifyUnlinked(key)
		}
	}
}

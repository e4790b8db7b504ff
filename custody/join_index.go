package custody

import (
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/view"
)

// maxJoinCount bounds the joinIndexes of one shard.
const maxJoinCount = 64

// joinIndex has, for several shards of one view, the expired rows of the needed keys: those with a row in any of the
// shards, and their ancestors. It is exact for each needed key that is neither in uncheckedKeys nor being checked.
// The shards' changes only mark keys; refreshKeys reads histories. It is part of no snapshot or digest.
//
// The lock order is refreshLock, the frozen shards, joinListMutex, mutex.
type joinIndex struct {
	view *view.View
	// members is in ascending order of shard.
	members []*joinMember
	// refreshLock admits one refresh at a time, and guards each member's listedPosition.
	refreshLock *semaphore.Weighted

	// mutex guards the fields below.
	mutex sync.Mutex
	// uncheckedKeys maps a normalized key to true if its histories must be read, or to false if it may only be no longer needed.
	uncheckedKeys map[string]bool
	// shipments is indexed by hashKey. Their facts are those of all events in the shards where they have an expired row.
	shipments map[entry.KeyHash]*completeShipment
	// shipmentsByRow has each of shipments under the key hashes of its rows in those shards.
	shipmentsByRow map[entry.KeyHash]*completeShipment
	terms          view.TermIndex
	// concurrentErasures is not nil while a refresh reads histories. It has the key hashes that a tombstone has named meanwhile.
	concurrentErasures map[entry.KeyHash]bool
	traversals         []*joinTraversal
	// failure is the error of the last round of a refresh, unless its context had ended.
	failure error
}

// joinMember is one shard of a joinIndex.
type joinMember struct {
	join    *joinIndex
	shard   entry.ShardName
	shardID entry.Hash
	index   *index
	// The rows that were created after listedPosition and up to startPosition are still to be added to uncheckedKeys.
	listedPosition, startPosition uint64
}

func (m *joinMember) hashKey(key string) entry.KeyHash { return entry.HashKey(m.shardID, []byte(key)) }

func (j *joinIndex) hashKey(key string) entry.KeyHash { return j.members[0].hashKey(key) }

// joinListMutex orders the changes of all joinMemberships.
var joinListMutex sync.Mutex

// joinMemberships lists the joinIndexes of one index, and passes its changes to them.
type joinMemberships struct{ members atomic.Pointer[[]*joinMember] }

func (l *joinMemberships) listMembers() []*joinMember {
	if members := l.members.Load(); members != nil {
		return *members
	}
	return nil
}

func (l *joinMemberships) visitLocked(visit func(*joinMember)) {
	for _, member := range l.listMembers() {
		member.join.mutex.Lock()
		visit(member)
		member.join.mutex.Unlock()
	}
}

// recordChange handles a row that has gained its key or a parent, or with isRemoval has lost its key and oldFacts.
func (l *joinMemberships) recordChange(spelling []byte, isRemoval bool, oldFacts rules.FactList) {
	var overflowed []*joinIndex
	l.visitLocked(func(m *joinMember) {
		key := epcis.NormalizeIdentifier(string(spelling))
		if m.join.uncheckedKeys[key] = true; isRemoval {
			m.join.recordLostFacts(key, oldFacts)
		}
		if len(m.join.uncheckedKeys) > maxDirtyCount {
			overflowed = append(overflowed, m.join)
		}
	})
	for _, join := range overflowed {
		join.detachMembers()
	}
}

func (l *joinMemberships) recordErasure(keyHash entry.KeyHash) {
	l.visitLocked(func(m *joinMember) {
		if m.join.concurrentErasures != nil {
			m.join.concurrentErasures[keyHash] = true
		}
		if shipment := m.join.shipmentsByRow[keyHash]; shipment != nil {
			m.join.removeShipment(shipment)
			m.join.uncheckedKeys[shipment.key] = true
			m.join.recordLostFacts(shipment.key, shipment.facts)
		}
	})
}

// recordLostFacts handles facts of key that no index has until the next refresh.
func (j *joinIndex) recordLostFacts(key string, facts rules.FactList) {
	j.markParents(facts)
	for _, traversal := range j.traversals {
		if len(facts) != 0 {
			traversal.movedKeys = append(traversal.movedKeys, key)
		}
	}
}

// markParents marks the parents in facts, which may have lost their last child.
func (j *joinIndex) markParents(facts rules.FactList) {
	for _, parent := range facts.ListParents() {
		if _, found := j.uncheckedKeys[parent]; !found {
			j.uncheckedKeys[parent] = false
		}
	}
}

// addShipment takes a shipment whose keyHashes are its hashKey and then those of its rows.
func (j *joinIndex) addShipment(shipment *completeShipment) {
	j.shipments[shipment.keyHashes[0]] = shipment
	for _, keyHash := range shipment.keyHashes[1:] {
		j.shipmentsByRow[keyHash] = shipment
	}
	visitJoinTerms(shipment, j.terms.AddKey)
}

func (j *joinIndex) removeShipment(shipment *completeShipment) {
	delete(j.shipments, shipment.keyHashes[0])
	for _, keyHash := range shipment.keyHashes[1:] {
		delete(j.shipmentsByRow, keyHash)
	}
	visitJoinTerms(shipment, j.terms.RemoveKey)
}

func visitJoinTerms(shipment *completeShipment, visit func(term []byte, keyHash entry.KeyHash)) {
	shipment.visitTerms(visit)
	for f := range shipment.facts.ListFacts(rules.Withdrawal) {
		if visit([]byte(withdrawalTerm), shipment.keyHashes[0]); len(f.GetValue()) != 0 {
			visit([]byte(formatParentTerm(f.GetValue())), shipment.keyHashes[0])
		}
	}
}

// detachMembers discards the index. The next query builds another.
func (j *joinIndex) detachMembers() {
	joinListMutex.Lock()
	defer joinListMutex.Unlock()
	for _, member := range j.members {
		joins := &member.index.joins
		joins.members.Store(new(slices.DeleteFunc(slices.Clone(joins.listMembers()), func(other *joinMember) bool { return other == member })))
	}
}

// isNeeded reports whether a normalized key has a row or a child in any of the frozen shards.
func (j *joinIndex) isNeeded(reader *view.Reader, key string) bool {
	return slices.ContainsFunc(j.members, func(m *joinMember) bool {
		return len(reader.Get(m.shard, []byte(key)).Key) != 0 || hasTerm(&m.index.TermIndex, formatAliasTerm(key)) || hasTerm(&m.index.TermIndex, formatParentTerm(key))
	}) || hasTerm(&j.terms, formatParentTerm(key))
}

func hasTerm(terms *view.TermIndex, term string) bool {
	for range terms.ListKeyHashes(term) {
		return true
	}
	return false
}

package writerstate

import (
	"maps"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// A key with entry.PermissionReadOwn reads the entries of its Scope: those signed under its live grants with that
// permission, their renewals, and the descendants of those, whether or not they have ended.
//
// A grant renews an earlier one if that has the same subject, was last given to the same key, and has the same issuer
// or a renewal of it. Anyone can issue or rotate a grant to any key, and choose its children's subjects, so no two of
// those conditions suffice. Lineages.addAssignment decides this. Its invariants:
//
//  1. A grant joins its lineage when it first has a usable key, and never leaves it. So every replica lists the same entries for a grant.
//  2. Lineages form a tree, and a scope is a set of subtrees. So no grant's scope exceeds its issuer's.
//  3. Two grants share a lineage only if one issuer's lineage has given both the same subject.
//  4. Lineages derive from pinned records, so a scope needs neither a checkpoint's state nor the object store.

// lineage is a grant and its renewals.
type lineage struct {
	// parent is nil for the root keys.
	parent   *lineage
	children []*lineage
	grants   []uint64
}

// holder is what a renewal has in common with the grant that it renews.
type holder struct {
	issuer  *lineage
	subject string
	key     entry.PublicKey
}

type issuedGrant struct {
	// lineage is nil while a copy has its pending key.
	lineage *lineage
	// holder has the present key, and formerKeys the earlier ones.
	holder     holder
	formerKeys []entry.PublicKey
}

// Lineages groups all grants that a shard has had. It belongs to one Store, which it reads on first use.
// The zero value is empty, and it is safe for concurrent use.
type Lineages struct {
	mutex sync.RWMutex
	// position is the last one that the maps reflect.
	position uint64
	grants   map[uint64]*issuedGrant
	// grantsByHolder lists each holder's grants in the order in which it received them.
	grantsByHolder map[holder][]uint64
}

// LineageStore is the part of a Store that Lineages reads.
type LineageStore interface {
	GetRecords(positions []uint64, maxBytes int) ([]entry.Record, error)
	FindKind(kind entry.Kind, from, to uint64, limit int) ([]uint64, error)
}

// ListReadOwnGrants returns the positions of the grants of key that allow read-own, and are live at timestamp and at the log's time.
func ListReadOwnGrants(state *verifier.Verifier, key entry.PublicKey, timestamp int64) (positions []uint64) {
	for _, grant := range state.ListGrantsOf(key) {
		if grant.IsLive(max(timestamp, state.GetTimestamp())) && grant.Permissions.Contains(entry.PermissionReadOwn) {
			positions = append(positions, grant.Position)
		}
	}
	return positions
}

// BuildScope returns the scope of grants, a result of ListReadOwnGrants, among the entries up to lastPosition.
func (l *Lineages) BuildScope(store LineageStore, grants []uint64, lastPosition uint64) (*Scope, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.readAssignments(store, lastPosition); err != nil {
		return nil, err
	}
	scope := &Scope{lineages: l, isOwn: map[*lineage]bool{}, isIssuer: map[*lineage]bool{}}
	for _, position := range grants {
		if grant := l.grants[position]; grant != nil && grant.lineage != nil {
			scope.isOwn[grant.lineage] = true
			for issuer := grant.lineage.parent; issuer != nil; issuer = issuer.parent {
				scope.isIssuer[issuer] = true
			}
		}
	}
	return scope, nil
}

// readAssignments advances l.position to at least lastPosition. It requires l.mutex.
func (l *Lineages) readAssignments(store LineageStore, lastPosition uint64) error {
	if l.grants == nil {
		l.grants, l.grantsByHolder = map[uint64]*issuedGrant{entry.RootGrant: {lineage: new(lineage)}}, map[holder][]uint64{}
	}
	for l.position < lastPosition {
		var positions []uint64
		for _, kind := range assignmentKinds {
			found, err := store.FindKind(kind, l.position+1, lastPosition, indexPageSize)
			if err != nil {
				return err
			}
			positions = append(positions, found...)
		}
		if slices.Sort(positions); len(positions) == 0 {
			l.position = lastPosition
			break
		}
		records, err := store.GetRecords(positions[:min(len(positions), indexPageSize)], indexPageBytes)
		if err != nil {
			return err
		}
		for _, record := range records {
			decoded, err := entry.Decode(record.Data)
			if err != nil {
				return err
			}
			l.addAssignment(record.Position, newAssignment(record.Position, decoded))
			l.position = record.Position
		}
	}
	return nil
}

// addAssignment applies the accepted entry at position.
func (l *Lineages) addAssignment(position uint64, assigned assignment) {
	grant, issuer := l.grants[assigned.grant], l.grants[assigned.signerGrant]
	switch {
	case assigned.grant == position && issuer != nil && issuer.lineage != nil:
		grant = &issuedGrant{holder: holder{issuer.lineage, assigned.subject, assigned.key}}
		l.grants[position] = grant
	case assigned.grant != entry.RootGrant && grant != nil:
		l.grantsByHolder[grant.holder] = slices.DeleteFunc(l.grantsByHolder[grant.holder], func(other uint64) bool { return other == assigned.grant })
		grant.formerKeys, grant.holder.key = append(grant.formerKeys, grant.holder.key), assigned.key
	default:
		return
	}
	if assigned.key.IsPending() {
		return
	}
	held := l.grantsByHolder[grant.holder]
	if l.grantsByHolder[grant.holder] = append(held, assigned.grant); grant.lineage != nil {
		return
	}
	if parent := grant.holder.issuer; len(held) == 0 {
		grant.lineage = &lineage{parent: parent}
		parent.children = append(parent.children, grant.lineage)
	} else {
		grant.lineage = l.grants[held[0]].lineage
	}
	grant.lineage.grants = append(grant.lineage.grants, assigned.grant)
}

// Scope is what one key may read with entry.PermissionReadOwn.
type Scope struct {
	lineages *Lineages
	// isOwn has the lineages of the key's grants, and isIssuer their ancestors.
	isOwn, isIssuer map[*lineage]bool
}

// ListGrants returns the grants whose entries the scope covers, in ascending order.
func (s *Scope) ListGrants() (grants []uint64) {
	s.lineages.mutex.RLock()
	defer s.lineages.mutex.RUnlock()
	pending := slices.DeleteFunc(slices.Collect(maps.Keys(s.isOwn)), func(own *lineage) bool { return s.coversLineage(own.parent) })
	for index := 0; index < len(pending); index++ {
		grants, pending = append(grants, pending[index].grants...), append(pending, pending[index].children...)
	}
	slices.Sort(grants)
	return grants
}

func (s *Scope) coversLineage(current *lineage) bool {
	for current != nil && !s.isOwn[current] {
		current = current.parent
	}
	return current != nil
}

// CoversEntry reports whether data is an entry under a covered grant. A rejected entry can name any grant, so it checks the signer too.
func (s *Scope) CoversEntry(data []byte) bool {
	decoded, err := entry.Decode(data)
	if err != nil || decoded.Grant == entry.RootGrant {
		return false
	}
	s.lineages.mutex.RLock()
	defer s.lineages.mutex.RUnlock()
	grant, signer := s.lineages.grants[decoded.Grant], decoded.Signatures[0].PublicKey
	return grant != nil && s.coversLineage(grant.lineage) && (grant.holder.key == signer || slices.Contains(grant.formerKeys, signer))
}

// CoversRecord is CoversEntry, extended to the records that name the signers: those that create a covered grant or one of its issuers.
func (s *Scope) CoversRecord(position uint64, data []byte) bool {
	s.lineages.mutex.RLock()
	created := s.lineages.grants[position]
	namesSigner := created != nil && (s.isIssuer[created.lineage] || s.coversLineage(created.lineage))
	s.lineages.mutex.RUnlock()
	return namesSigner || s.CoversEntry(data)
}

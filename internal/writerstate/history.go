package writerstate

import (
	"cmp"
	"math"
	"sort"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Store holds a shard's records.
type Store interface {
	// GetRecords returns the records at a prefix of positions that is not empty.
	GetRecords(positions []uint64, maxBytes int) ([]entry.Record, error)
	// FindSequence returns the position of the entry with a sequence number, or 0. It may return that of a later
	// entry of the stream instead, if no revocation or rotation is at or between the two.
	FindSequence(grant uint64, stream uint8, sequence uint64) (uint64, error)
	// FindKind returns the first limit positions in [from, to] of the accepted entries of kind.
	FindKind(kind entry.Kind, from, to uint64, limit int) ([]uint64, error)
}

// History gives access to what a shard's state does not keep: pruned grants, the earlier keys of a grant, and who assigned them.
type History struct {
	Store Store
	Index *Index
	// FetchCountryPins returns Query.ListPins of the country's shard. It is nil unless the shard is a port.
	FetchCountryPins func() ([]*api.Pin, error)
}

// assignment is an entry that gave a grant to a key: a genesis, a grant or a rotation. It is zero for other kinds.
type assignment struct {
	grant       uint64
	key         entry.PublicKey
	signerKey   entry.PublicKey
	signerGrant uint64
	// subject, permissions and fields are empty for a rotation.
	subject     string
	permissions entry.Permissions
	fields      *entry.Grant
}

// getOrigin returns a with only its signer and subject.
func (a assignment) getOrigin() assignment {
	return assignment{signerKey: a.signerKey, signerGrant: a.signerGrant, subject: a.subject}
}

func newAssignment(position uint64, decoded *entry.Entry) assignment {
	var assigned entry.Grant
	switch decoded = decoded.GetAuthorityEntry(); decoded.Kind {
	case entry.KindGenesis:
		assigned = decoded.Genesis.Creator
	case entry.KindGrant:
		assigned = *decoded.NewGrant
	case entry.KindRotate:
		position, assigned.PublicKey = decoded.Rotate.Grant, decoded.Rotate.PublicKey
	default:
		return assignment{}
	}
	return assignment{
		grant: position, key: assigned.PublicKey, signerKey: decoded.Signatures[0].PublicKey, signerGrant: decoded.Grant,
		subject: assigned.Subject, permissions: assigned.Permissions, fields: &assigned,
	}
}

func (h History) readAssignment(position uint64) (assignment, error) {
	if cached, found := h.Index.assignments.Load(position); found {
		return cached.(assignment), nil
	}
	records, err := h.Store.GetRecords([]uint64{position}, indexPageBytes)
	if err != nil {
		return assignment{}, err
	}
	decoded, err := entry.Decode(records[0].Data)
	if err != nil {
		return assignment{}, err
	}
	result := newAssignment(position, decoded)
	if result != (assignment{}) {
		h.Index.assignments.Store(position, result)
	}
	return result, nil
}

// listTenures returns every tenure of key as of lastPosition, in the order of their assignment.
func (h History) listTenures(key entry.PublicKey, lastPosition uint64) ([]tenure, error) {
	positions, err := h.Index.listAssignments(h.Store, key, lastPosition)
	tenures := make([]tenure, len(positions))
	for i, position := range positions {
		assigned, err := h.readAssignment(position)
		if err != nil {
			return nil, err
		}
		tenures[i] = tenure{assigned.grant, position, h.Index.listRotations(assigned.grant, position, lastPosition)}
	}
	return tenures, err
}

// isUsed reports whether the present key of grant has signed an entry under it. A revocation or rotation
// does not count, because its target determines the grant under which it is signed.
func (h History) isUsed(grant *verifier.Grant) (bool, error) {
	if len(grant.Rotations) == 0 && (grant.RevokedAt == 0 || grant.Position == entry.GenesisPosition) {
		return len(grant.Streams) > 0 || grant.Position == entry.GenesisPosition, nil
	}
	for _, stream := range grant.Streams {
		for sequence := stream.LastSequence; sequence > 0; sequence-- {
			position, err := h.Store.FindSequence(grant.Position, stream.Number, sequence)
			if err != nil {
				return false, err
			}
			if position <= grant.GetAssignedAt() {
				break
			}
			if hasTarget, err := h.hasTargetGrant(position); err != nil || !hasTarget {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// usage has the positions of the first and last entry that make a tenure used. It is zero for an unused one.
type usage struct{ firstUse, lastUse uint64 }

func (u *usage) addPosition(position uint64) {
	u.firstUse, u.lastUse = min(cmp.Or(u.firstUse, position), position), max(u.lastUse, position)
}

// findUsage counts the entries that isUsed counts. held is nil if a rotation or a checkpoint has ended searched.
func (h History) findUsage(searched tenure, held *verifier.Grant) (result usage, err error) {
	if searched.assignedAt == entry.GenesisPosition {
		result.addPosition(entry.GenesisPosition)
	}
	if held != nil {
		for i := 0; i < len(held.Streams) && err == nil; i++ {
			err = h.addStreamUsage(&result, searched, held.Streams[i].Number, int(held.Streams[i].LastSequence))
		}
		return result, err
	}
	positionRange := [2]uint64{searched.assignedAt, searched.getEnd()}
	if cached, found := h.Index.usages.Load(positionRange); found {
		return cached.(usage), nil
	}
	for stream := range math.MaxUint8 + 1 {
		lastSequence, err := h.countEntries(searched.grant, uint8(stream), searched.getEnd())
		if err == nil && lastSequence > 0 {
			err = h.addStreamUsage(&result, searched, uint8(stream), lastSequence)
		}
		if err != nil {
			return usage{}, err
		}
	}
	h.Index.usages.Store(positionRange, result)
	return result, nil
}

// addStreamUsage adds to result the first and last entry of searched in stream, up to lastSequence.
func (h History) addStreamUsage(result *usage, searched tenure, stream uint8, lastSequence int) error {
	earlierCount, err := h.countEntries(searched.grant, stream, searched.assignedAt)
	if err != nil {
		return err
	}
	for _, scan := range []struct{ start, step int }{{earlierCount + 1, 1}, {lastSequence, -1}} {
		for sequence := scan.start; sequence > earlierCount && sequence <= lastSequence; sequence += scan.step {
			position, err := h.Store.FindSequence(searched.grant, stream, uint64(sequence))
			if err != nil {
				return err
			}
			hasTarget, err := h.hasTargetGrant(position)
			if err != nil {
				return err
			}
			if !hasTarget {
				result.addPosition(position)
				break
			}
		}
	}
	return nil
}

// countEntries returns the number of entries in a stream of grant up to lastPosition.
func (h History) countEntries(grant uint64, stream uint8, lastPosition uint64) (count int, err error) {
	isBeyondRange := func(index int) bool {
		var position uint64
		if err == nil {
			position, err = h.Store.FindSequence(grant, stream, uint64(index+1))
		}
		return position == 0 || position > lastPosition
	}
	upperIndex := 0
	for !isBeyondRange(upperIndex) {
		upperIndex = 2*upperIndex + 1
	}
	count = sort.Search(upperIndex, isBeyondRange)
	return count, err
}

// hasTargetGrant reports whether the entry at position is a revocation or rotation.
func (h History) hasTargetGrant(position uint64) (bool, error) {
	for _, kind := range []entry.Kind{entry.KindRevoke, entry.KindRotate} {
		if found, err := h.Store.FindKind(kind, position, position, 1); err != nil || len(found) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

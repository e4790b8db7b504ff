package writerstate

import (
	"math"
	"sort"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Store holds a shard's records.
type Store interface {
	// GetRecords returns the records at a prefix of positions that is not empty.
	GetRecords(positions []uint64, maxBytes int) ([]entry.Record, error)
	// FindSequence returns the position of the entry with a sequence number, or 0.
	FindSequence(grant uint64, stream uint8, sequence uint64) (uint64, error)
	// FindKind returns the first limit positions in [from, to] of the accepted entries of kind.
	FindKind(kind entry.Kind, from, to uint64, limit int) ([]uint64, error)
}

// History gives access to what a shard's state does not keep: pruned grants, the earlier keys of a grant, and who assigned them.
type History struct {
	Store Store
	Index *Index
}

// assignment is an entry that gave a grant to a key: a genesis, a grant or a rotation. It is zero for other kinds.
type assignment struct {
	grant       uint64
	key         entry.PublicKey
	signerKey   entry.PublicKey
	signerGrant uint64
	// subject and permissions are empty for a rotation.
	subject     string
	permissions entry.Permissions
}

func decodeAssignment(position uint64, data []byte) (assignment, error) {
	decoded, err := entry.Decode(data)
	if err != nil {
		return assignment{}, err
	}
	var assigned entry.Grant
	switch decoded.Kind {
	case entry.KindGenesis:
		assigned = decoded.Genesis.Creator
	case entry.KindGrant:
		assigned = *decoded.NewGrant
	case entry.KindRotate:
		position, assigned.PublicKey = decoded.Rotate.Grant, decoded.Rotate.PublicKey
	default:
		return assignment{}, nil
	}
	return assignment{
		grant: position, key: assigned.PublicKey, signerKey: decoded.Signatures[0].PublicKey, signerGrant: decoded.Grant,
		subject: assigned.Subject, permissions: assigned.Permissions,
	}, nil
}

func (h History) readAssignment(position uint64) (assignment, error) {
	if cached, found := h.Index.assignments.Load(position); found {
		return cached.(assignment), nil
	}
	records, err := h.Store.GetRecords([]uint64{position}, indexPageBytes)
	if err != nil {
		return assignment{}, err
	}
	result, err := decodeAssignment(position, records[0].Data)
	if result != (assignment{}) {
		h.Index.assignments.Store(position, result)
	}
	return result, err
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

// wasUsed is isUsed for a tenure that a rotation or a checkpoint has ended, so that no state has its streams.
func (h History) wasUsed(ended tenure) (wasUsed bool, err error) {
	positionRange := [2]uint64{ended.assignedAt, ended.getEnd()}
	if cached, found := h.Index.usage.Load(positionRange); found {
		return cached.(bool), nil
	}
	for stream := 0; stream <= math.MaxUint8 && !wasUsed; stream++ {
		if wasUsed, err = h.wasStreamUsed(ended, uint8(stream)); err != nil {
			return false, err
		}
	}
	h.Index.usage.Store(positionRange, wasUsed)
	return wasUsed, nil
}

func (h History) wasStreamUsed(ended tenure, stream uint8) (_ bool, err error) {
	// findPosition returns math.MaxUint64 after the stream's last entry, and after an error.
	findPosition := func(sequence int) (position uint64) {
		if err == nil {
			position, err = h.Store.FindSequence(ended.grant, stream, uint64(sequence))
		}
		if position == 0 {
			return math.MaxUint64
		}
		return position
	}
	upperSequence := 1
	position := findPosition(upperSequence)
	if position == math.MaxUint64 {
		return false, err
	}
	for ; position <= ended.assignedAt; position = findPosition(upperSequence) {
		upperSequence *= 2
	}
	earlierCount := sort.Search(upperSequence, func(index int) bool { return findPosition(index+1) > ended.assignedAt })
	for sequence := earlierCount + 1; ; sequence++ {
		if position = findPosition(sequence); position >= ended.getEnd() {
			return false, err
		}
		if hasTarget, err := h.hasTargetGrant(position); err != nil || !hasTarget {
			return err == nil, err
		}
	}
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

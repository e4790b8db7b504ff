package writerstate

import (
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Store holds a shard's records.
type Store interface {
	GetRecord(position uint64) (entry.Record, error)
	// FindSequence returns the position of the entry with a sequence number, or 0.
	FindSequence(grant uint64, stream uint8, sequence uint64) (uint64, error)
}

// History gives access to what a shard's state does not keep: the earlier keys of a grant, and who assigned them.
type History struct {
	Store Store
	// Assignments caches the assignment at each position that was read. It belongs to one Store.
	Assignments *sync.Map
}

// assignment is an entry that gave a grant to a key: a genesis, a grant or a rotation. It is zero for other kinds.
type assignment struct {
	key         entry.PublicKey
	signerKey   entry.PublicKey
	signerGrant uint64
	// subject is empty for a rotation.
	subject string
}

func (h History) readAssignment(position uint64) (assignment, error) {
	if cached, found := h.Assignments.Load(position); found {
		return cached.(assignment), nil
	}
	record, err := h.Store.GetRecord(position)
	if err != nil {
		return assignment{}, err
	}
	decoded, err := entry.Decode(record.Data)
	if err != nil {
		return assignment{}, err
	}
	result := assignment{signerKey: decoded.Signatures[0].PublicKey, signerGrant: decoded.Grant}
	switch decoded.Kind {
	case entry.KindGenesis:
		result.key, result.subject = decoded.Genesis.Creator.PublicKey, decoded.Genesis.Creator.Subject
	case entry.KindGrant:
		result.key, result.subject = decoded.NewGrant.PublicKey, decoded.NewGrant.Subject
	case entry.KindRotate:
		result.key = decoded.Rotate.PublicKey
	default:
		return assignment{}, nil
	}
	h.Assignments.Store(position, result)
	return result, nil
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
			if hasTarget, err := h.hasTargetGrant(grant, position); err != nil || !hasTarget {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// hasTargetGrant reports whether the entry at position, which the present key of grant signed, is a revocation or rotation.
func (h History) hasTargetGrant(grant *verifier.Grant, position uint64) (bool, error) {
	// Any other target is a descendant, and the first key of a grant has issued those itself.
	if !grant.CanDelegate() || len(grant.Rotations) == 0 {
		return position == grant.RevokedAt, nil
	}
	record, err := h.Store.GetRecord(position)
	if err != nil {
		return false, err
	}
	decoded, err := entry.Decode(record.Data)
	return err == nil && (decoded.Kind == entry.KindRevoke || decoded.Kind == entry.KindRotate), err
}

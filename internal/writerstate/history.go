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

// isUsed reports whether the present key of grant has signed an entry under it.
func (h History) isUsed(grant *verifier.Grant) (bool, error) {
	if len(grant.Rotations) == 0 {
		return len(grant.Streams) > 0 || grant.Position == entry.GenesisPosition, nil
	}
	for _, stream := range grant.Streams {
		if position, err := h.Store.FindSequence(grant.Position, stream.Number, stream.LastSequence); err != nil || position > grant.GetAssignedAt() {
			return err == nil, err
		}
	}
	return false, nil
}

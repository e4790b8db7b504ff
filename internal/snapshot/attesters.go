package snapshot

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Attester is the signer of an attest entry.
type Attester struct {
	Grant uint64
	Key   entry.PublicKey
}

// GrantHolders has the subject of each added grant, by position, and every key that has held it.
type GrantHolders map[uint64]grantHolder

type grantHolder struct {
	subject string
	keys    []entry.PublicKey
}

// AreIndependent reports whether the attestations of a and b count separately: their grants share neither a
// subject nor a key that has held them. Of a grant that was not added, only the signing key is known.
func (h GrantHolders) AreIndependent(a, b Attester) bool {
	first, second := h[a.Grant], h[b.Grant]
	hasHeldFirst := func(key entry.PublicKey) bool { return key == a.Key || slices.Contains(first.keys, key) }
	return a.Grant != b.Grant && (first.subject == "" || first.subject != second.subject) && !hasHeldFirst(b.Key) && !slices.ContainsFunc(second.keys, hasHeldFirst)
}

// AddGrant adds grant, unless it is zero. If it was rotated, getRecords reads the entries that assigned its keys.
func (h GrantHolders) AddGrant(grant *entry.GrantState, getRecords func(positions []uint64) ([]entry.Record, error)) error {
	if grant.Position == 0 || len(h[grant.Position].keys) > len(grant.Rotations) {
		return nil
	}
	// The subject counts even if the keys cannot be read.
	if h[grant.Position] = (grantHolder{grant.Subject, h[grant.Position].keys}); len(grant.Rotations) == 0 {
		return nil
	}
	records, err := getRecords(append([]uint64{grant.Position}, grant.Rotations...))
	if err != nil {
		return err
	}
	keys := make([]entry.PublicKey, len(records))
	for index, record := range records {
		decoded, err := entry.Decode(record.Data)
		if err != nil {
			return entry.Errorf(entry.CodeInvalidState, "position %d of grant %d does not decode: %v", record.Position, grant.Position, err)
		}
		switch assignment := decoded.GetAuthorityEntry(); {
		case assignment.GetCreatedGrant() != nil:
			keys[index] = assignment.GetCreatedGrant().PublicKey
		case assignment.Kind == entry.KindRotate:
			keys[index] = assignment.Rotate.PublicKey
		default:
			return entry.Errorf(entry.CodeInvalidState, "position %d neither issues nor rotates grant %d", record.Position, grant.Position)
		}
	}
	h[grant.Position] = grantHolder{grant.Subject, keys}
	return nil
}

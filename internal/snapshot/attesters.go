package snapshot

import "github.com/ridgeway-exchange/chainlog/entry"

// HeldKeys maps the position of each rotated grant to every key that has held it. Attestations
// under grants with a common key count once.
type HeldKeys map[uint64][]entry.PublicKey

// AddGrant reads the keys of grant from the entries that issued and rotated it, unless h has them.
func (h HeldKeys) AddGrant(grant *entry.GrantState, getRecords func(positions []uint64) ([]entry.Record, error)) error {
	if len(grant.Rotations) == 0 || len(h[grant.Position]) > len(grant.Rotations) {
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
	h[grant.Position] = keys
	return nil
}

package view

import (
	"context"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// attesterLinks has the keys through which one holder may control each attester's grant. The zero value is ready.
type attesterLinks struct {
	held snapshot.HeldKeys
	// predecessors maps a grant to its first key, and to those from which attesters' grants were
	// rotated to that key, directly or not, before it was issued. It may be a renewal of those grants.
	predecessors map[uint64][]entry.PublicKey
	// The rotations are those up to searchedTo, in order.
	rotationsByKey   map[entry.PublicKey][]grantRotation
	rotationsByGrant map[uint64][]grantRotation
	searchedTo       uint64
}

type grantRotation struct {
	position, grant uint64
	newKey          entry.PublicKey
}

// listKeys returns the keys of a grant that was added. Attestations under grants with a common key count once.
func (l *attesterLinks) listKeys(grant uint64) []entry.PublicKey {
	return slices.Concat(l.held[grant], l.predecessors[grant])
}

func (l *attesterLinks) addGrant(ctx context.Context, source viewsource.Source, grant *entry.GrantState) error {
	if l.held == nil {
		*l = attesterLinks{
			held: snapshot.HeldKeys{}, predecessors: map[uint64][]entry.PublicKey{},
			rotationsByKey: map[entry.PublicKey][]grantRotation{}, rotationsByGrant: map[uint64][]grantRotation{},
		}
	}
	err := l.held.AddGrant(grant, func(positions []uint64) ([]entry.Record, error) { return source.GetRecords(ctx, positions) })
	if err != nil || l.predecessors[grant.Position] != nil {
		return err
	}
	if err := l.readRotations(ctx, source, grant.Position); err != nil {
		return err
	}
	firstKey := grant.PublicKey
	if held := l.held[grant.Position]; len(held) != 0 {
		firstKey = held[0]
	}
	l.predecessors[grant.Position], err = l.findPredecessors(ctx, source, firstKey, grant.Position)
	return err
}

func (l *attesterLinks) readRotations(ctx context.Context, source viewsource.Source, to uint64) error {
	if to <= l.searchedTo {
		return nil
	}
	records, err := source.FindRecords(ctx, entry.KindRotate, l.searchedTo+1, to)
	if err != nil {
		return err
	}
	for _, record := range records {
		if rotation := (grantRotation{record.Position, record.Entry.Rotate.Grant, record.Entry.Rotate.PublicKey}); rotation.grant != entry.RootGrant {
			l.rotationsByKey[rotation.newKey] = append(l.rotationsByKey[rotation.newKey], rotation)
			l.rotationsByGrant[rotation.grant] = append(l.rotationsByGrant[rotation.grant], rotation)
		}
	}
	l.searchedTo = to
	return nil
}

// findPredecessors returns firstKey, and each key that rotations of attesters' grants before position lead from to it.
func (l *attesterLinks) findPredecessors(ctx context.Context, source viewsource.Source, firstKey entry.PublicKey, position uint64) ([]entry.PublicKey, error) {
	isFound, issued := map[entry.PublicKey]bool{}, map[uint64]*entry.Entry{}
	for keys := []entry.PublicKey{firstKey}; len(keys) != 0; keys = keys[1:] {
		if isFound[keys[0]] {
			continue
		}
		isFound[keys[0]] = true
		for _, rotation := range l.rotationsByKey[keys[0]] {
			if rotation.position > position {
				break
			}
			if issued[rotation.grant] == nil {
				records, err := source.GetRecords(ctx, []uint64{rotation.grant})
				if err == nil {
					issued[rotation.grant], err = entry.Decode(records[0].Data)
				}
				if err != nil {
					return nil, err
				}
			}
			if decoded := issued[rotation.grant]; decoded.Kind == entry.KindGrant && isLeafAttester(*decoded.NewGrant) {
				previousKey, rotations := decoded.NewGrant.PublicKey, l.rotationsByGrant[rotation.grant]
				if index := slices.Index(rotations, rotation); index != 0 {
					previousKey = rotations[index-1].newKey
				}
				keys = append(keys, previousKey)
			}
		}
	}
	return slices.Collect(maps.Keys(isFound)), nil
}

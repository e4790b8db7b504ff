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
	// rotations are those up to searchedTo, in order.
	rotations  []grantRotation
	searchedTo uint64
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
		l.held, l.predecessors = snapshot.HeldKeys{}, map[uint64][]entry.PublicKey{}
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
	rotations := l.rotations
	for record, err := range source.StreamRecords(ctx, entry.KindRotate, l.searchedTo+1, to) {
		if err != nil {
			return err
		}
		if rotate := record.Entry.Rotate; rotate.Grant != entry.RootGrant {
			rotations = append(rotations, grantRotation{record.Position, rotate.Grant, rotate.PublicKey})
		}
	}
	l.rotations, l.searchedTo = rotations, to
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
		for index, rotation := range l.rotations {
			if rotation.position > position {
				break
			}
			if rotation.newKey != keys[0] {
				continue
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
				previousKey := decoded.NewGrant.PublicKey
				for _, earlier := range slices.Backward(l.rotations[:index]) {
					if earlier.grant == rotation.grant {
						previousKey = earlier.newKey
						break
					}
				}
				keys = append(keys, previousKey)
			}
		}
	}
	return slices.Collect(maps.Keys(isFound)), nil
}

package rowstore

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// Creation names a row and the position of its first event.
type Creation struct {
	KeyHash  entry.KeyHash
	Position uint64
}

// ListCreationsAfter returns the committed rows that were created after position, in ascending order,
// from the first page that has one, and those of that range that have moved to later pages. It is safe for concurrent use.
func (s *Store) ListCreationsAfter(position uint64) (creations []Creation) {
	s.captureMutex.RLock()
	defer s.captureMutex.RUnlock()
	var row snapshot.Row
	maxPosition := uint64(math.MaxUint64)
	for _, number := range slices.Sorted(maps.Keys(s.pages)) {
		current := s.pages[number]
		if current.maxCreation <= position || current.minCreation > maxPosition {
			continue
		}
		for memberIndex := range current.members {
			if s.findMember(number, current, memberIndex).decodeRow(&row); position < row.FirstPosition && row.FirstPosition <= maxPosition {
				creations = append(creations, Creation{row.KeyHash, row.FirstPosition})
			}
		}
		if len(creations) != 0 && maxPosition == math.MaxUint64 {
			maxPosition = current.maxCreation
		}
	}
	slices.SortFunc(creations, func(a, b Creation) int { return cmp.Compare(a.Position, b.Position) })
	return creations
}

// addCreation widens the bounds of p to include firstPosition.
func (p *page) addCreation(firstPosition uint64) {
	p.minCreation, p.maxCreation = min(cmp.Or(p.minCreation, firstPosition), firstPosition), max(p.maxCreation, firstPosition)
}

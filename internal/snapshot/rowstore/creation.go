package rowstore

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// Creation names a row and the position of its first event.
type Creation struct {
	KeyHash  entry.KeyHash
	Position uint64
}

// ListCreationsAfter returns the committed rows that were created after position, in ascending order,
// from the first page that has one. It is safe for concurrent use.
func (s *Store) ListCreationsAfter(position uint64) (creations []Creation) {
	s.captureMutex.RLock()
	defer s.captureMutex.RUnlock()
	var row snapshot.Row
	getCreation := func(number uint32, memberIndex int) Creation {
		s.findMember(number, s.pages[number], memberIndex).decodeRow(&row)
		return Creation{row.KeyHash, row.FirstPosition}
	}
	numbers := slices.Sorted(maps.Keys(s.pages))
	// Pages cover ascending ranges of positions, so any member locates its page to within one.
	start := sort.Search(len(numbers), func(index int) bool { return getCreation(numbers[index], 0).Position > position })
	for _, number := range numbers[max(start-1, 0):] {
		for memberIndex := range s.pages[number].members {
			if creation := getCreation(number, memberIndex); creation.Position > position {
				creations = append(creations, creation)
			}
		}
		if len(creations) != 0 {
			break
		}
	}
	slices.SortFunc(creations, func(a, b Creation) int { return cmp.Compare(a.Position, b.Position) })
	return creations
}

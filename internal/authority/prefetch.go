package authority

import (
	"unsafe"

	"github.com/ridgeway-exchange/chainlog/internal/prefetch"
)

// MaxPrefetchCount is the largest number of positions for one call of PrefetchGrants.
const MaxPrefetchCount = 32

// PrefetchGrants loads the grants at positions into the processor's cache. Each loop follows one
// pointer of every grant, so the cache misses overlap.
func (s *State) PrefetchGrants(positions []uint64) {
	grants := make([]*Grant, 0, MaxPrefetchCount)
	for _, position := range positions {
		if grant := s.grants[position]; grant != nil {
			grants = append(grants, grant)
		}
	}
	prefetch.RequestValues(grants)
	var streams [MaxPrefetchCount]*Stream
	var subjects [MaxPrefetchCount]*byte
	for index, grant := range grants {
		streams[index], subjects[index] = unsafe.SliceData(grant.Streams), unsafe.StringData(grant.Subject)
	}
	prefetch.RequestValues(streams[:len(grants)])
	prefetch.RequestValues(subjects[:len(grants)])
}

package spelling

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/epcis"
)

// KeysPerPart is the number of keys that one goroutine should normalize, spell or hash.
const KeysPerPart = 1 << 14

// VisitInParallel calls visit with each index below count, on all cores.
func VisitInParallel(count int, visit func(index int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error {
			visit(index)
			return nil
		})
	}
	_ = group.Wait() // No call fails.
}

// NormalizeKeys returns the result of epcis.NormalizeIdentifier for each of keys.
func NormalizeKeys(keys []string) []string {
	normalized := slices.Clone(keys)
	parts := slices.Collect(slices.Chunk(normalized, KeysPerPart))
	VisitInParallel(len(parts), func(partIndex int) {
		for index, key := range parts[partIndex] {
			parts[partIndex][index] = epcis.NormalizeIdentifier(key)
		}
	})
	return normalized
}

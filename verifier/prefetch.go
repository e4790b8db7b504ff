package verifier

import "github.com/ridgeway-exchange/chainlog/internal/authority"

// PrefetchGrants loads the grants of the first entries of prepared into the processor's cache, and
// returns the number of entries that it covered. It speeds up Apply, and affects no verdict.
func (v *Verifier) PrefetchGrants(prepared []Prepared) int {
	positions := make([]uint64, min(len(prepared), authority.MaxPrefetchCount), authority.MaxPrefetchCount)
	for i := range positions {
		positions[i] = prepared[i].Entry.Grant
	}
	v.authority.PrefetchGrants(positions)
	return len(positions)
}

package simd

import "sync"

// One or two signatures, such as those of a receipt's head, would leave most lanes idle. Each then takes
// four lanes: the two blocks of its key's large table, and those of the base point's.
const (
	splitLaneCount = 4
	maxSplitCount  = laneCount / splitLaneCount
)

// splitComb is one block of largeComb.
var splitComb = comb{toothCount: largeComb.toothCount, blockCount: 1, spacing: largeComb.spacing}

var getLargeBaseTable = sync.OnceValue(func() *tableEntry { return largeComb.buildBaseTables()[0] })

// sumSplitTerms is sumTerms for the first maxSplitCount lanes of key and base, which both use largeComb.
// The other lanes of result are some curve point. It overwrites key.
func sumSplitTerms(result *point, key, base *combTerm) {
	// Lane i has item i%2, block i/2%2, and the key if i < 4. A digit includes its block's offset in the table.
	for column := range splitComb.spacing {
		var digits vector
		for index, term := range [...]*combTerm{key, base} {
			low, high := &term.digits[column], &term.digits[splitComb.spacing+column]
			*(*[splitLaneCount]uint64)(digits[index*splitLaneCount:]) = [...]uint64{low[0], low[1], high[0], high[1]}
		}
		key.digits[column] = digits
	}
	first, second, baseTable := key.tables[0], key.tables[1], getLargeBaseTable()
	key.comb, key.tables = &splitComb, laneTables{first, second, first, second, baseTable, baseTable, baseTable, baseTable}
	sumTerms(result, key)
	for distance := maxSplitCount; distance < laneCount; distance *= 2 {
		var other addend
		other.setPoint(&point{result.e.exchangeLanes(distance), result.f.exchangeLanes(distance), result.g.exchangeLanes(distance), result.h.exchangeLanes(distance)})
		addPoint(result, result, &other)
	}
}

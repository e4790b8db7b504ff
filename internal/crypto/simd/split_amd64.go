package simd

// One or two signatures, such as those of a receipt's head, would leave most lanes idle. Each then takes
// two lanes, one for each block of its key's large table and of the base point's table.
const (
	maxSplitCount  = 2
	splitLaneCount = 2 * maxSplitCount
)

// These are one block of largeComb and of baseComb.
var (
	splitKeyComb  = comb{toothCount: largeComb.toothCount, blockCount: 1, spacing: largeComb.spacing}
	splitBaseComb = comb{toothCount: baseComb.toothCount, blockCount: 1, spacing: baseComb.spacing}
)

// splitBlocks gives lane i block i/2%2 of what was lane i%2. A digit includes its block's offset in the table.
func (t *combTerm) splitBlocks(block *comb) {
	for column := range block.spacing {
		low, high := &t.digits[column], &t.digits[block.spacing+column]
		*low = vector{low[0], low[1], high[0], high[1], low[0], low[1], high[0], high[1]}
	}
	for lane := range laneCount {
		t.tables[lane] = t.tables[lane%maxSplitCount]
	}
	t.comb = block
}

// sumSplitTerms is sumTerms for the first maxSplitCount lanes of key and base, which use largeComb and
// baseComb. It overwrites both.
func sumSplitTerms(result *point, key, base *combTerm) {
	key.splitBlocks(&splitKeyComb)
	base.splitBlocks(&splitBaseComb)
	sumTerms(result, splitLaneCount, key, base)
	secondBlocks := *result
	for _, coordinate := range [...]*element{&secondBlocks.e, &secondBlocks.f, &secondBlocks.g, &secondBlocks.h} {
		for i := range coordinate {
			*(*[maxSplitCount]uint64)(coordinate[i][:]) = [maxSplitCount]uint64(coordinate[i][maxSplitCount:])
		}
	}
	var other addend
	other.setPoint(&secondBlocks)
	addPoint(result, result, &other)
}

package simd

import "sync"

// Scalar multiplication uses Hamburg's signed comb. An odd scalar is written with the digits +1
// and -1 in t rows (teeth) of d columns (the spacing). A table holds all 2^(t-1) sums
//
//	2^((t-1)d) P ± 2^((t-2)d) P ± ... ± 2^d P ± P
//
// where bit i of the index selects the sign of tooth i. Each column then costs one doubling and
// the addition or subtraction of one entry. The generator has its own copy of the tooth counts.
const (
	scalarBits     = 255
	keyToothCount  = 6
	keySpacing     = (scalarBits + keyToothCount - 1) / keyToothCount
	keyEntryCount  = 1 << (keyToothCount - 1)
	baseToothCount = 12
	baseSpacing    = (scalarBits + baseToothCount - 1) / baseToothCount
	baseEntryCount = 1 << (baseToothCount - 1)

	// prefetchDistance is how many columns ahead entries are requested from memory.
	prefetchDistance = 3
)

// tableEntry is an affine point as y+x, y-x and 2dxy.
type tableEntry [3]uint256

// laneTables points to the first entry of each lane's table.
type laneTables [laneCount]*tableEntry

// getBaseTables returns the base point's table in every lane.
var getBaseTables = sync.OnceValue(func() *laneTables {
	base := decodeBasePoint()
	table := make([]tableEntry, baseEntryCount)
	buildTables([][]tableEntry{table}, &base, baseToothCount, baseSpacing, make([]point, baseEntryCount))
	var tables laneTables
	for lane := range tables {
		tables[lane] = &table[0]
	}
	return &tables
})

// buildTables fills tables[lane] from that lane of p. It overwrites p and sums, which has one
// point for each entry.
func buildTables(tables [][]tableEntry, p *point, toothCount, spacing int, sums []point) {
	// Start with every sign negative. Changing the sign of a tooth then adds twice that tooth.
	var doubledTeeth [baseToothCount - 1]addend
	var tooth addend
	sums[0] = identityPoint
	for i := range toothCount - 1 {
		tooth.setPoint(p)
		addPoint(&sums[0], &sums[0], &tooth)
		doublePoint(p, 1)
		doubledTeeth[i].setPoint(p)
		doublePoint(p, spacing-1)
	}
	sums[0].negate()
	tooth.setPoint(p)
	addPoint(&sums[0], &sums[0], &tooth)
	for i := range toothCount - 1 {
		for index := range 1 << i {
			addPoint(&sums[1<<i+index], &sums[index], &doubledTeeth[i])
		}
	}
	normalizePoints(sums)
	for index := range sums {
		storeEntries(tables, index, &sums[index].e, &sums[index].h)
	}
}

func storeEntries(tables [][]tableEntry, index int, x, y *element) {
	var values [3]element
	addElements(&values[0], y, x)
	subtractElements(&values[1], y, x)
	multiplyElements(&values[2], x, y)
	multiplyElements(&values[2], &values[2], &curveDDoubled)
	var words wordVectors
	for i := range values {
		packElement(&words, &values[i])
		for lane, table := range tables {
			table[index][i] = words.getLane(lane)
		}
	}
}

// multiplyCombs sets result to [baseScalars]B + [keyScalars]P, where keyTables are those of P.
// The scalars must be odd and below 2^scalarBits.
func multiplyCombs(result *point, baseScalars, keyScalars *wordVectors, keyTables *laneTables) {
	var keyDigits [keySpacing]vector
	var baseDigits [baseSpacing]vector
	baseTables := getBaseTables()
	recodeKeyScalars(&keyDigits, keyScalars)
	for column := keySpacing - prefetchDistance; column < keySpacing; column++ {
		prefetchTableEntries(keyTables, &keyDigits[column])
	}
	recodeBaseScalars(&baseDigits, baseScalars)
	*result = identityPoint
	for column := keySpacing - 1; column >= 0; column-- {
		if next := column - prefetchDistance; next >= 0 {
			prefetchTableEntries(keyTables, &keyDigits[next])
			if next < baseSpacing {
				prefetchTableEntries(baseTables, &baseDigits[next])
			}
		}
		addTableEntries(result, keyTables, &keyDigits[column])
		if column < baseSpacing {
			addTableEntries(result, baseTables, &baseDigits[column])
		}
		if column > 0 {
			doublePoint(result, 1)
		}
	}
}

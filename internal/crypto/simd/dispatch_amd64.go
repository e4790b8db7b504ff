package simd

import (
	"os"

	"golang.org/x/sys/cpu"
)

// usesIFMA selects the kernels. Setting the environment
// variable CHAINLOG_DISABLE_AVX512 to any value selects AVX2, to measure or test what other
// processors run (journal/decisions/signatures.md).
var usesIFMA = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VBMI2 &&
	os.Getenv("CHAINLOG_DISABLE_AVX512") == ""

// IsSupported reports whether this processor can run Accept.
func IsSupported() bool { return cpu.X86.HasAVX2 && cpu.X86.HasFMA }

// UsesAVX512 reports whether Accept uses AVX-512 IFMA in place of AVX2.
func UsesAVX512() bool { return usesIFMA }

// These functions branch, because a call through a function value would move its operands to the heap.

func addElements(result, a, b *element) {
	if usesIFMA {
		addElementsIFMA(result, a, b)
	} else {
		addElementsAVX2(result, a, b)
	}
}

func subtractElements(result, a, b *element) {
	if usesIFMA {
		subtractElementsIFMA(result, a, b)
	} else {
		subtractElementsAVX2(result, a, b)
	}
}

func multiplyElements(result, a, b *element) {
	if usesIFMA {
		multiplyElementsIFMA(result, a, b)
	} else {
		multiplyElementsAVX2(result, a, b)
	}
}

// squareElement squares a count times. count must be positive.
func squareElement(result, a *element, count int) {
	if usesIFMA {
		squareElementIFMA(result, a, count)
		return
	}
	for ; count > 0; count, a = count-1, result {
		squareElementAVX2(result, a)
	}
}

// unpackElement requires values below 2^255.
func unpackElement(result *element, words *wordVectors) {
	if usesIFMA {
		unpackElementIFMA(result, words)
	} else {
		unpackElementAVX2(result, words)
	}
}

// packElement stores the canonical value of a, which is below p.
func packElement(words *wordVectors, a *element) {
	if usesIFMA {
		packElementIFMA(words, a)
	} else {
		packElementAVX2(words, a)
	}
}

// doublePoint doubles p count times. count must be positive.
func doublePoint(p *point, count int) { doubleLanes(p, count, laneCount) }

// countHalves returns how many halves of four lanes an AVX2 kernel must compute.
func countHalves(usedLaneCount int) int { return 1 + (usedLaneCount-1)/(laneCount/2) }

// doubleLanes is doublePoint, except that it may leave the lanes from usedLaneCount on unchanged.
func doubleLanes(p *point, count, usedLaneCount int) {
	if usesIFMA {
		doublePointIFMA(p, count)
		return
	}
	for range count {
		doublePointAVX2(p, countHalves(usedLaneCount))
	}
}

func addPoint(result, p *point, q *addend) {
	if usesIFMA {
		addPointIFMA(result, p, q)
	} else {
		addPointAVX2(result, p, q)
	}
}

// addTableEntries adds to each lane of p the signed entry that its digit selects in its table.
// It may leave the lanes from usedLaneCount on unchanged.
func addTableEntries(p *point, tables *laneTables, digits *vector, usedLaneCount int) {
	if usesIFMA {
		addTableEntriesIFMA(p, tables, digits)
	} else {
		addTableEntriesAVX2(p, tables, digits, countHalves(usedLaneCount))
	}
}

// hashMessages computes SHA-512 of a 96-byte message. Both are bytes read as little-endian words.
func hashMessages(digests *[2]wordVectors, messages *[3]wordVectors) {
	if usesIFMA {
		hashMessagesIFMA(digests, messages)
	} else {
		hashMessagesAVX2(digests, messages)
	}
}

package simd

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

func requireSupport(t testing.TB) {
	if !IsSupported() {
		t.Skip("this processor lacks AVX2 or FMA")
	}
}

// signItems returns itemCount valid signatures of digests by keyCount keys, in random order.
func signItems(itemCount, keyCount int) []Item {
	keys := make([]ed25519.PrivateKey, keyCount)
	for i := range keys {
		keys[i] = ed25519.NewKeyFromSeed(binary.LittleEndian.AppendUint64(make([]byte, 24), rand.Uint64()))
	}
	items := make([]Item, itemCount)
	for i, order := range rand.Perm(itemCount) {
		key, message := keys[order%keyCount], binary.LittleEndian.AppendUint64(make([]byte, 24), uint64(i))
		items[i] = Item{(*[32]byte)(slices.Clone(key[32:])), message, (*[64]byte)(ed25519.Sign(key, message))}
	}
	return items
}

func clearCache() { sharedCache.sets, sharedPromoter = [cacheSetCount]cacheSet{}, promoter{} }

func benchmarkBatches(b *testing.B, items []Item, batchSize int, accept func([]Item, []bool)) {
	accepted, start := make([]bool, batchSize), 0
	for b.Loop() {
		if start+batchSize > len(items) {
			start = 0
		}
		accept(items[start:start+batchSize], accepted)
		if slices.Contains(accepted, false) {
			b.Fatal("a valid signature was not accepted")
		}
		start += batchSize
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/signature")
}

func BenchmarkAccept(b *testing.B) {
	requireSupport(b)
	for _, keyCount := range []int{1, 2000, 20000, 100000} {
		var items []Item
		for _, batchSize := range []int{1, 4, 8, 16, 64, 1024} {
			b.Run(fmt.Sprintf("keys=%d/batch=%d", keyCount, batchSize), func(b *testing.B) {
				if items == nil {
					items = signItems(max(2*keyCount, 8192), keyCount)
					clearCache()
					// With few keys, this is enough for nearly all to get their large tables.
					for usedCount := 0; usedCount < min(200*keyCount, 500_000); usedCount += len(items) {
						Accept(items, make([]bool, len(items)))
					}
				}
				benchmarkBatches(b, items, batchSize, Accept)
			})
		}
	}
}

func BenchmarkAcceptNewKeys(b *testing.B) {
	requireSupport(b)
	items := signItems(8192, 8192)
	for _, batchSize := range []int{1, 8, 64} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
			benchmarkBatches(b, items, batchSize, func(batch []Item, accepted []bool) {
				if &batch[0] == &items[0] {
					clearCache()
				}
				Accept(batch, accepted)
			})
		})
	}
}

// BenchmarkKernel times one call, which covers eight lanes.
func BenchmarkKernel(b *testing.B) {
	requireSupport(b)
	points, tables := new(pointBuffer), getBaseTables()
	p, q := &points[0], &points[1]
	var digests [2]wordVectors
	items := signItems(laneCount, 1)
	small, large, base := &combTerm{comb: &smallComb, tables: *tables}, &combTerm{comb: &largeComb, tables: *tables}, &combTerm{comb: &baseComb, tables: *tables}
	for _, kernel := range []struct {
		name string
		run  func()
	}{
		{"multiplyElements", func() { multiplyElements(&p.e, &q.e, &q.f) }},
		{"invertElement", func() { p.e = invertElement(curveD) }},
		{"invertNonzeroElement", func() { p.e = invertNonzeroElement(curveD) }},
		{"doublePoint", func() { doublePoint(p, 1) }},
		{"addTableEntries", func() { addTableEntries(p, tables, &base.digits[0], laneCount) }},
		{"sumSmallTerms", func() { sumTerms(p, laneCount, small, base) }},
		{"sumLargeTerms", func() { sumTerms(p, laneCount, large, base) }},
		{"buildBaseTables", func() { baseComb.buildBaseTables(make([]tableEntry, baseComb.countEntries())) }},
		{"buildWideBaseTables", func() { wideBaseComb.buildBaseTables(make([]tableEntry, wideBaseComb.countEntries())) }},
		{"hashChallenges", func() { hashChallenges(&digests, items) }},
		{"reduceScalarOneLane", func() { reduceScalar(digests[0].getLane(0), digests[1].getLane(0)) }},
	} {
		b.Run(kernel.name, func(b *testing.B) {
			for b.Loop() {
				kernel.run()
			}
		})
	}
}

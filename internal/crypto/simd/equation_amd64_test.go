package simd

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func acceptAll(q *Equation, items []Item) bool {
	q.Reset()
	q.AddItems(items)
	return q.AcceptAll()
}

func TestEquationAcceptsNoBatchWithAFlippedBit(t *testing.T) {
	requireSupport(t)
	random, items := rand.New(rand.NewPCG(1, 2)), signItems(3000, 300)
	var q Equation
	for _, itemCount := range []int{1, 2, 7, 9, 257, len(items)} {
		batch := items[:itemCount]
		if !acceptAll(&q, batch) {
			t.Fatalf("%d valid signatures were not accepted", itemCount)
		}
		index := random.IntN(itemCount)
		for _, field := range [][]byte{batch[index].Message, batch[index].Signature[:32], batch[index].Signature[32:], batch[index].PublicKey[:]} {
			bit := random.IntN(8 * len(field))
			field[bit/8] ^= 1 << (bit % 8)
			if acceptAll(&q, batch) {
				t.Fatalf("item %d of %d was accepted with bit %d of a field flipped", index, itemCount, bit)
			}
			field[bit/8] ^= 1 << (bit % 8)
		}
	}
}

// With equal randomizers, the errors of s + 1 and s - 1 would cancel. The pairs lie in one group, in two groups, and in two chunks.
func TestEquationAcceptsNoErrorsThatCancel(t *testing.T) {
	requireSupport(t)
	items := signItems(maxChunkSize+1, 1)
	addToResponse := func(item Item, addend uint64) {
		binary.LittleEndian.PutUint64(item.Signature[32:], binary.LittleEndian.Uint64(item.Signature[32:])+addend)
	}
	for _, index := range []int{1, laneCount, maxChunkSize} {
		addToResponse(items[0], 1)
		addToResponse(items[index], ^uint64(0))
		if acceptAll(new(Equation), items) {
			t.Errorf("the errors of items 0 and %d cancel", index)
		}
		addToResponse(items[0], ^uint64(0))
		addToResponse(items[index], 1)
	}
}

func BenchmarkEquation(b *testing.B) {
	requireSupport(b)
	for _, keyCount := range []int{1, 3200} {
		items := signItems(1<<17, keyCount)
		for range 4 {
			Accept(items, make([]bool, len(items)))
		}
		b.Run(fmt.Sprintf("keys=%d/separate", keyCount), func(b *testing.B) { benchmarkBatches(b, items, 1024, Accept) })
		for _, batchSize := range []int{1024, 2048, 4096, 8192, 16384, 32768} {
			b.Run(fmt.Sprintf("keys=%d/batch=%d", keyCount, batchSize), func(b *testing.B) {
				var q Equation
				benchmarkBatches(b, items, batchSize, func(batch []Item, accepted []bool) {
					copy(accepted, slices.Repeat([]bool{acceptAll(&q, batch)}, len(batch)))
				})
			})
		}
	}
}

package batchhash

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

// checkLengths hashes random messages of the given lengths in one batch.
func checkLengths(t *testing.T, source *rand.ChaCha8, lengths []int) {
	batch, random := Acquire(), rand.New(source)
	defer batch.Release()
	sums, expected := make([][]byte, len(lengths)), make([][sha256.Size]byte, len(lengths))
	for i, length := range lengths {
		content, prefixLength := make([]byte, length), random.IntN(length+1)
		_, _ = source.Read(content)
		sums[i], expected[i] = make([]byte, 16<<random.IntN(2)), sha256.Sum256(content)
		batch.AddMessage(sums[i], content[:prefixLength], content[prefixLength:])
		clear(content)
	}
	batch.Flush()
	for i, sum := range sums {
		if !bytes.HasPrefix(expected[i][:], sum) {
			t.Fatalf("message %d of %d, with %d bytes, has the sum %x, expected %x", i, len(lengths), lengths[i], sum, expected[i])
		}
	}
	if batch.buffer != [len(batch.buffer)]byte{} {
		t.Fatal("a flushed batch still holds content")
	}
}

// runWithEachKernel calls run with each supported kernel as the widest, and with none.
func runWithEachKernel(run func(name string)) {
	supported := kernels
	defer func() { kernels = supported }()
	for index, k := range supported {
		kernels = supported[index:]
		run(fmt.Sprint("lanes=", k.laneCount))
	}
	kernels = nil
	run("library")
}

func TestSumsEqualLibraryAtEveryLength(t *testing.T) {
	lengths := make([]int, maxMessageBytes+2*sha256.BlockSize)
	for i := range lengths {
		lengths[i] = i
	}
	runWithEachKernel(func(name string) {
		t.Run(name, func(t *testing.T) { checkLengths(t, rand.NewChaCha8([32]byte{}), lengths) })
	})
}

func TestSumsEqualLibraryInMixedBatches(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	for range 2000 {
		lengths, maxShift := make([]int, random.IntN(1<<random.IntN(9))), 1+random.IntN(14)
		for i := range lengths {
			lengths[i] = random.IntN(1 << random.IntN(maxShift))
		}
		runWithEachKernel(func(string) { checkLengths(t, source, lengths) })
	}
}

func BenchmarkBatch(b *testing.B) {
	runWithEachKernel(func(name string) {
		for _, length := range []int{65, 730} {
			for _, messageCount := range []int{1, 4, 16, 64} {
				b.Run(fmt.Sprintf("%s/bytes=%d/messages=%d", name, length, messageCount), func(b *testing.B) {
					batch, sum, content := Acquire(), make([]byte, sha256.Size), make([]byte, length)
					for b.Loop() {
						for range messageCount {
							batch.AddMessage(sum, content, nil)
						}
						batch.Flush()
					}
					b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*messageCount), "ns/message")
				})
			}
		}
	})
}

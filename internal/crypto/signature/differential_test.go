package signature

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/crypto/simd"
)

var (
	caseCount = flag.Int("cases", 20000, "number of cases that TestVerdictsEqualTheLibrarys compares")
	firstSeed = flag.Uint64("seed", 1, "seed of the first worker of TestVerdictsEqualTheLibrarys")
)

type verdictCounts struct{ honest, unusualValid, invalid int }

// compareVerdicts checks one generated batch, plus any extra items, against the library's single
// verification. The accelerator must also accept every honest signature by itself, or the library
// would hide its arithmetic errors.
func compareVerdicts(g *caseGenerator, batchSize int, counts *verdictCounts, extraItems ...Item) error {
	items, isHonest := make([]Item, batchSize), make([]bool, batchSize+len(extraItems))
	for i := range items {
		items[i], isHonest[i] = g.generateCase()
	}
	items = append(items, extraItems...)
	actual, accepted := slices.Repeat([]bool{true}, len(items)), slices.Clone(isHonest)
	if isAccelerated {
		simd.Accept(items, accepted)
	}
	VerifyBatch(items, actual)
	for i, item := range items {
		expected := verifyWithLibrary(item)
		if actual[i] != expected || (accepted[i] && !expected) || (isHonest[i] && !accepted[i]) {
			return fmt.Errorf("item %d of %d: verdict %t, library %t, accelerator %t, honest %t: key %x, message %x, signature %x",
				i, len(items), actual[i], expected, accepted[i], isHonest[i], *item.PublicKey, item.Message, *item.Signature)
		}
		switch {
		case isHonest[i]:
			counts.honest++
		case expected:
			counts.unusualValid++
		default:
			counts.invalid++
		}
	}
	return nil
}

func TestVerdictsEqualTheLibrarys(t *testing.T) {
	counts := make([]verdictCounts, max(4, *caseCount/1_000_000))
	limiter := make(chan struct{}, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for worker := range counts {
		workers.Go(func() {
			limiter <- struct{}{}
			defer func() { <-limiter }()
			g := newCaseGenerator(*firstSeed + uint64(worker))
			for remaining := *caseCount / len(counts); remaining > 0 && !t.Failed(); {
				batchSize := min(remaining, g.random.IntN(chooseElement(g.random, []int{4, 20, 70, 600})))
				if err := compareVerdicts(g, batchSize, &counts[worker]); err != nil {
					t.Errorf("seed %d: %v", *firstSeed+uint64(worker), err)
				}
				remaining -= batchSize
			}
		})
	}
	workers.Wait()
	var total verdictCounts
	for _, count := range counts {
		total = verdictCounts{total.honest + count.honest, total.unusualValid + count.unusualValid, total.invalid + count.invalid}
	}
	t.Logf("accelerated: %t, cases: %+v", isAccelerated, total)
	if min(total.honest, total.unusualValid, total.invalid) < *caseCount/10 {
		t.Errorf("a class has under a tenth of the cases: %+v", total)
	}
}

func disableAccelerator(t testing.TB) {
	wasAccelerated := isAccelerated
	isAccelerated = false
	t.Cleanup(func() { isAccelerated = wasAccelerated })
}

func TestVerdictsAreTheSameWithoutTheAccelerator(t *testing.T) {
	disableAccelerator(t)
	g := newCaseGenerator(0)
	for i := range 500 {
		if err := compareVerdicts(g, i%10, new(verdictCounts)); err != nil {
			t.Fatal(err)
		}
	}
}

// These are the 196 test vectors of ZIP-215: each pair of the 14 encodings of small-order points.
func TestSmallOrderSignaturesAreValidButTheirKeysAreRefused(t *testing.T) {
	encodings := map[[32]byte]bool{}
	for _, point := range newCaseGenerator(0).smallPoints {
		encodings[point.encoding] = true
	}
	if len(encodings) != 14 {
		t.Fatalf("found %d encodings of small order, expected 14", len(encodings))
	}
	for key := range encodings {
		if IsValidPublicKey(&key) {
			t.Errorf("key %x may receive authority", key)
		}
		for commitment := range encodings {
			var signature [64]byte
			copy(signature[:], commitment[:])
			if !Verify(&key, []byte("Zcash"), &signature) {
				t.Errorf("key %x with commitment %x was rejected", key, commitment)
			}
		}
	}
}

func FuzzVerdictsEqualTheLibrarys(f *testing.F) {
	g := newCaseGenerator(0)
	for seed := range uint64(30) {
		item, _ := g.generateCase()
		f.Add(item.PublicKey[:], item.Message, item.Signature[:], seed, uint8(seed))
	}
	f.Fuzz(func(t *testing.T, key, message, signature []byte, seed uint64, batchSize uint8) {
		item := Item{PublicKey: new([32]byte), Message: message, Signature: new([64]byte)}
		copy(item.PublicKey[:], key)
		copy(item.Signature[:], signature)
		if err := compareVerdicts(g.forkWithSeed(seed), int(batchSize%20), new(verdictCounts), item); err != nil {
			t.Fatal(err)
		}
	})
}

func BenchmarkVerifyBatch(b *testing.B) {
	g := newCaseGenerator(0)
	var items []Item
	for len(items) < 64 {
		if item, isHonest := g.generateCase(); isHonest && len(item.Message) == 32 {
			items = append(items, item)
		}
	}
	for _, path := range []string{"default", "library"} {
		for _, shape := range [][2]int{{1, 0}, {2, 0}, {4, 0}, {16, 0}, {64, 0}, {64, 1}, {64, 4}, {64, 64}} {
			b.Run(fmt.Sprintf("%s/batch=%d/invalid=%d", path, shape[0], shape[1]), func(b *testing.B) {
				if path == "library" {
					disableAccelerator(b)
				}
				batch, valid := slices.Clone(items[:shape[0]]), make([]bool, shape[0])
				for i := range shape[1] {
					batch[i].Message = g.generateBytes(32)
				}
				for b.Loop() {
					VerifyBatch(batch, valid)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(batch)), "ns/signature")
			})
		}
	}
}

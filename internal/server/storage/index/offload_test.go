package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func openTestObjectStore(t testing.TB, directory string) derived.Store {
	bucket := testutil.Must(objectstore.Open("file://" + directory))
	testutil.RequireNoError(t, objectstore.Claim(t.Context(), bucket, "nl"))
	return derived.NewStore(bucket, "nl", "shards/nl-0/")
}

func TestLookupsMatchAModelAcrossStoredRuns(t *testing.T) {
	const height, boundaryInterval = 4, 301
	random, database, store := rand.New(rand.NewPCG(3, 4)), openTestDatabase(t, vfs.NewMem(), "/index"), openTestObjectStore(t, t.TempDir())
	var keys, sequences []Term // the terms at each position, from 1
	var lastSequences [3]uint64
	openIndex := func() *Index {
		x := testutil.Must(database.OpenIndex(1, 0, uint64(len(keys))))
		x.SetStore(t.Context(), store)
		return x
	}
	makeKey := func() Term { return Term{random.Uint64N(1+random.Uint64N(500)) << 50, 1 << 60} }
	listBoundaries := func(first, last uint64) (positions []uint64, _ error) {
		for position := (first + boundaryInterval - 1) / boundaryInterval * boundaryInterval; position <= last; position += boundaryInterval {
			positions = append(positions, position)
		}
		return positions, nil
	}
	x := openIndex()
	for step := range 70 {
		var postings Postings
		for range 1 + random.IntN(140) {
			stream := random.Uint64N(3)
			lastSequences[stream]++
			keys, sequences = append(keys, makeKey()), append(sequences, Term{stream + 1, lastSequences[stream]})
			postings.Add(TableKey, keys[len(keys)-1], uint64(len(keys)))
			postings.Add(TableSequence, sequences[len(keys)-1], uint64(len(keys)))
		}
		size := uint64(len(keys))
		x.Add(x.GetPosition()+1, size, &postings)
		if testutil.RequireNoError(t, x.Sync()); step%9 == 0 {
			testutil.RequireNoError(t, x.Close())
			x = openIndex()
		}
		for hasProgressed := step%20 < 3 || step == 69; hasProgressed; {
			hasProgressed = testutil.Must(x.Offload(t.Context(), OffloadOptions{Height: height, MaxPosition: size - min(size, 50), ListBoundaries: listBoundaries}))
		}
		for range 5 {
			term, from := makeKey(), 1+random.Uint64N(size)
			to := from + random.Uint64N(size-from+1)
			expected := []uint64{0}
			for position := from; position <= to; position++ {
				if keys[position-1] == term {
					expected = append(expected, position)
				}
			}
			actual, last := testutil.Must(findPositions(x, term, from, to)), testutil.Must(x.FindLast(TableKey, []Term{term}, from, to))[0]
			if !slices.Equal(actual, expected[1:]) || last != slices.Max(expected) {
				t.Fatalf("step %d found %v with last position %d, expected %v", step, actual, last, expected[1:])
			}
			found := testutil.Must(x.FindLast(TableSequence, []Term{sequences[from-1], {3, lastSequences[2] + 1}}, 1, size))
			estimate, missing := testutil.Must(x.EstimateSequence(sequences[from-1], size)), testutil.Must(x.EstimateSequence(Term{2, lastSequences[1] + 1}, size))
			if found[0] != from || found[1]+missing != 0 || estimate < from || estimate != from && len(testutil.Must(listBoundaries(from, estimate))) > 0 {
				t.Fatalf("step %d found the sequence numbers at %v, and estimated %d and %d; expected %d and 0", step, found, estimate, missing, from)
			}
		}
	}
	if stored := x.listStoredRuns(); stored[0].Last != 1<<(height+maxLevel*levelHeight) {
		t.Errorf("the stored runs are %+v, expected one of the highest level first", stored)
	}
	testutil.RequireNoError(t, x.Close())
}

func TestFilterRejectsMostAbsentTerms(t *testing.T) {
	const probeCount = 100_000
	random := rand.New(rand.NewPCG(5, 6))
	for postingsPerTerm, maxPositiveCount := range map[int]int{1: 1000, 4: 10} {
		var postings []Posting
		for len(postings) < blockPostingCount {
			postings = append(postings, slices.Repeat([]Posting{{Term: Term{random.Uint64(), random.Uint64()}}}, postingsPerTerm)...)
		}
		filter, positiveCount := buildFilter(postings), 0
		for range probeCount {
			if visitFilterBits(filter, Term{random.Uint64(), random.Uint64()}, func(cell *byte, mask byte) bool { return *cell&mask != 0 }) {
				positiveCount++
			}
		}
		if t.Log(positiveCount, "false positives"); positiveCount > maxPositiveCount {
			t.Errorf("with %d postings for each term, %d of %d absent terms pass, expected at most %d", postingsPerTerm, positiveCount, probeCount, maxPositiveCount)
		}
	}
}

// A filter whose bits moved would report stored terms as absent.
func TestFilterBitsAreStable(t *testing.T) {
	if actual, expected := buildFilter([]Posting{{Term: Term{1, 2}}, {Term: Term{1, 2}}, {Term: Term{3, 4}}, {Term: Term{3, 4}}}), []byte{14, 0xb3, 0x8a, 0x3e, 0xc5, 0x38}; !slices.Equal(actual, expected) {
		t.Errorf("the filter is %#v, expected %#v", actual, expected)
	}
}

package index

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func openTestDatabase(t testing.TB, fileSystem vfs.FS, directory string) *Database {
	database, err := Open(fileSystem, directory, new(fileutil.WriteMonitor), slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, database.Close()) })
	return database
}

func findPositions(x *Index, term Term, from, to uint64) (positions []uint64, err error) {
	err = x.Visit(TableKey, []Term{term}, from, to, func(posting Posting) bool {
		positions = append(positions, posting.Position)
		return true
	})
	return positions, err
}

// Each reopening discards a suffix, which is then written again with other terms.
func TestLookupsMatchAModelAcrossMergesAndTruncations(t *testing.T) {
	random, database := rand.New(rand.NewPCG(1, 2)), openTestDatabase(t, vfs.NewMem(), "/index")
	terms := []Term{{}, {0, 1}, {0, 2}, {7, 1 << 50}, {1<<64 - 1, 1<<64 - 1}}
	for range 20 {
		terms = append(terms, Term{random.Uint64(), random.Uint64()})
	}
	var model []Term // the term at each position, from 1
	x, err := database.OpenIndex(1, 0, 0)
	testutil.RequireNoError(t, err)
	for step := range 600 {
		var postings Postings
		first := uint64(len(model)) + 1
		for range 1 + random.IntN(60) {
			model = append(model, terms[min(random.IntN(len(terms)), random.IntN(len(terms)))])
			postings.Add(TableKey, model[len(model)-1], uint64(len(model)))
			postings.Add(TableKey, model[len(model)-1], uint64(len(model)))
		}
		x.Add(first, uint64(len(model)), &postings)
		term, from, to := terms[random.IntN(len(terms))], random.Uint64N(first), first+random.Uint64N(uint64(len(model))-first+1)
		var expected []uint64
		for position := max(from, 1); position <= to; position++ {
			if model[position-1] == term {
				expected = append(expected, position)
			}
		}
		if actual, err := findPositions(x, term, from, to); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("step %d found %v, %v; expected %v", step, actual, err, expected)
		}
		// Absent terms make some lookups large enough for several goroutines.
		sortedTerms, lastPositions := slices.Clone(terms), map[Term]uint64{}
		for range step % 2 * 4 * minTermsPerWorker {
			sortedTerms = append(sortedTerms, Term{random.Uint64(), random.Uint64()})
		}
		slices.SortFunc(sortedTerms, Term.Compare)
		to = from + random.Uint64N(to-from+1)
		for position := max(from, 1); position <= to; position++ {
			lastPositions[model[position-1]] = position
		}
		for i, actual := range testutil.Must(x.FindLast(TableKey, sortedTerms, from, to)) {
			if expected := lastPositions[sortedTerms[i]]; actual != expected {
				t.Fatalf("step %d found last position %d of term %v, expected %d", step, actual, sortedTerms[i], expected)
			}
		}
		testutil.RequireNoError(t, x.Sync())
		if step%37 == 36 {
			testutil.RequireNoError(t, x.Close())
			model = model[:len(model)-random.IntN(300)]
			x, err = database.OpenIndex(1, 0, uint64(len(model)))
			testutil.RequireNoError(t, err)
		}
	}
	x.background.Wait()
	if len(x.runs) > 3*mergeFanIn {
		t.Errorf("600 flushes left %d runs", len(x.runs))
	}
	testutil.RequireNoError(t, x.Close())
}

func TestMissingPageResetsTheIndexInsteadOfHidingPostings(t *testing.T) {
	for _, lastPosition := range []uint64{pagePostingCount, 2 * pagePostingCount} {
		database := openTestDatabase(t, vfs.NewMem(), "/index")
		x, err := database.OpenIndex(1, 0, 0)
		testutil.RequireNoError(t, err)
		var postings Postings
		for position := range uint64(2 * pagePostingCount) {
			postings.Add(TableKey, Term{}, position+1)
		}
		x.Add(1, 2*pagePostingCount, &postings)
		testutil.RequireNoError(t, x.Sync())
		key := appendPostingKey(append(x.runs[0].makePrefix(1), byte(TableKey)), Posting{Position: lastPosition})
		testutil.RequireNoError(t, database.pebble.Delete(key, pebble.Sync))
		if _, err := findPositions(x, Term{}, 1, 2*pagePostingCount); !errors.Is(err, ErrIncomplete) || x.GetPosition() != 0 {
			t.Fatalf("the lookup returned %v with the index at position %d, expected ErrIncomplete at 0", err, x.GetPosition())
		}
		testutil.RequireNoError(t, x.Close())
	}
}

func FuzzDecodePage(f *testing.F) {
	f.Add(appendPage(nil, []Posting{{Term{0, 1}, 5}, {Term{0, 2}, 3}, {Term{9, 1 << 60}, 4}}))
	f.Fuzz(func(t *testing.T, page []byte) {
		if postings, err := decodePage(nil, page); err == nil {
			if again, err := decodePage(nil, appendPage(nil, postings)); err != nil || !slices.Equal(again, postings) {
				t.Fatalf("%v decoded again as %v, %v", postings, again, err)
			}
		}
	})
}

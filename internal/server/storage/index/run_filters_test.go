package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestFiltersChangeNoLookupAndStayWithinTheirBudget(t *testing.T) {
	for name, usedBytes := range map[string]int64{"free budget": 0, "exhausted budget": maxRunFilterBytes} {
		t.Run(name, func(t *testing.T) {
			database, random := openTestDatabase(t, vfs.NewMem(), "/index"), rand.New(rand.NewPCG(1, 2))
			database.filterBytes.Store(usedBytes)
			x, terms, lastPositions := testutil.Must(database.OpenIndex(1, 0, 0)), make([]Term, 4000), map[Term]uint64{}
			for i := range terms {
				terms[i] = Term{random.Uint64(), random.Uint64()}
			}
			slices.SortFunc(terms, Term.Compare)
			// The runs are merged meanwhile.
			for position := uint64(1); position <= 2*mergeFanIn+3; position++ {
				var postings Postings
				for _, index := range random.Perm(len(terms))[:3*pagePostingCount] {
					postings.Add(TableKey, terms[index], position)
					lastPositions[terms[index]] = position
				}
				x.Add(position, position, &postings)
				testutil.RequireNoError(t, x.Sync())
				// The last lookup has all filters.
				for range 3 {
					for i, actual := range testutil.Must(x.PollLast(TableKey, terms, 1, position)) {
						if actual != lastPositions[terms[i]] {
							t.Fatalf("after position %d, term %d is at %d, expected %d", position, i, actual, lastPositions[terms[i]])
						}
					}
					x.background.Wait()
				}
			}
			if filterBytes := database.filterBytes.Load() - usedBytes; (filterBytes > 0) != (usedBytes == 0) || len(x.filters) != len(x.runs) {
				t.Errorf("%d filters take %d bytes, expected one for each of %d runs, and bytes only within the budget", len(x.filters), filterBytes, len(x.runs))
			}
			if testutil.RequireNoError(t, x.Close()); database.filterBytes.Load() != usedBytes {
				t.Errorf("filterBytes is %d after Close, expected %d", database.filterBytes.Load(), usedBytes)
			}
		})
	}
}

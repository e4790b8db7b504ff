package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// The postings are in memory, in runs of several tiers, in stored runs, and beyond a run's end after a truncation.
func TestGrantEntriesMatchAModel(t *testing.T) {
	const grantCount = 12
	random, database, store := rand.New(rand.NewPCG(7, 8)), openTestDatabase(t, vfs.NewMem(), "/index"), openTestObjectStore(t, t.TempDir())
	var model []Term // the term at each position, from 1
	lastSequences := map[uint64]uint64{}
	openIndex := func() *Index {
		x := testutil.Must(database.OpenIndex(1, 0, uint64(len(model))))
		x.SetStore(t.Context(), store)
		return x
	}
	x := openIndex()
	for step := range 90 {
		var postings Postings
		for range 1 + random.IntN(400) {
			// Low grants are busy, and no grant has an entry before its own position.
			grant := random.Uint64N(1 + random.Uint64N(min(grantCount, uint64(len(model))+1)))
			high := grant<<StreamBits | random.Uint64N(2)*255
			lastSequences[high]++
			model = append(model, Term{high, lastSequences[high]})
			postings.Add(TableSequence, model[len(model)-1], uint64(len(model)))
		}
		size := uint64(len(model))
		x.Add(x.GetPosition()+1, size, &postings)
		for range 20 {
			grants := slices.DeleteFunc([]uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}, func(uint64) bool { return random.IntN(4) != 0 })
			from, limit := 1+random.Uint64N(size), 1+random.IntN(1+random.IntN(2000))
			to := from + random.Uint64N(size-from+1)
			var expected []uint64
			for position := from; position <= to && len(expected) < limit; position++ {
				if slices.Contains(grants, model[position-1].High>>StreamBits) {
					expected = append(expected, position)
				}
			}
			if actual, err := x.FindGrantEntries(grants, from, to, limit); err != nil || !slices.Equal(actual, expected) {
				t.Fatalf("step %d found %v, %v for grants %v in [%d, %d]; expected %v", step, actual, err, grants, from, to, expected)
			}
		}
		if step%3 != 0 {
			testutil.RequireNoError(t, x.Sync())
		}
		if step%15 == 14 {
			testutil.RequireNoError(t, x.Close())
			for _, lost := range model[len(model)-40:] {
				lastSequences[lost.High]--
			}
			model = model[:len(model)-40]
			x = openIndex()
		}
		for hasProgressed := step%20 == 19; hasProgressed; {
			hasProgressed = testutil.Must(x.Offload(t.Context(), OffloadOptions{
				Height: 7, MaxPosition: size - 500, ListBoundaries: func(_, _ uint64) ([]uint64, error) { return nil, nil },
			}))
		}
	}
	if len(x.listStoredRuns()) == 0 {
		t.Error("the index has no stored run")
	}
	testutil.RequireNoError(t, x.Close())
}

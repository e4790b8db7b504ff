package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestChunksMatchOneSliceAndLeaveEarlierCopiesUnchanged(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var chunks postingChunks
	var expected []Posting
	for step := range 300 {
		copied, expectedCopy := slices.Clone(chunks), slices.Clone(expected)
		added := make([]Posting, random.IntN(chunkPostingCount))
		for i := range added {
			added[i].Position = random.Uint64()
		}
		chunks.add(added)
		expected = append(expected, added...)
		if clear(added); step%7 == 6 {
			count := min(len(expected), random.IntN(2*len(expected)))
			chunks.removeFirst(count)
			expected = expected[count:]
		}
		if !slices.Equal(chunks.concatenate(), expected) || !slices.Equal(copied.concatenate(), expectedCopy) {
			t.Fatalf("step %d: the chunks differ from the expected %d postings, or their copy from %d", step, len(expected), len(expectedCopy))
		}
	}
}

func TestLookupsSearchEveryChunkInMemory(t *testing.T) {
	x := testutil.Must(openTestDatabase(t, vfs.NewMem(), "/index").OpenIndex(1, 0, 0))
	const lastPosition = 3*chunkPostingCount + 1
	for position := uint64(1); position <= lastPosition; position++ {
		var postings Postings
		postings.Add(TableKey, Term{High: position % chunkPostingCount}, position)
		x.Add(position, position, &postings)
	}
	if actual, expected := testutil.Must(findPositions(x, Term{High: 1}, 2, lastPosition)), []uint64{chunkPostingCount + 1, 2*chunkPostingCount + 1, lastPosition}; !slices.Equal(actual, expected) {
		t.Errorf("Visit found positions %v, expected %v", actual, expected)
	}
	if actual, expected := testutil.Must(x.FindLast(TableKey, []Term{{High: 2}, {High: 3}}, 3, chunkPostingCount+1)), []uint64{0, 3}; !slices.Equal(actual, expected) {
		t.Errorf("FindLast found positions %v, expected %v", actual, expected)
	}
	testutil.RequireNoError(t, x.Close())
}

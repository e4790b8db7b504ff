package index

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestPagesOfAnInterruptedFlushHideNoPosting(t *testing.T) {
	database := openTestDatabase(t, vfs.NewMem(), "/index")
	x := testutil.Must(database.OpenIndex(1, 0, 0))
	for range 2 {
		addPosting(x, Term{})
		testutil.RequireNoError(t, x.Sync())
	}
	writer := x.newRunWriter(run{First: 3, Last: 3})
	testutil.RequireNoError(t, errors.Join(writer.writePostings(TableKey, []Posting{{Term{9, 9}, 3}}), writer.commitPages(), writer.batch.Close(), x.Close()))

	// The records are durable up to position 1, so the run from position 3 is the second after the restart.
	x = testutil.Must(database.OpenIndex(1, 0, 1))
	addPosting(x, Term{})
	testutil.RequireNoError(t, x.Sync())
	addPosting(x, Term{9, 9})
	addPosting(x, Term{5, 5})
	addPosting(x, Term{10, 10})
	testutil.RequireNoError(t, x.Sync())
	if positions, err := findPositions(x, Term{5, 5}, 1, 4); err != nil || !slices.Equal(positions, []uint64{4}) {
		t.Fatalf("the lookup found %v, %v; expected position 4", positions, err)
	}
}

func TestIndexOfVersion1IsDropped(t *testing.T) {
	database := openTestDatabase(t, vfs.NewMem(), "/index")
	x := testutil.Must(database.OpenIndex(1, 0, 0))
	addPosting(x, Term{})
	testutil.RequireNoError(t, errors.Join(x.Sync(), x.Close()))
	manifest, closer, err := database.pebble.Get(makeKey(1, keyManifest))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, errors.Join(database.pebble.Set(makeKey(1, keyManifest), append([]byte{1}, manifest[1:]...), pebble.Sync), closer.Close()))
	if position := testutil.Must(database.OpenIndex(1, 0, 1)).GetPosition(); position != 0 {
		t.Fatalf("the index is at position %d, expected 0", position)
	}
}

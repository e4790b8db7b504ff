package index

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSupplementSurvivesARestartUpToTheLogsPosition(t *testing.T) {
	database := openTestDatabase(t, vfs.NewMem(), "/index")
	x := testutil.Must(database.OpenIndex(1, 0, 0))
	requireState := func(from, to, expectedUnscanned uint64, expected ...uint64) {
		t.Helper()
		var actual []uint64
		testutil.RequireNoError(t, x.VisitSupplement([]Term{{1, 1}, {3, 3}}, from, to, func(_ int, position uint64) bool {
			actual = append(actual, position)
			return true
		}))
		if !slices.Equal(actual, expected) || x.GetUnscannedPosition() != expectedUnscanned {
			t.Errorf("the positions are %v with %d unscanned, expected %v with %d", actual, x.GetUnscannedPosition(), expected, expectedUnscanned)
		}
	}
	x.MarkUnscanned(6)
	for range 7 {
		addPosting(x, Term{})
	}
	testutil.RequireNoError(t, errors.Join(x.Sync(), x.AddSupplement(3, 6, []Posting{{Term{1, 1}, 3}, {Term{2, 2}, 4}, {Term{1, 1}, 5}, {Term{3, 3}, 6}})))
	requireState(0, math.MaxUint64, 2, 3, 5, 6)
	requireState(4, 5, 2, 5)
	testutil.RequireNoError(t, x.Close())
	x = testutil.Must(database.OpenIndex(1, 0, 4))
	requireState(0, 7, 2, 3)

	// A scan that began before MarkUnscanned must not undo it.
	x.MarkUnscanned(4)
	testutil.RequireNoError(t, x.AddSupplement(1, 2, nil))
	requireState(0, 7, 4, 3)
}

func TestIndexThatAnEarlierReleaseHasExtendedIsUnscanned(t *testing.T) {
	database := openTestDatabase(t, vfs.NewMem(), "/index")
	x := testutil.Must(database.OpenIndex(1, 0, 0))
	addPosting(x, Term{})
	testutil.RequireNoError(t, x.Sync())
	value, closer, err := database.pebble.Get(makeKey(1, keyUnscanned))
	value = slices.Clone(value)
	addPosting(x, Term{})
	// That release changes the manifest, but not keyUnscanned.
	testutil.RequireNoError(t, errors.Join(err, closer.Close(), x.Sync(), x.Close(), database.pebble.Set(makeKey(1, keyUnscanned), value, nil)))
	if actual := testutil.Must(database.OpenIndex(1, 0, 2)).GetUnscannedPosition(); actual != 2 {
		t.Errorf("GetUnscannedPosition = %d, expected 2", actual)
	}
}

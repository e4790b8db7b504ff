package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestLaterTombstonesIncludeThoseAfterALostSegment(t *testing.T) {
	t.Parallel()
	history := appendEventsThrough(logtest.NewLog(t), segmentLength+1)
	backup := history.CopyVerifier()
	var expected []uint64
	for _, position := range []uint64{2*segmentLength + 1, 3*segmentLength + 1} { // in an object, and in the tail
		expected = append(expected, appendEventsThrough(history, position).Admin.EraseEvent("key", uint64(len(expected))+2, 0))
	}
	bucket := archiveHistory(t, uploadHistories(t), history)
	for _, object := range testutil.Must(bucket.List(t.Context(), "shards/")) {
		if strings.Contains(object.Name, fmt.Sprintf("/%016d/", segmentLength+1)) {
			testutil.RequireNoError(t, bucket.Delete(t.Context(), object.Name))
		}
	}
	listPositions := func(end *verifier.Verifier) (positions []uint64) {
		target := startRestoredNode(t, history, 0, objectstore.RefuseWrites(bucket)).shard
		testutil.RequireNoError(t, ReadLaterTombstones(t.Context(), history.Country.GetRegistry(), nil, end, target, func(*registry.State) []RunningReplica { return nil }, func(position uint64, _ *entry.Tombstone) {
			positions = append(positions, position)
		}))
		return positions
	}
	if actual := listPositions(backup); !slices.Equal(actual, expected) {
		t.Errorf("the tombstones are at positions %v, expected %v", actual, expected)
	}

	recovered := history.Recover(2, 1)
	recovered.AdvanceClock(time.Hour)
	if actual := listPositions(appendEventsThrough(recovered, 5).CopyVerifier()); len(actual) > 0 {
		t.Errorf("the abandoned history gives the tombstones at positions %v", actual)
	}
}

package storage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestLargeEntriesOfTheOpenSegmentLeaveTheDisk(t *testing.T) {
	t.Parallel()
	const payloadBytes = 60 << 10
	h := newHistory(t, 1)
	for h.GetPosition() < 1<<testSegmentHeight-1 {
		h.Admin.AppendEvent("scan", "key", strings.Repeat("x", payloadBytes))
	}
	f := newArchiveFixture(t, h, 1, h.GetPosition())
	testutil.RequireNoError(t, f.runArchivers())
	var err error
	if replica := f.replicas[0]; replica.GetEvictedPosition() == 0 {
		err = fmt.Errorf("none of %d records is evicted, although LocalHistoryBytes is %d", replica.GetPosition(), replica.store.options.LocalHistoryBytes)
	}
	testutil.ExpectFailure(t, "is evicted, although LocalHistoryBytes is 1", err)
}

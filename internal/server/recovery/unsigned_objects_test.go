package recovery

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRecoveryKeepsTheObjectsOfAnEarlierReleaseBeyondTheGivenHead(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	bucket := uploadHistories(t, history)
	changeObjects(t, bucket, "heads/", deleteFile)
	_, err := startRestoredNode(t, history, 5, bucket).planRecovery(giveHead(history, 2*segmentLength))
	testutil.ExpectFailure(t, fmt.Sprintf("covers its objects of positions %d to %d", 2*segmentLength+1, archivedPosition), err)
}

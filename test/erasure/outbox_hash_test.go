package erasure

import (
	"errors"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestOutboxConfirmsNoGuessOfAnErasedPayload(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), t.TempDir()
	appendLine := func(payload string) harness.Result {
		return cluster.Run(`{"id":"1","key":"erased","type":"scanned","payload":"`+payload+`"}`, "append", "nl/rtm", "--outbox-directory", directory)
	}
	appendLine("secret").RequireExitCode(t, 0)
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
	cluster.MustRun("", "compact", "nl/rtm")
	var err error
	if appendLine("wrong guess").ExitCode != appendLine("secret").ExitCode {
		err = errors.New("the outbox tells the erased payload from another")
	}
	testutil.ExpectFailure(t, "tells the erased payload from another", err)
}

package test

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestLeaderExitsOnAWriteErrorAndRejoinsAfterARestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	load := cluster.StartLoad("nl/rtm", 4)
	load.WaitForReceipts(300)

	// With a file size limit of 0, every further write of the process fails with EFBIG.
	leader := cluster.MustFindLeader("nl/rtm")
	if err := unix.Prlimit(leader.GetPID(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil); err != nil {
		t.Fatal(err)
	}
	harness.WaitUntil(t, "the node exits", func() bool { return leader.GetPID() == 0 })
	load.WaitForReceipts(300)

	cluster.MustStart(leader)
	load.WaitForReceipts(300)
	load.StopAndCheck()
}

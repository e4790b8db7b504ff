package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestWritersAppendThroughFollowersAndSurviveTheirFailures(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ConfigureNode: func(config *node.Config) { config.MaxLeaderStreams = 1 }})
	load := cluster.StartLoad("nl/rtm", 12)
	waitForGateway := func() (gateway *devcluster.Process) {
		harness.WaitUntil(t, "a follower has an append stream", func() bool {
			leader := cluster.MustFindLeader("nl/rtm")
			index := slices.IndexFunc(cluster.Nodes, func(process *devcluster.Process) bool {
				return process != leader && countAppendStreams(t, process) > 0
			})
			gateway = cluster.Nodes[max(index, 0)]
			return index >= 0
		})
		load.WaitForReceipts(300)
		return gateway
	}
	killProcess := func(process *devcluster.Process) {
		process.Kill()
		load.WaitForReceipts(1000)
		cluster.MustStart(process)
	}
	pauseProcess := func(process *devcluster.Process) {
		if err := process.Pause(); err != nil {
			t.Fatal(err)
		}
		load.WaitForReceipts(3000)
		if err := process.Resume(); err != nil {
			t.Fatal(err)
		}
	}
	for _, injectFault := range []func(*devcluster.Process){killProcess, pauseProcess} {
		injectFault(waitForGateway())
		waitForGateway()
		injectFault(cluster.MustFindLeader("nl/rtm"))
	}
	load.StopAndCheck()
}

func TestWritersFollowAHandoverWithoutAFailedAppend(t *testing.T) {
	t.Parallel()
	const writerCount = 12
	cluster := harness.StartCluster(t, devcluster.Options{})
	load := cluster.StartLoad("nl/rtm", writerCount)
	load.WaitForReceipts(300)
	former := cluster.MustFindLeader("nl/rtm")
	state, err := cluster.Client.GetRegistry(harness.NewContext(t), "nl")
	testutil.RequireNoError(t, err)
	draining, _ := state.FindNodeByName(former.Name)
	draining.Draining = true
	_, err = cluster.Client.Configure(harness.NewContext(t), "nl", entry.PutNode{Node: draining})
	testutil.RequireNoError(t, err)
	harness.WaitUntil(t, "every writer is connected to the successor", func() bool {
		leader := cluster.MustFindLeader("nl/rtm")
		return leader != former && countAppendStreams(t, former) == 0 && countAppendStreams(t, leader) >= writerCount
	})
	load.WaitForReceipts(300)
	load.StopAndCheck()
}

func countAppendStreams(t *testing.T, process *devcluster.Process) (streamCount int) {
	_, rest, _ := strings.Cut(harness.ScrapeMetrics(t, process.MonitoringAddress), "\nchainlog_append_streams ")
	_, err := fmt.Sscan(rest, &streamCount)
	testutil.RequireNoError(t, err)
	return streamCount
}

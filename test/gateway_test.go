package test

import (
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/node"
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
				return process != leader && !strings.Contains(harness.ScrapeMetrics(t, process.MonitoringAddress), "\nchainlog_append_streams 0\n")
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

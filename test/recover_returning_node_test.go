package test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// restoreBeforeMove restores a country to before a move of nl/rtm to the returned node, which is stopped and keeps its disk.
func restoreBeforeMove(t *testing.T) (*harness.Cluster, *devcluster.Process) {
	t.Helper()
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 4}), filepath.Join(t.TempDir(), "backup")
	replicas, others := partitionNodes(t, cluster, "nl/rtm")
	lost := others[0]
	cluster.MustRun("", "backup", "nl/*", directory)
	cluster.MustRun("", "shard", "move", "nl/rtm", "--from", replicas[0].Name, "--to", lost.Name)
	cluster.MustRun("", "status", "--wait")
	lost.Stop()
	wipeNodes(t, replicas...)
	for _, process := range replicas {
		restoreOnNode(cluster, process, directory)
	}
	cluster.MustStart(replicas...)
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", filepath.Join(directory, "heads"), "--lost-node", lost.Name).ExitCode == 0
	})
	return cluster, lost
}

func TestCompactNamesAReplicaThatTheRegistryDoesNotList(t *testing.T) {
	t.Parallel()
	cluster, lost := restoreBeforeMove(t)
	// The registry becomes longer than the lost node's copy.
	for prefixLength := 8; prefixLength < 12; prefixLength++ {
		cluster.MustRun("", "network", "set", "nl", fmt.Sprint("127.0.0.0/", prefixLength))
	}
	// cluster.Client has cached the abandoned registry.
	logClient := testutil.Must(client.New(testutil.Must(client.LoadOptions(testutil.Must(client.LoadConfig(cluster.ConfigPath))))))
	defer logClient.Close()
	testutil.Must(logClient.GetConfirmedRegistry(harness.NewContext(t), "nl"))
	compactShard := func() error { return operator.CompactShard(harness.NewContext(t), logClient, "nl/rtm", 1, nil) }
	cluster.MustStart(lost)
	var err error
	harness.WaitUntil(t, "compact names the unlisted replica", func() bool {
		err = compactShard()
		return err != nil && strings.Contains(err.Error(), "node "+lost.Name+" stores a replica of nl/rtm")
	})
	t.Run("an erasure reaches it", func(t *testing.T) { testutil.ExpectFailure(t, "no erasure reaches it", err) })
	wipeNodes(t, lost)
	cluster.MustStart(lost)
	testutil.RequireNoError(t, compactShard())
}

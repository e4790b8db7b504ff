package test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// startWithWithheldRegistry starts returned, and requires that its first answer refuses to serve the registry.
func startWithWithheldRegistry(t *testing.T, cluster *harness.Cluster, returned *devcluster.Process) {
	t.Helper()
	cluster.MustStart(returned)
	target := transport.Target{Address: returned.Address, Unauthenticated: true}
	httpClient := transport.NewHTTPClient(nil, target)
	defer httpClient.CloseIdleConnections()
	harness.WaitUntil(t, returned.Name+" withholds the registry", func() bool {
		response, err := transport.Call(harness.NewContext(t), transport.NewReadClient(httpClient, target.GetURL()).GetHead, &api.GetHeadRequest{Shard: "nl/_registry"})
		if err == nil {
			t.Fatalf("node %s serves the abandoned head %s", returned.Name, response.Head)
		}
		return strings.Contains(err.Error(), "withholds")
	})
}

func TestLostNodeWithholdsItsRegistryAfterARecoveryWithoutAnEpoch(t *testing.T) {
	t.Parallel()
	for _, changeCount := range []int{0, 6} {
		t.Run(fmt.Sprint(changeCount, " changes since the recovery"), func(t *testing.T) {
			t.Parallel()
			cluster, directory := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial}), t.TempDir()
			cluster.MustRun("", "backup", "nl/*", directory)
			setThreeAllowlists(cluster)
			lost := cluster.Nodes[2]
			recoverWithoutNode(t, cluster, directory, cluster.Nodes[:2], lost, lost.Stop)
			for i := range changeCount {
				cluster.MustRun("", "network", "set", "nl", fmt.Sprint("127.0.0.0/", 16+i))
			}
			cluster.UpgradeStoppedCountry()
			startWithWithheldRegistry(t, cluster, lost)
			waitForProblem(t, cluster, "registry_withheld")
			cluster.MustRun("", "network", "set", "nl", "127.0.0.1/32")
			if result := cluster.MustRun("", "network", "show", "nl"); !strings.Contains(result.Stdout, "127.0.0.1/32") {
				t.Fatalf("the registry lacks the allowlist that was set after the recovery: %s", result)
			}

			reader := cluster.Client.GetCertificate()
			receipt := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(harness.FormatEvents("key", 1), "append", "nl/rtm"))
			harness.WaitUntil(t, "the lost node has the new record", func() bool {
				return callFromAddress(t, 1, reader, lost, "ReadService/GetHead", fmt.Sprintf(`{"shard":"nl/rtm","minPosition":%d}`, receipt.Position)) == ""
			})
			if code := callFromAddress(t, 2, reader, lost, "ReadService/GetRecords", fmt.Sprintf(`{"shard":"nl/rtm","positions":[%d]}`, receipt.Position)); code != entry.CodeNotReady {
				t.Fatalf("GetRecords from 127.0.0.2 has the code %q, expected %q", code, entry.CodeNotReady)
			}
			cluster.MustRun("", "read", "nl/rtm")

			cluster.Nodes[1].Stop()
			status := harness.DecodeLine[struct{ Position int }](t, cluster.Run("", "status", "nl/_registry"))
			if status.Position == 0 || status.Position > 2+changeCount {
				t.Fatalf("status reports position %d, expected one of the recovered registry of size %d", status.Position, 2+changeCount)
			}
		})
	}
}

func TestWithheldRegistryBlocksNoFurtherRecovery(t *testing.T) {
	t.Parallel()
	cluster, olderDirectory, newerDirectory := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial}), t.TempDir(), t.TempDir()
	cluster.MustRun("", "backup", "nl/*", olderDirectory)
	cluster.MustRun("", "network", "set", "nl", "127.0.0.0/8")
	cluster.MustRun(`{"key":"newer-key","type":"gate_in"}`, "append", "nl/rtm")
	cluster.MustRun("", "backup", "nl/*", newerDirectory)
	wipeNodes(t, cluster.Nodes...)
	restoreOnNode(cluster, cluster.Nodes[0], olderDirectory)
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "the registry resumes", func() bool {
		return cluster.Run("", "recover", "nl/_registry", "--head", filepath.Join(olderDirectory, "heads")).ExitCode == 0
	})
	cluster.MustRun("", "status", "nl/_registry", "--wait")
	cluster.UpgradeStoppedCountry()
	restored := cluster.Nodes[2]
	wipeNodes(t, restored)
	restoreOnNode(cluster, restored, newerDirectory)
	startWithWithheldRegistry(t, cluster, restored)
	if err := waitForRecoverOutcome(t, cluster, "has the registry up to position", "nl/rtm", "--head", filepath.Join(newerDirectory, "heads", "nl.rtm.head")); err != nil {
		t.Fatal(err)
	}

	wipeNodes(t, cluster.Nodes[:2]...)
	cluster.MustStart(cluster.Nodes[:2]...)
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", filepath.Join(newerDirectory, "heads")).ExitCode == 0
	})
	cluster.MustRun("", "upgrade", "migrate", "nl")
	cluster.MustRun("", "status", "--wait")
	if result := cluster.MustRun("", "network", "show", "nl"); !strings.Contains(result.Stdout, "127.0.0.0/8") {
		t.Fatalf("the registry lacks the newer backup's allowlist: %s", result)
	}
	if result := cluster.MustRun("", "read", "nl/rtm"); !strings.Contains(result.Stdout, "newer-key") {
		t.Fatalf("the shard lacks the newer backup's event: %s", result)
	}
}

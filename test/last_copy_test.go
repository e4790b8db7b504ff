package test

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestNoOutputFileReplacesAKeyOrAnotherCertificate(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	appendForReceipts(t, cluster, 1)
	for _, name := range []string{"root-1.key", "nl/nl-2/node.crt"} {
		path := filepath.Join(cluster.Directory, name)
		for _, command := range []string{
			"prove nl/rtm 2 --output", "prove nl/rtm --key key --output", "audit nl/rtm --save-head", "certificate renew nl nl-1 --output",
		} {
			expectedHashes := hashFiles(t, path)
			result := cluster.Run("", append(strings.Fields(command), path)...)
			if !strings.Contains(result.String(), "was not replaced") || !maps.Equal(hashFiles(t, path), expectedHashes) {
				t.Errorf("expected %q to leave %s unchanged: %s", command, name, result)
			}
		}
	}
}

func TestRecoverWaitsForAnAbsentNodeThatMayHoldTheLastCopy(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts, absent := saveOnTwoNodes(t, cluster), cluster.Nodes[0]
	testutil.RequireNoError(t, cluster.Nodes[1].Wipe())
	cluster.MustStart(cluster.Nodes[1:]...)
	result := cluster.Run("", "recover", "nl/*", "--lost-node", cluster.Nodes[1].Name)
	if result.RequireExitCode(t, 3); !strings.Contains(result.String(), "--lost-node "+absent.Name) {
		t.Errorf("the refusal does not name node %s: %s", absent.Name, result)
	}
	cluster.MustRun("", "recover", "nl/_registry", "--lost-node", absent.Name)
	cluster.MustStart(absent)
	cluster.MustRun("", "status", "--wait")
	requireReceiptsInLog(t, cluster, receipts)
}

func TestLogSurvivesAStartWithoutItsSegments(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.Nodes[2].Kill()
	// After a compaction, the write-ahead logs start beyond the third node's log.
	cluster.MustRun(`{"key":"erased","type":"gate_in"}`, "append", "nl/rtm")
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
	cluster.RequireFailureAtTimeout(time.Second, harness.Failure{ExitCode: 1, Texts: []string{"replica nl-3"}, ExcludedTexts: []string{"replica nl-1", "replica nl-2"}}, "", "compact", "nl/rtm")
	receipts := appendForReceipts(t, cluster, 100)
	cluster.Nodes[0].Kill()
	cluster.Nodes[1].Kill()
	var volumeMounters []func()
	for _, process := range cluster.Nodes[:2] {
		directory := filepath.Join(process.DataDirectory, "storage")
		volumeMounters = append(volumeMounters, saveImage(t, directory))
		testutil.RequireNoError(t, os.RemoveAll(directory))
	}
	cluster.MustStart(cluster.Nodes...)
	cluster.RequireFailureAtTimeout(time.Second, harness.Failure{ExitCode: 3}, harness.FormatEvents("refused", 1), "append", "nl/rtm")
	for index, mountVolume := range volumeMounters {
		cluster.Nodes[index].Stop()
		mountVolume()
	}
	cluster.MustStart(cluster.Nodes[:2]...)
	recoverAfterReceipts(cluster, receipts)
	cluster.MustRun("", "status", "--wait")
	requireReceiptsInLog(t, cluster, receipts)
}

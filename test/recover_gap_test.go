package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// createGap stops all nodes. Only the write-ahead logs of the first two then have the entries of appendAfterGap, which include
// markers, and no disk has the entry before those.
func createGap(t *testing.T, cluster *harness.Cluster, appendAfterGap func(), markers ...string) {
	t.Helper()
	survivors, images := cluster.Nodes[:2], []string{t.TempDir(), t.TempDir()}
	getShardPath := func(process *devcluster.Process) string {
		return filepath.Join(process.DataDirectory, "storage", "shards", "nl.rtm")
	}
	cluster.MustRun("", "compact", "nl/rtm") // syncs the stores
	for index, process := range survivors {
		process.Stop()
		testutil.RequireNoError(t, os.CopyFS(images[index], os.DirFS(getShardPath(process))))
	}
	// A periodic wipe of a write-ahead log may precede the kill.
	harness.WaitUntil(t, "the write-ahead logs hold the events after the gap", func() bool {
		cluster.MustStart(survivors...)
		cluster.MustRun(`{"key":"gap","type":"gate_in"}`, "append", "nl/rtm")
		cluster.MustRun("", "status", "--wait")
		cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead logs
		cluster.Nodes[2].Stop()                  // so that each receipt needs both survivors
		appendAfterGap()
		isLogged := true
		for _, process := range survivors {
			process.Kill()
			for _, marker := range markers {
				isLogged = isLogged && len(findWriteAheadFiles(process, marker)) > 0
			}
		}
		cluster.MustStart(cluster.Nodes[2])
		return isLogged
	})
	wipeNodes(t, cluster.Nodes[2])
	for index, process := range survivors {
		testutil.RequireNoError(t, errors.Join(os.RemoveAll(getShardPath(process)), os.CopyFS(getShardPath(process), os.DirFS(images[index]))))
	}
}

func TestAcceptedGapAppliesTheTombstonesOfTheWriteAheadLogsToTheQuarantine(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts := appendForReceipts(t, cluster, 3)
	createGap(t, cluster, func() {
		cluster.MustRun(`{"key":"erased","type":"gate_in","payload":"erased-payload"}`, "append", "nl/rtm")
		cluster.MustRun(`{"key":"kept","type":"gate_in","payload":"kept-payload"}`, "append", "nl/rtm")
		cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
		cluster.MustRun(`{"key":"erased","type":"gate_in","payload":"later-payload"}`, "append", "nl/rtm")
	}, "erased-payload", "kept-payload", "later-payload")
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "hold entries that may be receipts", "nl/rtm")
	result := cluster.MustRun("", "recover", "nl/rtm", "--accept-loss-after", fmt.Sprint("nl/rtm=", receipts[2].Position))
	quarantine := getQuarantinePath(cluster.GetNode(harness.DecodeLine[struct{ Node string }](t, result).Node))
	harness.WaitUntil(t, "the other shards resume", func() bool { return cluster.RecoverWithLoss("nl/*").ExitCode == 0 })
	waitUntilCompactNames(t, cluster, quarantine, func() bool { return !hasFileWithText(t, quarantine, "erased-payload") })
	if !hasFileWithText(t, quarantine, "kept-payload") || !hasFileWithText(t, quarantine, "later-payload") {
		t.Error("the quarantine lacks an event that is not erased")
	}
}

func TestAcceptedGapKeepsTheEntriesOfTheWriteAheadLogsInTheQuarantine(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	survivors, receipts := cluster.Nodes[:2], appendForReceipts(t, cluster, 3)
	createGap(t, cluster, func() {
		cluster.MustRun(`{"key":"erased","type":"gate_in","payload":"erased-payload"}`, "append", "nl/rtm")
		cluster.MustRun(`{"key":"kept","type":"gate_in","payload":"kept-payload"}`, "append", "nl/rtm")
	}, "erased-payload", "kept-payload")
	// Each log then has one of the two events.
	corruptWriteAheadLog(t, survivors[0], "erased-payload")
	corruptWriteAheadLog(t, survivors[1], "kept-payload")
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "hold entries that may be receipts", "nl/rtm")
	if hasFileWithText(t, filepath.Join(survivors[0].DataDirectory, "storage"), "kept-payload") {
		t.Fatal("the storage has an entry after the gap before its loss is accepted")
	}
	result := cluster.MustRun("", "recover", "nl/rtm", "--accept-loss-after", fmt.Sprint("nl/rtm=", receipts[2].Position))
	keeper := cluster.GetNode(harness.DecodeLine[struct{ Node string }](t, result).Node)
	harness.WaitUntil(t, "the other shards resume", func() bool { return cluster.RecoverWithLoss("nl/*").ExitCode == 0 })
	requireReceiptsInLog(t, cluster, append(receipts, appendForReceipts(t, cluster, 1)...))
	quarantine := getQuarantinePath(keeper)
	if !hasFileWithText(t, quarantine, "erased-payload") {
		t.Fatal("the quarantine lacks the entries after the gap")
	}

	waitForProblem(t, cluster, "records_quarantined")
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
	waitUntilCompactNames(t, cluster, quarantine, func() bool { return !hasFileWithText(t, keeper.DataDirectory, "erased-payload") })
	if !hasFileWithText(t, quarantine, "kept-payload") {
		t.Error("the quarantine lacks the event that is not erased")
	}
	testutil.RequireNoError(t, os.RemoveAll(quarantine))
	cluster.MustRun("", "status", "--wait")
	cluster.MustRun("", "compact", "nl/rtm")
}

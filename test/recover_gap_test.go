package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestAcceptedGapAppliesTheTombstonesOfTheWriteAheadLogsToTheQuarantine(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts := appendForReceipts(t, cluster, 3)
	cluster.CreateGap(func() {
		cluster.MustRun(`{"key":"erased","type":"gate_in","payload":"erased-payload"}`, "append", "nl/rtm")
		cluster.MustRun(`{"key":"kept","type":"gate_in","payload":"kept-payload"}`, "append", "nl/rtm")
		cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
		cluster.MustRun(`{"key":"erased","type":"gate_in","payload":"later-payload"}`, "append", "nl/rtm")
		cluster.MustRun(`{"key":"probe","type":"gate_in","payload":"probe-payload"}`, "append", "nl/rtm")
	}, "erased-payload", "kept-payload", "later-payload", "probe-payload")
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "hold entries that may be receipts", "nl/rtm")
	cluster.RecoverRegistry()
	result := cluster.MustRun("", "recover", "nl/rtm", "--accept-loss-after", fmt.Sprint("nl/rtm=", receipts[2].Position))
	quarantine := getQuarantinePath(cluster.GetNode(harness.DecodeLine[struct{ Node string }](t, result).Node))
	harness.WaitUntil(t, "the other shards resume", func() bool { return cluster.RecoverWithLoss("nl/*").ExitCode == 0 })
	// The erasure of this key shows that an erasure pass has ended.
	cluster.MustRun("", "erase", "nl/rtm", "--key", "probe")
	waitUntilCompactNames(t, cluster, quarantine, func() bool { return !hasFileWithText(t, quarantine, "probe-payload") })
	var err error
	if hasFileWithText(t, quarantine, "erased-payload") {
		err = errors.New("the quarantine keeps an event beside its tombstone")
	}
	testutil.ExpectFailure(t, "beside its tombstone", err)
	if !hasFileWithText(t, quarantine, "kept-payload") || !hasFileWithText(t, quarantine, "later-payload") {
		t.Error("the quarantine lacks an event that is not erased")
	}
}

func TestAcceptedGapKeepsAnEventWhoseTombstoneWasRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts := appendForReceipts(t, cluster, 3)
	cluster.CreateGap(func() {
		ctx := harness.NewContext(t)
		tombstones := cluster.NewKeyTombstones("nl/rtm", []byte("held"))
		tombstones[0].Tombstone.Condition = &entry.ErasureCondition{Position: testutil.Must(cluster.Client.GetConfirmedHead(ctx, "nl/rtm", 0)).Size}
		cluster.MustRun(`{"key":"held","type":"customs_hold","payload":"held-payload"}`, "append", "nl/rtm")
		testutil.RequireCode(t, cluster.Client.AppendEntries(ctx, "nl/rtm", tombstones...)[0].Err, entry.CodeConditionFailed)
		cluster.MustRun(`{"key":"probe","type":"gate_in","payload":"probe-payload"}`, "append", "nl/rtm")
	}, "held-payload", "probe-payload")
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "hold entries that may be receipts", "nl/rtm")
	cluster.RecoverRegistry()
	result := cluster.MustRun("", "recover", "nl/rtm", "--accept-loss-after", fmt.Sprint("nl/rtm=", receipts[2].Position))
	quarantine := getQuarantinePath(cluster.GetNode(harness.DecodeLine[struct{ Node string }](t, result).Node))
	harness.WaitUntil(t, "the other shards resume", func() bool { return cluster.RecoverWithLoss("nl/*").ExitCode == 0 })
	cluster.MustRun("", "erase", "nl/rtm", "--key", "probe")
	waitUntilCompactNames(t, cluster, quarantine, func() bool { return !hasFileWithText(t, quarantine, "probe-payload") })
	if !hasFileWithText(t, quarantine, "held-payload") {
		t.Error("the quarantine lacks the event whose erasure was refused")
	}
}

func TestAcceptedGapKeepsTheEntriesOfTheWriteAheadLogsInTheQuarantine(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	survivors, receipts := cluster.Nodes[:2], appendForReceipts(t, cluster, 3)
	cluster.CreateGap(func() {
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
	cluster.RecoverRegistry()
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

package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestErasureReachesAbandonedKeysAndUncommittedEventsOfAFormerReplica(t *testing.T) {
	t.Parallel()
	f := startMoveFixture(t)
	f.MustRun(`{"key":"abandoned","type":"scanned","payload":"`+abandonedPayload+`"}`, "append", "nl/rtm")
	const keptPayload, committedPayload = `"MARKER-kept"`, `"MARKER-committed"`
	f.MustRun(`{"key":"committed","type":"scanned","payload":`+committedPayload+`}`, "append", "nl/rtm")
	var uncommittedKey string
	attemptCount := 0
	// The leader can resign before the event arrives.
	harness.WaitUntil(t, "the leader has an uncommitted event", func() bool {
		if attemptCount++; attemptCount > 1 {
			f.MustStart(f.current)
		}
		appendForReceipts(t, f.Cluster, 1)
		if f.MustFindLeader("nl/rtm") == f.current {
			f.outgoing, f.current = f.current, f.outgoing
		}
		uncommittedKey = fmt.Sprint("uncommitted-", attemptCount)
		request := &api.AppendRequest{Shard: "nl/rtm", Entries: [][]byte{f.SignVerbatim("nl/rtm",
			entry.NewEvent("scanned", []byte(uncommittedKey), nil), entry.NewEvent("scanned", []byte("kept"), []byte(keptPayload)))}}
		leader := testutil.Must(f.Client.GetEndpoint(harness.NewContext(t), "nl", f.outgoing.Name))
		// The leader resigns at once if the connection closes.
		testutil.RequireNoError(t, f.current.Pause())
		defer f.current.Kill()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		// A Writer could be connected to the paused follower. Without a majority, no result is a receipt.
		_, _ = transport.Call(ctx, transport.NewAppendClient(leader.HTTPClient, leader.URL).Append, request)
		return hasFileWithText(t, filepath.Join(f.outgoing.DataDirectory, "wal"), uncommittedKey)
	})
	f.outgoing.Kill()
	wipeNodes(t, f.current, f.lagging)
	restoreOnNode(f.Cluster, f.current, f.backupDirectory)
	f.MustStart(f.current, f.lagging)
	harness.WaitUntil(t, "recover succeeds", func() bool {
		return f.Run("", "recover", "nl/rtm", "--head", f.headDirectory, "--lost-node", f.outgoing.Name).ExitCode == 0
	})
	f.MustRun("", "shard", "move", "nl/rtm", "--from", f.outgoing.Name, "--to", f.incoming.Name)
	f.waitForFullReplication(t)
	f.MustRun("", "erase", "nl/rtm", "--key", "abandoned")
	if !hasFileWithText(t, f.outgoing.DataDirectory, abandonedPayload) {
		t.Fatal("the former replica lacks the abandoned event before it has the tombstone")
	}

	f.MustRun(fmt.Sprintf(`{"key":%q,"type":"scanned"}`, uncommittedKey), "append", "nl/rtm")
	f.MustRun("", "erase", "nl/rtm", "--key", uncommittedKey)
	f.MustStart(f.outgoing)
	quarantine := getQuarantinePath(f.outgoing)
	endpoint := testutil.Must(f.Client.GetEndpoint(harness.NewContext(t), "nl", f.outgoing.Name))
	// Other errors pass once the node has its registry and its peers.
	harness.WaitUntil(t, "Compact names the quarantine of the former replica", func() bool {
		_, err := transport.Call(harness.NewContext(t), transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL).Compact, &api.CompactRequest{Shard: "nl/rtm"})
		if err == nil {
			t.Fatal("Compact has succeeded beside abandoned records")
		} else if strings.Contains(err.Error(), "replace its disk") {
			t.Fatal(err)
		}
		return strings.Contains(err.Error(), quarantine)
	})
	for _, erased := range []string{abandonedPayload, uncommittedKey} {
		if hasFileWithText(t, f.outgoing.DataDirectory, erased) {
			t.Errorf("the former replica keeps %s", erased)
		}
	}
	if !hasFileWithText(t, quarantine, keptPayload) || !hasFileWithText(t, quarantine, committedPayload) {
		t.Error("the quarantine lacks an event that is not erased")
	}
	testutil.RequireNoError(t, os.RemoveAll(quarantine))
	f.MustRun("", "status", "nl/rtm", "--wait")
	f.MustRun("", "compact", "nl/rtm")
}

func TestEraseCoversAKeyThatOnlyAFormerReplicaHasAtTheFirstFeatureLevel(t *testing.T) {
	t.Parallel()
	f := startMoveFixtureAtLevel(t, entry.FeatureLevelInitial)
	f.MustRun(`{"key":"abandoned","type":"scanned","payload":"`+abandonedPayload+`"}`, "append", "nl/rtm")
	f.Run("", "erase", "nl/rtm", "--key", "mistyped").RequireExitCode(t, 3)
	f.loseSuccessors(t)
	f.outgoing.Stop()
	wipeNodes(t, f.lagging)
	f.MustStart(f.current, f.lagging, f.incoming)
	f.waitForRecovery(t, "--head", f.headDirectory, "--lost-node", f.outgoing.Name)
	f.UpgradeStoppedCountry()
	f.MustRun("", "erase", "nl/rtm", "--key", "unknown while the former replica is down")
	f.MustRun("", "erase", "nl/rtm", "--key", "abandoned", "--prepare", filepath.Join(t.TempDir(), "proposal"))
	f.MustStart(f.outgoing)
	f.MustRun("", "erase", "nl/rtm", "--key", "abandoned")
	appendForReceipts(t, f.Cluster, 60)
	harness.WaitUntil(t, "the former replica has erased the event", func() bool {
		return f.Run("", "compact", "nl/rtm", "--timeout", "2s").ExitCode == 0 && !hasFileWithText(t, f.outgoing.DataDirectory, abandonedPayload)
	})
}

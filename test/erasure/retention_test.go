package erasure

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// startBackdatedCluster returns a cluster whose log time is three days late, and jumps to the present at its first requested checkpoint.
func startBackdatedCluster(t *testing.T, options devcluster.Options) *harness.Cluster {
	options.ConfigureNode = func(config *node.Config) { config.InitialLogAge = node.Duration(72 * time.Hour) }
	return harness.StartCluster(t, options)
}

func auditShard(t *testing.T, cluster *harness.Cluster) audit.Findings {
	t.Helper()
	return harness.DecodeLine[audit.Findings](t, cluster.MustRun("", "audit", "nl/rtm"))
}

func TestRetentionErasesOldEventsEverywhereExceptThoseOfHeldKeys(t *testing.T) {
	t.Parallel()
	const fillerCount = 2500
	cluster, backupDirectory := startBackdatedCluster(t, devcluster.Options{ViewCount: 2}), t.TempDir()
	cluster.MustRun(harness.FormatEvents("old", fillerCount), "append", "nl/rtm")
	receipts := []harness.ResultLine{appendMarker(t, cluster, "erased", "first"), appendMarker(t, cluster, "kept", "kept"), appendMarker(t, cluster, "partial", "single")}
	cluster.MustRun("", "legal-hold", "add", "nl/rtm", "--key", "MARKER-kept-key", "--case", "case")
	cluster.MustRun("", "checkpoint", "nl/rtm", "--wait-attested")
	receipts = append(receipts, appendMarker(t, cluster, "partial", "remaining"))
	backUp(t, cluster, backupDirectory)

	// Another leader continues the policy, without a command.
	policy := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun("", "retention", "set", "nl/rtm", "--erase-after", "1d"))
	leader := cluster.MustFindLeader("nl/rtm")
	leader.Kill()
	harness.WaitUntil(t, "the old events are swept", func() bool {
		return harness.DecodeLine[client.RetentionStatus](t, cluster.MustRun("", "retention", "show", "nl/rtm")).SweptPosition >= receipts[2].Position
	})
	cluster.MustStart(leader)
	cluster.MustRun("", "compact", "nl/rtm")
	backUp(t, cluster, backupDirectory)
	erased := []string{"MARKER-erased-key", "MARKER-first-payload", "MARKER-single-payload"}
	requireNoMarkers(t, backupDirectory, erased...)
	for _, process := range cluster.Nodes {
		requireNoMarkers(t, process.DataDirectory, erased...)
	}
	checkpoint := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun("", "checkpoint", "nl/rtm", "--wait-attested"))
	harness.WaitUntil(t, "the views hold no erased content", func() bool {
		files := findMarkerFiles(t, cluster.Directory)
		return !slices.ContainsFunc(erased, func(marker string) bool { return len(files[marker]) > 0 })
	})
	for name, output := range readAllInterfaces(t, cluster, receipts, checkpoint.Position) {
		found := findMarkers(output)
		if slices.ContainsFunc(erased, func(marker string) bool { return slices.Contains(found, marker) }) ||
			!slices.Contains(found, "MARKER-kept-payload") || !slices.Contains(found, "MARKER-remaining-payload") {
			t.Errorf("after the sweep, %s shows %v", name, found)
		}
	}
	historyPath := filepath.Join(t.TempDir(), "history.json")
	cluster.MustRun("", "prove", "nl/rtm", "--key", "MARKER-partial-key", "--output", historyPath)
	cluster.MustRun("", "verify", historyPath, "--trust", cluster.TrustPath)
	requireChainVerifies(t, cluster, receipts)
	requireViewRestores(t, cluster)

	cluster.MustRun("", "legal-hold", "release", "nl/rtm", "--key", "MARKER-kept-key")
	cluster.MustRun("", "compact", "nl/rtm")
	for _, process := range cluster.Nodes {
		requireNoMarkers(t, process.DataDirectory, "MARKER-kept-key", "MARKER-kept-payload")
	}
	expected := audit.PolicyErasure{
		PolicyPosition: policy.Position, EraseAfter: 24 * 60 * 60, EventCount: fillerCount + 3, FirstPosition: receipts[0].Position - fillerCount, LastPosition: receipts[2].Position,
	}
	if findings := auditShard(t, cluster); len(findings.Retention) != 1 || findings.Retention[0] != expected || findings.ErasedEventCount != expected.EventCount {
		t.Errorf("the audit found %+v, expected %+v", findings, expected)
	}
}

func TestJumpOfLogTimeErasesNothingUntilAnOperatorSignsTheTime(t *testing.T) {
	t.Parallel()
	cluster := startBackdatedCluster(t, devcluster.Options{})
	appendMarker(t, cluster, "erased", "erased")
	cluster.MustRun("", "retention", "set", "nl/rtm", "--erase-after", "1h")
	cluster.MustRun("", "checkpoint", "nl/rtm")
	cluster.MustRun("", "compact", "nl/rtm")
	for _, process := range cluster.Nodes {
		process.Kill()
	}
	cluster.MustStart(cluster.Nodes...)
	cluster.MustRun("", "compact", "nl/rtm")
	if findings := auditShard(t, cluster); findings.ErasedEventCount != 0 {
		t.Fatalf("after a jump of log time the audit found %+v, expected no erased event", findings)
	}
	harness.WaitUntil(t, "status reports the retention clock", func() bool { return strings.Contains(cluster.Run("", "status").Stdout, "retention_clock_behind") })

	cluster.MustRun("", "retention", "set", "nl/rtm", "--erase-after", "1h")
	cluster.MustRun("", "compact", "nl/rtm")
	requireNoMarkers(t, cluster.Directory, "MARKER-erased-key", "MARKER-erased-payload")
}

func TestEventsAreErasedWhenTheyReachTheAge(t *testing.T) {
	t.Parallel()
	const eraseAfter = 2 * time.Second
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.MustRun("", "retention", "set", "nl/rtm", "--erase-after", eraseAfter.String())
	var lastPosition uint64
	harness.WaitUntil(t, "a sweep has erased events that followed the policy", func() bool {
		lastPosition = harness.AppendAndGetPosition(t, cluster, 20)
		return auditShard(t, cluster).ErasedEventCount > 20
	})
	harness.WaitUntil(t, "the idle shard has erased every event", func() bool {
		return harness.DecodeLine[client.RetentionStatus](t, cluster.MustRun("", "retention", "show", "nl/rtm")).SweptPosition >= lastPosition
	})
	type event struct {
		ErasedBy uint64 `json:"erased_by"`
	}
	records := harness.DecodeLines[struct {
		Timestamp time.Time
		Events    []event
	}](t, cluster.MustRun("", "read", "nl/rtm"))
	for index, record := range records {
		for _, event := range record.Events {
			if event.ErasedBy == 0 || records[event.ErasedBy-1].Timestamp.Sub(record.Timestamp) < eraseAfter {
				t.Fatalf("position %d cites position %d, expected a tombstone at least %s later", index+1, event.ErasedBy, eraseAfter)
			}
		}
	}
}

func TestRestoreThatLosesALegalHoldSuspendsRetention(t *testing.T) {
	t.Parallel()
	cluster, directory := startBackdatedCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), t.TempDir()
	appendMarker(t, cluster, "erased", "erased")
	appendMarker(t, cluster, "kept", "kept")
	addHold := func(key, caseName string) {
		cluster.MustRun("", "legal-hold", "add", "nl/rtm", "--key", key, "--case", caseName)
	}
	addHold("MARKER-erased-key", "first")
	addHold("MARKER-kept-key", "first")
	cluster.MustRun("", "checkpoint", "nl/rtm")
	cluster.MustRun("", "retention", "set", "nl/rtm", "--erase-after", "1d")
	cluster.MustRun("", "compact", "nl/rtm")
	// The next sweep is an hour away, so the backup has two due events without a hold.
	cluster.MustRun("", "legal-hold", "release", "nl/rtm", "--case", "first")
	backUp(t, cluster, directory)
	addHold("MARKER-kept-key", "second")

	process := cluster.Nodes[0]
	wipeProcesses(t, process)
	cluster.MustRun("", "restore", "nl/*", directory, "--config", process.Command[slices.Index(process.Command, "--config")+1])
	cluster.MustStart(process)
	cluster.MustRun("", "recover", "nl/*", "--head", filepath.Join(directory, "heads"))
	cluster.MustRun("", "compact", "nl/rtm")
	if findings := auditShard(t, cluster); findings.ErasedEventCount != 0 {
		t.Fatalf("after the restore the audit found %+v, expected no erased event", findings)
	}
	isSuspended := func() bool { return strings.Contains(cluster.Run("", "status").Stdout, "retention_suspended") }
	harness.WaitUntil(t, "status reports the suspended policy", isSuspended)
	if status := harness.DecodeLine[client.RetentionStatus](t, cluster.MustRun("", "retention", "show", "nl/rtm")); status.RecoveryPosition <= status.PolicyPosition {
		t.Fatalf("the retention status is %+v, expected a recovery after the policy", status)
	}

	addHold("MARKER-kept-key", "second")
	cluster.MustRun("", "retention", "set", "nl/rtm", "--erase-after", "1d")
	cluster.MustRun("", "compact", "nl/rtm")
	if found := findMarkers(cluster.MustRun("", "read", "nl/rtm").Stdout); slices.Contains(found, "MARKER-erased-payload") || !slices.Contains(found, "MARKER-kept-payload") {
		t.Fatalf("under the new policy the log shows %v, expected only the held event", found)
	}
	harness.WaitUntil(t, "status no longer reports the suspended policy", func() bool { return !isSuspended() })
}

func TestRetentionKeepsTheCustomsHoldOfAContainerOnItsContents(t *testing.T) {
	t.Parallel()
	cluster := startBackdatedCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	for _, pair := range [][2]string{{"pallet", "item"}, {"container", "pallet"}, {"other container", "other pallet"}} {
		cluster.MustRun(fmt.Sprintf(`{"type":"EPCISDocument","epcisBody":{"eventList":[{"type":"AggregationEvent","action":"ADD","eventTime":"2020-01-01T00:00:00Z","parentID":%q,"childEPCs":[%q]}]}}`,
			pair[0], pair[1]), "append", "nl/rtm", "--format", "epcis")
	}
	cluster.MustRun("", "checkpoint", "nl/rtm")
	cluster.MustRun(`{"key":"container","type":"customs_hold.vet"}`+"\n"+`{"key":"item","type":"scanned"}`, "append", "nl/rtm")
	hasCustomsHold := func() bool {
		return strings.Contains(cluster.MustRun("", "get", "nl/rtm", "item").Stdout, `"customs_hold":true`)
	}
	if !hasCustomsHold() {
		t.Fatal("before the sweep, the item lacks the customs hold of its container")
	}
	cluster.MustRun("", "retention", "set", "nl/rtm", "--erase-after", "1d")
	cluster.MustRun("", "compact", "nl/rtm")
	if !hasCustomsHold() {
		t.Fatal("the sweep removed the container's open customs hold from the item")
	}
	// Each packing is stored under its parent and its child.
	requireErasedCount := func(expected uint64) {
		t.Helper()
		if findings := auditShard(t, cluster); findings.ErasedEventCount != expected || findings.Retention[0].EventCount != expected {
			t.Fatalf("the audit found %+v, expected %d erased events", findings, expected)
		}
	}
	requireErasedCount(4)
	cluster.Nodes[0].Kill()
	cluster.MustStart(cluster.Nodes[0])
	cluster.MustRun("", "compact", "nl/rtm")
	requireErasedCount(4)
	cluster.MustRun(`{"key":"container","type":"customs_release.vet"}`, "append", "nl/rtm")
	cluster.MustRun("", "compact", "nl/rtm")
	requireErasedCount(6)
}

func TestRetentionDoesNotTurnAClaimIntoAHandOver(t *testing.T) {
	t.Parallel()
	cluster, keyPath := startBackdatedCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1}), filepath.Join(t.TempDir(), "rival.key")
	cluster.MustRun(`{"key":"shipment","type":"moved","payload":{"holder":"owner"}}`, "append", "nl/rtm")
	cluster.MustRun("", "checkpoint", "nl/rtm")
	key := harness.DecodeLine[struct {
		PublicKey string `json:"public_key"`
	}](t, cluster.MustRun("", "key", "generate", keyPath))
	cluster.MustRun("", "grant", "nl/rtm", "--public-key", key.PublicKey, "--subject", "rival", "--allow", "append", "--party", "rival")
	cluster.MustRun(`{"key":"shipment","type":"moved","payload":{"holder":"rival"}}`, "append", "nl/rtm", "--key-file", keyPath)
	getHolder := func() string {
		return harness.DecodeLine[struct{ State struct{ Holder string } }](t, cluster.MustRun("", "get", "nl/rtm", "shipment")).State.Holder
	}
	if holder := getHolder(); holder != "owner" {
		t.Fatalf("before the sweep the holder is %q, expected the owner", holder)
	}
	cluster.MustRun("", "retention", "set", "nl/rtm", "--erase-after", "1d")
	cluster.MustRun("", "compact", "nl/rtm")
	var err error
	if getHolder() == "rival" {
		err = errors.New("the claim has become a hand-over")
	}
	testutil.ExpectFailure(t, "has become a hand-over", err)
}

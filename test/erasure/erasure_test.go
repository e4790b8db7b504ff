package erasure

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// markerPattern matches the keys and payloads that the erasure tests write.
var markerPattern = regexp.MustCompile(`MARKER-[a-z]+-(key|payload)`)

// findMarkers returns the distinct markers in data, in plain form or inside base64 text.
func findMarkers(data string) []string {
	markers := markerPattern.FindAllString(data, -1)
	for _, encoded := range regexp.MustCompile(`"[A-Za-z0-9+/]{16,}=*"`).FindAllString(data, -1) {
		decoded, _ := base64.StdEncoding.DecodeString(strings.Trim(encoded, `"`))
		markers = append(markers, markerPattern.FindAllString(string(decoded), -1)...)
	}
	slices.Sort(markers)
	return slices.Compact(markers)
}

// findMarkerFiles returns the files under directory that contain each marker. No file that holds
// records or rows is compressed, which the tests confirm by first finding the markers in each.
func findMarkerFiles(t *testing.T, directory string) map[string][]string {
	t.Helper()
	files := map[string][]string{}
	err := filepath.WalkDir(directory, func(path string, file fs.DirEntry, err error) error {
		var data []byte
		if err == nil && file.Type().IsRegular() {
			data, err = os.ReadFile(path)
		}
		for _, marker := range slices.Compact(slices.Sorted(slices.Values(markerPattern.FindAllString(string(data), -1)))) {
			files[marker] = append(files[marker], path)
		}
		if errors.Is(err, fs.ErrNotExist) { // A running process removed it.
			return nil
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func appendMarker(t *testing.T, cluster *harness.Cluster, keyName, payloadName string) harness.ResultLine {
	t.Helper()
	line := fmt.Sprintf(`{"key":"MARKER-%s-key","type":"scanned","payload":{"note":"MARKER-%s-payload"}}`, keyName, payloadName)
	return harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(line, "append", "nl/rtm"))
}

func formatPosition(position uint64) string { return fmt.Sprint(position) }

// readAllInterfaces returns what every command that can show content prints or writes.
func readAllInterfaces(t *testing.T, cluster *harness.Cluster, receipts []harness.ResultLine, minPosition uint64) map[string]string {
	t.Helper()
	outputs, directory := map[string]string{}, t.TempDir()
	for _, process := range cluster.Nodes {
		outputs["read "+process.Name] = cluster.MustRun("", "read", "nl/rtm", "--node", process.Name).Stdout
	}
	for _, keyName := range []string{"erased", "kept", "partial"} {
		key := "MARKER-" + keyName + "-key"
		// A query's output may repeat its key.
		query := func(arguments ...string) string {
			return strings.ReplaceAll(cluster.MustRun("", arguments...).Stdout, key, "")
		}
		outputs["history"] += query("history", "nl/rtm", key)
		outputs["audit"] += query("audit", "nl/rtm", "--key", key)
		for _, process := range cluster.ListViews("nl") {
			outputs["get "+process.Name] += query("get", "nl/rtm", key, "--view", process.Address, "--min-position", formatPosition(minPosition))
		}
	}
	for _, receipt := range receipts {
		path := filepath.Join(directory, "proof.json")
		cluster.MustRun("", "prove", "nl/rtm", formatPosition(receipt.Position), "--output", path)
		cluster.MustRun("", "verify", path, "--trust", cluster.TrustPath)
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		outputs["prove"] += string(data)
	}
	cluster.MustRun("", "export", "nl/rtm", filepath.Join(directory, "export"))
	for marker := range findMarkerFiles(t, filepath.Join(directory, "export")) {
		outputs["export"] += marker + "\n"
	}
	return outputs
}

func TestErasedContentLeavesEveryFileAndInterfaceWhileTheChainVerifies(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ViewCount: 2})
	cluster.MustRun(harness.FormatEvents("before", 300), "append", "nl/rtm")
	receipts := []harness.ResultLine{
		appendMarker(t, cluster, "erased", "first"), appendMarker(t, cluster, "kept", "kept"),
		appendMarker(t, cluster, "partial", "remaining"), appendMarker(t, cluster, "erased", "second"),
		appendMarker(t, cluster, "partial", "single"),
	}
	erased := []string{"MARKER-erased-key", "MARKER-first-payload", "MARKER-second-payload", "MARKER-single-payload"}
	cluster.MustRun("", "checkpoint", "nl/rtm", "--wait-attested")
	cluster.MustRun("", "compact", "nl/rtm") // It erases nothing, but writes the buffered records.
	views := cluster.ListViews("nl")
	for _, process := range views { // A view caches the snapshot that it starts from.
		process.Stop()
		cluster.MustStart(process)
	}

	for _, process := range slices.Concat(views, cluster.Nodes) {
		harness.WaitUntil(t, process.Name+" stores the markers", func() bool {
			files := findMarkerFiles(t, process.DataDirectory)
			return len(files["MARKER-erased-key"]) > 0 && len(files["MARKER-second-payload"]) > 0 && len(files["MARKER-single-payload"]) > 0
		})
	}
	for name, output := range readAllInterfaces(t, cluster, receipts, receipts[4].Position) {
		if found := findMarkers(output); !slices.Contains(found, "MARKER-second-payload") || !slices.Contains(found, "MARKER-single-payload") {
			t.Fatalf("before the erasure, %s shows only %v", name, found)
		}
	}

	load := cluster.StartLoad("nl/rtm", 2)
	load.WaitForReceipts(50)
	cluster.MustRun("", "erase", "nl/rtm", "--key", "MARKER-erased-key")
	cluster.MustRun("", "compact", "nl/rtm")
	cluster.MustRun("", "checkpoint", "nl/rtm", "--wait-attested")
	views[1].Stop()
	tombstone := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun("", "erase", "nl/rtm", "--position", formatPosition(receipts[4].Position)))
	cluster.MustRun("", "compact", "nl/rtm")
	for _, process := range cluster.Nodes {
		requireNoMarkers(t, process.DataDirectory, erased...)
		if len(findMarkerFiles(t, process.DataDirectory)["MARKER-kept-payload"]) == 0 {
			t.Fatalf("%s lost the event beside the erased ones", process.Name)
		}
	}
	load.StopAndCheck()
	cluster.MustStart(views[1])
	harness.WaitUntil(t, "the views and logs hold no erased content", func() bool {
		files := findMarkerFiles(t, cluster.Directory)
		return !slices.ContainsFunc(erased, func(marker string) bool { return len(files[marker]) > 0 })
	})
	for name, output := range readAllInterfaces(t, cluster, receipts, tombstone.Position) {
		found := findMarkers(output)
		if slices.ContainsFunc(erased, func(marker string) bool { return slices.Contains(found, marker) }) ||
			!slices.Contains(found, "MARKER-kept-payload") || !slices.Contains(found, "MARKER-remaining-payload") {
			t.Errorf("after the erasure, %s shows %v", name, found)
		}
	}
	requireChainVerifies(t, cluster, receipts)
	requireViewRestores(t, cluster)
}

func requireNoMarkers(t *testing.T, directory string, markers ...string) {
	t.Helper()
	files := findMarkerFiles(t, directory)
	for _, marker := range markers {
		if len(files[marker]) > 0 {
			t.Fatalf("the erased %s is in %v", marker, files[marker])
		}
	}
}

// requireChainVerifies audits the shard from the genesis and from every checkpoint, and matches receipts against it.
func requireChainVerifies(t *testing.T, cluster *harness.Cluster, receipts []harness.ResultLine) {
	t.Helper()
	cluster.MustRun("", "audit", "nl/rtm")
	records := cluster.ReadLog("nl/rtm")
	for _, record := range records {
		if record.Kind == "checkpoint" {
			cluster.MustRun("", "audit", "nl/rtm", "--from-checkpoint", formatPosition(record.Position))
		}
	}
	for _, receipt := range receipts {
		if actual := records[receipt.Position-1].ChainHash; actual != receipt.ChainHash {
			t.Errorf("position %d has chain hash %s, but its receipt has %s", receipt.Position, actual, receipt.ChainHash)
		}
	}
}

// requireViewRestores restarts a view with an empty disk, and compares it with one that tailed all along.
func requireViewRestores(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	type digest struct {
		Position     uint64  `json:"position"`
		StateDigest  string  `json:"state_digest"`
		RestoredFrom *uint64 `json:"restored_from"`
	}
	views := cluster.ListViews("nl")
	if err := views[0].Wipe(); err != nil {
		t.Fatal(err)
	}
	cluster.MustStart(views[0])
	var restored, live digest
	harness.WaitUntil(t, "both views are at one position", func() bool {
		restored = harness.DecodeLine[digest](t, cluster.MustRun("", "digest", "nl/rtm", "--view", views[0].Address))
		live = harness.DecodeLine[digest](t, cluster.MustRun("", "digest", "nl/rtm", "--view", views[1].Address))
		return restored.Position == live.Position
	})
	if restored.RestoredFrom == nil || restored.StateDigest != live.StateDigest {
		t.Errorf("the restarted view has %+v, and the live one %+v", restored, live)
	}
}

func TestCompactWaitsForAReplicaThatWasAway(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipt := appendMarker(t, cluster, "erased", "erased")
	away := cluster.MustFindLeader("nl/rtm")
	away.Kill()
	if len(findMarkerFiles(t, away.DataDirectory)["MARKER-erased-payload"]) == 0 {
		t.Fatalf("the leader %s does not store the marker", away.Name)
	}
	cluster.MustRun("", "erase", "nl/rtm", "--key", "MARKER-erased-key")
	cluster.RequireFailureAtTimeout(time.Second, harness.Failure{ExitCode: 1, Texts: []string{"replica " + away.Name}}, "", "compact", "nl/rtm")

	cluster.MustStart(away)
	if found := findMarkers(cluster.MustRun("", "read", "nl/rtm", "--node", away.Name).Stdout); len(found) > 0 {
		t.Fatalf("the returning replica serves %v", found)
	}
	cluster.MustRun("", "compact", "nl/rtm")
	requireNoMarkers(t, cluster.Directory, "MARKER-erased-key", "MARKER-erased-payload")
	requireChainVerifies(t, cluster, []harness.ResultLine{receipt})
}

func TestNodesEraseWithoutTheCompactCommand(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ConfigureNode: func(config *node.Config) { config.ErasureDeadline = node.Duration(4 * time.Second) }})
	appendMarker(t, cluster, "erased", "erased")
	appendMarker(t, cluster, "kept", "kept")
	harness.WaitUntil(t, "the marker is stored", func() bool { return len(findMarkerFiles(t, cluster.Directory)["MARKER-erased-payload"]) > 0 })
	cluster.MustRun("", "erase", "nl/rtm", "--key", "MARKER-erased-key")
	harness.WaitUntil(t, "only the other marker remains", func() bool {
		files := findMarkerFiles(t, cluster.Directory)
		return len(files["MARKER-erased-payload"]) == 0 && len(files["MARKER-kept-payload"]) >= len(cluster.Nodes)
	})
}

func TestResentErasedEntryGetsItsOriginalReceiptAndReachesNoDisk(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{}), harness.NewContext(t)
	signer := cluster.Client.GetSigner()
	shardID, idErr := cluster.Client.GetShardID(ctx, "nl/rtm")
	grants, grantsErr := cluster.Client.ListGrants(ctx, "nl/rtm", signer.GetPublicKey())
	if err := errors.Join(idErr, grantsErr); err != nil {
		t.Fatal(err)
	}
	signed := entry.Entry{
		Kind: entry.KindEvents, Grant: grants[0].Position, Sequence: 1,
		Events: []entry.Event{entry.NewEvent("scanned", []byte("MARKER-erased-key"), []byte("MARKER-erased-payload"))},
	}
	signed.Sign(shardID, signer)
	original := cluster.Client.Submit(ctx, "nl/rtm", signed.Encode())[0]
	cluster.MustRun("", "erase", "nl/rtm", "--key", "MARKER-erased-key")
	cluster.MustRun("", "compact", "nl/rtm")
	if resent := cluster.Client.Submit(ctx, "nl/rtm", signed.Encode())[0]; original.Err != nil || resent != original {
		t.Fatalf("the entry gave %+v, and after its erasure %+v", original, resent)
	}
	appendMarker(t, cluster, "kept", "kept") // Its receipt follows every earlier write of the leader.
	requireNoMarkers(t, cluster.Directory, "MARKER-erased-key", "MARKER-erased-payload")
}

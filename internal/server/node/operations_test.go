package node

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const (
	erasedMarker = "marker-of-the-erased-event"
	keptMarker   = "marker-of-the-kept-event"
)

// writeMarkers appends an event with each marker, and waits until every node has both on disk.
func (c *cluster) writeMarkers() {
	writer := c.writers[testShard]
	writer.appendEntry(newEventEntry("erased", erasedMarker))
	writer.appendEntry(newEventEntry("kept", keptMarker))
	c.checkReceipts(c.nodes, writer)
	for _, node := range c.nodes {
		if len(findFiles(c.t, node.config.DataDirectory, erasedMarker)) == 0 {
			c.t.Fatalf("the search does not find the marker on node %s", node.Name)
		}
	}
}

func (n *testNode) checkErased(t *testing.T) error {
	if paths := findFiles(t, n.config.DataDirectory, erasedMarker); len(paths) > 0 {
		return fmt.Errorf("erased content is in %v", paths)
	}
	if len(findFiles(t, n.config.DataDirectory, keptMarker)) == 0 {
		return fmt.Errorf("node %s lost the event beside the erased one", n.Name)
	}
	return nil
}

func TestCompactRemovesErasedContentFromEveryFile(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.writeMarkers()
	admin := c.writers[testShard]
	tombstone := admin.eraseKey("erased")
	eraser, reader := admin.delegate(entry.PermissionErase), admin.delegate(entry.PermissionRead)
	for _, node := range c.nodes {
		compact := func(signer *entry.Signer) (*api.CompactResponse, error) {
			return call(node, signer, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.Compact,
				&api.CompactRequest{Shard: string(testShard), MinPosition: tombstone.Position})
		}
		_, err := compact(reader.signer)
		testutil.RequireCode(t, err, entry.CodePermissionDenied)
		if response := requireValue(compact(eraser.signer))(t); response.CompactedPosition < tombstone.Position {
			t.Fatalf("compacted_position is %d, expected at least %d", response.CompactedPosition, tombstone.Position)
		}
		testutil.RequireNoError(t, node.checkErased(t))
	}
	c.checkReceipts(c.nodes, admin)
}

func TestResentErasedEntryOfAPrunedGrantReachesNoFile(t *testing.T) {
	c := startCluster(t, 1, nil)
	node, admin := c.nodes[0], c.writers[testShard]
	writer := admin.delegate(entry.PermissionAppend)
	data := writer.signEntry(newEventEntry("erased", erasedMarker))
	original := requireValue(writer.sendUntilSaved(data))(t)[0]
	admin.appendEntry(newEventEntry("kept", keptMarker))
	admin.appendEntry(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: writer.grant}})
	requireValue(createCheckpoint(node, c.admin))(t)
	requireValue(call(node, c.admin, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.Compact,
		&api.CompactRequest{Shard: string(testShard), MinPosition: admin.eraseKey("erased").Position}))(t)
	if resent := requireValue(writer.sendUntilSaved(data))(t)[0]; resent.Position != original.Position {
		t.Fatalf("the resent entry has result %v, expected %v", resent, original)
	}
	testutil.RequireNoError(t, node.checkErased(t))
}

func TestErasureRunsByItselfAndBeforeAReturningReplicaServes(t *testing.T) {
	const deadline = 2 * time.Second
	c := startCluster(t, 3, func(config *Config) { config.ErasureDeadline = Duration(deadline) })
	c.writeMarkers()
	away := c.nodes[2]
	c.stopNodes(away)
	deadlinePassed := time.After(deadline)
	c.writers[testShard].eraseKey("erased")
	for _, node := range c.nodes[:2] {
		waitUntil(t, "the content is erased", func() error { return node.checkErased(t) })
	}
	c.stopNodes(c.nodes[:2]...)
	<-deadlinePassed

	request := &api.ReadRequest{Shard: string(testShard), FromPosition: 1}
	c.startNodes(away)
	_, err := readPage(away, c.admin, request)
	testutil.RequireCode(t, err, entry.CodeNotReady)
	c.startNodes(c.nodes[0])
	waitUntil(t, "the returning replica serves", func() error {
		page, err := readPage(away, c.admin, request)
		if bytes.Contains(page.GetRecords(), []byte(erasedMarker)) {
			t.Fatal("the returning replica served erased content")
		}
		return err
	})
	if paths := findFiles(t, filepath.Join(away.config.DataDirectory, storageDirectory), erasedMarker); len(paths) > 0 {
		t.Fatalf("the returning replica serves while %v hold erased content", paths)
	}
	waitUntil(t, "the content is erased", func() error { return away.checkErased(t) })
}

func TestRunningReplicaWithoutAMajorityStopsServingRecordsAtTheErasureDeadline(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.ErasureDeadline = Duration(time.Second) })
	c.writeMarkers()
	isolated, request := c.nodes[0], &api.ReadRequest{Shard: string(testShard), FromPosition: 1}
	waitForReadCode := func(expected entry.Code) {
		waitUntil(t, fmt.Sprintf("a read has the code %q", expected), func() error {
			if _, err := readPage(isolated, c.admin, request); entry.GetCode(err) != expected {
				return fmt.Errorf("it has the code %q", entry.GetCode(err))
			}
			return nil
		})
	}
	waitForReadCode("")
	c.stopNodes(c.nodes[1:]...)
	waitForReadCode(entry.CodeNotReady)
	isolated.waitForPage(t, "/metrics", http.StatusOK, `chainlog_shard_problem{code="erasure_overdue",shard="nl/rtm"} 1`)
	c.startNodes(c.nodes[1])
	waitForReadCode("")
}

func TestReadersShareACheckpointAndOperatorsGetANewOne(t *testing.T) {
	c := startCluster(t, 1, nil)
	node, reader := c.nodes[0], c.writers[testShard].delegate(entry.PermissionRead)
	_, err := createCheckpoint(node, entry.GenerateSigner())
	testutil.RequireCode(t, err, entry.CodePermissionDenied)
	for i, signer := range []*entry.Signer{reader.signer, reader.signer, c.admin} {
		expected := reader.grant + 1 + uint64(i/2)
		if response := requireValue(createCheckpoint(node, signer))(t); response.Position != expected {
			t.Fatalf("call %d returned a checkpoint at position %d, expected %d", i, response.Position, expected)
		}
	}
	last := reader.grant + 2
	for _, afterPosition := range []uint64{last - 1, last} {
		request := &api.CreateCheckpointRequest{Shard: string(testShard), AfterPosition: afterPosition}
		c.writers[testShard].delegate(entry.PermissionRead)
		response := requireValue(call(node, reader.signer, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.CreateCheckpoint, request))(t)
		if (response.Position == last) != (afterPosition < last) {
			t.Fatalf("after_position %d returned a checkpoint at position %d; the last was at %d", afterPosition, response.Position, last)
		}
	}
}

func (n *testNode) waitForPage(t *testing.T, path string, expectedStatus int, expectedText string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%s has status %d and contains %q", path, expectedStatus, expectedText), func() error {
		status, body, err := fetchMonitoringPage(n, path)
		if err == nil && (status != expectedStatus || !strings.Contains(body, expectedText)) {
			return fmt.Errorf("it has status %d and body %s", status, body)
		}
		return err
	})
}

func TestProbesAndMetricsFollowTheMajority(t *testing.T) {
	c := startCluster(t, 3, nil)
	leader, followers := c.findLeader()
	// An attempt is refused or unknown if the majority answers late, and the metric counts attempts.
	attemptCounts := map[api.Outcome]int{}
	for range 7 {
		signed := c.writers[testShard].signEntry(newEventEntry("key", ""))
		testutil.WaitUntil(t, "the entry is saved", func() bool {
			outcome := requireValue(sendEntries(leader, testShard, signed))(t)[0].Outcome
			attemptCounts[outcome]++
			return outcome == api.Outcome_OUTCOME_SAVED
		})
	}
	leader.waitForPage(t, "/readyz", http.StatusOK, "ok")
	leader.waitForPage(t, "/metrics", http.StatusOK, `chainlog_appends_total{outcome="saved",shard="nl/rtm"} 7`)
	for label, outcome := range map[string]api.Outcome{"refused": api.Outcome_OUTCOME_REFUSED, "unknown": api.Outcome_OUTCOME_UNKNOWN} {
		leader.waitForPage(t, "/metrics", http.StatusOK, fmt.Sprintf("chainlog_appends_total{outcome=%q,shard=%q} %d\n", label, testShard, attemptCounts[outcome]))
	}
	leader.waitForPage(t, "/debug/pprof/", http.StatusNotFound, "")
	c.stopNodes(followers[0])
	testutil.RequireNoError(t, c.writers[testShard].appendEvents(3))
	leader.waitForPage(t, "/metrics", http.StatusOK, fmt.Sprintf(`chainlog_peer_up{peer=%q} 0`, followers[0].Name))
	leader.waitForStatus(t, "reports the lag", func(status *api.ShardStatus) bool {
		member := status.Replicas[followers[0].Number-1]
		return member.State == "unreachable" && member.Lag >= 3
	})
	c.stopNodes(followers[1])
	leader.waitForPage(t, "/readyz", http.StatusServiceUnavailable, "nl/rtm")
	leader.waitForPage(t, "/metrics", http.StatusOK, `chainlog_shard_problem{code="no_quorum",shard="nl/rtm"} 1`)
	leader.waitForPage(t, "/livez", http.StatusOK, "ok")
}

func TestReplicaWithAnEmptyDiskNamesTheNodesThatItNeeds(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.stopNodes(c.nodes...)
	node := c.nodes[0]
	testutil.RequireNoError(t, os.RemoveAll(node.config.DataDirectory))
	c.startNodes(node)
	expected := fmt.Sprintf("[%s %s %s]", c.nodes[0].Name, c.nodes[1].Name, c.nodes[2].Name)
	node.waitForStatus(t, "has a no_quorum remedy with "+expected, func(status *api.ShardStatus) bool {
		return slices.ContainsFunc(status.Problems, func(problem *api.Problem) bool {
			return problem.Code == "no_quorum" && strings.Contains(problem.Remedy, expected)
		})
	})
}

func TestNodeWithoutDiskSpaceRefusesAppendsAndStillServes(t *testing.T) {
	c := startCluster(t, 1, nil)
	node, writer := c.nodes[0], c.writers[testShard]
	testutil.RequireNoError(t, writer.appendEvents(3))
	c.stopNodes(node)
	node.config.ReserveBytes = math.MaxInt64
	c.startNodes(node)
	c.findLeader()
	result := requireValue(sendEntries(node, testShard, writer.signEntry(newEventEntry("key", ""))))(t)[0]
	if requireRefusal(t, result, entry.CodeOverloaded); result.Error.RetryAfterMs == 0 || !strings.Contains(result.Error.Message, "disk is full") {
		t.Fatalf("the refusal is %v, expected the cause and a retry hint", result.Error)
	}
	node.waitForPage(t, "/readyz", http.StatusServiceUnavailable, problemDiskFull)
	c.checkReceipts(c.nodes, writer)
}

func TestCertificateIsReloadedUnlessItIsInvalid(t *testing.T) {
	c := startCluster(t, 1, nil)
	node := c.nodes[0]
	getServedExpiry := func() time.Time { return openAppendStream(t, node).Peer.Certificates[0].NotAfter }
	original := getServedExpiry()
	c.issueCertificate(node, time.Now().Add(-time.Minute))
	node.waitForPage(t, "/metrics", http.StatusOK, `chainlog_node_problem{code="certificate"} 1`)
	if served := getServedExpiry(); !served.Equal(original) {
		t.Fatalf("the served certificate expires at %s, expected the original %s", served, original)
	}
	renewed := original.AddDate(1, 0, 0)
	c.issueCertificate(node, renewed)
	node.waitForPage(t, "/metrics", http.StatusOK, `chainlog_node_problem{code="certificate"} 0`)
	if served := getServedExpiry(); !served.Equal(renewed) {
		t.Fatalf("the served certificate expires at %s, expected %s", served, renewed)
	}
	c.issueCertificate(node, time.Now().AddDate(0, 0, 29))
	node.waitForPage(t, "/metrics", http.StatusOK, `chainlog_node_problem{code="certificate"} 1`)
}

func TestLoadConfigResolvesPathsAndNamesInvalidFields(t *testing.T) {
	directory := t.TempDir()
	load := func(extraFields string) (Config, error) {
		path := filepath.Join(directory, "node.json")
		testutil.RequireNoError(t, os.WriteFile(path, []byte(`{"version": 1, "name": "nl-1", "listen_address": "127.0.0.1:0", "data_directory": "data",
			"key_file": "key.pem", "certificate_file": "certificate.pem", "registry_genesis_file": "genesis"`+extraFields+`}`), 0o600))
		return LoadConfig(path)
	}
	config := requireValue(load(`, "erasure_deadline": "10m"`))(t)
	if config.DataDirectory != filepath.Join(directory, "data") || config.ErasureDeadline != Duration(10*time.Minute) {
		t.Fatalf("the configuration is %+v", config)
	}
	for extraFields, expectedText := range map[string]string{
		`, "version": 2`:                     "version is 2",
		`, "name": ""`:                       "name is required",
		`, "erasure_deadline": "1ms"`:        "erasure_deadline is 1ms",
		`, "marker_directory": "data/inner"`: "inside data_directory",
		`, "listen_adress": ""`:              "listen_adress", //nolint:misspell // the misspelling is the input
	} {
		if _, err := load(extraFields); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("fields %s gave error %v, expected it to contain %q", extraFields, err, expectedText)
		}
	}
}

package audit

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// witnessLine is a line of `witness list --json`.
type witnessLine struct {
	Name string `json:"name"`
	Key  string `json:"key"`
	URL  string `json:"url"`
}

// witnessedCluster has the shard nl/rtm, which node de-1 and torchwood's witness cosign.
type witnessedCluster struct {
	*harness.Cluster
	witnesses []witnessLine
	// witnessFlags require both witnesses.
	witnessFlags []string
}

// startCountries starts nl and de. Node de-1 can witness nl, and has nl-1 as its only seed.
func startCountries(t *testing.T) *harness.Cluster {
	directory := t.TempDir()
	seeds := map[string][]string{}
	return harness.StartCluster(t, devcluster.Options{
		Directory: directory, Shards: []entry.ShardName{"nl/rtm", "de/ham"},
		ConfigureNode: func(config *node.Config) {
			switch config.Name {
			case "nl-1":
				seeds["nl"] = []string{config.ListenAddress}
			case "de-1":
				config.Witness = &node.WitnessConfig{TrustFile: "../../trust.json", Seeds: seeds, StateDirectory: "witness"}
			}
		},
	})
}

func startWitnessedCluster(t *testing.T) *witnessedCluster {
	cluster := startCountries(t)
	c := &witnessedCluster{Cluster: cluster, witnesses: []witnessLine{
		harness.DecodeLine[witnessLine](t, cluster.MustRun("", "witness", "key", "de", "de-1")), startLitewitness(t, cluster),
	}}
	for _, witness := range c.witnesses {
		c.MustRun("", "witness", "add", "nl", witness.Key, witness.URL)
		c.witnessFlags = append(c.witnessFlags, "--witness", witness.Key)
	}
	return c
}

// runWithWitnesses runs a command that must succeed with the cosignatures of both witnesses.
func (c *witnessedCluster) runWithWitnesses(arguments ...string) harness.Result {
	return c.MustRun("", append(arguments, c.witnessFlags...)...)
}

func appendEvents(cluster *harness.Cluster, key string, count int) harness.Result {
	return cluster.MustRun(strings.Repeat(fmt.Sprintf(`{"key":%q,"type":"scan"}`+"\n", key), count), "append", "nl/rtm")
}

func waitForStatusText(t *testing.T, cluster *harness.Cluster, text string) {
	t.Helper()
	harness.WaitUntil(t, "the status has "+text, func() bool { return strings.Contains(cluster.Run("", "status", "nl/rtm").Stdout, text) })
}

func TestWitnessesCosignProofsExportsAndAuditsUnderLoad(t *testing.T) {
	t.Parallel()
	c, directory := startWitnessedCluster(t), t.TempDir()
	proofPath, exportPath := filepath.Join(directory, "proof.json"), filepath.Join(directory, "export")
	load := c.StartLoad("nl/rtm", 1)
	load.WaitForReceipts(10)
	c.runWithWitnesses("prove", "nl/rtm", "5", "--output", proofPath)
	c.MustFindLeader("nl/rtm").Kill()
	c.MustRun("", "audit", "nl/rtm", "--min-witnesses", "2")
	c.runWithWitnesses("audit", "nl/_registry")
	for _, process := range c.ListNodes("nl") {
		if process.GetPID() == 0 {
			c.MustStart(process)
		}
	}
	load.StopAndCheck()
	c.runWithWitnesses("export", "nl/rtm", exportPath)

	requireOutput(t, c.runWithWitnesses("verify", proofPath), c.witnesses[0].Name, c.witnesses[1].Name)
	c.runWithWitnesses("audit", "--export", exportPath)
	otherKey := harness.DecodeLine[witnessLine](t, c.MustRun("", "witness", "key", "de", "de-2")).Key
	c.Run("", "verify", proofPath, "--witness", otherKey).RequireExitCode(t, 5)
	c.Run("", "audit", "--export", exportPath, "--min-witnesses", "3").RequireExitCode(t, 5)
}

// restartCountry reboots all nodes of nl, and calls changeDisk for each while they are stopped.
func (c *witnessedCluster) restartCountry(t *testing.T, images string, changeDisk func(dataDirectory, image string) error) {
	for _, process := range c.ListNodes("nl") {
		process.Stop()
	}
	for _, process := range c.ListNodes("nl") {
		testutil.RequireNoError(t, changeDisk(process.DataDirectory, filepath.Join(images, process.Name)))
		testutil.RequireNoError(t, process.SimulateReboot())
	}
	c.MustStart(c.ListNodes("nl")...)
}

func saveImage(dataDirectory, image string) error { return os.CopyFS(image, os.DirFS(dataDirectory)) }

func restoreImage(dataDirectory, image string) error {
	return errors.Join(os.RemoveAll(dataDirectory), os.Rename(image, dataDirectory))
}

func TestWitnessedWildcardAuditFailsAfterAShardWasRemoved(t *testing.T) {
	t.Parallel()
	c, images := startWitnessedCluster(t), t.TempDir()
	testutil.RequireNoError(t, c.WaitUntilHealthy(harness.NewContext(t)))
	c.restartCountry(t, images, saveImage)
	c.MustRun("", "shard", "create", "nl/ams", "--grants-from", "none")
	c.runWithWitnesses("audit", "nl/_registry")
	// The third-party witness does not know the new shard.
	arguments := []string{"audit", "nl/*", "--witness", c.witnesses[0].Key}
	c.MustRun("", arguments...)
	c.restartCountry(t, images, restoreImage)
	c.MustRun("", "audit", "nl/*")
	c.RequireFailureAtTimeout(5*time.Second, harness.Failure{ExitCode: 5, Texts: []string{string(entry.CodeMissingCosignatures), "nl/_registry"}},
		"", arguments...)
	headPath := filepath.Join(t.TempDir(), "saved.head")
	c.RequireFailureAtTimeout(5*time.Second, harness.Failure{ExitCode: 5, Texts: []string{string(entry.CodeMissingCosignatures), "nl/_registry"}},
		"", append(arguments, "--save-head", headPath)...)
	if _, err := os.Stat(headPath); err == nil {
		t.Error("the failed audit wrote --save-head")
	}
}

func TestHistoryRewrittenByAllReplicasIsRefusedByWitnessesAndFailsAudit(t *testing.T) {
	t.Parallel()
	c, images := startWitnessedCluster(t), t.TempDir()
	appendEvents(c.Cluster, "common", 3)
	testutil.RequireNoError(t, c.WaitUntilHealthy(harness.NewContext(t)))
	c.restartCountry(t, images, saveImage)
	appendEvents(c.Cluster, "original", 5)
	c.runWithWitnesses("audit", "nl/rtm")
	statePaths, _ := filepath.Glob(filepath.Join(c.Directory, "de", "de-1", "witness", "*rtm.json"))
	if len(statePaths) != 1 {
		t.Fatalf("the witness's state files of nl/rtm are %q, expected one", statePaths)
	}

	c.GetNode("de-1").Kill()
	c.MustStart(c.GetNode("de-1"))
	c.restartCountry(t, images, restoreImage)
	waitForStatusText(t, c.Cluster, `"witness_conflict"`)
	appendEvents(c.Cluster, "rewritten", 10)
	for _, witness := range c.witnesses {
		requireRefusal(t, c, witness)
	}

	// The rewritten log is valid by itself. Only a witness or its head exposes it.
	c.MustRun("", "audit", "nl/rtm")
	c.RequireFailureAtTimeout(5*time.Second, harness.Failure{ExitCode: 5, Texts: []string{string(entry.CodeMissingCosignatures)}},
		"", append([]string{"audit", "nl/rtm", "--min-witnesses", "1"}, c.witnessFlags...)...)
	if result := c.Run("", "audit", "nl/rtm", "--head", statePaths[0]).RequireExitCode(t, 5); !strings.Contains(result.Stdout, string(entry.CodeForkDetected)) {
		t.Errorf("expected %s: %s", entry.CodeForkDetected, result)
	}
}

// requireRefusal waits until witness has answered a head of the longer, rewritten history with 422.
func requireRefusal(t *testing.T, c *witnessedCluster, witness witnessLine) {
	for _, other := range c.witnesses {
		if other != witness {
			c.MustRun("", "witness", "remove", "nl", other.Name)
		}
	}
	c.MustRun("", "witness", "add", "nl", witness.Key, witness.URL)
	waitForStatusText(t, c.Cluster, fmt.Sprintf("shard nl/rtm at witness %s: the witness has cosigned another history: status 422", witness.Name))
}

func TestUnresponsiveWitnessDelaysNoAppend(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		_, _ = io.Copy(io.Discard, request.Body) // The server then notices a closed connection.
		<-request.Context().Done()
	}))
	t.Cleanup(server.Close)
	cluster := harness.StartCluster(t, devcluster.Options{})
	key := proof.FormatWitnessKey(entry.Witness{Name: "unresponsive", PublicKey: entry.GenerateSigner().GetPublicKey()})
	cluster.MustRun("", "witness", "add", "nl", key, server.URL)
	harness.WaitUntil(t, "every replica of both shards has called the witness", func() bool { return requestCount.Load() >= 6 })

	// If an append or its head waited for a request to time out, there would be a request for each append.
	const appendCount = 100
	writer, initialCount := cluster.Client.NewWriter("nl/rtm", client.WriterOptions{Timeout: harness.Timeout}), requestCount.Load()
	defer writer.Close()
	for range appendCount {
		receipt, err := writer.Append(t.Context(), entry.Event{Type: "scan", Key: []byte("key")})
		testutil.RequireNoError(t, err)
		_, _, err = cluster.Client.GetHead(harness.NewContext(t), "nl/rtm", receipt.Position)
		testutil.RequireNoError(t, err)
	}
	if count := requestCount.Load() - initialCount; count >= appendCount {
		t.Errorf("%d appends took %d requests to the witness", appendCount, count)
	}
	if metrics := harness.ScrapeMetrics(t, cluster.Nodes[0].MonitoringAddress); !strings.Contains(metrics, `chainlog_witness_cosigning{shard="nl/rtm",witness="unresponsive"} 0`) {
		t.Errorf("the metrics do not show the witness:\n%s", metrics)
	}
	cluster.MustRun("", "status", "--wait")
}

func TestWitnessCommandsRefuseBadInputAndStatusShowsRejection(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	server := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(server.Close)
	key := proof.FormatWitnessKey(entry.Witness{Name: "unconfigured", PublicKey: entry.GenerateSigner().GetPublicKey()})
	ownNode := harness.DecodeLine[witnessLine](t, cluster.MustRun("", "witness", "key", "nl", "nl-1"))
	cluster.Run("", "witness", "add", "nl", "unconfigured", server.URL).RequireExitCode(t, 2)
	cluster.Run("", "witness", "add", "nl", key, server.Listener.Addr().String()).RequireExitCode(t, 2)
	cluster.Run("", "witness", "add", "nl", ownNode.Key, ownNode.URL).RequireExitCode(t, 3)
	cluster.Run("", "witness", "remove", "nl", "unconfigured").RequireExitCode(t, 3)
	cluster.Run("", "witness", "key", "nl", "nl-9").RequireExitCode(t, 3)

	cluster.MustRun("", "witness", "add", "nl", key, server.URL)
	if listed := harness.DecodeLine[witnessLine](t, cluster.MustRun("", "witness", "list", "nl")); listed != (witnessLine{"unconfigured", key, server.URL}) {
		t.Errorf("the listed witness is %+v", listed)
	}
	waitForStatusText(t, cluster, `"witness_rejected"`)
	cluster.MustRun("", "witness", "remove", "nl", "unconfigured")
	cluster.MustRun("", "status", "--wait")
}

func TestRestartedWitnessCosignsWithoutItsSeed(t *testing.T) {
	t.Parallel()
	cluster := startCountries(t)
	witness := harness.DecodeLine[witnessLine](t, cluster.MustRun("", "witness", "key", "de", "de-1"))
	cluster.MustRun("", "witness", "add", "nl", witness.Key, witness.URL)
	cluster.MustRun("", "audit", "nl/rtm", "--witness", witness.Key)
	cluster.ListNodes("nl")[0].Stop()
	witnessNode := cluster.ListNodes("de")[0]
	witnessNode.Stop()
	cluster.MustStart(witnessNode)
	appendEvents(cluster, "A", 1)
	cluster.MustRun("", "audit", "nl/rtm", "--witness", witness.Key)
}

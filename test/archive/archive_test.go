package archive

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/klauspost/compress/zstd"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const (
	shard              = "nl/rtm"
	segmentRecordCount = 1 << 16
	oldEvents          = `{"key":"erased","type":"scanned","payload":"MARKER-erased"}` + "\n" + `{"key":"kept","type":"scanned","payload":"MARKER-kept"}`
)

func getConfigPath(process *devcluster.Process) string {
	return process.Command[slices.Index(process.Command, "--config")+1]
}

func restartWithConfig(t *testing.T, cluster *harness.Cluster, process *devcluster.Process, change func(*node.Config)) {
	t.Helper()
	config := testutil.Must(node.LoadConfig(getConfigPath(process)))
	change(&config)
	testutil.RequireNoError(t, fileutil.WriteJSON(getConfigPath(process), config, 0o600))
	process.Stop()
	cluster.MustStart(process)
	cluster.MustRun("", "status", shard, "--wait")
}

func hasSegment(process *devcluster.Process, first uint64) bool {
	return len(testutil.Must(filepath.Glob(fmt.Sprintf("%s/storage/shards/nl.rtm/*/%016d.records", process.DataDirectory, first)))) > 0
}

func hasFirstSegment(process *devcluster.Process) bool { return hasSegment(process, 1) }

// appendSegment seals the segment of oldEvents, and returns the position of the kept one.
func appendSegment(t *testing.T, cluster *harness.Cluster) string {
	position := harness.DecodeLines[harness.ResultLine](t, cluster.MustRun(oldEvents, "append", shard))[1].Position
	cluster.MustRun(harness.FormatEvents("filler", segmentRecordCount), "append", shard)
	cluster.MustRun("", "checkpoint", shard)
	cluster.MustRun("", "compact", shard) // It makes the replicas sync.
	return fmt.Sprint(position)
}

func waitUntilEvicted(t *testing.T, processes ...*devcluster.Process) {
	t.Helper()
	harness.WaitUntil(t, "no node has the first segment", func() bool { return !slices.ContainsFunc(processes, hasFirstSegment) })
}

func waitForProblem(t *testing.T, cluster *harness.Cluster, code string) {
	t.Helper()
	harness.WaitUntil(t, "status reports "+code, func() bool { return strings.Contains(cluster.Run("", "status", shard).Stdout, code) })
}

func requireOutput(t *testing.T, result harness.Result, expected string) {
	t.Helper()
	if !strings.Contains(result.Stdout, expected) {
		t.Fatalf("expected %q: %s", expected, result)
	}
}

// readOnlyObject returns the path and the decompressed content of the store's one segment.
func readOnlyObject(t *testing.T, directory string) (path, content string) {
	t.Helper()
	paths := testutil.Must(filepath.Glob(filepath.Join(directory, "shards/*/*/*")))
	if len(paths) != 1 {
		t.Fatalf("the store has the objects %v, expected one", paths)
	}
	decoder := testutil.Must(zstd.NewReader(bytes.NewReader(testutil.Must(os.ReadFile(paths[0]))), zstd.WithDecoderConcurrency(1)))
	defer decoder.Close()
	data, _ := io.ReadAll(decoder) // It fails at the directory.
	return paths[0], string(data)
}

func TestExistingCountryMovesItsHistoryToAnObjectStore(t *testing.T) {
	t.Parallel()
	directory, ctx := t.TempDir(), t.Context()
	cluster := harness.StartCluster(t, devcluster.Options{ViewCount: 1})
	store, backup, proof := filepath.Join(directory, "store"), filepath.Join(directory, "backup"), filepath.Join(directory, "proof.json")
	signer := cluster.Client.GetSigner()
	// The view's grant has used a random stream.
	const stream = 200
	grant, _ := testutil.Must(cluster.Client.GetVerifier(ctx, shard)).GetGrant(entry.GenesisPosition)
	resent := entry.Entry{
		Kind: entry.KindEvents, Grant: grant.Position, Stream: stream, Sequence: grant.GetStream(stream).LastSequence + 1,
		Events: []entry.Event{entry.NewEvent("scanned", []byte("resent"), nil)},
	}
	resent.Sign(testutil.Must(cluster.Client.GetShardID(ctx, shard)), signer)
	original := cluster.Client.Submit(ctx, shard, resent.Encode())[0]
	keptPosition := appendSegment(t, cluster)

	load := cluster.StartLoad(shard, 1)
	testutil.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Join(store, "country"), 0o700), os.WriteFile(filepath.Join(store, "country", "nl"), nil, 0o600)))
	for _, process := range cluster.Nodes {
		restartWithConfig(t, cluster, process, func(config *node.Config) { config.ObjectStore, config.LocalHistoryBytes = "file://"+store, 1 })
	}
	waitUntilEvicted(t, cluster.Nodes...)
	load.StopAndCheck()
	if result := cluster.Client.Submit(ctx, shard, resent.Encode())[0]; original.Err != nil || result.Err != nil || result.Receipt.Position != original.Receipt.Position {
		t.Fatalf("the entry gave %+v, and after its eviction %+v", original, result)
	}
	if _, content := readOnlyObject(t, store); !strings.Contains(content, "MARKER-erased") {
		t.Fatal("the search does not find the marker before its erasure")
	}

	cluster.MustRun("", "erase", shard, "--key", "erased")
	cluster.MustRun("", "compact", shard)
	objectPath, content := readOnlyObject(t, store)
	if strings.Contains(content+cluster.MustRun("", "history", shard, "erased").Stdout, "MARKER-erased") || !strings.Contains(content, "MARKER-kept") {
		t.Fatal("the erasure missed the object store, or removed another event")
	}
	requireOutput(t, cluster.MustRun("", "history", shard, "kept"), "MARKER-kept")
	cluster.MustRun("", "prove", shard, keptPosition, "--output", proof)
	cluster.MustRun("", "verify", proof, "--trust", cluster.TrustPath)
	cluster.MustRun("", "export", shard, filepath.Join(directory, "export"))
	cluster.MustRun("", "backup", "nl/*", backup)
	testutil.RequireNoError(t, cluster.Views[0].Wipe())
	cluster.MustStart(cluster.Views[0])
	requireOutput(t, cluster.MustRun("", "get", shard, "kept", "--min-position", keptPosition), "scanned")

	// The runbook for a lost object.
	restored := cluster.Nodes[0]
	restored.Stop()
	harness.Run(t, "", "fsck", "--config", getConfigPath(restored)).RequireExitCode(t, 0)
	testutil.RequireNoError(t, errors.Join(os.Remove(objectPath), restored.Start(ctx)))
	waitForProblem(t, cluster, "object_lost")
	testutil.RequireNoError(t, restored.Wipe())
	harness.Run(t, "", "restore", "nl/*", backup, "--config", getConfigPath(restored)).RequireExitCode(t, 0)
	cluster.MustStart(restored)
	waitUntilEvicted(t, restored)
	cluster.MustRun("", "audit", shard)
}

// startS3Proxy returns the URL of a new bucket, whose requests hang while isHanging is set.
func startS3Proxy(t *testing.T, isHanging *atomic.Bool) string {
	return startInterceptedS3Proxy(t, func(_ http.ResponseWriter, request *http.Request) bool {
		harness.WaitUntil(t, "the store responds", func() bool { return !isHanging.Load() || t.Context().Err() != nil || request.Context().Err() != nil })
		return request.Context().Err() != nil
	})
}

// startInterceptedS3Proxy returns the URL of a new bucket, which gets the requests that intercept has not handled. It uses
// the server at CHAINLOG_TEST_S3_ENDPOINT, or else one in memory.
func startInterceptedS3Proxy(t *testing.T, intercept func(http.ResponseWriter, *http.Request) (isHandled bool)) string {
	t.Setenv("AWS_ACCESS_KEY_ID", "test-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	t.Setenv("AWS_SESSION_TOKEN", "")
	handler := gofakes3.New(s3mem.New()).Server()
	if endpoint := os.Getenv("CHAINLOG_TEST_S3_ENDPOINT"); endpoint != "" {
		handler = httputil.NewSingleHostReverseProxy(testutil.Must(url.Parse(endpoint)))
	}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !intercept(response, request) {
			handler.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	bucket := strings.ToLower(rand.Text())
	client := testutil.Must(minio.New(server.Listener.Addr().String(), &minio.Options{Creds: credentials.NewEnvAWS(), Region: "us-east-1"}))
	testutil.RequireNoError(t, client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}))
	return fmt.Sprintf("s3://%s?endpoint=%s", bucket, server.URL)
}

func TestHangingS3StoreDelaysOnlyReadsOfOldRecords(t *testing.T) {
	var isHanging atomic.Bool
	cluster := harness.StartCluster(t, devcluster.Options{
		ViewCount: 2, ObjectStore: startS3Proxy(t, &isHanging), ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	largePayload := harness.GenerateRandomText(500)
	cluster.MustRun(`{"key":"large","type":"scanned","payload":"`+largePayload+`"}`, "append", shard)
	keptPosition := appendSegment(t, cluster)
	cluster.MustRun("", "checkpoint", shard, "--wait-attested")
	waitUntilEvicted(t, cluster.Nodes...)

	isHanging.Store(true)
	for _, process := range cluster.Nodes {
		process.Kill()
	}
	cluster.MustStart(cluster.Nodes...)
	cluster.MustRun(`{"key":"new","type":"scanned","payload":"MARKER-new"}`, "append", shard)
	if result := cluster.Run("", "history", shard, "kept", "--timeout", "1s"); result.ExitCode == 0 {
		t.Fatalf("a history was read without the store: %s", result)
	}
	requireOutput(t, cluster.MustRun("", "history", shard, "new"), "MARKER-new")
	testutil.RequireNoError(t, cluster.Views[0].Wipe())
	cluster.MustStart(cluster.Views[0])
	requireOutput(t, cluster.MustRun("", "get", shard, "kept", "--view", cluster.Views[0].Address, "--min-position", keptPosition), "scanned")
	requireOutput(t, cluster.MustRun("", "get", shard, "large", "--view", cluster.Views[0].Address, "--timeout", "1m"), largePayload)
	target := entry.Target{KeyHash: entry.HashKey(testutil.Must(cluster.Client.GetShardID(t.Context(), shard)), []byte("erased"))}
	if result := cluster.Client.AppendEntries(harness.NewContext(t), shard, entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{target}}})[0]; result.Err != nil {
		t.Fatal(result.Err)
	}
	cluster.Run("", "compact", shard, "--timeout", "2s").RequireExitCode(t, 1)

	isHanging.Store(false)
	if result := cluster.MustRun("", "history", shard, "erased"); strings.Contains(result.Stdout, "MARKER") {
		t.Fatalf("the erased event is served: %s", result)
	}
	cluster.MustRun("", "compact", shard)
	requireOutput(t, cluster.MustRun("", "history", shard, "kept"), "MARKER-kept")
}

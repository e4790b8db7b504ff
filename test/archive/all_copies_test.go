package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

var copyMarkerPattern = regexp.MustCompile(`MARKER-(sealed|tail|kept)-(key|payload)`)

// findMarkers returns the markers in the files under the matches of pattern, and in each zstd frame of those.
func findMarkers(t *testing.T, pattern string) map[string]bool {
	t.Helper()
	const frameMagic = "\x28\xb5\x2f\xfd"
	markers, decoder := map[string]bool{}, testutil.Must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)))
	defer decoder.Close()
	searchFile := func(path string, file fs.DirEntry, err error) error {
		var content []byte
		if err == nil && file.Type().IsRegular() {
			content, err = os.ReadFile(path)
		}
		texts := [][]byte{content}
		for _, frame := range bytes.Split(content, []byte(frameMagic))[1:] {
			testutil.RequireNoError(t, decoder.Reset(io.MultiReader(strings.NewReader(frameMagic), bytes.NewReader(frame))))
			text, _ := io.ReadAll(decoder) // It fails at the bytes after the frame.
			texts = append(texts, text)
		}
		for _, text := range texts {
			for _, marker := range copyMarkerPattern.FindAll(text, -1) {
				markers[string(marker)] = true
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // A running process has removed it.
			return nil
		}
		return err
	}
	for _, root := range testutil.Must(filepath.Glob(pattern)) {
		testutil.RequireNoError(t, filepath.WalkDir(root, searchFile))
	}
	return markers
}

func isErasedMarker(marker string) bool { return !strings.HasPrefix(marker, "MARKER-kept") }

func formatMarkerEvent(name string) string {
	return fmt.Sprintf(`{"key":"MARKER-%[1]s-key","type":"scanned","payload":{"note":"MARKER-%[1]s-payload"}}`, name)
}

// appendThroughProxy leaves the proxy running, with its files in directory.
func appendThroughProxy(t *testing.T, cluster *harness.Cluster, directory, event string) {
	address := testutil.Must(cluster.Ports.AllocateAddress())
	proxy := &devcluster.Process{Name: "proxy", Address: address, DataDirectory: directory, LogFile: filepath.Join(directory, "log"), Command: []string{
		harness.GetExecutable(t), "proxy", "--config", cluster.ConfigPath, "--listen", address, "--state-directory", directory, "--timeout", "1m",
	}}
	testutil.RequireNoError(t, proxy.Start(harness.NewContext(t)))
	t.Cleanup(proxy.Stop)
	request := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+"/v1/append?shard="+shard, strings.NewReader(event)))
	request.Header.Set("Authorization", "Bearer "+string(testutil.Must(os.ReadFile(filepath.Join(directory, "token")))))
	request.Header.Set("Idempotency-Key", "1")
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(t, err)
	if testutil.RequireNoError(t, response.Body.Close()); response.StatusCode != http.StatusOK {
		t.Fatalf("the proxy answered with status %d", response.StatusCode)
	}
}

func TestErasedMarkersLeaveEveryCopyAndNoRestoreRevivesThem(t *testing.T) {
	t.Parallel()
	// directory has every file of the product outside the cluster's directory, other than olderBackup.
	directory, olderBackup := t.TempDir(), t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	replaceStore(t, getPath("second"))
	testutil.RequireNoError(t, errors.Join(os.Mkdir(getPath("proxy"), 0o700), os.Mkdir(getPath("shared-memory"), 0o700)))
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 2, ObjectStore: "file://" + getPath("first"), ConfigureNode: func(config *node.Config) {
		config.SecondObjectStore = "file://" + getPath("second")
	}})
	process := cluster.Nodes[0]
	cluster.MustRun(formatMarkerEvent("sealed")+"\n"+formatMarkerEvent("kept"), "append", shard, "--outbox-directory", getPath("outbox"))
	cluster.MustRun(strings.Repeat(`{"key":"filler","type":"scanned"}`+"\n", segmentRecordCount), "append", shard)
	appendThroughProxy(t, cluster, getPath("proxy"), formatMarkerEvent("tail"))
	// The node's first wipe, 10 s after its start, can come between an append and the search.
	harness.WaitUntil(t, "the search finds a marker in the write-ahead log", func() bool {
		isFound := findMarkers(t, filepath.Join(process.DataDirectory, "wal"))["MARKER-tail-payload"]
		if !isFound {
			cluster.MustRun(formatMarkerEvent("tail"), "append", shard)
		}
		return isFound
	})
	cluster.MustRun("", "checkpoint", shard, "--wait-attested")
	cluster.MustRun("", "compact", "nl/*")
	cluster.MustRun("", "backup", "nl/*", getPath("backup"))
	cluster.MustRun("", "backup", "nl/*", olderBackup)
	// One view caches the snapshot that it starts from.
	testutil.RequireNoError(t, cluster.Views[0].Wipe())
	cluster.Views[0].Command = append(cluster.Views[0].Command, "--shared-memory-directory", getPath("shared-memory"))
	cluster.MustStart(cluster.Views[0])

	for pattern, marker := range map[string]string{
		filepath.Join(process.DataDirectory, "storage"): "MARKER-sealed-payload", filepath.Join(process.DataDirectory, "snapshots"): "MARKER-tail-key",
		getPath("first/nl/shards"): "MARKER-sealed-payload", getPath("first/nl/tails"): "MARKER-tail-payload",
		getPath("second/shards"): "MARKER-sealed-payload", getPath("second/tails"): "MARKER-tail-payload",
		getPath("backup"): "MARKER-tail-payload", getPath("shared-memory"): "MARKER-sealed-key", cluster.Views[0].DataDirectory: "MARKER-sealed-key",
	} {
		harness.WaitUntil(t, pattern+" has "+marker, func() bool { return findMarkers(t, pattern)[marker] })
	}
	listErased := func(patterns ...string) (found []string) {
		for _, pattern := range patterns {
			for marker := range findMarkers(t, pattern) {
				if isErasedMarker(marker) {
					found = append(found, marker+" in "+pattern)
				}
			}
		}
		return found
	}
	requireErased := func(phase string, patterns ...string) {
		t.Helper()
		for _, pattern := range patterns {
			if found := listErased(pattern); len(found) > 0 || !findMarkers(t, pattern)["MARKER-kept-payload"] {
				t.Fatalf("%s, expected only the kept event in %s, and found %v", phase, pattern, found)
			}
		}
	}
	requireServedErased := func(phase string) {
		t.Helper()
		if markers := copyMarkerPattern.FindAllString(cluster.MustRun("", "read", shard).Stdout, -1); len(markers) != 2 || slices.ContainsFunc(markers, isErasedMarker) {
			t.Fatalf("%s, read prints %v", phase, markers)
		}
	}

	cluster.MustRun("", "erase", shard, "--key", "MARKER-sealed-key", "--key", "MARKER-tail-key")
	requireServedErased("before compact")
	cluster.MustRun("", "backup", "nl/*", getPath("backup"))
	cluster.MustRun("", "export", shard, getPath("export"))
	requireErased("before compact", getPath("backup"), getPath("export"))

	cluster.MustRun("", "compact", "nl/*")
	requireErased("after compact", process.DataDirectory, getPath("first"), getPath("second"))
	harness.WaitUntil(t, "no view, outbox, proxy or log has an erased marker", func() bool { return len(listErased(cluster.Directory, directory)) == 0 })

	for _, view := range cluster.Views {
		view.Stop()
	}
	for _, restore := range [][]string{{"restore", "nl/*", olderBackup}, {"restore", "--from-store", getStoreURL(cluster)}} {
		testutil.RequireNoError(t, process.Wipe())
		harness.Run(t, "", append(restore, "--config", getConfigPath(process))...).RequireExitCode(t, 0)
		cluster.MustStart(process)
		recoverCountry(t, cluster, getPath("backup"))
		cluster.MustRun("", "store", "take-over", "nl/*")
		cluster.MustRun("", "status", "--wait")
		phase := fmt.Sprint("after ", restore)
		requireServedErased(phase)
		cluster.MustRun("", "compact", "nl/*")
		requireErased(phase, directory, cluster.Directory)
	}
}

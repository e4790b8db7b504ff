package upgrade

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// release is an extracted archive. Its registry fixes the nodes' ports, so tests run one at a time.
type release struct {
	*harness.Cluster
	t         *testing.T
	directory string
	// commit is set by runOnEachRelease.
	commit string
}

// runOnEachRelease runs test on the archive that generate.sh made with each release.
func runOnEachRelease(t *testing.T, test func(*testing.T, release)) {
	for _, commit := range []string{firstRelease, previousRelease, level2Release, harness.LatestRelease} {
		t.Run(commit, func(t *testing.T) {
			r := extractArchive(t, "testdata/"+commit+".zip")
			r.commit = commit
			test(t, r)
		})
	}
}

func extractArchive(t *testing.T, path string) release {
	harness.LockFixedPorts(t, filepath.Base(path))
	archive, err := zip.OpenReader(path)
	testutil.RequireNoError(t, err)
	r := release{t: t, directory: t.TempDir()}
	testutil.RequireNoError(t, os.CopyFS(r.directory, archive))
	testutil.RequireNoError(t, archive.Close())
	r.Cluster = harness.CreateCluster(t, devcluster.Options{Directory: r.getPath("cluster")})
	testutil.RequireNoError(t, os.RemoveAll(r.MarkerDirectory))

	// The archived certificates expire a year after the release.
	authority, err := provision.LoadCA(r.getPath("cluster", "nl"))
	testutil.RequireNoError(t, err)
	for _, process := range r.Nodes {
		signer, err := client.LoadKey(r.getNodePath(process, "node.key"))
		testutil.RequireNoError(t, err)
		node := entry.Node{Name: process.Name, Address: process.Address, PublicKey: signer.GetPublicKey()}
		_, err = authority.IssueCertificate(r.getNodePath(process, "node.crt"), node, provision.DefaultCertificateLifetime)
		testutil.RequireNoError(t, err)
		r.relocateObjectStore(process)
	}
	return r
}

// relocateObjectStore corrects the absolute path in the node's object_store, if it has one.
func (r release) relocateObjectStore(process *devcluster.Process) {
	path := r.getNodePath(process, provision.NodeConfigFileName)
	config := regexp.MustCompile(`file://.*/cluster/`).ReplaceAllLiteral(testutil.Must(os.ReadFile(path)), []byte("file://"+r.Directory+"/"))
	testutil.RequireNoError(r.t, os.WriteFile(path, config, 0o600))
	testutil.RequireNoError(r.t, os.RemoveAll(filepath.Join(process.DataDirectory, "object-stores")))
}

func (r release) getPath(elements ...string) string {
	return filepath.Join(r.directory, filepath.Join(elements...))
}

func (r release) getNodePath(process *devcluster.Process, name string) string {
	return r.getPath("cluster", "nl", process.Name, name)
}

// readOutput returns what the released binary printed to the named file.
func (r release) readOutput(name string) harness.Result {
	data, err := os.ReadFile(r.getPath(name))
	testutil.RequireNoError(r.t, err)
	return harness.Result{Stdout: string(data)}
}

// migrate runs `upgrade migrate`, which a country of harness.LatestRelease must not need.
func (r release) migrate() {
	r.t.Helper()
	if r.commit != harness.LatestRelease {
		r.MustRun("", "upgrade", "migrate", "nl")
	}
	testutil.RequireNoError(r.t, r.WaitUntilHealthy(harness.NewContext(r.t)))
}

func (r release) runOnNode(process *devcluster.Process, arguments ...string) {
	r.t.Helper()
	harness.Run(r.t, "", append(arguments, "--config", r.getNodePath(process, provision.NodeConfigFileName))...).RequireExitCode(r.t, 0)
}

// requireReceiptsOnEveryNode checks the released receipts up to lastPosition.
func (r release) requireReceiptsOnEveryNode(lastPosition uint64) {
	r.t.Helper()
	for _, process := range r.Nodes {
		records := r.ReadLog("nl/rtm", "--node", process.Name)
		for _, receipt := range harness.DecodeLines[harness.ResultLine](r.t, r.readOutput("receipts.jsonl")) {
			if receipt.Position <= lastPosition && (uint64(len(records)) < receipt.Position || records[receipt.Position-1].ChainHash != receipt.ChainHash) {
				r.t.Fatalf("the %d records of %s do not match the receipt of position %d", len(records), process.Name, receipt.Position)
			}
		}
	}
}

func listFilesWithText(t *testing.T, directory, text string) (paths []string) {
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		// Directories, and files that a process has just deleted, hold nothing.
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

func TestReleasedProofsExportAndFilesVerifyOffline(t *testing.T) {
	runOnEachRelease(t, checkProofsExportAndFilesVerifyOffline)
}

func checkProofsExportAndFilesVerifyOffline(t *testing.T, r release) {
	r.MustRun("", "verify", r.getPath("kept.proof"), "--receipt", r.getPath("receipts.jsonl"))
	r.MustRun("", "verify", r.getPath("erased.proof"))
	r.MustRun("", "audit", "--export", r.getPath("export"), "--head", r.getPath("saved.head"))
	harness.Run(t, "", "fsck", "--backup", r.getPath("backup")).RequireExitCode(t, 0)
	for _, process := range r.Nodes {
		r.runOnNode(process, "fsck")
	}
}

func TestReleasedCountryResumesAfterAKill(t *testing.T) {
	runOnEachRelease(t, checkCountryResumesAfterAKill)
}

func checkCountryResumesAfterAKill(t *testing.T, r release) {
	const erasedPayload = "UNCOMPACTED-payload"
	if len(listFilesWithText(t, r.Directory, erasedPayload)) == 0 {
		t.Fatal("the archive holds no content that awaits compaction")
	}
	r.MustStart(r.Nodes...)
	r.migrate()
	r.MustStart(r.Views...)
	r.requireReceiptsOnEveryNode(1 << 32)
	r.MustRun("", "verify", r.getPath("receipts.jsonl"))

	type snapshotLine struct {
		ManifestHash string `json:"manifest_hash"`
		IsUsable     bool   `json:"usable"`
	}
	expected := harness.DecodeLine[snapshotLine](t, r.readOutput("snapshots.jsonl"))
	if actual := harness.DecodeLines[snapshotLine](t, r.MustRun("", "snapshots", "nl/rtm")); !slices.Contains(actual, expected) {
		t.Errorf("the snapshots are %v, expected %v among them", actual, expected)
	}

	r.MustRun("", "append", "nl/rtm", "--outbox-directory", r.getPath("outbox"))
	for _, key := range []string{"kept-1", "unsynced-50", "uploaded-3", "queued-1", "queued-5"} {
		if history := r.MustRun("", "history", "nl/rtm", key); strings.Count(history.Stdout, "\n") != 1 {
			t.Errorf("expected one event: %s", history)
		}
	}
	// The rows of the archived events expire.
	if shipment := r.MustRun("", "get", "nl/rtm", "queued-5"); !strings.Contains(shipment.Stdout, `"holder":"Maas"`) {
		t.Errorf("expected a holder: %s", shipment)
	}

	r.MustRun("", "compact", "nl/rtm")
	if paths := listFilesWithText(t, r.Directory, erasedPayload); len(paths) > 0 {
		t.Errorf("erased content remains in %v", paths)
	}
	r.MustRun("", "audit", "nl/rtm", "--head", r.getPath("saved.head"))
	r.MustRun("", "export", "nl/rtm", r.getPath("export"))
	r.MustRun("", "audit", "--export", r.getPath("export"))
	r.MustRun("", "backup", "nl/*", r.getPath("backup"), "--scrub")
}

func TestReleasedBackupRestoresACountry(t *testing.T) {
	runOnEachRelease(t, checkBackupRestoresACountry)
}

func checkBackupRestoresACountry(t *testing.T, r release) {
	for _, process := range r.Nodes {
		testutil.RequireNoError(t, process.Wipe())
	}
	r.runOnNode(r.Nodes[0], "restore", "nl/*", r.getPath("backup"))
	r.MustStart(r.Nodes...)
	harness.WaitUntil(t, "the country recovers", func() bool {
		return r.Run("", "recover", "nl/*", "--head", r.getPath("backup", "heads"), "--head", r.getPath("saved.head")).ExitCode == 0
	})
	r.migrate()
	r.MustRun("", "status", "--wait")
	r.requireReceiptsOnEveryNode(harness.DecodeLines[harness.ResultLine](t, r.readOutput("backup.jsonl"))[0].Position)
	r.MustRun(harness.FormatEvents("later", 1), "append", "nl/rtm")
}

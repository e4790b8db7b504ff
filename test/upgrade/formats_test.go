package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// storedFormat is a kind of file that this program writes, and a command of an earlier release that reads it.
type storedFormat struct {
	name      string
	arguments []string
	// hiddenPath is moved away during the command, so that another format's version cannot cause the refusal.
	hiddenPath string
	// expectedText is part of a refusal that names the version, and no damage.
	expectedText string
	// unawareReleases lack the format, or read its present version.
	unawareReleases []string
}

func (r release) listStoredFormats() []storedFormat {
	const versionCode = "unsupported_version"
	node := r.Nodes[0]
	serve := []string{"serve", "--config", r.getNodePath(node, provision.NodeConfigFileName)}
	withConfig := func(arguments ...string) []string { return append(arguments, "--config", r.ConfigPath) }
	receiptPaths := testutil.Must(filepath.Glob(r.getPath("new-receipts", "*")))
	return []storedFormat{
		{"write-ahead log", serve, filepath.Join(node.DataDirectory, "storage"), "has format version 5", []string{level3Release}},
		{"shard storage", serve, filepath.Join(node.DataDirectory, "wal"), "format version 5", nil},
		{"registry", serve, "", "zz.registry-copy/state has format version 5", []string{firstRelease, previousRelease, level2Release}},
		{"updated backup", []string{"fsck", "--backup", r.getPath("backup")}, "", versionCode, nil},
		{"new backup", []string{"fsck", "--backup", r.getPath("new-backup")}, "", versionCode, nil},
		{"export", withConfig("audit", "--export", r.getPath("export")), "", versionCode, nil},
		{"proof", withConfig("verify", r.getPath("new.proof")), "", versionCode, nil},
		{"key history", withConfig("verify", r.getPath("new.history")), "", versionCode, []string{firstRelease}},
		{"receipt file", withConfig("verify", receiptPaths[0]), "", versionCode, []string{firstRelease}},
		{"updated outbox", withConfig("append", "nl/rtm", "--outbox-directory", r.getPath("outbox")), "", versionCode, nil},
		{"new outbox", withConfig("append", "nl/rtm", "--outbox-directory", r.getPath("new-outbox")), "", versionCode, nil},
	}
}

// checkRefusal runs format's command with executable, on copies of the node's files that it then discards.
func (r release) checkRefusal(t *testing.T, executable string, format storedFormat) {
	if format.hiddenPath != "" {
		directory, original := filepath.Dir(format.hiddenPath), filepath.Join(t.TempDir(), "data")
		testutil.RequireNoError(t, os.Rename(directory, original))
		testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(original)))
		testutil.RequireNoError(t, os.RemoveAll(format.hiddenPath))
		defer func() {
			testutil.RequireNoError(t, os.RemoveAll(directory))
			testutil.RequireNoError(t, os.Rename(original, directory))
		}()
	}
	command := exec.CommandContext(harness.NewContext(t), executable, format.arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() <= 0 || !strings.Contains(string(output), format.expectedText) {
		t.Errorf("%s ended with %v, expected a refusal with %q: %s", command, err, format.expectedText, output)
	}
}

func checkReleaseRefusesNewFormats(t *testing.T, commit string) {
	t.Parallel()
	executable := harness.BuildRelease(t, commit)
	archiveCommit := commit
	if commit == level3Release {
		archiveCommit = level2Release
	}
	r := extractArchive(t, "testdata/"+archiveCommit+".zip")
	r.MustStart(r.Nodes...)
	r.MustRun("", "upgrade", "migrate", "nl")
	r.MustRun("", "status", "--wait")
	r.MustRun("", "upgrade", "finalize", "nl")
	r.MustRun("", "append", "nl/rtm", "--outbox-directory", r.getPath("outbox"))
	r.MustRun(harness.FormatEvents("later", 1), "append", "nl/rtm", "--outbox-directory", r.getPath("new-outbox"), "--receipt-directory", r.getPath("new-receipts"))
	r.MustRun("", "prove", "nl/rtm", "1", "--output", r.getPath("new.proof"))
	r.MustRun("", "prove", "nl/rtm", "--key", "kept-1", "--output", r.getPath("new.history"))
	r.MustRun("", "export", "nl/rtm", r.getPath("export"))
	for _, directory := range []string{"backup", "new-backup"} {
		r.MustRun("", "backup", "nl/*", r.getPath(directory))
	}
	for _, node := range r.Nodes {
		node.Stop()
	}
	for _, format := range r.listStoredFormats() {
		if !slices.Contains(format.unawareReleases, commit) {
			t.Run(format.name, func(t *testing.T) { r.checkRefusal(t, executable, format) })
		}
	}
}

func TestFirstReleaseRefusesNewFormats(t *testing.T) { checkReleaseRefusesNewFormats(t, firstRelease) }

func TestPreviousReleaseRefusesNewFormats(t *testing.T) {
	checkReleaseRefusesNewFormats(t, previousRelease)
}

func TestLevel3ReleaseRefusesNewFormats(t *testing.T) {
	checkReleaseRefusesNewFormats(t, level3Release)
}

func TestLevel2ReleaseRefusesNewFormats(t *testing.T) {
	checkReleaseRefusesNewFormats(t, level2Release)
}

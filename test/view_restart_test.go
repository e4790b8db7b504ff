package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func listSavedStates(process *devcluster.Process) []string {
	return testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "*", "*.state")))
}

// listSharedRows returns the view's directories in shared memory.
func listSharedRows(process *devcluster.Process) (directories []string) {
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "*", "*.rows"))) {
		directories = append(directories, string(testutil.Must(os.ReadFile(path))))
	}
	return directories
}

func hasSharedMarker(t *testing.T, process *devcluster.Process) bool {
	return slices.ContainsFunc(listSharedRows(process), func(directory string) bool { return containsMarker(t, directory) })
}

// killAndDeleteSavedState makes the view's next start use a snapshot.
func (c viewCluster) killAndDeleteSavedState(process *devcluster.Process) {
	process.Kill()
	for _, directory := range append(listSavedStates(process), listSharedRows(process)...) {
		testutil.RequireNoError(c.t, os.RemoveAll(directory))
	}
}

func TestViewResumesFromItsOwnSavedStateAfterAStopOrAKill(t *testing.T) {
	c := startViewCluster(t)
	restarted, running := c.Views[0], c.Views[1]
	requireStart := func(logMessage string, expectedCount int) {
		t.Helper()
		if c.MustStart(restarted); c.getDigest(restarted) != c.getDigest(running) || strings.Count(restarted.ReadLogTail(), logMessage) != expectedCount {
			t.Fatalf("expected the running view's digest, and %q %d times in the log: %s", logMessage, expectedCount, restarted.ReadLogTail())
		}
	}
	c.appendEvent("box", "loaded", `{"holder":"carrier"}`)
	position := c.appendEvent("box", "received", `{"holder":"marker-event"}`)
	c.appendEvent("marker-key", "loaded", `{}`)
	c.getDigest(restarted)
	restarted.Stop()
	requireStart("saved state loaded", 1)

	if restarted.Kill(); !containsMarker(t, restarted.DataDirectory) || !hasSharedMarker(t, restarted) {
		t.Fatal("the saved state does not hold the markers before the erasure")
	}
	c.MustRun("", "erase", "nl/rtm", "--position", position, "--no-links")
	c.MustRun("", "erase", "nl/rtm", "--key", "marker-key")
	c.MustRun("", "compact", "nl/rtm")
	requireStart("rows attached", 1)
	for _, process := range c.Views {
		harness.WaitUntil(t, "the saved state holds no marker", func() bool { return !containsMarker(t, process.DataDirectory) && !hasSharedMarker(t, process) })
	}

	// Another view's state is intact, but has not been verified with this view's key.
	c.killAndDeleteSavedState(restarted)
	running.Stop()
	foreign := listSavedStates(running)[0]
	testutil.RequireNoError(t, os.CopyFS(strings.Replace(foreign, running.DataDirectory, restarted.DataDirectory, 1), os.DirFS(foreign)))
	c.MustStart(running)
	requireStart("saved state refused", 1)
}

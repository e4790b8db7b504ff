package test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// hasFileWithText reports whether a file under directory contains text.
func hasFileWithText(t *testing.T, directory, text string) (isFound bool) {
	t.Helper()
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, file fs.DirEntry, err error) error {
		if err == nil && file.Type().IsRegular() && !isFound {
			var content []byte
			content, err = os.ReadFile(path)
			isFound = bytes.Contains(content, []byte(text))
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return isFound
}

func TestErasureReachesRecordsThatARecoveryGaveUp(t *testing.T) {
	t.Parallel()
	f := startMoveFixture(t)
	appendEvent := func(key, payload string) {
		f.MustRun(fmt.Sprintf(`{"key":%q,"type":"scanned","payload":%q}`, key, payload), "append", "nl/rtm")
	}
	requireContent := func(expected map[string]bool) {
		t.Helper()
		for payload, isExpected := range expected {
			if isFound := hasFileWithText(t, f.outgoing.DataDirectory, payload); isFound != isExpected {
				t.Errorf("the former replica holds %s: %t, expected %t", payload, isFound, isExpected)
			}
		}
	}
	appendEvent("first", "MARKER-common")
	appendEvent("reused", "MARKER-before-own-tombstone")
	f.MustRun("", "erase", "nl/rtm", "--key", "reused")
	appendEvent("reused", "MARKER-after-own-tombstone")
	f.MustRun("", "backup", "nl/*", f.backupDirectory)
	// The abandoned events follow the position of the first tombstone of the recovered shard.
	appendForReceipts(t, f.Cluster, 10)
	appendEvent("first", "MARKER-abandoned")
	appendEvent("second", "MARKER-second")
	appendEvent("kept", "MARKER-kept")
	f.loseSuccessors(t)
	f.outgoing.Stop()
	wipeNodes(t, f.lagging)
	f.MustStart(f.current, f.lagging, f.incoming)
	f.waitForRecovery(t, "--head", f.headDirectory, "--lost-node", f.outgoing.Name)
	f.MustRun("", "erase", "nl/rtm", "--key", "first")
	f.MustStart(f.outgoing)
	f.MustRun("", "compact", "nl/rtm")
	requireContent(map[string]bool{"MARKER-common": false, "MARKER-abandoned": false, "MARKER-second": true})

	appendForReceipts(t, f.Cluster, 60)
	appendEvent("second", "other")
	f.MustRun("", "erase", "nl/rtm", "--key", "second")
	f.MustRun("", "compact", "nl/rtm")
	requireContent(map[string]bool{"MARKER-second": false})
	f.outgoing.Kill()
	f.MustStart(f.outgoing)
	f.MustRun("", "compact", "nl/rtm")
	waitForProblem(t, f.Cluster, "former_replica_fork")
	f.outgoing.Stop()
	requireContent(map[string]bool{"MARKER-abandoned": false, "MARKER-second": false, "MARKER-kept": true, "MARKER-after-own-tombstone": true})
	configPath := f.outgoing.Command[slices.Index(f.outgoing.Command, "--config")+1]
	harness.Run(t, "", "fsck", "--config", configPath).RequireExitCode(t, 0)

	config := bytes.Replace(testutil.Must(os.ReadFile(configPath)), []byte("{"), []byte(`{"erasure_deadline":"16s",`), 1)
	testutil.RequireNoError(t, os.WriteFile(configPath, config, 0o600))
	appendEvent("kept", "other")
	f.MustRun("", "erase", "nl/rtm", "--key", "kept")
	f.MustStart(f.outgoing)
	harness.WaitUntil(t, "the former replica erases without compact", func() bool {
		return !hasFileWithText(t, filepath.Join(f.outgoing.DataDirectory, "storage", "shards"), "MARKER-kept")
	})
}

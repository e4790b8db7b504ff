package test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestDamagedAttestationIsRepairedSoThatErasureReachesSnapshots(t *testing.T) {
	c := startViewCluster(t)
	c.appendEvent("erased", "scanned", `"marker-erased"`)
	created, damaged := c.createSnapshot(), c.Nodes[0]
	c.MustRun("", "checkpoint", "nl/rtm")
	for _, process := range c.Views {
		process.Stop()
	}
	c.MustRun("", "compact", "nl/rtm")
	damaged.Stop()
	path := testutil.Must(filepath.Glob(filepath.Join(damaged.DataDirectory, "storage", "shards", "nl.rtm", "*", "*.records")))[0]
	content := testutil.Must(os.ReadFile(path))
	content[bytes.Index(content, created.ManifestHash[:])] ^= 1
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	c.MustStart(damaged)

	c.MustRun("", "erase", "nl/rtm", "--key", "erased")
	c.MustRun("", "compact", "nl/rtm")
	if containsMarker(t, damaged.DataDirectory) {
		t.Fatal("the replica keeps the erased content")
	}
}

func TestStatusWaitsUntilAnEmptiedNodeHasTheSnapshots(t *testing.T) {
	c := startViewCluster(t)
	c.MustRun(harness.FormatEvents("key", 10), "append", "nl/rtm")
	c.createSnapshot()
	for _, process := range c.Views {
		process.Stop()
	}
	for _, process := range c.Nodes {
		wipeNodes(t, process)
		c.MustStart(process)
		c.MustRun("", "status", "nl/rtm", "--wait")
		if chunks := testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "snapshots", "*", "chunks", "*"))); len(chunks) == 0 {
			t.Fatalf("%s has no snapshot chunk", process.Name)
		}
	}
}

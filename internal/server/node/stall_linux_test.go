package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestLeaderWhoseSegmentWritesHangHandsOver(t *testing.T) {
	c := startCluster(t, 3, nil)
	leader, followers := c.findLeader()
	writer := c.writers[testShard]
	testutil.RequireNoError(t, c.requestCompaction(leader, 1)) // It creates and closes the first segment.
	paths := requireValue(filepath.Glob(filepath.Join(leader.config.DataDirectory, "storage/shards/nl.rtm/*/*.records")))(t)
	// A read lease blocks every open for writing, for 45 s by default.
	segment := requireValue(os.Open(paths[0]))(t)
	defer segment.Close()
	_, err := unix.FcntlInt(segment.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	testutil.RequirePrerequisite(t, "a file lease", err)
	for deadline := time.Now().Add(30 * time.Second); leader.getStatus(testShard).State == "leader"; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the node still leads")
		}
		writer.appendEntry(newEventEntry("key", strings.Repeat("x", 128<<10)))
	}
	testutil.RequireNoError(t, writer.appendEvents(3))
	c.checkReceipts(followers, writer)
	if !leader.running.health.hasProblem(problemDiskStalled) {
		t.Fatal("the node does not report its disk")
	}
	segment.Close()
	c.checkReceipts(c.nodes, writer)
}

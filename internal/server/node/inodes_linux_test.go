package node

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestLeaderWithoutInodesHandsOver(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := testutil.MountSmallDisk(t, 4*diskBytes)
	if disk == "" {
		return
	}
	testutil.RequireNoError(t, syscall.Mount("", disk, "", syscall.MS_REMOUNT, "nr_inodes=500"))
	c := startCluster(t, 3, func(config *Config) {
		if config.Name == "nl-1" {
			config.DataDirectory = filepath.Join(disk, "data")
		}
	})
	leader, writer, fileCount := c.nodes[0], c.writers[testShard], 0
	c.electLeader(leader)
	// The node may free an inode, so each attempt takes all of them again.
	testutil.WaitUntil(t, "a sync finds no inode", func() bool {
		for os.WriteFile(filepath.Join(disk, strconv.Itoa(fileCount)), nil, 0o600) == nil {
			fileCount++
		}
		testutil.RequireNoError(t, writer.appendEvents(1))
		return leader.running.health.hasProblem(problemDiskFull)
	})
	leader.waitForPage(t, "/readyz", http.StatusServiceUnavailable, problemDiskFull)
	leader.waitForStatus(t, "hands over", func(status *api.ShardStatus) bool {
		return status.GetLeader() != "" && status.GetLeader() != leader.Name
	})
	testutil.RequireNoError(t, writer.appendEvents(3))
	c.checkReceipts(c.nodes[1:], writer)
}

package node

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const diskBytes = 64 << 20

func TestRevocationAndErasureCompleteWithZeroBytesFree(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := testutil.MountSmallDisk(t, diskBytes)
	if disk == "" {
		return
	}
	c := startCluster(t, 1, func(config *Config) {
		config.DataDirectory, config.ReserveBytes = filepath.Join(disk, "data"), 20<<20
	})
	reader := c.writers[testShard].delegate(entry.PermissionRead)
	c.writeMarkers()
	testutil.RequireNoError(t, c.nodes[0].running.createBallast())
	testutil.FillDisk(t, disk)
	c.nodes[0].waitForPage(t, "/readyz", http.StatusServiceUnavailable, problemDiskFull)
	c.revokeAndErase(reader)
}

func TestNodeStartsAndServesOnACompletelyFullDisk(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := testutil.MountSmallDisk(t, diskBytes)
	if disk == "" {
		return
	}
	c := startCluster(t, 1, func(config *Config) {
		config.DataDirectory, config.ReserveBytes = filepath.Join(disk, "data"), 8<<20
	})
	node, writer := c.nodes[0], c.writers[testShard]
	for _, hasBallast := range []bool{false, true} {
		testutil.RequireNoError(t, writer.appendEvents(100))
		if hasBallast {
			testutil.RequireNoError(t, node.running.createBallast())
		}
		c.stopNodes(node)
		filler := testutil.FillDisk(t, disk)
		c.startNodes(node)
		c.checkReceipts(c.nodes, writer)
		testutil.RequireNoError(t, os.Remove(filler))
	}
	testutil.RequireNoError(t, writer.appendEvents(3))
}

package node

import (
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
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

func TestBallastIsReleasedOnlyForARewriteThatThenFits(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := testutil.MountSmallDisk(t, 2*diskBytes)
	if disk == "" {
		return
	}
	c := startCluster(t, 1, func(config *Config) { config.DataDirectory = filepath.Join(disk, "data") })
	c.stopNodes(c.nodes...)
	c.nodes[0].config.ReserveBytes = 4 * diskBytes
	c.startNodes(c.nodes...)
	node := c.nodes[0].running
	c.nodes[0].waitForStatus(t, "leads", func(status *api.ShardStatus) bool { return status.GetState() == "leader" })
	testutil.RequireNoError(t, node.env.Log.Erase(t.Context())) // It returns once the writes of the start are durable.
	deferredBytes := (*atomic.Int64)(reflect.ValueOf(&node.env).Elem().FieldByName("deferredRewriteBytes").Addr().UnsafePointer())
	isBallastKept := func(missingBytes int64) bool {
		testutil.RequireNoError(t, node.createBallast())
		deferredBytes.Store(requireValue(fileutil.GetFreeBytes(disk))(t) + missingBytes)
		node.checkSpace()
		_, err := os.Stat(filepath.Join(node.config.DataDirectory, authorityBallastName))
		return err == nil
	}
	// A write that waits for the disk releases the ballast too.
	attemptCount := 0
	testutil.WaitUntil(t, "a check keeps the ballast from a rewrite that cannot fit", func() bool {
		isKept := isBallastKept(2 * ballastBytes)
		if attemptCount++; !isKept && attemptCount > 20 {
			t.Fatal("the node releases the ballast for a rewrite that cannot fit")
		}
		return isKept
	})
	testutil.WaitUntil(t, "a check releases the ballast for a rewrite that then fits", func() bool { return !isBallastKept(ballastBytes / 2) })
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

package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// wipeWriteAheadLogs makes the segments the only copy of each running node's records.
func (c *cluster) wipeWriteAheadLogs() (position uint64) {
	writer := c.writers[testShard]
	target := entry.Target{KeyHash: entry.HashKey(writer.shardID, []byte("unused key"))}
	position = writer.appendEntry(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{target}}}).Position
	for _, node := range c.listRunning() {
		requireValue(node.running.shards.Load().byName[testShard].Compact(c.t.Context(), position))(c.t)
	}
	return position
}

func TestSoleReplicaWithADamagedStateKeepsItsRecordsAcrossRestarts(t *testing.T) {
	c := startCluster(t, 1, nil)
	node := c.nodes[0]
	testutil.RequireNoError(t, c.writers[testShard].appendEvents(20))
	position := c.wipeWriteAheadLogs()
	c.stopNodes(node)
	corruptMarker(t, filepath.Join(node.config.DataDirectory, storageDirectory, "shards", "nl.rtm"), "apply_point")
	for range 2 {
		c.startNodes(node)
		node.waitForStatus(t, "needs a recovery", func(status *api.ShardStatus) bool { return hasProblem(status.GetProblems(), "needs_recover") })
		if actual := node.getStatus(testShard).Position; actual != position {
			t.Fatalf("the replica is at position %d, expected %d", actual, position)
		}
		c.stopNodes(node)
	}
}

func TestReplicasWithoutIndexesRepairTheirDifferentDamagedRecords(t *testing.T) {
	c := startCluster(t, 3, nil)
	writer := c.writers[testShard]
	c.wipeWriteAheadLogs()
	for _, node := range c.nodes {
		writer.appendEntry(newEventEntry("key", "damaged on "+node.Name))
	}
	testutil.RequireNoError(t, writer.appendEvents(20))
	c.checkReceipts(c.nodes, writer)
	c.wipeWriteAheadLogs()
	c.stopNodes(c.nodes...)
	for _, node := range c.nodes {
		directory := filepath.Join(node.config.DataDirectory, storageDirectory)
		corruptMarker(t, directory, "damaged on "+node.Name)
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "index")))
	}
	c.startNodes(c.nodes...)
	c.waitUntilReady()
	c.checkReceipts(c.nodes, writer)
}

func TestReplicaSkipsOnlyWhileAMajorityHoldsTheWholeHistory(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.MaxReplayedRecords, config.BackgroundBytesPerSecond = 10, 1 })
	writer := c.writers[testShard]
	for index, lagging := range c.nodes[:2] {
		c.stopNodes(lagging)
		// The gap exceeds the burst of the limit on background I/O, so no backfill finishes.
		var position uint64
		for range 80 {
			position = writer.appendEntry(newEventEntry("large", strings.Repeat("x", 60<<10))).Position
		}
		leader, _ := c.findLeader()
		requireValue(createCheckpoint(leader, c.admin))(t)
		// A restart drops the Raft logs from memory, up to the position that each has applied.
		c.findLeader()
		c.stopNodes(c.listRunning()...)
		c.startNodes(c.nodes[1-index], c.nodes[2])
		c.findLeader()
		c.startNodes(lagging)
		lagging.waitForStatus(t, "catches up", func(status *api.ShardStatus) bool { return status.GetPosition() >= position })
	}
	var complete []*testNode
	for _, node := range c.nodes {
		if node.getStatus(testShard).FirstPosition == entry.GenesisPosition {
			complete = append(complete, node)
		}
	}
	if len(complete) < 2 {
		t.Fatalf("%d replicas hold the whole history, expected a majority", len(complete))
	}
	c.checkReceipts(complete, writer)
}

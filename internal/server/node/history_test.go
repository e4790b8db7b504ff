package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// withholdStoredEvent makes a stopped node's record at position a stub that cites the next position.
func withholdStoredEvent(t *testing.T, node *testNode, shardID entry.Hash, position uint64) {
	store := requireValue(storage.Open(filepath.Join(node.config.DataDirectory, storageDirectory), storage.Options{}))(t)
	original := requireValue(store.OpenShard(testShard, shardID))(t)
	applyPoint, records := original.GetApplyPoint(), make([]entry.Record, original.GetPosition())
	for i := range records {
		records[i] = requireValue(original.GetRecord(uint64(i + 1)))(t)
	}
	records[position-1].Data, _ = entry.EraseEvents(shardID, records[position-1].Data, func(int, entry.KeyHash) uint64 { return position + 1 })
	testutil.RequireNoError(t, store.RemoveShard(testShard))
	altered := requireValue(store.OpenShard(testShard, shardID))(t)
	testutil.RequireNoError(t, altered.Append(logtest.VerifyRecords(verifier.New(shardID), records)))
	testutil.RequireNoError(t, errors.Join(altered.Sync(altered.GetPosition(), applyPoint), store.Close()))
}

// electLeader makes every replica prefer leader, and waits until it leads.
func (c *cluster) electLeader(leader *testNode) {
	leader.waitForStatus(c.t, "leads", func(status *api.ShardStatus) bool {
		for _, node := range c.listRunning() {
			if hosted := node.running.shards.Load().byName[testShard]; hosted != nil {
				node.running.preferLeader(hosted, leader.Number)
			}
		}
		return status.GetState() == "leader"
	})
}

func TestStubWithoutATombstoneDoesNotSpreadThroughCatchUp(t *testing.T) {
	c := startCluster(t, 3, nil)
	writer := c.writers[testShard]
	receipt := writer.appendEntry(newEventEntry("key", "content that nobody erased"))
	testutil.RequireNoError(t, writer.appendEvents(3))
	c.checkReceipts(c.nodes, writer)
	faulty := c.nodes[0]
	c.stopNodes(faulty)
	withholdStoredEvent(t, faulty, writer.shardID, receipt.Position)
	c.startNodes(faulty)
	c.waitUntilReady()

	// Either the leader or the follower is asked first.
	node := c.nodes[2]
	for _, leader := range slices.Repeat(c.nodes[:2], 2) {
		c.electLeader(leader)
		c.stopNodes(node)
		testutil.RequireNoError(t, os.RemoveAll(node.config.DataDirectory))
		c.startNodes(node)
		c.waitUntilReady()
		record := requireValue(node.running.shards.Load().byName[testShard].GetStore().GetRecord(receipt.Position))(t)
		if requireValue(entry.Decode(record.Data))(t).HasStubs() {
			t.Fatalf("node %s copied the stub at position %d, which no tombstone covers", node.Name, receipt.Position)
		}
	}
}

func TestEmptiedReplicaCatchesUpOnCompactedRecords(t *testing.T) {
	c := startCluster(t, 3, nil)
	writer := c.writers[testShard]
	receipt := writer.appendEntry(newEventEntry("erased", "payload"))
	target := entry.Target{KeyHash: entry.HashKey(writer.shardID, []byte("erased"))}
	tombstone := writer.appendEntry(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{target}}})
	for _, node := range c.nodes {
		requireValue(node.running.shards.Load().byName[testShard].Compact(t.Context(), tombstone.Position))(t)
	}
	node := c.nodes[0]
	c.stopNodes(node)
	testutil.RequireNoError(t, os.RemoveAll(node.config.DataDirectory))
	c.startNodes(node)
	c.waitUntilReady()
	record := requireValue(node.running.shards.Load().byName[testShard].GetStore().GetRecord(receipt.Position))(t)
	if erasedBy := requireValue(entry.Decode(record.Data))(t).Events[0].ErasedBy; erasedBy != tombstone.Position {
		t.Fatalf("the event is erased by position %d, expected %d", erasedBy, tombstone.Position)
	}
}

func TestBackfillingLeaderAnswersEntriesOfGrantsOlderThanItsRecords(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.MaxReplayedRecords = 10 })
	admin := c.writers[testShard]
	ended := admin.delegate(entry.PermissionAppend)
	saved := ended.signEntry(newEventEntry("key", "payload"))
	receipt := requireValue(ended.sendUntilSaved(saved))(t)[0]
	// The history must exceed the burst of the limit on background I/O.
	for range 150 {
		admin.appendEntry(newEventEntry("large", strings.Repeat("x", 60<<10)))
	}
	leader, _ := c.findLeader()
	requireValue(createCheckpoint(leader, c.admin))(t)
	// A restart drops the Raft log from memory, so the emptied replica starts from the checkpoint.
	c.stopNodes(c.nodes...)
	backfilling := c.nodes[0]
	backfilling.config.BackgroundBytesPerSecond = 1
	testutil.RequireNoError(t, os.RemoveAll(backfilling.config.DataDirectory))
	c.startNodes(c.nodes...)
	c.electLeader(backfilling)
	admin.appendEntry(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: ended.grant}})

	result := requireValue(sendEntries(backfilling, testShard, ended.signEntry(newEventEntry("key", "late"))))(t)[0]
	if result.Outcome != api.Outcome_OUTCOME_REFUSED || result.GetError().GetCode() != string(entry.CodeGrantRevoked) {
		t.Errorf("a new entry of the ended grant gave %v, expected a refusal with code %s", result, entry.CodeGrantRevoked)
	}
	if resent := requireValue(ended.sendUntilSaved(saved))(t)[0]; resent.Position != receipt.Position {
		t.Errorf("the resent entry gave %v, expected position %d", resent, receipt.Position)
	}
	if status := backfilling.getStatus(testShard); status.FirstPosition == entry.GenesisPosition {
		t.Error("the backfill finished before the entries were answered")
	}
}

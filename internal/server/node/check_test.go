package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestCheckAcceptsAnUnsyncedStubOnlyWithItsTombstoneInTheLog(t *testing.T) {
	for key, isExpectedIntact := range map[string]bool{"stubbed": true, "other": false} {
		t.Run("tombstone of "+key, func(t *testing.T) {
			c := startCluster(t, 1, nil)
			node, writer := c.nodes[0], c.writers[testShard]
			position := writer.appendEntry(newEventEntry("stubbed", "payload")).Position
			target := entry.Target{KeyHash: entry.HashKey(writer.shardID, []byte(key))}
			tombstone := writer.appendEntry(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{target}}}).Position
			c.stopNodes(node)

			endStoreWithStub(t, node.config, writer.shardID, position, tombstone)
			if report := requireValue(Check(t.Context(), node.config, func(int) {}))(t); report.IsIntact() != isExpectedIntact {
				t.Fatalf("the report is %+v, expected IsIntact to be %t", report, isExpectedIntact)
			}
		})
	}
}

func TestCheckAcceptsNoStoredTombstoneForAnUnsyncedStub(t *testing.T) {
	c := startCluster(t, 1, nil)
	node, writer := c.nodes[0], c.writers[testShard]
	writer.appendEntry(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{{KeyHash: entry.HashKey(writer.shardID, []byte("stubbed"))}}}})
	position := writer.appendEntry(newEventEntry("stubbed", "payload")).Position
	c.stopNodes(node)
	endStoreWithStub(t, node.config, writer.shardID, position, position+100)
	if report := requireValue(Check(t.Context(), node.config, func(int) {}))(t); report.IsIntact() {
		t.Fatalf("the report is %+v, expected damage at position %d", report, position)
	}
}

// endStoreWithStub truncates the store of testShard after position, whose events become stubs that cite tombstone.
func endStoreWithStub(t *testing.T, config Config, shardID entry.Hash, position, tombstone uint64) {
	store := requireValue(storage.Open(filepath.Join(config.DataDirectory, storageDirectory), storage.Options{}))(t)
	page, _, err := requireValue(store.OpenShard(testShard, shardID))(t).ReadRecords(1, position, 1<<20)
	testutil.RequireNoError(t, errors.Join(err, store.RemoveShard(testShard)))
	records := requireValue(entry.DecodeRecords(1, page))(t)
	records[position-1].Data, _ = entry.EraseEvents(shardID, records[position-1].Data, func(int, entry.KeyHash) uint64 { return tombstone })
	shortened := requireValue(store.OpenShard(testShard, shardID))(t)
	testutil.RequireNoError(t, shortened.Append(logtest.VerifyRecords(verifier.New(shardID), records)))
	testutil.RequireNoError(t, errors.Join(shortened.Sync(position, nil), store.Close()))
}

func TestCheckDoesNotTakeTheRegistryCopyForAMissingStore(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.stopNodes(c.nodes...)
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(c.nodes[0].config.DataDirectory, storageDirectory, "shards/nl.rtm")))
	if report := requireValue(Check(t.Context(), c.nodes[0].config, func(int) {}))(t); report.MissingStoreCount != 1 {
		t.Errorf("MissingStoreCount is %d, expected 1", report.MissingStoreCount)
	}
}

func TestCheckFindsMissingStores(t *testing.T) {
	c := startCluster(t, 1, nil)
	former, successor := c.nodes[0], c.addNode()
	c.moveShard(former, successor)
	c.moveShard(successor)
	former.waitUntilDeleted(t)
	c.stopNodes(former, successor)
	for node, path := range map[*testNode]string{former: "", successor: "shards/nl.rtm"} {
		for _, isExpectedIntact := range []bool{true, false} {
			if report := requireValue(Check(t.Context(), node.config, func(int) {}))(t); report.IsIntact() != isExpectedIntact {
				t.Errorf("the report of node %s is %+v, expected IsIntact to be %t", node.Name, report, isExpectedIntact)
			}
			testutil.RequireNoError(t, os.RemoveAll(filepath.Join(node.config.DataDirectory, storageDirectory, path)))
		}
	}
}

func TestCheckAcceptsAStoreWhoseCreationWasInterrupted(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.stopNodes(c.nodes...)
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(c.nodes[0].config.DataDirectory, storageDirectory, "shards/nl.ams"), 0o700))
	var err error
	for _, report := range requireValue(Check(t.Context(), c.nodes[0].config, func(int) {}))(t).Shards {
		if !report.IsIntact() {
			err = errors.Join(err, errors.New(report.StateError))
		}
	}
	testutil.RequireNoError(t, err)
}

package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func (c *cluster) addNode() *testNode {
	node := c.createNode()
	c.changeRegistry(entry.PutNode{Node: node.Node})
	c.startNodes(node)
	// `chainlog shard create` waits for the same.
	testutil.WaitUntil(c.t, "the node may found shards", func() bool { return node.running.env.Log.GetIdentity().HasFoundingFloor() })
	return node
}

// moveShard performs a change from testShard's only open replica set to nodes.
func (c *cluster) moveShard(nodes ...*testNode) {
	c.t.Helper()
	var numbers []uint16
	for _, node := range nodes {
		numbers = append(numbers, node.Number)
	}
	leader, _ := c.findLeader()
	before := leader.getStatus(testShard)
	c.changeRegistry(entry.AddReplicaSet{Shard: testShard, Nodes: numbers, StartPosition: before.Position})
	var endPosition uint64
	for _, node := range nodes {
		node.waitForStatus(c.t, "uses the new replica set", func(status *api.ShardStatus) bool {
			endPosition = max(endPosition, status.GetPosition())
			return status.GetActiveSetIndex() == before.ActiveSetIndex+1
		})
	}
	c.changeRegistry(entry.EndReplicaSet{Shard: testShard, Index: before.ActiveSetIndex, EndPosition: endPosition})
}

func (n *testNode) waitUntilDeleted(t *testing.T) {
	t.Helper()
	waitUntil(t, "node "+n.Name+" deletes its replica", func() error {
		if stored := requireValue(n.running.env.Store.ListShards())(t); slices.Contains(stored, testShard) {
			return fmt.Errorf("status is %v", n.getStatus(testShard))
		}
		return nil
	})
}

func createCheckpoint(node *testNode, signer *entry.Signer) (*api.CreateCheckpointResponse, error) {
	return call(node, signer, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.CreateCheckpoint, &api.CreateCheckpointRequest{Shard: string(testShard)})
}

func TestNewReplicaStartsFromACheckpointAndReplacesAnOldOneUnderLoad(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.MaxReplayedRecords = 10 })
	writer := c.writers[testShard]
	first := writer.signEntry(newEventEntry("key", keptMarker))
	requireValue(writer.sendUntilSaved(first))(t)
	testutil.RequireNoError(t, writer.appendEvents(100))
	leader, followers := c.findLeader()
	requireValue(createCheckpoint(leader, c.admin))(t)
	// A restart drops the Raft log from memory, so the new replica needs stored records.
	c.stopNodes(c.nodes...)
	c.startNodes(c.nodes...)
	stopLoad := c.startLoad()
	successors := append(followers, c.addNode()) //nolint:gocritic // followers is not used again
	c.moveShard(successors...)
	leader.waitUntilDeleted(t)
	if paths := findFiles(t, leader.config.DataDirectory, keptMarker); len(paths) > 0 {
		t.Fatalf("the replaced replica left content in %v", paths)
	}
	c.checkReceipts(successors, stopLoad(), writer)

	requireValue(call(successors[0], c.admin, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.TransferLeadership,
		&api.TransferLeadershipRequest{Shard: string(testShard), NodeName: successors[2].Name}))(t)
	if result := requireValue(sendEntries(successors[2], testShard, first))(t)[0]; result.Position != 2 {
		t.Fatalf("the new replica answers a resent entry with %v, expected position 2", result)
	}
	_, err := sendEntries(leader, testShard, first)
	testutil.RequireCode(t, err, entry.CodeUnavailable)
}

func TestReplacedReplicaDoesNotOutliveTheErasureDeadlineForOneMissingSuccessor(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.ErasureDeadline = Duration(2 * time.Second) })
	added := c.addNode()
	c.changeRegistry(entry.AddReplicaSet{Shard: testShard, Nodes: []uint16{1, 2, added.Number}, StartPosition: 1})
	for _, node := range []*testNode{c.nodes[0], added} {
		node.waitForStatus(t, "uses the new replica set", func(status *api.ShardStatus) bool { return status.GetActiveSetIndex() == 1 })
	}
	c.stopNodes(c.nodes[1])
	c.changeRegistry(entry.EndReplicaSet{Shard: testShard, EndPosition: 1})
	c.nodes[2].waitUntilDeleted(t)
	testutil.RequireNoError(t, c.writers[testShard].appendEvents(3))
}

func TestOnlyReplicaMovesAwayAndBack(t *testing.T) {
	c := startCluster(t, 1, nil)
	writer, first, second := c.writers[testShard], c.nodes[0], c.addNode()
	for _, nodes := range [][]*testNode{{first, second}, {second, first}} {
		testutil.RequireNoError(t, writer.appendEvents(10))
		c.moveShard(nodes...)
		c.moveShard(nodes[1])
		nodes[0].waitUntilDeleted(t)
		c.checkReceipts(nodes[1:], writer)
	}
}

func TestSnapshotsSurviveTheReplacementOfEveryReplica(t *testing.T) {
	c := startCluster(t, 1, nil)
	original, attester := c.nodes[0], c.writers[testShard].delegate(entry.PermissionAttest|entry.PermissionRead)
	chunk := snapshot.NewChunk([]snapshot.Row{{FirstPosition: 1, LastPosition: 1, Key: []byte("key"), State: []byte("state")}})
	manifest := snapshot.Manifest{
		ShardID: original.running.shards.Load().byName[testShard].GetStore().GetShardID(), Checkpoint: requireValue(createCheckpoint(original, c.admin))(t).Position,
		ViewName: "custody", ViewVersion: 1, Chunks: []snapshot.ChunkReference{{RowCount: 1, Hash: chunk.Hash}},
	}
	hash := snapshot.HashManifest(manifest.Encode())
	requireValue(call(original, attester.signer, apiconnect.NewSnapshotServiceClient, apiconnect.SnapshotServiceClient.PutManifest,
		&api.PutManifestRequest{Shard: string(testShard), Manifest: manifest.Encode()}))(t)
	requireValue(call(original, attester.signer, apiconnect.NewSnapshotServiceClient, apiconnect.SnapshotServiceClient.PutChunk,
		&api.PutChunkRequest{Shard: string(testShard), ManifestHash: hash[:], Chunk: chunk.Encode()}))(t)
	attester.appendEntry(entry.Entry{Kind: entry.KindAttest, Attest: &entry.Attest{
		Checkpoint: manifest.Checkpoint, ViewName: manifest.ViewName, ViewVersion: manifest.ViewVersion, ManifestHash: hash,
	}})

	successor := c.addNode()
	c.moveShard(successor)
	original.waitUntilDeleted(t)
	requireValue(call(successor, attester.signer, apiconnect.NewSnapshotServiceClient, apiconnect.SnapshotServiceClient.GetManifest,
		&api.GetManifestRequest{Shard: string(testShard), ManifestHash: hash[:]}))(t)
	response := requireValue(call(successor, attester.signer, apiconnect.NewSnapshotServiceClient, apiconnect.SnapshotServiceClient.GetChunk,
		&api.GetChunkRequest{Shard: string(testShard), ChunkHash: chunk.Hash[:]}))(t)
	if !slices.Equal(response.Chunk, chunk.Encode()) {
		t.Fatalf("the successor has chunk %x, expected %x", response.Chunk, chunk.Encode())
	}
}

func TestNodeOutsideTheRegistryReplicaSetServesItsCopyAlone(t *testing.T) {
	c := startCluster(t, 1, nil)
	added := c.addNode()
	c.changeRegistry(entry.CreateShard{Genesis: c.buildGenesis("nl/ams", nil), Nodes: []uint16{added.Number}})
	writer := c.writers["nl/ams"]
	testutil.RequireNoError(t, writer.appendEvents(3))
	c.stopNodes(c.nodes...)
	c.startNodes(added)
	testutil.RequireNoError(t, writer.appendEvents(3))
	c.checkReceipts([]*testNode{added}, writer)
	c.checkReceipts([]*testNode{added}, c.writers["nl/_registry"])
}

func TestLeadersSpreadEvenlyAndLeaveADrainingNode(t *testing.T) {
	c := startCluster(t, 3, nil)
	var changes []entry.Change
	for i := range 4 {
		changes = append(changes, entry.CreateShard{Genesis: c.buildGenesis(entry.ShardName(fmt.Sprintf("nl/p%d", i)), nil), Nodes: []uint16{1, 2, 3}})
	}
	c.changeRegistry(changes...)
	waitForLeaderCounts := func(expected ...int) {
		t.Helper()
		waitUntil(t, fmt.Sprintf("the nodes lead %v shards", expected), func() error {
			counts := make([]int, len(c.nodes))
			for i, node := range c.nodes {
				for name := range c.writers {
					if node.getStatus(name).GetState() == "leader" {
						counts[i]++
					}
				}
			}
			if !slices.Equal(counts, expected) {
				return fmt.Errorf("they lead %v", counts)
			}
			return nil
		})
	}
	waitForLeaderCounts(2, 2, 2)
	draining := c.nodes[0].Node
	draining.Draining = true
	c.changeRegistry(entry.PutNode{Node: draining})
	waitForLeaderCounts(0, 3, 3)
}

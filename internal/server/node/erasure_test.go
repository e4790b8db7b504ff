package node

import (
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func (c *cluster) requestCompaction(node *testNode, minPosition uint64) error {
	_, err := call(node, c.admin, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.Compact,
		&api.CompactRequest{Shard: string(testShard), MinPosition: minPosition})
	return err
}

// revokeAndErase revokes reader and erases the first event of writeMarkers, and checks both on every node.
func (c *cluster) revokeAndErase(reader *testWriter) {
	c.t.Helper()
	admin := c.writers[testShard]
	admin.appendEntry(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: reader.grant}})
	tombstone := admin.eraseKey("erased")
	for _, node := range c.nodes {
		waitUntil(c.t, "node "+node.Name+" compacts", func() error { return c.requestCompaction(node, tombstone.Position) })
		testutil.RequireNoError(c.t, node.checkErased(c.t))
		_, err := readPage(node, reader.signer, &api.ReadRequest{Shard: string(testShard), FromPosition: 1})
		testutil.RequireCode(c.t, err, entry.CodePermissionDenied)
	}
}

func TestReserveOfAMajorityIsKeptForAuthorityEntriesAndTombstones(t *testing.T) {
	for name, fullCount := range map[string]int{"followers": 2, "all nodes": 3} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, nil)
			reader := c.writers[testShard].delegate(entry.PermissionRead)
			c.writeMarkers()
			for _, node := range c.nodes[:fullCount] {
				c.stopNodes(node)
				node.config.ReserveBytes = math.MaxInt64
				c.startNodes(node)
				node.waitForPage(t, "/readyz", http.StatusServiceUnavailable, problemDiskFull)
			}
			scanner := c.writers[testShard].delegate(entry.PermissionAppend)
			c.revokeAndErase(reader)
			event := scanner.signEntry(newEventEntry("key", ""))
			for _, node := range c.nodes {
				if result := requireValue(sendEntries(node, testShard, event))(t)[0]; result.Outcome != api.Outcome_OUTCOME_REFUSED {
					t.Fatalf("node %s answers an event with %v, expected a refusal", node.Name, result)
				}
			}
		})
	}
}

func TestOutgoingReplicaOfAnUnfinishedMoveErasesWithinTheDeadline(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.ErasureDeadline = Duration(2 * time.Second) })
	c.writeMarkers()
	outgoing, added := c.nodes[2], c.addNode()
	c.changeRegistry(entry.AddReplicaSet{Shard: testShard, Nodes: []uint16{1, 2, added.Number}, StartPosition: 1})
	for _, node := range []*testNode{c.nodes[0], c.nodes[1], added} {
		node.waitForStatus(t, "uses the new replica set", func(status *api.ShardStatus) bool { return status.GetActiveSetIndex() == 1 })
	}
	tombstone := c.writers[testShard].eraseKey("erased")
	waitUntil(t, "the outgoing replica erases", func() error { return outgoing.checkErased(t) })
	testutil.RequireNoError(t, c.requestCompaction(outgoing, tombstone.Position))
	if voters := added.getStatus(testShard).Voters; slices.Contains(voters, outgoing.Name) {
		t.Fatalf("the voters %v include the outgoing replica again", voters)
	}
	c.changeRegistry(entry.EndReplicaSet{Shard: testShard, EndPosition: tombstone.Position})
	outgoing.waitUntilDeleted(t)
}

func TestReplicaConfirmsNoCompactionOfAnotherHistory(t *testing.T) {
	c := startCluster(t, 1, nil)
	_, err := call(c.nodes[0], c.admin, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.Compact,
		&api.CompactRequest{Shard: string(testShard), MinPosition: entry.GenesisPosition, Root: make([]byte, len(entry.Hash{}))})
	if entry.GetCode(err) != entry.CodeNotReady || !strings.Contains(err.Error(), "another history") {
		t.Errorf("the compaction returned %v, expected not_ready for another history", err)
	}
}

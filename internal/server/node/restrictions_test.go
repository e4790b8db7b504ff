package node

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func (n *testNode) deleteRegistry(t *testing.T) {
	for _, name := range []string{"zz.registry-copy", "nl._registry"} {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(n.config.DataDirectory, storageDirectory, "shards", name)))
	}
}

// restartAloneWithoutRegistry stops every node, and starts node with neither its copy nor its replica of the registry.
func (c *cluster) restartAloneWithoutRegistry(node *testNode) {
	c.stopNodes(c.listRunning()...)
	node.deleteRegistry(c.t)
	c.startNodes(node)
}

// fetchRecordsFrom requests records of testShard from source, with the certificate of n.
func (n *testNode) fetchRecordsFrom(t *testing.T, source *testNode) error {
	own, target := requireValue(loadCredentials(n.config))(t), getTarget(source.Node)
	defer own.closeClients()
	client := transport.NewPeerClient(own.getHTTPClient(target, true), target.GetURL())
	_, err := transport.Call(t.Context(), client.FetchRecords, &api.FetchRecordsRequest{Shard: string(testShard), FromPosition: 1, ToPosition: 2, TreeSize: 2})
	return err
}

func TestNodeThatLostItsRegistryCopyKeepsTheAllowlist(t *testing.T) {
	c := startCluster(t, 3, nil)
	testutil.RequireNoError(t, c.writers[testShard].appendEvents(3))
	c.checkReceipts(c.nodes, c.writers[testShard])
	c.changeRegistry(entry.SetNetworks{Networks: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}})
	c.restartAloneWithoutRegistry(c.nodes[0])
	testutil.RequireCode(t, c.nodes[1].fetchRecordsFrom(t, c.nodes[0]), entry.CodeNetworkNotAllowed)

	c.startNodes(c.nodes[1:]...)
	c.changeRegistry(entry.SetNetworks{})
	testutil.RequireNoError(t, c.nodes[1].fetchRecordsFrom(t, c.nodes[0]))
	c.restartAloneWithoutRegistry(c.nodes[0])
	testutil.RequireNoError(t, c.nodes[1].fetchRecordsFrom(t, c.nodes[0]))
}

// startClusterWithLostRemoval returns a running node whose registry has lost the removal of a stopped one.
func startClusterWithLostRemoval(t *testing.T) (c *cluster, damaged, removed *testNode) {
	c = startCluster(t, 1, nil)
	damaged, removed = c.nodes[0], c.addNode()
	testutil.RequireNoError(t, c.writers[testShard].appendEvents(3))
	c.moveShard(damaged, removed)
	c.moveShard(damaged)
	c.stopNodes(damaged, removed)
	directory, image := filepath.Join(damaged.config.DataDirectory, storageDirectory, "shards"), filepath.Join(t.TempDir(), "image")
	testutil.RequireNoError(t, os.CopyFS(image, os.DirFS(filepath.Join(directory, "zz.registry-copy"))))
	c.startNodes(damaged)
	testutil.RequireNoError(t, removed.fetchRecordsFrom(t, damaged))
	c.changeRegistry(entry.RemoveNode{Number: removed.Number})
	// The write-ahead log must not restore the removal, and a restart has synced the store.
	c.stopNodes(damaged)
	c.startNodes(damaged)
	testutil.RequireNoError(t, damaged.running.env.Log.Erase(t.Context()))
	c.stopNodes(damaged)
	damaged.deleteRegistry(t)
	testutil.RequireNoError(t, os.Rename(image, filepath.Join(directory, "zz.registry-copy")))

	c.startNodes(damaged)
	if _, isListed := damaged.running.registry.GetVersion().GetNode(removed.Number); !isListed {
		t.Fatal("the copy of the registry has the removal, expected an older one")
	}
	return c, damaged, removed
}

func TestNodeAcceptsAPeerWhoseRemovalARecoveryLost(t *testing.T) {
	c, damaged, removed := startClusterWithLostRemoval(t)
	state := damaged.running.registry.GetVersion()
	waitUntil(t, "the node recovers the registry", func() error {
		_, err := call(damaged, c.admin, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.Recover,
			&api.RecoverRequest{Shard: string(state.GetName()), AcceptLossAfter: new(state.GetPosition()), LostNodes: []string{removed.Name}})
		return err
	})
	waitUntil(t, "the registry has a head", func() error { return requestHead(damaged, state.GetName(), 0) })
	waitUntil(t, "the removed node is a peer again", func() error {
		if !slices.Contains(slices.Collect(damaged.running.env.Network.ListPeers()), removed.Number) {
			return errors.New("it is not a peer")
		}
		return nil
	})
	testutil.RequireNoError(t, removed.fetchRecordsFrom(t, damaged))
}

func TestNodeWithAnOlderRegistryCopyRefusesARemovedNode(t *testing.T) {
	_, damaged, removed := startClusterWithLostRemoval(t)
	testutil.RequireCode(t, removed.fetchRecordsFrom(t, damaged), entry.CodePermissionDenied)
	for number := range damaged.running.env.Network.ListPeers() {
		t.Errorf("removed node %d is a peer", number)
	}
}

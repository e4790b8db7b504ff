package node

import (
	"os"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestLongerHistoryOfAPeerIsNoCopyUnlessItsChainHashMatches(t *testing.T) {
	c := startCluster(t, 3, nil)
	lost, wiped, lagging, writer := c.nodes[0], c.nodes[1], c.nodes[2], c.writers[testShard]
	testutil.RequireNoError(t, writer.appendEvents(1))
	c.checkReceipts(c.nodes, writer)
	c.stopNodes(lagging)
	receipt := writer.appendEntry(newEventEntry("key", "only the lost node keeps this"))
	c.checkReceipts([]*testNode{lost}, writer)
	c.stopNodes(lost, wiped)
	testutil.RequireNoError(t, os.RemoveAll(wiped.config.DataDirectory))
	c.startNodes(wiped, lagging)
	waitUntil(t, "the shard resumes", func() error {
		_, err := call(lagging, c.admin, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.Recover,
			&api.RecoverRequest{Shard: string(testShard), LostNodes: []string{lost.Name}, AcceptLossAfter: new(receipt.Position - 1)})
		return err
	})
	writer.sequence--
	testutil.RequireNoError(t, writer.appendEvents(3))
	lagging.waitForStatus(t, "is ahead of the lost node", func(status *api.ShardStatus) bool { return status.GetPosition() > receipt.Position })

	c.startNodes(lost)
	lost.waitForStatus(t, "has its receipt", func(status *api.ShardStatus) bool { return status.GetPosition() == receipt.Position })
	hosted := lost.running.shards.Load().byName[testShard]
	testutil.WaitUntil(t, "both peers are live", func() bool { return len(hosted.ListLivePeers()) == 2 })
	if lost.running.hasCopyOnPeer(t.Context(), hosted) {
		t.Fatalf("a peer counts as a copy of position %d, which only this node holds", receipt.Position)
	}
}

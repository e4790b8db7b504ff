package node

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRecoverWaitsForAFormerReplicaThatIsStoredButNotOpen(t *testing.T) {
	c := startCluster(t, 1, nil)
	former, successor := c.nodes[0], c.addNode()
	c.moveShard(former, successor)
	c.moveShard(successor)
	former.waitUntilDeleted(t)
	// A replica whose store fails to open has files, and is not among the node's running ones.
	waitUntil(t, "the former node stores the shard", func() error {
		_, err := former.running.env.Store.OpenShard(testShard, c.writers[testShard].shardID)
		return err
	})
	c.stopNodes(successor)
	testutil.RequireNoError(t, os.RemoveAll(successor.config.DataDirectory))
	c.startNodes(successor)
	successor.waitForStatus(t, "needs a recovery", func(status *api.ShardStatus) bool { return hasProblem(status.GetProblems(), "needs_recover") })
	recoverShard := func(lostNodes ...string) error {
		_, err := call(successor, c.admin, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.Recover,
			&api.RecoverRequest{Shard: string(testShard), AcceptLossAfter: new(uint64(0)), LostNodes: lostNodes})
		return err
	}
	if err := recoverShard(); !strings.Contains(fmt.Sprint(err), "--lost-node "+former.Name) {
		t.Fatalf("Recover returned %v, expected a refusal that names node %s", err, former.Name)
	}
	testutil.RequireNoError(t, recoverShard(former.Name))
}

func TestOnlyTheNodeKeyRecoversALostRegistry(t *testing.T) {
	c := startCluster(t, 1, nil)
	only, name := c.nodes[0], c.nodes[0].running.registry.GetVersion().GetName()
	c.stopNodes(only)
	testutil.RequireNoError(t, os.RemoveAll(only.config.DataDirectory))
	c.startNodes(only)
	requestRecovery := func(signer *entry.Signer, shard entry.ShardName) error {
		_, err := call(only, signer, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.Recover, &api.RecoverRequest{Shard: string(shard), AcceptLossAfter: new(uint64(0))})
		return err
	}
	testutil.RequireCode(t, requestRecovery(entry.GenerateSigner(), name), entry.CodePermissionDenied)
	testutil.RequireCode(t, requestRecovery(c.admin, testShard), entry.CodePermissionDenied)
	testutil.RequireCode(t, requestRecovery(c.admin, name), entry.CodePermissionDenied) // a lost entry may have retired this key
	testutil.RequireNoError(t, requestRecovery(only.running.credentials.signer, name))
}

func TestNodeKeyStartsNoRecoveryOnAnotherNode(t *testing.T) {
	c := startCluster(t, 3, nil)
	_, err := call(c.nodes[0], c.nodes[1].running.credentials.signer, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.Recover, &api.RecoverRequest{Shard: string(testShard)})
	testutil.RequireCode(t, err, entry.CodePermissionDenied)
}

// A replica that cannot confirm its disk stands for the outgoing one of a move: it has applied its log, and does not serve.
func TestResumedGrantsAreListedByAReplicaThatDoesNotServe(t *testing.T) {
	c := startCluster(t, 3, nil)
	first := c.nodes[0]
	first.waitForStatus(t, "has the genesis", func(status *api.ShardStatus) bool { return status.GetPosition() > 0 })
	c.stopNodes(c.nodes...)
	first.config.MarkerDirectory = t.TempDir()
	c.startNodes(first)
	first.waitForStatus(t, "is unconfirmed", func(status *api.ShardStatus) bool {
		return status.GetState() == "unconfirmed" && status.GetPosition() > 0
	})
	response, err := call(first, first.running.credentials.signer, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.ListLiveGrants,
		&api.ListLiveGrantsRequest{Shard: string(testShard), WaitUntilResumed: true, ResumedPosition: entry.GenesisPosition})
	if testutil.RequireNoError(t, err); len(response.GetGrants()) == 0 {
		t.Fatal("the replica listed no grant")
	}
}

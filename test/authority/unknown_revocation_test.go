package authority

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// startFixtureWithSeparateNodes returns a country whose registry and only shard, nl/rtm, are on two nodes. The third is spare.
func startFixtureWithSeparateNodes(t *testing.T) (f *fixture, registryNode, shardNode, spare *devcluster.Process) {
	f = startFixtureWith(t, devcluster.Options{Shards: []entry.ShardName{"nl/rtm"}, NodeCount: 3, ReplicaCount: 1})
	registry := testutil.Must(f.Client.GetRegistry(harness.NewContext(t), "nl"))
	registryNode, shardNode = f.GetNode(registry.ListReplicaNodes("nl/_registry")[0].Name), f.GetNode(registry.ListReplicaNodes("nl/rtm")[0].Name)
	others := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *devcluster.Process) bool { return node == registryNode || node == shardNode })
	if shardNode == registryNode {
		shardNode = others[1]
		f.MustRun("", "shard", "move", "nl/rtm", "--from", registryNode.Name, "--to", shardNode.Name)
	}
	return f, registryNode, shardNode, others[0]
}

func TestBarOfAnotherShardSurvivesARestartWithoutThatShard(t *testing.T) {
	f, registryNode, shardNode, spare := startFixtureWithSeparateNodes(t)
	f.issueGrant("admin", "nl/*", "stolen", "append")
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("stolen"))
	f.MustRun("", "rotate", "nl/*", "--new-public-key", f.getKey("successor"))
	f.runAs("successor", "shard", "create", "nl/ams", "--nodes", spare.Name).RequireExitCode(t, 0)
	stolenKey := f.getSigner("stolen").GetPublicKey()
	harness.WaitUntil(t, "the spare node has stored the revocation", func() bool {
		stored, _ := os.ReadFile(filepath.Join(spare.DataDirectory, "revocations"))
		return bytes.Contains(stored, stolenKey[:])
	})
	for _, node := range f.Nodes {
		node.Stop()
	}
	f.MustStart(registryNode, spare)
	f.requireBarred("successor", "nl/ams", "stolen")
	f.MustStart(shardNode)
}

func TestShardTakesNoEntryBeforeARevocationThatOnlyAStoppedNodeHas(t *testing.T) {
	f, registryNode, shardNode, spare := startFixtureWithSeparateNodes(t)
	f.MustRun("", "shard", "create", "nl/ams", "--nodes", spare.Name)
	f.issueGrant("admin", "nl/*", "stolen", "append")
	ctx, admin := harness.NewContext(t), f.getSigner("admin")
	revocation := entry.Entry{Kind: entry.KindRevokeKey, RevokeKey: &entry.RevokeKey{
		PublicKey: f.getSigner("stolen").GetPublicKey(), Signer: admin.GetPublicKey(), Country: "nl", ScopeID: testutil.Must(f.Client.GetShardID(ctx, "nl/_registry")),
	}}
	revocation.Sign(entry.Hash{}, admin)
	spare.Stop()
	registryNode.Stop()
	testutil.RequireNoError(t, f.Client.Submit(ctx, "nl/rtm", revocation.Encode())[0].Err)
	// No peer can then deliver the revocation before the append.
	shardNode.Stop()
	f.MustStart(registryNode, spare)
	var err error
	if f.runAs("stolen", "append", "nl/ams").ExitCode == 0 {
		err = errors.New("nl/ams saved an event of the revoked key")
	}
	f.MustStart(shardNode)
	f.waitUntilRevoked("stolen", "nl/ams")
	testutil.ExpectFailure(t, "saved an event of the revoked key", err)
}

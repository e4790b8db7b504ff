package commands

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestInitialLogAgeBackdatesOnlyNewShards(t *testing.T) {
	t.Parallel()
	const logAge = 4 * time.Second
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.MustRun(`{"key":"box","type":"scanned"}`, "append", "nl/rtm")
	// The proposer backdates only a log whose last timestamp is older than half of logAge.
	time.Sleep(logAge / 2)
	for _, process := range cluster.Nodes {
		process.Stop()
		path := process.Command[slices.Index(process.Command, "--config")+1]
		config := testutil.Must(node.LoadConfig(path))
		config.InitialLogAge = node.Duration(logAge)
		testutil.RequireNoError(t, fileutil.WriteJSON(path, config, 0o600))
	}
	cluster.MustStart(cluster.Nodes...)
	appendAndGetLogTime := func(shard string) time.Time {
		cluster.MustRun(`{"key":"box","type":"loaded"}`, "append", shard)
		records := harness.DecodeLines[struct{ Timestamp time.Time }](t, cluster.MustRun("", "read", shard))
		return records[len(records)-1].Timestamp
	}
	if minTime, actual := time.Now().Add(-time.Second), appendAndGetLogTime("nl/rtm"); actual.Before(minTime) {
		t.Errorf("the existing shard has the log time %s, expected at least %s", actual, minTime)
	}

	cluster.MustRun("", "shard", "create", "nl/ams")
	if actual, maxTime := appendAndGetLogTime("nl/ams"), time.Now().Add(-logAge/2); actual.After(maxTime) {
		t.Errorf("the new shard has the log time %s, expected at most %s", actual, maxTime)
	}
}

func TestInitialLogAgeDelaysNoExpiry(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ConfigureNode: func(config *node.Config) { config.InitialLogAge = node.Duration(48 * time.Hour) }})
	ctx, signer := harness.NewContext(t), entry.GenerateSigner()
	// The grant has expired by the nodes' clocks, and not by the time of the backdated log, which therefore accepts it.
	grant := entry.Grant{PublicKey: signer.GetPublicKey(), Subject: "scanner", Permissions: entry.PermissionAppend, ExpiresAt: time.Now().Add(-time.Hour).UnixMicro()}
	result := cluster.Client.Grant(ctx, "nl/rtm", grant)[0]
	testutil.RequireNoError(t, result.Err)
	// A confirmed head follows the leader's report of the applied grant.
	testutil.Must(cluster.Client.GetConfirmedHead(ctx, "nl/rtm", result.Receipt.Position))

	signed := entry.Entry{Kind: entry.KindEvents, Grant: result.Receipt.Position, Sequence: 1}
	signed.Sign(testutil.Must(cluster.Client.GetShardID(ctx, "nl/rtm")), signer)
	testutil.RequireCode(t, cluster.Client.SubmitNew(ctx, "nl/rtm", signed.Encode())[0].Err, entry.CodeGrantExpired)
	cluster.MustRun(`{"key":"box","type":"scanned"}`, "append", "nl/rtm")
	state := testutil.Must(cluster.Client.GetVerifier(ctx, "nl/rtm"))
	if _, isLive := state.FindLiveGrant(result.Receipt.Position); isLive {
		t.Errorf("verifiers and views take the grant as live at the log time %s", entry.FormatTimestamp(state.GetTimestamp()))
	}
}

func TestInitialLogAgeOfOneNodeBackdatesNoShard(t *testing.T) {
	t.Parallel()
	minTime := time.Now().Add(-time.Hour)
	// The first node founds each shard, and so proposes its genesis.
	logAge := node.Duration(48 * time.Hour)
	shards := []entry.ShardName{"nl/ams", "nl/rtm", "nl/vli"}
	cluster := harness.StartCluster(t, devcluster.Options{Shards: shards, ConfigureNode: func(config *node.Config) {
		config.InitialLogAge, logAge = logAge, 0
	}})
	for _, shard := range shards {
		cluster.MustRun(`{"key":"box","type":"scanned"}`, "append", string(shard))
		if actual := harness.DecodeLines[struct{ Timestamp time.Time }](t, cluster.MustRun("", "read", string(shard)))[0].Timestamp; actual.Before(minTime) {
			t.Errorf("%s starts at the log time %s, expected at least %s", shard, actual, minTime)
		}
	}
}

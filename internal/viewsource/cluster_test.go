package viewsource

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOnlyAConfirmedHeadProvesThatATombstoneIsAbsent(t *testing.T) {
	testutil.SkipIfShort(t)
	cluster := fakecluster.Start(t, 3)
	eraser := cluster.Log.AddWriter("eraser", entry.PermissionRead|entry.PermissionErase)
	position := eraser.EraseKey("container")
	source := &Cluster{Client: cluster.NewClient(eraser.Signers[0]), Shard: fakecluster.Shard, ShardID: cluster.Log.ID}

	cluster.SetBehavior(fakecluster.Behavior{IsIsolated: true, MaxPosition: position - 1})
	if _, err := source.GetTombstone(t.Context(), position); entry.GetCode(err) != entry.CodeNoQuorum {
		t.Errorf("with lagging replicas and no majority, GetTombstone returned %v, expected code %s", err, entry.CodeNoQuorum)
	}
	cluster.SetBehavior(fakecluster.Behavior{})
	if tombstone, err := source.GetTombstone(t.Context(), position); err != nil || len(tombstone.Targets) != 1 {
		t.Errorf("with a majority, GetTombstone returned %v and %v", tombstone, err)
	}
	for _, cited := range []uint64{position - 1, position + 1} {
		if _, err := source.GetTombstone(t.Context(), cited); entry.GetCode(err) != entry.CodeInvalidStub {
			t.Errorf("GetTombstone(%d) returned %v, expected code %s", cited, err, entry.CodeInvalidStub)
		}
	}
}

func TestSearchContinuesWithOneReplicaThatHasTheHistory(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	position := cluster.Log.AppendCheckpoint()
	options := cluster.GetClientOptions(cluster.Country.AdminSigner)
	options.Timeout = 5 * time.Second
	logClient := testutil.Must(client.New(options))
	t.Cleanup(logClient.Close)
	source := &Cluster{Client: logClient, Shard: fakecluster.Shard, ShardID: cluster.Log.ID}
	for _, node := range cluster.Nodes[1:] {
		node.SetBehavior(fakecluster.Behavior{IsBackfilling: true})
	}
	records, err := source.FindRecords(t.Context(), entry.KindCheckpoint, 1, testutil.Must(source.GetHeadPosition(t.Context())))
	if err != nil || len(records) != 1 || records[0].Position != position {
		t.Errorf("FindRecords returned %d records and %v, expected the checkpoint at %d", len(records), err, position)
	}
}

func TestConfirmedHeadBelowAnEarlierOneIsATruncation(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	restored := cluster.Log.Fork(cluster.Log.GetPosition())
	cluster.Log.AppendCheckpoint()
	source := &Cluster{Client: cluster.NewClient(cluster.Country.AdminSigner), Shard: fakecluster.Shard, ShardID: cluster.Log.ID}
	testutil.Must(source.GetHeadPosition(t.Context()))
	cluster.SetBehavior(fakecluster.Behavior{Log: restored})
	_, err := source.GetConfirmedHeadPosition(t.Context())
	testutil.RequireCode(t, err, entry.CodeTruncated)
}

func TestLaterStreamDoesNotContinueOnAnotherHistory(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	restored := cluster.Log.Fork(cluster.Log.GetPosition())
	cluster.Log.Admin.AppendEvent("scan", "container", "abandoned")
	restored.Admin.AppendEvent("scan", "container", "current")
	t.Setenv("TMPDIR", t.TempDir()) // receives the evidence
	source := &Cluster{Client: cluster.NewClient(cluster.Country.AdminSigner), Shard: fakecluster.Shard, ShardID: cluster.Log.ID, OnAlarm: func(*entry.Error, bool) {}}
	readFirstRecords := func() error {
		stream := testutil.Must(source.OpenStream(t.Context(), StreamOptions{}))
		defer stream.Close()
		_, err := stream.ReadRecords(t.Context())
		return err
	}
	testutil.RequireNoError(t, readFirstRecords())
	testutil.RequireNoError(t, readFirstRecords())
	cluster.SetBehavior(fakecluster.Behavior{Log: restored})
	testutil.RequireCode(t, readFirstRecords(), entry.CodeForkDetected)
}

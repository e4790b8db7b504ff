package erasure

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func openConsumer(t *testing.T, cluster *harness.Cluster, options client.ConsumerOptions) *client.Consumer {
	t.Helper()
	options.OnAlarm = func(alarm client.Alarm) { t.Errorf("alarm about %s: %v", alarm.Source, alarm.Err) }
	consumer, err := cluster.Client.NewConsumer(harness.NewContext(t), "nl/rtm", options)
	testutil.RequireNoError(t, err)
	t.Cleanup(consumer.Close)
	return consumer
}

// requireDelivery fails the test unless consumer's next records are expected, without a gap.
func requireDelivery(t *testing.T, consumer *client.Consumer, expected []harness.Record) {
	t.Helper()
	for record, err := range consumer.ReadRecords(harness.NewContext(t)) {
		testutil.RequireNoError(t, err)
		if record.Position != expected[0].Position || record.ChainHash != expected[0].ChainHash || record.Rejected != nil {
			t.Fatalf("got position %d with chain hash %s and verdict %v, expected %+v", record.Position, record.ChainHash, record.Rejected, expected[0])
		}
		if expected = expected[1:]; len(expected) == 0 {
			return
		}
	}
}

func TestTailsSkipNothingAtAnyBoundaryOfACompaction(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	// The stalled consumer is read only at the end, so the large entries fill its connection's buffers.
	stalled, live := openConsumer(t, cluster, client.ConsumerOptions{}), harness.StartFollower(t, cluster, client.ConsumerOptions{}, nil)
	for range 24 {
		cluster.MustRun(`{"key":"MARKER-erased-key","type":"scanned","payload":"`+harness.GenerateRandomText(900_000)+`"}`, "append", "nl/rtm")
	}
	first := appendMarker(t, cluster, "erased", "erased").Position
	cluster.MustRun("", "checkpoint", "nl/rtm")
	cluster.MustRun("", "erase", "nl/rtm", "--key", "MARKER-erased-key")
	cluster.MustRun("", "compact", "nl/rtm")
	cluster.MustRun("", "checkpoint", "nl/rtm")
	live.WaitForPosition(t, appendMarker(t, cluster, "kept", "kept").Position)
	records := cluster.ReadLog("nl/rtm")
	requireDelivery(t, stalled, records)
	for from := first - 1; from <= uint64(len(records)); from++ {
		requireDelivery(t, openConsumer(t, cluster, client.ConsumerOptions{From: from}), records[from-1:])
	}
}

func TestFollowerThatSkipsToACheckpointKeepsItsTailAndRevivesNothingAsLeader(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ConfigureNode: func(config *node.Config) { config.MaxReplayedRecords = 10 }})
	away, others := cluster.Nodes[0], cluster.Nodes[1:]
	tail := openConsumer(t, cluster, client.ConsumerOptions{Node: away.Name})
	receipt := appendMarker(t, cluster, "erased", "erased")
	requireDelivery(t, tail, cluster.ReadLog("nl/rtm"))
	testutil.RequireNoError(t, away.Pause())
	// A restart drops the Raft log from memory and the queued messages, so the follower needs a Raft snapshot.
	restartOthers := func() {
		for _, process := range others {
			process.Stop()
		}
		cluster.MustStart(others...)
	}
	restartOthers()
	cluster.MustRun("", "erase", "nl/rtm", "--key", "MARKER-erased-key")
	harness.AppendAndGetPosition(t, cluster, 100)
	cluster.MustRun("", "checkpoint", "nl/rtm")
	appendMarker(t, cluster, "kept", "kept")
	restartOthers()
	testutil.RequireNoError(t, away.Resume())
	requireDelivery(t, tail, cluster.ReadLog("nl/rtm")[receipt.Position:])

	endpoints, err := cluster.Client.ListEndpoints(harness.NewContext(t), "nl/rtm")
	testutil.RequireNoError(t, err)
	harness.WaitUntil(t, "the follower leads", func() bool {
		request := &api.TransferLeadershipRequest{Shard: "nl/rtm", NodeName: away.Name}
		_, err := transport.NewAdminClient(endpoints[0].HTTPClient, endpoints[0].URL).TransferLeadership(t.Context(), connect.NewRequest(request))
		return err == nil
	})
	if found := findMarkers(cluster.MustRun("", "read", "nl/rtm", "--node", away.Name).Stdout); len(found) != 2 {
		t.Fatalf("the new leader serves %v, expected only the kept key and payload", found)
	}
	cluster.MustRun("", "compact", "nl/rtm")
	requireNoMarkers(t, cluster.Directory, "MARKER-erased-key", "MARKER-erased-payload")
	requireChainVerifies(t, cluster, []harness.ResultLine{receipt})
}

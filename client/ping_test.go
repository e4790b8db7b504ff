package client

import (
	"net"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// A node ends a stream whose first request has no shard, and a ping overtakes a batch that is still being signed.
func TestPingBeforeTheFirstBatchNamesTheShard(t *testing.T) {
	local, remote := net.Pipe()
	defer local.Close()
	now := time.Now()
	writer := &Writer{
		shard: "nl/rtm", pipeline: pipeline{inFlightCount: 1},
		connection: &appendConnection{Conn: transport.NewConn(local, transport.Peer{}), shard: &sharedShard{name: "nl/rtm"}, activityTime: now},
	}
	writer.checkConnection(now.Add(stallTimeout))
	var request api.AppendRequest
	testutil.RequireNoError(t, transport.NewConn(remote, transport.Peer{}).ReadMessage(transport.FrameAppendRequest, &request))
	if request.GetShard() != "nl/rtm" || len(request.GetEntries()) > 0 {
		t.Fatalf("the first request is {%v}, expected a ping for shard nl/rtm", &request)
	}
}

// An entry with a short deadline expires before the Writer's timer, and leaves its attempt in flight.
func TestEntryAfterAnExpiredOneChecksTheConnection(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		local, _ := net.Pipe()
		defer local.Close()
		writer := &Writer{
			ctx: t.Context(), isSending: true, pipeline: pipeline{inFlightCount: 1},
			options:    WriterOptions{Timeout: stallTimeout, MaxPendingEntries: 1, MaxPendingBytes: 1},
			connection: &appendConnection{Conn: transport.NewConn(local, transport.Peer{}), shard: &sharedShard{name: "nl/rtm"}, activityTime: time.Now().Add(-stallTimeout)},
		}
		writer.sender.Writer = writer
		testutil.RequireNoError(t, writer.enqueue(t.Context(), &pendingEntry{}))
		if writer.timer.Stop(); writer.connection.pingTime.IsZero() {
			t.Fatal("the silent replica got no ping")
		}
	})
}

package ingest

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

// followerShard forwards to serveLeader, or cannot connect if that is nil.
type followerShard struct {
	fakeShard
	serveLeader func(*transport.Conn)
}

func (*followerShard) CheckAppend() *entry.Error {
	return entry.Errorf(entry.CodeNotLeader, "node nl-2 leads the shard")
}

func (s *followerShard) DialLeader(ctx context.Context) (*transport.Conn, error) {
	if s.serveLeader == nil {
		return nil, net.ErrClosed
	}
	followerEnd, leaderEnd := net.Pipe()
	context.AfterFunc(ctx, func() { followerEnd.Close() })
	go s.serveLeader(transport.NewConn(leaderEnd, transport.Peer{}))
	return transport.NewConn(followerEnd, transport.Peer{}), nil
}

func TestForwardedEntryIsRefusedOnlyIfItWasNeverSent(t *testing.T) {
	const saved, refused, unknown = api.Outcome_OUTCOME_SAVED, api.Outcome_OUTCOME_REFUSED, api.Outcome_OUTCOME_UNKNOWN
	const firstID, position = 40, 9
	answerSecondEntry := func(conn *transport.Conn) {
		var request api.AppendRequest
		if conn.ReadMessage(transport.FrameAppendRequest, &request) == nil {
			_ = conn.WriteMessage(transport.FrameAppendResponse, &api.AppendResponse{
				Results: []*api.AppendResult{{Id: request.FirstId + 1, Outcome: saved, Position: position}},
			})
		}
	}
	for name, test := range map[string]struct {
		serveLeader func(*transport.Conn)
		expected    [2]api.Outcome
	}{
		"unreachable leader":        {nil, [2]api.Outcome{refused, refused}},
		"leader that does not read": {func(*transport.Conn) {}, [2]api.Outcome{unknown, unknown}},
		"leader that falls silent":  {answerSecondEntry, [2]api.Outcome{unknown, saved}},
		"leader that disconnects":   {func(conn *transport.Conn) { answerSecondEntry(conn); conn.Close() }, [2]api.Outcome{unknown, saved}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				budget := NewBudget(64 << 20)
				queue := NewQueue("nl/rtm", entry.Hash{}, &followerShard{serveLeader: test.serveLeader}, budget, func(time.Duration) {})
				go queue.Run(t.Context())
				sink := &responseSink{firstID: firstID, results: make([]*api.AppendResult, 2), remainingCount: 2, isComplete: make(chan struct{})}
				source := newWriter(queue, sink)
				source.mayForward = true
				source.admit(firstID, buildRequest(0, 2, 10).Entries)
				<-sink.isComplete
				for i, result := range sink.results {
					if result.Outcome != test.expected[i] || (result.Outcome == saved) != (result.Position == position) {
						t.Errorf("result %d is %v, expected %s", i, result, test.expected[i])
					}
				}
				if synctest.Wait(); budget.GetUsedBytes() != 0 || queue.submittedBytes != 0 || queue.submittedBatchCount != 0 {
					t.Errorf("%d bytes are still charged, and %d bytes in %d batches count as submitted", budget.GetUsedBytes(), queue.submittedBytes, queue.submittedBatchCount)
				}
			})
		})
	}
}

package ingest

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

const (
	// moveInterval spaces a node's requests to move a stream. Each costs a TLS handshake, about 1 ms of CPU on either side.
	moveInterval = 2 * time.Millisecond
	// forwardTimeout closes a stream to the leader that has unanswered entries and no response.
	forwardTimeout = 3 * time.Second
)

// chooseDestination returns the node to which one stream should move now, or "".
func (q *Queue) chooseDestination() string {
	names := q.shard.ListDestinations(int(q.streamCount.Load()))
	if len(names) == 0 {
		return ""
	}
	if turn := time.Now().UnixNano() / int64(moveInterval); q.budget.moveTurn.Swap(turn) == turn {
		return ""
	}
	return names[rand.IntN(len(names))]
}

// forwarder is a follower's append stream to the leader. It carries the entries of many writers in
// few requests.
type forwarder struct {
	queue       *Queue
	conn        *transport.Conn
	closeStream context.CancelFunc
	// timeout calls closeStream. It runs while pending is not empty.
	timeout *time.Timer

	mutex  sync.Mutex
	nextID uint64
	// pending holds the unanswered attempts by id. It is nil once the stream has ended.
	pending map[uint64]*attempt
}

// forwardAttempts sends a checked batch to the leader. It blocks only while that is slow to read.
func (q *Queue) forwardAttempts(ctx context.Context, attempts []*attempt) {
	if q.forwarder != nil && q.forwarder.sendAttempts(attempts) {
		return
	}
	q.forwarder = nil
	ctx, cancel := context.WithCancel(ctx)
	conn, err := q.shard.DialLeader(ctx)
	if err != nil {
		cancel()
		q.finishSubmitted(markFailed(attempts, api.Outcome_OUTCOME_REFUSED,
			entry.Errorf(entry.CodeNotLeader, "this node cannot forward to the leader of shard %s: %v; send the entry there", q.name, err)))
		return
	}
	q.forwarder = &forwarder{queue: q, conn: conn, closeStream: cancel, pending: map[uint64]*attempt{}, timeout: time.AfterFunc(forwardTimeout, cancel)}
	q.forwarder.sendAttempts(attempts)
	go q.forwarder.receiveResults()
}

// sendAttempts takes over attempts, or returns false if the stream has ended.
func (f *forwarder) sendAttempts(attempts []*attempt) bool {
	f.mutex.Lock()
	if f.pending == nil {
		f.mutex.Unlock()
		return false
	}
	if len(f.pending) == 0 {
		f.timeout.Reset(forwardTimeout)
	}
	request := api.AppendRequest{Shard: string(f.queue.name), FirstId: f.nextID, Entries: make([][]byte, len(attempts))}
	for i, sent := range attempts {
		request.Entries[i], f.pending[f.nextID] = sent.data, sent
		f.nextID++
	}
	f.mutex.Unlock()
	// A failed write closes the stream, which receiveResults reports.
	_ = f.conn.WriteMessage(transport.FrameAppendRequest, &request)
	return true
}

// receiveResults runs until the stream ends, and then answers the rest as unknown.
func (f *forwarder) receiveResults() {
	var response api.AppendResponse
	err := f.conn.ReadMessage(transport.FrameAppendResponse, &response)
	for ; err == nil; err = f.conn.ReadMessage(transport.FrameAppendResponse, &response) {
		f.queue.finishSubmitted(f.takeAnswered(response.GetResults()))
	}
	f.closeStream()
	f.mutex.Lock()
	unanswered := slices.Collect(maps.Values(f.pending))
	f.pending = nil
	f.timeout.Stop()
	f.mutex.Unlock()
	f.queue.finishSubmitted(markFailed(unanswered, api.Outcome_OUTCOME_UNKNOWN, entry.Errorf(entry.CodeOutcomeUnknown,
		"this node forwarded the entry to the leader of shard %s, and that connection ended: %v; send the same entry again", f.queue.name, err)))
}

func (f *forwarder) takeAnswered(results []*api.AppendResult) []*attempt {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	answered := make([]*attempt, 0, len(results))
	for _, result := range results {
		if pending := f.pending[result.GetId()]; pending != nil {
			delete(f.pending, result.GetId())
			pending.outcome, pending.leaderResult = outcomeForwarded, result
			answered = append(answered, pending)
		}
	}
	if f.timeout.Stop(); len(f.pending) > 0 {
		f.timeout.Reset(forwardTimeout)
	}
	return answered
}

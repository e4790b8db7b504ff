package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	readTimeout       = 3 * time.Second
	readRetryInterval = 200 * time.Millisecond
	maxPendingReads   = 1 << 16
	// A new read waits for an unanswered request only if that is younger than readPipelineInterval, or one of maxPipelinedRequests.
	readPipelineInterval = 2 * time.Millisecond
	maxPipelinedRequests = 16
)

// readQueue batches reads into ReadIndex requests, which overlap on a slow network.
type readQueue struct {
	*localState
	// pending is in arrival order, so the reads that have an index form a prefix.
	pending []pendingRead
	// context numbers the requests. It starts at random, so no answer to an earlier process fits.
	context uint64
	// retryAt is when the next request may be sent.
	retryAt time.Duration
	// sentAt is the time of the latest request, and unansweredCount the number of requests since the latest answered one.
	sentAt          time.Duration
	unansweredCount uint64
}

type pendingRead struct {
	tag      any
	deadline time.Duration
	// minContext is the first request that was sent after the read arrived.
	minContext uint64
	// index is the commit index to wait for, or 0 until a request is answered.
	index uint64
}

// RequestRead asks for a position that is applied here and covers every earlier receipt. It works
// on followers too. The answer is a Read with tag.
func (r *Replica) RequestRead(tag any) {
	q := &r.reads
	switch {
	case !r.canServe():
		r.reads.failRead(tag, r.reads.newNotReadyError())
	case len(q.pending) >= maxPendingReads:
		r.reads.failRead(tag, newOverloadedError("%d reads already wait for the leader", len(q.pending)))
	default:
		q.pending = append(q.pending, pendingRead{tag: tag, deadline: r.config.Clock().Monotonic + readTimeout, minContext: q.context + 1})
	}
}

// isServingReads reports whether the leader's commit index covers every receipt. The library does
// not check this for a single voter. A confirmed position also covers the record of the last recovery.
func (q *readQueue) isServingReads() bool {
	return q.hasCommittedInTerm() && q.config.Placement.hasEnoughVoters(q.membership) && q.getPendingEpoch() == nil
}

// isRequestDue reports whether the latest read needs a request now.
func (q *readQueue) isRequestDue() bool {
	if len(q.pending) == 0 {
		return false
	}
	latest, now := &q.pending[len(q.pending)-1], q.now.Monotonic
	mayOverlap := latest.minContext > q.context && now >= q.sentAt+readPipelineInterval && q.unansweredCount < maxPipelinedRequests
	return latest.index == 0 && (now >= q.retryAt || mayOverlap)
}

func (r *Replica) advanceReads() {
	q := &r.reads
	if q.isRequestDue() && r.leader != raft.None && (!r.isLeader() || r.reads.isServingReads()) {
		q.context++
		q.sentAt, q.retryAt, q.unansweredCount = r.now.Monotonic, r.now.Monotonic+readRetryInterval, q.unansweredCount+1
		r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, q.context))
		r.drainReady()
	}
	count := 0
	for ; count < len(q.pending) && q.pending[count].index != 0 && q.pending[count].index <= r.applied.id.index; count++ {
		r.effects.Reads = append(r.effects.Reads, Read{Tag: q.pending[count].tag, Position: r.applied.Position})
	}
	q.pending = slices.Delete(q.pending, 0, count)
}

func (q *readQueue) receiveReadState(state raft.ReadState) {
	if len(state.RequestCtx) != 8 {
		return
	}
	context := binary.BigEndian.Uint64(state.RequestCtx)
	if context > q.context {
		return
	}
	for i := range q.pending {
		if read := &q.pending[i]; read.index == 0 && read.minContext <= context {
			read.index = state.Index
		}
	}
	if q.unansweredCount = min(q.unansweredCount, q.context-context); context == q.context {
		q.retryAt = q.now.Monotonic
	}
}

func (q *readQueue) expireReads() {
	count := 0
	for ; count < len(q.pending) && q.pending[count].deadline <= q.now.Monotonic; count++ {
		q.failRead(q.pending[count].tag, entry.Errorf(entry.CodeNoQuorum,
			"node %d did not reach a position confirmed by a majority within %s", q.config.Node, readTimeout))
	}
	q.pending = slices.Delete(q.pending, 0, count)
}

func (q *readQueue) failReads() {
	for _, read := range q.pending {
		q.failRead(read.tag, q.newNotReadyError())
	}
	q.pending = nil
}

func (q *readQueue) failRead(tag any, err *entry.Error) {
	q.effects.Reads = append(q.effects.Reads, Read{Tag: tag, Err: err})
}

func (q *readQueue) newNotReadyError() *entry.Error {
	return entry.Errorf(entry.CodeNotReady, "the replica on node %d is catching up or stopping; use another replica", q.config.Node)
}

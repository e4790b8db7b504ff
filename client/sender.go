package client

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

const (
	// A batch is what is queued when the sender is free, up to these limits. No timer delays it.
	maxBatchEntries = 1024
	maxBatchBytes   = 1 << 20
	// minEntriesPerSigner is the signing work, about 0.4 ms, that justifies another goroutine.
	minEntriesPerSigner = 32
	// writerStateMaxAge is how long a Writer refuses entries that no grant allows without asking
	// the leader again.
	writerStateMaxAge = time.Second
)

// sender is the part of a Writer that connects, signs and writes. It has a goroutine only while it
// has work.
type sender struct {
	*Writer
	// backoff grows while the same sequence number, failedSequence, keeps failing.
	backoff        backoff
	failedSequence uint64
	// leader is the target of the latest attempt.
	leader *leader
	// wasForwarded reports that the latest batch went to a gateway.
	wasForwarded bool
	state        *writerState
	endedGrants  endedGrants
	batch        []entry.Entry
}

func (s *sender) run() {
	for s.ctx.Err() == nil {
		s.mutex.Lock()
		next := s.pipeline.getNextAction()
		if next == actionWait && !s.isClosed {
			s.isSending = false
			s.mutex.Unlock()
			return
		}
		s.mutex.Unlock()
		var err error
		switch next {
		case actionWait:
		case actionRecover:
			s.recoverFromFailure()
		case actionOpenSession:
			err = s.openSession()
		case actionSend:
			err = s.sendBatch()
		}
		if err != nil {
			s.handleSetupError(convertError(err))
		}
	}
	// isSending stays set, so this runs once.
	defer s.goroutines.Done()
	s.mutex.Lock()
	if s.connection != nil {
		s.connection.Close()
	}
	s.abandonAllAndUnlock(getContextError(s.ctx))
}

func (s *sender) abandonAllAndUnlock(cause *entry.Error) {
	for _, pending := range s.pipeline.undelivered {
		s.pipeline.abandon(pending, cause)
	}
	s.deliverAndUnlock()
}

// handleSetupError handles a failure to find, query or connect to the leader.
func (s *sender) handleSetupError(err *entry.Error) {
	if s.ctx.Err() != nil {
		return
	}
	s.mutex.Lock()
	if !isRetriableAtLeader(s.leader, err) {
		s.abandonAllAndUnlock(err)
		return
	}
	s.pipeline.lastFailure = err
	s.mutex.Unlock()
	s.leaders.waitBeforeRetry(s.ctx, s.leader, err, &s.backoff)
}

func (s *sender) recoverFromFailure() {
	s.mutex.Lock()
	if numbered := s.pipeline.numbered; len(numbered) > 0 && numbered[0].failure != nil &&
		classifyRefusal(numbered[0].failure.Code) == refusalGrantEnded {
		s.endedGrants.add(s.pipeline.session.grant.Position, numbered[0].failure)
	}
	if s.pipeline.firstSequence != s.failedSequence {
		s.failedSequence = s.pipeline.firstSequence
		s.backoff.reset()
	}
	failure := s.pipeline.recoverFromFailure()
	s.deliverAndUnlock()
	if failure == nil {
		return
	}
	target := s.leader
	if s.wasForwarded {
		// A gateway's failure must not discredit the leader.
		target = &leader{ctx: target.ctx}
	}
	s.leaders.waitBeforeRetry(s.ctx, target, failure, &s.backoff)
}

// openSession chooses a grant and a stream for the first waiting entry, or refuses that entry.
func (s *sender) openSession() error {
	s.mutex.Lock()
	if len(s.pipeline.waiting) == 0 {
		s.mutex.Unlock()
		return nil
	}
	pending := s.pipeline.waiting[0]
	s.mutex.Unlock()

	var grant HeldGrant
	var refusal *entry.Error
	if s.state != nil && time.Since(s.state.fetchTime) < writerStateMaxAge {
		_, refusal = s.state.selectGrant(&pending.content, s.options.Grant, s.endedGrants)
	}
	if refusal == nil {
		if err := s.refreshState(); err != nil {
			return err
		}
		grant, refusal = s.state.selectGrant(&pending.content, s.options.Grant, s.endedGrants)
	}
	s.mutex.Lock()
	if refusal != nil {
		s.pipeline.abandon(pending, refusal)
	} else {
		s.pipeline.startSession(newSession(s.state.shardID, grant))
	}
	s.deliverAndUnlock()
	return nil
}

// refreshState uses a connection of its own, so that an idle Writer holds one socket, not two.
func (s *sender) refreshState() (err error) {
	if s.leader, err = s.leaders.getLeader(s.ctx); err != nil {
		return err
	}
	ctx, cancel := joinContexts(s.ctx, s.leader.ctx, time.Now().Add(s.options.Timeout))
	defer cancel()
	endpoint := newEndpoint(s.client.certificate, s.leader.node)
	defer endpoint.HTTPClient.CloseIdleConnections()
	state, err := s.client.fetchWriterState(ctx, endpoint, s.shard, s.client.signer.GetPublicKey())
	if err == nil {
		s.state = state
	}
	return err
}

func (s *sender) sendBatch() error {
	s.mutex.Lock()
	connection := s.connection
	if connection == nil {
		s.mutex.Unlock()
		return s.connect()
	}
	shardID := s.takeBatch(time.Now())
	s.deliverAndUnlock()
	if !s.writeBatch(connection, shardID) {
		connection.waitUntilSent()
	}
	return nil
}

// trySendAndUnlock sends the waiting entries on the caller's goroutine, without blocking or running
// a callback. If that takes more than signing and writing, it returns false and keeps the mutex.
func (s *sender) trySendAndUnlock(now time.Time) bool {
	connection := s.connection
	if s.isSending || connection == nil || s.pipeline.sendIndex < len(s.pipeline.numbered) || s.pipeline.getNextAction() != actionSend {
		return false
	}
	s.isSending = true
	shardID := s.takeBatch(now)
	s.startDelivery()
	s.mutex.Unlock()
	if !s.writeBatch(connection, shardID) {
		go func() {
			connection.waitUntilSent()
			s.run()
		}()
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isSending = false
	s.startSender()
	return true
}

// takeBatch fills s.batch, and returns the shard's ID. The caller holds the mutex.
func (s *sender) takeBatch(now time.Time) entry.Hash {
	s.leader, s.wasForwarded = s.connection.leader, s.connection.isForwarded()
	if s.sendTime = now; s.pipeline.inFlightCount == 0 {
		s.connection.activityTime = now
	}
	s.batch = s.pipeline.takeBatch(now, s.batch[:0], maxBatchEntries, maxBatchBytes)
	return s.pipeline.session.shardID
}

// writeBatch signs s.batch and writes it without blocking. It returns false if some bytes are left.
func (s *sender) writeBatch(connection *appendConnection, shardID entry.Hash) (isSent bool) {
	if len(s.batch) == 0 {
		return true
	}
	signEntries(shardID, s.client.signer, s.batch)
	buffer := requestBuffers.Get().(*requestBuffer)
	defer requestBuffers.Put(buffer)
	buffer.setEntries(s.batch)
	buffer.request.Shard, buffer.request.FirstId, buffer.request.Forward = string(s.shard), s.batch[0].Sequence, true
	clear(s.batch)
	isSent, err := connection.TryWriteMessage(transport.FrameAppendRequest, &buffer.request)
	if err != nil {
		// The receiver's read then fails, and it ends the attempts in flight.
		connection.Close()
	}
	return isSent || err != nil
}

// requestBuffer is a request and the memory of its entries. The Writers of a process share a few,
// which therefore stay in the processor's cache.
type requestBuffer struct {
	request   api.AppendRequest
	encodings []byte
}

var requestBuffers = sync.Pool{New: func() any { return new(requestBuffer) }}

func (b *requestBuffer) setEntries(entries []entry.Entry) {
	b.request.Entries, b.encodings = b.request.Entries[:0], b.encodings[:0]
	for i := range entries {
		start := len(b.encodings)
		b.encodings = entries[i].AppendEncoding(b.encodings)
		b.request.Entries = append(b.request.Entries, b.encodings[start:])
	}
}

// signEntries signs entries, on several cores if there are enough.
func signEntries(shardID entry.Hash, signer *entry.Signer, entries []entry.Entry) {
	signShare := func(share []entry.Entry) {
		for i := range share {
			share[i].Sign(shardID, signer)
		}
	}
	if len(entries) < 2*minEntriesPerSigner {
		signShare(entries)
		return
	}
	signerCount := min(len(entries)/minEntriesPerSigner, runtime.GOMAXPROCS(0))
	var signers sync.WaitGroup
	for share := range slices.Chunk(entries, (len(entries)+signerCount-1)/signerCount) {
		signers.Go(func() { signShare(share) })
	}
	signers.Wait()
}

package client

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

const (
	// A batch is what is queued when the sender is free, up to these limits. No timer delays it.
	maxBatchEntries = 256
	maxBatchBytes   = 1 << 20
	// minEntriesPerSigner is the signing work, about 100 µs, that justifies another goroutine.
	minEntriesPerSigner = 8
	// writerStateMaxAge is how long a Writer refuses entries that no grant allows without asking
	// the leader again.
	writerStateMaxAge = time.Second
)

// appendConnection is an append stream to one leader.
type appendConnection struct {
	*transport.Conn
	leader *leader
	// activityTime is the time of the last response, or of the first send since all attempts were
	// answered. The Writer's mutex guards it.
	activityTime time.Time
}

// sender is the goroutine of a Writer that connects, signs and writes. It owns its fields.
type sender struct {
	*Writer
	// backoff grows while the same sequence number, failedSequence, keeps failing.
	backoff        backoff
	failedSequence uint64
	// leader is the target of the latest attempt.
	leader      *leader
	state       *writerState
	endedGrants endedGrants
	batch       []entry.Entry
}

func (s *sender) run() {
	for s.ctx.Err() == nil {
		s.mutex.Lock()
		next := s.pipeline.getNextAction()
		s.mutex.Unlock()
		var err error
		switch next {
		case actionWait:
			select {
			case <-s.wakeSender:
			case <-s.ctx.Done():
			}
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
	if failure != nil {
		s.leaders.waitBeforeRetry(s.ctx, s.leader, failure, &s.backoff)
	}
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

func (s *sender) connect() (err error) {
	if s.leader, err = s.leaders.getLeader(s.ctx); err != nil {
		return err
	}
	ctx, cancel := joinContexts(s.ctx, s.leader.ctx, time.Now().Add(s.options.Timeout))
	defer cancel()
	conn, err := transport.Dial(ctx, s.client.certificate, s.leader.node.target, transport.ProtocolAppend)
	if err != nil {
		return err
	}
	connection := &appendConnection{Conn: conn, leader: s.leader}
	s.mutex.Lock()
	s.connection = connection
	s.mutex.Unlock()
	s.goroutines.Go(func() { s.receiveResponses(connection) })
	return nil
}

func (s *sender) sendBatch() error {
	s.mutex.Lock()
	connection := s.connection
	if connection == nil {
		s.mutex.Unlock()
		return s.connect()
	}
	now := time.Now()
	if s.pipeline.inFlightCount == 0 {
		connection.activityTime = now
	}
	s.batch = s.pipeline.takeBatch(now, s.batch[:0], maxBatchEntries, maxBatchBytes)
	shardID := s.pipeline.session.shardID
	s.deliverAndUnlock()
	if len(s.batch) == 0 {
		return nil
	}
	s.leader = connection.leader
	request := api.AppendRequest{Shard: string(s.shard), FirstId: s.batch[0].Sequence, Entries: signEntries(shardID, s.client.signer, s.batch)}
	clear(s.batch)
	if err := connection.WriteMessage(transport.FrameAppendRequest, &request); err != nil {
		// The receiver's read then fails, and it ends the attempts in flight.
		connection.Close()
	}
	return nil
}

// signEntries signs entries, on several cores if there are enough, and returns their encodings.
func signEntries(shardID entry.Hash, signer *entry.Signer, entries []entry.Entry) [][]byte {
	encoded := make([][]byte, len(entries))
	signRange := func(start, end int) {
		for i := start; i < end; i++ {
			entries[i].Sign(shardID, signer)
			encoded[i] = entries[i].Encode()
		}
	}
	if len(entries) < 2*minEntriesPerSigner {
		signRange(0, len(entries))
		return encoded
	}
	signerCount := min(len(entries)/minEntriesPerSigner, runtime.GOMAXPROCS(0))
	var signers sync.WaitGroup
	for i := range signerCount {
		signers.Go(func() { signRange(i*len(entries)/signerCount, (i+1)*len(entries)/signerCount) })
	}
	signers.Wait()
	return encoded
}

// receiveResponses serves connection until it fails, its leader is superseded or the Writer closes.
func (w *Writer) receiveResponses(connection *appendConnection) {
	closeConnection := func() { connection.Close() }
	defer context.AfterFunc(connection.leader.ctx, closeConnection)()
	defer context.AfterFunc(w.ctx, closeConnection)()
	var response api.AppendResponse
	var err error
	for err == nil {
		if err = connection.ReadMessage(transport.FrameAppendResponse, &response); err == nil {
			err = w.handleResponse(connection, &response)
		}
	}
	connection.Close()
	w.mutex.Lock()
	w.connection = nil
	w.pipeline.handleDisconnect(entry.Errorf(entry.CodeUnavailable, "the connection to node %s ended: %v", connection.leader.node.Name, err))
	w.mutex.Unlock()
	w.wakeSender.Notify()
}

func (w *Writer) handleResponse(connection *appendConnection, response *api.AppendResponse) (err error) {
	w.mutex.Lock()
	w.progressTime = time.Now()
	connection.activityTime = w.progressTime
	var hint *api.LeaderHint
	for _, message := range response.GetResults() {
		hint = cmp.Or(message.GetLeader(), hint)
		if !w.pipeline.handleResult(w.progressTime, message.GetId(), decodeResult(w.shard, message)) {
			err = entry.Errorf(entry.CodeMalformedFrame, "the result for id %d answers no attempt in flight", message.GetId())
			break
		}
	}
	// The hint closes this connection, so it waits for the answers to all attempts in flight.
	if hint != nil && w.pipeline.inFlightCount == 0 {
		w.leaders.observeHint(hint)
	}
	if w.pipeline.getNextAction() != actionWait {
		w.wakeSender.Notify()
	}
	w.deliverAndUnlock()
	return err
}

// decodeResult returns the result of one attempt. An answer that it cannot decode is Unknown.
func decodeResult(shard entry.ShardName, message *api.AppendResult) Result {
	switch {
	case message.GetOutcome() == api.Outcome_OUTCOME_SAVED && len(message.GetChainHash()) == len(entry.Hash{}):
		return Result{Outcome: Saved, Receipt: Receipt{Shard: shard, Position: message.GetPosition(), ChainHash: entry.Hash(message.GetChainHash())}}
	case message.GetError().GetCode() == "":
		return Result{Outcome: Unknown, Err: entry.Errorf(entry.CodeMalformedFrame, "the result for id %d has neither a receipt nor an error code", message.GetId())}
	case message.GetOutcome() == api.Outcome_OUTCOME_REFUSED:
		return Result{Outcome: Refused, Err: transport.DecodeError(message.GetError())}
	}
	return Result{Outcome: Unknown, Err: transport.DecodeError(message.GetError())}
}

package client

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// A batch is what is queued when the sender is free, up to these limits. No timer delays it.
	maxBatchEntries = 1024
	maxBatchBytes   = 1 << 20
	// minEntriesPerSigner is the signing work, about 0.4 ms, that justifies another goroutine.
	minEntriesPerSigner = 32
)

// sender is the part of a Writer that connects, signs and writes. It has a goroutine only while it
// has work.
type sender struct {
	*Writer
	// backoff grows while the same sequence number, failedSequence, keeps failing.
	backoff        retry.Backoff
	failedSequence uint64
	// checkedFailureCount is the selector's failureCount at the last check of the registry.
	checkedFailureCount int
	// hasRoute reports that the registry lists the shard.
	hasRoute    bool
	state       *writerState
	endedGrants endedGrants
	// stateRequestTime precedes the request for state, and verdictTime follows the latest verdict in endedGrants.
	// Neither of them refuses an entry that was queued later, since a new grant may precede that entry.
	stateRequestTime, verdictTime time.Time
	// checkedConnection is the latest one for which the key's grants were fetched, in a request that followed checkTime.
	checkedConnection *appendConnection
	checkTime         time.Time
	// previousGrant is the grant of the latest session.
	previousGrant uint64
	// idleSessions holds, by grant, the sessions that ended only because an entry needed another grant.
	idleSessions map[uint64]idleSession
	batch        []outgoingEntry
	// heldStream is the stream that the Writer holds in pipeline.pool.
	heldStream uint8
	// hasYielded reports that the latest session ended only to free its stream.
	hasYielded bool
	// isSplit reports that the country's shard has answered entry.CodeMoved.
	isSplit bool
}

// idleSession is a session whose entries before nextSequence are all saved.
type idleSession struct {
	*session
	nextSequence uint64
}

// outgoingEntry is an entry with its header, and its condition or nil.
type outgoingEntry struct {
	entry.Entry
	ifLastPosition  *uint64
	countryPosition uint64
	isSum           bool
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
		case actionReplaceConnection:
			err = s.replaceStalledConnection()
		case actionRecover:
			s.recoverFromFailure()
		case actionOpenSession:
			err = s.openSession()
		case actionSend:
			err = s.sendBatch()
		case actionYield:
			s.yieldStream()
		case actionResolveConditions:
			s.resolveWaitingConditions()
		}
		if err != nil {
			s.handleSetupError(retry.ConvertError(err))
		}
	}
	// isSending stays set, so this runs once.
	defer s.goroutines.Done()
	s.mutex.Lock()
	if s.connection != nil {
		s.connection.Close()
	}
	s.endTurn()
	s.abandonAllAndUnlock(getContextError(s.ctx))
}

func (s *sender) abandonAllAndUnlock(cause *entry.Error) {
	for _, pending := range s.pipeline.undelivered {
		s.pipeline.abandon(pending, cause)
	}
	s.deliverAndUnlock()
}

// handleSetupError handles a failure to find, query or connect to a replica.
func (s *sender) handleSetupError(err *entry.Error) {
	if s.ctx.Err() != nil {
		return
	}
	if err = s.followRoute(err); err == nil {
		return
	}
	s.client.cluster.requestRegistryCheck(s.shard.GetCountry())
	s.mutex.Lock()
	// An unknown shard is final from the registry, but not from a node that the shard has left.
	if !retry.IsRetriable(err.Code) || !s.hasRoute && err.Code == entry.CodeUnknownShard {
		s.abandonAllAndUnlock(err)
		return
	}
	s.pipeline.lastFailure = retry.SelectFailure(s.pipeline.lastFailure, err)
	s.mutex.Unlock()
	s.leaveFailedCountry()
	wait.Sleep(s.ctx, s.backoff.GetNextDelay(err))
}

// confirmFirstFailure replaces a failure that would end the session by a majority's verdict. It
// releases the mutex meanwhile.
func (s *sender) confirmFirstFailure() {
	failure := s.pipeline.getFirstFailure()
	if failure == nil || !endsSession(failure.Code) && (!isDeniedByGrant(failure.Code) || s.pipeline.numbered[0].hasResult()) {
		return
	}
	pending, session := s.pipeline.numbered[0], s.pipeline.session
	first, filler := session.addHeader(pending.content, s.pipeline.firstSequence), session.addHeader(entry.Entry{Kind: entry.KindEvents}, s.pipeline.firstSequence)
	first.Signatures = pending.sent.signatures
	isGrantReplaced := isDeniedByGrant(failure.Code)
	if isGrantReplaced {
		s.mutex.Unlock()
		isGrantReplaced = s.client.isGrantReplaced(s.ctx, s.getTarget().name, &first)
		if s.mutex.Lock(); !isGrantReplaced {
			return
		}
	}
	if !pending.hasResult() {
		// If filler is saved, first and its successors are signed again, so no delayed successor may continue it.
		filler.Session, filler.Continues = filler.Session+1, false
	}
	condition, isRefused := pending.sent.condition, pending.result.Outcome == Refused
	// Until the refusal is confirmed, any of the entries may be saved.
	for _, pending := range s.pipeline.numbered {
		pending.isAmbiguous = true
	}
	s.mutex.Unlock()
	// The copy for the slowest replica outlives the confirmation, so it must not have content that is,
	// or will be, reported as refused while the shard can still save it.
	var result Result
	if isRefused || isReversedByRotation(failure.Code) {
		filler.Sign(session.shardID, s.client.signer)
		result = s.client.confirmRefusal(s.ctx, s.getTarget().name, signedEntry{data: filler.Encode()}, false)
	}
	sendsContent := !isRefused && !isReversedByRotation(entry.GetCode(result.Err)) && result.Outcome != Unknown
	if sendsContent {
		result = s.client.confirmRefusal(s.ctx, s.getTarget().name, signedEntry{first.Encode(), condition, s.getForPort()}, s.options.KeepProofs)
	}
	if isGrantReplaced && isDeniedByGrant(entry.GetCode(result.Err)) {
		result, s.state, s.idleSessions = newReplacedGrantResult(first.Grant), nil, nil
	}
	s.mutex.Lock()
	pending.hasDelayedCopy = pending.hasDelayedCopy || sendsContent
	s.pipeline.replaceFirstFailure(time.Now(), result)
}

func (s *sender) recoverFromFailure() {
	s.mutex.Lock()
	// An entry's signature covers the shard's ID, so another shard of that name finds it invalid.
	if failure := s.pipeline.getFirstFailure(); failure != nil && failure.Code == entry.CodeInvalidSignature {
		s.mutex.Unlock()
		_, _, _ = s.client.cluster.refreshRegistry(s.ctx, s.shard.GetCountry()) // After an error the failure stands.
		s.mutex.Lock()
	}
	if s.leaveLostShard() {
		s.mutex.Unlock()
		return
	}
	s.confirmFirstFailure()
	if failure := s.pipeline.getFirstFailure(); failure != nil && classifyRefusal(failure.Code) == refusalGrantEnded {
		// A rotation can return the grant to the key, so only the next state excludes it.
		if s.state, s.endedGrants.latestVerdict = nil, failure; failure.Code != entry.CodeWrongKey || s.pipeline.session.grant.Position == entry.RootGrant {
			s.endedGrants.add(s.pipeline.session.grant.Position, failure)
		}
		s.verdictTime = time.Now()
	}
	if s.pipeline.firstSequence != s.failedSequence {
		s.failedSequence = s.pipeline.firstSequence
		s.backoff.Reset()
	}
	isMoved := s.pipeline.getFirstFailure() != nil && s.pipeline.getFirstFailure().Code == entry.CodeMoved
	failure := s.pipeline.recoverFromFailure()
	if isMoved {
		s.moveToPort()
	}
	s.deliverAndUnlock()
	if failure != nil {
		wait.Sleep(s.ctx, s.backoff.GetNextDelay(failure))
	}
}

// openSession chooses a grant and a stream for the first waiting entry, or refuses that entry.
func (s *sender) openSession() error {
	s.mutex.Lock()
	if len(s.pipeline.waiting) == 0 {
		s.mutex.Unlock()
		return nil
	}
	pending, targets := s.pipeline.waiting[0], s.pipeline.listWaitingTargets()
	queueTime := pending.queueTime
	s.endTurn()
	if current := s.pipeline.session; current != nil {
		if s.idleSessions == nil {
			s.idleSessions = map[uint64]idleSession{}
		}
		s.idleSessions[current.grant.Position], s.pipeline.session = idleSession{current, s.pipeline.firstSequence}, nil
	}
	s.mutex.Unlock()

	if !s.isStateSufficient(&pending.content, queueTime) {
		if err := s.refreshState(pending.content, targets); err != nil {
			return err
		}
	}
	grant, refusal := s.state.selectGrant(&pending.content, s.options.Grant, s.endedGrants)
	if refusal != nil && s.verdictTime.Before(queueTime) {
		// After a recovery, a new grant can have the position of an ended one.
		if listed, err := s.state.selectGrant(&pending.content, s.options.Grant, endedGrants{}); err == nil {
			grant, refusal, s.endedGrants = listed, nil, endedGrants{}
		}
	}
	var next *session
	if refusal == nil && s.idleSessions[grant.Position].session == nil {
		if next = s.startTurn(s.getTarget().getStreamPool(grant.Position), grant); next == nil {
			return getContextError(s.ctx)
		}
		s.hasYielded = false
	}
	s.mutex.Lock()
	if refusal != nil {
		s.pipeline.abandon(pending, refusal)
	} else {
		s.switchSession(grant, next)
	}
	s.deliverAndUnlock()
	return nil
}

// isStateSufficient reports whether the known state refuses content that was queued at queueTime, or selects
// the grant of an idle or yielded session for it.
func (s *sender) isStateSufficient(content *entry.Entry, queueTime time.Time) bool {
	if s.state == nil {
		return false
	}
	grant, refusal := s.state.selectGrant(content, s.options.Grant, s.endedGrants)
	if refusal == nil {
		return !grant.isRenewalDue() && (s.idleSessions[grant.Position].session != nil || s.hasYielded && grant.Position == s.previousGrant)
	}
	_, hasTarget := getTarget(content)
	return !hasTarget && !s.state.isPartial && s.state.incompleteAcceptance == nil && s.stateRequestTime.After(queueTime)
}

// switchSession starts next, or resumes the idle session of grant. The caller holds the mutex.
func (s *sender) switchSession(grant HeldGrant, next *session) {
	if idle, found := s.idleSessions[grant.Position]; found {
		delete(s.idleSessions, grant.Position)
		idle.grant, s.pipeline.session, s.pipeline.firstSequence = grant, idle.session, idle.nextSequence
	} else {
		s.pipeline.startSession(next)
		s.pipeline.pool, s.heldStream = s.getTarget().getStreamPool(grant.Position), next.stream
	}
	s.pipeline.session.candidates = s.state.listCandidates(s.options.Grant, s.endedGrants)
	if !grant.IsUnaccepted {
		s.previousGrant = grant.Position
	}
}

// refreshState fetches the grants up to one that allows content. It replaces the connection, because
// only a new stream can ask for the state.
func (s *sender) refreshState(content entry.Entry, targets []uint64) error {
	ended, requestTime := s.endedGrants, time.Now()
	findRefusal := func(state *writerState) *entry.Error {
		_, refusal := state.selectGrant(&content, s.options.Grant, ended)
		return refusal
	}
	query := stateQuery{
		publicKey: s.client.signer.GetPublicKey(), includeUnaccepted: s.options.Grant != 0, ignoreAcceptance: s.options.Grant != 0,
		forPort: s.getForPort(), targets: targets, previousGrant: s.previousGrant,
		isSufficient: func(state *writerState) bool { return findRefusal(state) == nil },
	}
	connection, err := s.connect(func(ctx context.Context, connection *appendConnection) (err error) {
		if connection.state, err = s.client.callWriterState(ctx, connection.shard.name, query, connection.FetchWriterState); err != nil {
			return err
		}
		connection.shard.isOpen.Store(true)
		if refusal := findRefusal(connection.state); refusal != nil && refusal.Code == entry.CodeUnavailable {
			return refusal
		}
		return nil
	})
	if err == nil {
		s.state, s.stateRequestTime, s.checkedConnection, s.checkTime = connection.state, requestTime, connection, requestTime
	}
	return err
}

func (s *sender) sendBatch() error {
	s.mutex.Lock()
	if s.leaveCountryForOpenPort() {
		s.mutex.Unlock()
		return nil
	}
	connection := s.connection
	if connection == nil {
		s.mutex.Unlock()
		_, err := s.connect(nil)
		return err
	}
	if s.needsPinCheck() {
		return s.checkPinsAndUnlock()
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
	if s.isSending || connection == nil || s.pipeline.sendIndex < len(s.pipeline.numbered) || s.pipeline.getNextAction() != actionSend || s.needsPinCheck() {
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
	sent := s.signBatch(shardID)
	buffer := requestBuffers.Get().(*requestBuffer)
	defer requestBuffers.Put(buffer)
	buffer.setEntries(s.batch, sent, s.getForPort())
	buffer.request.Shard, buffer.request.FirstId = string(s.getTarget().name), s.batch[0].Sequence
	buffer.request.Trace = s.options.Trace
	clear(s.batch)
	isSent, err := connection.TryWriteMessage(transport.FrameAppendRequest, &buffer.request)
	if err != nil {
		// The receiver's read then fails, and it ends the attempts in flight.
		connection.Close()
	}
	return isSent || err != nil
}

// signBatch signs s.batch, and records and returns what its receipts are checked against.
func (s *sender) signBatch(shardID entry.Hash) []sentEntry {
	sent := signEntries(shardID, s.client.signer, s.batch)
	for i := 0; s.options.KeepProofs && i < len(sent); i++ {
		sent[i].data = s.batch[i].Encode()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range sent {
		if pending := s.pipeline.findInFlight(s.batch[i].Sequence); pending != nil {
			if pending.sent = sent[i]; pending.trace != nil {
				pending.trace.signedTime = time.Now()
			}
		}
	}
	return sent
}

// requestBuffer is a request and the memory of its entries. The Writers of a process share a few,
// which therefore stay in the processor's cache.
type requestBuffer struct {
	request   api.AppendRequest
	entries   []signedEntry
	encodings []byte
}

var requestBuffers = sync.Pool{New: func() any { return new(requestBuffer) }}

func (b *requestBuffer) setEntries(entries []outgoingEntry, sent []sentEntry, forPort entry.ShardName) {
	b.entries, b.encodings = b.entries[:0], b.encodings[:0]
	for i := range entries {
		start := len(b.encodings)
		b.encodings = entries[i].AppendEncoding(b.encodings)
		b.entries = append(b.entries, signedEntry{b.encodings[start:], sent[i].condition, forPort})
	}
	setRequestEntries(&b.request, b.entries)
}

// signEntries signs entries, on several cores if there are enough.
func signEntries(shardID entry.Hash, signer *entry.Signer, entries []outgoingEntry) []sentEntry {
	signed := make([]sentEntry, len(entries))
	signRange := func(start, end int) {
		for i := start; i < end; i++ {
			digest := entries[i].Sign(shardID, signer)
			signed[i] = sentEntry{digest: digest, signatures: entries[i].Signatures}
			if lastPosition := entries[i].ifLastPosition; lastPosition != nil {
				signed[i].condition = signCondition(shardID, signer, &entries[i].Entry, *lastPosition)
				signed[i].condition.countryPosition, signed[i].condition.isSum = entries[i].countryPosition, entries[i].isSum
			} else if erasure := getErasureCondition(&entries[i].Entry); erasure != nil {
				signed[i].condition = signCondition(shardID, signer, &entries[i].Entry, 0)
				signed[i].condition.erasure = erasure
			}
		}
	}
	if len(entries) < 2*minEntriesPerSigner {
		signRange(0, len(entries))
		return signed
	}
	signerCount := min(len(entries)/minEntriesPerSigner, runtime.GOMAXPROCS(0))
	var signers sync.WaitGroup
	for i := range signerCount {
		signers.Go(func() { signRange(i*len(entries)/signerCount, (i+1)*len(entries)/signerCount) })
	}
	signers.Wait()
	return signed
}

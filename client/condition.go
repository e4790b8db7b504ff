package client

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// AppendIf is Append that saves events only if the latest event with the key of the first is at
// lastPosition, or with 0 if that key has none. Erased events count. Of concurrent calls with one
// condition, at most one succeeds.
//
// Otherwise the error is an *entry.Error with entry.CodeConditionFailed, whose LastPosition is the
// actual position. The log then has an entry without events instead, and later appends are not delayed.
//
// On a port, the condition also covers the country's shard that took its earlier events; see Client.ResolveCondition.
func (w *Writer) AppendIf(ctx context.Context, lastPosition uint64, events ...entry.Event) (Receipt, error) {
	result := w.appendAndWait(ctx, w.prepareConditionalEntry(ctx, lastPosition, events))
	return result.Receipt, result.Err
}

// AppendIfAsync is to AppendIf what AppendAsync is to Append. Below feature level 5, it waits for Client.ResolveCondition.
func (w *Writer) AppendIfAsync(ctx context.Context, lastPosition uint64, events []entry.Event, callback func(Result)) error {
	pending := w.prepareConditionalEntry(ctx, lastPosition, events)
	pending.callback = callback
	return w.enqueue(ctx, pending)
}

// prepareConditionalEntry returns the entry with the result of ResolveCondition, which is its condition or its refusal.
// Until the port opens, it leaves that to the sender. From entry.FeatureLevelCustodyControls on, it leaves that to the replica.
func (w *Writer) prepareConditionalEntry(ctx context.Context, lastPosition uint64, events []entry.Event) *pendingEntry {
	pending := newConditionalEntry(lastPosition, events)
	target := w.getTarget()
	if pending.isSum = target.name == w.shard && w.client.cluster.acceptsSums(w.shard); pending.isSum {
		return pending
	}
	if pending.isUnresolved = target.name != w.shard; pending.hasResult() || !pending.isUnresolved && target.hasNoPredecessor.Load() {
		return pending
	}
	startTime := time.Now()
	ctx, cancel := joinContexts(ctx, w.ctx, startTime.Add(w.options.Timeout))
	defer cancel()
	defer func() { pending.preparationTime = time.Since(startTime) }()
	if pending.isUnresolved {
		var err error
		if pending.requiresPort, err = w.client.isOpenWithoutSplit(ctx, w.shard); err != nil {
			pending.result = newFailedResult(entry.AsError(err), false)
		}
		return pending
	}
	writeShard, resolution := w.shard, conditionResolution{lastPosition: lastPosition}
	if w.mayUseCountry() {
		writeShard, resolution.err = w.client.ResolveWriteShard(ctx, w.shard)
	}
	if pending.isUnresolved = writeShard != w.shard; !pending.isUnresolved {
		// ResolveWriteShard may have loaded the registry.
		if pending.isSum = resolution.err == nil && w.client.cluster.acceptsSums(w.shard); pending.isSum {
			return pending
		}
		if resolution.err == nil {
			resolution.lastPosition, resolution.err = w.client.ResolveCondition(ctx, w.shard, pending.content.Events[0].Key, lastPosition)
		}
		pending.applyResolution(resolution)
	}
	return pending
}

// applyResolution replaces the caller's condition by that on the port alone, or refuses the entry.
func (e *pendingEntry) applyResolution(resolution conditionResolution) {
	e.countryPosition = *e.ifLastPosition - min(*e.ifLastPosition, resolution.lastPosition)
	if e.ifLastPosition, e.isUnresolved = &resolution.lastPosition, false; resolution.err != nil && !e.hasResult() {
		e.result = newFailedResult(entry.AsError(resolution.err), false)
	}
}

// unresolveCondition reverses applyResolution, if the entry has a resolved condition.
func (e *pendingEntry) unresolveCondition() {
	if e.ifLastPosition != nil && !e.isUnresolved && !e.isSum {
		e.ifLastPosition, e.countryPosition, e.isUnresolved = new(*e.ifLastPosition+e.countryPosition), 0, true
	}
}

func (p *pipeline) needsResolution(pending *pendingEntry) bool {
	return pending.isUnresolved && (!p.isInCountry || pending.requiresPort) && !pending.hasResult()
}

// resolveWaitingConditions resolves the first conditions that were queued before the port opened.
func (s *sender) resolveWaitingConditions() {
	var unresolved []*pendingEntry
	var requests []*api.ResolveConditionRequest
	s.mutex.Lock()
	if s.pipeline.isInCountry { // The first waiting entry has requiresPort, and none is numbered.
		s.moveToPort()
	}
	for _, pending := range s.pipeline.waiting {
		if len(requests) == maxResolutionsPerSubmission {
			break
		}
		if s.pipeline.needsResolution(pending) {
			unresolved = append(unresolved, pending)
			requests = append(requests, &api.ResolveConditionRequest{Shard: string(s.shard), Key: pending.content.Events[0].Key, IfLastPosition: *pending.ifLastPosition})
		}
	}
	s.mutex.Unlock()
	if len(requests) == 0 {
		return
	}
	resolutions := s.client.fetchResolutions(s.ctx, s.shard, entry.ShardName(s.shard.GetCountry()), requests)
	s.mutex.Lock()
	for index, pending := range unresolved {
		pending.applyResolution(resolutions[index])
	}
	s.deliverAndUnlock()
}

func newConditionalEntry(lastPosition uint64, events []entry.Event) *pendingEntry {
	if len(events) == 0 {
		return &pendingEntry{result: newFailedResult(entry.Errorf(entry.CodeInvalidArgument, "a condition applies to the key of the first event, and events is empty"), false)}
	}
	pending := newPendingEntry(entry.Entry{Kind: entry.KindEvents, Events: events})
	pending.ifLastPosition = &lastPosition
	return pending
}

// signedCondition is the condition of a signed entry. A failed one has the shard save the entry's
// fallback under its sequence number, whose receipt proves that the entry can never be saved.
type signedCondition struct {
	lastPosition      uint64
	fallbackSignature entry.Signature
	fallbackDigest    entry.Hash
	// countryPosition is what ResolveCondition subtracted from the caller's condition. No outbox stores it.
	countryPosition uint64
	// isSum makes the replica resolve lastPosition.
	isSum bool
	// erasure replaces lastPosition for a tombstone. One that other keys have signed has no fallback.
	erasure *entry.ErasureCondition
	// omitsFallback makes a failure append nothing, and gives it entry.CodeUnsafeChange.
	omitsFallback bool
}

func (c *signedCondition) hasFallback() bool {
	return c.erasure == nil && !c.omitsFallback || c.fallbackDigest != entry.Hash{}
}

func (c *signedCondition) encodeInto(message *api.ConditionalEntry) {
	if c.hasFallback() {
		message.FallbackSignature = c.fallbackSignature.Value[:]
	}
	if c.erasure == nil {
		message.IfLastPosition, message.IsSum = &c.lastPosition, c.isSum
		return
	}
	message.IfUnchangedSince = max(c.erasure.Position, entry.GenesisPosition)
	for _, keyHash := range c.erasure.WatchedKeyHashes {
		message.WatchedKeyHashes = append(message.WatchedKeyHashes, keyHash[:]...)
	}
}

// signCondition returns the condition for conditional, which has its header.
func signCondition(shardID entry.Hash, signer *entry.Signer, conditional *entry.Entry, lastPosition uint64) *signedCondition {
	fallback := conditional.DeriveFallback()
	digest := fallback.Sign(shardID, signer)
	return &signedCondition{lastPosition: lastPosition, fallbackSignature: fallback.Signatures[0], fallbackDigest: digest}
}

// signedEntry is an encoded entry, and its condition or nil.
type signedEntry struct {
	data      []byte
	condition *signedCondition
	// forPort is set for a port's entry in its country's shard. It is the same for all entries of a request.
	forPort entry.ShardName
}

// setRequestEntries puts entries into request, and reuses its memory.
func setRequestEntries(request *api.AppendRequest, entries []signedEntry) {
	request.Entries, request.ConditionalEntries = request.Entries[:0], nil
	hasConditions := false
	for _, signed := range entries {
		request.Entries, hasConditions = append(request.Entries, signed.data), hasConditions || signed.condition != nil
		request.ForPort = string(signed.forPort)
	}
	if !hasConditions {
		return
	}
	messages := make([]api.ConditionalEntry, len(entries))
	request.Entries, request.ConditionalEntries = request.Entries[:0], make([]*api.ConditionalEntry, len(entries))
	for i, signed := range entries {
		if request.ConditionalEntries[i], messages[i].Entry = &messages[i], signed.data; signed.condition != nil {
			signed.condition.encodeInto(&messages[i])
		}
	}
}

// hasUsedSequence reports whether the result, which verifyResponse returned, proves that the entry
// or its fallback is saved.
func (r Result) hasUsedSequence() bool {
	return r.Outcome == Saved || r.Outcome == Refused && entry.GetCode(r.Err) == entry.CodeConditionFailed
}

package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
)

const (
	// minUploadBytesPerSecond is the slowest link for which an attempt of Submit waits.
	minUploadBytesPerSecond = 8 << 10
	// A request has the size that the previous one's rate would send in requestDuration, which is
	// less than a probe waits behind it. The first has minRequestBytes.
	requestDuration = connectTimeout / 2
	minRequestBytes = minUploadBytesPerSecond
	// rateRetention is how long a request's rate sizes the next one.
	rateRetention = 3 * time.Second
)

// requestLimit sizes the requests of a Client's submissions. It is safe for concurrent use.
type requestLimit struct {
	mutex      sync.Mutex
	sizeBytes  int
	updateTime time.Time
}

func (l *requestLimit) getBytes() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.updateTime) > rateRetention {
		return minRequestBytes
	}
	return l.sizeBytes
}

// recordRequest counts only the saved entries, so a shard that refuses some gets smaller requests.
func (l *requestLimit) recordRequest(saved []signedEntry, duration time.Duration) {
	savedBytes := 0
	for _, signed := range saved {
		savedBytes += len(signed.data)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sizeBytes, l.updateTime = int(min(max(time.Duration(savedBytes)*requestDuration/(duration+1), minRequestBytes), maxBatchBytes)), time.Now()
}

// submission is the state of Submit. It stops at the first entry that cannot be saved, which the
// later ones usually depend on.
type submission struct {
	client     *Client
	shard      entry.ShardName
	entries    []signedEntry
	keepProofs bool
	// results has one element for each leading entry that is saved, or whose fallback is.
	results []Result
	// isAmbiguous[i] reports that an attempt of entries[i] went unanswered, so that it may be saved without a receipt.
	isAmbiguous []bool
	// receipts holds the results of entries that were saved behind one that was not.
	receipts map[int]Result
	// refusal is the final verdict on entries[len(results)].
	refusal *entry.Error
	// conditionDeadline, unless it is zero, is when entry.CodeNotReady becomes the refusal of an entry with a condition.
	conditionDeadline time.Time
}

// Submit appends entries that are already signed, in order, and returns one result for each. Any
// key may submit them. It retries until the deadline, and stops at the first refusal. Submitting an
// entry again returns its original receipt.
//
// Another call or process may have sent the same bytes. So an entry is Unknown without a verdict, and also after
// one that a change of the shard's state could reverse, such as entry.CodeSequenceGap: a delayed copy would then be saved.
func (c *Client) Submit(ctx context.Context, shard entry.ShardName, entries ...[]byte) []Result {
	return c.submitEncoded(ctx, shard, entries, true)
}

// SubmitNew is Submit for entries that nobody has sent before, so every verdict against them is Refused.
// Unlike a Writer's entries, these still exist after a refusal, and can be saved if submitted again.
func (c *Client) SubmitNew(ctx context.Context, shard entry.ShardName, entries ...[]byte) []Result {
	return c.submitEncoded(ctx, shard, entries, false)
}

func (c *Client) submitEncoded(ctx context.Context, shard entry.ShardName, entries [][]byte, mayHaveCopies bool) []Result {
	signed := make([]signedEntry, len(entries))
	for i, data := range entries {
		signed[i].data = data
	}
	return (&submission{client: c, shard: shard, entries: signed, isAmbiguous: slices.Repeat([]bool{mayHaveCopies}, len(entries))}).submitAll(ctx)
}

// submitAll is Submit. With keepProofs, which an Outbox sets, it sets Result.Proof, and a failure covers only the attempts of this call:
// an Outbox keeps an entry without a verdict queued, and fences one that a rotation could validate.
func (s *submission) submitAll(ctx context.Context) []Result {
	c, shard, entries, isOutbox := s.client, s.shard, s.entries, s.keepProofs
	s.receipts = map[int]Result{}
	var err error
	for hasStreamed := false; len(s.results) < len(entries) && err == nil && s.refusal == nil; {
		if !hasStreamed && s.shouldStream() {
			// The calls below settle what the stream has left.
			startTime, start := time.Now(), len(s.results)
			hasStreamed, _ = true, s.streamEntries(ctx)
			c.requestLimit.recordRequest(entries[start:len(s.results)], time.Since(startTime))
			continue
		}
		excessBytes := max(len(entries[len(s.results)].data)-c.requestLimit.getBytes(), 0)
		_, err = transferToReplica(ctx, c, shard, getTransferTime(excessBytes), func(ctx context.Context, endpoint Endpoint) (struct{}, error) {
			startTime, start := time.Now(), len(s.results)
			err := s.sendBatch(ctx, endpoint)
			c.requestLimit.recordRequest(entries[start:len(s.results)], time.Since(startTime))
			return struct{}{}, err
		})
	}
	cause, firstIndex := entry.AsError(err), len(s.results)
	for i := firstIndex; i < len(entries); i++ {
		result, isSaved := s.receipts[i]
		switch {
		case isSaved:
		case s.refusal == nil:
			result = newFailedResult(cause, s.isAmbiguous[i] || !isOutbox && classifyRefusal(cause.Code) != refusalInvalid)
		case i == firstIndex:
			// After a gap or a verdict that depends on the state, a delayed copy can still be saved.
			isFinal := s.refusal.Code != entry.CodeSequenceGap && classifyRefusal(s.refusal.Code) != refusalInvalidNow && (isOutbox || !isReversedByRotation(s.refusal.Code))
			result = newFailedResult(s.refusal, s.isAmbiguous[i] && !isFinal)
		default:
			result = newFailedResult(entry.Errorf(entry.CodeSequenceGap, "entry %d was refused before this one: %v", firstIndex, s.refusal), s.isAmbiguous[i])
		}
		s.results = append(s.results, result)
	}
	return s.results
}

func getTransferTime(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes) * time.Second / minUploadBytesPerSecond
}

// findBatchEnd returns the index after the entries of the request from start, and their size. The first may exceed maxBytes.
func (s *submission) findBatchEnd(start, maxCount, maxBytes int) (end, sizeBytes int) {
	for end, sizeBytes = start+1, len(s.entries[start].data); end < min(len(s.entries), start+maxCount); end++ {
		next := s.entries[end].data
		if sizeBytes+len(next) > maxBytes || !continuesSession(s.entries[end-1].data, next) {
			break
		}
		sizeBytes += len(next)
	}
	return end, sizeBytes
}

// continuesSession reports whether the shard saves the encoded entry next only after previous.
func continuesSession(previous, next []byte) bool {
	a, previousErr := entry.DecodeHeader(previous)
	b, nextErr := entry.DecodeHeader(next)
	return previousErr == nil && nextErr == nil && b.Continues && b.Grant == a.Grant && b.Stream == a.Stream && b.Session == a.Session && b.Sequence == a.Sequence+1
}

// sendBatch makes one attempt with the next unsaved entries. It returns an error if the first of
// them should be retried.
func (s *submission) sendBatch(ctx context.Context, endpoint Endpoint) error {
	start := len(s.results)
	end, sizeBytes := s.findBatchEnd(start, maxBatchEntries, s.client.requestLimit.getBytes())
	ctx, cancel := context.WithTimeout(ctx, resultTimeout+getTransferTime(sizeBytes))
	defer cancel()
	results, err := s.appendEntries(ctx, endpoint, s.entries[start:end])
	if err != nil {
		for i := start; i < end; i++ {
			s.isAmbiguous[i] = s.isAmbiguous[i] || retry.IsRetriable(retry.ConvertError(err).Code)
		}
		return err
	}
	var failure *entry.Error
	for offset, result := range results {
		index := start + offset
		s.isAmbiguous[index] = s.isAmbiguous[index] || result.Outcome == Unknown
		switch {
		case result.hasUsedSequence() && failure == nil:
			s.results = append(s.results, result)
		case result.hasUsedSequence():
			s.receipts[index] = result
		case failure == nil:
			failure = entry.AsError(result.Err)
		}
	}
	switch {
	case failure == nil || len(s.results) > start:
		return nil
	case classifyRefusal(failure.Code) != refusalTransient || failure.Code == entry.CodeSequenceGap,
		failure.Code == entry.CodeNotReady && s.entries[start].condition != nil && !s.conditionDeadline.IsZero() && time.Now().After(s.conditionDeadline):
		s.refusal = failure
		return nil
	case !retry.IsRetriable(failure.Code):
		return entry.Errorf(entry.CodeUnavailable, "%v", failure)
	}
	return failure
}

// appendEntries makes one call, and returns the verified results of entries.
func (s *submission) appendEntries(ctx context.Context, endpoint Endpoint, entries []signedEntry) ([]Result, error) {
	request := &api.AppendRequest{Shard: string(s.shard)}
	setRequestEntries(request, entries)
	response, err := endpoint.newAppendService().Append(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	if count := len(response.Msg.GetResults()); count != len(entries) {
		return nil, entry.Errorf(entry.CodeMalformedFrame, "node %s returned %d results for %d entries", endpoint.Node.Name, count, len(entries))
	}
	results, err := s.verifyResponse(ctx, response.Msg, entries)
	if err != nil {
		return nil, entry.Errorf(entry.CodeUnavailable, "the receipts from node %s do not verify: %v", endpoint.Node.Name, err)
	}
	return results, nil
}

// verifyResponse returns the results of entries.
func (s *submission) verifyResponse(ctx context.Context, response *api.AppendResponse, entries []signedEntry) ([]Result, error) {
	shardID, err := s.client.GetShardID(ctx, s.shard)
	if err != nil {
		return nil, err
	}
	sent := make([]sentEntry, len(entries))
	for i, signed := range entries {
		// No receipt matches the zero digest of an entry that does not decode.
		if decoded, err := entry.Decode(signed.data); err == nil {
			sent[i] = sentEntry{digest: decoded.ComputeDigest(shardID), signatures: decoded.Signatures, condition: signed.condition}
		}
		if s.keepProofs {
			sent[i].data = signed.data
		}
	}
	return s.client.verifyResponse(ctx, s.client.cluster.getShard(s.shard), response, sent)
}

package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
)

// submission is the state of Submit. It stops at the first entry that cannot be saved, which the
// later ones usually depend on.
type submission struct {
	shard   entry.ShardName
	entries [][]byte
	// results has one element for each leading entry that is saved.
	results []Result
	// isAmbiguous[i] reports that entries[i] has been saved, or that a copy may still be.
	isAmbiguous []bool
	// receipts holds the results of entries that were saved behind one that was not.
	receipts map[int]Result
	// refusal is the final verdict on entries[len(results)].
	refusal *entry.Error
}

// Submit appends entries that are already signed, in order, and returns one result for each. Any
// key may submit them. It retries until the deadline, and stops at the first refusal. Submitting an
// entry again returns its original receipt.
//
// Unlike a Writer's entries, these still exist after a refusal, and can be saved if submitted later.
func (c *Client) Submit(ctx context.Context, shard entry.ShardName, entries ...[]byte) []Result {
	s := submission{shard: shard, entries: entries, isAmbiguous: make([]bool, len(entries)), receipts: map[int]Result{}}
	var err error
	for len(s.results) < len(entries) && err == nil && s.refusal == nil {
		_, err = callLeader(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (struct{}, error) {
			return struct{}{}, s.sendBatch(ctx, endpoint)
		})
	}
	cause, firstIndex := entry.AsError(err), len(s.results)
	for i := firstIndex; i < len(entries); i++ {
		result, isSaved := s.receipts[i]
		switch {
		case isSaved:
		case s.refusal == nil:
			result = newFailedResult(cause, s.isAmbiguous[i])
		case i == firstIndex:
			// After a gap or a verdict that depends on the state, a delayed copy can still be saved.
			isFinal := s.refusal.Code != entry.CodeSequenceGap && classifyRefusal(s.refusal.Code) != refusalInvalidNow
			result = newFailedResult(s.refusal, s.isAmbiguous[i] && !isFinal)
		default:
			result = newFailedResult(entry.Errorf(entry.CodeSequenceGap, "entry %d was refused before this one: %v", firstIndex, s.refusal), s.isAmbiguous[i])
		}
		s.results = append(s.results, result)
	}
	return s.results
}

// sendBatch makes one attempt with the first unsaved entries. It returns an error if the first of
// them should be retried.
func (s *submission) sendBatch(ctx context.Context, endpoint Endpoint) error {
	start := len(s.results)
	end := start
	for sizeBytes := 0; end < len(s.entries) && end-start < maxBatchEntries && sizeBytes < maxBatchBytes; end++ {
		sizeBytes += len(s.entries[end])
	}
	// This call shows that the node is reachable, so a failure to connect leaves no outcome unknown.
	if _, err := endpoint.newAppendService().GetLeader(ctx, connect.NewRequest(&api.GetLeaderRequest{Shard: string(s.shard)})); err != nil {
		return err
	}
	response, err := endpoint.newAppendService().Append(ctx, connect.NewRequest(&api.AppendRequest{Shard: string(s.shard), Entries: s.entries[start:end]}))
	if err == nil && len(response.Msg.GetResults()) != end-start {
		err = entry.Errorf(entry.CodeMalformedFrame, "node %s returned %d results for %d entries", endpoint.Node.Name, len(response.Msg.GetResults()), end-start)
	}
	if err != nil {
		for i := start; i < end; i++ {
			s.isAmbiguous[i] = s.isAmbiguous[i] || isRetriable(convertError(err).Code)
		}
		return err
	}
	var failure *entry.Error
	for offset, message := range response.Msg.GetResults() {
		index, result := start+offset, decodeResult(s.shard, message)
		s.isAmbiguous[index] = s.isAmbiguous[index] || result.Outcome == Unknown
		switch {
		case result.Outcome == Saved && failure == nil:
			s.results = append(s.results, result)
		case result.Outcome == Saved:
			s.receipts[index] = result
		case failure == nil:
			failure = entry.AsError(result.Err)
		}
	}
	switch {
	case failure == nil || len(s.results) > start:
		return nil
	case classifyRefusal(failure.Code) != refusalTransient || failure.Code == entry.CodeSequenceGap:
		s.refusal = failure
		return nil
	case !isRetriable(failure.Code):
		return entry.Errorf(entry.CodeUnavailable, "%v", failure)
	}
	return failure
}

package commit

import (
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

func (a *attempt) isSaved() bool { return a.outcome == api.Outcome_OUTCOME_SAVED }

// needsStorage reports whether buildResponse may block for a.
func (a *attempt) needsStorage() bool {
	return a.outcome == outcomeRejected || a.outcome == outcomeUnconfirmed || a.isSaved() && a.source == nil
}

// buildResponse returns the wire form of finished attempts.
func (q *Queue) buildResponse(attempts []*attempt) *api.AppendResponse {
	q.confirmLevelSupport(attempts)
	q.confirmRejections(attempts)
	slab, response := make([]api.AppendResult, len(attempts)), &api.AppendResponse{Results: make([]*api.AppendResult, len(attempts))}
	var savedCount uint64
	for i, finished := range attempts {
		if finished.outcome == outcomeRejected {
			q.resolveRejection(finished)
		}
		result := &slab[i]
		response.Results[i], result.Id, result.Outcome = result, finished.id, finished.outcome
		if finished.isSaved() {
			result.Position, result.Timestamp = finished.result.Position, finished.result.Timestamp
			result.Signatures = transport.EncodeSignatures(finished.result.OtherSignatures)
			savedCount++
		}
	}
	if savedCount > 0 {
		var err error
		if response.Proof, err = q.proveResults(attempts, response.Results); err != nil {
			markFailed(slices.DeleteFunc(slices.Clone(attempts), func(finished *attempt) bool { return !finished.isSaved() }), api.Outcome_OUTCOME_UNKNOWN,
				entry.Errorf(entry.CodeOutcomeUnknown, "shard %s cannot prove the entry: %s", q.name, entry.AsError(err).Message))
			return q.buildResponse(attempts)
		}
	}
	for i, finished := range attempts {
		switch {
		case !finished.isSaved():
			q.describeFailure(response.Results[i], finished.condition.addCountryPosition(finished.result.Err))
		case finished.result.ConditionErr != nil:
			// What was saved, and is proved, is the entry's fallback.
			response.Results[i].Outcome, savedCount = api.Outcome_OUTCOME_REFUSED, savedCount-1
			q.describeFailure(response.Results[i], finished.condition.addCountryPosition(finished.result.ConditionErr))
		case finished.stageTimes != nil && finished.source != nil:
			q.finishStages(finished, response.Results[i])
		}
	}
	q.Statistics.SavedCount.Add(savedCount)
	return response
}

// proveResults works from memory if the saved attempts have one source. Otherwise, as for a resent
// entry, it waits for a head and reads storage.
func (q *Queue) proveResults(attempts []*attempt, results []*api.AppendResult) (*api.ReceiptProof, error) {
	source, maxPosition := attempts[slices.IndexFunc(attempts, (*attempt).isSaved)].source, uint64(0)
	for _, finished := range attempts {
		if finished.isSaved() {
			if maxPosition = max(maxPosition, finished.result.Position); finished.source != source {
				source = nil
			}
		}
	}
	if source != nil {
		return source.head.ProveResults(results, source)
	}
	head, err := q.heads.waitForHead(maxPosition)
	if err != nil {
		return nil, err
	}
	return head.ProveResults(results, q.shard.OpenTree(head.Size))
}

// resolveRejection decides the outcome of an attempt that the verifier rejected. It may read from
// disk, so it runs on a goroutine that serves only this writer.
func (q *Queue) resolveRejection(rejected *attempt) {
	resolved, err := q.shard.ResolveDuplicate(rejected.result, rejected.condition.getProposed())
	if err == nil && resolved.ConditionErr != nil {
		err = q.lookups.findCountryPositions([]*attempt{rejected}, true)
	}
	switch {
	case err != nil:
		rejected.outcome = api.Outcome_OUTCOME_UNKNOWN
		rejected.result.Err = entry.Errorf(entry.CodeOutcomeUnknown,
			"this replica of shard %s cannot tell whether the entry was saved before: %v; send it again", q.name, err)
	case resolved.Err != nil:
		rejected.outcome, rejected.result = api.Outcome_OUTCOME_REFUSED, resolved
	default:
		rejected.outcome, rejected.result = api.Outcome_OUTCOME_SAVED, resolved
	}
}

func (q *Queue) describeFailure(result *api.AppendResult, err *entry.Error) {
	// MaxRequestEntries results of this size fit a response, also as JSON.
	const maxErrorMessageBytes = 640
	if result.Error = transport.EncodeError(err); len(result.Error.Message) > maxErrorMessageBytes {
		result.Error.Message = strings.ToValidUTF8(result.Error.Message[:maxErrorMessageBytes], "") + "..."
	}
	if result.Outcome == api.Outcome_OUTCOME_UNKNOWN {
		q.Statistics.UnknownCount.Add(1)
	} else {
		q.Statistics.RefusedCount.Add(1)
	}
	switch err.Code {
	case entry.CodeOverloaded:
		q.Statistics.OverloadedCount.Add(1)
	case entry.CodeNotLeader, entry.CodeNotReady, entry.CodeNoQuorum, entry.CodeOutcomeUnknown:
		result.Leader = q.shard.GetLeaderHint()
	}
}

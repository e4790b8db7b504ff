package client

import (
	"context"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// impossiblePosition is a condition that always fails.
const impossiblePosition = math.MaxInt64

// maxResolutionsPerSubmission bounds the concurrent calls of ResolveCondition, whose results an interrupted upload loses.
const maxResolutionsPerSubmission = 32

// conditionResolution is the result of one ResolveCondition.
type conditionResolution struct {
	lastPosition uint64
	err          error
}

// resolvePortConditions returns an element for each leading entry of batch, up to maxResolutionsPerSubmission conditions.
func (u *upload) resolvePortConditions(ctx context.Context, predecessor entry.ShardName, batch []queuedEntry) []conditionResolution {
	var requests []*api.ResolveConditionRequest
	var batchIndexes []int
	resolutions := make([]conditionResolution, len(batch))
	for index, queued := range batch {
		if queued.record.condition == nil {
			continue
		}
		if len(requests) == maxResolutionsPerSubmission {
			resolutions = resolutions[:index]
			break
		}
		requests = append(requests, &api.ResolveConditionRequest{Shard: string(u.shard), Key: queued.content.Events[0].Key, IfLastPosition: queued.record.condition.lastPosition})
		batchIndexes = append(batchIndexes, index)
	}
	for index, resolution := range u.client.fetchResolutions(ctx, u.shard, predecessor, requests) {
		resolutions[batchIndexes[index]] = resolution
	}
	return resolutions
}

// resolvedBatch is the leading entries of a signed batch, with the conditions that their shard must check.
type resolvedBatch struct {
	entries []signedEntry
	// failures holds, by index, why a condition is known to be false. An earlier attempt may have saved such an
	// entry, so it is sent with impossiblePosition, and gets either its receipt or its fallback's.
	failures map[int]error
	// err is the failure to resolve the condition that follows entries.
	err error
}

func hasCondition(queued queuedEntry) bool { return queued.record.condition != nil }

// resolveConditions runs before each submission, because a signed entry can stay queued for any time.
func (u *upload) resolveConditions(ctx context.Context, shard entry.ShardName, batch []queuedEntry) resolvedBatch {
	resolved := resolvedBatch{failures: map[int]error{}}
	if u.IsUnordered {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, u.getConditionTimeout())
		defer cancel()
	}
	var resolutions []conditionResolution
	if shard == u.shard && slices.ContainsFunc(batch, hasCondition) {
		predecessor, err := u.client.findPredecessor(ctx, shard)
		if err != nil {
			return resolvedBatch{err: err}
		}
		if predecessor != "" {
			resolutions = u.resolvePortConditions(ctx, predecessor, batch)
			batch = batch[:len(resolutions)]
		}
	}
	for index, queued := range batch {
		signed := signedEntry{data: queued.record.data, forPort: u.getForPort(shard)}
		if queued.record.condition != nil {
			condition := *queued.record.condition
			var failure, err error
			if resolutions != nil {
				condition.lastPosition, err = resolutions[index].lastPosition, resolutions[index].err
				if entry.GetCode(err) == entry.CodeConditionFailed {
					failure, err = err, nil
				}
				condition.countryPosition = max(queued.record.condition.lastPosition, condition.lastPosition) - condition.lastPosition
			} else if shard != u.writeShard {
				// After a split, the country's shard saves no fallback, so its condition_failed is the verdict of an earlier attempt.
				var lacksSplit bool
				condition.lastPosition = impossiblePosition
				if lacksSplit, err = u.client.isOpenWithoutSplit(ctx, u.shard); lacksSplit {
					failure = entry.Errorf(entry.CodeUnavailable, "%s now has its own shard, which a condition in %s does not cover; queue the entry again", u.shard, shard)
				}
			}
			if resolved.err = err; err != nil {
				break
			}
			if signed.condition = &condition; failure != nil {
				resolved.failures[index], condition.lastPosition = failure, impossiblePosition
			}
		}
		resolved.entries = append(resolved.entries, signed)
	}
	return resolved
}

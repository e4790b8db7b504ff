package client

import (
	"context"
	"math"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// impossiblePosition is a condition that always fails.
const impossiblePosition = math.MaxInt64

// resolvedBatch is the leading entries of a signed batch, with the conditions that their shard must check.
type resolvedBatch struct {
	entries []signedEntry
	// failures holds, by index, why a condition is known to be false. An earlier attempt may have saved such an
	// entry, so it is sent with impossiblePosition, and gets either its receipt or its fallback's.
	failures map[int]error
	// err is the failure to resolve the condition that follows entries.
	err error
}

// resolveConditions runs before each submission, because a signed entry can stay queued for any time.
func (u *upload) resolveConditions(ctx context.Context, shard entry.ShardName, batch []queuedEntry) resolvedBatch {
	resolved := resolvedBatch{failures: map[int]error{}}
	getWriteShard := sync.OnceValues(func() (entry.ShardName, error) { return u.client.ResolveWriteShard(ctx, u.shard) })
	for index, queued := range batch {
		signed := signedEntry{data: queued.record.data}
		if queued.record.condition != nil {
			condition := *queued.record.condition
			var failure, err error
			if shard == u.shard {
				condition.lastPosition, err = u.client.ResolveCondition(ctx, shard, queued.content.Events[0].Key, condition.lastPosition)
				if entry.GetCode(err) == entry.CodeConditionFailed {
					failure, err = err, nil
				}
			} else {
				var writeShard entry.ShardName
				if writeShard, err = getWriteShard(); writeShard != shard {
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

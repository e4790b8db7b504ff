package client

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
)

// endsSession reports whether a refusal with code, of an entry whose predecessors are saved, means
// that its events must be signed again.
func endsSession(code entry.Code) bool {
	class := classifyRefusal(code)
	return class == refusalSequenceTaken || class == refusalGrantEnded || code == entry.CodeSequenceGap
}

// confirmRefusal sends an entry whose refusal endsSession to every replica, and returns the result on
// which a majority agrees. On the word of one faulty replica, events that it had saved would be saved twice.
func (c *Client) confirmRefusal(ctx context.Context, shard entry.ShardName, refused signedEntry, keepProofs bool) Result {
	request := submission{client: c, shard: shard, keepProofs: keepProofs}
	agreed, err := callMajority(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (Result, error) {
		results, err := request.appendEntries(ctx, endpoint, []signedEntry{refused})
		if err != nil {
			return Result{}, err
		}
		if code := entry.GetCode(results[0].Err); results[0].Outcome == Unknown || retry.IsRetriable(code) {
			return Result{}, entry.Errorf(entry.CodeUnavailable, "%v", results[0].Err)
		}
		return results[0], nil
	}, func(a, b Result) bool { return entry.GetCode(a.Err) == entry.GetCode(b.Err) })
	if err != nil {
		return Result{Outcome: Unknown, Err: entry.Errorf(entry.CodeUnavailable, "no majority of shard %s has confirmed a refusal: %v", shard, err)}
	}
	if entry.GetCode(agreed[0].Err) == entry.CodeMoved {
		return c.fenceMovedEntry(ctx, shard, refused, agreed[0])
	}
	if entry.GetCode(agreed[0].Err) == entry.CodeSequenceGap {
		c.cluster.logger.Warn("the shard lacks entries that it had saved; it has been restored from a backup", "shard", shard, "error", agreed[0].Err)
		return Result{Outcome: Refused, Err: entry.Errorf(entry.CodeSessionMismatch, "shard %s has lost the entry's predecessor: %v", shard, agreed[0].Err)}
	}
	return agreed[0]
}

package client

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// fenceSequence returns the final result of sent, whose refusal a rotation back would reverse for a delayed copy.
// It uses up the entry's sequence number with a filler, after which the refusal has entry.CodeSequenceConflict.
// Only the grant's present key can do that. With any other, the outcome is Unknown.
func (c *Client) fenceSequence(ctx context.Context, shard entry.ShardName, content *entry.Entry, sent signedEntry) Result {
	state, err := c.getWriterState(ctx, shard, c.signer.GetPublicKey())
	if err == nil && !slices.ContainsFunc(state.grants, func(grant HeldGrant) bool { return grant.Position == content.Grant }) {
		err = entry.Errorf(entry.CodeWrongKey, "a queued entry was signed under grant %d of shard %s, which has been rotated since, and a rotation back could still save it; "+
			"upload with the grant's present key, or revoke the grant", content.Grant, shard)
	}
	if err != nil {
		return Result{Outcome: Unknown, Err: err}
	}
	// Another session invalidates the entry's successors too.
	filler := entry.Entry{Kind: entry.KindEvents, Grant: content.Grant, Stream: content.Stream, Sequence: content.Sequence, Session: content.Session + 1}
	if _, err := filler.TrySign(state.shardID, c.signer); err != nil {
		return Result{Outcome: Unknown, Err: err}
	}
	result := c.confirmRefusal(ctx, shard, signedEntry{data: filler.Encode()}, false)
	if result.Outcome != Saved {
		if classifyRefusal(entry.GetCode(result.Err)) != refusalSequenceTaken {
			return Result{Outcome: Unknown, Err: result.Err}
		}
		// The entry itself may have taken the number since its refusal.
		if result = c.confirmRefusal(ctx, shard, sent, true); !isReversedByRotation(entry.GetCode(result.Err)) {
			return result
		}
	}
	return Result{Outcome: Refused, Err: entry.Errorf(entry.CodeSequenceConflict, "another entry has sequence number %d", content.Sequence)}
}

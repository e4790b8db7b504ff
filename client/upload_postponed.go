package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// postponement is why and until when an unordered outbox lets other entries pass one with a condition.
type postponement struct {
	cause     error
	retryTime time.Time
}

// getConditionTimeout returns how long an unordered outbox waits for a condition. The other half is for the later entries.
func (u *upload) getConditionTimeout() time.Duration { return u.client.cluster.timeout / 2 }

// passPostponedEntries moves the leading postponed entries of batch, which is unsigned, to the end of the queue.
// Without any, it returns batch up to the first postponed one.
func (u *upload) passPostponedEntries(batch []queuedEntry) ([]queuedEntry, error) {
	if err := u.waitErrors[string(batch[0].id)]; err != nil {
		return nil, err
	}
	count := 0
	for ; count < len(batch) && u.waitErrors[string(batch[count].id)] == nil; count++ {
		id := string(batch[count].id)
		if u.postponements[id].cause == nil {
			break
		}
		u.waitErrors[id] = u.postponements[id].cause
	}
	if count > 0 {
		return nil, u.moveToQueueEnd(batch[:count])
	}
	if index := slices.IndexFunc(batch, func(queued queuedEntry) bool { return u.postponements[string(queued.id)].cause != nil }); index >= 0 {
		batch = batch[:index]
	}
	return batch, nil
}

func (u *upload) forgetExpiredPostponements() {
	maps.DeleteFunc(u.postponements, func(_ string, postponed postponement) bool { return time.Now().After(postponed.retryTime) })
}

// postponeConditions takes the signed entries, of which cause has kept the first one's condition from being checked, out of the
// way of later ones. That entry waits for the Client's timeout, and so do all with a condition if isShared. A filler takes its
// sequence number first, so that no copy is saved later.
func (u *upload) postponeConditions(ctx context.Context, batch []queuedEntry, cause error, isShared bool) error {
	first, condition := &batch[0], *batch[0].record.condition
	shard := first.record.getShard(u.shard)
	condition.lastPosition = impossiblePosition
	result := u.client.fenceSequence(ctx, shard, first.content, signedEntry{first.record.data, &condition, u.getForPort(shard)})
	if result.Outcome == Saved {
		if err := u.checkLastReceipt(ctx, shard, &result); err != nil {
			return err
		}
		if err := u.setReceipt(first, result); err != nil {
			return err
		}
		return u.storeBatch(batch[:1])
	}
	if result.Outcome != Refused || !result.hasUsedSequence() && !endsSession(entry.GetCode(result.Err)) {
		return cause
	}
	for index, queued := range batch {
		if index == 0 || isShared && hasCondition(queued) {
			u.postponements[string(queued.id)] = postponement{cause, time.Now().Add(u.client.cluster.timeout)}
		}
	}
	if !result.hasUsedSequence() {
		return u.handleFailure(batch, 0, result)
	}
	// An earlier attempt has saved the fallback, so the successors stay signed, and must stay at the front.
	first.record.data = encodeUnsigned(first.content.Events)
	return updateWithReserve(u.Outbox, batch[:1], func(tx *bbolt.Tx, queued queuedEntry) error {
		return cmp.Or(tx.Bucket(entriesBucket).Put(queued.id, queued.record.encode()), moveQueuedEntry(tx, queued))
	})
}

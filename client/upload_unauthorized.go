package client

import (
	"cmp"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// refuseLeadingEntries refuses the leading entries that no grant allows. It fails if the first one has to wait for a grant.
func (u *upload) refuseLeadingEntries(batch []queuedEntry) error {
	for i := range batch {
		_, refusal := u.state.selectGrant(batch[i].content, 0, u.endedGrants)
		if refusal == nil {
			return u.storeBatch(batch[:i])
		}
		if !u.mayRefuse(batch[i].id) {
			if i > 0 {
				return u.storeBatch(batch[:i])
			}
			return newWaitError(batch[0], refusal)
		}
		batch[i].record.outcome, batch[i].record.refusal = Refused, *refusal
	}
	return u.storeBatch(batch)
}

func newWaitError(waiting queuedEntry, refusal *entry.Error) error {
	return entry.Errorf(refusal.Code, "a queued entry with key %.200q waits for a grant: %s", waiting.content.Events[0].Key, refusal.Message)
}

// passWaitingEntries moves the leading entries that wait for a grant, or for the country's shard to report an accepted one,
// to the end of the queue if u.IsUnordered. It returns the rest of batch.
func (u *upload) passWaitingEntries(batch []queuedEntry) ([]queuedEntry, error) {
	waitingCount := 0
	for ; u.IsUnordered && waitingCount < len(batch); waitingCount++ {
		queued := batch[waitingCount]
		if err := u.waitErrors[string(queued.id)]; err != nil {
			break
		}
		_, refusal := u.state.selectGrant(queued.content, 0, u.endedGrants)
		if refusal == nil || refusal.Code != entry.CodeUnavailable && (refusal.Code != entry.CodeTypeNotAllowed || u.mayRefuse(queued.id)) {
			break
		}
		u.waitErrors[string(queued.id)] = newWaitError(queued, refusal)
	}
	return batch[waitingCount:], u.moveToQueueEnd(batch[:waitingCount])
}

// moveToQueueEnd takes entries from the front of the queue.
func (u *upload) moveToQueueEnd(batch []queuedEntry) error {
	return updateWithReserve(u.Outbox, batch, moveQueuedEntry)
}

func moveQueuedEntry(tx *bbolt.Tx, queued queuedEntry) error {
	queue := getQueue(tx)
	queue.FillPercent = 1
	return cmp.Or(queue.Delete(queued.queueKey), pushQueuedID(queue, queued.id))
}

func (o *Outbox) mayRefuse(id []byte) bool {
	if o.MayRefuse != nil {
		return o.MayRefuse(id)
	}
	_, isEnqueued := o.enqueuedIDs.Load(string(id))
	return isEnqueued
}

// getEnqueueCount returns the number of calls of Enqueue, all of which have ended.
func (o *Outbox) getEnqueueCount() uint64 {
	o.enqueueMutex.Lock()
	defer o.enqueueMutex.Unlock()
	return o.enqueueCount
}

// forgetEnqueuedIDs removes the IDs of the first enqueueCount calls of Enqueue from o.enqueuedIDs.
func (o *Outbox) forgetEnqueuedIDs(enqueueCount uint64) {
	for id, count := range o.enqueuedIDs.Range {
		if count.(uint64) <= enqueueCount {
			o.enqueuedIDs.CompareAndDelete(id, count)
		}
	}
}

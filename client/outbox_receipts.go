package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// lastReceiptKey maps, in shardBucket, to a copy of the latest saved outboxRecord. Its chain hash commits to
// all earlier receipts that are not deferred. lastCountryReceiptKey does so for the records with isInCountry.
var lastReceiptKey, lastCountryReceiptKey = []byte("last receipt"), []byte("last country receipt")

func getLastReceiptKey(isInCountry bool) []byte {
	if isInCountry {
		return lastCountryReceiptKey
	}
	return lastReceiptKey
}

// savedRecord is the record of a saved entry with its ID.
type savedRecord struct {
	id []byte
	outboxRecord
}

// CheckReceipts checks the outbox's receipts against the shard's current chain. An entry that a restore
// has lost becomes refused with entry.CodeChainMismatch, and can be queued again. It then gets a former
// receipt back if a further restore has brought that back. If the shard has another ID than the outbox's, the call fails, and GetResult reports none of its entries as saved.
//
// If the shard answers but cannot prove a receipt, as during an outage of its object store, the call succeeds.
// GetResult then reports that entry and the earlier ones as Unknown, until a later check has their proof.
func (o *Outbox) CheckReceipts(ctx context.Context, c *Client) error {
	o.uploadMutex.Lock()
	defer o.uploadMutex.Unlock()
	o.nextDeferredCheckTime = time.Time{}
	return (&upload{Outbox: o, client: c}).checkReceipts(ctx)
}

func (u *upload) checkReceipts(ctx context.Context) error {
	err := u.selectWriteShard(ctx)
	countryShard := entry.ShardName(u.shard.GetCountry())
	if mismatch := u.shardMismatch.Load(); mismatch != nil && mismatch.shard != countryShard && errors.Is(err, mismatch.err) {
		// The restore that lost the port may have lost entries of the country's shard too.
		err = cmp.Or(u.checkLastReceipt(ctx, countryShard, nil), err)
	}
	if err == nil {
		err = u.checkLastReceipt(ctx, u.writeShard, nil)
	}
	if err == nil && countryShard != u.writeShard {
		err = u.checkLastReceipt(ctx, countryShard, nil)
	}
	if err == nil {
		err = u.checkDeferredReceipts(ctx)
	}
	if err == nil {
		err = u.resolveRepeats()
	}
	if err == nil {
		err = u.reinstateFormerReceipts(ctx)
	}
	u.areReceiptsConfirmed.Store(err == nil)
	return err
}

// AreReceiptsConfirmed reports whether the latest CheckReceipts succeeded. Otherwise a result that
// GetResult reports as saved is as of an earlier check.
func (o *Outbox) AreReceiptsConfirmed() bool { return o.areReceiptsConfirmed.Load() }

// loadLastReceipt returns the latest receipt from shard, which has position 0 if there is none.
func (u *upload) loadLastReceipt(shard entry.ShardName) (Receipt, error) {
	key := getLastReceiptKey(shard != u.shard)
	encoded, err := u.readShardValue(key)
	if err != nil {
		return Receipt{}, err
	}
	if last, err := decodeOutboxRecord(key, encoded); err == nil {
		return last.getReceipt(u.shard), nil
	}
	// Only lastReceiptKey is missing from the files of an earlier version.
	if encoded == nil && shard != u.shard {
		return Receipt{}, nil
	}
	saved, err := u.listSavedRecords(shard, math.MaxUint64)
	if err != nil || len(saved) == 0 {
		return Receipt{}, u.convertError(err)
	}
	return saved[0].getReceipt(u.shard), u.convertError(u.database.Update(func(tx *bbolt.Tx) error { return tx.Bucket(shardBucket).Put(key, saved[0].encodeReceipt()) }))
}

// checkLastReceipt checks the latest receipt from shard against the head of next, a later saved result, or
// without one against a confirmed head. If the receipt is not in that chain, it examines the earlier ones.
func (u *upload) checkLastReceipt(ctx context.Context, shard entry.ShardName, next *Result) error {
	last, err := u.loadLastReceipt(shard)
	if err != nil || last.Position == 0 {
		return err
	}
	// An outage of a shard that takes no more entries must not stop the upload.
	check := u.client.CheckReceipt
	if next != nil || shard == u.writeShard {
		var head proof.Head
		if next != nil {
			head = next.Proof.Head
		} else if head, err = u.client.GetConfirmedHead(ctx, shard, 0); err != nil {
			return err
		}
		if head.Size < last.Position || next != nil && next.Receipt.Position <= last.Position {
			return u.withdrawLostReceipts(ctx, last)
		}
		check = func(ctx context.Context, last Receipt) error { return u.client.checkReceiptInHead(ctx, last, head) }
	}
	var isLastDeferred bool
	if err := u.runReadTransaction(func(tx *bbolt.Tx) error {
		isLastDeferred = isDeferred(tx, last)
		return nil
	}); err != nil || isLastDeferred {
		return u.convertError(err)
	}
	if hasVerdict, err := u.checkOrDefer(ctx, last, check); !hasVerdict || err == nil {
		return err
	}
	return u.withdrawLostReceipts(ctx, last)
}

// withdrawLostReceipts marks the saved entries up to lost that the current chain lacks as refused, so that
// Enqueue takes them again.
func (u *upload) withdrawLostReceipts(ctx context.Context, lost Receipt) error {
	saved, err := u.listSavedRecords(lost.Shard, lost.Position)
	if err != nil {
		return u.convertError(err)
	}
	last, err := u.loadLastReceipt(lost.Shard)
	if err != nil {
		return err
	}
	head, err := u.client.GetConfirmedHead(ctx, lost.Shard, 0)
	if err != nil {
		return err
	}
	lostCount := 0
	for ; lostCount < len(saved); lostCount++ {
		record := &saved[lostCount]
		err := entry.AsError(u.client.checkReceiptInHead(ctx, record.getReceipt(u.shard), head))
		if err == nil {
			break
		} else if err.Code != entry.CodeChainMismatch {
			return err
		}
		record.refusal = *err
	}
	if lostCount > 0 {
		u.client.cluster.logger.Warn("the shard has lost entries that it had saved", "shard", lost.Shard, "lost_count", lostCount)
	}
	return u.convertError(u.database.Update(func(tx *bbolt.Tx) error {
		var confirmedPosition uint64
		if lostCount < len(saved) {
			confirmedPosition = saved[lostCount].position
		}
		err := deleteDeferred(tx, lost.Shard, confirmedPosition, lost.Position)
		if key := getLastReceiptKey(lost.Shard != u.shard); lost == last && confirmedPosition == 0 {
			err = cmp.Or(err, tx.Bucket(shardBucket).Delete(key))
		} else if lost == last {
			err = cmp.Or(err, tx.Bucket(shardBucket).Put(key, saved[lostCount].encodeReceipt()))
		}
		for _, record := range slices.Backward(saved[:lostCount]) {
			err = cmp.Or(err, markLost(tx, record, "the entry was saved, but the shard has been restored without it; queue it again ("+record.refusal.Message+")"))
		}
		return err
	}))
}

// listSavedRecords returns the entries saved in shard up to maxPosition, in descending order of position.
func (o *Outbox) listSavedRecords(shard entry.ShardName, maxPosition uint64) (saved []savedRecord, err error) {
	err = o.runReadTransaction(func(tx *bbolt.Tx) error {
		return tx.Bucket(entriesBucket).ForEach(func(id, encoded []byte) error {
			// GetResult and Enqueue report a damaged record.
			if record, err := decodeOutboxRecord(id, encoded); err == nil && record.outcome == Saved && record.getShard(o.shard) == shard && record.position <= maxPosition {
				saved = append(saved, savedRecord{bytes.Clone(id), record})
			}
			return nil
		})
	})
	slices.SortFunc(saved, func(a, b savedRecord) int { return cmp.Compare(b.position, a.position) })
	return saved, err
}

func (r *outboxRecord) getReceipt(outboxShard entry.ShardName) Receipt {
	return Receipt{Shard: r.getShard(outboxShard), Position: r.position, ChainHash: r.chainHash}
}

// encodeReceipt omits the signature of a saved record, for a copy that outlives it.
func (r *outboxRecord) encodeReceipt() []byte {
	return (&outboxRecord{outcome: Saved, position: r.position, chainHash: r.chainHash, isInCountry: r.isInCountry}).encode()
}

package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// lastReceiptKey maps, in shardBucket, to a copy of the latest saved outboxRecord. Its chain hash
// commits to all earlier receipts.
var lastReceiptKey = []byte("last receipt")

// savedRecord is the record of a saved entry with its ID.
type savedRecord struct {
	id []byte
	outboxRecord
}

// CheckReceipts checks the outbox's receipts against the shard's current chain. An entry that a restore
// has lost becomes refused with entry.CodeChainMismatch, and can be queued again. If the shard has
// another ID than the outbox's, the call fails, and GetResult reports no entry as saved.
func (o *Outbox) CheckReceipts(ctx context.Context, c *Client) error {
	o.uploadMutex.Lock()
	defer o.uploadMutex.Unlock()
	return (&upload{Outbox: o, client: c}).checkReceipts(ctx)
}

func (u *upload) checkReceipts(ctx context.Context) error {
	err := u.checkShardID(ctx)
	if err == nil {
		err = u.checkLastReceipt(ctx, u.client.CheckReceipt)
	}
	u.areReceiptsConfirmed.Store(err == nil)
	return err
}

// AreReceiptsConfirmed reports whether the latest CheckReceipts succeeded. Otherwise a result that
// GetResult reports as saved is as of an earlier check.
func (o *Outbox) AreReceiptsConfirmed() bool { return o.areReceiptsConfirmed.Load() }

// checkShardID binds the outbox to one shard, because its receipts and signatures mean nothing in
// another shard of the same name.
func (u *upload) checkShardID(ctx context.Context) error {
	shardID, err := u.client.GetShardID(ctx, u.shard)
	if err != nil {
		return err
	}
	storedID, err := u.readShardValue([]byte(u.shard))
	if err == nil && storedID == nil {
		err = u.database.Update(func(tx *bbolt.Tx) error { return tx.Bucket(shardBucket).Put([]byte(u.shard), shardID[:]) })
	} else if err == nil && !bytes.Equal(storedID, shardID[:]) {
		mismatch := entry.Errorf(entry.CodeInvalidConfiguration, "outbox %s belongs to the shard with ID %x, but %s has ID %s in this cluster; use another directory",
			u.database.Path(), storedID, u.shard, shardID)
		u.shardMismatch.Store(mismatch)
		return mismatch
	}
	u.shardMismatch.Store(nil)
	return u.convertError(err)
}

func (o *Outbox) readShardValue(key []byte) (value []byte, err error) {
	err = o.runReadTransaction(func(tx *bbolt.Tx) error {
		value = bytes.Clone(tx.Bucket(shardBucket).Get(key))
		return nil
	})
	return value, err
}

// checkLastReceipt calls check with the latest receipt. If that is not in the chain or not known, it
// examines the others.
func (u *upload) checkLastReceipt(ctx context.Context, check func(context.Context, Receipt) error) error {
	encoded, err := u.readShardValue(lastReceiptKey)
	if err != nil {
		return u.convertError(err)
	}
	if last, err := decodeOutboxRecord(lastReceiptKey, encoded); err == nil {
		if err := check(ctx, last.getReceipt(u.shard)); entry.GetCode(err) != entry.CodeChainMismatch {
			return err
		}
	}
	return u.withdrawLostReceipts(ctx)
}

// withdrawLostReceipts marks the saved entries that the current chain lacks as refused, so that
// Enqueue takes them again.
func (u *upload) withdrawLostReceipts(ctx context.Context) error {
	saved, err := u.listSavedRecords()
	if err != nil || len(saved) == 0 {
		return u.convertError(err)
	}
	head, err := u.client.GetConfirmedHead(ctx, u.shard, 0)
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
		record.outcome = Refused
		record.refusal = *entry.Errorf(err.Code, "the entry was saved, but the shard has been restored without it; queue it again (%s)", err.Message)
	}
	if lostCount > 0 {
		u.client.cluster.logger.Warn("the shard has lost entries that it had saved", "shard", u.shard, "lost_count", lostCount)
	}
	return u.convertError(u.database.Update(func(tx *bbolt.Tx) error {
		err := tx.Bucket(shardBucket).Delete(lastReceiptKey)
		if lostCount < len(saved) {
			err = cmp.Or(err, tx.Bucket(shardBucket).Put(lastReceiptKey, saved[lostCount].encode()))
		}
		for _, record := range saved[:lostCount] {
			err = cmp.Or(err, tx.Bucket(entriesBucket).Put(record.id, record.encode()))
		}
		return err
	}))
}

// listSavedRecords returns the saved entries in descending order of position.
func (o *Outbox) listSavedRecords() (saved []savedRecord, err error) {
	err = o.runReadTransaction(func(tx *bbolt.Tx) error {
		return tx.Bucket(entriesBucket).ForEach(func(id, encoded []byte) error {
			// GetResult and Enqueue report a damaged record.
			if record, err := decodeOutboxRecord(id, encoded); err == nil && record.outcome == Saved {
				saved = append(saved, savedRecord{bytes.Clone(id), record})
			}
			return nil
		})
	})
	slices.SortFunc(saved, func(a, b savedRecord) int { return cmp.Compare(b.position, a.position) })
	return saved, err
}

func (r *outboxRecord) getReceipt(shard entry.ShardName) Receipt {
	return Receipt{Shard: shard, Position: r.position, ChainHash: r.chainHash}
}

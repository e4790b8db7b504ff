package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// deferredCheckInterval is how long Upload skips the deferred receipts after no replica has proved one.
const deferredCheckInterval = time.Minute

// deferredBucket maps a shard's name and a big-endian position to the chain hash of a last receipt that could not
// be checked, as while its proof is in an unreachable object store. It is created on first use.
//
// The shard may have been restored before the later receipts, so those do not vouch for it. They all have higher
// positions, so it vouches for the receipts up to its own position and after the previous deferred one.
var deferredBucket = []byte("deferred/1")

func encodeDeferredKey(receipt Receipt) []byte {
	return binary.BigEndian.AppendUint64([]byte(receipt.Shard), receipt.Position)
}

func listDeferred(tx *bbolt.Tx) (receipts []Receipt) {
	const positionBytes = 8
	deferred := tx.Bucket(deferredBucket)
	if deferred == nil {
		return nil
	}
	cursor := deferred.Cursor()
	for key, chainHash := cursor.First(); key != nil; key, chainHash = cursor.Next() {
		offset := len(key) - positionBytes
		receipts = append(receipts, Receipt{Shard: entry.ShardName(key[:offset]), Position: binary.BigEndian.Uint64(key[offset:]), ChainHash: entry.Hash(chainHash)})
	}
	return receipts
}

// isDeferred reports whether receipt is at or before a deferred one.
func isDeferred(tx *bbolt.Tx, receipt Receipt) bool {
	return slices.ContainsFunc(listDeferred(tx), func(deferred Receipt) bool {
		return deferred.Shard == receipt.Shard && deferred.Position >= receipt.Position
	})
}

// deleteDeferred removes the deferred receipts of shard from minPosition to maxPosition.
func deleteDeferred(tx *bbolt.Tx, shard entry.ShardName, minPosition, maxPosition uint64) error {
	for _, receipt := range listDeferred(tx) {
		if receipt.Shard == shard && receipt.Position >= minPosition && receipt.Position <= maxPosition {
			if err := tx.Bucket(deferredBucket).Delete(encodeDeferredKey(receipt)); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkOrDefer returns the result of check if that is a verdict on receipt. Otherwise it defers receipt.
func (u *upload) checkOrDefer(ctx context.Context, receipt Receipt, check func(context.Context, Receipt) error) (hasVerdict bool, _ error) {
	// The other half is for the entries.
	ctx, cancel := context.WithTimeout(ctx, u.client.cluster.timeout/2)
	defer cancel()
	err := check(ctx, receipt)
	if isReceiptVerdict(err) {
		return true, err
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return false, err
	}
	u.client.cluster.logger.Warn("an earlier receipt cannot be checked now", "shard", receipt.Shard, "position", receipt.Position, "error", err)
	u.nextDeferredCheckTime = time.Now().Add(deferredCheckInterval)
	return false, u.convertError(u.database.Update(func(tx *bbolt.Tx) error {
		deferred, err := tx.CreateBucketIfNotExists(deferredBucket)
		if err != nil {
			return err
		}
		return deferred.Put(encodeDeferredKey(receipt), bytes.Clone(receipt.ChainHash[:]))
	}))
}

// ProbeDeferredReceipt does nothing unless the entry with id has a receipt that the shard could not prove, which Upload checks only once
// a minute. It then waits up to half of c's timeout for a proof, without delaying an Upload. If it gets one, the next Upload checks that receipt.
func (o *Outbox) ProbeDeferredReceipt(ctx context.Context, c *Client, id []byte) {
	var receipts []Receipt
	// GetResult reports a failed read and a damaged record.
	_ = o.runReadTransaction(func(tx *bbolt.Tx) error {
		if record, _ := decodeOutboxRecord(id, tx.Bucket(entriesBucket).Get(id)); record.outcome == Saved && isDeferred(tx, record.getReceipt(o.shard)) {
			receipts = listDeferred(tx)
		}
		return nil
	})
	if len(receipts) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.cluster.timeout/2)
	defer cancel()
	// checkDeferredReceipts begins with the last.
	if isReceiptVerdict(c.CheckReceipt(ctx, receipts[len(receipts)-1])) {
		o.isDeferredCheckDue.Store(true)
	}
}

// isReceiptVerdict reports whether err, a result of CheckReceipt, shows that the chain has the receipt or lacks it.
func isReceiptVerdict(err error) bool {
	return err == nil || entry.GetCode(err) == entry.CodeChainMismatch
}

// checkDeferredReceipts stops at the first that stays deferred.
func (u *upload) checkDeferredReceipts(ctx context.Context) error {
	if !u.isDeferredCheckDue.Swap(false) && time.Now().Before(u.nextDeferredCheckTime) {
		return nil
	}
	var receipts []Receipt
	if err := u.runReadTransaction(func(tx *bbolt.Tx) error {
		receipts = listDeferred(tx)
		return nil
	}); err != nil {
		return u.convertError(err)
	}
	for _, receipt := range slices.Backward(receipts) {
		hasVerdict, err := u.checkOrDefer(ctx, receipt, u.client.CheckReceipt)
		switch {
		case !hasVerdict:
			return err
		case err != nil:
			err = u.withdrawLostReceipts(ctx, receipt)
		default:
			err = u.convertError(u.database.Update(func(tx *bbolt.Tx) error { return deleteDeferred(tx, receipt.Shard, receipt.Position, receipt.Position) }))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

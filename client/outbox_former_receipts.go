package client

import (
	"bytes"
	"cmp"
	"context"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// formerReceiptBucket maps an ID to the length-prefixed records that it had when restores lost it.
// A further restore can bring any of those histories back. It is created on first use.
var formerReceiptBucket = []byte("former receipts/1")

func getFormerReceipts(tx *bbolt.Tx, id []byte) []byte {
	if bucket := tx.Bucket(formerReceiptBucket); bucket != nil {
		return bucket.Get(id)
	}
	return nil
}

// updateFormerReceipts precedes the replacement of refused by queued. It keeps the receipt of a lost record,
// and forgets all receipts if queued has other content.
func updateFormerReceipts(tx *bbolt.Tx, queued OutboxEntry, refused outboxRecord) error {
	id := queued.ID
	if !refused.isLost() && getFormerReceipts(tx, id) == nil {
		return nil
	}
	bucket, err := tx.CreateBucketIfNotExists(formerReceiptBucket)
	if err != nil {
		return err
	} else if stored := getFingerprint(tx, id); stored != nil && len(queued.Fingerprint) > 0 && !bytes.Equal(stored, queued.Fingerprint) {
		return bucket.Delete(id)
	} else if !refused.isLost() {
		return nil
	}
	return bucket.Put(id, codec.AppendBytes(bytes.Clone(bucket.Get(id)), refused.encodeReceipt()))
}

// listFormerReceipts returns a saved record for each former receipt of each requeued entry.
func (o *Outbox) listFormerReceipts() (former []queuedEntry, _ error) {
	err := o.runReadTransaction(func(tx *bbolt.Tx) error {
		cursor := getQueue(tx).Cursor()
		for key, id := cursor.First(); isRequeued(key); key, id = cursor.Next() {
			for reader := codec.NewReader(getFormerReceipts(tx, id)); reader.HasMore() && reader.GetError() == nil; {
				// A damaged record proves nothing.
				if record, err := decodeOutboxRecord(id, reader.ReadBytes()); err == nil {
					former = append(former, queuedEntry{queueKey: bytes.Clone(key), id: bytes.Clone(id), record: record})
				}
			}
		}
		return nil
	})
	return former, o.convertError(err)
}

// reinstateFormerReceipts dequeues each requeued entry of which the current chain has a former receipt, and gives it that receipt.
func (u *upload) reinstateFormerReceipts(ctx context.Context) error {
	former, err := u.listFormerReceipts()
	if err != nil {
		return err
	}
	var reinstated []queuedEntry
	heads := map[entry.ShardName]proof.Head{}
	for _, candidate := range former {
		receipt := candidate.record.getReceipt(u.shard)
		if receipt.Shard == u.shard && u.writeShard != u.shard {
			continue // The current history lacks the port's shard.
		}
		if _, isKnown := heads[receipt.Shard]; !isKnown {
			if heads[receipt.Shard], err = u.client.GetConfirmedHead(ctx, receipt.Shard, 0); err != nil {
				return err
			}
		}
		if err := u.client.checkReceiptInHead(ctx, receipt, heads[receipt.Shard]); err == nil {
			reinstated = append(reinstated, candidate)
		} else if entry.GetCode(err) != entry.CodeChainMismatch {
			return err
		}
	}
	if len(reinstated) == 0 {
		return nil
	}
	return u.convertError(u.database.Update(func(tx *bbolt.Tx) (err error) {
		for _, saved := range reinstated {
			// A damaged record has no keys.
			stored, _ := decodeOutboxRecord(saved.id, tx.Bucket(entriesBucket).Get(saved.id))
			saved.record.finishTime, saved.record.queueOrder, saved.record.isSuperseded = getFinishTime(tx), getQueueOrder(saved.queueKey), stored.isSuperseded
			if saved.content, _ = decodeQueued(stored.data); saved.content != nil {
				err = cmp.Or(err, recordKeyOrder(tx, &saved))
			}
			key := getLastReceiptKey(saved.record.isInCountry)
			// A missing or damaged last receipt has position 0.
			if last, _ := decodeOutboxRecord(key, tx.Bucket(shardBucket).Get(key)); last.position < saved.record.position {
				err = cmp.Or(err, tx.Bucket(shardBucket).Put(key, saved.record.encode()))
			}
			err = cmp.Or(err, keepStoredSignature(tx, saved.id), getQueue(tx).Delete(saved.queueKey), tx.Bucket(entriesBucket).Put(saved.id, saved.record.encode()))
		}
		u.scheduleOverwrite()
		return err
	}))
}

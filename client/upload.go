package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// An upload batch costs two syncs and at least one round trip.
	maxUploadEntries = 8192
	maxUploadBytes   = 8 << 20
)

// queuedEntry is an entry at the front of an outbox's queue.
type queuedEntry struct {
	queueKey, id []byte
	record       outboxRecord
	content      *entry.Entry
	proof        *verifier.ReceiptFile
}

func (q *queuedEntry) isSigned() bool { return q.content.Signatures[0] != entry.Signature{} }

// upload is one call of Outbox.Upload.
//
// Invariant: the signed entries are a prefix of the queue, have consecutive sequence numbers in
// one session, and are synced before they are sent. They are resent unchanged until each has a
// receipt, or a majority shows that the first unsaved one can never be saved. Then neither can the
// rest, which continue its session, and only then are they signed again.
type upload struct {
	*Outbox
	client   *Client
	onResult func(OutboxResult)
	state    *writerState
	session  *session
	// nextSequence follows the last entry that was signed in session.
	nextSequence uint64
	endedGrants  endedGrants
}

// Upload appends the queued entries in order under c's key, until the queue is empty. It calls
// onResult, which may be nil, after each final result is synced; GetResult returns it later too.
//
// An entry that no live grant of the key allows, or whose condition fails, is refused, and keeps its events. After any other
// failure, such as a timeout or the expiry of the key's last grant, Upload returns the error and
// the remaining entries stay queued.
//
// Upload begins with CheckReceipts.
func (o *Outbox) Upload(ctx context.Context, c *Client, onResult func(OutboxResult)) error {
	o.uploadMutex.Lock()
	defer o.uploadMutex.Unlock()
	u := upload{Outbox: o, client: c, onResult: onResult}
	if err := u.checkReceipts(ctx); err != nil {
		return err
	}
	for {
		batch, err := u.readBatch()
		if err != nil || len(batch) == 0 {
			return err
		}
		if !batch[0].isSigned() {
			batch, err = u.signBatch(ctx, batch)
		}
		if err == nil && len(batch) > 0 {
			err = u.submitBatch(ctx, batch)
		}
		if err != nil {
			return err
		}
	}
}

// readBatch returns all signed entries if there are any, and otherwise the next unsigned ones.
func (u *upload) readBatch() (batch []queuedEntry, _ error) {
	err := u.runReadTransaction(func(tx *bbolt.Tx) error {
		cursor, records, sizeBytes := tx.Bucket(queueBucket).Cursor(), tx.Bucket(entriesBucket), 0
		for key, id := cursor.First(); key != nil; key, id = cursor.Next() {
			queued := queuedEntry{queueKey: bytes.Clone(key), id: bytes.Clone(id)}
			var err error
			if queued.record, err = decodeOutboxRecord(id, records.Get(id)); err == nil {
				queued.content, err = entry.Decode(queued.record.data)
			}
			if err != nil {
				return err
			}
			if !queued.isSigned() && len(batch) > 0 && (batch[0].isSigned() || len(batch) == maxUploadEntries || sizeBytes >= maxUploadBytes) {
				break
			}
			batch, sizeBytes = append(batch, queued), sizeBytes+len(queued.record.data)
		}
		return nil
	})
	return batch, u.convertError(err)
}

// signBatch signs, stores and returns the leading entries that one grant allows, or refuses those
// that none allows.
func (u *upload) signBatch(ctx context.Context, batch []queuedEntry) (signed []queuedEntry, err error) {
	if u.session == nil || u.session.grant.checkContent(batch[0].content) != nil {
		if u.state, err = u.client.getWriterState(ctx, u.shard, u.client.signer.GetPublicKey()); err != nil {
			return nil, err
		}
		grant, refusal := u.state.selectGrant(batch[0].content, 0, u.endedGrants)
		if refusal != nil && refusal.Code == entry.CodeTypeNotAllowed {
			return nil, u.refuseLeadingEntries(batch)
		} else if refusal != nil {
			return nil, refusal
		}
		u.session = newSession(u.state.shardID, grant)
		u.nextSequence = u.session.firstSequence
	}
	var entries []outgoingEntry
	for _, queued := range batch {
		if u.session.grant.checkContent(queued.content) != nil {
			break
		}
		outgoing := outgoingEntry{Entry: u.session.addHeader(entry.Entry{Kind: entry.KindEvents, Events: queued.content.Events}, u.nextSequence)}
		if condition := queued.record.condition; condition != nil {
			outgoing.ifLastPosition = &condition.lastPosition
		}
		entries = append(entries, outgoing)
		u.nextSequence++
	}
	sent := signEntries(u.session.shardID, u.client.signer, entries)
	for i := range entries {
		batch[i].content, batch[i].record.data, batch[i].record.condition = &entries[i].Entry, entries[i].Encode(), sent[i].condition
	}
	signed = batch[:len(entries)]
	return signed, u.storeBatch(signed)
}

func (u *upload) refuseLeadingEntries(batch []queuedEntry) error {
	for i := range batch {
		_, refusal := u.state.selectGrant(batch[i].content, 0, u.endedGrants)
		if refusal == nil {
			return u.storeBatch(batch[:i])
		}
		batch[i].record.outcome, batch[i].record.refusal = Refused, *refusal
	}
	return u.storeBatch(batch)
}

// submitBatch submits the signed entries and stores what it learns.
func (u *upload) submitBatch(ctx context.Context, batch []queuedEntry) error {
	encoded := make([]signedEntry, len(batch))
	for i := range batch {
		encoded[i] = signedEntry{batch[i].record.data, batch[i].record.condition}
	}
	results := u.client.submitEntries(ctx, u.shard, encoded, true)
	failedIndex := slices.IndexFunc(results, func(result Result) bool { return !result.hasUsedSequence() })
	if failedIndex >= 0 && endsSession(entry.GetCode(results[failedIndex].Err)) {
		if results[failedIndex] = u.client.confirmRefusal(ctx, u.shard, encoded[failedIndex], true); results[failedIndex].hasUsedSequence() {
			batch, results, failedIndex = batch[:failedIndex+1], results[:failedIndex+1], -1
		}
	}
	if savedIndex := slices.IndexFunc(results, func(result Result) bool { return result.Outcome == Saved }); savedIndex >= 0 && failedIndex != 0 {
		// The shard may have been restored since the last check, and all receipts must lie on one chain.
		if err := u.checkLastReceipt(ctx, func(ctx context.Context, last Receipt) error {
			return u.client.checkReceiptInHead(ctx, last, results[savedIndex].Proof.Head)
		}); err != nil {
			return err
		}
	}
	for i, result := range results {
		if i == failedIndex {
			return u.handleFailure(batch, i, entry.AsError(result.Err))
		}
		if result.Outcome == Refused {
			batch[i].record.outcome, batch[i].record.refusal = Refused, *entry.AsError(result.Err)
			continue
		}
		if batch[i].proof = result.Proof; u.ReceiptDirectory != "" {
			if err := SaveReceipt(u.ReceiptDirectory, result); err != nil {
				return cmp.Or(u.storeBatch(batch[:i]), err)
			}
		}
		batch[i].record = outboxRecord{outcome: Saved, position: result.Receipt.Position, chainHash: result.Receipt.ChainHash}
	}
	return u.storeBatch(batch)
}

// handleFailure stores the receipts before batch[failedIndex], and acts on that entry's failure.
func (u *upload) handleFailure(batch []queuedEntry, failedIndex int, failure *entry.Error) error {
	failed := &batch[failedIndex]
	switch class := classifyRefusal(failure.Code); {
	case class == refusalGrantEnded && failed.content.Signatures[0].PublicKey == u.client.signer.GetPublicKey():
		u.endedGrants.add(failed.content.Grant, failure)
	case class == refusalGrantEnded || class == refusalSequenceTaken:
	default:
		// The entries were valid when they were signed, so this is no verdict on their content.
		return cmp.Or(u.storeBatch(batch[:failedIndex]), error(failure))
	}
	for i := failedIndex; i < len(batch); i++ {
		batch[i].record.data = encodeUnsigned(batch[i].content.Events)
	}
	u.session = nil
	return u.storeBatch(batch)
}

// storeBatch syncs the records of batch, and then dequeues and reports those with a final result.
func (u *upload) storeBatch(batch []queuedEntry) error {
	now := time.Now().UnixMicro()
	err := u.database.Update(func(tx *bbolt.Tx) error {
		queue, records := tx.Bucket(queueBucket), tx.Bucket(entriesBucket)
		var err error
		for i := range batch {
			if batch[i].record.outcome != Unknown {
				batch[i].record.finishTime = now
				// Only a deletion makes bbolt merge the pages that the shorter record leaves mostly empty.
				err = cmp.Or(err, queue.Delete(batch[i].queueKey), records.Delete(batch[i].id))
			}
			err = cmp.Or(err, records.Put(batch[i].id, batch[i].record.encode()))
			if batch[i].record.outcome == Saved && (i+1 == len(batch) || batch[i+1].record.outcome != Saved) {
				err = cmp.Or(err, tx.Bucket(shardBucket).Put(lastReceiptKey, batch[i].record.encode()))
			}
		}
		return err
	})
	for i := 0; err == nil && u.onResult != nil && i < len(batch) && batch[i].record.outcome != Unknown; i++ {
		var result OutboxResult
		if result, err = u.convertRecord(batch[i].id, &batch[i].record); err == nil {
			result.Proof = batch[i].proof
			u.onResult(result)
		}
	}
	return u.convertError(err)
}

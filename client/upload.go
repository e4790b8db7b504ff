package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// An upload batch costs two syncs and about ten round trips.
	maxUploadEntries = 32768
	maxUploadBytes   = 24 << 20
)

// queuedEntry is an entry at the front of an outbox's queue.
type queuedEntry struct {
	queueKey, id []byte
	record       outboxRecord
	content      *entry.Entry
	proof        *verifier.ReceiptFile
	// unansweredRecord is set by markUnanswered.
	unansweredRecord *outboxRecord
	// mayBeOpen is set for a former signature whose sequence number isSequenceOpen cannot check.
	mayBeOpen bool
}

func (q *queuedEntry) isSigned() bool { return q.content.Signatures[0] != entry.Signature{} }

// upload is one call of Outbox.Upload.
//
// Invariant: the signed entries are a prefix of the queue, have consecutive sequence numbers in
// one session, and are synced before they are sent. They are resent unchanged until each has a
// receipt, or a majority shows that the first unsaved one can never be saved. Then neither can the
// rest, which continue its session, and only then are they signed again. A requeued entry can join the queue
// before or between signed ones, so a batch has either requeued entries or others, and those of only one session.
type upload struct {
	*Outbox
	client   *Client
	onResult func(OutboxResult)
	// writeShard is the shard for which entries are signed.
	writeShard entry.ShardName
	state      *writerState
	session    *session
	// nextSequence follows the last entry that was signed in session.
	nextSequence uint64
	endedGrants  endedGrants
	// damageErr describes the damaged records that this upload has taken out of the queue.
	damageErr error
	// waitErrors maps the ID of each entry that this upload has moved to the end of the queue to the reason.
	waitErrors map[string]error
	// failedSequences has the sequence number from which the shard cannot save a session's entries.
	failedSequences map[sessionKey]uint64
	// failedConditions has the former signatures whose fallback the shard has saved.
	failedConditions map[formerSequence]bool
	// isSplit reports that the country's shard has answered entry.CodeMoved.
	isSplit bool
}

// Upload appends the queued entries in order under c's key, until the queue is empty. It calls
// onResult, which may be nil, after each final result is synced; GetResult returns it later too.
//
// An entry is refused, and keeps its events, if its condition fails, if it is too large once signed, or if
// no live grant of the key allows it and MayRefuse agrees. After any other failure, such as a timeout or
// the expiry of its grant, Upload returns the error and the remaining entries stay queued. A damaged
// entry leaves the queue, and Upload returns entry.CodeCorruptData after it has appended the others.
//
// Upload begins with CheckReceipts.
func (o *Outbox) Upload(ctx context.Context, c *Client, onResult func(OutboxResult)) error {
	return (&upload{Outbox: o, client: c, onResult: onResult}).runUpload(ctx)
}

func (u *upload) runUpload(ctx context.Context) error {
	u.uploadMutex.Lock()
	defer u.uploadMutex.Unlock()
	defer u.forgetEnqueuedIDs(u.getEnqueueCount())
	u.waitErrors, u.failedSequences, u.failedConditions = map[string]error{}, map[sessionKey]uint64{}, map[formerSequence]bool{}
	u.forgetExpiredPostponements()
	err := u.uploadQueue(ctx)
	if u.damageErr != nil {
		return errors.Join(u.damageErr, err)
	}
	return err
}

func (u *upload) uploadQueue(ctx context.Context) error {
	if err := u.checkReceipts(ctx); err != nil {
		return err
	}
	for {
		batch, err := u.readBatch()
		if err != nil || len(batch) == 0 {
			return err
		}
		if batch[0].content == nil {
			if err := u.dequeueDamaged(batch[0]); err != nil {
				return err
			}
			continue
		}
		if batch, err = u.checkOrderGroups(batch); err != nil {
			return err
		}
		if err := u.followUnsplitPort(ctx, batch); err != nil {
			return err
		}
		for index := range batch {
			if batch[index].isSigned() {
				batch[index].markUnanswered()
			}
		}
		if batch, err = u.checkFormerSignatures(ctx, batch); len(batch) > 0 && !batch[0].isSigned() {
			batch, err = u.prepareBatch(ctx, batch)
		}
		if err == nil && len(batch) > 0 {
			err = u.submitBatch(ctx, batch)
		}
		if err != nil {
			return err
		}
	}
}

// readBatch returns all signed entries if there are any, and otherwise the next unsigned ones. A damaged
// entry ends the batch, or is returned alone and without content.
func (u *upload) readBatch() (batch []queuedEntry, _ error) {
	err := u.runReadTransaction(func(tx *bbolt.Tx) error {
		cursor, records, sizeBytes := getQueue(tx).Cursor(), tx.Bucket(entriesBucket), 0
		for key, id := cursor.First(); key != nil; key, id = cursor.Next() {
			if len(batch) > 0 && isRequeued(key) != isRequeued(batch[0].queueKey) {
				break
			}
			queued := queuedEntry{queueKey: bytes.Clone(key), id: bytes.Clone(id)}
			var err error
			if queued.record, err = decodeOutboxRecord(id, records.Get(id)); err != nil {
				if len(batch) == 0 {
					batch = append(batch, queued)
				}
				break
			}
			if queued.content, err = decodeQueued(queued.record.data); err != nil {
				return err
			}
			// A full disk can stop storeBatch between the entries that it signs again, which also leaves two sessions.
			if len(batch) > 0 && queued.isSigned() && (isRequeued(key) || batch[0].isSigned()) && (!batch[0].isSigned() || queued.getSessionKey() != batch[0].getSessionKey()) {
				break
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

// dequeueDamaged keeps the damaged record, so that Enqueue cannot append its events a second time.
func (u *upload) dequeueDamaged(damaged queuedEntry) error {
	u.damageErr = errors.Join(u.damageErr, entry.Errorf(entry.CodeCorruptData,
		"the queued entry with ID %x in outbox %s is damaged, and may not be in the log; compare its input with the shard", damaged.id, u.database.Path()))
	return u.convertError(u.database.Update(func(tx *bbolt.Tx) error { return getQueue(tx).Delete(damaged.queueKey) }))
}

// prepareBatch returns the next entries to submit, which may be none, with their signatures.
func (u *upload) prepareBatch(ctx context.Context, batch []queuedEntry) ([]queuedEntry, error) {
	batch, err := u.passPostponedEntries(batch)
	if err != nil || len(batch) == 0 {
		return nil, err
	}
	if batch, err = u.refuseSupersededEntries(batch); err != nil || len(batch) == 0 {
		return nil, err
	}
	return u.signBatch(ctx, batch)
}

// signBatch signs, stores and returns the leading entries that one grant allows, or refuses those
// that none allows.
func (u *upload) signBatch(ctx context.Context, batch []queuedEntry) (signed []queuedEntry, err error) {
	// A requeued entry can precede signed ones of the current session.
	if !u.session.allowsContent(batch[0].content) || isRequeued(batch[0].queueKey) {
		if u.state, err = u.fetchWriterState(ctx); err != nil {
			return nil, err
		}
		if batch, err = u.passWaitingEntries(batch); err != nil || len(batch) == 0 {
			return nil, err
		}
		grant, refusal := u.state.selectGrant(batch[0].content, 0, u.endedGrants)
		if refusal != nil && refusal.Code == entry.CodeTypeNotAllowed {
			return nil, u.refuseLeadingEntries(batch)
		} else if refusal != nil {
			return nil, refusal
		}
		u.session = newSession(u.state.shardID, grant)
		u.nextSequence, u.session.candidates = u.session.firstSequence, u.state.listCandidates(0, u.endedGrants)
	}
	var entries []outgoingEntry
	for _, queued := range batch {
		if !u.session.allowsContent(queued.content) {
			break
		}
		outgoing := outgoingEntry{Entry: u.session.addHeader(entry.Entry{Kind: entry.KindEvents, Events: cloneWithCanonicalKeys(queued.content.Events)}, u.nextSequence)}
		// Enqueue has measured the entry with the shortest header.
		if refusal := entry.AsError(outgoing.ValidateFields()); refusal != nil && len(entries) > 0 {
			break
		} else if refusal != nil {
			batch[0].record.outcome, batch[0].record.refusal = Refused, *refusal
			return nil, u.storeBatch(batch[:1])
		}
		if condition := queued.record.condition; condition != nil {
			outgoing.ifLastPosition = &condition.lastPosition
		}
		entries = append(entries, outgoing)
		u.nextSequence++
	}
	sent := signEntries(u.session.shardID, u.client.signer, entries)
	for i := range entries {
		batch[i].content, batch[i].record.data, batch[i].record.condition = &entries[i].Entry, entries[i].Encode(), sent[i].condition
		batch[i].record.isInCountry = u.writeShard != u.shard
	}
	signed = batch[:len(entries)]
	return signed, u.storeBatch(signed)
}

// submitBatch submits the signed entries and stores what it learns.
func (u *upload) submitBatch(ctx context.Context, batch []queuedEntry) error {
	shard := batch[0].record.getShard(u.shard)
	if first := batch[0].content; batch[0].unansweredRecord != nil && !first.Continues && first.Signatures[0].PublicKey == u.client.signer.GetPublicKey() {
		if isUnpinned, err := u.client.isGrantUnpinned(ctx, shard, u.getForPort(shard), first); err != nil {
			return err
		} else if isUnpinned {
			return u.handleFailure(batch, 0, newReplacedGrantResult(first.Grant))
		}
	}
	resolved := u.resolveConditions(ctx, shard, batch)
	request := submission{client: u.client, shard: shard, entries: resolved.entries, isAmbiguous: make([]bool, len(resolved.entries)), keepProofs: true}
	if u.IsUnordered {
		request.conditionDeadline = time.Now().Add(u.getConditionTimeout())
	}
	results := request.submitAll(ctx)
	for index, isAmbiguous := range request.isAmbiguous {
		if isAmbiguous {
			batch[index].markUnanswered()
		}
	}
	failedIndex := slices.IndexFunc(results, func(result Result) bool { return !result.hasUsedSequence() })
	var failureCode entry.Code
	if failedIndex >= 0 {
		failureCode = entry.GetCode(results[failedIndex].Err)
	}
	isGrantReplaced := isDeniedByGrant(failureCode) && u.client.isGrantReplaced(ctx, shard, batch[failedIndex].content)
	if failedIndex >= 0 && (endsSession(failureCode) || hasNoncanonicalKey(results[failedIndex]) || isGrantReplaced) {
		confirmed, content := u.client.confirmRefusal(ctx, shard, resolved.entries[failedIndex], true), batch[failedIndex].content
		switch code := entry.GetCode(confirmed.Err); {
		case isGrantReplaced && isDeniedByGrant(code), code == entry.CodeWrongKey && u.client.isGrantForeign(ctx, shard, content):
			confirmed = newReplacedGrantResult(content.Grant)
		case isReversedByRotation(code) && confirmed.Outcome == Refused, hasNoncanonicalKey(confirmed):
			confirmed = u.client.fenceSequence(ctx, shard, content, resolved.entries[failedIndex])
		}
		if results[failedIndex] = confirmed; confirmed.hasUsedSequence() {
			results, failedIndex = results[:failedIndex+1], -1
		}
	}
	if savedIndex := slices.IndexFunc(results, func(result Result) bool { return result.Outcome == Saved }); savedIndex >= 0 && failedIndex != 0 {
		// The shard may have been restored since the last check, and all receipts must lie on one chain.
		if err := u.checkLastReceipt(ctx, shard, &results[savedIndex]); err != nil {
			return err
		}
	}
	for i, result := range results {
		if i == failedIndex && request.refusal != nil && request.refusal.Code == entry.CodeNotReady {
			if err := u.storeBatch(batch[:i]); err != nil {
				return err
			}
			return u.postponeConditions(ctx, batch[i:], request.refusal, false)
		} else if i == failedIndex {
			return u.handleFailure(batch, i, result)
		}
		if result.Outcome == Refused {
			batch[i].record.outcome, batch[i].record.refusal = Refused, *entry.AsError(cmp.Or(resolved.failures[i], result.Err))
			continue
		}
		if err := u.setReceipt(&batch[i], result); err != nil {
			return cmp.Or(u.storeBatch(batch[:i]), err)
		}
	}
	if err := u.storeBatch(batch[:len(results)]); err != nil || resolved.err == nil {
		return err
	} else if rest := batch[len(results):]; u.IsUnordered && len(rest) > 0 && hasCondition(rest[0]) && ctx.Err() == nil {
		return u.postponeConditions(ctx, rest, resolved.err, true)
	}
	return resolved.err
}

// setReceipt gives queued the record of its saved result.
func (u *upload) setReceipt(queued *queuedEntry, result Result) error {
	if queued.proof = result.Proof; u.ReceiptDirectory != "" {
		if err := SaveReceipt(u.ReceiptDirectory, result); err != nil {
			return err
		}
	}
	queued.record = outboxRecord{
		outcome: Saved, position: result.Receipt.Position, chainHash: result.Receipt.ChainHash,
		isInCountry: queued.record.isInCountry, queueOrder: queued.record.queueOrder, isSuperseded: queued.record.isSuperseded,
	}
	return nil
}

// handleFailure stores the receipts before batch[failedIndex], and acts on that entry's failure.
func (u *upload) handleFailure(batch []queuedEntry, failedIndex int, result Result) error {
	failed, failure := &batch[failedIndex], entry.AsError(result.Err)
	class := classifyRefusal(failure.Code)
	if result.Outcome != Refused || class != refusalGrantEnded && class != refusalSequenceTaken {
		// The entries were valid when they were signed, so this is no verdict on their content.
		return cmp.Or(u.storeBatch(batch[:failedIndex]), error(failure))
	}
	if class == refusalGrantEnded && failed.content.Signatures[0].PublicKey == u.client.signer.GetPublicKey() && failed.record.getShard(u.shard) == u.writeShard {
		u.endedGrants.add(failed.content.Grant, failure)
	}
	for i := failedIndex; i < len(batch); i++ {
		batch[i].record.data = encodeUnsigned(batch[i].content.Events)
	}
	u.session, u.failedSequences[failed.getSessionKey()] = nil, failed.content.Sequence
	return u.storeBatch(batch)
}

// storeBatch syncs the records of batch, and then dequeues and reports those with a final result.
// On a full disk it uses the reserve, in as many transactions as that needs.
func (u *upload) storeBatch(batch []queuedEntry) error {
	defer u.scheduleOverwrite()
	for i := range batch {
		if u.DropsRefusedPayloads && batch[i].record.outcome == Refused {
			batch[i].record.data = encodeWithoutPayloads(batch[i].content.Events)
		}
	}
	writeBatch := func(tx *bbolt.Tx) error { return putRecords(tx, batch) }
	err := u.database.Update(writeBatch)
	if err != nil && u.releaseReserve() == nil {
		if half := len(batch) / 2; half > 0 {
			if err := u.storeBatch(batch[:half]); err != nil {
				return err
			}
			return u.storeBatch(batch[half:])
		}
		err = u.database.Update(writeBatch)
	}
	for i := 0; err == nil && u.onResult != nil && i < len(batch) && batch[i].record.outcome != Unknown; i++ {
		var result OutboxResult
		if result, err = u.convertRecord(batch[i].id, &batch[i].record); err == nil {
			if result.Proof = batch[i].proof; u.DropsRefusedPayloads && result.Outcome == Refused {
				for index := range result.Events {
					result.Events[index].Key = batch[i].content.Events[index].Key
				}
			}
			u.onResult(result)
		}
	}
	return u.convertError(err)
}

func putRecords(tx *bbolt.Tx, batch []queuedEntry) error {
	queue, records := getQueue(tx), tx.Bucket(entriesBucket)
	var err error
	for _, last := range slices.Backward(batch) {
		if last.record.outcome == Saved {
			// An entry with a former signature can get a receipt from before the last one.
			key := getLastReceiptKey(last.record.isInCountry)
			if stored, _ := decodeOutboxRecord(key, tx.Bucket(shardBucket).Get(key)); stored.position <= last.record.position {
				err = cmp.Or(tx.Bucket(shardBucket).Put(key, last.record.encodeReceipt()), putLogTime(tx, last.proof.Record.Timestamp))
			}
			break
		}
	}
	now := getFinishTime(tx)
	for i := range batch {
		id, record := batch[i].id, &batch[i].record
		if record.outcome != Unknown {
			record.finishTime, record.queueOrder = now, batch[i].getOrder()
			// The key that version 1 or 2 gave to a requeued entry has no queue order, so the new position stands in.
			if record.outcome == Saved && record.queueOrder < countryPositionOrders {
				record.queueOrder = 0
			}
			// Only a deletion makes bbolt merge the pages that the shorter record leaves mostly empty.
			err = cmp.Or(err, queue.Delete(batch[i].queueKey), records.Delete(id))
		}
		if record.outcome != Unknown || batch[i].unansweredRecord != nil {
			err = cmp.Or(err, recordKeyOrder(tx, &batch[i]))
		}
		err = cmp.Or(err, keepUnansweredSignature(tx, &batch[i]), records.Put(id, record.encodeWithinReserve(tx)))
	}
	return err
}

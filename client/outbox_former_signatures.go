package client

import (
	"bytes"
	"context"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// formerSignatureBucket maps an ID to the length-prefixed records with which it was sent without an answer, oldest first.
// They lack the keys and payloads. The answer that came later may be of another history, and a further restore
// can bring back the one that saved the entry. It is created on first use.
var formerSignatureBucket = []byte("former signatures/1")

// sessionKey identifies a session among all shards of an outbox.
type sessionKey struct {
	grant       uint64
	stream      uint8
	id          uint32
	isInCountry bool
}

func (q *queuedEntry) getSessionKey() sessionKey {
	return sessionKey{q.content.Grant, q.content.Stream, q.content.Session, q.record.isInCountry}
}

// markUnanswered makes putRecords keep the entry's signature.
func (q *queuedEntry) markUnanswered() {
	stripped, record := *q.content, q.record
	stripped.Events = cloneWithoutPayloads(stripped.Events)
	record.data = stripped.Encode()
	q.unansweredRecord = record.encode()
}

func listFormerSignatures(tx *bbolt.Tx, id []byte) (records [][]byte) {
	if bucket := tx.Bucket(formerSignatureBucket); bucket != nil {
		for reader := codec.NewReader(bucket.Get(id)); reader.HasMore() && reader.GetError() == nil; {
			records = append(records, reader.ReadBytes())
		}
	}
	return records
}

// updateFormerSignatures precedes the write of queued.record.
func updateFormerSignatures(tx *bbolt.Tx, queued *queuedEntry) error {
	bucket := tx.Bucket(formerSignatureBucket)
	// The repeat of a failed condition must be judged anew, and not get its former fallback.
	if bucket != nil && queued.record.outcome == Refused && queued.record.condition != nil {
		return bucket.Delete(queued.id)
	}
	// A full disk must not stop the upload.
	if queued.unansweredRecord == nil || queued.record.outcome == Refused || tx.Bucket(reserveBucket) == nil ||
		slices.ContainsFunc(listFormerSignatures(tx, queued.id), func(encoded []byte) bool { return bytes.Equal(encoded, queued.unansweredRecord) }) {
		return nil
	}
	bucket, err := tx.CreateBucketIfNotExists(formerSignatureBucket)
	if err != nil {
		return err
	}
	return bucket.Put(queued.id, codec.AppendBytes(bytes.Clone(bucket.Get(queued.id)), queued.unansweredRecord))
}

// keepStoredSignature precedes each replacement of a queued record that is not based on the shard's answer to it.
func keepStoredSignature(tx *bbolt.Tx, id []byte) error {
	// A damaged record proves nothing.
	record, _ := decodeOutboxRecord(id, tx.Bucket(entriesBucket).Get(id))
	content, err := decodeQueued(record.data)
	if queued := (queuedEntry{id: id, record: record, content: content}); err == nil && queued.isSigned() {
		queued.markUnanswered()
		return updateFormerSignatures(tx, &queued)
	}
	return nil
}

// findFormerSignatures returns the leading entries of batch, which is unsigned, as they were sent in one session,
// unless this upload has seen that session fail. The shard then gives each its original receipt, saves it, or refuses it.
func (u *upload) findFormerSignatures(ctx context.Context, batch []queuedEntry) (signed []queuedEntry, _ error) {
	for _, queued := range batch {
		candidates, err := u.listSignedCandidates(ctx, queued)
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(candidates, func(candidate queuedEntry) bool {
			return len(signed) == 0 || continuesSession(signed[len(signed)-1].record.data, candidate.record.data)
		})
		if index < 0 {
			break
		}
		candidates[index].markUnanswered()
		signed = append(signed, candidates[index])
	}
	return signed, nil
}

func (u *upload) hasSessionFailed(signed queuedEntry) bool {
	failedSequence, hasFailed := u.failedSequences[signed.getSessionKey()]
	return hasFailed && signed.content.Sequence >= failedSequence
}

// cutAtFormerSignature returns batch up to its first later entry that findFormerSignatures would return.
func (u *upload) cutAtFormerSignature(ctx context.Context, batch []queuedEntry) ([]queuedEntry, error) {
	for index := 1; index < len(batch); index++ {
		if candidates, err := u.listSignedCandidates(ctx, batch[index]); err != nil || len(candidates) > 0 {
			return batch[:index], err
		}
	}
	return batch, nil
}

// listSignedCandidates returns queued with each former signature that is valid for its events and its shard, newest first.
func (u *upload) listSignedCandidates(ctx context.Context, queued queuedEntry) (candidates []queuedEntry, _ error) {
	var records []outboxRecord
	if err := u.runReadTransaction(func(tx *bbolt.Tx) error {
		for _, encoded := range slices.Backward(listFormerSignatures(tx, queued.id)) {
			// A damaged record proves nothing.
			if record, err := decodeOutboxRecord(queued.id, encoded); err == nil {
				records = append(records, record)
			}
		}
		return nil
	}); err != nil {
		return nil, u.convertError(err)
	}
	for _, record := range records {
		content, err := entry.Decode(record.data)
		shard, former, current := record.getShard(u.shard), record.condition, queued.record.condition
		if err != nil || len(content.Events) != len(queued.content.Events) || shard == u.shard && u.writeShard != u.shard ||
			(former == nil) != (current == nil) || former != nil && former.lastPosition != current.lastPosition {
			continue
		}
		for index, event := range cloneWithCanonicalKeys(queued.content.Events) {
			event.Salt = content.Events[index].Salt
			content.Events[index] = event
		}
		shardID, err := u.client.GetShardID(ctx, shard)
		if err != nil {
			return nil, err
		}
		record.data = content.Encode()
		candidate := queuedEntry{queueKey: queued.queueKey, id: queued.id, record: record, content: content}
		if !u.hasSessionFailed(candidate) && verifier.Prepare(shardID, [][]byte{record.data})[0].Err == nil {
			candidates = append(candidates, candidate)
		}
	}
	return candidates, nil
}

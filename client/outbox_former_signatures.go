package client

import (
	"bytes"
	"cmp"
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

// stripSignedRecord returns what formerSignatureBucket keeps of record, which has the signed content.
func stripSignedRecord(record outboxRecord, content entry.Entry) *outboxRecord {
	content.Events = cloneWithoutPayloads(content.Events)
	return &outboxRecord{outcome: Unknown, data: content.Encode(), condition: record.condition, isInCountry: record.isInCountry}
}

// markUnanswered makes putRecords keep the entry's signature.
func (q *queuedEntry) markUnanswered() { q.unansweredRecord = stripSignedRecord(q.record, *q.content) }

func listFormerSignatures(tx *bbolt.Tx, id []byte) (records [][]byte) {
	if bucket := tx.Bucket(formerSignatureBucket); bucket != nil {
		for reader := codec.NewReader(bucket.Get(id)); reader.HasMore() && reader.GetError() == nil; {
			records = append(records, reader.ReadBytes())
		}
	}
	return records
}

func addFormerSignature(tx *bbolt.Tx, id []byte, stripped *outboxRecord) error {
	encoded := stripped.encode()
	bucket, err := tx.CreateBucketIfNotExists(formerSignatureBucket)
	if err != nil || slices.ContainsFunc(listFormerSignatures(tx, id), func(other []byte) bool { return bytes.Equal(other, encoded) }) {
		return err
	}
	return bucket.Put(id, codec.AppendBytes(bytes.Clone(bucket.Get(id)), encoded))
}

// keepUnansweredSignature precedes the write of queued.record. A saved record has the signature in place of
// its events until markLost, so that it needs no further space.
func keepUnansweredSignature(tx *bbolt.Tx, queued *queuedEntry) error {
	unanswered, record := queued.unansweredRecord, &queued.record
	// The reserve lacks room for both a refusal and a signature. A history that has this entry fails its condition, so it is not doubled.
	if unanswered == nil || record.outcome == Refused && record.condition != nil && tx.Bucket(reserveBucket) == nil {
		return nil
	} else if record.outcome == Saved && record.isInCountry == unanswered.isInCountry {
		record.data, record.condition = unanswered.data, unanswered.condition
		return nil
	}
	return addFormerSignature(tx, queued.id, unanswered)
}

// keepStoredSignature precedes each replacement of a queued or saved record that is not based on the shard's answer to it.
func keepStoredSignature(tx *bbolt.Tx, id []byte) error {
	// A damaged record proves nothing.
	record, _ := decodeOutboxRecord(id, tx.Bucket(entriesBucket).Get(id))
	if content, err := decodeQueued(record.data); err == nil && content.Signatures[0] != (entry.Signature{}) {
		return addFormerSignature(tx, id, stripSignedRecord(record, *content))
	}
	return nil
}

// signerKey identifies the writerState of a former signature.
type signerKey struct {
	shard     entry.ShardName
	publicKey entry.PublicKey
}

// checkFormerSignatures returns the leading entries of batch that the shard does not have under a former signature. If it may
// have the first one, the call asks for that receipt and those that continue its session, stores them and returns no entry.
func (u *upload) checkFormerSignatures(ctx context.Context, batch []queuedEntry) ([]queuedEntry, error) {
	var probes []queuedEntry
	states := map[signerKey]*writerState{}
	for index, queued := range batch {
		candidates, err := u.listSignedCandidates(ctx, queued, states)
		if err != nil {
			return nil, err
		}
		if index > 0 && len(probes) == 0 && len(candidates) > 0 {
			return batch[:index], nil
		}
		found := slices.IndexFunc(candidates, func(candidate queuedEntry) bool {
			return index == 0 || continuesSession(probes[index-1].record.data, candidate.record.data)
		})
		if found >= 0 {
			probe := candidates[found]
			probes = append(probes, probe)
			// The shard may append this probe's fallback, and then those of its successors.
			if probe.record.condition != nil && probe.mayBeOpen {
				break
			}
		} else if len(probes) > 0 {
			break
		}
	}
	if len(probes) == 0 {
		return batch, nil
	}
	return nil, u.submitProbes(ctx, batch, probes)
}

// submitProbes gives the leading entries of batch the receipts of probes, which are results of listSignedCandidates for them.
func (u *upload) submitProbes(ctx context.Context, batch, probes []queuedEntry) error {
	shard := probes[0].record.getShard(u.shard)
	request := submission{client: u.client, shard: shard, isAmbiguous: make([]bool, len(probes)), keepProofs: true}
	for _, probe := range probes {
		condition := probe.record.condition
		if condition != nil {
			condition.lastPosition = impossiblePosition
		} else if probe.mayBeOpen {
			// A condition is not signed, and a saved entry gets its receipt regardless of it.
			condition = &signedCondition{lastPosition: impossiblePosition, omitsFallback: true}
		}
		request.entries = append(request.entries, signedEntry{probe.record.data, condition, u.getForPort(shard)})
	}
	results := request.submitAll(ctx)
	if results[0].Outcome != Saved && !results[0].hasUsedSequence() && request.refusal != nil {
		results = []Result{u.client.confirmRefusal(ctx, shard, request.entries[0], true)}
	}
	if first, code := results[0], entry.GetCode(results[0].Err); first.Outcome != Saved {
		switch {
		case first.hasUsedSequence(): // The entries after a saved fallback can be saved.
			u.failedConditions[formerSequence{probes[0].getSessionKey(), probes[0].content.Sequence}] = true
		case request.refusal != nil && first.Outcome == Refused && (endsSession(code) || isDeniedByGrant(code) || code == entry.CodeKeyRevoked || code == entry.CodeUnsafeChange && probes[0].mayBeOpen):
			u.failedSequences[probes[0].getSessionKey()] = probes[0].content.Sequence
		default:
			return first.Err
		}
		return nil
	}
	if err := u.checkLastReceipt(ctx, shard, nil); err != nil {
		return err
	}
	count := 0
	for ; count < len(results) && results[count].Outcome == Saved; count++ {
		batch[count].record.isInCountry = probes[count].record.isInCountry
		if err := u.setReceipt(&batch[count], results[count]); err != nil {
			return cmp.Or(u.storeBatch(batch[:count]), err)
		}
	}
	return u.storeBatch(batch[:count])
}

// formerSequence identifies a former signature.
type formerSequence struct {
	session  sessionKey
	sequence uint64
}

// isSequenceOpen reports whether the shard could append signed. It then has no entry with that sequence number.
// isKnown is false for another key's signature if the Client's key lacks the read permission.
func (u *upload) isSequenceOpen(ctx context.Context, shard entry.ShardName, signed *entry.Entry, states map[signerKey]*writerState) (isOpen, isKnown bool, err error) {
	key := signerKey{shard, signed.Signatures[0].PublicKey}
	if _, isQueried := states[key]; !isQueried {
		states[key], err = u.client.queryWriterState(ctx, shard, stateQuery{publicKey: key.publicKey, includeUnaccepted: true, ignoreAcceptance: true})
		if err != nil && (entry.GetCode(err) != entry.CodePermissionDenied || key.publicKey == u.client.signer.GetPublicKey()) {
			return false, false, err
		}
	}
	if states[key] == nil {
		return false, false, nil
	}
	return slices.ContainsFunc(append(states[key].listDelegatedGrants(), states[key].getRootGrant()), func(grant HeldGrant) bool {
		next := session{grant: grant}
		next.setStream(signed.Stream)
		return grant.Position == signed.Grant && next.firstSequence <= signed.Sequence
	}), true, nil
}

func (u *upload) hasSessionFailed(signed queuedEntry) bool {
	failedSequence, hasFailed := u.failedSequences[signed.getSessionKey()]
	return hasFailed && signed.content.Sequence >= failedSequence || u.failedConditions[formerSequence{signed.getSessionKey(), signed.content.Sequence}]
}

// listSignedCandidates returns queued with each former signature under which the shard may have it. submitProbes appends the events of none.
func (u *upload) listSignedCandidates(ctx context.Context, queued queuedEntry, states map[signerKey]*writerState) (candidates []queuedEntry, _ error) {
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
		candidate := queuedEntry{record: record, content: content}
		if u.hasSessionFailed(candidate) || queued.isSigned() && queued.content.Signatures[0] == content.Signatures[0] {
			continue
		}
		isOpen, isKnown, err := u.isSequenceOpen(ctx, shard, content, states)
		if err != nil {
			return nil, err
		} else if isOpen {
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
		if candidate.record.data = content.Encode(); verifier.Prepare(shardID, [][]byte{candidate.record.data})[0].Err != nil {
			continue
		}
		candidate.mayBeOpen = !isKnown
		candidates = append(candidates, candidate)
	}
	return candidates, nil
}

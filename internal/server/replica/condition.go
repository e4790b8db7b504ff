package replica

import (
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// conditionMarker starts the element of a proposal that holds the condition of the next element. No
// entry starts with it, and admission lets no malformed entry into a proposal.
const conditionMarker = 0xC0

// Condition lets an entry be saved only if the latest event with the key of its first event, in any
// spelling, is at LastPosition. journal/decisions/conditional-appends.md has the design.
//
// On a tombstone it is an entry.ErasureCondition: LastPosition is its Position, SpellingHashes are its
// WatchedKeyHashes, and ObservedPosition is at least LastPosition, so that only a later event fails it.
type Condition struct {
	LastPosition uint64
	// FallbackSignature is empty, or signs the result of [entry.Entry.DeriveFallback].
	FallbackSignature []byte
	// The submitting replica found the key's latest event at ObservedPosition when it had applied
	// ObservedSize records. The Applier therefore needs only the later ones.
	ObservedPosition, ObservedSize uint64
	// SpellingHashes is the result of HashOtherSpellings. It is part of the proposal, so that no
	// verdict depends on the spellings that a replica's version knows.
	SpellingHashes []entry.KeyHash
	// CountsTombstones makes entry.AnyTombstone count. Only the submitting replica sets it, once every replica can decode it.
	CountsTombstones bool
	// IsErasure marks the condition of a tombstone. It is not encoded, since the entry shows it.
	IsErasure bool
}

// HashOtherSpellings returns the key hashes of the result of spelling.ListConditionKeys, without that of key.
func HashOtherSpellings(shardID entry.Hash, key []byte, hadLevel1 bool) (keyHashes []entry.KeyHash) {
	for _, other := range spelling.ListConditionKeys(shardID, string(key), hadLevel1)[1:] {
		keyHashes = append(keyHashes, entry.HashKey(shardID, []byte(other)))
	}
	return keyHashes
}

// ListKeyHashes returns the key hashes whose events decide the condition of conditional.
func (c *Condition) ListKeyHashes(conditional *entry.Entry) (keyHashes []entry.KeyHash) {
	if conditional.Tombstone == nil {
		return append([]entry.KeyHash{conditional.Events[0].KeyHash}, c.SpellingHashes...)
	}
	for _, target := range conditional.Tombstone.Targets {
		if target.Position == 0 {
			keyHashes = append(keyHashes, target.KeyHash)
		}
	}
	keyHashes = slices.DeleteFunc(append(keyHashes, c.SpellingHashes...), func(keyHash entry.KeyHash) bool { return keyHash == entry.AnyTombstone })
	if c.CountsTombstones {
		keyHashes = append(keyHashes, entry.AnyTombstone)
	}
	return keyHashes
}

func (c *Condition) encode() []byte {
	buffer := codec.AppendBytes(appendNumbers([]byte{conditionMarker}, c.LastPosition, c.ObservedPosition, c.ObservedSize), c.FallbackSignature)
	for _, keyHash := range c.SpellingHashes {
		buffer = append(buffer, keyHash[:]...)
	}
	if c.CountsTombstones {
		buffer = codec.AppendBool(buffer, true)
	}
	return buffer
}

// decodeCondition returns false unless element is the result of encode.
func decodeCondition(element *verifier.Prepared) (_ Condition, isCondition bool) {
	if !hasMarker(element, conditionMarker) {
		return Condition{}, false
	}
	reader := codec.NewReader(element.Data[1:])
	c := Condition{LastPosition: reader.ReadUvarint(), ObservedPosition: reader.ReadUvarint(), ObservedSize: reader.ReadUvarint(), FallbackSignature: reader.ReadBytes()}
	for reader.HasMore() && reader.GetError() == nil {
		if isLastByte := 1+reader.GetOffset() == len(element.Data)-1; isLastByte {
			c.CountsTombstones = reader.ReadBool()
			break
		}
		var keyHash entry.KeyHash
		reader.ReadInto(keyHash[:])
		c.SpellingHashes = append(c.SpellingHashes, keyHash)
	}
	return c, reader.Finish() == nil
}

func acceptsCondition(e *entry.Entry) bool { return len(e.Events) > 0 || e.Tombstone != nil }

func (s Submission) isConditional() bool { return s.Condition != nil }

// encodeFallback returns the fallback of conditional, which does not decode without a FallbackSignature.
func (c *Condition) encodeFallback(conditional *entry.Entry) []byte {
	fallback := conditional.DeriveFallback()
	if len(c.FallbackSignature) == len(entry.Signature{}.Value) {
		fallback.Signatures = []entry.Signature{{PublicKey: conditional.Signatures[0].PublicKey, Value: [64]byte(c.FallbackSignature)}}
	}
	return fallback.Encode()
}

func (c *Condition) newFailure(actualPosition uint64) *entry.Error {
	describe := func(position uint64) string {
		if position == 0 {
			return "no event"
		}
		return fmt.Sprintf("its latest event at position %d", position)
	}
	err := entry.Errorf(entry.CodeConditionFailed, "the key has %s, expected %s; read the key again", describe(actualPosition), describe(c.LastPosition))
	err.LastPosition = actualPosition
	return err
}

// LastEventFinder returns, for each of keyHashes, the highest position in [from, to] of an event with
// that key, erased or not, or 0. For entry.AnyTombstone it is that of a tombstone.
type LastEventFinder func(keyHashes []entry.KeyHash, from, to uint64) ([]uint64, error)

// FindConfirmedEvents is history.FindLastEvents for key hashes that a client has chosen, as those of a tombstone's condition.
// It returns 0 for a result of spelling.HashLink, which no event has, and whose postings from an earlier release differ between replicas.
func FindConfirmedEvents(history History, shardID entry.Hash, keyHashes []entry.KeyHash, from, to uint64) ([]uint64, error) {
	positions, err := history.FindLastEvents(keyHashes, from, to)
	if err != nil {
		return nil, err
	}
	isRead, hasEvent := map[uint64]bool{0: true}, map[entry.KeyHash]bool{}
	for i, position := range positions {
		if !isRead[position] {
			record, _, err := history.GetRecord(position)
			if err != nil {
				return nil, err
			}
			saved, err := entry.Decode(record.Data)
			if err != nil {
				return nil, err
			}
			for _, event := range saved.Events {
				event.DeriveHashes(shardID)
				hasEvent[event.KeyHash] = true
			}
			hasEvent[entry.AnyTombstone] = hasEvent[entry.AnyTombstone] || saved.Kind == entry.KindTombstone
			isRead[position] = true
		}
		if !hasEvent[keyHashes[i]] {
			positions[i] = 0
		}
	}
	return positions, nil
}

// HasTombstone reports whether the LastEventFinder for b must use FindConfirmedEvents.
func (b *Batch) HasTombstone() bool {
	if b.proposal == nil {
		return b.replay != nil && slices.ContainsFunc(b.replay.batches, func(deferred Batch) bool { return deferred.HasTombstone() })
	}
	b.proposal.Prepare()
	return slices.ContainsFunc(b.proposal.prepared, func(prepared *verifier.Prepared) bool { return prepared.Entry.Tombstone != nil })
}

// batchCondition is the condition of one entry of a proposal.
type batchCondition struct {
	Condition
	// index is that of the entry in the proposal.
	index int
	// keyHashes is the result of ListKeyHashes.
	keyHashes []entry.KeyHash
	// fallback is set if the condition may fail.
	fallback *verifier.Prepared
}

// batchConditions is what the Applier needs to evaluate the conditions of one proposal.
type batchConditions struct {
	// remaining has those that are not evaluated yet, in order.
	remaining []batchCondition
	// lastEvents has each spelling of each condition's key. Its value is 0 or the key's latest event, and is not 0
	// if that follows the ObservedSize of any condition.
	lastEvents map[entry.KeyHash]uint64
}

// ResolveConditions must succeed before batch is applied, and after the preceding batch is. It
// calls find, only if batch has conditions, for a range of applied positions that is normally short.
// It changes nothing but batch.
func (a *Applier) ResolveConditions(batch *Batch, find LastEventFinder) error {
	if batch.replay != nil {
		return a.replayDeferred(batch.replay, find)
	}
	if batch.proposal == nil {
		return nil
	}
	batch.proposal.Prepare()
	prepared, observedSize := batch.proposal.prepared, a.point.Position
	var conditions []batchCondition
	var keyHashes []entry.KeyHash
	for i := 1; i < len(prepared); i++ {
		if condition, isCondition := decodeCondition(prepared[i-1]); isCondition && acceptsCondition(&prepared[i].Entry) {
			condition.IsErasure = prepared[i].Entry.Tombstone != nil
			added := batchCondition{Condition: condition, index: i, keyHashes: condition.ListKeyHashes(&prepared[i].Entry)}
			conditions, keyHashes = append(conditions, added), append(keyHashes, added.keyHashes...)
			observedSize = min(observedSize, condition.ObservedSize)
		}
	}
	if len(conditions) == 0 {
		batch.conditions = &noConditions
		return nil
	}
	positions := make([]uint64, len(keyHashes))
	if observedSize < a.point.Position {
		var err error
		if positions, err = find(keyHashes, observedSize+1, a.point.Position); err != nil {
			return err
		}
	}
	batch.conditions = &batchConditions{remaining: conditions, lastEvents: make(map[entry.KeyHash]uint64, len(keyHashes))}
	for i, keyHash := range keyHashes {
		batch.conditions.lastEvents[keyHash] = positions[i]
	}
	batch.conditions.prepareFallbacks(batch.proposal)
	return nil
}

// noConditions is never modified.
var noConditions batchConditions

// prepareFallbacks checks, in one batch, the fallback of each condition that fails already or whose
// key an earlier entry of proposal has.
func (b *batchConditions) prepareFallbacks(proposal *Proposal) {
	var atRisk []*batchCondition
	var encodings [][]byte
	isWritten, nextIndex := make(map[entry.KeyHash]bool, len(b.lastEvents)), 0
	for i := range b.remaining {
		condition := &b.remaining[i]
		for ; nextIndex < condition.index; nextIndex++ {
			b.visitKeys(&proposal.prepared[nextIndex].Entry, func(keyHash entry.KeyHash) { isWritten[keyHash] = true })
		}
		hasWrittenKey := slices.ContainsFunc(condition.keyHashes, func(keyHash entry.KeyHash) bool { return isWritten[keyHash] })
		if condition.IsErasure || hasWrittenKey || b.getActualPosition(condition) != condition.LastPosition {
			atRisk, encodings = append(atRisk, condition), append(encodings, condition.encodeFallback(&proposal.prepared[condition.index].Entry))
		}
	}
	for i, fallback := range prepareEncodings(proposal.shardID, encodings) {
		atRisk[i].fallback = fallback
	}
}

// visitKeys calls visit with each key of e that a condition has.
func (b *batchConditions) visitKeys(e *entry.Entry, visit func(entry.KeyHash)) {
	if b.lastEvents == nil {
		return
	}
	for keyHash := range e.VisitConditionHashes {
		if _, hasCondition := b.lastEvents[keyHash]; hasCondition {
			visit(keyHash)
		}
	}
}

func (b *batchConditions) getActualPosition(condition *batchCondition) uint64 {
	position := condition.ObservedPosition
	for _, keyHash := range condition.keyHashes {
		position = max(position, b.lastEvents[keyHash])
	}
	return position
}

// takeCondition returns the condition of the entry at index, or nil. Indexes must be consecutive.
func (b *batchConditions) takeCondition(index int) (condition *batchCondition) {
	if len(b.remaining) > 0 && b.remaining[0].index == index {
		condition, b.remaining = &b.remaining[0], b.remaining[1:]
	}
	return condition
}

// evaluate returns why the entry with condition cannot follow position, or nil.
func (b *batchConditions) evaluate(condition *batchCondition, position uint64) *entry.Error {
	if condition.ObservedSize > position {
		return entry.Errorf(entry.CodeNotReady, "the condition was looked up at position %d, after the log's end at %d; send the same entry again", condition.ObservedSize, position)
	}
	if condition.IsErasure && condition.LastPosition > position {
		return entry.Errorf(entry.CodeConditionFailed, "the erasure was checked at position %d, after the log's end at %d; plan it again", condition.LastPosition, position)
	}
	actualPosition := b.getActualPosition(condition)
	if actualPosition == condition.LastPosition {
		return nil
	}
	failure := condition.newFailure(actualPosition)
	if condition.CountsTombstones {
		failure.Message = fmt.Sprintf("position %d has another tombstone, or an event of a key of this one or of its container, after the check for holds at %d", actualPosition, condition.LastPosition)
	} else if condition.IsErasure {
		failure.Message = fmt.Sprintf("a key of the tombstone, or its container, has an event at position %d, after the check for holds at %d", actualPosition, condition.LastPosition)
	}
	return failure
}

// recordEvents notes that e was saved at position.
func (b *batchConditions) recordEvents(e *entry.Entry, position uint64) {
	b.visitKeys(e, func(keyHash entry.KeyHash) { b.lastEvents[keyHash] = position })
}

// findConditionFailure returns why condition, which may be nil, failed, if the entry saved at position
// is the fallback of submitted. That is final even if this replica finds that condition holds: the fallback
// continues the session, and after CodeSequenceConflict a client would sign its saved successors again.
func findConditionFailure(history History, shardID entry.Hash, condition *Condition, submitted, saved *entry.Entry, position uint64) (*entry.Error, error) {
	fallback := submitted.DeriveFallback()
	if condition == nil || saved.ComputeDigest(shardID) != fallback.ComputeDigest(shardID) {
		return nil, nil
	}
	if len(submitted.Events) == 0 {
		return entry.Errorf(entry.CodeConditionFailed, "the condition failed in an earlier attempt, whose fallback is at position %d", position), nil
	}
	event := &submitted.Events[0]
	positions, err := history.FindLastEvents(append(HashOtherSpellings(shardID, event.Key, true), event.KeyHash), entry.GenesisPosition, position)
	if err != nil {
		return nil, err
	}
	failure := condition.newFailure(slices.Max(positions))
	if failure.LastPosition == condition.LastPosition {
		failure.Message = fmt.Sprintf("the condition failed in an earlier attempt, whose fallback is at position %d; read the key again", position)
	}
	return failure, nil
}

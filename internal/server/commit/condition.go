package commit

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// requestEntries is the entries of one request.
type requestEntries struct {
	encodings [][]byte
	// conditions is nil, or parallel to encodings.
	conditions []*replica.Condition
	forPort    entry.ShardName
	// trace is nil unless the request asks for stages.
	trace *requestTrace
}

// newRequestEntries takes the two lists and the for_port of an api.AppendRequest.
func newRequestEntries(encodings [][]byte, conditional []*api.ConditionalEntry, forPort entry.ShardName) (requestEntries, error) {
	switch {
	case forPort != "" && !forPort.IsPort():
		return requestEntries{}, entry.Errorf(entry.CodeInvalidArgument, "for_port is %.80q, expected the canonical name of a port, such as nl/ams", forPort)
	case len(encodings)+len(conditional) > MaxRequestEntries:
		return requestEntries{}, newRequestTooLongError()
	case len(conditional) == 0:
		return requestEntries{encodings: encodings, forPort: forPort}, nil
	case len(encodings) > 0:
		return requestEntries{}, entry.Errorf(entry.CodeInvalidArgument, "an append request has both entries and conditional_entries; put all into conditional_entries")
	}
	entries := requestEntries{encodings: make([][]byte, len(conditional)), conditions: make([]*replica.Condition, len(conditional)), forPort: forPort}
	for i, message := range conditional {
		condition, err := decodeCondition(message)
		if err != nil {
			return requestEntries{}, entry.Errorf(entry.CodeInvalidArgument, "entry %d: %v", i, err)
		}
		entries.encodings[i], entries.conditions[i] = message.GetEntry(), condition
	}
	return entries, nil
}

const keyHashBytes = len(entry.KeyHash{})

// decodeCondition returns nil for an unconditional entry.
func decodeCondition(message *api.ConditionalEntry) (*replica.Condition, error) {
	signature, watched, isErasure := message.GetFallbackSignature(), message.GetWatchedKeyHashes(), message.GetIfUnchangedSince() != 0
	isConditional := isErasure || message.IfLastPosition != nil
	switch {
	case isErasure && message.IfLastPosition != nil:
		return nil, errors.New("if_last_position and if_unchanged_since are both set, expected at most one")
	case len(signature) > 0 && (len(signature) != len(entry.Signature{}.Value) || !isConditional):
		return nil, fmt.Errorf("fallback_signature has %d bytes, expected none, or 64 together with if_last_position or if_unchanged_since", len(signature))
	case len(watched) > 0 && (len(watched)%keyHashBytes != 0 || len(watched) > entry.MaxWatchedKeys*keyHashBytes || !isErasure):
		return nil, fmt.Errorf("watched_key_hashes has %d bytes, expected none, or up to %d hashes of %d bytes together with if_unchanged_since", len(watched), entry.MaxWatchedKeys, keyHashBytes)
	case !isConditional:
		return nil, nil
	}
	condition := &replica.Condition{LastPosition: max(message.GetIfLastPosition(), message.GetIfUnchangedSince()), FallbackSignature: signature, IsErasure: isErasure}
	for keyHash := range slices.Chunk(watched, keyHashBytes) {
		condition.SpellingHashes = append(condition.SpellingHashes, entry.KeyHash(keyHash))
	}
	return condition, nil
}

// checkCondition refuses a condition that does not apply to e. condition may be nil.
func checkCondition(condition *replica.Condition, e *entry.Entry) *entry.Error {
	switch {
	case condition == nil:
	case !condition.IsErasure && len(e.Events) == 0:
		return entry.Errorf(entry.CodeInvalidArgument, "if_last_position applies to the key of the entry's first event, and the entry has no event")
	case condition.IsErasure && e.Tombstone == nil:
		return entry.Errorf(entry.CodeInvalidArgument, "if_unchanged_since applies to a tombstone, and the entry has kind %s", e.Kind)
	}
	return nil
}

// observeErasureConditions is observeConditions for tombstones. It needs no history before their checks.
func (q *Queue) observeErasureConditions(attempts []*attempt) []*attempt {
	return slices.DeleteFunc(attempts, func(pending *attempt) bool {
		condition := pending.condition
		if condition == nil || !condition.IsErasure {
			return false
		}
		condition.CountsTombstones = slices.Contains(condition.SpellingHashes, entry.AnyTombstone)
		positions, size, err := q.shard.FindLastEvents(condition.ListKeyHashes(&pending.result.Prepared.Entry), min(condition.LastPosition, math.MaxUint64-1)+1)
		if err != nil {
			refuseAll([]*attempt{pending}, q.newLookupError(err))
			return true
		}
		condition.ObservedPosition, condition.ObservedSize = slices.Max(append(positions, condition.LastPosition)), size
		return false
	})
}

// ErrLookupPending means that Target.FindLastEvents has requested a part of the index from the object store.
var ErrLookupPending = errors.New("the index of the key's old events is being fetched")

// lookupRetryDelay is the retry hint of an entry that is refused with ErrLookupPending.
const lookupRetryDelay = 50 * time.Millisecond

func (q *Queue) newLookupError(cause error) *entry.Error {
	if errors.Is(cause, ErrLookupPending) {
		err := entry.Errorf(entry.CodeOverloaded, "shard %s cannot check the condition yet: %v; retry after %s", q.name, cause, lookupRetryDelay)
		err.RetryAfter = lookupRetryDelay
		return err
	}
	return entry.Errorf(entry.CodeNotReady, "this replica of shard %s cannot look up the key's latest event: %v; use another replica", q.name, cause)
}

func (a *attempt) hasAppendCondition() bool { return a.condition != nil && !a.condition.IsErasure }

// observeConditions looks up the key of each conditional attempt, so that no replica has to search the
// whole history when it applies the entry. It finishes the attempts for which it cannot, and returns the others.
func (q *Queue) observeConditions(attempts []*attempt) []*attempt {
	var conditional []*attempt
	var keyHashes []entry.KeyHash
	// The hashes of conditional[i] are keyHashes[offsets[i]:offsets[i+1]].
	offsets := []int{0}
	for _, pending := range attempts {
		if pending.hasAppendCondition() {
			event := &pending.result.Prepared.Entry.Events[0]
			pending.condition.SpellingHashes = replica.HashOtherSpellings(q.shardID, event.Key, q.shard.MayHaveUnlistedSpellings())
			keyHashes = append(keyHashes, pending.condition.ListKeyHashes(&pending.result.Prepared.Entry)...)
			conditional, offsets = append(conditional, pending), append(offsets, len(keyHashes))
		}
	}
	if len(conditional) == 0 {
		return attempts
	}
	positions, size, err := q.shard.FindLastEvents(keyHashes, entry.GenesisPosition)
	if err != nil && len(conditional) > 1 {
		// The failure may concern only the keys whose index is in the object store.
		return slices.DeleteFunc(attempts, func(pending *attempt) bool { return len(q.observeConditions([]*attempt{pending})) == 0 })
	}
	if err != nil {
		attempts = slices.DeleteFunc(attempts, (*attempt).hasAppendCondition)
		refuseAll(conditional, q.newLookupError(err))
		return attempts
	}
	for i, pending := range conditional {
		pending.condition.ObservedPosition, pending.condition.ObservedSize = slices.Max(positions[offsets[i]:offsets[i+1]]), size
	}
	return attempts
}

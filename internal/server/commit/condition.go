package commit

import (
	"slices"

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
	entries := requestEntries{make([][]byte, len(conditional)), make([]*replica.Condition, len(conditional)), forPort}
	for i, message := range conditional {
		signature := message.GetFallbackSignature()
		if len(signature) > 0 && (len(signature) != len(entry.Signature{}.Value) || message.IfLastPosition == nil) {
			return requestEntries{}, entry.Errorf(entry.CodeInvalidArgument,
				"fallback_signature of entry %d has %d bytes, expected none, or 64 together with if_last_position", i, len(signature))
		}
		if entries.encodings[i] = message.GetEntry(); message.IfLastPosition != nil {
			entries.conditions[i] = &replica.Condition{LastPosition: message.GetIfLastPosition(), FallbackSignature: signature}
		}
	}
	return entries, nil
}

var errConditionWithoutEvents = entry.Errorf(entry.CodeInvalidArgument, "if_last_position applies to the key of the entry's first event, and the entry has no event")

// observeConditions looks up the key of each conditional attempt, so that no replica has to search the
// whole history when it applies the entry. It finishes the attempts for which it cannot, and returns the others.
func (q *Queue) observeConditions(attempts []*attempt) []*attempt {
	var conditional []*attempt
	var keyHashes []entry.KeyHash
	// The hashes of conditional[i] are keyHashes[offsets[i]:offsets[i+1]].
	offsets := []int{0}
	for _, pending := range attempts {
		if pending.condition != nil {
			event := &pending.result.Prepared.Entry.Events[0]
			pending.condition.SpellingHashes = replica.HashOtherSpellings(q.shardID, event.Key)
			keyHashes = append(keyHashes, replica.ListLookupHashes(q.shardID, event, pending.condition.SpellingHashes)...)
			conditional, offsets = append(conditional, pending), append(offsets, len(keyHashes))
		}
	}
	if len(conditional) == 0 {
		return attempts
	}
	positions, size, err := q.shard.FindLastEvents(keyHashes)
	if err != nil {
		attempts = slices.DeleteFunc(attempts, func(pending *attempt) bool { return pending.condition != nil })
		refuseAll(conditional, entry.Errorf(entry.CodeNotReady, "this replica of shard %s cannot look up the key's latest event: %v; use another replica", q.name, err))
		return attempts
	}
	for i, pending := range conditional {
		pending.condition.ObservedPosition, pending.condition.ObservedSize = slices.Max(positions[offsets[i]:offsets[i+1]]), size
	}
	return attempts
}

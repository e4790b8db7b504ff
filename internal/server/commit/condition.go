package commit

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// requestEntries is the entries of one request.
type requestEntries struct {
	encodings [][]byte
	// conditions is nil, or parallel to encodings.
	conditions []*requestCondition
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
	entries := requestEntries{encodings: make([][]byte, len(conditional)), conditions: make([]*requestCondition, len(conditional)), forPort: forPort}
	for i, message := range conditional {
		condition, err := decodeCondition(message)
		if err != nil {
			return requestEntries{}, entry.Errorf(entry.CodeInvalidArgument, "entry %d: %v", i, err)
		}
		entries.encodings[i], entries.conditions[i] = message.GetEntry(), condition
	}
	return entries, nil
}

// requestCondition is the condition of an attempt. Its lookup completes the embedded Condition.
type requestCondition struct {
	replica.Condition
	requestedPosition uint64
	// isSum is that of the request. The predecessor's part of the sum is countryPosition, once hasCountryPosition is set.
	isSum, hasCountryPosition bool
	countryPosition           uint64
	// key is that of the entry's first event, and keyHashes the result of ListKeyHashes.
	key       []byte
	keyHashes []entry.KeyHash
	// lookupErr is why the entry must not be proposed, or nil.
	lookupErr *entry.Error
	// hasLookupEnded belongs to writer.heldMutex.
	hasLookupEnded bool
}

// setCountryPosition makes the condition one on the port alone. Shards have no common order. But a key's last
// position never falls in either, so an earlier read has the present sum only if it has both present positions.
func (c *requestCondition) setCountryPosition(position uint64) {
	c.countryPosition, c.hasCountryPosition, c.LastPosition = position, true, c.requestedPosition-position
	if position > c.requestedPosition {
		c.LastPosition = math.MaxUint64 // No event has that position.
	}
}

// addCountryPosition converts a failure of the condition on the port alone into one of the sum. c may be nil.
func (c *requestCondition) addCountryPosition(failure *entry.Error) *entry.Error {
	if c == nil || c.countryPosition == 0 || failure.Code != entry.CodeConditionFailed {
		return failure
	}
	converted := entry.Errorf(entry.CodeConditionFailed, "the key's last position is %d in the country's shard and %d in the port; if_last_position is %d, expected their sum",
		c.countryPosition, failure.LastPosition, c.requestedPosition)
	if converted.LastPosition = c.countryPosition + failure.LastPosition; converted.LastPosition == c.requestedPosition {
		converted.Message = "the condition failed in an earlier attempt; read the key again"
	}
	return converted
}

// getProposed returns the condition for the proposal. c may be nil, and the result is then nil too.
func (c *requestCondition) getProposed() *replica.Condition {
	if c == nil {
		return nil
	}
	return &c.Condition
}

const keyHashBytes = len(entry.KeyHash{})

// decodeCondition returns nil for an unconditional entry.
func decodeCondition(message *api.ConditionalEntry) (*requestCondition, error) {
	signature, watched, isErasure := message.GetFallbackSignature(), message.GetWatchedKeyHashes(), message.GetIfUnchangedSince() != 0
	isConditional := isErasure || message.IfLastPosition != nil
	switch {
	case isErasure && message.IfLastPosition != nil:
		return nil, errors.New("if_last_position and if_unchanged_since are both set, expected at most one")
	case len(signature) > 0 && (len(signature) != len(entry.Signature{}.Value) || !isConditional):
		return nil, fmt.Errorf("fallback_signature has %d bytes, expected none, or 64 together with if_last_position or if_unchanged_since", len(signature))
	case len(watched) > 0 && (len(watched)%keyHashBytes != 0 || len(watched) > entry.MaxWatchedKeys*keyHashBytes || !isErasure):
		return nil, fmt.Errorf("watched_key_hashes has %d bytes, expected none, or up to %d hashes of %d bytes together with if_unchanged_since", len(watched), entry.MaxWatchedKeys, keyHashBytes)
	case message.GetIsSum() && message.IfLastPosition == nil:
		return nil, errors.New("is_sum is set without if_last_position")
	case !isConditional:
		return nil, nil
	}
	condition := &requestCondition{isSum: message.GetIsSum(), requestedPosition: max(message.GetIfLastPosition(), message.GetIfUnchangedSince())}
	condition.Condition = replica.Condition{LastPosition: condition.requestedPosition, FallbackSignature: signature, IsErasure: isErasure}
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

func (a *attempt) hasAppendCondition() bool { return a.condition != nil && !a.condition.IsErasure }

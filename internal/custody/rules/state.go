package rules

import (
	"encoding/binary"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/storedpayload"
)

// State is a decoded row. Its slices alias the encoding. Most events change neither holds nor
// facts, so those stay encoded.
type State struct {
	// phase and holds depend only on permanent fields.
	phase phase
	Holds []byte
	// MayBeParent reports an event that names the key as a parent, or an erased event.
	MayBeParent bool

	// presentTime is the greatest event time of the events with phasePresent that are not erased. finalTime is that of the events since
	// the last such type with which the shipment has left or ended, or 0. Both are in Unix microseconds.
	presentTime, finalTime uint64
	// declaredBits is a Bloom filter of the events that have an error declaration. A false match only keeps a row.
	// Unlike a bounded list, it never gains a member by the erasure of another.
	declaredBits             uint64
	EventCount, LastPosition uint64
	// LastLinkPosition is that of the last link event that counts, or 0.
	LastLinkPosition uint64
	// lastTime is in Unix microseconds.
	lastTime    int64
	lastType    []byte
	LastPayload storedpayload.Field
	Facts       FactList
	// shardFacts has the facts of each row that this state merges. It is not encoded, and nil outside a MergedRow.
	shardFacts []shardFacts
}

type shardFacts struct {
	shard entry.ShardName
	facts FactList
	// LastPosition is that of the row's state.
	lastPosition uint64
}

// HasEvents reports an event that is not erased, or the link of one that is. Only such a row is listed and has a holder.
func (s *State) HasEvents() bool { return s.EventCount != 0 || s.LastLinkPosition != 0 }

// AppendHeader appends the encoding of all fields but facts, which fill the rest of a state.
func (s *State) AppendHeader(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBytes(append(buffer, byte(s.phase)), s.Holds), s.MayBeParent)
	for _, value := range [...]uint64{s.finalTime, s.declaredBits, s.EventCount, s.LastPosition, s.LastLinkPosition} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	// A varint of these times would also take 8 bytes, and be slower.
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, s.presentTime), uint64(s.lastTime))
	return s.LastPayload.AppendEncoding(codec.AppendBytes(buffer, s.lastType))
}

// readRetentionFields reads only an encoded state's phase and the length of its holds.
func readRetentionFields(encoded []byte) (_ phase, hasOpenHold bool) {
	if len(encoded) < 2 {
		return phasePresent, false
	}
	return phase(encoded[0]), encoded[1] != 0
}

// HasOpenHold reports whether an encoded state has a hold of its own.
func HasOpenHold(encoded []byte) bool {
	_, hasOpenHold := readRetentionFields(encoded)
	return hasOpenHold
}

// DecodeState returns the zero state for an absent row.
func DecodeState(encoded []byte) (s State, err error) {
	if len(encoded) == 0 {
		return s, nil
	}
	offset, err := s.decodeLeadingFields(encoded)
	if err == nil {
		s.LastPayload, s.Facts, err = storedpayload.Decode(encoded[offset:])
	}
	if err != nil {
		return State{}, fmt.Errorf("decode custody state: %w", err)
	}
	return s, nil
}

// LocateLastPayload is the view.Definition's LocatePayload.
func LocateLastPayload(encoded []byte) (offset int, position uint64) {
	var s State
	if offset, err := s.decodeLeadingFields(encoded); err == nil {
		return offset, s.LastPosition
	}
	return 0, 0
}

// decodeLeadingFields decodes the fields before LastPayload, and returns its offset.
func (s *State) decodeLeadingFields(encoded []byte) (offset int, _ error) {
	input := codec.NewReader(encoded)
	s.phase, s.Holds, s.MayBeParent = phase(input.ReadUvarint()), input.ReadBytes(), input.ReadBool()
	s.finalTime, s.declaredBits, s.EventCount, s.LastPosition = input.ReadUvarint(), input.ReadUvarint(), input.ReadUvarint(), input.ReadUvarint()
	s.LastLinkPosition = input.ReadUvarint()
	s.presentTime, s.lastTime = uint64(input.ReadInt64()), input.ReadInt64()
	s.lastType = input.ReadBytes()
	return input.GetOffset(), input.GetError()
}

package custody

import (
	"encoding/binary"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/view"
)

// state is a decoded row. Its slices alias the encoding. Most events change neither holds nor
// facts, so those stay encoded.
type state struct {
	// phase and holds depend only on permanent fields.
	phase phase
	holds []byte
	// mayBeParent reports an event that names the key as a parent, or an erased event.
	mayBeParent bool

	// presentTime is the greatest event time of the events with phasePresent that are not erased. finalTime is that of the events since
	// the last such type with which the shipment has left or ended, or 0. Both are in Unix microseconds.
	presentTime, finalTime   uint64
	eventCount, lastPosition uint64
	// lastTime is in Unix microseconds.
	lastTime    int64
	lastType    []byte
	lastPayload view.StoredPayload
	facts       factList
	// shardFacts has the facts of each row that this state merges. It is not encoded, and nil outside a mergedRow.
	shardFacts []shardFacts
}

type shardFacts struct {
	shard entry.ShardName
	facts factList
	// lastPosition is that of the row's state.
	lastPosition uint64
}

// appendHeader appends the encoding of all fields but facts, which fill the rest of a state.
func (s *state) appendHeader(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBytes(append(buffer, byte(s.phase)), s.holds), s.mayBeParent)
	for _, value := range [...]uint64{s.finalTime, s.eventCount, s.lastPosition} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	// A varint of these times would also take 8 bytes, and be slower.
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, s.presentTime), uint64(s.lastTime))
	return s.lastPayload.AppendEncoding(codec.AppendBytes(buffer, s.lastType))
}

// readRetentionFields reads only an encoded state's phase and the length of its holds.
func readRetentionFields(encoded []byte) (_ phase, hasOpenHold bool) {
	if len(encoded) < 2 {
		return phasePresent, false
	}
	return phase(encoded[0]), encoded[1] != 0
}

// decodeState returns the zero state for an absent row.
func decodeState(encoded []byte) (s state, err error) {
	if len(encoded) == 0 {
		return s, nil
	}
	offset, err := s.decodeLeadingFields(encoded)
	if err == nil {
		s.lastPayload, s.facts, err = view.DecodeStoredPayload(encoded[offset:])
	}
	if err != nil {
		return state{}, fmt.Errorf("decode custody state: %w", err)
	}
	return s, nil
}

// locateLastPayload is the view.Definition's LocatePayload.
func locateLastPayload(encoded []byte) (offset int, position uint64) {
	var s state
	if offset, err := s.decodeLeadingFields(encoded); err == nil {
		return offset, s.lastPosition
	}
	return 0, 0
}

// decodeLeadingFields decodes the fields before lastPayload, and returns its offset.
func (s *state) decodeLeadingFields(encoded []byte) (offset int, _ error) {
	input := codec.NewReader(encoded)
	s.phase, s.holds, s.mayBeParent = phase(input.ReadUvarint()), input.ReadBytes(), input.ReadBool()
	s.finalTime, s.eventCount, s.lastPosition = input.ReadUvarint(), input.ReadUvarint(), input.ReadUvarint()
	s.presentTime, s.lastTime = uint64(input.ReadInt64()), input.ReadInt64()
	s.lastType = input.ReadBytes()
	return input.GetOffset(), input.GetError()
}

package custody

import (
	"encoding/binary"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// state is a decoded row. Its slices alias the encoding. Most events change neither holds nor
// facts, so those stay encoded.
type state struct {
	// holds depends only on permanent fields.
	holds []byte
	// mayBeParent reports an event that names the key as a parent, or an erased event.
	mayBeParent bool

	eventCount, lastPosition uint64
	// lastTime is in Unix microseconds.
	lastTime              int64
	lastType, lastPayload []byte
	facts                 factList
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
	buffer = codec.AppendBool(codec.AppendBytes(buffer, s.holds), s.mayBeParent)
	for _, value := range [...]uint64{s.eventCount, s.lastPosition, uint64(s.lastTime)} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return codec.AppendBytes(codec.AppendBytes(buffer, s.lastType), s.lastPayload)
}

// hasOpenHold reads only the length of an encoded state's holds.
func hasOpenHold(encoded []byte) bool { return len(encoded) != 0 && encoded[0] != 0 }

// decodeState returns the zero state for an absent row.
func decodeState(encoded []byte) (s state, err error) {
	if len(encoded) == 0 {
		return s, nil
	}
	input := codec.NewReader(encoded)
	s.holds, s.mayBeParent = input.ReadBytes(), input.ReadBool()
	s.eventCount, s.lastPosition, s.lastTime = input.ReadUvarint(), input.ReadUvarint(), int64(input.ReadUvarint())
	s.lastType, s.lastPayload = input.ReadBytes(), input.ReadBytes()
	if err := input.GetError(); err != nil {
		return state{}, fmt.Errorf("decode custody state: %w", err)
	}
	s.facts = encoded[input.GetOffset():]
	return s, nil
}

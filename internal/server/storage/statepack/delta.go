package statepack

import (
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

const (
	// blockBytes is the alignment and length of the parts of a base by which a match is found.
	blockBytes = 16
	// minMatchBytes is the shortest match that takes less space than its bytes.
	minMatchBytes = 8
)

// deltaEncoder encodes states as differences from base. A delta is a sequence of steps: length-prefixed
// literal bytes, and then the uvarint length and zigzag offset of a range of base. The offset is relative
// to where base would continue if the literal had replaced as many bytes, so a changed counter takes 4 or 5 bytes.
type deltaEncoder struct {
	base         []byte
	blockOffsets map[[blockBytes]byte]int
}

func newDeltaEncoder(base []byte) *deltaEncoder {
	e := &deltaEncoder{base, make(map[[blockBytes]byte]int, len(base)/blockBytes)}
	for offset := 0; offset+blockBytes <= len(base); offset += blockBytes {
		e.blockOffsets[[blockBytes]byte(base[offset:])] = offset
	}
	return e
}

func countCommonBytes(a, b []byte) (count int) {
	for count < len(a) && count < len(b) && a[count] == b[count] {
		count++
	}
	return count
}

// findMatch returns the first range of state that base has. state follows the match that ended at baseEnd.
func (e *deltaEncoder) findMatch(state []byte, baseEnd int) (start, baseOffset, length int) {
	for ; start < len(state); start++ {
		baseOffset = min(baseEnd+start, len(e.base))
		if length = countCommonBytes(state[start:], e.base[baseOffset:]); length >= minMatchBytes {
			return start, baseOffset, length
		}
		if start+blockBytes > len(state) {
			continue
		}
		if baseOffset, isFound := e.blockOffsets[[blockBytes]byte(state[start:])]; isFound {
			for start > 0 && baseOffset > 0 && state[start-1] == e.base[baseOffset-1] {
				start, baseOffset = start-1, baseOffset-1
			}
			return start, baseOffset, countCommonBytes(state[start:], e.base[baseOffset:])
		}
	}
	return len(state), baseEnd, 0
}

func (e *deltaEncoder) encodeDelta(state []byte) (delta []byte) {
	for baseEnd := 0; len(state) > 0; {
		start, baseOffset, length := e.findMatch(state, baseEnd)
		delta = binary.AppendUvarint(codec.AppendBytes(delta, state[:start]), uint64(length))
		delta = binary.AppendVarint(delta, int64(baseOffset-baseEnd-start))
		state, baseEnd = state[start+length:], baseOffset+length
	}
	return delta
}

// applyDelta reverses deltaEncoder.encodeDelta.
func applyDelta(base, delta []byte) ([]byte, error) {
	state, reader := make([]byte, 0, len(base)+len(delta)), codec.NewReader(delta)
	for baseEnd := uint64(0); reader.HasMore() && reader.GetError() == nil; {
		literal, length, zigzag := reader.ReadBytes(), reader.ReadUvarint(), reader.ReadUvarint()
		offset := baseEnd + uint64(len(literal)) + (zigzag>>1 ^ -(zigzag & 1))
		if offset > uint64(len(base)) || length > uint64(len(base))-offset || len(state) > getMaxStateBytes(base) {
			reader.Fail("after %d bytes, a delta copies %d bytes from offset %d of a base of %d bytes", len(state), length, offset, len(base))
			break
		}
		baseEnd = offset + length
		state = append(append(state, literal...), base[offset:baseEnd]...)
	}
	return state, reader.Finish()
}

// getMaxStateBytes bounds the states that are encoded against base, and so what a wrong delta can allocate.
func getMaxStateBytes(base []byte) int { return 2*len(base) + minRebaseBytes }

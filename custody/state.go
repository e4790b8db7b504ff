package custody

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// maxUpdateCount is the number of updates that a state keeps apart: the latest
// four, which an error declaration can withdraw, and the sum of all earlier ones.
const maxUpdateCount = 5

type holdChange uint8

const (
	holdStarted holdChange = iota + 1
	holdEnded
)

// update is what one or more consecutive events change. A zero field changes nothing.
type update struct {
	// fingerprint is that of the EPCIS event, or 0 if the update cannot be withdrawn.
	fingerprint uint64
	hold        holdChange
	holder      []byte
	container   []byte
	// These are positions. emptiedAt is that of the key's last unpacking of all its contents.
	handedOverAt, packedAt, unpackedAt, emptiedAt uint64
}

func (u *update) isEmpty() bool {
	return u.hold == 0 && u.handedOverAt|u.packedAt|u.unpackedAt|u.emptiedAt == 0
}

// mergeLater makes u the sum of itself and later.
func (u *update) mergeLater(later *update) {
	u.fingerprint, u.hold, u.emptiedAt = 0, cmp.Or(later.hold, u.hold), cmp.Or(later.emptiedAt, u.emptiedAt)
	if later.handedOverAt != 0 {
		u.holder, u.handedOverAt = later.holder, later.handedOverAt
	}
	if later.packedAt != 0 {
		u.container, u.packedAt, u.unpackedAt = later.container, later.packedAt, 0
	}
	u.unpackedAt = cmp.Or(u.unpackedAt, later.unpackedAt)
}

// state is a decoded row. Its slices alias the encoding.
type state struct {
	eventCount, lastPosition uint64
	lastType, lastPayload    []byte
	// isContainer reports that the key has been the parent of other keys.
	isContainer bool
	updateCount int
	updates     [maxUpdateCount]update
}

func (s *state) addUpdate(added update) {
	if last := s.updateCount - 1; last >= 0 && !s.isContainer && added.fingerprint == 0 && s.updates[last].fingerprint == 0 {
		s.updates[last].mergeLater(&added)
		return
	}
	if s.updateCount == maxUpdateCount {
		s.updates[0].mergeLater(&s.updates[1])
		s.removeUpdate(1)
	}
	s.updates[s.updateCount] = added
	s.updateCount++
}

func (s *state) withdrawUpdate(fingerprint uint64) {
	for index := s.updateCount - 1; index >= 0; index-- {
		if s.updates[index].fingerprint == fingerprint {
			s.removeUpdate(index)
			return
		}
	}
}

func (s *state) removeUpdate(index int) {
	copy(s.updates[index:], s.updates[index+1:])
	s.updateCount--
}

// sumUpdates returns the key's own facts as of a position, without those of its
// container. The holder is empty if the state no longer reaches back that far.
func (s *state) sumUpdates(position uint64) (sum update) {
	for index := range s.updateCount {
		switch u := &s.updates[index]; {
		case max(u.handedOverAt, u.packedAt, u.unpackedAt, u.emptiedAt) <= position:
			sum.mergeLater(u)
		case index == 0 && u.fingerprint == 0:
			return update{handedOverAt: position}
		}
	}
	return sum
}

func (s *state) appendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, s.eventCount), s.lastPosition)
	buffer = binary.AppendUvarint(codec.AppendBool(buffer, s.isContainer), uint64(s.updateCount))
	for index := range s.updateCount {
		u := &s.updates[index]
		buffer = codec.AppendBytes(codec.AppendBytes(append(buffer, byte(u.hold)), u.holder), u.container)
		for _, value := range [...]uint64{u.fingerprint, u.handedOverAt, u.packedAt, u.unpackedAt, u.emptiedAt} {
			buffer = binary.AppendUvarint(buffer, value)
		}
	}
	return codec.AppendBytes(codec.AppendBytes(buffer, s.lastType), s.lastPayload)
}

// decodeState fills a zero state, and leaves it zero for an absent row.
func (s *state) decodeState(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	input := codec.NewReader(encoded)
	s.eventCount, s.lastPosition = input.ReadUvarint(), input.ReadUvarint()
	s.isContainer, s.updateCount = input.ReadBool(), input.ReadCount(maxUpdateCount)
	for index := range s.updateCount {
		s.updates[index] = update{
			hold: holdChange(input.ReadUint8()), holder: input.ReadBytes(), container: input.ReadBytes(),
			fingerprint: input.ReadUvarint(), handedOverAt: input.ReadUvarint(),
			packedAt: input.ReadUvarint(), unpackedAt: input.ReadUvarint(), emptiedAt: input.ReadUvarint(),
		}
	}
	s.lastType, s.lastPayload = input.ReadBytes(), input.ReadBytes()
	if err := input.Finish(); err != nil {
		return fmt.Errorf("decode custody state: %w", err)
	}
	return nil
}

// Package statepack stores the verifier states of old checkpoints. Successive states differ in a few
// hundred bytes and in their writers' sequence numbers, so a pack holds one base and a delta for each state.
// A Library keeps the recent packs in files, and the others in the object store.
package statepack

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

const (
	// A pack is full once its deltas have deltaBytesPerBaseByte times the size of its base, within these limits.
	deltaBytesPerBaseByte = 4
	minFullDeltaBytes     = 256 << 10
	maxFullDeltaBytes     = 16 << 20
	// A state becomes a new base if its delta exceeds both minRebaseBytes and 1/rebaseDivisor of its size.
	minRebaseBytes = 4 << 10
	rebaseDivisor  = 4
)

// pack is encoded as its length-prefixed base, and then the uvarint position and length-prefixed delta of each state, ascending.
type pack struct {
	base       []byte
	deltas     map[uint64][]byte
	deltaBytes int
	encoder    *deltaEncoder // created by addState
}

func newPack(base []byte) *pack { return &pack{base: base, deltas: map[uint64][]byte{}} }

func decodePack(data []byte) (*pack, error) {
	reader := codec.NewReader(data)
	decoded := newPack(reader.ReadBytes())
	for reader.HasMore() && reader.GetError() == nil {
		decoded.setDelta(reader.ReadUvarint(), reader.ReadBytes())
	}
	if len(decoded.deltas) == 0 {
		reader.Fail("a pack has no state")
	}
	return decoded, reader.Finish()
}

func (p *pack) listPositions() []uint64 { return slices.Sorted(maps.Keys(p.deltas)) }

func (p *pack) getLastPosition() (last uint64) {
	for position := range p.deltas {
		last = max(last, position)
	}
	return last
}

func (p *pack) encode() []byte {
	data := codec.AppendBytes(nil, p.base)
	for _, position := range p.listPositions() {
		data = codec.AppendBytes(binary.AppendUvarint(data, position), p.deltas[position])
	}
	return data
}

func (p *pack) setDelta(position uint64, delta []byte) {
	p.deltaBytes += len(delta) - len(p.deltas[position])
	p.deltas[position] = delta
}

// addState returns false if state belongs in a new pack.
func (p *pack) addState(position uint64, state []byte) (isAdded bool) {
	isLast := position > p.getLastPosition()
	if len(state) > getMaxStateBytes(p.base) || isLast && p.deltaBytes >= min(max(deltaBytesPerBaseByte*len(p.base), minFullDeltaBytes), maxFullDeltaBytes) {
		return false
	}
	if p.encoder == nil {
		p.encoder = newDeltaEncoder(p.base)
	}
	delta := p.encoder.encodeDelta(state)
	if isLast && len(delta) > max(minRebaseBytes, len(state)/rebaseDivisor) {
		return false
	}
	p.setDelta(position, delta)
	return true
}

// getState returns nil if the pack has no state at position, or a malformed one.
func (p *pack) getState(position uint64) []byte {
	if delta, isFound := p.deltas[position]; isFound {
		if state, err := applyDelta(p.base, delta); err == nil {
			return state
		}
	}
	return nil
}

package transport

import "github.com/ridgeway-exchange/chainlog/entry"

// StatePartBytes is the size of each part of a checkpoint's state but the last.
const StatePartBytes = 2 << 20

// StatePart is a response with the part of a checkpoint's state that starts at a requested offset.
type StatePart interface {
	GetState() []byte
	// GetStateBytes returns the size of the whole state.
	GetStateBytes() uint64
}

// AssembleState returns the unverified state that begins with first. It allocates only what arrives,
// and refuses short parts, with which a source could prolong the transfer.
func AssembleState(first StatePart, maxBytes uint64, fetchPart func(offset uint64) (StatePart, error)) ([]byte, error) {
	state, totalBytes := first.GetState(), first.GetStateBytes()
	if totalBytes > maxBytes {
		return nil, entry.Errorf(entry.CodeInvalidState, "the checkpoint's state is declared to have %d bytes, above the maximum of %d", totalBytes, maxBytes)
	}
	for offset := uint64(len(state)); offset < totalBytes; offset = uint64(len(state)) {
		part, err := fetchPart(offset)
		if err != nil {
			return nil, err
		}
		if expected := min(StatePartBytes, totalBytes-offset); uint64(len(part.GetState())) != expected {
			return nil, entry.Errorf(entry.CodeInvalidState, "the state's part at offset %d has %d bytes, expected %d", offset, len(part.GetState()), expected)
		}
		state = append(state, part.GetState()...)
	}
	return state, nil
}

package authority

import "github.com/ridgeway-exchange/chainlog/entry"

// ListFacts returns the encoded parts of the state that a replay of its grants and rotations does not
// reproduce. A port inherits each in one entry.
func (s *State) ListFacts() [][]byte { return nil }

// PrepareFact checks an element of a predecessor's ListFacts, and returns the function that adds it to s.
// The second argument translates the position of a grant or rotation from the predecessor to the port.
func (s *State) PrepareFact(fact []byte, _ func(uint64) (uint64, bool)) (apply func(), err *entry.Error) {
	return nil, entry.Errorf(entry.CodeInvalidInheritance, "inherited fact has the unknown type %d", fact[0])
}

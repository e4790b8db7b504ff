package registry

import (
	"maps"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// MaxWitnesses is the number of witnesses above which CheckAdmission refuses another.
const MaxWitnesses = 32

// CheckAdmission refuses changes that register a removed node's key, or more than MaxWitnesses witnesses.
// These are not rules of the log, which may already hold such entries.
func (s *State) CheckAdmission(changes []entry.Change) *entry.Error {
	witnesses, newlyRemoved := maps.Clone(s.witnesses), map[entry.PublicKey]bool{}
	for _, change := range changes {
		switch change := change.(type) {
		case entry.RemoveNode:
			newlyRemoved[s.nodes[change.Number].PublicKey] = true
		case entry.PutNode:
			if _, isListed := s.nodes[change.Number]; !isListed && (newlyRemoved[change.PublicKey] || s.IsRemovedKey(change.PublicKey)) {
				return entry.Errorf(entry.CodeInvalidConfiguration, "node %s has the key of a removed node: generate a new key", change.Name)
			}
		case entry.PutWitness:
			witnesses[change.Name] = change.Witness
		case entry.RemoveWitness:
			delete(witnesses, change.Name)
		}
	}
	if len(witnesses) > max(MaxWitnesses, len(s.witnesses)) {
		return entry.Errorf(entry.CodeLimitExceeded, "registry %s would list %d witnesses; the limit is %d", s.name, len(witnesses), MaxWitnesses)
	}
	return nil
}

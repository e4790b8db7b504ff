package registry

import (
	"maps"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// MaxWitnesses is the number of witnesses above which CheckAdmission refuses another.
const MaxWitnesses = 32

// CheckAdmission refuses changes that register a removed node's key, set an unknown feature level, list more than MaxWitnesses witnesses,
// or create a shard without ProvesFacts at a level that has it. These are not rules of the log, which may already hold such entries.
func (s *State) CheckAdmission(changes []entry.Change) *entry.Error {
	witnesses := maps.Clone(s.witnesses)
	for _, change := range changes {
		switch change := change.(type) {
		case entry.PutNode:
			// A current node's key is valid for a new number only after a removal, in this entry or an unapplied one.
			_, isCurrentKey := s.FindNodeByKey(change.PublicKey)
			if _, isListed := s.nodes[change.Number]; !isListed && (isCurrentKey || s.IsRemovedKey(change.PublicKey)) {
				return entry.Errorf(entry.CodeInvalidConfiguration, "node %s has the key of a current or removed node: generate a new key", change.Name)
			}
		case entry.SetFeatureLevel:
			if change.Level > entry.LatestFeatureLevel {
				return entry.Errorf(entry.CodeUnsupportedVersion, "feature level %d is above %d, the highest that this program supports", change.Level, entry.LatestFeatureLevel)
			}
		case entry.CreateShard:
			decoded, err := entry.Decode(change.Genesis)
			if err == nil && decoded.Genesis != nil && !decoded.Genesis.ProvesFacts && s.GetFeatureLevel() >= entry.FeatureLevelProvedFacts {
				return entry.Errorf(entry.CodeInvalidConfiguration, "the genesis of %s lacks proved facts, which feature level %d requires; run 'chainlog shard create %[1]s' again", decoded.Genesis.Name, s.GetFeatureLevel())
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

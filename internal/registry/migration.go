package registry

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// migrationWitnessName is the witness that the changes of BuildMigrationChanges add and remove.
const migrationWitnessName = "chainlog-migration-of-level-1"

// BuildMigrationChanges returns the changes that record key as one that has migrated the country from feature level 1.
// They are valid in every release, and leave the configuration unchanged. Package migrationmarker has the rule.
func BuildMigrationChanges(key entry.PublicKey) []entry.Change {
	return []entry.Change{
		entry.PutWitness{Witness: entry.Witness{Name: migrationWitnessName, PublicKey: key, URL: "none"}},
		entry.RemoveWitness{Name: migrationWitnessName},
	}
}

func (s *State) recordMigrationKey(witness entry.Witness) {
	if witness.Name == migrationWitnessName && !s.IsMigrationKey(witness.PublicKey) {
		s.migrationKeys = append(slices.Clip(s.migrationKeys), witness.PublicKey)
	}
}

// IsMigrationKey reports whether the registry has the changes of BuildMigrationChanges for key.
func (s *State) IsMigrationKey(key entry.PublicKey) bool {
	return slices.Contains(s.migrationKeys, key)
}

// NeedsMigration reports whether the country is below entry.FeatureLevelProvedFacts, or has existed at
// entry.FeatureLevelInitial and has no migration key.
func (s *State) NeedsMigration() bool {
	return s.GetFeatureLevel() < entry.FeatureLevelProvedFacts || s.IsUpgraded() && len(s.migrationKeys) == 0
}

// NeedsMigrationMarker reports whether shard can have a key's unlisted spelling or a flattened copy of a grant.
// A shard can have them if it preceded proved facts in a country that has existed at entry.FeatureLevelInitial.
// A port can also have inherited the flattened copies of such a shard.
func (s *State) NeedsMigrationMarker(shard entry.ShardName) bool {
	definition, isListed := s.shards[shard]
	if !isListed || shard.IsRegistry() || s.GetFeatureLevel() > entry.FeatureLevelInitial && !s.IsUpgraded() {
		return false
	}
	return !definition.ProvesFacts || definition.Inherits && !s.shards[entry.ShardName(s.GetCountry())].ProvesFacts
}

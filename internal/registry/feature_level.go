package registry

import (
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// GetFeatureLevel returns the country's feature level. It can exceed entry.LatestFeatureLevel.
func (s *State) GetFeatureLevel() entry.FeatureLevel {
	return max(s.featureLevel, entry.FeatureLevelInitial)
}

// GetEnforcedLevel returns the level whose rules of admission this program's nodes apply. They implement none below
// entry.FeatureLevelProvedFacts, and serve only the operators of a country that has a lower one.
func (s *State) GetEnforcedLevel() entry.FeatureLevel {
	return max(s.featureLevel, entry.FeatureLevelProvedFacts)
}

// IsUpgraded reports whether an entry after the genesis has raised the feature level from entry.FeatureLevelInitial.
// Only then can the shards have entries that were admitted at that level.
func (s *State) IsUpgraded() bool { return s.upgradePosition > entry.GenesisPosition }

// MayHaveUnlistedSpellings reports whether shard can have admitted events at entry.FeatureLevelInitial, which takes any spelling of a key.
func (s *State) MayHaveUnlistedSpellings(shard entry.ShardName) bool {
	return s.GetFeatureLevel() == entry.FeatureLevelInitial || s.IsUpgraded() && s.shards[shard].CreatedAt <= s.upgradePosition
}

// RequireFeatureLevel returns CodeUnsupportedVersion if the country is below level. operation names what needs it.
func (s *State) RequireFeatureLevel(level entry.FeatureLevel, operation string) error {
	if s.GetFeatureLevel() >= level {
		return nil
	}
	command := "finalize"
	if s.NeedsMigration() {
		command = "migrate"
	}
	return entry.Errorf(entry.CodeUnsupportedVersion, "%s needs feature level %d, and country %s is at level %d; run 'chainlog upgrade %s %[3]s'",
		operation, level, s.GetCountry(), s.GetFeatureLevel(), command)
}

func (s *State) setFeatureLevel(level entry.FeatureLevel) error {
	if level <= s.GetFeatureLevel() {
		return fmt.Errorf("feature level %d is not above the current level %d", level, s.GetFeatureLevel())
	}
	if s.GetFeatureLevel() == entry.FeatureLevelInitial {
		s.upgradePosition = s.position
	}
	s.featureLevel = level
	return nil
}

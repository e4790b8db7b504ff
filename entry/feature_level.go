package entry

// FeatureLevel selects the entry kinds, messages and refusals that a country uses. Its registry records it.
// A level is a rule of admission, and no part of a verdict.
type FeatureLevel uint8

// The feature levels.
const (
	// FeatureLevelInitial is the level of a registry without a SetFeatureLevel.
	FeatureLevelInitial FeatureLevel = iota + 1
	// FeatureLevelRecordedFacts adds ordered splits, country-wide revocations, recovery epochs and canonical keys.
	FeatureLevelRecordedFacts
	// FeatureLevelPrunedCreator adds the import of a shard whose creator's grant a checkpoint has pruned, and unsequenced splits.
	FeatureLevelPrunedCreator
	// FeatureLevelProvedFacts adds Genesis.ProvesFacts, and gives every earlier shard its final backfill.
	FeatureLevelProvedFacts
	// FeatureLevelCustodyControls adds the hold rule, legal holds, the permissions outside of AllPermissions, bounded targets and tombstones with links.
	FeatureLevelCustodyControls

	// LatestFeatureLevel is the highest level that this program supports.
	LatestFeatureLevel = FeatureLevelCustodyControls
)

// SetFeatureLevel raises the country's feature level.
type SetFeatureLevel struct{ Level FeatureLevel }

func (c SetFeatureLevel) appendEncoding(buffer []byte) []byte {
	return append(buffer, changeSetFeatureLevel, byte(c.Level))
}

func (SetFeatureLevel) validate() error { return nil }

// GetFeatureLevel returns the lowest level at which nodes admit the kind.
func (k Kind) GetFeatureLevel() FeatureLevel {
	switch {
	case k >= KindHoldRule:
		return FeatureLevelCustodyControls
	case k > KindConfigure:
		return FeatureLevelRecordedFacts
	}
	return FeatureLevelInitial
}

// GetFeatureLevel returns the lowest level at which nodes admit the entry.
func (e *Entry) GetFeatureLevel() FeatureLevel {
	if created := e.GetCreatedGrant(); created != nil && created.Permissions.isExtended() {
		return FeatureLevelCustodyControls
	}
	if e.usesHoldRule() || e.Tombstone != nil && (e.Tombstone.HasLinks || e.Tombstone.GetBound() != 0) {
		return FeatureLevelCustodyControls
	}
	if e.Kind == KindInherit && e.Inherit.Record != nil && e.Inherit.Record.HasPrunedCreator() || e.IsUnsequencedSplit() {
		return FeatureLevelPrunedCreator
	}
	if e.Kind == KindInherit && len(e.Inherit.State) != 0 {
		return FeatureLevelProvedFacts
	}
	level := e.Kind.GetFeatureLevel()
	if e.Kind == KindConfigure {
		for _, change := range e.Configure.Changes {
			level = max(level, getChangeLevel(change))
		}
	}
	return level
}

// getChangeLevel returns the lowest level at which nodes admit change.
func getChangeLevel(change Change) FeatureLevel {
	var genesis Genesis
	if creation, isCreation := change.(CreateShard); isCreation {
		if decoded, err := Decode(creation.Genesis); err == nil && decoded.Genesis != nil {
			genesis = *decoded.Genesis
		}
	}
	switch {
	case genesis.HasHoldRule || genesis.Creator.Permissions.isExtended():
		return FeatureLevelCustodyControls
	case genesis.ProvesFacts:
		return FeatureLevelProvedFacts
	case genesis.Predecessor != Hash{} || change.appendEncoding(nil)[0] > changeSetFeatureLevel:
		return FeatureLevelRecordedFacts
	}
	return FeatureLevelInitial
}

package registry_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestFeatureLevelOnlyRises(t *testing.T) {
	country := logtest.NewCountryAtLevel(t, entry.FeatureLevelInitial, "nl")
	testutil.RequireCode(t, country.GetRegistry().RequireFeatureLevel(entry.LatestFeatureLevel, "a test"), entry.CodeUnsupportedVersion)
	country.Configure(entry.SetFeatureLevel{Level: entry.LatestFeatureLevel})
	state := country.GetRegistry()
	testutil.RequireNoError(t, state.RequireFeatureLevel(entry.LatestFeatureLevel, "a test"))
	if !state.IsUpgraded() || logtest.NewCountry(t, "nl").GetRegistry().IsUpgraded() {
		t.Error("expected only the country that started at the initial level to be upgraded")
	}
	for level := range entry.LatestFeatureLevel + 1 {
		if _, err := state.ApplyChanges(3, []entry.Change{entry.SetFeatureLevel{Level: level}}); err == nil {
			t.Errorf("level %d is valid after level %d", level, entry.LatestFeatureLevel)
		}
	}
	unknown := []entry.Change{entry.SetFeatureLevel{Level: entry.LatestFeatureLevel + 1}}
	if _, err := state.ApplyChanges(3, unknown); err != nil || state.CheckAdmission(unknown) == nil {
		t.Errorf("an unknown level has the verdict %v, expected it to be valid and not admitted", err)
	}
}

// The backfill ends grants that look like flattened copies, so it must not run in a country that cannot have any.
func TestLaterLevelsLeaveIsUpgradedUnchanged(t *testing.T) {
	for _, firstLevel := range []entry.FeatureLevel{entry.FeatureLevelInitial, entry.FeatureLevelRecordedFacts} {
		country := logtest.NewCountryAtLevel(t, firstLevel, "nl")
		for level := firstLevel + 1; level <= entry.LatestFeatureLevel; level++ {
			country.Configure(entry.SetFeatureLevel{Level: level})
			if actual, expected := country.GetRegistry().IsUpgraded(), firstLevel == entry.FeatureLevelInitial; actual != expected {
				t.Errorf("IsUpgraded is %t from level %d to %d, expected %t", actual, firstLevel, level, expected)
			}
		}
	}
}

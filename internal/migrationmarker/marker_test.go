package migrationmarker_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/migrationmarker"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// requireMigrated judges a verifier that was restored from the encoded state of log.
func requireMigrated(t *testing.T, log *logtest.Log, expected bool) {
	t.Helper()
	state, err := verifier.Restore(log.CopyVerifier().EncodeState())
	testutil.RequireNoError(t, err)
	registryState, err := verifier.Restore(log.Country.Registry.CopyVerifier().EncodeState())
	testutil.RequireNoError(t, err)
	if isMigrated := migrationmarker.IsMigrated(registryState.GetRegistry(), state); isMigrated != expected {
		t.Fatalf("IsMigrated of %s at position %d is %t, expected %t", log.Name, log.GetPosition(), isMigrated, expected)
	}
}

func newUpgradedShard(t *testing.T) *logtest.Log {
	country := logtest.NewCountryAtLevel(t, entry.FeatureLevelInitial, "nl")
	log := country.CreateShard("nl")
	requireMigrated(t, log, false)
	country.Configure(entry.SetFeatureLevel{Level: entry.FeatureLevelProvedFacts})
	country.ProvesFacts = true
	return log
}

func TestCountryThatNeverHadLevel1NeedsOnlyLevel4(t *testing.T) {
	country := logtest.NewCountryAtLevel(t, entry.FeatureLevelRecordedFacts, "nl")
	log := country.CreateShard("nl")
	requireMigrated(t, log, false)
	country.Configure(entry.SetFeatureLevel{Level: entry.FeatureLevelProvedFacts})
	requireMigrated(t, log, true)
	if country.GetRegistry().NeedsMigration() {
		t.Error("the country needs a migration at level 4")
	}
}

func TestMarkerCountsOnlyForAKeyThatTheRegistryRecords(t *testing.T) {
	log := newUpgradedShard(t)
	other := log.Country.CreateShard("nl/ams")
	broker := log.AddWriter("broker", entry.PermissionAppend|entry.PermissionGrant)
	if verdict := log.AppendData(migrationmarker.BuildEntry(log.ID, broker.Signers[0])); verdict.Err != nil {
		t.Fatal(verdict.Err)
	}
	log.Country.Configure(registry.BuildMigrationChanges(log.Admin.GetPublicKey())...)
	if verdict := log.AppendData(log.Admin.SignRevocation(migrationmarker.Key).Encode()); verdict.Err != nil {
		t.Fatal(verdict.Err)
	}
	requireMigrated(t, log, false)
	requireMigrated(t, other, true)
	log.MarkMigrated()
	requireMigrated(t, log, true)
	if state := log.Country.GetRegistry(); state.NeedsMigration() || len(state.ListWitnesses()) != 0 {
		t.Errorf("NeedsMigration is %t with witnesses %v, expected false and none", state.NeedsMigration(), state.ListWitnesses())
	}
}

func TestMarkerOutlastsItsSignerAndPassesOnlyToLaterPorts(t *testing.T) {
	log := newUpgradedShard(t)
	earlierPort := log.OpenPort("nl/ams")
	position := log.MarkMigrated()
	requireMigrated(t, earlierPort, false)
	requireMigrated(t, log.Recover(position-1, 1), false)
	log.Root.Revoke(log.Admin)
	log.AppendCheckpoint()
	requireMigrated(t, log, true)
	requireMigrated(t, log.OpenPort("nl/rtm"), true)
}

package logtest

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/migrationmarker"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
)

// MarkMigrated appends the shard's migration marker as the administrator, and returns its position. It also raises the
// country to entry.FeatureLevelProvedFacts and records the administrator's key in the registry, unless the registry has those.
func (l *Log) MarkMigrated() uint64 {
	l.t.Helper()
	country := l.Country
	if country.GetRegistry().GetFeatureLevel() < entry.FeatureLevelProvedFacts {
		country.Configure(entry.SetFeatureLevel{Level: entry.FeatureLevelProvedFacts})
	}
	if key := country.AdminSigner.GetPublicKey(); !country.GetRegistry().IsMigrationKey(key) {
		country.Configure(registry.BuildMigrationChanges(key)...)
	}
	return l.requireAccepted(l.AppendData(migrationmarker.BuildEntry(l.ID, country.AdminSigner)))
}

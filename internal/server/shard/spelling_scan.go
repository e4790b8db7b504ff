package shard

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// spellingScanInterval follows a step of runSpellingScan that failed or found no work.
const spellingScanInterval = time.Second

// runSpellingScan calls storage.ShardStore.ScanSpellings until ctx ends, unless the country has never admitted an unlisted spelling.
func (s *Runner) runSpellingScan(ctx context.Context) {
	if state := s.env.GetRegistry(); s.name.IsRegistry() || state.GetFeatureLevel() >= entry.FeatureLevelRecordedFacts && !state.IsUpgraded() {
		return
	}
	for wasScanning := false; ctx.Err() == nil; {
		isScanning, err := s.store.ScanSpellings(ctx)
		s.repairer.ReportError(err)
		if wasScanning && !isScanning {
			s.logger.Info("indexed the stored spellings of keys")
		}
		if wasScanning = isScanning; err != nil || !isScanning {
			wait.Sleep(ctx, spellingScanInterval)
		}
	}
}

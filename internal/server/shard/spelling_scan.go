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
	if !s.mayHaveUnlistedSpellings() {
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

func (s *Runner) mayHaveUnlistedSpellings() bool {
	return !s.name.IsRegistry() && s.env.GetRegistry().HasHadInitialLevel()
}

func (s *Runner) countUnscanned(from uint64) uint64 {
	if !s.mayHaveUnlistedSpellings() {
		return 0
	}
	return s.store.CountUnscanned(from, s.applied.Load().Position)
}

// CheckSpellings fails if the index may lack an unlisted spelling at position from or later. Call it before a lookup, and again
// after it, since a lookup can rebuild the index. It never fails at feature level 1, where all replicas may be scanning.
func (s *Runner) CheckSpellings(from uint64) error {
	if s.env.GetRegistry().GetFeatureLevel() < entry.FeatureLevelRecordedFacts {
		return nil
	}
	if count := s.countUnscanned(from); count != 0 {
		return entry.Errorf(entry.CodeNotReady, "this replica of shard %s has %d records left to scan for other spellings of keys", s.name, count)
	}
	return nil
}

// CheckSpellings implements commit.Target.
func (t *commitTarget) CheckSpellings(from uint64) error { return (*Runner)(t).CheckSpellings(from) }

package client

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestErasureRateFallsWithTheShardsLoad(t *testing.T) {
	const tombstoneCount = 200
	tombstone := &entry.Entry{Tombstone: &entry.Tombstone{Targets: make([]entry.Target, entry.MaxTargets)}}
	for entriesPerSecond, expected := range map[float64]float64{0: maxTargetsPerSecond, 40_000: 40_000, 100_000: minTargetsPerSecond} {
		testutil.RunBubble(t, func(t *testing.T) {
			var pacer erasurePacer
			start := time.Now()
			for index := range uint64(tombstoneCount) {
				pacer.waitToSend(t.Context(), tombstone)
				pacer.addResult(Result{Outcome: Saved, Receipt: Receipt{Position: index + 1 + uint64(entriesPerSecond*time.Since(start).Seconds())}})
			}
			if rate := tombstoneCount * entry.MaxTargets / time.Since(start).Seconds(); rate < 0.9*expected || rate > 1.1*expected {
				t.Errorf("beside %.0f entries/s the erasure sends %.0f targets/s, expected %.0f", entriesPerSecond, rate, expected)
			}
		})
	}
}

package view

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestSnapshotCadenceFollowsRowCount(t *testing.T) {
	const busyDistance = verifier.CheckpointEntryCount + 100
	everyCheckpoint := []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}
	for name, test := range map[string]struct {
		distance uint64
		interval time.Duration
		rowCount int
		expected []int
	}{
		"small view":            {busyDistance, 26 * time.Second, 100_000, everyCheckpoint},
		"empty view":            {busyDistance, 26 * time.Second, 0, everyCheckpoint},
		"large view":            {busyDistance, 26 * time.Second, 1_440_000, []int{1, 2, 4, 8, 12}},
		"slow shard":            {busyDistance, 200 * time.Second, 9_000_000, []int{1, 2, 3, 4, 6, 8, 9, 12}},
		"requested checkpoints": {1000, time.Second, 9_000_000, everyCheckpoint},
	} {
		getPoint := func(number int) logPoint {
			return logPoint{uint64(number) * test.distance, int64(number) * test.interval.Microseconds()}
		}
		due := slices.DeleteFunc(slices.Clone(everyCheckpoint), func(number int) bool {
			return !isSnapshotDue(getPoint(number-1), getPoint(number), test.rowCount)
		})
		if !slices.Equal(due, test.expected) {
			t.Errorf("%s: checkpoints %v are due, expected %v", name, due, test.expected)
		}
	}
}

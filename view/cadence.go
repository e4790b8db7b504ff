package view

import (
	"math/bits"

	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// entriesPerRow bounds the entries between the snapshots of a busy shard, for each of its rows.
	entriesPerRow = 4
	// maxCheckpointDistance bounds the entries between two checkpoints: a due one follows its batch.
	maxCheckpointDistance = 2 * verifier.CheckpointEntryCount
)

// logPoint is the position of an entry and its timestamp in Unix microseconds.
type logPoint struct {
	position  uint64
	timestamp int64
}

// isSnapshotDue reports whether the checkpoint current, at which a view has rowCount rows, gets a
// snapshot. previous is the checkpoint before it. The result depends on no earlier decision, so
// attesters agree whenever they started.
//
// Only a checkpoint that the number of entries has caused can go without. The interval is a power
// of two, so that the boundaries of a larger view are also boundaries of a smaller one.
func isSnapshotDue(previous, current logPoint, rowCount int) bool {
	if isRequestedOrTimed(previous, current) {
		return true
	}
	intervalShift := bits.Len64(min(entriesPerRow*uint64(rowCount), current.position) / 2)
	return current.position>>intervalShift != previous.position>>intervalShift
}

// isRequestedOrTimed reports whether the checkpoint current, which follows previous, gets a snapshot at any row count.
func isRequestedOrTimed(previous, current logPoint) bool {
	period := verifier.CheckpointInterval.Microseconds()
	return current.position-previous.position <= verifier.CheckpointEntryCount || current.timestamp/period != previous.timestamp/period
}

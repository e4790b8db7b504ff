package view

import (
	"context"
	"math"
	"time"
)

// maxHeadAge is how old the head may be that a starting view has reached when it begins to serve.
const maxHeadAge = 250 * time.Millisecond

// catchUpGoal is the head that a starting view must reach.
type catchUpGoal struct {
	position uint64
	takenAt  time.Time
	// distance is how far ahead of the view the head was.
	distance uint64
}

func newCatchUpGoal(position uint64) *catchUpGoal {
	return &catchUpGoal{position: position, takenAt: time.Now(), distance: math.MaxUint64}
}

// isCaughtUp reports whether the view may serve. The shard grows during a long replay, so
// on reaching an old head the view takes a new one, for as long as it gains on the shard.
func (s *shardView) isCaughtUp(ctx context.Context, goal *catchUpGoal) bool {
	if s.table.position < goal.position {
		return false
	}
	if time.Since(goal.takenAt) <= maxHeadAge {
		return true
	}
	// Without an answer, the head that was current at the start is the best one known.
	head, err := s.source.GetHeadPosition(ctx)
	if err != nil || head <= s.table.position || head-s.table.position >= goal.distance {
		return true
	}
	*goal = catchUpGoal{position: head, takenAt: time.Now(), distance: head - s.table.position}
	s.updateProgress(func(progress *Progress) { progress.StartPosition = head })
	return false
}

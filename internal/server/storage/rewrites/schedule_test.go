package rewrites

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

func TestBulkErasureStartsEarlyEnoughToMeetTheDeadline(t *testing.T) {
	const deadline, objectCount = time.Hour, 1800
	for name, logTimeOffset := range map[string]time.Duration{"log time is right": 0, "log time is ahead": 24 * time.Hour} {
		start := time.Unix(1e9, 0)
		now := start
		schedule := NewSchedule(deadline, 0, func() time.Time { return now })
		schedule.AddTombstone(5000, now.Add(logTimeOffset))
		for first := range uint64(objectCount) {
			schedule.DeferRewrite(sealed.Name{First: first + 1}, assumedBytesPerSecond, 5000)
		}
		// A worker rewrites one object a second.
		var queuedCount, doneCount int
		for ; doneCount < objectCount && now.Sub(start) < 2*deadline; now = now.Add(time.Minute) {
			queuedCount += len(schedule.TakeDueSegments(true, NodeLoad{}))
			for end := min(doneCount+60, queuedCount); doneCount < end; doneCount++ {
				schedule.FinishRewrite(uint64(doneCount) + 1)
			}
		}
		if elapsed := now.Sub(start); elapsed < deadline*3/8 || elapsed > deadline*9/16 {
			t.Errorf("%s: the rewrites end after %s, expected shortly before the margin of the deadline of %s", name, elapsed, deadline)
		}
	}
}

func TestTombstoneOfUnknownOrGreatAgeIsNotDeferred(t *testing.T) {
	schedule, name := NewSchedule(time.Hour, 10, time.Now), sealed.Name{First: 1}
	schedule.AddTombstone(20, time.Now().Add(-31*time.Minute))
	schedule.AddTombstone(30, time.Now())
	for position, expected := range map[uint64]bool{10: false, 20: false, 21: true, 30: true, 31: true} {
		if schedule.DeferRewrite(name, 1, position); schedule.IsDeferred(name) != expected {
			t.Errorf("for a tombstone from position %d, IsDeferred is %t", position, !expected)
		}
	}
}

func TestLaterTombstonesDoNotEndTheDelayOfAFollower(t *testing.T) {
	now, name := time.Unix(1e9, 0), sealed.Name{First: 1}
	schedule := NewSchedule(5*time.Minute, 0, func() time.Time { return now })
	schedule.AddTombstone(10, now)
	schedule.DeferRewrite(name, 1, 10)
	now = now.Add(150*time.Second + 5*time.Second)
	schedule.AddTombstone(20, now)
	due := schedule.TakeDueSegments(false, NodeLoad{})
	if schedule.DeferRewrite(name, 1, 10); len(due) > 0 || !schedule.IsDeferred(name) {
		t.Fatal("a follower starts the rewrite 5 s after the leader, expected 30 s")
	}
	if now = now.Add(25 * time.Second); len(schedule.TakeDueSegments(false, NodeLoad{})) != 1 {
		t.Error("a follower has not started the rewrite 30 s after the leader")
	}
}

func TestShardsThatShareABudgetAllMeetTheDeadline(t *testing.T) {
	const deadline, objectBytes, nodeBytesPerMinute = time.Hour, 60 << 20, 4 * 60 << 20
	for _, shardCount := range []int{1, 100} {
		start := time.Unix(1e9, 0)
		now := start
		var schedules, queue []*Schedule
		for range shardCount {
			schedule := NewSchedule(deadline, 0, func() time.Time { return now })
			schedule.AddTombstone(5000, now)
			schedule.DeferRewrite(sealed.Name{First: 1}, objectBytes, 5000)
			schedules = append(schedules, schedule)
		}
		for doneCount := 0; doneCount < shardCount; now = now.Add(time.Minute) {
			for _, schedule := range schedules {
				load := NodeLoad{BytesPerSecond: nodeBytesPerMinute / 60, OtherBytes: -schedule.GetQueuedBytes()}
				for _, other := range schedules {
					load.OtherBytes += other.GetQueuedBytes()
				}
				if len(schedule.TakeDueSegments(true, load)) > 0 {
					queue = append(queue, schedule)
				}
			}
			for end := min(doneCount+nodeBytesPerMinute/objectBytes, len(queue)); doneCount < end; doneCount++ {
				queue[doneCount].FinishRewrite(1)
			}
		}
		if elapsed := now.Sub(start); elapsed < deadline*3/8 || elapsed > deadline*9/16 {
			t.Errorf("the rewrites of %d shards end after %s, expected shortly before the margin of the deadline of %s", shardCount, elapsed, deadline)
		}
	}
}

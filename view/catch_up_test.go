package view

import (
	"context"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

type fixedHeadSource struct {
	viewsource.Source
	head uint64
}

func (s *fixedHeadSource) GetHeadPosition(context.Context) (uint64, error) { return s.head, nil }

func TestStartingViewRenewsItsTargetHeadWhileItsLagShrinks(t *testing.T) {
	source := &fixedHeadSource{}
	shard, goal := &shardView{source: source}, newCatchUpGoal(1000)
	for _, step := range []struct {
		name           string
		position, head uint64
		age            time.Duration
		expected       bool
	}{
		{"below the goal", 999, 1500, time.Minute, false},
		{"at an old goal", 1000, 1500, time.Minute, false},
		{"at an old goal, and gaining", 1500, 1700, time.Minute, false},
		{"at a recent goal", 1700, 1710, -time.Minute, true},
		{"at an old goal, but no longer gaining", 1700, 1900, time.Minute, true},
	} {
		shard.table.position, source.head, goal.takenAt = step.position, step.head, time.Now().Add(-step.age)
		if actual := shard.isCaughtUp(t.Context(), goal); actual != step.expected {
			t.Fatalf("%s: isCaughtUp is %t", step.name, actual)
		}
	}
}

package bench

import (
	"testing"
	"time"
)

func TestShardsWithoutLoadGetViews(t *testing.T) {
	plan := newPlan(Workload{Connections: 10, Views: 20, Rate: 1, Duration: time.Minute, EventsPerEntry: 1, Keys: 1000}, nameShards(10, countryCodes))
	if last := plan.Shards[9]; last.Rate != 0 || last.Views != 2 {
		t.Fatalf("the last shard has rate %d and %d views, expected 0 and 2", last.Rate, last.Views)
	}
}

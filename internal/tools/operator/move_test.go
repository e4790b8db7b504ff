package operator

import "testing"

func TestPositionIgnoresAnAbandonedHistory(t *testing.T) {
	cluster := newClusterState(t, 0, "a", "b", "c")
	diverged := cluster.reports[3].Shards[0]
	diverged.State, diverged.Position = "stale", 3000
	if status := cluster.getShardStatus(cluster.registry.ListShards()[0]); status.Position != 100 || status.Replicas[2].Lag != 0 {
		t.Errorf("the status is %+v, expected position 100 and no lag", status)
	}
}

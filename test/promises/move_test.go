package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// No later tombstone or compaction reaches a former replica, so it must keep nothing.
func TestFormerReplicaKeepsNoContent(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fixtureOptions{Options: devcluster.Options{NodeCount: 4}})
	f.startLoad(plainLoad)
	// Every node wipes its write-ahead log 10 s after its start, which would pass for the effect of the move.
	time.Sleep(11 * time.Second)
	former := f.listReplicas(mainShard)[0]
	harness.WaitUntil(t, "the replica holds content", func() bool { return len(findMarkers(f.shard, former)) > 0 })
	f.MustRun("", "shard", "move", string(mainShard), "--from", former.Name)
	f.waitUntilHoldsNoContent(f.shard, former)
}

func TestPromisesHoldWhileMovesAreCancelled(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fixtureOptions{Options: devcluster.Options{NodeCount: 4}, hasProxies: true})
	f.startLoad(plainLoad)
	runCampaign(f, slices.Repeat([]fault{{"cancel a move", (*campaign).cancelMove}}, 4))
	requireNoViolation(t, f.finishHistory(), "saved")
}

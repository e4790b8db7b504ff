package promises

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
)

// recoverFromStaleReplica loses both replicas that have the latest receipts: one's disk, and the other's node. After
// the recovery, that node returns with the abandoned records. earlier accumulates the observations before each loss.
func (c *campaign) recoverFromStaleReplica(earlier history.History, injectFaults func()) {
	order := c.random.Perm(len(c.Nodes))
	stale, wiped, lost := c.Nodes[order[0]], c.Nodes[order[1]], c.Nodes[order[2]]
	c.logStep("  stale %s, wiped %s, lost %s", stale.Name, wiped.Name, lost.Name)
	// A replica that is still copying its history could not continue alone.
	for _, shard := range c.recorder.ListShards() {
		c.requireNoError("read the replica", shard.ReadReplica(c.newContext(), stale.Name))
	}
	stale.Kill()
	c.expectAvailability(stale)
	c.sleepUpTo(2 * maxFaultDuration)
	lost.Kill()
	c.requireNoError("wipe", wiped.Wipe())
	c.load.Abort()
	for _, process := range c.Views {
		c.requireNoError("erase the cache", process.Wipe())
	}
	earlier.Merge(c.recorder.TakeHistory())
	c.MustStart(stale, wiped)
	var result harness.Result
	harness.WaitUntil(c.t, "the country recovers", func() bool {
		result = c.Run("", "recover", "nl/*", "--lost-node", lost.Name)
		return result.ExitCode == 0
	})
	type recovery struct {
		Shard string
		Plan  struct {
			Position          uint64
			CommittedPosition uint64 `json:"committed_position"`
		}
	}
	for _, line := range harness.DecodeLines[recovery](c.t, result) {
		if observations := earlier[line.Shard]; observations != nil {
			if line.Plan.CommittedPosition == 0 {
				c.t.Fatalf("the plan of %s has no committed_position, which would withdraw every observation", line.Shard)
			}
			observations.AcceptLoss(line.Plan.CommittedPosition, line.Plan.Position)
		}
	}
	c.openRecorder()
	c.startLoad(newLevel2Load())
	// The views can meet the returning node before or after it has learned of the epoch.
	if c.flipCoin() {
		c.MustStart(c.Views...)
		c.MustStart(lost)
	} else {
		c.MustStart(lost)
		c.MustStart(c.Views...)
	}
	injectFaults()
	c.waitUntilHealthy()
	// No erasure reaches the abandoned records, so compaction fails until the operator has deleted them.
	c.requireNoError("delete the abandoned records", os.RemoveAll(filepath.Join(lost.DataDirectory, "storage", "quarantine")))
}

func TestPromisesHoldAcrossRecoveriesThatAcceptALoss(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	f := startFixture(t, fixtureOptions{
		Options:    devcluster.Options{Shards: []entry.ShardName{mainShard, "nl/ams"}, ViewCount: 2},
		hasProxies: true, scansSharedMemory: true,
	})
	f.startLoad(newLevel2Load())
	h := history.History{}
	runCampaign(f, []fault{
		{"recover from a stale replica", func(c *campaign) { c.recoverFromStaleReplica(h, c.overlapBriefFaults) }},
		{"kill one node", (*campaign).killOneNode},
		{"isolate the leader with its writers", (*campaign).isolateLeader},
	})
	h.Merge(f.finishHistory())
	requireNoViolation(t, h, "saved", "delivered", "compared_digests", "epochs", "abandoned_receipts")
}

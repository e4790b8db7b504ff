package promises

import (
	"flag"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/promises/recorder"
)

var (
	seedFlag   = flag.Uint64("seed", 1, "seed of the order, targets and durations of faults")
	roundsFlag = flag.Int("rounds", 1, "how many times a campaign injects each of its faults")
	rateFlag   = flag.Int("rate", 150, "appends a second to each shard during a campaign")
	faultsFlag = flag.String("faults", "", "regular expression that selects a campaign's faults by name")
)

// campaign injects faults into a cluster under the full load.
type campaign struct {
	*fixture
	random *rand.Rand
	// images holds the directory of an earlier copy of each node's disk.
	images map[*devcluster.Process]string
}

// fault returns after it has ended, with every process running and every link open.
type fault struct {
	name   string
	inject func(*campaign)
}

func newFullLoad(relays ...string) recorder.LoadOptions {
	// The load does not wait for the cluster, so it must slow down as much as the race detector slows the nodes.
	slowdown := getSlowdown()
	second := time.Duration(slowdown) * time.Second
	return recorder.LoadOptions{
		Seed: *seedFlag, WriterCount: 3, Rate: max(1, *rateFlag/slowdown), KeyCount: 2 * *rateFlag, PayloadBytes: 150,
		ConditionalRate: max(3, 150/slowdown),
		// An outage outlasts this timeout, so that all three outcomes occur.
		AppendTimeout:   outageDuration * 3 / 4,
		ConsumeReplicas: true, ConsumerLifetime: second * 7 / 10, Relays: relays,
		ReadInterval: second * 6 / 100, EraseInterval: second / 5, ForgeInterval: second,
		CheckpointInterval: 2 * second, CompactInterval: second * 3 / 2,
	}
}

// runCampaign injects each fault once a round, in a seeded order.
func runCampaign(f *fixture, faults []fault) {
	c := newCampaign(f)
	selection := regexp.MustCompile(*faultsFlag)
	faults = slices.DeleteFunc(slices.Clone(faults), func(candidate fault) bool { return !selection.MatchString(candidate.name) })
	for round := range *roundsFlag {
		for _, index := range c.random.Perm(len(faults)) {
			c.injectFault(round, faults[index])
		}
	}
}

func newCampaign(f *fixture) *campaign {
	return &campaign{fixture: f, random: rand.New(rand.NewPCG(*seedFlag, 0)), images: map[*devcluster.Process]string{}}
}

// injectFault returns once the cluster has recovered from injected.
func (c *campaign) injectFault(round int, injected fault) {
	c.logStep("seed %d, round %d: %s", *seedFlag, round, injected.name)
	injected.inject(c)
	c.expectAvailability()
	c.waitUntilHealthy()
}

func chooseElement[T any](c *campaign, choices []T) T { return choices[c.random.IntN(len(choices))] }

func (c *campaign) flipCoin() bool { return c.random.IntN(2) == 0 }

// sleepUpTo waits for a seeded time, which varies the state that the next step meets.
func (c *campaign) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(c.random.Int64N(int64(limit))))
}

// chooseReplica returns the leader of mainShard half of the time, and otherwise a follower.
func (c *campaign) chooseReplica() *devcluster.Process {
	leader, followers := c.findRoles()
	target := chooseElement(c, append(followers, leader, leader))
	c.logStep("  target %s, leader %s", target.Name, leader.Name)
	return target
}

func TestPromisesHoldUnderSeededFaults(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fixtureOptions{
		Options:    devcluster.Options{Shards: []entry.ShardName{mainShard, "nl/ams", "de/ham"}, NodeCount: 4, ViewCount: 2},
		hasProxies: true,
	})
	relay := startTamperingRelay(f)
	// One view reads through the tampering relay, and the brief consumers fall back to it.
	f.Views[0].Command = append(f.Views[0].Command, "--relay", relay.address)
	f.startLoad(newFullLoad(relay.address, f.Views[0].Address))
	runCampaign(f, slices.Concat(processFaults, networkFaults, storageFaults))
	requiredCounts := []string{"saved", "delivered", "heads", "view_reads", "compared_digests", "key_reads", "scanned_markers"}
	if *faultsFlag == "" {
		requiredCounts = append(requiredCounts, "outages", "refused", "unknown", "forgeries", "erased_events", "delivered_stubs", "checkpoints", "restored_digests")
	}
	requireNoViolation(t, f.finishHistory(), requiredCounts...)
	if counts := relay.countAlterations(); *faultsFlag == "" && len(counts) != len(alterations) {
		t.Errorf("the relay sent only %v, expected each of its %d alterations", counts, len(alterations))
	}
}

func TestPromisesHoldUnderSeededDiskFailures(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fixtureOptions{
		Options:        devcluster.Options{Shards: []entry.ShardName{mainShard, "nl/ams"}, ViewCount: 2},
		isInstrumented: true,
	})
	f.startLoad(newFullLoad())
	runCampaign(f, diskFailures)
	requireNoViolation(t, f.finishHistory(), "saved", "delivered", "view_reads", "scanned_markers", "met_conditions", "failed_conditions")
}

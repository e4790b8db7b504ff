package promises

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/test/promises/checker"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/recorder"
)

var longFlag = flag.Bool("long", false, "also run the campaigns with port openings, revocations, retention, recoveries and an upgrade")

// countryShard takes the events of a port until that port opens.
const countryShard entry.ShardName = "nl"

// lifecycleFaults overlap an operator's changes with faults, or make a process slow or restart in place.
var lifecycleFaults = []fault{
	{"open a port", func(c *campaign) { c.openPort(c.overlapBriefFaults) }},
	{"revoke a key during brief faults", func(c *campaign) { c.revokeCountryKey(c.overlapBriefFaults) }},
	{"revoke a key during an outage", (*campaign).revokeDuringOutage},
	{"erase by age during brief faults", func(c *campaign) { c.eraseByAge(c.overlapBriefFaults) }},
	{"slow one node", (*campaign).slowOneNode},
	{"slow one node's clients", (*campaign).slowClientLink},
	{"kill views repeatedly", (*campaign).killViewsRepeatedly},
}

func skipUnlessLong(t *testing.T) {
	if !*longFlag {
		t.Skip("needs -long")
	}
}

// newLevel2Load adds the operations that need feature level 2 to the full load.
func newLevel2Load() recorder.LoadOptions {
	load := newFullLoad()
	load.HoldInterval, load.OwnReadInterval = 2*load.EraseInterval, load.ReadInterval
	return load
}

func (f *fixture) getRecordedShard(name entry.ShardName) *recorder.Shard {
	return *findFirst(f.recorder.ListShards(), func(shard *recorder.Shard) bool { return shard.Name == name })
}

// startCommand repeats a command until it succeeds, as an operator would during faults. The result waits for that.
func (c *campaign) startCommand(arguments ...string) (waitForSuccess func()) {
	ctx, done := c.newContext(), make(chan harness.Result, 1)
	go func() {
		result := c.Run("", arguments...)
		for ; result.ExitCode != 0 && ctx.Err() == nil; result = c.Run("", arguments...) {
			c.logStep("  %q failed: %.300s", arguments, result.Stderr)
			time.Sleep(maxFaultDuration / 4)
		}
		done <- result
	}()
	return func() { (<-done).RequireExitCode(c.t, 0) }
}

// openPort splits a new port from countryShard while its writers run, and revokes a key meanwhile.
func (c *campaign) openPort(injectFaults func()) {
	port := entry.ShardName(fmt.Sprintf("nl/p%02d", len(c.recorder.ListShards())))
	opening, err := c.load.StartPortOpening(c.newContext(), c.getRecordedShard(countryShard), port)
	c.requireNoError("start the port's writers", err)
	c.revokeCountryKey(func() {
		waitForCreation := c.startCommand("shard", "create", string(port))
		injectFaults()
		waitForCreation()
	})
	c.requireNoError("follow the split", opening.Finish(c.newContext()))
}

func (c *campaign) startCountryKey() *recorder.CountryKey {
	key, err := c.load.StartCountryKey(c.newContext(), mainShard.GetCountry())
	c.requireNoError("grant a key in every shard", err)
	return key
}

// revokeUntilSaved makes no further attempt once one shard has the revocation.
func revokeUntilSaved(ctx context.Context, key *recorder.CountryKey) {
	for key.Revoke(ctx) == 0 && ctx.Err() == nil {
		time.Sleep(maxFaultDuration / 4)
	}
}

func (c *campaign) revokeCountryKey(injectFaults func()) {
	key, ctx, delay := c.startCountryKey(), c.newContext(), time.Duration(c.random.Int64N(int64(maxFaultDuration)))
	var revocation sync.WaitGroup
	revocation.Go(func() {
		time.Sleep(delay)
		revokeUntilSaved(ctx, key)
	})
	injectFaults()
	revocation.Wait()
	c.requireNoError("complete the revocation", key.Finish(c.newContext()))
}

// revokeDuringOutage revokes a key while one shard has no majority, so that the nodes must complete the revocation.
func (c *campaign) revokeDuringOutage() {
	key := c.startCountryKey()
	killedNodes := excludeNodes(c.listReplicas(mainShard), c.chooseReplica())
	for _, process := range killedNodes {
		process.Kill()
	}
	c.expectAvailability(killedNodes...)
	ctx, cancel := context.WithTimeout(c.newContext(), 3*outageDuration)
	defer cancel()
	savedCount := key.Revoke(ctx)
	c.logStep("  %d shards saved the revocation during the outage", savedCount)
	if c.MustStart(killedNodes...); savedCount == 0 {
		revokeUntilSaved(c.newContext(), key)
	}
	c.requireNoError("complete the revocation", key.Finish(c.newContext()))
}

// eraseByAge gives countryShard a short retention period until it has erased what was saved during the faults.
func (c *campaign) eraseByAge(injectFaults func()) {
	c.MustRun("", "retention", "set", string(countryShard), "--erase-after", "1s")
	injectFaults()
	c.expectAvailability()
	head, err := c.Client.GetConfirmedHead(c.newContext(), countryShard, 0)
	c.requireNoError("get a head", err)
	harness.WaitUntil(c.t, fmt.Sprint("the sweep passes position ", head.Size), func() bool {
		type policy struct {
			SweptPosition uint64 `json:"swept_position"`
		}
		time.Sleep(maxFaultDuration / 4)
		return harness.DecodeLine[policy](c.t, c.MustRun("", "retention", "show", string(countryShard))).SweptPosition >= head.Size
	})
	c.MustRun("", "retention", "set", string(countryShard), "--erase-after", "never")
}

// stallRepeatedly keeps a process or link stalled for most of a few seconds. No stall lasts as long as an election
// timeout, so writers resend entries that the first replica still holds.
func (c *campaign) stallRepeatedly(stall, resume func()) {
	for endTime := time.Now().Add(4 * outageDuration); time.Now().Before(endTime); c.sleepUpTo(maxFaultDuration / 20) {
		stall()
		c.sleepUpTo(maxFaultDuration / 2)
		resume()
	}
}

func (c *campaign) slowOneNode() {
	target := c.chooseReplica()
	c.stallRepeatedly(func() { c.requireNoError("pause", target.Pause()) }, func() { c.requireNoError("resume", target.Resume()) })
}

func (c *campaign) slowClientLink() {
	target := c.chooseReplica()
	c.stallRepeatedly(func() { c.network.separateNodes(target.Name, clients) }, c.network.healLinks)
}

// killViewsRepeatedly keeps the views' caches and shared memory, so that each next process attaches to the rows.
func (c *campaign) killViewsRepeatedly() {
	for range 6 {
		target := chooseElement(c, c.Views)
		c.sleepUpTo(maxFaultDuration)
		target.Kill()
		c.sleepUpTo(maxFaultDuration / 2)
		c.MustStart(target)
	}
}

// requireTotalCounts fails the test unless some shard of h has each type of observation.
func requireTotalCounts(t *testing.T, h history.History, names ...string) {
	t.Helper()
	reports := checker.Check(h)
	for _, name := range names {
		if !slices.ContainsFunc(reports, func(report *checker.Report) bool { return report.Counts[name] > 0 }) {
			t.Errorf("the count %q is 0 in every shard", name)
		}
	}
}

var lifecycleCounts = []string{
	"routed_before_split", "routed_after_split", "revoked_grants", "legal_holds", "erasures_refused_by_holds",
	"retention_targets", "own_records", "denied_reads",
}

func TestPromisesHoldWhileOperatorsChangeTheCountry(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	f := startFixture(t, fixtureOptions{
		Options:    devcluster.Options{Shards: []entry.ShardName{mainShard, countryShard}, NodeCount: 5, ViewCount: 2},
		hasProxies: true, isInstrumented: true, scansSharedMemory: true,
	})
	f.startLoad(newLevel2Load())
	runCampaign(f, slices.Concat(lifecycleFaults, processFaults, networkFaults, storageFaults[:3], diskFailures[:1]))
	h := f.finishHistory()
	requireNoViolation(t, h, "saved", "delivered", "view_reads", "compared_digests", "scanned_markers")
	attachCount := 0
	for _, process := range f.Views {
		if len(f.shard.FindMarkers(f.sharedMemoryDirectories[process])) == 0 {
			t.Errorf("the search finds no event in the shared memory of %s", process.Name)
		}
		attachCount += strings.Count(readFile(t, process.LogFile), "rows attached")
	}
	t.Logf("views attached to their rows %d times", attachCount)
	if *faultsFlag == "" {
		if requireTotalCounts(t, h, lifecycleCounts...); attachCount == 0 {
			t.Error("no view attached to its rows")
		}
	}
}

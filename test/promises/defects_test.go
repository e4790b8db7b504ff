package promises

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/test/promises/checker"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/recorder"
)

// compareBuilds runs a scenario twice. The checker must pass the correct build, and must find a
// violation of promise in the build with defect.
func compareBuilds(t *testing.T, defect string, promise checker.Promise, load recorder.LoadOptions, runScenario func(f *fixture, isDefective bool)) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, selectedDefect := range map[string]string{"correct build": "", "defective build": defect} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, fixtureOptions{hasProxies: true, isInstrumented: true, defect: selectedDefect})
			f.startLoad(load)
			runScenario(f, selectedDefect != "")
			if h := f.finishWithLogOnly(); selectedDefect == "" {
				requireNoViolation(t, h, "saved", "delivered")
			} else {
				requireViolation(t, h, promise)
			}
		})
	}
}

func TestCheckerCatchesReceiptsBeforeTheCommit(t *testing.T) {
	compareBuilds(t, "receipt-before-commit", checker.DurableReceipt, plainLoad, func(f *fixture, _ bool) {
		leader, _ := f.findRoles()
		pinned, err := f.shard.ConnectPinnedWriter(f.newContext(), leader.Name)
		f.requireNoError("connect to the leader", err)
		pinned.Start(1000, 0)
		f.network.separateNodes(leader.Name, listNames(f.Nodes)...)
		harness.WaitUntil(f.t, "another node leads", func() bool { return f.MustFindLeader(mainShard) != leader })
		pinned.Stop(f.newContext())
		leader.Kill()
	})
}

func TestCheckerCatchesAMissingFsync(t *testing.T) {
	compareBuilds(t, "no-fsync", checker.DurableReceipt, plainLoad, func(f *fixture, isDefective bool) {
		f.appendEntries(10)
		for _, process := range f.Nodes {
			f.requireNoError("pause", process.Pause())
		}
		for _, process := range f.Nodes {
			f.requireNoError("cut the power", process.SimulateReboot())
		}
		f.load.Abort()
		f.MustStart(f.Nodes...)
		if isDefective {
			f.RecoverRegistry()
			// Logs that end before their segments leave no replica current.
			harness.WaitUntil(f.t, "the shard is recovered", func() bool { return f.RecoverWithLoss(string(mainShard)).ExitCode == 0 })
		}
	})
}

func TestCheckerCatchesAMissingRestartRule(t *testing.T) {
	compareBuilds(t, "no-restart-rule", checker.DurableReceipt, plainLoad, func(f *fixture, isDefective bool) {
		holder := loseOneOfTwoCopies(f, func(process *devcluster.Process, image string) { f.restoreDisk(process, image, true) })
		if !isDefective {
			expectOutageUntilStarted(f, holder)
		}
	})
}

func TestCheckerCatchesTwoSavesWithOneCondition(t *testing.T) {
	load := plainLoad
	load.ConditionalRate = 150
	compareBuilds(t, "stale-lookup", checker.Conditions, load, func(f *fixture, _ bool) {
		harness.WaitUntil(f.t, "300 conditions have failed", func() bool {
			failureCount := 0
			f.shard.Record(func(h *history.Shard) {
				for _, a := range h.Appends {
					if hasFailedCondition(a) {
						failureCount++
					}
				}
			})
			return failureCount >= 300
		})
	})
}

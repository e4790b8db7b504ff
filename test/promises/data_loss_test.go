package promises

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/wal"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// loseOneOfTwoCopies saves entries on only two replicas, kills both, applies loseData to one, and lets
// that one meet the lagging third. It returns the dead replica, which holds the only intact copy.
func loseOneOfTwoCopies(f *fixture, loseData func(process *devcluster.Process, oldImage string)) *devcluster.Process {
	damaged, holder, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	damaged.Kill()
	image := f.copyDisk(damaged)
	f.MustStart(damaged)
	f.waitUntilHealthy()
	f.network.separateNodes(lagging.Name, damaged.Name, holder.Name)
	f.expectAvailability(lagging)
	// Killing the lagging replica discards the messages that the partition holds back.
	for _, process := range f.Nodes {
		process.Kill()
	}
	f.network.healLinks()
	loseData(damaged, image)
	f.MustStart(damaged, lagging)
	return holder
}

func expectOutageUntilStarted(f *fixture, holder *devcluster.Process) {
	f.expectAvailability(f.Nodes...)
	f.MustStart(holder)
	f.expectAvailability()
}

func TestReplicaThatLostAcknowledgedEntriesWaitsForTheOnlyOtherCopy(t *testing.T) {
	t.Parallel()
	for name, loseData := range map[string]func(*fixture) *devcluster.Process{
		"wiped disk": func(f *fixture) *devcluster.Process {
			return loseOneOfTwoCopies(f, func(process *devcluster.Process, _ string) { f.requireNoError("wipe", process.Wipe()) })
		},
		"old image with the marker": func(f *fixture) *devcluster.Process {
			return loseOneOfTwoCopies(f, func(process *devcluster.Process, image string) { f.restoreDisk(process, image, false) })
		},
		"corrupt last entry": corruptOneOfTwoCopies,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, fixtureOptions{hasProxies: true})
			f.startLoad(plainLoad)
			expectOutageUntilStarted(f, loseData(f))
			requireNoViolation(t, f.finishHistory(), "saved", "outages")
		})
	}
}

// corruptOneOfTwoCopies is loseOneOfTwoCopies with damage to the write-ahead log's copy of the last
// acknowledged entry.
func corruptOneOfTwoCopies(f *fixture) (holder *devcluster.Process) {
	repeatUntilCorrupted(f, func() (isCorrupted bool) {
		holder = loseOneOfTwoCopies(f, func(process *devcluster.Process, _ string) {
			isCorrupted = corruptEntry(f, process, []byte(f.shard.GetLatestEvent().Type), damageLastBatch, damageEarlierBatch)
		})
		return isCorrupted
	})
	return holder
}

// repeatUntilCorrupted runs attempt, which stops nodes and calls corruptEntry, until that finds its
// entry. A node can wipe or release the entry's file just before it stops.
func repeatUntilCorrupted(f *fixture, attempt func() (isCorrupted bool)) {
	const attemptLimit = 5
	for range attemptLimit {
		if attempt() {
			return
		}
		for _, process := range f.Nodes {
			process.Kill()
		}
		f.MustStart(f.Nodes...)
		f.waitUntilHealthy()
		f.appendEntries(1)
	}
	f.t.Fatalf("the write-ahead log lacked the entry to damage in %d attempts", attemptLimit)
}

// damageKind is what a flipped bit does to the replay of a write-ahead log.
type damageKind int

const (
	// damageUnusedSpace changes no record: the bit is in a recycled file or an incomplete write.
	damageUnusedSpace damageKind = iota
	// damageLastBatch looks like a torn write, unless the restart marker names the batch.
	damageLastBatch
	// damageEarlierBatch is a wal.CorruptionError.
	damageEarlierBatch
)

// corruptEntry flips a bit in the last occurrence of pattern in a file of the write-ahead log, provided that
// the damage is one of kinds, and reports whether it did.
func corruptEntry(f *fixture, process *devcluster.Process, pattern []byte, kinds ...damageKind) bool {
	directory := filepath.Join(process.DataDirectory, "wal")
	intact, err := wal.Check(directory, "", nil)
	f.requireNoError("check the write-ahead log", err)
	paths, err := filepath.Glob(filepath.Join(directory, "*.wal"))
	f.requireNoError("list the write-ahead log", err)
	for _, path := range slices.Backward(paths) {
		content, err := os.ReadFile(path)
		f.requireNoError("read the write-ahead log", err)
		offset := bytes.LastIndex(content, pattern)
		if offset < 0 {
			continue
		}
		f.requireNoError("damage the write-ahead log", os.WriteFile(path, flipBit(slices.Clone(content), offset), 0o600))
		kind := classifyDamage(f, directory, intact)
		if slices.Contains(kinds, kind) {
			return true
		}
		f.t.Logf("offset %d of %s has damageKind %d, expected one of %v", offset, path, kind, kinds)
		f.requireNoError("restore the write-ahead log", os.WriteFile(path, content, 0o600))
	}
	return false
}

// classifyDamage compares the write-ahead log in directory with intact, its report before the damage.
func classifyDamage(f *fixture, directory string, intact wal.Report) damageKind {
	report, err := wal.Check(directory, "", nil)
	if report.Damage != nil {
		return damageEarlierBatch
	}
	f.requireNoError("check the damaged write-ahead log", err)
	if report.LastSequence < intact.LastSequence {
		return damageLastBatch
	}
	return damageUnusedSpace
}

// rebootWithCorruptLog stops every node as a reboot does, and damages an entry in the leader's write-ahead log.
func rebootWithCorruptLog(f *fixture) {
	repeatUntilCorrupted(f, func() bool {
		damaged := f.MustFindLeader(mainShard)
		// Damage to the last write would pass for a torn one, so later entries must follow it. Their receipts do not
		// prove that they do, since the followers commit without the leader's disk.
		// On a slow machine, a node's first wipe of its log falls among them, so there are several candidates.
		var eventTypes [][]byte
		for range 8 {
			eventTypes = append(eventTypes, []byte(f.shard.GetLatestEvent().Type))
			f.appendEntries(1)
		}
		f.appendEntries(2)
		for _, process := range f.Nodes {
			f.requireNoError("reboot", process.SimulateReboot())
		}
		return slices.ContainsFunc(eventTypes, func(eventType []byte) bool { return corruptEntry(f, damaged, eventType, damageEarlierBatch) })
	})
}

func TestOnlyReplicaKeepsEveryReceiptThroughPowerLoss(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fixtureOptions{Options: devcluster.Options{ReplicaCount: 1}, isInstrumented: true})
	f.startLoad(plainLoad)
	for range 5 {
		f.appendEntries(1)
		f.requireNoError("cut the power", f.Nodes[0].SimulateReboot())
		f.MustStart(f.Nodes...)
	}
	requireNoViolation(t, f.finishHistory(), "saved")
}

// Without the restart marker, no node detects damage to its last batch. The peers' answers must restore the entry.
func TestRebootWithACorruptLastBatchKeepsEveryReceiptWithoutRecover(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fixtureOptions{})
	repeatUntilCorrupted(f, func() bool {
		damaged, lagging := f.Nodes[0], f.Nodes[2]
		f.waitUntilHealthy()
		lagging.Kill()
		f.expectAvailability(lagging)
		// The last receipt depends on the copy that is damaged.
		f.appendEntries(3)
		for _, process := range f.Nodes {
			f.requireNoError("reboot", process.SimulateReboot())
		}
		return corruptEntry(f, damaged, []byte(f.shard.GetLatestEvent().Type), damageLastBatch)
	})
	f.MustStart(f.Nodes[0], f.Nodes[2])
	expectOutageUntilStarted(f, f.Nodes[1])
	f.startLoad(plainLoad)
	requireNoViolation(t, f.finishHistory(), "saved")
}

func TestRecoverKeepsEveryReceiptAfterARebootWithACorruptLog(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fixtureOptions{})
	f.startLoad(plainLoad)
	rebootWithCorruptLog(f)
	f.MustStart(f.Nodes...)
	f.expectAvailability(f.Nodes...)
	harness.WaitUntil(t, "status names recover", func() bool { return strings.Contains(f.Run("", "status").Stdout, "chainlog recover") })
	// The other disks may be old images, so recover asks for a loss, although the check below finds none.
	f.RecoverWithLoss("nl/*").RequireExitCode(t, 0)
	f.waitUntilHealthy()
	requireNoViolation(t, f.finishHistory(), "saved", "outages")
}

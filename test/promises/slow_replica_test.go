package promises

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// The follower's fault lasts until every receipt and a signed head have arrived, so neither can have
// waited for it.
func TestReceiptsAndHeadsDoNotWaitForAFaultyFollower(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*fixture, *devcluster.Process) (endFault func()){
		"killed": func(f *fixture, follower *devcluster.Process) func() {
			follower.Kill()
			return func() { f.MustStart(follower) }
		},
		"paused": func(f *fixture, follower *devcluster.Process) func() {
			f.requireNoError("pause", follower.Pause())
			return func() { f.requireNoError("resume", follower.Resume()) }
		},
		"stalled disk": func(f *fixture, follower *devcluster.Process) func() {
			f.setDiskFailure("stall", follower)
			return func() { f.setDiskFailure("", follower) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, fixtureOptions{isInstrumented: true})
			f.startLoad(plainLoad)
			_, followers := f.findRoles()
			endFault := injectFault(f, followers[0])
			// The leader stops sending to a follower that has not acknowledged 16 MiB.
			f.appendPadding(20 << 20)
			position := f.appendEntries(50)
			_, err := f.readUntil(f.openConsumer(""), position)
			f.requireNoError("read the acknowledged entries", err)
			f.expectAvailability(followers[0])
			endFault()
			f.waitUntilHealthy()
			requireNoViolation(t, f.finishHistory(), "saved", "delivered")
		})
	}
}

// appendPadding saves byteCount bytes of random payloads in mainShard.
func (f *fixture) appendPadding(byteCount int) {
	writer := f.Client.NewWriter(mainShard, client.WriterOptions{Timeout: harness.Timeout})
	defer writer.Close()
	payload := make([]byte, 512<<10)
	for range byteCount / len(payload) {
		rand.Read(payload)
		_, err := writer.Append(f.newContext(), entry.Event{Type: "padding", Key: []byte("padding"), Payload: payload})
		f.requireNoError("append padding", err)
	}
}

func TestLeaderWithAStalledDiskHandsOverAndLosesNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fixtureOptions{isInstrumented: true})
	f.startLoad(plainLoad)
	stalled, followers := f.findRoles()
	f.setDiskFailure("stall", stalled)
	waitForSuccessor(f, stalled, followers[0])
	f.expectAvailability(stalled)
	harness.WaitUntil(t, "status reports the stall", func() bool { return strings.Contains(f.Run("", "status").Stdout, "disk_stalled") })
	// The writes that waited for the disk are lost.
	f.requireNoError("cut the power", stalled.SimulateReboot())
	f.setDiskFailure("", stalled)
	f.MustStart(stalled)
	f.waitUntilHealthy()
	requireNoViolation(t, f.finishHistory(), "saved", "delivered")
}

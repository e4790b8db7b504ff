package shard

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

func TestFollowersAboveTheReserveStoreNoMoreThanFitsBetweenTwoDiskChecks(t *testing.T) {
	const freeBytes, messageBytes = 100 << 20, 1 << 20
	env := Environment{Self: 1, Monitor: replica.NewMonitor(1, func() replica.Time { return replica.Time{} })}
	follower := &Runner{peerDirectory: peerDirectory{&env, "nl/rtm"}}
	follower.status.Store(&status{})
	// The message starts with the format's version and the kind of a bundle.
	message := append([]byte{1, 3}, make([]byte, messageBytes-2)...)
	for range 2 {
		env.SetFreeBytes(freeBytes, false)
		admittedBytes := int64(0)
		for admittedBytes < freeBytes && follower.admitMessage(message) {
			admittedBytes += messageBytes
		}
		if admittedBytes < finalEntryBytes || admittedBytes*diskBytesPerEntryByte > freeBytes-16<<20 {
			t.Fatalf("with %d bytes free, the followers admitted %d bytes of entries", freeBytes, admittedBytes)
		}
	}
}

func TestMessageAboveTheBudgetIsAdmittedAboveTheReserveAndLeavesTheFinalBytes(t *testing.T) {
	var env Environment
	env.SetFreeBytes(minFreeBytes, false)
	if !env.followerSpace.takeBytes("nl/rtm", 2*finalEntryBytes) {
		t.Fatal("a message above the budget was refused, so its replica could never catch up")
	}
	env.SetFreeBytes(minFreeBytes/2, true)
	if !env.followerSpace.takeBytes("nl/ams", 1<<10) {
		t.Fatal("a quiet shard was refused as soon as the node fell below its reserve")
	}
}

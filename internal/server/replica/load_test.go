package replica

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/verifier"
)

const loadBytesPerSecond = 2 * busyBytesPerSecond

// runLoad appends loadBytesPerSecond through whichever replica leads.
func (g *instantGroup) runLoad(duration time.Duration) {
	prepared := &verifier.Prepared{Data: make([]byte, loadBytesPerSecond/(time.Second/busyTickInterval))}
	for range duration / busyTickInterval {
		for _, r := range g.replicas[1:] {
			if r.isLeader() {
				r.Submit(Submission{Prepared: prepared, Tag: 1})
			}
		}
		g.advanceTime(busyTickInterval)
	}
}

func TestFollowerOfABusyShardNeedsAtMostOneSnapshot(t *testing.T) {
	for outage, expectedCount := range map[time.Duration]int{2 * time.Second: 0, 6 * time.Second: 1} {
		g := newInstantGroup(t)
		g.frames, g.snapshotCount, g.snapshotDelay = nil, 0, 2*time.Second
		leader, follower := g.replicas[1], g.replicas[3]
		leader.config.RetainedBytes = 4 * loadBytesPerSecond / laggingRetentionFactor
		g.isolatedNode = 3
		g.runLoad(outage)
		g.isolatedNode = 0
		g.runLoad(8 * time.Second)
		if g.snapshotCount != expectedCount || follower.state.commit != leader.state.commit {
			t.Errorf("after an outage of %s, the follower is at index %d of %d after %d snapshots, expected %d",
				outage, follower.state.commit, leader.state.commit, g.snapshotCount, expectedCount)
		}
		if size := leader.log.countBytes(0, leader.state.commit); size > loadBytesPerSecond {
			t.Errorf("the leader still retains %d bytes, expected at most %d", size, loadBytesPerSecond)
		}
	}
}

func TestLeadershipOfABusyShardReturnsLate(t *testing.T) {
	g := newInstantGroup(t)
	g.frames = nil
	preferred := g.replicas[1]
	preferred.config.Placement.PreferredLeader = 1
	preferred.handOver()
	g.runLoad(busyPreferenceDelay - time.Second)
	if preferred.isLeader() {
		t.Fatalf("the leadership returned within %s", busyPreferenceDelay)
	}
	g.runLoad(2 * time.Second)
	if !preferred.isLeader() {
		t.Fatalf("the leadership did not return after %s", busyPreferenceDelay)
	}
	preferred.handOver()
	g.runLoad(2 * preferenceDelay)
	preferred.SetPlacement(preferred.config.Placement)
	if g.runLoad(time.Second); !preferred.isLeader() {
		t.Fatal("the operator's choice of leader was delayed")
	}
}

func TestReplicaAheadOfTheLeaderGetsOneSnapshotForEachHeartbeat(t *testing.T) {
	g := newInstantGroup(t)
	g.mayDisagree = true
	ahead := g.replicas[3]
	ahead.rejoin("it holds records that a recovery has lost")
	ahead.applied.Position = 1 << 40
	for range time.Second / busyTickInterval {
		g.advanceTime(busyTickInterval)
	}
	g.frames = g.frames[:0]
	g.advanceTime(heartbeatInterval)
	if !ahead.isAheadOfLeader || len(g.frames) > 10 {
		t.Errorf("the leader sent %d frames in one heartbeat interval to a replica with status %+v, expected at most 10", len(g.frames), ahead.GetStatus())
	}
}

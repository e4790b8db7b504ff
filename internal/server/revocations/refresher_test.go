package revocations

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// refresherFixture is the Refresher of node 1, whose shard also has nodes 2 and 3. Node 4 has other shards.
type refresherFixture struct {
	*Refresher
	t     *testing.T
	peers map[replica.NodeID]replica.Peer
}

// Schedule implements Waiter.
func (f *refresherFixture) Schedule() {}

func runRefresherTest(t *testing.T, scenario func(*refresherFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &refresherFixture{t: t, peers: map[replica.NodeID]replica.Peer{2: {IsAlive: true}, 3: {IsAlive: true}, 4: {IsAlive: true}}}
		f.Refresher = NewRefresher(func() map[replica.NodeID]replica.Peer { return maps.Clone(f.peers) }, func(node replica.NodeID) replica.Peer {
			return replica.Peer{IsAlive: node == 1 || f.peers[node].IsAlive, Session: f.peers[node].Session}
		})
		f.requireCurrent(false)
		f.recordAnswers(2, 3, 4)
		scenario(f)
	})
}

func (f *refresherFixture) setAlive(isAlive bool, nodes ...replica.NodeID) {
	for _, node := range nodes {
		f.peers[node] = replica.Peer{IsAlive: isAlive, Session: f.peers[node].Session + 1}
	}
}

func (f *refresherFixture) recordAnswers(nodes ...replica.NodeID) {
	for _, node := range nodes {
		f.RecordResult(f.GetRefresh(), node, true)
	}
	f.step(0)
}

func (f *refresherFixture) requireCurrent(expected bool) {
	f.t.Helper()
	if actual := f.IsCurrent([]replica.NodeID{1, 2, 3}, f); actual != expected {
		f.t.Fatalf("IsCurrent is %t, expected %t", actual, expected)
	}
	f.step(0)
}

func TestPausedNodeWaitsForAnswersThatFollowThePause(t *testing.T) {
	runRefresherTest(t, func(f *refresherFixture) {
		f.requireCurrent(true)
		earlier := f.GetRefresh()
		time.Sleep(minPauseDuration)
		f.requireCurrent(false)
		f.RecordResult(earlier, 4, true)
		f.recordAnswers(2, 3)
		f.requireCurrent(false)
		if f.RecordResult(f.GetRefresh(), 4, true); !f.step(0)[f] {
			f.t.Fatal("the end of the refresh does not schedule the waiter")
		}
		f.requireCurrent(true)
	})
}

func TestOnlyTheReturnOfAMajorityDelaysAShard(t *testing.T) {
	runRefresherTest(t, func(f *refresherFixture) {
		for _, node := range []replica.NodeID{2, 4, 3} {
			for _, isAlive := range []bool{false, true} {
				f.setAlive(isAlive, node)
				f.requireCurrent(true)
			}
			f.step(refreshSpacingTickCount)
			f.requireCurrent(true)
			f.recordAnswers(2, 3, 4)
		}
		f.setAlive(false, 2, 3)
		f.requireCurrent(true) // The replica refuses the entries.
		f.setAlive(true, 2)
		f.requireCurrent(false)
		f.RecordResult(f.GetRefresh(), 3, false)
		f.recordAnswers(2, 4)
		f.requireCurrent(true)
	})
}

func TestRefreshEndsWithoutAPeerThatDoesNotAnswer(t *testing.T) {
	for isAlive, tickCount := range map[bool]int{false: silentPeerTickCount, true: maxRefreshTickCount} {
		runRefresherTest(t, func(f *refresherFixture) {
			time.Sleep(minPauseDuration)
			f.setAlive(isAlive, 4)
			f.requireCurrent(false)
			f.recordAnswers(2, 3)
			f.step(tickCount - 1)
			f.requireCurrent(false)
			f.step(1)
			f.requireCurrent(true)
		})
	}
}

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// selectMoveFaults draws faults that cancel moves at any step, among cut links and dead nodes.
func (f *faultInjector) selectMoveFaults() {
	c, all := f.cluster, f.listGeneralFaults()
	f.faults = []func(*node){f.cancelMove, f.cancelMove, f.changeReplicaSet, f.killProcess, f.breakLink, drawElement(c, all), drawElement(c, all)}
	c.runUntil(progressTimeout, c.isConverged)
}

// cancelMove cancels the open move, or a new one from n, after a fault on one of the two nodes.
func (f *faultInjector) cancelMove(n *node) {
	c := f.cluster
	if f.changeReplicaSet(n); !c.isChangingSets() {
		return
	}
	members := c.listMembers()
	added := members[len(members)-1]
	c.runUntil(f.drawOutage(), func() bool { return added.getStatus().CanServe })
	c.runFor(c.drawDuration(0, 8*c.network.delay))
	drawElement(c, []func(*node){f.killProcess, f.isolateNode, f.breakLink})(drawElement(c, []*node{added, added, n}))
	if c.isChangingSets() && !c.getTargetSet().IsRollback {
		c.cancelMove()
	}
}

func TestRandomFaultsWhileMovesAreCancelled(t *testing.T) {
	requireNoViolation(t, func(o *options) { o.spareCount, o.cancelsMoves = 2, true })
}

// runMove runs script on a shard of nodes 1 to 3 that node 2 leads, beside the spare nodes 4 and 5.
func runMove(t *testing.T, script func(s *transcript, added *node)) {
	t.Helper()
	runWithLeader(t, options{replicaCount: 3, spareCount: 2, preferredLeader: 2}, func(s *transcript) { script(s, s.getNode(4)) })
}

func (s *transcript) waitForVoters(n *node, expected ...replica.NodeID) {
	s.waitUntil("the expected nodes vote", func() bool { return slices.Equal(n.getStatus().Voters, expected) })
}

// requireHead requires a new receipt, and that n publishes its head.
func (s *transcript) requireHead(n *node) {
	position := s.appendEntry().position
	s.waitUntil("the receipt has a head", func() bool { return n.process.publishedSize >= position })
}

// finishMove ends the older open set once nodes have activated the newer one.
func (s *transcript) finishMove(nodes ...*node) {
	s.waitUntil("the newest set is active", func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool { return n.getStatus().ActiveSet != s.getTargetSet().Number })
	})
	if s.isChangingSets() {
		s.endReplicaSet(s.listOpenSets()[0])
	}
}

func TestShardReturnsToTheOldSetWhenTheRegistryEndsTheActiveOne(t *testing.T) {
	runMove(t, func(s *transcript, added *node) {
		s.addReplicaSet(2, 3, 4)
		s.waitUntil("the new set is active", func() bool { return s.b.getStatus().ActiveSet == 2 })
		added.kill()
		s.endReplicaSet(s.getTargetSet())
		s.runFor(time.Second)
		s.requireHead(s.b)
		s.waitUntilConverged()
		s.addReplicaSet(2, 3, 5)
		s.requireRecovery()
	})
}

func TestWipedReplicaRejoinsAfterTheRegistryEndsTheSetOfALearner(t *testing.T) {
	runMove(t, func(s *transcript, added *node) {
		s.addReplicaSet(2, 3, 4)
		s.waitUntil("node 4 is a learner", func() bool { return len(s.b.getStatus().Learners) > 0 })
		added.kill()
		s.endReplicaSet(s.getTargetSet())
		s.runFor(time.Second)
		s.c.wipeDisk()
		s.requireRecovery()
	})
}

func TestCancellationEndsWhileBothNodesOfTheMoveAreDead(t *testing.T) {
	runMove(t, func(s *transcript, added *node) {
		s.a.kill()
		s.addReplicaSet(2, 3, 4)
		s.waitForVoters(s.b, 2, 3, 4)
		added.kill()
		s.cancelMove()
		s.finishMove(s.b, s.c)
		s.requireHead(s.b)
		s.addReplicaSet(2, 3, 5)
		s.waitUntilConverged()
	})
}

func TestMoveEndsBesideADeadNodeThatDoesNotVote(t *testing.T) {
	runMove(t, func(s *transcript, added *node) {
		s.c.wipeDisk()
		s.c.start()
		s.waitForVoters(s.b, 1, 2)
		s.c.kill()
		s.addReplicaSet(2, 3, 4)
		s.finishMove(s.b, added)
		s.requireHead(s.b)
		s.addReplicaSet(2, 4, 5)
		s.waitUntilConverged()
	})
}

func TestLossOfBothNodesOfAMoveKeepsTheMajority(t *testing.T) {
	runMove(t, func(s *transcript, added *node) {
		s.addReplicaSet(1, 2, 4)
		s.waitForVoters(s.b, 1, 2, 3, 4)
		s.c.kill()
		added.kill()
		s.requireHead(s.b)
		s.requireRecovery()
	})
}

func TestRemovedReplicaStoresItsRecordsBeforeItGivesUpItsLog(t *testing.T) {
	runWithLeader(t, options{replicaCount: 1, spareCount: 1, preferredLeader: 1}, func(s *transcript) {
		raftID := s.a.getStatus().RaftID
		s.addReplicaSet(2)
		s.waitUntil("node 2 is a learner", func() bool { return len(s.a.getStatus().Learners) > 0 })
		s.a.isRegistryFrozen = true
		position := s.appendEntry().position
		s.waitUntil("node 1 gives up its log", func() bool { return s.a.getStatus().RaftID != raftID })
		s.require(uint64(len(s.a.disk.stored)) >= position, "node 1 has stored %d records, expected %d", len(s.a.disk.stored), position)
	})
}

func TestLeaderDoesNotPromoteALearnerThatWasDeletedBetweenTwoMoves(t *testing.T) {
	runWithLeader(t, options{replicaCount: 1, spareCount: 1, preferredLeader: 1}, func(s *transcript) {
		s.addReplicaSet(2)
		s.waitUntil("B is a learner", func() bool { return len(s.a.getStatus().Learners) > 0 })
		s.a.isRegistryFrozen, s.b.isRegistryFrozen = true, true
		s.waitUntil("A is a learner", func() bool { return slices.Contains(s.a.getStatus().Learners, 1) })
		s.runFor(time.Second)
		s.a.isRegistryFrozen = false
		s.waitUntil("A deletes its replica", func() bool { return s.a.process.replica == nil })
		s.addReplicaSet(1)
		s.a.isRegistryFrozen, s.b.isRegistryFrozen = true, false
		s.runFor(time.Second)
		s.a.isRegistryFrozen = false
		s.requireRecovery()
	})
}

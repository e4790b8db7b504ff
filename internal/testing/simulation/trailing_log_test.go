package simulation

import (
	"testing"
	"time"
)

// killAheadOfLog syncs the store of n, whose WAL is stalled, and kills it before a queued Write leaves it.
func (s *transcript) killAheadOfLog(n *node) {
	s.waitUntil("the replica has applied every position", func() bool { return n.getStatus().AppliedPosition == s.checker.getSize() })
	s.waitUntil("the store is synced", func() bool { return uint64(len(n.disk.stored)) == s.checker.getSize() })
	s.require(n.isStoreAheadOfLog(), "the store of node %d must be ahead of its WAL", n.id)
	n.process.unsynced = nil
	n.kill()
	n.resume()
}

func TestReplicaWhoseStoreReachedItsFloorServesAfterARestart(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.a.cutPower()
		s.appendEntry()
		s.a.start()
		s.waitUntilCurrent(s.a)
		s.waitUntil("the floor is durable", func() bool { return len(s.a.process.unsynced) == 0 })
		s.a.stallLog(time.Hour)
		s.killAheadOfLog(s.a)
		// No further entry arrives, and without C no set of reports is complete.
		s.c.kill()
		s.a.start()
		s.waitUntil("A serves", func() bool { return s.a.getStatus().CanServe })
	})
}

func TestLeaderWhoseLogDelaysAMembershipChangeHandsOver(t *testing.T) {
	runWithLeader(t, options{replicaCount: 3, spareCount: 1, preferredLeader: 2}, func(s *transcript) {
		s.b.stallLog(time.Hour)
		lastIndex := s.b.getStatus().LastIndex
		s.addReplicaSet(1, 2, 3, 4)
		s.waitUntil("B proposes a change", func() bool { return s.b.getStatus().LastIndex > lastIndex })
		gap := s.measureReceiptGap(func() {})
		s.require(gap < 1200*time.Millisecond, "the next receipt took %s", gap)
	})
}

func TestNewLeaderWhoseLogDelaysItsFirstEntryHandsOver(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.b.kill()
		s.b.start()
		s.waitUntil("a leader is elected", func() bool { return s.findLeader() != nil })
		s.findLeader().stallLog(time.Hour)
		gap := s.measureReceiptGap(func() {})
		s.require(gap < 1500*time.Millisecond, "the next receipt took %s", gap)
	})
}

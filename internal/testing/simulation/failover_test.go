package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// The durations in this file are virtual, with a round trip and an fsync of at most 1 ms each.

func TestReceiptsResumeQuicklyAfterLeaderFault(t *testing.T) {
	for name, test := range map[string]struct {
		fault  func(*transcript)
		maxGap time.Duration
	}{
		"kill":         {func(s *transcript) { s.b.kill() }, 60 * time.Millisecond},
		"pause":        {func(s *transcript) { s.b.pause(time.Minute) }, 450 * time.Millisecond},
		"power loss":   {func(s *transcript) { s.b.cutPower() }, 450 * time.Millisecond},
		"isolation":    {func(s *transcript) { s.network.isolateNode(s.b) }, 450 * time.Millisecond},
		"stalled disk": {func(s *transcript) { s.b.stallDisk(time.Minute) }, 350 * time.Millisecond},
		"deaf leader":  {func(s *transcript) { s.network.blockLink(s.a, s.b); s.network.blockLink(s.c, s.b) }, 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLeader(t, threeLedByB, func(s *transcript) {
				s.startWriter(5 * time.Millisecond).limit = 100
				s.runFor(s.drawDuration(20*time.Millisecond, 70*time.Millisecond))
				gap := s.measureReceiptGap(func() { test.fault(s) })
				s.require(gap <= test.maxGap, "the receipt gap is %s, expected at most %s", gap, test.maxGap)
				s.requireRecovery()
			})
		})
	}
}

func TestCandidateWithStalledDiskDoesNotWin(t *testing.T) {
	runWithLeader(t, options{replicaCount: 3, preferredLeader: 1}, func(s *transcript) {
		term := s.a.getStatus().Term
		s.a.kill()
		s.b.kill()
		s.c.kill()
		s.a.stallDisk(time.Hour)
		for _, n := range s.nodes {
			n.start()
			n.process.monitor.SetDeclinesLeadership(n != s.a)
		}
		s.waitUntil("A campaigns", func() bool { return s.a.getStatus().Term > term })
		s.require(s.b.getStatus().Term == term, "A must be the first candidate")
		s.requireNoElection(s.a)
		s.a.kill()
		s.requireRecovery()
	})
}

func TestResumedLeaderIssuesNoReceiptInItsOldTerm(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		for index := range 5 {
			s.waitUntilLeads(s.b)
			s.b.pause(time.Hour)
			overlapping, read := s.b.submitEntry(0, index, func(response) {}), s.b.requestRead()
			successorReceipt := s.appendEntry()
			s.runFor(300 * time.Millisecond)
			laterRead := s.b.requestRead()
			s.b.resume()
			// The old leader may only forward the entry to its successor.
			result := s.waitForResponse(overlapping)
			s.require(result.err != nil || result.position > successorReceipt.position && !s.b.getStatus().IsLeader, "the old leader issued a receipt of its own")
			s.waitForResponse(read)
			s.waitForResponse(laterRead)
		}
		s.requireRecovery()
	})
}

func TestIsolatedLeaderAnswersUnknownAndThenRefuses(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.network.isolateNode(s.b)
		pending, read := s.submitNext(s.b), s.b.requestRead()
		result := s.waitForResponse(pending)
		s.require(result.wasProposed && result.err.Code == entry.CodeOutcomeUnknown, "response is %+v", result)
		s.require(s.waitForResponse(read).err != nil, "the isolated leader confirmed a read")
		s.requireRefusal(s.submitNext(s.b), entry.CodeNoQuorum)
		s.requireRecovery()
	})
}

func TestRetryAfterFailoverReturnsTheOriginalReceipt(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		original := s.appendEntry()
		s.b.kill()
		s.savedCount--
		s.require(s.appendEntry() == original, "the retry got another receipt")
	})
}

func TestLeaderClockTenYearsAheadExpiresNoGrant(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		// The writer's grant expires after a year, and the checker rejects any future timestamp.
		s.b.clockError = tenYears
		s.runFor(time.Second)
		s.appendEntry()
		s.c.kill()
		s.runFor(time.Second)
		s.appendEntry()
		s.require(s.findLeader() == s.b, "B must have led throughout")
	})
}

func TestLoneAppendTakesOneRoundTripAndOneFsync(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		const oneWay, fsync = 10 * time.Millisecond, 40 * time.Millisecond
		s.network.delay = oneWay
		for _, n := range s.nodes {
			n.syncDelay = fsync
		}
		s.a.stallDisk(time.Hour)
		for range 20 {
			s.runFor(time.Second)
			latency := s.measureReceiptGap(func() {})
			s.require(latency <= 2*oneWay+fsync+fsync/4, "the append took %s", latency)
		}
	})
}

func TestIdleShardSendsOnlyRareHeartbeats(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.runFor(time.Second)
		before := s.network.replicaFrameCount
		s.runFor(time.Minute)
		count := s.network.replicaFrameCount - before
		s.require(count <= 4*13, "%d messages in an idle minute, expected at most 13 heartbeat rounds", count)
		for _, n := range s.nodes {
			s.require(n.process.replica.GetTickInterval() == time.Second, "node %d ticks often", n.id)
		}
	})
}

func TestStallsOfASaturatedMachineCauseNoElection(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		term := s.b.getStatus().Term
		s.startWriter(100 * time.Millisecond)
		for range 20 {
			// The whole machine stops, then its shared disk, then one process.
			for _, n := range s.nodes {
				n.pause(time.Second)
			}
			s.runFor(1200 * time.Millisecond)
			for _, n := range s.nodes {
				n.stallDisk(time.Second)
			}
			s.runFor(1200 * time.Millisecond)
			drawElement(s.cluster, s.nodes).pause(200 * time.Millisecond)
			s.runFor(400 * time.Millisecond)
		}
		s.require(s.b.getStatus().Term == term, "the term rose from %d", term)
	})
}

func TestBacklogOfOneDiskAtATimeCausesNoElectionAndNoDelay(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		term := s.b.getStatus().Term
		for range 3 {
			for _, n := range s.nodes {
				n.stallDisk(900 * time.Millisecond)
				for range 10 {
					latency := s.measureReceiptGap(func() {})
					s.require(latency < 10*time.Millisecond, "an append took %s while the disk of node %d trailed", latency, n.id)
					s.runFor(100 * time.Millisecond)
					s.require(n.process.publishedSize == s.checker.getSize(), "node %d serves %d of %d positions", n.id, n.process.publishedSize, s.checker.getSize())
				}
			}
		}
		s.require(s.b.getStatus().Term == term, "the term rose from %d", term)
	})
}

func TestReceiptsAheadOfTheLeadersDiskSurviveTheLossOfAllPower(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.b.stallLog(time.Hour)
		for range 5 {
			s.appendEntry()
		}
		s.require(s.findLeader() == s.b && len(s.b.process.unsynced) >= 5, "B must have issued the receipts without its disk")
		s.killAheadOfLog(s.b)
		s.rebootAll()
		s.requireRecovery()
	})
}

func TestFollowerCutOffFromTheLeaderDoesNotDeposeIt(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		term := s.b.getStatus().Term
		s.network.disconnectPair(s.a, s.b)
		s.requireNever("the term rose", func() bool { return s.c.getStatus().Term > term })
		s.requireRecovery()
	})
}

func TestDrainingNodeHandsOverAndLeadsAgainAfterwards(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		p := s.b.process
		gap := s.measureReceiptGap(func() { p.run(func() { p.monitor.SetDeclinesLeadership(true) }) })
		s.require(gap < 20*time.Millisecond, "the handover took %s", gap)
		s.requireNoElection(s.b)
		p.run(func() { p.monitor.SetDeclinesLeadership(false) })
		s.waitUntilLeads(s.b)
	})
}

func TestFarBehindReplicaCatchesUpFromSnapshot(t *testing.T) {
	runWithLeader(t, options{replicaCount: 3, preferredLeader: 2, retainedBytes: 1}, func(s *transcript) {
		raftID := s.a.getStatus().RaftID
		s.network.isolateNode(s.a)
		s.startWriter(50 * time.Millisecond).limit = 200
		s.runFor(4 * time.Second)
		s.network.restoreAllLinks()
		s.waitUntil("A fetches records", func() bool { return s.a.process.isCatchingUp })
		s.requireRecovery()
		s.require(s.a.getStatus().RaftID == raftID, "A must keep its Raft ID")
	})
}

func TestShardGrowsFromOneToSevenReplicasAndMoves(t *testing.T) {
	runWithLeader(t, options{replicaCount: 1, spareCount: 7, preferredLeader: 1}, func(s *transcript) {
		all := []replica.NodeID{1, 2, 3, 4, 5, 6, 7, 8}
		for _, bounds := range [][2]int{{0, 2}, {0, 3}, {0, 4}, {0, 5}, {0, 6}, {0, 7}, {1, 8}, {2, 8}, {3, 8}, {4, 8}, {5, 8}, {6, 8}, {7, 8}} {
			nodes := all[bounds[0]:bounds[1]]
			s.addReplicaSet(nodes...)
			s.appendEntry()
			s.waitUntilConverged()
			s.waitUntil("the voters are the new set", func() bool { return s.findLeader() != nil && slices.Equal(s.findLeader().getStatus().Voters, nodes) })
		}
	})
}

func TestIdleShardDerivesOneCheckpointOnTime(t *testing.T) {
	runWithLeader(t, options{replicaCount: 2, preferredLeader: 1}, func(s *transcript) {
		size := s.checker.getSize()
		s.runFor(verifier.CheckpointInterval - 5*time.Second)
		s.require(s.checker.getSize() == size, "the checkpoint came early")
		s.runFor(time.Minute)
		s.require(s.checker.getSize() == size+1 && s.checker.chain[size].Entry.Kind == entry.KindCheckpoint, "expected one checkpoint")
		s.require(s.waitForResponse(s.a.requestCheckpoint()).position == size+2, "expected a checkpoint on request")
	})
}

func TestShardWithoutEventsGetsOneCheckpointEachDay(t *testing.T) {
	runWithLeader(t, options{replicaCount: 2, preferredLeader: 1}, func(s *transcript) {
		size := s.waitForResponse(s.a.requestCheckpoint()).position
		for halfDayCount := range uint64(5) {
			s.skippedTime = time.Duration(halfDayCount) * replica.IdleCheckpointInterval / 2
			for _, n := range s.nodes {
				n.clockError = s.skippedTime
			}
			s.runFor(time.Minute)
			s.require(s.checker.getSize() == size+halfDayCount/2, "expected one checkpoint for each full day")
		}
	})
}

func TestFullQueueRefusesWithARetryHint(t *testing.T) {
	runWithLeader(t, options{replicaCount: 1, preferredLeader: 1}, func(s *transcript) {
		s.a.stallDisk(time.Hour)
		prepared := &verifier.Prepared{Data: make([]byte, 1<<20)}
		for range 100 {
			r := s.a.sendRequest(func(target *replica.Replica, tag *request) {
				target.Submit(replica.Submission{Prepared: prepared, Tag: tag})
			}, func(response) {})
			if r.isFinished {
				s.requireRefusal(r, entry.CodeOverloaded)
				s.require(r.response.err.RetryAfter > 0, "the refusal has no retry hint")
				return
			}
		}
		s.failf("the leader queued 100 MiB")
	})
}

func TestLostQueriesOfAShardWithoutALeaderCauseNoMessageStorm(t *testing.T) {
	testutil.SkipIfShort(t)
	runTranscript(t, options{replicaCount: 7}, func(s *transcript) {
		// Every node queries every other, since the founder cannot make its term durable.
		s.a.stallDisk(time.Hour)
		s.network.faultProbability = 0.15
		s.runFor(10 * time.Second)
		before := s.network.replicaFrameCount
		s.runFor(time.Second)
		count := s.network.replicaFrameCount - before
		s.require(count <= 10_000, "%d messages in a second, expected at most one round of queries and answers every 10 ms", count)
		s.network.faultProbability = 0
		s.requireRecovery()
	})
}

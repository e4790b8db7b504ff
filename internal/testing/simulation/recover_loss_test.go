package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func acceptLossAfterHead(size uint64, root entry.Hash) *replica.RecoveryRequest {
	return &replica.RecoveryRequest{Heads: []proof.Head{{Size: size, Root: root}}, AcceptsLossAfterHeads: true}
}

func acceptLossOfNodes(nodes ...*node) *replica.RecoveryRequest {
	request := &replica.RecoveryRequest{}
	for _, n := range nodes {
		request.LostNodes = append(request.LostNodes, n.id)
	}
	return request
}

func (s *transcript) acceptLossAfterLatestHead() *replica.RecoveryRequest {
	return acceptLossAfterHead(s.checker.getSize(), s.checker.roots[s.checker.getSize()-1])
}

func (s *transcript) createBackup(n *node) disk {
	return disk{stored: slices.Clip(n.process.records), applyState: replica.EncodeRestoredState(n.process.applier.GetVerifier()), placement: s.placement}
}

// recoverFrom runs recover on n and on each node that an answer refers to. It returns the last node and its error.
func (s *transcript) recoverFrom(n *node, options *replica.RecoveryRequest) (*node, *entry.Error) {
	for range 2 * len(s.nodes) {
		result := s.waitForResponse(n.recoverHere(options, func(response) {}))
		if result.bestNode == 0 {
			return n, result.err
		}
		n = s.getNode(result.bestNode)
	}
	s.failf("the nodes refer to each other without end")
	return nil, nil
}

func (s *transcript) requireRecoverSuccess(n *node, options *replica.RecoveryRequest) (founder *node) {
	founder, err := s.recoverFrom(n, options)
	s.require(err == nil, "recover on node %d returned %v", founder.id, err)
	return founder
}

func (s *transcript) requireRecoverRefusal(n *node, options *replica.RecoveryRequest, code entry.Code, text string) {
	n, err := s.recoverFrom(n, options)
	s.require(err != nil && err.Code == code && strings.Contains(err.Message, text), "recover on node %d returned %v, expected %s with %q", n.id, err, code, text)
}

func TestRecoverWaitsForACompleteReplicaBehindACutLink(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.network.disconnectPair(s.a, s.b)
		s.appendEntry()
		s.c.wipeDisk()
		s.c.start()
		s.runFor(observationPeriod)
		s.requireRecoverRefusal(s.a, nil, entry.CodeUnsafeChange, "--lost-node nl-2")
		s.requireNever("status advised recover although the shard resumes with the link", func() bool {
			return slices.ContainsFunc(s.nodes, func(n *node) bool { return n.getStatus().NeedsRecover })
		})
		s.requireRecovery()
	})
}

func TestRecoverWaitsForAPausedCompleteReplica(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.a.kill()
		s.appendEntry()
		s.c.wipeDisk()
		s.rebootAll()
		s.waitUntil("status advises recover", func() bool { return s.b.getStatus().NeedsRecover })
		s.b.pause(time.Hour)
		s.runFor(observationPeriod)
		s.requireRecoverRefusal(s.a, nil, entry.CodeUnsafeChange, "--lost-node nl-2")
		s.b.resume()
		s.runFor(observationPeriod)
		s.requireRecoverSuccess(s.a, nil)
		s.requireRecovery()
	})
}

func TestRecoverDuringAMoveLeavesNoQuorumUnfrozen(t *testing.T) {
	runWithLeader(t, options{replicaCount: 3, spareCount: 1, preferredLeader: 2}, func(s *transcript) {
		incoming := s.getNode(4)
		for _, n := range []*node{s.a, s.b} {
			s.network.disconnectPair(n, s.c)
			s.network.disconnectPair(n, incoming)
		}
		s.addReplicaSet(2, 3, 4)
		s.runFor(observationPeriod)
		s.requireRecoverRefusal(s.c, nil, entry.CodeNoQuorum, "nl-1,nl-2")
		s.appendEntry()
		s.requireRecovery()
	})
}

func TestRecoverOnARemovedReplicaLeavesNoQuorumUnfrozen(t *testing.T) {
	runWithLeader(t, options{replicaCount: 3, spareCount: 1, preferredLeader: 2}, func(s *transcript) {
		incoming := s.getNode(4)
		s.network.isolateNode(s.c)
		s.network.isolateNode(incoming)
		s.addReplicaSet(2, 3, 4)
		s.runFor(time.Second)
		s.a.isRegistryFrozen, s.c.isRegistryFrozen = true, true
		s.network.connectPair(incoming, s.a)
		s.network.connectPair(incoming, s.b)
		s.waitUntil("node 4 has replaced A", func() bool { return slices.Equal(s.b.getStatus().Voters, []replica.NodeID{2, 3, 4}) })
		s.runFor(time.Second)
		s.network.isolateNode(s.a)
		s.network.connectPair(s.a, s.c)
		s.runFor(observationPeriod)
		s.requireRecoverRefusal(s.a, nil, entry.CodeNoQuorum, "nl-2,nl-4")
		s.appendEntry()
	})
}

func TestRecoverNamesThePositionAfterWhichAMajorityMayHaveLostReceipts(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		size := s.checker.getSize()
		s.b.wipeDisk()
		s.c.wipeDisk()
		s.rebootAll()
		s.runFor(observationPeriod)
		for _, options := range []*replica.RecoveryRequest{nil, {AcceptLossAfter: new(size - 1)}, {AcceptLossAfter: new(size + 1)}} {
			s.requireRecoverRefusal(s.b, options, entry.CodeUnsafeChange, fmt.Sprint("--accept-loss-after nl=", size))
		}
		s.requireRecoverRefusal(s.b, acceptLossAfterHead(size+1, entry.Hash{}), entry.CodeTruncated, fmt.Sprint("positions ", size+1))
		s.requireRecoverSuccess(s.b, &replica.RecoveryRequest{AcceptLossAfter: &size})
		s.requireRecovery()
	})
}

func TestRecoverComparesABackupWithUnappliedEntries(t *testing.T) {
	for _, isBackupNewer := range []bool{false, true} {
		runWithLeader(t, threeLedByB, func(s *transcript) {
			s.c.process.isApplierStalled = true
			s.a.kill()
			s.appendEntry()
			backup, options, expected := s.createBackup(s.b), s.acceptLossAfterLatestHead(), s.c
			s.appendEntry()
			if isBackupNewer {
				s.network.isolateNode(s.c)
				s.a.start()
				s.appendEntry()
				backup, expected = s.createBackup(s.b), s.a
			}
			s.a.replaceDisk(backup)
			s.b.wipeDisk()
			s.network.restoreAllLinks()
			s.a.start()
			s.b.start()
			s.runFor(observationPeriod)
			founder := s.requireRecoverSuccess(s.a, options)
			s.require(founder == expected, "node %d recovered, expected node %d", founder.id, expected.id)
			s.c.process.isApplierStalled = false
			s.c.process.run(s.c.process.applyBatches)
			s.requireRecovery()
		})
	}
}

func TestPeersKeepUnappliedReceiptsUntilTheyHaveCopiedTheRecoveredLog(t *testing.T) {
	// The founder loses its disk at each stage of the others' joining.
	for delay := time.Duration(0); delay < 200*time.Millisecond; delay = 2*delay + time.Millisecond {
		runWithLeader(t, options{replicaCount: 5, preferredLeader: 2}, func(s *transcript) {
			survivors := s.b.listOthers()
			for _, n := range survivors {
				n.process.isApplierStalled = true
			}
			s.appendEntry()
			s.b.wipeDisk()
			s.rebootAll()
			s.runFor(observationPeriod)
			generation := s.a.getStatus().Generation
			founder := s.requireRecoverSuccess(s.a, nil)
			s.waitUntil("the survivors have left their generation", func() bool {
				return !slices.ContainsFunc(survivors, func(n *node) bool { return n.getStatus().Generation == generation })
			})
			s.runFor(delay)
			founder.wipeDisk()
			if s.runFor(time.Second); s.options.seed == 0 {
				s.rebootAll()
			}
			founder.start()
			if s.runFor(observationPeriod); s.findLeader() == nil {
				s.requireRecoverSuccess(s.b, nil)
			}
			s.requireRecovery()
		})
	}
}

func TestRecoverDoesNotOrderGenerationsByTheirClocks(t *testing.T) {
	for _, isApplied := range []bool{true, false} {
		runWithLeader(t, options{replicaCount: 3, preferredLeader: 1}, func(s *transcript) {
			s.runFor(observationPeriod)
			backup, options := s.createBackup(s.b), s.acceptLossAfterLatestHead()
			s.c.kill()
			s.a.replaceDisk(backup)
			s.b.wipeDisk()
			s.a.clockError = -time.Hour
			s.a.start()
			s.b.start()
			s.runFor(observationPeriod)
			s.requireRecoverSuccess(s.a, &replica.RecoveryRequest{LostNodes: []replica.NodeID{s.c.id}, AcceptLossAfter: new(s.checker.getSize())})
			s.runFor(observationPeriod)
			s.a.process.isApplierStalled = !isApplied
			s.require(s.waitForResponse(s.submitNext(s.b)).err == nil, "B must issue a receipt")
			s.savedCount++
			s.runFor(observationPeriod)
			s.b.wipeDisk()
			s.rebootAll()
			s.runFor(observationPeriod)
			s.require(s.c.getStatus().Generation > s.a.getStatus().Generation, "the earlier generation must have the higher number")
			s.requireRecoverRefusal(s.a, options, entry.CodeUnsafeChange, "to keep them stop nl-3")
			s.c.wipeDisk()
			s.runFor(observationPeriod)
			s.requireRecoverSuccess(s.a, acceptLossOfNodes(s.c))
			s.requireRecovery()
		})
	}
}

func TestHeadDoesNotAcceptTheLossOfEntriesAfterAGap(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.runFor(observationPeriod)
		options := s.acceptLossAfterLatestHead()
		s.c.kill()
		s.a.loseRecordsWith(s.saveOnlyInLogs(3, func(int) {}, s.a, s.b)[0])
		s.b.wipeDisk()
		s.rebootAll()
		s.runFor(observationPeriod)
		s.requireRecoverRefusal(s.c, options, entry.CodeUnsafeChange, "logs of nodes nl-1 hold entries")
	})
}

func TestRecoveredGenerationResumesAfterAReconnectWhileANodeIsGone(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.rebootAll()
		s.c.cutPower()
		s.runFor(observationPeriod)
		founder := s.requireRecoverSuccess(s.a, acceptLossOfNodes(s.c))
		s.network.isolateNode(founder)
		s.runFor(observationPeriod)
		s.network.restoreAllLinks()
		s.appendEntry()
		s.requireRecovery()
	})
}

func TestRecoverDoesNotTrustADiskThatItsNodeHasSuperseded(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.b.kill()
		p := s.a.process
		p.run(func() { p.replica.SetDiskEpoch(s.a.disk.epoch + 2) })
		s.runFor(observationPeriod)
		s.requireRecoverRefusal(s.c, nil, entry.CodeUnsafeChange, "--lost-node nl-2")
	})
}

func TestJoinerKeepsItsEntriesWhileTheLeadersSnapshotLacksThem(t *testing.T) {
	runWithLeader(t, options{replicaCount: 5, preferredLeader: 2}, func(s *transcript) {
		s.b.wipeDisk()
		s.rebootAll()
		s.runFor(observationPeriod)
		founder := s.requireRecoverSuccess(s.a, nil)
		p := founder.process
		p.isApplierStalled = true
		s.waitUntil("the founder has committed its log", func() bool { return len(p.batches) > 1 })
		// Its snapshot belongs to the new generation, but precedes the joiners' addition.
		p.batches, p.isApplierStalled = p.batches[:1], false
		p.run(p.applyBatches)
		p.isApplierStalled = true
		s.requireNever("a joiner installed a snapshot from before its addition", func() bool {
			return slices.ContainsFunc(founder.listOthers(), func(n *node) bool {
				return n.getStatus().Generation == founder.getStatus().Generation && n.getStatus().LastIndex > 0
			})
		})
		founder.kill()
		s.requireRecovery()
	})
}

func TestFrozenVotersDoNotResumeBehindARecoveryOnALearner(t *testing.T) {
	runWithLeader(t, options{replicaCount: 3, spareCount: 1, preferredLeader: 2}, func(s *transcript) {
		incoming := s.getNode(4)
		voters := incoming.listOthers()
		s.addReplicaSet(2, 3, 4)
		s.waitUntil("node 4 has a log", func() bool { return incoming.getStatus().LastIndex > 0 })
		for _, n := range voters {
			s.network.isolateNode(n)
		}
		s.runFor(time.Second)
		s.rebootAll()
		for _, n := range voters {
			s.network.connectPair(n, incoming)
		}
		s.runFor(observationPeriod)
		s.require(s.requireRecoverSuccess(incoming, nil) == incoming, "node 4 must recover")
		s.network.restoreAllLinks()
		s.network.isolateNode(incoming)
		s.runFor(time.Second)
		s.rebootAll()
		s.requireNoElection(voters...)
		// Without C's answer, node 4 stays unconfirmed and admits nobody.
		s.network.connectPair(s.a, incoming)
		s.network.connectPair(s.b, incoming)
		s.requireNoElection(voters...)
		s.requireRecovery()
	})
}

func TestRecoverKeepsTheAcceptedPositionDespiteAnOlderHead(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		size, options := s.checker.getSize(), s.acceptLossAfterLatestHead()
		s.b.wipeDisk()
		s.c.wipeDisk()
		s.rebootAll()
		s.runFor(observationPeriod)
		options.AcceptLossAfter = new(size + 2)
		s.requireRecoverRefusal(s.a, options, entry.CodeUnsafeChange, fmt.Sprintf("lacks positions %d to %d", size+1, size+2))
		options.AcceptLossAfter = &size
		s.requireRecoverSuccess(s.a, options)
		s.requireRecovery()
	})
}

func TestRefusedRecoverLeavesAMajorityAbleToElect(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.runFor(observationPeriod)
		s.b.kill()
		s.a.kill()
		s.c.kill()
		s.a.start()
		s.c.start()
		s.waitUntil("A has opened its replica", func() bool { return s.a.process.replica != nil })
		options := acceptLossAfterHead(s.checker.getSize()+1, entry.Hash{})
		options.LostNodes = []replica.NodeID{s.b.id}
		for {
			_, err := s.recoverFrom(s.a, options)
			s.require(err != nil && (err.Code == entry.CodeNoQuorum || err.Code == entry.CodeTruncated), "recover returned %v, expected a refusal before the election", err)
			if err.Code == entry.CodeTruncated {
				break
			}
			s.runFor(time.Millisecond)
		}
		s.waitUntil("A and C elect a leader", func() bool { return s.a.getStatus().AcceptsAppends || s.c.getStatus().AcceptsAppends })
	})
}

func TestSupersededDiskStaysSupersededAfterARestart(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.b.wipeDisk()
		s.a.disk.epoch += 2
		p := s.a.process
		p.run(func() { p.replica.SetDiskEpoch(s.a.disk.epoch) })
		s.runFor(observationPeriod)
		s.a.kill()
		s.a.start()
		s.b.start()
		s.runFor(observationPeriod)
		s.requireRecoverRefusal(s.c, nil, entry.CodeUnsafeChange, "nodes nl-1,nl-2 have lost data")
	})
}

func TestRecoverDoesNotTrustALogWhoseRaftIDWasReplaced(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.a.cutPower()
		image := s.a.disk
		s.a.wipeDisk()
		s.a.start()
		s.waitUntilConverged()
		s.runFor(observationPeriod)
		s.c.kill()
		s.appendEntry()
		s.b.wipeDisk()
		s.a.rebootFromImage(image)
		s.b.start()
		s.c.start()
		s.runFor(observationPeriod)
		s.requireRecoverRefusal(s.c, nil, entry.CodeUnsafeChange, "have lost data")
	})
}

func TestRecoverDuringAMoveResumesOnAMajorityOfTheOldSet(t *testing.T) {
	runWithLeader(t, options{replicaCount: 3, spareCount: 1, preferredLeader: 1}, func(s *transcript) {
		incoming := s.getNode(4)
		incoming.kill()
		s.addReplicaSet(1, 2, 4)
		s.runFor(observationPeriod)
		s.b.kill()
		s.appendEntry()
		s.a.cutPower()
		s.a.start()
		s.runFor(observationPeriod)
		s.requireRecoverSuccess([]*node{s.a, s.c}[s.options.seed%2], acceptLossOfNodes(s.b, incoming))
		s.appendEntry()
		s.requireHead(s.a)
		s.requireRecovery()
	})
}

// B proposes an entry that no other node receives. A and C issue a receipt for its position, and then lose their disks.
func TestRecoverDoesNotCountAnOverwrittenEntryAsAKeptReceipt(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.runFor(observationPeriod)
		committedPosition, lastIndex := s.checker.getSize(), s.b.getStatus().LastIndex
		s.network.isolateNode(s.b)
		s.submitNext(s.b)
		s.runFor(observationPeriod)
		s.require(s.b.getStatus().LastIndex > lastIndex, "B must hold an uncommitted entry")
		s.b.kill()
		s.appendEntry()
		s.require(s.checker.getSize() == committedPosition+1, "the receipt has position %d, expected %d", s.checker.getSize(), committedPosition+1)
		receiptHead := s.acceptLossAfterLatestHead()
		s.a.wipeDisk()
		s.c.wipeDisk()
		s.network.restoreAllLinks()
		s.rebootAll()
		s.runFor(observationPeriod)
		s.requireRecoverRefusal(s.b, receiptHead, entry.CodeForkDetected, fmt.Sprint("at size ", committedPosition+1))
		s.requireRecoverRefusal(s.b, nil, entry.CodeUnsafeChange, fmt.Sprint("--accept-loss-after nl=", committedPosition+1))
		s.requireRecoverRefusal(s.b, nil, entry.CodeUnsafeChange, fmt.Sprintf("receipts after position %d;", committedPosition))
	})
}

func TestRecoverCountsUnappliedEntriesAsCommittedThroughAKnownHead(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.runFor(observationPeriod)
		s.a.process.isApplierStalled = true
		s.appendEntry()
		headSize, options := s.checker.getSize(), s.acceptLossAfterLatestHead()
		s.appendEntry()
		s.runFor(observationPeriod)
		s.b.wipeDisk()
		s.c.wipeDisk()
		s.b.start()
		s.c.start()
		s.runFor(observationPeriod)
		s.requireRecoverRefusal(s.a, nil, entry.CodeUnsafeChange, fmt.Sprintf("positions %d to %d are not known to be committed", headSize, headSize+1))
		options.AcceptLossAfter = new(headSize + 2)
		s.requireRecoverRefusal(s.a, options, entry.CodeUnsafeChange, fmt.Sprintf("positions %[1]d to %[1]d are not known to be committed", headSize+1))
	})
}

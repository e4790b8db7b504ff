package recovery

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// startSalvaged starts the node without its state files, and applies the first appliedCount records of raftLog.
func (n *testNode) startSalvaged(raftLog *logtest.Log, appliedCount uint64) {
	n.changeFiles("state", deleteFile)
	n.start()
	if n.raftLog = raftLog; appliedCount > 0 {
		testutil.RequireNoError(n.t, n.shard.Append(raftLog.GetBatch(1, appliedCount)))
		testutil.RequireNoError(n.t, n.shard.Sync(appliedCount, raftLog.Fork(appliedCount).CopyVerifier().EncodeState()))
	}
}

// The store has 8 receipts. The Raft log shares the first 4, and then has either the same or overwritten entries.
func TestUnappliedEntryTakesNoPositionOfAStoredRecord(t *testing.T) {
	t.Parallel()
	const commonCount, storedCount = 4, 8
	history := appendEventsThrough(logtest.NewLog(t), 10)
	intact := newTestNode(t, history, storedCount)
	for _, logSize := range []uint64{5, storedCount, 10} {
		for _, raftLog := range []*logtest.Log{history.Fork(logSize), forkAfter(history, commonCount, logSize)} {
			isOverwritten := raftLog.GetChainHash(logSize) != history.GetChainHash(logSize)
			for _, appliedCount := range []uint64{0, 3} {
				for _, damaged := range []uint64{2, 5, 7} {
					for _, hasTable := range []bool{true, false} {
						t.Run(fmt.Sprintf("log=%d,overwritten=%t,applied=%d,damaged=%d,table=%t", logSize, isOverwritten, appliedCount, damaged, hasTable), func(t *testing.T) {
							t.Parallel()
							n := intact.cloneDisk(t)
							if n.damageFrame(damaged); !hasTable {
								n.changeFiles(".table", deleteFile)
							}
							n.startSalvaged(raftLog, appliedCount)
							expected := max(damaged-1, appliedCount)
							if hasTable && damaged <= appliedCount {
								expected = storedCount
							}
							if hasTable && !isOverwritten {
								expected = max(expected, logSize)
							}
							if expected != logSize {
								n.requireRefusal(acceptLossAfter(logSize), fmt.Sprint("--accept-loss-after nl/rtm=", expected))
							}
							n.requireRecovery(acceptLossAfter(expected), history, expected)
						})
					}
				}
			}
		}
	}
}

func TestSalvagedRecordsOfAnAbandonedHistoryAreNotOffered(t *testing.T) {
	t.Parallel()
	abandoned := appendEventsThrough(logtest.NewLog(t), 8)
	intact, current := newTestNode(t, abandoned, 8), forkAfter(abandoned, 4, 10)
	t.Run("an applied record contradicts them", func(t *testing.T) {
		n := intact.cloneDisk(t)
		n.startSalvaged(current, 5)
		n.requireRecovery(replica.RecoveryRequest{}, current, 10)
	})
	recovered := recoverAfter(abandoned, 4, 10)
	t.Run("the log has a later epoch", func(t *testing.T) {
		n := intact.cloneDisk(t)
		n.startSalvaged(recovered, 0)
		n.requireRecovery(replica.RecoveryRequest{}, recovered, 10)
	})
	t.Run("damage hides their epoch", func(t *testing.T) {
		n := intact.cloneDisk(t)
		n.damageFrame(3)
		n.startSalvaged(recovered, 0)
		n.requireRefusal(replica.RecoveryRequest{}, "keep the log by giving position 10")
		n.requireRecovery(acceptLossAfter(10), recovered, 10)
	})
	t.Run("a head contradicts them", func(t *testing.T) {
		n := intact.cloneDisk(t)
		n.startSalvaged(current, 0)
		n.requireRefusal(giveHead(current, 4), "would replace the contradicting entries")
		n.requireRecovery(giveHead(current, 5), current, 10)
	})
}

func TestUnappliedEntryTakesNoPositionOfARecordThatAPeerHasSalvaged(t *testing.T) {
	t.Parallel()
	history := appendEventsThrough(logtest.NewLog(t), 8)
	n := startRestoredNode(t, history, 4, nil)
	n.salvagedPeers = []SalvagedPeer{{NodeName: "nl-2", Records: logtest.Copy{Log: history}, LastPosition: 6}}
	n.raftLog = forkAfter(history, 5, 8)
	n.requireRefusal(acceptLossAfter(8), "--lost-node nl-2")
	n.raftLog = history
	n.requireRecovery(acceptLossAfter(8), history, 8)
}

// Only a peer has the record of the last row, so no stored hash links the later frames to the Raft log.
func TestSalvagedRecordsWithoutRowsAreComparedWithTheRaftLog(t *testing.T) {
	t.Parallel()
	const lastRowPosition, storedCount = 3, 8
	history := appendEventsThrough(logtest.NewLog(t), 10)
	for _, logSize := range []uint64{5, 10} {
		t.Run(fmt.Sprint(logSize), func(t *testing.T) {
			n := newTestNode(t, history, storedCount)
			n.peers = []batch.Copy{logtest.Copy{Log: forkAfter(history, lastRowPosition, storedCount)}}
			n.damageFrame(lastRowPosition)
			n.changeFiles(".table", func(content []byte) []byte { return content[:getRowOffset(lastRowPosition+1)] })
			n.startSalvaged(history.Fork(logSize), 0)
			n.requireRecovery(giveHead(history, 5), history, max(storedCount, logSize))
		})
	}
}

func TestUnappliedEntryTakesNoPositionOfAnUnfinishedBackfill(t *testing.T) {
	t.Parallel()
	const basePosition, storedPosition = 5, 8
	history := appendEventsThrough(logtest.NewLog(t), 10)
	chain := history.Fork(basePosition).CopyVerifier().GetChain()
	for _, prefixPosition := range []uint64{0, 3} {
		n := startRestoredNode(t, history, prefixPosition, nil)
		testutil.RequireNoError(t, n.shard.StartAt(storage.Start{Position: basePosition, ChainHash: history.GetChainHash(basePosition), Frontier: chain.GetFrontier()}, nil))
		testutil.RequireNoError(t, n.shard.Append(history.GetBatch(basePosition+1, storedPosition)))
		testutil.RequireNoError(t, n.shard.Sync(storedPosition, nil))
		n.stop()
		n.startSalvaged(forkAfter(history, 4, 10), 0)
		n.requireRefusal(replica.RecoveryRequest{}, "unfinished backfill")
		n.raftLog = history
		n.requireRecovery(replica.RecoveryRequest{}, history, 10)
	}
}

func TestPlanKeepsUnappliedEntriesWithoutReportingThemAsCommitted(t *testing.T) {
	t.Parallel()
	const appliedCount, logSize = 4, 7
	history := appendEventsThrough(logtest.NewLog(t), 8)
	n := startRestoredNode(t, history, appliedCount, nil)
	n.raftLog = forkAfter(history, appliedCount, logSize)
	plan := testutil.Must(n.planRecovery(acceptLossAfter(logSize)))
	if plan.Position != logSize || plan.CommittedPosition != appliedCount {
		t.Fatalf("the plan ends at position %d and is committed through %d, expected %d and %d", plan.Position, plan.CommittedPosition, logSize, appliedCount)
	}
	if steps := plan.ListSteps(); len(steps) != 1 || !strings.Contains(steps[0], "any receipt after position 4 may be lost") {
		t.Fatalf("the steps are %q, expected one with the bound of the loss", steps)
	}

	// The salvaged records replace the overwritten entries.
	n = newTestNode(t, history, 8)
	n.startSalvaged(forkAfter(history, appliedCount, logSize), appliedCount)
	if plan = testutil.Must(n.planRecovery(acceptLossAfter(8))); plan.CommittedPosition != 8 {
		t.Fatalf("the plan with salvaged records is committed through position %d, expected 8", plan.CommittedPosition)
	}
}

func TestLostEntriesAreThoseThatThePlanLacks(t *testing.T) {
	t.Parallel()
	history := appendEventsThrough(logtest.NewLog(t), 6)
	plan := &Plan{History: newHistory(history.Fork(3).CopyVerifier(), map[uint64]entry.Hash{})}
	logged := slices.Concat(history.ListRecords(1, 3), history.ListRecords(5, 6), history.ListRecords(5, 5))
	if actual := plan.EncodeLostEntries(logged); !bytes.Equal(actual, history.EncodePage(5, 6)) {
		t.Errorf("the page is %q, expected the entries of positions 5 and 6", actual)
	}
}

package recovery

import (
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// startBackfillingNode returns a node that has stored history through prefixPosition, and has then skipped to basePosition.
func startBackfillingNode(t *testing.T, history *logtest.Log, prefixPosition, basePosition uint64) *testNode {
	n, state := startRestoredNode(t, history, prefixPosition, nil), history.Fork(basePosition).CopyVerifier()
	chain := state.GetChain()
	testutil.RequireNoError(t, n.shard.StartAt(storage.Start{Position: basePosition, ChainHash: chain.GetChainHash(), Frontier: chain.GetFrontier()}, state.EncodeState()))
	return n
}

func TestRecoveryDuringABackfillNeedsAPeerWithTheEarlierRecords(t *testing.T) {
	t.Parallel()
	const prefixPosition, basePosition = 3, 10
	history := appendEventsThrough(logtest.NewLog(t), 12)
	n := startBackfillingNode(t, history, prefixPosition, basePosition)
	for _, peer := range []*testNode{
		startRestoredNode(t, history, 0, nil),
		startRestoredNode(t, history, basePosition-1, nil),
		startRestoredNode(t, forkAfter(history, 5, 12), 12, nil),
		startBackfillingNode(t, history, 0, basePosition),
	} {
		n.peers = append(n.peers, storage.Copy{Records: peer.shard})
		for _, request := range []replica.RecoveryRequest{{}, giveHead(history, basePosition), acceptLossAfter(basePosition)} {
			n.requireRefusal(request, "has yet to copy positions 4 to 10")
		}
	}
	n.peers = []batch.Copy{storage.Copy{Records: startRestoredNode(t, history, basePosition, nil).shard}}
	n.requireRecovery(replica.RecoveryRequest{}, history, basePosition)
}

func TestGapThatPeersCanSkipNeedsItsAcceptance(t *testing.T) {
	t.Parallel()
	const position = 10
	history := History{Position: position}
	gap := &Gap{Range: storage.Range{From: 1, To: 8}, CanPeersSkip: true}
	history.Roots = map[uint64]entry.Hash{position: {1}}
	evidence := &Evidence{Survey: testReview{}, Applied: history, Log: history, CommittedPosition: position}
	evidence.Current = Prefix{History: history, Gap: gap}
	if _, err := Decide(evidence, replica.RecoveryRequest{AcceptsLossAfterHeads: true}); err == nil || !strings.Contains(err.Error(), "give position 10") {
		t.Fatalf("the refusal is %v, expected one that names position %d", err, position)
	}
	steps := testutil.Must(Decide(evidence, acceptLossAfter(position))).ListSteps()
	if len(steps) != 1 || !strings.Contains(steps[0], "positions 1 to 8") {
		t.Fatalf("the steps are %q, expected one that names the gap", steps)
	}
}

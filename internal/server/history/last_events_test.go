package history

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestFetchedLastEventsCountStubsAndComeFromTheTrustedChain(t *testing.T) {
	log := newTestLog(t)
	fork := testLog{Log: log.Fork(log.kept)}
	for fork.GetPosition() < log.GetPosition() {
		fork.Admin.AppendEvent("scan", "kept", "forged payload")
	}
	var keyHashes []entry.KeyHash
	for _, key := range []string{"kept", "erased", "other"} {
		keyHashes = append(keyHashes, entry.HashKey(log.ID, []byte(key)))
	}
	events, head, forger := NewLastEvents(keyHashes), log.SignHead(log.GetPosition()), fork.newWithholdingPeer()
	testutil.RequireCode(t, events.Fetch(t.Context(), log.ID, []Peer{forger}, log.kept+1, head), entry.CodeInvalidProof)
	testutil.RequireNoError(t, events.Fetch(t.Context(), log.ID, []Peer{forger, log.newHonestPeer()}, log.kept+1, head))
	if actual, expected := events.ListPositions(), []uint64{0, log.kept + 1, log.checkpoint - 1}; !slices.Equal(actual, expected) {
		t.Fatalf("the positions are %v, expected %v", actual, expected)
	}
}

package node

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestAttestationsAloneGiveAReaderFewCheckpoints(t *testing.T) {
	c := startCluster(t, 1, nil)
	reader, attester := c.writers[testShard].delegate(entry.PermissionRead), c.writers[testShard].delegate(entry.PermissionAttest)
	positions := map[uint64]bool{}
	for range 7 {
		position := requireValue(createCheckpoint(c.nodes[0], reader.signer))(t).Position
		positions[position] = true
		attester.appendEntry(entry.Entry{Kind: entry.KindAttest, Attest: &entry.Attest{Checkpoint: position, ViewName: "custody", ViewVersion: 1}})
	}
	if len(positions) != 5 {
		t.Errorf("7 requests gave %d checkpoints, expected 5", len(positions))
	}
	testutil.RequireNoError(t, c.writers[testShard].appendEvents(1))
	if position := requireValue(createCheckpoint(c.nodes[0], reader.signer))(t).Position; positions[position] {
		t.Errorf("the request after an event returned the earlier checkpoint at position %d", position)
	}
}

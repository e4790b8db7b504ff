package shard

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// A peer's reader completes a head while a change of the replica set is queued before it on the heads task.
func TestDelayedHeadOfThePreviousSetDoesNotReplaceThatOfTheActiveSet(t *testing.T) {
	const size = 5
	placement := replica.Placement{Sets: []replica.ReplicaSet{
		{Number: 1, Nodes: []replica.NodeID{1, 2, 3}, StartPosition: 1}, {Number: 2, Nodes: []replica.NodeID{1, 2, 4}, StartPosition: 1},
	}}
	keys, collectors := map[replica.NodeID]entry.PublicKey{}, map[replica.NodeID]*replica.HeadCollector{}
	for _, node := range []replica.NodeID{1, 3, 4} {
		signer := logtest.NewSigner(fmt.Sprint(node))
		keys[node], collectors[node] = signer.GetPublicKey(), replica.NewHeadCollector(replica.HeadConfig{Node: node, Origin: "chainlog/nl/test", Signer: signer})
		collectors[node].SetPlacement(placement, 1, keys)
	}
	collectors[1].AddLocal(size, entry.Hash{1})
	var previous replica.HeadEffects
	for _, node := range []replica.NodeID{4, 3} {
		message := collectors[node].AddLocal(size, entry.Hash{1}).Messages[0]
		previous = testutil.Must(collectors[1].Receive(node, bytes.Join(message.Parts, nil)))
	}
	active := collectors[1].SetPlacement(placement, 2, keys)
	if previous.Head == nil || active.Head == nil || bytes.Equal(previous.Head.Encode(), active.Head.Encode()) {
		t.Fatalf("heads %v and %v, expected two with different signatures", previous.Head, active.Head)
	}
	for name, order := range map[string][]replica.HeadEffects{"in order": {previous, active}, "reversed": {active, previous}} {
		var servedNote, receiptNote []byte
		heads := headState{onHead: func(_ uint64, note []byte) { servedNote = note }}
		for _, effects := range order {
			if heads.replaceHead(effects) {
				receiptNote = effects.Head.Encode()
			}
		}
		if expected := active.Head.Encode(); !bytes.Equal(servedNote, expected) || !bytes.Equal(receiptNote, expected) {
			t.Errorf("%s: readers get %q and receipts %q, expected %q", name, servedNote, receiptNote, expected)
		}
	}
}

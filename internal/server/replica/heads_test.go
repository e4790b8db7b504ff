package replica

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// headGroup is the collectors of nodes 1 to 4, of which 1 to 3 form the first set.
type headGroup struct {
	t          *testing.T
	collectors map[NodeID]*HeadCollector
	keys       map[NodeID]entry.PublicKey
	placement  Placement
	published  map[NodeID]*proof.Head
	isDown     map[NodeID]bool
}

func newHeadGroup(t *testing.T) *headGroup {
	g := &headGroup{
		t: t, collectors: map[NodeID]*HeadCollector{}, keys: map[NodeID]entry.PublicKey{}, published: map[NodeID]*proof.Head{}, isDown: map[NodeID]bool{},
		placement: Placement{Sets: []ReplicaSet{{Number: 1, Nodes: []NodeID{1, 2, 3}, StartPosition: 1}}},
	}
	for node := NodeID(1); node <= 4; node++ {
		g.keys[node] = logtest.NewSigner(fmt.Sprint(node)).GetPublicKey()
	}
	for node := range g.keys {
		g.startCollector(node, logtest.NewSigner(fmt.Sprint(node)))
	}
	return g
}

func (g *headGroup) startCollector(node NodeID, signer *entry.Signer) {
	g.collectors[node] = NewHeadCollector(HeadConfig{Node: node, Origin: "chainlog/nl/test", Signer: signer})
	g.published[node] = nil
	g.execute(node, g.collectors[node].SetPlacement(g.placement, 1, g.keys))
}

func (g *headGroup) execute(node NodeID, effects HeadEffects) {
	if effects.Head != nil {
		g.published[node] = effects.Head
	}
	for _, message := range effects.Messages {
		if g.isDown[message.To] || g.isDown[node] {
			continue
		}
		next, err := g.collectors[message.To].Receive(node, bytes.Join(message.Parts, nil))
		if err != nil {
			g.t.Fatal(err)
		}
		g.execute(message.To, next)
	}
}

func (g *headGroup) applyHead(size uint64, root byte, nodes ...NodeID) {
	for _, node := range nodes {
		g.execute(node, g.collectors[node].AddLocal(size, entry.Hash{root}))
	}
}

// requirePublished checks node's latest head, and that a majority of set has signed it.
func (g *headGroup) requirePublished(node NodeID, size uint64, set ...NodeID) {
	g.t.Helper()
	head := g.published[node]
	if (head == nil) != (size == 0) || head != nil && head.Size != size {
		g.t.Fatalf("node %d published %+v, expected size %d", node, head, size)
	}
	var keys []entry.PublicKey
	for _, member := range set {
		keys = append(keys, g.keys[member])
	}
	if head != nil {
		if err := proof.VerifyHead(*head, keys); err != nil {
			g.t.Fatal(err)
		}
	}
}

func TestHeadNeedsAMajorityAndTheLocalRecords(t *testing.T) {
	g := newHeadGroup(t)
	g.applyHead(5, 5, 1)
	g.requirePublished(1, 0)
	g.applyHead(5, 5, 2)
	g.requirePublished(1, 5, 1, 2, 3)
	g.applyHead(9, 9, 1, 2)
	g.requirePublished(3, 0)
	g.applyHead(5, 5, 3)
	g.requirePublished(3, 5, 1, 2, 3)
}

func TestHeadWithOneReplicasWrongRootIsNeverPublished(t *testing.T) {
	g := newHeadGroup(t)
	g.applyHead(5, 6, 1)
	g.applyHead(5, 5, 2)
	g.requirePublished(2, 0)
	g.applyHead(5, 5, 3)
	g.requirePublished(1, 0)
	g.requirePublished(2, 5, 1, 2, 3)
}

func TestInvalidAndNonMemberSignaturesDoNotCount(t *testing.T) {
	g := newHeadGroup(t)
	g.startCollector(2, logtest.NewSigner("another key"))
	g.applyHead(5, 5, 1, 2, 4)
	g.requirePublished(1, 0)
}

func TestCollectorSignsOneRootForASize(t *testing.T) {
	g := newHeadGroup(t)
	g.applyHead(5, 5, 1)
	if effects := g.collectors[1].AddLocal(5, entry.Hash{6}); len(effects.Messages) > 0 {
		t.Error("the collector sent a second signature for size 5")
	}
}

func TestSignaturesAreRepeatedAfterReconnectAndRestart(t *testing.T) {
	g := newHeadGroup(t)
	g.isDown[2] = true
	g.applyHead(5, 5, 1, 2)
	g.isDown[2] = false
	g.execute(1, g.collectors[1].Resend(2))
	g.requirePublished(1, 5, 1, 2, 3)
	g.requirePublished(2, 5, 1, 2, 3)

	g.startCollector(2, logtest.NewSigner("2"))
	g.applyHead(5, 5, 2)
	g.requirePublished(2, 5, 1, 2, 3)
}

func TestHeadIsPublishedAgainUnderANewActiveSet(t *testing.T) {
	g := newHeadGroup(t)
	g.applyHead(5, 5, 1, 3)
	g.placement.Sets = append(g.placement.Sets, ReplicaSet{Number: 2, Nodes: []NodeID{1, 2, 4}, StartPosition: 5})
	for _, node := range []NodeID{4, 1} {
		g.execute(node, g.collectors[node].SetPlacement(g.placement, 2, g.keys))
	}
	g.applyHead(5, 5, 4)
	g.requirePublished(1, 5, 1, 2, 4)
	g.applyHead(6, 6, 1, 3)
	g.requirePublished(1, 5, 1, 2, 4)
}

func TestUnpublishedHeadsAreBounded(t *testing.T) {
	g := newHeadGroup(t)
	for size := range uint64(maxSignedHeads + 10) {
		g.applyHead(size+1, 1, 1)
	}
	if count := len(g.collectors[2].heads[1]); count != maxSignedHeads {
		t.Errorf("node 2 keeps %d heads of node 1, expected %d", count, maxSignedHeads)
	}
}

func TestNoHeadIsPublishedWhileTheRegistryLacksTheActiveSet(t *testing.T) {
	g := newHeadGroup(t)
	g.execute(1, g.collectors[1].SetPlacement(g.placement, 2, g.keys))
	g.applyHead(5, 5, 1, 2, 3)
	g.requirePublished(1, 0)
	g.placement.Sets = append(g.placement.Sets, ReplicaSet{Number: 2, Nodes: []NodeID{1, 2}, StartPosition: 1})
	g.execute(1, g.collectors[1].SetPlacement(g.placement, 2, g.keys))
	g.requirePublished(1, 5, 1, 2)
}

func TestHeadsFollowAReplicaThatLagsByMoreThanMaxSignedHeads(t *testing.T) {
	const lag, followerSize = 3 * maxSignedHeads, 100
	g := newHeadGroup(t)
	for size := uint64(1); size <= lag+followerSize; size++ {
		if g.applyHead(size, 1, 1); size > lag {
			g.applyHead(size-lag, 1, 2)
		}
	}
	for _, node := range []NodeID{1, 2} {
		if head := g.published[node]; head == nil || head.Size < followerSize-16 {
			t.Errorf("node %d published %+v, expected a size within 16 of %d", node, head, followerSize)
		}
	}
}

func TestCollectAllSignaturesAddsThoseThatFollowTheMajority(t *testing.T) {
	g := newHeadGroup(t)
	if head := g.collectors[1].CollectAllSignatures(); head != nil {
		t.Fatalf("a collector without a published head returned %+v", head)
	}
	g.applyHead(5, 1, 1, 2, 3)
	if head := g.collectors[1].CollectAllSignatures(); len(g.published[1].Signatures) != 2 || head.Size != 5 || len(head.Signatures) != 3 {
		t.Fatalf("the published head is %+v and the full one %+v, expected 2 and 3 signatures", g.published[1], head)
	}
}

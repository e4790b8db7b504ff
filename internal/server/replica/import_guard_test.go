package replica

import (
	"errors"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// fixedImportGuard is the guard of a pending port that knows one head.
type fixedImportGuard struct{ signedHead string }

func (*fixedImportGuard) IsImportPending() bool { return true }

func (g *fixedImportGuard) CheckInheritedHead(start *entry.InheritStart) error {
	if start.Head != g.signedHead {
		return errors.New("no majority signed the head")
	}
	return nil
}

func TestOneReplicaCannotCommitAnImportUnderAnUnsignedHead(t *testing.T) {
	for name, faultyNode := range map[string]NodeID{"leader": 1, "follower": 2} {
		t.Run(name, func(t *testing.T) {
			g, guard := newInstantGroup(t), &fixedImportGuard{signedHead: "signed"}
			g.mayDisagree = true
			for _, r := range g.replicas[1:] {
				if r.config.Node != faultyNode {
					r.config.ImportGuard = guard
				}
			}
			countCommits := func(action func()) uint64 {
				previousIndex := g.replicas[3].state.commit
				action()
				for range 20 {
					g.advanceTime(busyTickInterval)
				}
				return g.replicas[3].state.commit - previousIndex
			}
			submitStart := func(head string) func() {
				start := entry.Entry{Kind: entry.KindInherit, Inherit: &entry.Inherit{Start: &entry.InheritStart{Head: head}}}
				return func() {
					g.replicas[faultyNode].Submit(Submission{Prepared: &verifier.Prepared{Data: start.Encode()}, Tag: 1})
				}
			}
			if count := countCommits(submitStart("signed")); count != 1 {
				t.Fatalf("%d entries committed under the signed head, expected 1", count)
			}
			if count := countCommits(submitStart("other")); count != 0 {
				t.Fatalf("%d entries committed under an unsigned head, expected 0", count)
			}
			// A copy of the registry that catches up lets the leader's entry commit.
			if count := countCommits(func() { guard.signedHead = "other" }); faultyNode == 1 && count != 1 {
				t.Fatalf("%d entries committed after the followers learned the head's signers, expected 1", count)
			}
		})
	}
}

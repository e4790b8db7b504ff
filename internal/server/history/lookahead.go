package history

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Lookahead judges the records of a catch-up through the tombstones that its stubs cite, before those stubs are stored.
// Only the leader states the target's root, so a tombstone's inclusion does not show that it is authorized.
// The zero value is empty. It keeps its progress across failed catch-ups, and is not safe for concurrent use.
type Lookahead struct{ state *verifier.Verifier }

// checkVerdictsThrough fails unless the history of copies.Head continues current with valid entries up to position.
func (l *Lookahead) checkVerdictsThrough(ctx context.Context, copies *batch.Copies, current *verifier.Verifier, position uint64) (err error) {
	target := copies.Head
	if l.state != nil && l.state.GetPosition() == target.Size && l.state.ComputeRoot() == target.Root {
		return nil
	}
	if l.state == nil || l.state.GetPosition() < current.GetPosition() || l.state.GetPosition() >= target.Size {
		if l.state, err = verifier.Restore(current.EncodeState()); err != nil {
			return err
		}
	}
	// Even one further record proves that the verdicts so far are of this target's history.
	start := l.state.GetPosition()
	err = copies.ReplayIgnoringStubs(ctx, l.state, max(position, start+1), checkVerdicts)
	if err != nil && (l.state.GetPosition() == start || entry.GetCode(err) == entry.CodeRejectedEntry) {
		l.state = nil
	}
	return err
}

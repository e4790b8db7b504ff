package shard

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// isUnsequenced reports whether e is a signed entry that the verifier's state identifies, in place of a sequence number.
func isUnsequenced(e *entry.Entry) bool {
	return e.Kind == entry.KindRevokeKey || e.IsUnsequencedSplit()
}

// resolveUnsequencedDuplicate turns the refusal of such an entry into its receipt, if it has one in this shard.
func (s *Runner) resolveUnsequencedDuplicate(result replica.Result) (replica.Result, error) {
	history := unsequencedHistory{storedHistory: storedHistory{s.store}}
	s.verifierMutex.Lock()
	if state, split := s.applier.GetVerifier(), result.Prepared.Entry.Split; split != nil {
		saved, _ := state.GetSplit(split.PortID)
		history.position = saved.Position
	} else if saved := state.GetRevocations().GetRevocation(result.Prepared.Digest); saved != nil {
		history.position = saved.Position
	}
	s.verifierMutex.Unlock()
	return replica.ResolveDuplicate(history, s.id, result, nil)
}

// unsequencedHistory is the replica.History of an entry that is saved at position, or not at all if that is 0.
type unsequencedHistory struct {
	storedHistory
	position uint64
}

// FindSequence implements replica.History.
func (h unsequencedHistory) FindSequence(uint64, uint8, uint64) (uint64, error) {
	return h.position, nil
}

package registry

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// ApplyEpochs returns the state with epochs, which are all that the registry has accepted, and at least one.
func (s *State) ApplyEpochs(epochs []entry.Epoch) *State {
	next := *s
	next.epochs, next.position = epochs, max(s.position, epochs[len(epochs)-1].BaseSize+1)
	return &next
}

// GetEpochNumber returns the number of the registry's last epoch, or 0 if it has none.
func (s *State) GetEpochNumber() uint64 {
	if len(s.epochs) == 0 {
		return 0
	}
	return s.epochs[len(s.epochs)-1].Number
}

// GetEpochPosition returns the position of the registry's last epoch, or 0 if it has none.
func (s *State) GetEpochPosition() uint64 {
	if len(s.epochs) == 0 {
		return 0
	}
	return s.epochs[len(s.epochs)-1].BaseSize + 1
}

// IsLostNode reports whether a recovery of the registry named the node as lost. Its disk may then hold
// a replica of any shard, which only abandoned entries assigned to it.
func (s *State) IsLostNode(number uint16) bool {
	return slices.ContainsFunc(s.epochs, func(epoch entry.Epoch) bool { return slices.Contains(epoch.LostNodes, number) })
}

// IsSignedByOpenSet reports whether a majority of one of the registry's own open replica sets signed head, which
// may be of another history.
func (s *State) IsSignedByOpenSet(head proof.Head) bool {
	return slices.ContainsFunc(s.shards[s.name].ListOpenSets(), func(set ReplicaSet) bool {
		return proof.VerifyHead(head, s.ListReplicaKeys(set)) == nil
	})
}

// HasEpoch reports whether the registry has accepted the epoch with number. Every history has the number 0.
func (s *State) HasEpoch(number uint64) bool {
	return number == 0 || slices.ContainsFunc(s.epochs, func(epoch entry.Epoch) bool { return epoch.Number == number })
}

package shard

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// SetOwnerEpoch records the epoch of the shard that owns its objects.
func (s *Runner) SetOwnerEpoch(number uint64) { s.ownerEpoch.Store(number) }

// CheckSupersession fails while the object store belongs to a later epoch of the shard or of its registry. The replica
// is then behind, or continues a history that a recovery has abandoned. It takes no lock.
func (s *Runner) CheckSupersession() error {
	registryOwnerEpoch, shardOwnerEpoch := s.env.RegistryOwnerEpoch.Load(), s.ownerEpoch.Load()
	if registryOwnerEpoch == 0 && shardOwnerEpoch == 0 {
		return nil
	}
	state := s.env.GetRegistry()
	shardEpoch, _ := s.GetGroupEpochNumber()
	if s.name.IsRegistry() {
		return checkEpoch(s.name, shardEpoch, registryOwnerEpoch)
	}
	if err := checkEpoch(state.GetName(), state.GetEpochNumber(), registryOwnerEpoch); err != nil {
		return err
	}
	return checkEpoch(s.name, shardEpoch, shardOwnerEpoch)
}

func checkEpoch(name entry.ShardName, localEpoch, ownerEpoch uint64) error {
	if localEpoch >= ownerEpoch {
		return nil
	}
	return entry.Errorf(entry.CodeNotReady, "epoch %d of %s owns the object store, and has superseded this node's epoch %d; use the recovered nodes as seeds", ownerEpoch, name, localEpoch)
}

// refuseIfSuperseded returns submissions, or fails all of them with the error of CheckSupersession.
func (s *Runner) refuseIfSuperseded(submissions []replica.Submission) []replica.Submission {
	err := s.CheckSupersession()
	if err == nil {
		return submissions
	}
	s.failSubmissions(submissions, entry.AsError(err))
	return nil
}

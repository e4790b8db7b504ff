package shard

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ListEpochs returns the epochs among the applied records. The caller must not modify them.
func (s *Runner) ListEpochs() []entry.Epoch { return *s.epochs.Load() }

// GetEpochNumber returns the number of the last applied epoch, or 0.
func (s *Runner) GetEpochNumber() uint64 {
	if epochs := s.ListEpochs(); len(epochs) > 0 {
		return epochs[len(epochs)-1].Number
	}
	return 0
}

// GetGroupEpochNumber returns the epoch in which the replica's Raft group appends, even before that has its
// record. isKnown is false outside a group, as for a restored replica, whose recovery starts another epoch.
func (s *Runner) GetGroupEpochNumber() (number uint64, isKnown bool) {
	current := s.status.Load()
	return max(current.EpochNumber, s.GetEpochNumber()), len(current.Voters) > 0
}

// Quarantine moves the records of a stopped replica to the store's quarantine, under listedName. As in Remove, the log goes first,
// within removalWipeTimeout.
func (s *Runner) Quarantine(ctx context.Context, listedName entry.ShardName) error {
	ctx, cancel := context.WithTimeout(ctx, removalWipeTimeout)
	defer cancel()
	if err := s.log.Remove(ctx); err != nil && ctx.Err() == nil {
		return err
	}
	return s.env.Store.QuarantineShard(s.name, listedName)
}

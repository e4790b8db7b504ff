package view

import "github.com/ridgeway-exchange/chainlog/entry"

// CheckCurrent returns a *RefusalError at once if a read at minPosition would have a long wait: the view is starting,
// stale, or far behind and without that position. A caller that has other views should then ask one of them.
// It returns nil in every other case, and the read reports any other failure.
func (v *View) CheckCurrent(shardName entry.ShardName, minPosition uint64) error {
	shard := v.shards.Load().byName[shardName]
	if shard == nil {
		return nil
	}
	refusal := &RefusalError{Shard: shardName, MinPosition: minPosition, Position: shard.watermark.getPosition()}
	switch staleErr := shard.staleness.CheckLocalRead(); {
	case refusal.Position == 0:
		progress := shard.getProgress()
		if progress.Phase == PhaseStopped {
			return nil
		}
		refusal.cause = entry.Errorf(entry.CodeNotReady, "the view of shard %s is %s; retry, or ask another view", shardName, progress.Describe())
	case staleErr != nil:
		refusal.Position, refusal.cause = 0, entry.AsError(staleErr)
	case refusal.Position < minPosition && shard.source.IsBehind():
		refusal.cause = entry.Errorf(entry.CodePositionNotReached, "the view of shard %s is far behind, at position %d of at least %d; ask another view", shardName, refusal.Position, minPosition)
	default:
		return nil
	}
	return refusal
}

package snapshotstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxSnapshotAge is the log time in which running attesters have had several snapshots due.
const maxSnapshotAge = 3 * verifier.CheckpointInterval

// CheckFreshness returns an error for each view that has uploaded to the shard, and that would have to
// replay over maxReplayLength entries because its fully attested snapshot is absent or outdated.
func (s *Store) CheckFreshness(name entry.ShardName, log *storage.ShardStore, maxReplayLength uint64) error {
	position := log.GetPosition()
	if position <= maxReplayLength {
		return nil
	}
	shard, err := s.openShard(name)
	if err != nil {
		return err
	}
	checkpoints, err := shard.listUsableCheckpoints(log)
	for _, viewName := range slices.Sorted(maps.Keys(checkpoints)) {
		if checkpoint := checkpoints[viewName]; checkpoint == 0 {
			err = errors.Join(err, fmt.Errorf("view %q has no snapshot of %s with two attestations, so it cannot start", viewName, name))
		} else if position > checkpoint+maxReplayLength && isOutdated(log, checkpoint, position) {
			err = errors.Join(err, fmt.Errorf("view %q must replay %s from position %d, which is over %s old", viewName, name, checkpoint, maxSnapshotAge))
		}
	}
	return err
}

func isOutdated(log *storage.ShardStore, checkpoint, position uint64) bool {
	first, firstErr := log.GetRecord(checkpoint)
	last, lastErr := log.GetRecord(position)
	return errors.Join(firstErr, lastErr) == nil && last.Timestamp-first.Timestamp > maxSnapshotAge.Microseconds()
}

// listUsableCheckpoints maps each view name to its latest fully attested checkpoint, of any version, or to 0.
func (s *shardStore) listUsableCheckpoints(log *storage.ShardStore) (map[string]uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.updateAttestations(log); err != nil {
		return nil, err
	}
	checkpoints := map[string]uint64{}
	for _, manifest := range s.manifests {
		var checkpoint uint64
		if s.getLevel(manifest) == fullyAttested {
			checkpoint = manifest.Checkpoint
		}
		if !s.isSuperseded(manifest) && !snapshot.IsPartName(manifest.ViewName) {
			checkpoints[manifest.ViewName] = max(checkpoints[manifest.ViewName], checkpoint)
		}
	}
	return checkpoints, nil
}

package snapshotstore

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// retainedCount is the number of snapshots kept per view version.
	retainedCount = 3
	// unattestedLifetime is how long an upload is kept without an attest entry.
	unattestedLifetime = time.Hour
	// scanBatchSize is the number of entries that one index search returns.
	scanBatchSize = 1000
)

// limits holds the number of snapshots of each level that one manifestOwner, and one shard, may
// have. Those of the earliest checkpoints are removed first.
var limits = map[attestationLevel]struct{ perOwner, perShard int }{
	unattested:     {perOwner: 16, perShard: 64},
	singlyAttested: {perOwner: 8 * retainedCount, perShard: 32 * retainedCount},
	fullyAttested:  {perOwner: 32 * retainedCount, perShard: 32 * retainedCount},
}

// visitEntries calls visit for at most scanBatchSize accepted entries of kind after
// position after, and returns the position through which it has seen them all.
func visitEntries(log Log, kind entry.Kind, after, through uint64, visit func(position uint64, decoded *entry.Entry)) (uint64, error) {
	positions, err := log.FindKind(kind, after+1, through, scanBatchSize)
	if err != nil {
		return after, err
	}
	for _, position := range positions {
		record, err := log.GetRecord(position)
		if err != nil {
			return after, err
		}
		decoded, err := entry.Decode(record.Data)
		if err != nil {
			return after, err
		}
		visit(position, decoded)
	}
	if len(positions) == scanBatchSize {
		return positions[scanBatchSize-1], nil
	}
	return through, nil
}

// updateRetention is applyRetention for a caller that does not hold the lock.
func (s *shardStore) updateRetention(log Log) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.applyRetention(log)
}

// applyRetention reads the new attestations and revocations, and removes the snapshots that are
// superseded or over a limit. The limits apply to each attestationLevel separately.
func (s *shardStore) applyRetention(log Log) error {
	defer s.measureUsage()
	if err := errors.Join(s.loadUnreadableMetadata(), s.updateAttestations(log)); err != nil {
		return err
	}
	s.updateHolders(log)
	isKept := map[*storedManifest]bool{}
	ownerCounts, levelCounts := map[manifestOwner]int{}, map[attestationLevel]int{}
	for _, manifest := range slices.SortedFunc(maps.Values(s.manifests), compareLatestFirst) {
		level, owner := s.getLevel(manifest), s.getOwner(manifest)
		if s.isSuperseded(manifest) || ownerCounts[owner] == limits[level].perOwner || levelCounts[level] == limits[level].perShard {
			continue
		}
		ownerCounts[owner]++
		levelCounts[level]++
		isKept[manifest] = true
	}
	return s.removeManifests(func(manifest *storedManifest) bool { return !isKept[manifest] })
}

func compareLatestFirst(a, b *storedManifest) int {
	return cmp.Or(cmp.Compare(b.Checkpoint, a.Checkpoint), b.uploadedAt.Compare(a.uploadedAt))
}

// isSuperseded counts only later snapshots that are as well attested as the
// candidate, so that one attester cannot displace those that views start from.
func (s *shardStore) isSuperseded(candidate *storedManifest) bool {
	level := s.getLevel(candidate)
	if level == unattested {
		return time.Since(candidate.uploadedAt) > unattestedLifetime
	}
	laterCheckpoints := map[uint64]struct{}{}
	for _, other := range s.manifests {
		if other.isSuccessorOf(candidate) && s.getLevel(other) >= level {
			laterCheckpoints[other.Checkpoint] = struct{}{}
		}
	}
	return len(laterCheckpoints) >= retainedCount
}

// isSuccessorOf reports whether m is a later snapshot of the same view version.
func (m *storedManifest) isSuccessorOf(earlier *storedManifest) bool {
	return m.ViewName == earlier.ViewName && m.ViewVersion == earlier.ViewVersion && m.Checkpoint > earlier.Checkpoint
}

// evictSpares removes the snapshots that have a complete, fully attested successor, and those
// that rest on one attester, which has begun a later one.
func (s *shardStore) evictSpares() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	manifests := slices.Collect(maps.Values(s.manifests))
	err := s.removeManifests(func(candidate *storedManifest) bool {
		owner := s.getOwner(candidate)
		return slices.ContainsFunc(manifests, func(other *storedManifest) bool {
			if !other.isSuccessorOf(candidate) {
				return false
			} else if s.getLevel(other) == fullyAttested {
				return len(s.listMissingChunks(other)) == 0
			}
			return owner.level != fullyAttested && s.getOwner(other).grant == owner.grant
		})
	})
	if len(s.manifests) != len(manifests) {
		s.measureUsage()
	}
	return err
}

// removeManifests removes the selected manifests, and the chunks that only they list.
func (s *shardStore) removeManifests(shouldRemove func(*storedManifest) bool) error {
	kept := maps.Clone(s.manifests)
	maps.DeleteFunc(kept, func(_ entry.Hash, manifest *storedManifest) bool { return shouldRemove(manifest) })
	if len(kept) == len(s.manifests) {
		return nil
	}
	previous := s.manifests
	s.manifests = kept
	err := s.removeFiles(manifestDirectoryName, func(hash entry.Hash) bool {
		return kept[hash] == nil && (previous[hash] != nil || s.unreadableMetadata[s.getManifestPath(hash)] == nil)
	})
	if err == nil {
		err = s.removeUnreferencedChunks()
	}
	if err != nil {
		// The remaining files stay subject to erasure, and the next call tries again.
		s.manifests = previous
	}
	return err
}

package snapshotstore

import (
	"maps"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
)

const (
	// retainedCount is the number of snapshots kept per view version.
	retainedCount = 3
	// fullAttesterCount is the number of attesters that a starting view requires by default.
	fullAttesterCount = 2
	// unattestedLifetime is how long an upload is kept without an attest entry.
	unattestedLifetime = time.Hour
	// scanBatchSize is the number of entries that one index search returns.
	scanBatchSize = 1000
)

// visitEntries calls visit for at most scanBatchSize accepted entries of kind after
// position after, and returns the position through which it has seen them all.
func visitEntries(log *storage.Shard, kind entry.Kind, after, through uint64, visit func(position uint64, decoded *entry.Entry)) (uint64, error) {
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

// applyRetention reads the new attest entries, and removes the snapshots that they supersede.
func (s *shardStore) applyRetention(log *storage.Shard) error {
	position := log.GetPosition()
	s.attestedThrough = max(s.attestedThrough, s.getOldestCheckpoint(position))
	for s.attestedThrough < position {
		var err error
		s.attestedThrough, err = visitEntries(log, entry.KindAttest, s.attestedThrough, position, func(_ uint64, decoded *entry.Entry) {
			if manifest := s.manifests[decoded.Attest.ManifestHash]; manifest != nil {
				manifest.attesters[decoded.Signatures[0].PublicKey] = struct{}{}
			}
		})
		if err != nil {
			return err
		}
	}
	return s.removeManifests(s.isSuperseded)
}

// isSuperseded counts only later snapshots that are as well attested as the
// candidate, so that one attester cannot displace those that views start from.
func (s *shardStore) isSuperseded(candidate *storedManifest) bool {
	if len(candidate.attesters) == 0 {
		return time.Since(candidate.uploadedAt) > unattestedLifetime
	}
	laterCheckpoints := map[uint64]struct{}{}
	for _, other := range s.manifests {
		if other.ViewName == candidate.ViewName && other.ViewVersion == candidate.ViewVersion &&
			other.Checkpoint > candidate.Checkpoint && len(other.attesters) >= min(len(candidate.attesters), fullAttesterCount) {
			laterCheckpoints[other.Checkpoint] = struct{}{}
		}
	}
	return len(laterCheckpoints) >= retainedCount
}

func (s *shardStore) countUnattested() (count int) {
	for _, manifest := range s.manifests {
		if len(manifest.attesters) == 0 {
			count++
		}
	}
	return count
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
	err := s.removeFiles(manifestDirectoryName, func(hash entry.Hash) bool { return kept[hash] == nil })
	if err == nil {
		err = s.removeUnreferencedChunks()
	}
	if err != nil {
		// The remaining files stay subject to erasure, and the next call tries again.
		s.manifests = previous
	}
	return err
}

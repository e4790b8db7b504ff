package snapshotstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// Source is the snapshots of another replica. Nothing that it returns is trusted.
type Source interface {
	ListManifests(ctx context.Context, name entry.ShardName) ([]entry.Hash, error)
	ReadManifest(ctx context.Context, name entry.ShardName, hash entry.Hash) ([]byte, error)
	ReadChunk(ctx context.Context, name entry.ShardName, hash entry.Hash) ([]byte, error)
}

// ListManifests returns the hashes of a shard's stored manifests, those of the latest checkpoints first.
func (s *Store) ListManifests(_ context.Context, name entry.ShardName) ([]entry.Hash, error) {
	shard, err := s.openShard(name)
	if err != nil {
		return nil, err
	}
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	shard.stagingMutex.Lock()
	defer shard.stagingMutex.Unlock()
	hashes := slices.SortedFunc(maps.Keys(shard.manifests), func(a, b entry.Hash) int {
		return compareLatestFirst(shard.manifests[a], shard.manifests[b])
	})
	return slices.DeleteFunc(hashes, func(hash entry.Hash) bool { return shard.manifests[hash].isStaged }), nil
}

// CopyFrom stores the snapshots of source that log attests and that this store would retain. log must
// hold the shard's whole history.
func (s *Store) CopyFrom(ctx context.Context, source Source, name entry.ShardName, log *storage.ShardStore) error {
	shard, err := s.openShard(name)
	if err != nil {
		return err
	}
	hashes, err := source.ListManifests(ctx, name)
	if err != nil {
		return err
	}
	maxCount := limits[unattested].perShard + limits[singlyAttested].perShard + limits[fullyAttested].perShard
	task := snapshotCopy{Store: s, source: source, name: name, shard: shard, log: log}
	for _, hash := range hashes[:min(len(hashes), maxCount)] {
		// The source may have removed the snapshot since, or never have received all of it.
		copyErr := task.copySnapshot(ctx, hash)
		if copyErr != nil && entry.GetCode(copyErr) != entry.CodeNotFound {
			err = errors.Join(err, fmt.Errorf("snapshot %s: %w", hash, copyErr))
		}
		if code := entry.GetCode(copyErr); code == entry.CodeUnavailable || code == entry.CodeTimeout || ctx.Err() != nil {
			break
		}
	}
	return err
}

// snapshotCopy holds the arguments of one CopyFrom.
type snapshotCopy struct {
	*Store
	source Source
	name   entry.ShardName
	shard  *shardStore
	log    *storage.ShardStore
}

func (c snapshotCopy) copySnapshot(ctx context.Context, hash entry.Hash) error {
	if err := c.copyManifest(ctx, hash); err != nil {
		return err
	}
	owner, missing, err := c.shard.planCopy(c.log, hash)
	if err != nil || len(missing) == 0 {
		return err
	}
	var listGrants func(entry.ShardName) []uint64
	if owner.level != fullyAttested {
		listGrants = func(name entry.ShardName) []uint64 {
			if name == c.name {
				return []uint64{owner.grant}
			}
			return nil
		}
	}
	for _, chunkHash := range missing {
		data, err := c.source.ReadChunk(ctx, c.name, chunkHash)
		if err != nil {
			return err
		}
		chunk, err := snapshot.DecodeChunk(data)
		if err == nil {
			err = c.checkSpace(len(data), listGrants)
		}
		if err == nil {
			err = c.shard.putChunk(c.log, chunkUpload{manifestHash: hash, changed: chunk, mayReuseRows: c.hasSpareSpace()})
		}
		if err != nil {
			return fmt.Errorf("chunk %s: %w", chunkHash, err)
		}
	}
	_, _, err = c.shard.planCopy(c.log, hash) // releases the upload state
	return err
}

// copyManifest stores the source's manifest if it is new and has an attestation.
func (c snapshotCopy) copyManifest(ctx context.Context, hash entry.Hash) error {
	c.shard.mutex.RLock()
	isStored := c.shard.manifests[hash] != nil
	c.shard.mutex.RUnlock()
	if isStored {
		return nil
	}
	data, err := c.source.ReadManifest(ctx, c.name, hash)
	if err != nil {
		return err
	}
	manifest, err := snapshot.DecodeManifest(data)
	if err != nil {
		return err
	}
	if actual := snapshot.HashManifest(data); actual != hash {
		return entry.Errorf(entry.CodeCorruptData, "the manifest has hash %s", actual)
	}
	if manifest.Checkpoint > c.log.GetPosition() {
		return nil
	}
	// A trial store reads the attestations without touching the disk.
	trial := shardStore{getGrant: c.shard.getGrant, manifests: map[entry.Hash]*storedManifest{hash: {Manifest: manifest}}}
	if err := errors.Join(checkManifest(c.name, c.log, manifest), trial.updateAttestations(c.log)); err != nil || trial.getLevel(trial.manifests[hash]) == unattested {
		return err
	}
	if err := c.checkSpace(len(data), nil); err != nil {
		return err
	}
	_, err = c.shard.putManifest(manifest, data, unknownGrant)
	return err
}

// planCopy returns the owner and the missing chunks of a snapshot, if it is attested and retained.
func (s *shardStore) planCopy(log *storage.ShardStore, hash entry.Hash) (manifestOwner, []entry.Hash, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if manifest := s.manifests[hash]; manifest == nil || s.getLevel(manifest) != unattested && len(s.listMissingChunks(manifest)) == 0 {
		return manifestOwner{}, nil, nil
	}
	err := s.applyRetention(log)
	manifest := s.manifests[hash]
	if err != nil || manifest == nil || s.getLevel(manifest) == unattested {
		return manifestOwner{}, nil, err
	}
	return s.getOwner(manifest), s.listMissingChunks(manifest), nil
}

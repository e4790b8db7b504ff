package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/backup"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/wal"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Restorer fills the data directory of a stopped node from a backup.
type Restorer struct {
	// Registry is the backup's verified registry.
	Registry *registry.State
	self     entry.Node
	backup   *backup.Backup
	store    *storage.Store
	// hasLoggedEntries holds the groups that have entries in the write-ahead log.
	hasLoggedEntries map[uint64]bool
	// evictsSegments is storage.Options.EvictsRestored.
	evictsSegments bool
	config         Config
}

// RestoreResult describes a replica after Restorer.RestoreShard.
type RestoreResult struct {
	Shard     entry.ShardName `json:"shard"`
	Position  uint64          `json:"position"`
	ChainHash entry.Hash      `json:"chain_hash"`
	// IsRestored is false if the node already had records of the shard, which were left alone.
	IsRestored bool `json:"restored"`
}

// OpenRestorer verifies the registry in backupDirectory against the node's
// genesis file, and gives it to the node unless the node has a newer copy.
// Only with uploadsMissing does the Restorer change an object store that has an owner.
func OpenRestorer(ctx context.Context, config Config, backupDirectory string, uploadsMissing bool, logger *slog.Logger) (_ *Restorer, err error) {
	initial, err := loadGenesis(config)
	if err != nil {
		return nil, err
	}
	if _, err := checkOwner(config, initial); err != nil {
		return nil, err
	}
	definition, _ := initial.GetShard(initial.GetName())
	r := &Restorer{}
	if r.backup, err = backup.Open(backupDirectory, initial.GetCountry(), definition.ID, logger); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, r.Close())
		}
	}()
	if r.Registry, err = r.backup.VerifyRegistry(ctx, initial.GetCountry(), definition.ID, config.TrustedReplicaSets...); err != nil {
		return nil, err
	}
	var isListed bool
	if r.self, isListed = r.Registry.FindNodeByName(config.Name); !isListed {
		return nil, entry.Errorf(entry.CodeNotFound, "the registry in %s has no node %s; restore onto a node that it lists", backupDirectory, config.Name)
	}
	if err := fileutil.CreateDirectory(config.DataDirectory); err != nil {
		return nil, err
	}
	options := storage.Options{Logger: logger, MaintenanceBytesPerSecond: math.MaxInt}
	if options.Objects, err = config.openObjectStore(); err == nil && options.Objects != nil {
		if options.EvictsRestored = uploadsMissing; !uploadsMissing {
			options.EvictsRestored, err = exceedsDisk(backupDirectory, config.DataDirectory)
			options.Objects = guardRestoreUploads(options.Objects)
		}
	}
	if err != nil {
		return nil, err
	}
	r.evictsSegments, r.config = options.EvictsRestored, config
	if r.store, err = storage.Open(filepath.Join(config.DataDirectory, storageDirectory), options); err != nil {
		return nil, fmt.Errorf("%w; stop the node first", err)
	}
	if err := createMissingLog(config.fillDefaults(), r.Registry, logger); err != nil {
		return nil, err
	}
	if r.hasLoggedEntries, err = findGroupsWithEntries(config); err != nil {
		return nil, err
	}
	registryCopy, err := registrycopy.Open(r.store, initial, logger, config.TrustedReplicaSets...)
	if err != nil {
		return nil, err
	}
	return r, r.backup.ReadShard(initial.GetName(), definition.ID, func(records *storage.ShardStore, head proof.Head) error {
		if err := registryCopy.ExtendFrom(ctx, storage.Copy{Records: records}, head.Encode()); err != nil {
			return err
		}
		return registryCopy.InstallSuccessor(r.store)
	})
}

// exceedsDisk reports whether a copy of backupDirectory would take more than half of the free space in dataDirectory.
func exceedsDisk(backupDirectory, dataDirectory string) (bool, error) {
	var backupBytes int64
	walkErr := fs.WalkDir(os.DirFS(backupDirectory), storageDirectory, func(_ string, file fs.DirEntry, err error) error {
		if err == nil {
			// The index removes files in the background.
			if info, err := file.Info(); err == nil {
				backupBytes += info.Size()
			}
		}
		return err
	})
	freeBytes, err := fileutil.GetFreeBytes(dataDirectory)
	return backupBytes > freeBytes/2, errors.Join(walkErr, err)
}

// createMissingLog creates the empty write-ahead log that the node's first start would, so that
// Check does not report its absence as damage.
func createMissingLog(config Config, state *registry.State, logger *slog.Logger) error {
	directory := filepath.Join(config.DataDirectory, walDirectory)
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	log, err := openLog(config, state, nil, logger)
	if err != nil {
		return err
	}
	return log.Close()
}

// findGroupsWithEntries returns the groups that have entries in the intact records of the write-ahead log.
func findGroupsWithEntries(config Config) (map[uint64]bool, error) {
	groups := map[uint64]bool{}
	_, err := wal.Check(filepath.Join(config.DataDirectory, walDirectory), "", func(_ uint64, record wal.Record) error {
		groups[record.Group] = groups[record.Group] || replica.HasRecordProposals(record.Data)
		return nil
	})
	if _, isCorrupt := errors.AsType[*wal.CorruptionError](err); err != nil && !isCorrupt {
		return nil, fmt.Errorf("read the write-ahead log: %w", err)
	}
	return groups, nil
}

// ListShards returns the shards, the registry included, of which the node has a replica in Registry.
func (r *Restorer) ListShards() (names []entry.ShardName) {
	for _, definition := range r.Registry.ListShards() {
		if definition.HasReplicaOn(r.self.Number) {
			names = append(names, definition.Name)
		}
	}
	return names
}

// ListOtherShards returns the shards of Registry of which the node has no replica.
func (r *Restorer) ListOtherShards() (names []entry.ShardName) {
	for _, definition := range r.Registry.ListShards() {
		if !definition.HasReplicaOn(r.self.Number) {
			names = append(names, definition.Name)
		}
	}
	return names
}

// CheckCertificate fails unless nodes that follow Registry accept the certificate in config.
func (r *Restorer) CheckCertificate(config Config) error {
	loaded, err := loadCredentials(config)
	if err != nil {
		return err
	}
	loaded.setAuthorities(r.Registry)
	return loaded.verifyCertificate(loaded.certificate.Load())
}

// RestoreShard verifies a shard's backup and installs it, unless the node has
// records of that shard. The replica takes no append and serves no record until it
// has caught up with its peers, or has been recovered with the newest known head.
func (r *Restorer) RestoreShard(ctx context.Context, name entry.ShardName, onProgress func(recordCount int)) (result RestoreResult, err error) {
	definition, _ := r.Registry.GetShard(name)
	if !definition.HasReplicaOn(r.self.Number) {
		return result, entry.Errorf(entry.CodeUnknownShard, "node %s has no replica of %s in the backup's registry; its shards are %v", r.self.Name, name, r.ListShards())
	}
	target, err := r.store.OpenShard(name, definition.ID)
	if storage.IsCorruption(err) {
		return result, entry.Errorf(entry.CodeAlreadyExists, "the node has damaged records that may be newer than the backup (%v); move its data_directory aside and restore again", err)
	}
	if err == nil && shard.IsRestoreInterrupted(target) {
		target, err = r.discardLongerRestore(name, target)
	}
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	if target.GetPosition() == 0 {
		if err := r.checkEmptyStore(ctx, name, target); err != nil {
			return result, err
		}
	}
	if target.GetPosition() == 0 || shard.IsRestoreInterrupted(target) {
		r.setLaterTombstones(ctx, name, target)
		var restored *verifier.Verifier
		if restored, err = r.backup.RestoreShard(ctx, r.Registry, name, target, onProgress); err != nil {
			return result, err
		}
		if err := shard.FinishRestore(target, restored); err != nil {
			return result, err
		}
		result.IsRestored = true
	}
	result.Shard, result.Position = name, target.GetPosition()
	result.ChainHash, err = target.GetChainHash(result.Position)
	return result, err
}

// setLaterTombstones keeps the content that was erased since the backup out of the segments that the restore of target uploads.
func (r *Restorer) setLaterTombstones(ctx context.Context, name entry.ShardName, target *storage.ShardStore) {
	if !r.evictsSegments || name.IsRegistry() {
		return
	}
	// The restore keeps the backup's shard open.
	var end *verifier.Verifier
	endErr := r.backup.ReadShard(name, target.GetShardID(), func(records *storage.ShardStore, head proof.Head) (err error) {
		end, err = records.RestoreVerifier(ctx, head.Size)
		return err
	})
	target.SetLaterTombstones(func(add func(uint64, *entry.Tombstone)) error {
		if endErr != nil {
			return endErr
		}
		return recovery.ReadLaterTombstones(ctx, r.Registry, r.config.TrustedReplicaSets, end, target, func(state *registry.State) []recovery.RunningReplica {
			return r.listRunningReplicas(ctx, name, state)
		}, add)
	})
}

// checkEmptyStore fails if the write-ahead log, or what a salvage of target has set aside, may hold records that the backup lacks.
func (r *Restorer) checkEmptyStore(ctx context.Context, name entry.ShardName, target *storage.ShardStore) error {
	const remedy = "start the node to keep them, or move its data_directory aside and restore again"
	if r.hasLoggedEntries[shard.ComputeGroup(target.GetShardID())] {
		return entry.Errorf(entry.CodeAlreadyExists, "the node's write-ahead log has entries that may be newer than the backup; %s", remedy)
	}
	salvagedPosition := target.GetSalvagedPosition()
	if salvagedPosition == 0 {
		return nil
	}
	actual, hashErr := target.GetPrefixChainHash()
	citedPosition, scanErr := target.FindPrefixCitedPosition(ctx)
	return r.backup.ReadShard(name, target.GetShardID(), func(records *storage.ShardStore, head proof.Head) error {
		expected, err := records.GetChainHash(min(target.GetPrefixPosition(), head.Size))
		if err != nil {
			return err
		}
		if salvagedPosition > head.Size || actual != expected || hashErr != nil || scanErr != nil {
			return entry.Errorf(entry.CodeAlreadyExists, "the node has set aside records up to position %d that the backup, which ends at position %d, is not known to include; %s",
				salvagedPosition, head.Size, remedy)
		}
		if citedPosition > head.Size {
			return entry.Errorf(entry.CodeAlreadyExists, "the node has set aside stubs of a tombstone at position %d, but the backup ends at position %d; %s", citedPosition, head.Size, remedy)
		}
		return nil
	})
}

// discardLongerRestore empties target if its interrupted restore was from a longer backup, whose stubs may cite
// tombstones that this one lacks.
func (r *Restorer) discardLongerRestore(name entry.ShardName, target *storage.ShardStore) (*storage.ShardStore, error) {
	shardID, isLonger := target.GetShardID(), false
	err := r.backup.ReadShard(name, shardID, func(_ *storage.ShardStore, head proof.Head) error {
		isLonger = target.GetPosition() > head.Size
		return r.Registry.VerifyHead(name, head)
	})
	if err != nil || !isLonger {
		return target, err
	}
	if err := r.store.RemoveShard(name); err != nil {
		return nil, err
	}
	return r.store.OpenShard(name, shardID)
}

// Close releases the backup and the data directory.
func (r *Restorer) Close() error {
	if r.store == nil {
		return r.backup.Close()
	}
	return errors.Join(r.store.Close(), r.backup.Close())
}

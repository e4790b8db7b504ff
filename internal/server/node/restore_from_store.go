package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// EmptyDisk is the data directory of a stopped node, while a restore from the object store fills it.
type EmptyDisk struct {
	config  Config
	initial *registry.State
	store   *storage.Store
	logger  *slog.Logger
}

// ReadRegistryID returns the country and the registry ID in the node's genesis file.
func ReadRegistryID(config Config) (country string, _ entry.Hash, _ error) {
	initial, err := loadGenesis(config)
	if err != nil {
		return "", entry.Hash{}, err
	}
	return initial.GetCountry(), getRegistryID(initial), nil
}

// OpenEmptyDisk fails if the node has any data. Its shards read objects. Call Close.
func OpenEmptyDisk(config Config, objects objectstore.Bucket, logger *slog.Logger) (_ *EmptyDisk, err error) {
	d := &EmptyDisk{config: config, logger: logger}
	if d.initial, err = loadGenesis(config); err == nil {
		_, err = checkOwner(config, d.initial)
	}
	if err != nil {
		return nil, err
	}
	for _, path := range d.listCreatedPaths() {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return nil, entry.Errorf(entry.CodeAlreadyExists, "%s may hold records that the object store lacks; start node %s to keep them, or move its data_directory aside and restore again", path, config.Name)
		}
	}
	if err = fileutil.CreateDirectory(config.DataDirectory); err == nil {
		d.store, err = storage.Open(filepath.Join(config.DataDirectory, storageDirectory), storage.Options{Logger: logger, MaintenanceBytesPerSecond: math.MaxInt, Objects: objects})
	}
	return d, err
}

func (d *EmptyDisk) listCreatedPaths() []string {
	return []string{filepath.Join(d.config.DataDirectory, storageDirectory), filepath.Join(d.config.DataDirectory, walDirectory)}
}

// EmptyReplica is one shard of an EmptyDisk. Calls for different shards may overlap.
type EmptyReplica struct {
	store      *storage.Store
	definition registry.ShardDefinition
}

// GetReplica returns the disk's replica of a shard.
func (d *EmptyDisk) GetReplica(definition registry.ShardDefinition) EmptyReplica {
	return EmptyReplica{d.store, definition}
}

// Fill makes what install stores a restored replica. install returns the verifier at the end of those records.
func (r EmptyReplica) Fill(install func(*storage.ShardStore) (*verifier.Verifier, error)) error {
	target, err := r.store.OpenShard(r.definition.Name, r.definition.ID)
	if err != nil {
		return err
	}
	state, err := install(target)
	if err == nil && state.GetPosition() > 0 {
		err = shard.FinishRestore(target, state)
	}
	return errors.Join(err, target.Close())
}

// Clear undoes Fill.
func (r EmptyReplica) Clear() error { return r.store.RemoveShard(r.definition.Name) }

// RestoreRegistry gives the node its copy of the registry, and its replica if it has one.
func (d *EmptyDisk) RestoreRegistry(ctx context.Context, history *batch.RegistryHistory) error {
	state := history.State.GetRegistry()
	if err := createMissingLog(d.config.fillDefaults(), state, d.logger); err != nil {
		return err
	}
	registryCopy, err := registrycopy.Open(d.store, d.initial, d.logger, d.config.TrustedReplicaSets...)
	if err == nil {
		err = registryCopy.ExtendFromHistory(ctx, history)
	}
	self, _ := state.FindNodeByName(d.config.Name)
	definition, _ := state.GetShard(state.GetName())
	if err != nil || !definition.HasReplicaOn(self.Number) {
		return err
	}
	return d.GetReplica(definition).Fill(func(target *storage.ShardStore) (_ *verifier.Verifier, err error) {
		for i := 0; i < len(history.Batches) && err == nil; i++ {
			err = target.Append(history.Batches[i])
		}
		return history.State, err
	})
}

// Close releases the data directory. Unless isComplete, it empties it again.
func (d *EmptyDisk) Close(isComplete bool) error {
	err := d.store.Close()
	if !isComplete {
		for _, path := range d.listCreatedPaths() {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

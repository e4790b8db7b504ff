// Package restore rebuilds a country's nodes from its object store alone. It only reads that store.
package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// shardConcurrency hides the latency of a remote store.
const shardConcurrency = 16

// Options are common to both kinds of restore.
type Options struct {
	// SecondStoreURL may be empty.
	StoreURL, SecondStoreURL string
	// AcceptedPositions maps a shard to the position after which it may lose records that are in unusable objects.
	AcceptedPositions map[entry.ShardName]*uint64
	Logger            *slog.Logger
}

// Result describes a restored shard.
type Result struct {
	Shard     entry.ShardName `json:"shard"`
	Position  uint64          `json:"position"`
	ChainHash entry.Hash      `json:"chain_hash"`
	// Head is the signed head at Position, or nil if the store has only a later one.
	Head *proof.Head `json:"-"`
}

// source is an object store and its verified registry.
type source struct {
	Options
	bucket   objectstore.Bucket
	registry *batch.RegistryHistory
}

func openSource(ctx context.Context, options Options, country string, registryID entry.Hash, trustedSets []entry.Hash) (*source, error) {
	bucket, err := objectstore.Open(options.StoreURL)
	if err != nil {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "--from-store: %v", err)
	}
	if options.SecondStoreURL != "" {
		if objectstore.IsReadOnly(options.SecondStoreURL) != objectstore.IsReadOnly(options.StoreURL) {
			return nil, entry.Errorf(entry.CodeInvalidArgument, "either both object stores or neither must have access=read-only")
		}
		second, err := objectstore.Open(options.SecondStoreURL)
		if err != nil {
			return nil, entry.Errorf(entry.CodeInvalidArgument, "the second object store: %v", err)
		}
		bucket = objectstore.NewMirror(bucket, second)
	}
	s, name := &source{Options: options, bucket: objectstore.RefuseWrites(bucket)}, entry.GetRegistryName(country)
	if s.registry, err = recovery.ReadStoredRegistry(ctx, archive.Location{Bucket: s.bucket, Shard: name, ShardID: registryID}, trustedSets, options.AcceptedPositions[name]); err != nil {
		return nil, err
	}
	for shard := range options.AcceptedPositions {
		if _, isListed := s.getState().GetShard(shard); !isListed {
			return nil, entry.Errorf(entry.CodeUnknownShard, "--accept-loss-after names %s, which the registry in the object store does not list", shard)
		}
	}
	return s, nil
}

func (s *source) getState() *registry.State { return s.registry.State.GetRegistry() }

// FillNode restores every replica of a node that has kept its key and configuration, from both stores of that configuration.
func FillNode(ctx context.Context, options Options, config node.Config) ([]Result, error) {
	if config.ObjectStore != options.StoreURL {
		return nil, entry.Errorf(entry.CodeInvalidConfiguration, "object_store of node %s differs from --from-store; the node reads its history from that store, so set both to the same URL", config.Name)
	}
	options.SecondStoreURL = config.SecondObjectStore
	country, registryID, err := node.ReadRegistryID(config)
	if err != nil {
		return nil, err
	}
	s, err := openSource(ctx, options, country, registryID, config.TrustedReplicaSets)
	if err != nil {
		return nil, err
	}
	if _, isListed := s.getState().FindNodeByName(config.Name); !isListed {
		return nil, entry.Errorf(entry.CodeNotFound, "the registry in the object store has no node %s; restore onto a node that it lists", config.Name)
	}
	return s.fillDisks(ctx, []node.Config{config}, func(listed entry.Node) string { return listed.Name }, func([]Result) error { return nil })
}

// fillDisks restores the replicas of each listed node onto the one of configs that getTargetName names. It then calls
// changeRegistry with the data shards' results, and restores s.registry.
func (s *source) fillDisks(ctx context.Context, configs []node.Config, getTargetName func(entry.Node) string, changeRegistry func([]Result) error) (_ []Result, err error) {
	disks := map[string]*node.EmptyDisk{}
	defer func() {
		isComplete := err == nil
		for _, disk := range disks {
			err = errors.Join(err, disk.Close(isComplete))
		}
	}()
	for _, config := range configs {
		disk, err := node.OpenEmptyDisk(config, s.bucket, s.Logger)
		if err != nil {
			return nil, err
		}
		disks[config.Name] = disk
	}
	var results []Result
	targets := map[entry.ShardName][]*node.EmptyDisk{}
	for _, name := range s.getState().ListDataShards() {
		for _, listed := range s.getState().ListReplicaNodes(name) {
			if disk := disks[getTargetName(listed)]; disk != nil {
				targets[name] = append(targets[name], disk)
			}
		}
		if len(targets[name]) > 0 {
			results = append(results, Result{Shard: name})
		}
	}
	var tasks errgroup.Group
	tasks.SetLimit(shardConcurrency)
	failures := make([]error, len(results))
	for i := range results {
		tasks.Go(func() error {
			failures[i] = s.restoreShard(ctx, &results[i], targets[results[i].Shard])
			return failures[i]
		})
	}
	if tasks.Wait() != nil {
		return nil, errors.Join(failures...)
	}
	if err := changeRegistry(results); err != nil {
		return nil, err
	}
	for _, disk := range disks {
		if err := disk.RestoreRegistry(ctx, s.registry); err != nil {
			return nil, err
		}
	}
	return append(results, Result{s.getState().GetName(), s.registry.Head.Size, s.registry.State.GetChainHash(), &s.registry.Head}), nil
}

// restoreShard gives each of disks the same history of result.Shard, and completes result.
func (s *source) restoreShard(ctx context.Context, result *Result, disks []*node.EmptyDisk) error {
	definition, _ := s.getState().GetShard(result.Shard)
	var replicas []recovery.EmptyReplica
	for _, disk := range disks {
		replicas = append(replicas, disk.GetReplica(definition))
	}
	history, err := recovery.InstallOnAll(ctx, replicas, func(empty *storage.ShardStore) (*recovery.StoredHistory, error) {
		return recovery.FindStoredHistory(ctx, s.getState(), result.Shard, empty, s.AcceptedPositions[result.Shard])
	})
	if err != nil {
		return fmt.Errorf("restore %s: %w", result.Shard, err)
	}
	result.Position, result.ChainHash = history.Position, history.ChainHash
	if head, isFound := history.FindHead(); isFound {
		result.Head = &head
	}
	return nil
}

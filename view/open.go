package view

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/relay"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/staleness"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// Open starts a view of shards in the background. The client's key needs the read
// permission in each. ctx bounds only this call; Close stops the view. Reads wait
// until the view is ready, or call [View.WaitUntilReady].
func Open(ctx context.Context, c *client.Client, definition Definition, shards []entry.ShardName, options Options) (*View, error) {
	v, err := newClusterView(ctx, c, definition, shards, options)
	if err != nil {
		if options.Listener != nil {
			options.Listener.Close()
		}
		return nil, err
	}
	runContext := v.startShards()
	v.group.Go(func() { v.followNewShards(runContext, c) })
	if v.relay != nil {
		var handler http.Handler
		if options.NewHandler != nil {
			handler = options.NewHandler(v)
		}
		v.group.Go(func() {
			if err := v.relay.Serve(runContext, handler); err != nil {
				v.failures.addFailure(fmt.Errorf("serve on %s: %w", options.Listener.Addr(), err))
			}
		})
	} else {
		v.group.Go(func() { v.staleness.Run(runContext) })
	}
	return v, nil
}

// GetRelayedBytes returns the bytes of entries and chunks that the view has sent to other consumers.
func (v *View) GetRelayedBytes() uint64 {
	if v.relay == nil {
		return 0
	}
	return v.relay.GetStatistics().SentBytes
}

func newClusterView(ctx context.Context, c *client.Client, definition Definition, shards []entry.ShardName, options Options) (*View, error) {
	advertisedAddress, err := relay.ParseAdvertisedAddress(options.AdvertisedAddress)
	if err != nil {
		return nil, err
	}
	keptShards, err := listKeptShards(ctx, c, definition.Name, options, shards)
	if err != nil {
		return nil, err
	}
	sources := map[entry.ShardName]viewsource.Source{}
	for _, name := range slices.Concat(shards, keptShards) {
		source, err := newClusterSource(ctx, c, name, options)
		if err != nil {
			return nil, err
		}
		sources[name] = source
	}
	v, err := newView(definition, sources, options)
	if err != nil {
		return nil, err
	}
	v.client = c
	if err := v.checkKeptHeads(ctx, c); err != nil {
		return nil, errors.Join(err, v.unlockCache())
	}
	if options.Listener != nil {
		v.relay = relay.New(c, options.Listener, relay.Options{EgressBytesPerSecond: options.EgressBytesPerSecond, AdvertisedAddress: advertisedAddress})
		v.staleness = v.relay.GetStalenessMonitor()
	} else {
		v.staleness = staleness.NewClientMonitor(c)
	}
	v.staleness.SetLimit(options.MaxStaleness)
	for name, shard := range v.shards.Load().byName {
		// Only the cache directory can fail, so unlockCache is set.
		if err := shard.attachCluster(sources[name].(*viewsource.Cluster)); err != nil {
			return nil, errors.Join(err, v.unlockCache())
		}
	}
	return v, nil
}

func newClusterSource(ctx context.Context, c *client.Client, name entry.ShardName, options Options) (*viewsource.Cluster, error) {
	shardID, err := c.GetShardID(ctx, name)
	if err != nil {
		return nil, err
	}
	mayHaveSpellings, err := c.MayHaveUnlistedSpellings(ctx, name)
	return &viewsource.Cluster{Client: c, Shard: name, ShardID: shardID, HasCanonicalKeys: !mayHaveSpellings, Relays: options.Relays}, err
}

// attachCluster connects the shard's source to its logger, relay and head file. After an error it has no effect.
func (s *shardView) attachCluster(cluster *viewsource.Cluster) error {
	if s.view.options.CacheDirectory != "" {
		headDirectory := s.view.getHeadDirectory()
		if err := fileutil.CreateDirectory(headDirectory); err != nil {
			return err
		}
		cluster.HeadFile = filepath.Join(headDirectory, s.id.String())
	}
	cluster.Logger, cluster.OnAlarm, cluster.Staleness = s.logger, s.reportAlarm, s.trackStaleness()
	s.relayed = s.view.relay.AddShard(s.name, s.cache.readVerifiedChunk)
	cluster.Relayed, cluster.Pacer = s.relayed, &s.watermark.pacer
	return nil
}

// RunAttester runs a view with Options.Attest until ctx ends, and then returns nil.
// It fails if a shard stops, or if the client's key holds no leaf grant with the
// attest permission in one of the shards.
//
// Run it in two processes with distinct keys and subjects before other views of a new version.
func RunAttester(ctx context.Context, c *client.Client, definition Definition, shards []entry.ShardName, options Options) error {
	options.Attest = true
	v, err := Open(ctx, c, definition, shards, options)
	if err != nil {
		return err
	}
	for _, name := range shards {
		// The view itself waits for a cluster that cannot answer yet.
		if grants, err := v.shards.Load().byName[name].source.ListOwnGrants(ctx); err == nil && !slices.ContainsFunc(grants, isLeafAttester) {
			return errors.Join(entry.Errorf(entry.CodePermissionDenied,
				"key %s cannot attest in shard %s; grant it --allow read,attest without the grant permission", c.GetSigner().GetPublicKey(), name), v.Close())
		}
	}
	return errors.Join(v.WaitForFailure(ctx), v.Close())
}

// RecomputeManifestHash replays a shard from its genesis, and returns the hash that
// honest attesters sign for the snapshot at a checkpoint. If events before the
// checkpoint have been erased since, that state is gone and the error has CodeUnavailable.
func RecomputeManifestHash(ctx context.Context, c *client.Client, definition Definition, shardName entry.ShardName, checkpoint uint64) (entry.Hash, error) {
	v, err := newClusterView(ctx, c, definition, []entry.ShardName{shardName}, Options{})
	if err != nil {
		return entry.Hash{}, err
	}
	shard := v.shards.Load().byName[shardName]
	head, err := shard.source.GetHeadPosition(ctx)
	if err == nil && head < checkpoint {
		head, err = shard.source.GetConfirmedHeadPosition(ctx)
	}
	if err != nil {
		return entry.Hash{}, err
	}
	if checkpoint == 0 || checkpoint > head {
		return entry.Hash{}, entry.Errorf(entry.CodeInvalidArgument, "checkpoint is %d, but shard %s has positions 1 to %d", checkpoint, shardName, head)
	}
	return shard.replayManifestHash(ctx, checkpoint)
}

func (s *shardView) replayManifestHash(ctx context.Context, checkpoint uint64) (entry.Hash, error) {
	stream, err := s.source.OpenStream(ctx, viewsource.StreamOptions{})
	if err != nil {
		return entry.Hash{}, err
	}
	defer stream.Close()
	s.resetState()
	defer s.resetState()
	var record *client.Record
	for records := []client.Record(nil); s.table.position < checkpoint; record, records = &records[0], records[1:] {
		if len(records) == 0 {
			if records, err = stream.ReadRecords(ctx); err != nil {
				return entry.Hash{}, err
			}
		}
		if err := s.table.applyRecord(ctx, &records[0]); err != nil {
			return entry.Hash{}, err
		}
	}
	if record.Rejected != nil || record.Entry.Kind != entry.KindCheckpoint {
		return entry.Hash{}, entry.Errorf(entry.CodeInvalidArgument, "position %d of shard %s is not an accepted checkpoint", checkpoint, s.name)
	}
	if s.table.waitForRebuilds(); ctx.Err() != nil {
		return entry.Hash{}, ctx.Err()
	}
	if !s.table.isExact() {
		return entry.Hash{}, entry.Errorf(entry.CodeUnavailable, "events before position %d of shard %s have been erased since; choose a later checkpoint", checkpoint, s.name)
	}
	pending := s.captureSnapshot(record)
	defer pending.capture.Close()
	if err := new(snapshotBuilder).completeManifest(ctx, pending, statePart, chunkDiscarder{}); err != nil {
		return entry.Hash{}, err
	}
	return snapshot.HashManifest(pending.manifest.Encode()), nil
}

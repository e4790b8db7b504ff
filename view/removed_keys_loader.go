package view

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/removedkeys"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// removedKeysLoader completes the set of removed keys of one start, beside the tail, whenever that is incomplete.
// No row can check the set, so its part needs the attestations of a snapshot.
type removedKeysLoader struct {
	shard  *shardView
	stream viewsource.Stream
	set    *removedkeys.Set
	// catalog belongs to the goroutine of runLoads.
	catalog snapshotCatalog
	// attestedThrough is an applied position, at or after the last applied attestation of a part. attested signals its changes.
	attestedThrough atomic.Uint64
	attested        wait.Signal
	// firstAttemptDone is closed once the loader has tried the part that was the latest at its start.
	firstAttemptDone chan struct{}

	cancel context.CancelFunc
	group  sync.WaitGroup
}

func (s *shardView) newRemovedKeysCatalog() snapshotCatalog {
	catalog := newSnapshotCatalog(s.source, &s.view.definition)
	catalog.filter.ViewName = snapshot.GetRemovedKeysPartName(catalog.filter.ViewName)
	return catalog
}

// startRemovedKeysLoader is called once the stream's verifier is trusted.
func (s *shardView) startRemovedKeysLoader(ctx context.Context, stream viewsource.Stream) {
	removed := s.table.removed.Load()
	if removed == nil || s.view.options.IgnoreSnapshots {
		return
	}
	l := &removedKeysLoader{shard: s, stream: stream, set: removed.Set, catalog: s.newRemovedKeysCatalog(), attested: wait.NewSignal(), firstAttemptDone: make(chan struct{})}
	l.attestedThrough.Store(s.table.position)
	ctx, l.cancel = context.WithCancel(ctx)
	removed.loader.Store(l)
	l.group.Go(func() { l.runLoads(ctx) })
}

// getRemovedKeysLoader may return nil, which the loader's methods accept.
func (s *shardView) getRemovedKeysLoader() *removedKeysLoader {
	if removed := s.table.removed.Load(); removed != nil {
		return removed.loader.Load()
	}
	return nil
}

func (l *removedKeysLoader) stopLoader() {
	if l != nil {
		l.cancel()
		l.group.Wait()
	}
}

func (l *removedKeysLoader) observeAttestation(record *client.Record) {
	if l != nil && l.catalog.filter.isMatch(record.Entry.Attest) {
		l.attestedThrough.Store(record.Position)
		l.attested.Notify()
	}
}

func (l *removedKeysLoader) waitForFirstAttempt(ctx context.Context) error {
	if l == nil {
		return nil
	}
	select {
	case <-l.firstAttemptDone:
		return nil
	case <-ctx.Done():
		return l.shard.newWaitError(ctx, 0, fmt.Sprintf("the view of shard %s is loading its removed keys", l.shard.name))
	}
}

func (l *removedKeysLoader) runLoads(ctx context.Context) {
	endFirstAttempt := sync.OnceFunc(func() { close(l.firstAttemptDone) })
	defer endFirstAttempt()
	for backoff := (retry.Backoff{MinDelay: 100 * time.Millisecond, MaxDelay: time.Minute}); ctx.Err() == nil; {
		var attested <-chan struct{}
		var retryTime <-chan time.Time
		status := l.set.GetStatus()
		if !status.IsComplete {
			err := l.loadLatestPart(ctx)
			if status, attested = l.set.GetStatus(), l.attested; status.IsComplete {
				l.shard.logger.Info("removed keys loaded", "key_count", status.KeyCount)
			} else if err != nil && ctx.Err() == nil {
				l.shard.logger.Warn("removed keys not loaded; reads ask the replicas meanwhile", "error", err)
				retryTime = time.After(backoff.GetNextDelay(nil))
			} else if err == nil {
				l.shard.logger.Info("waiting for attested removed keys; reads ask the replicas meanwhile", "min_checkpoint", status.MinCheckpoint)
			}
		}
		endFirstAttempt()
		select {
		case <-status.Changed:
		case <-attested:
		case <-retryTime:
		case <-ctx.Done():
		}
	}
}

// findLatestPart returns nil if no part has enough valid attestations.
func (l *removedKeysLoader) findLatestPart(ctx context.Context) (*snapshotOffer, error) {
	if err := l.catalog.searchUpTo(ctx, l.attestedThrough.Load()); err != nil {
		return nil, err
	}
	isAttested := func(offer *snapshotOffer) bool {
		return l.catalog.checkOffer(offer, l.shard.view.options.MinAttestationCount) == nil
	}
	for {
		offer, err := l.catalog.findOffer(ctx, isAttested)
		if offer == nil {
			return nil, err
		} else if err := l.catalog.traceAttestations(ctx, l.stream, offer); err != nil || isAttested(offer) {
			return offer, err
		}
	}
}

func (l *removedKeysLoader) loadLatestPart(ctx context.Context) error {
	offer, err := l.findLatestPart(ctx)
	if err != nil || offer == nil {
		return err
	}
	s := l.shard
	manifest, err := s.source.GetManifest(ctx, offer.ManifestHash)
	if err != nil {
		return fmt.Errorf("fetch the manifest at position %d: %w", offer.Checkpoint, err)
	}
	if err = l.checkManifest(ctx, offer, manifest); err == nil {
		download, cited := s.source.OpenDownload(offer.ManifestHash), &citedTombstones{table: &s.table, checkpoint: manifest.Checkpoint}
		err = l.set.LoadPart(ctx, manifest, func(reference snapshot.ChunkReference) (chunk *snapshot.Chunk, _ error) {
			_, err := s.downloadChunk(ctx, download, reference, func(data []byte) (err error) {
				chunk, err = s.decodeChunk(ctx, data, reference, cited)
				return err
			})
			return chunk, err
		})
	}
	if errors.Is(err, snapshot.ErrMalformed) {
		l.catalog.invalidManifests[offer.ManifestHash] = err
		s.raiseAlarm(entry.Errorf(entry.CodeInvalidSnapshot, "the attested removed keys at position %d are invalid: %v", offer.Checkpoint, err))
	}
	return err
}

// checkManifest fails with snapshot.ErrMalformed unless manifest is the one that offer claims, of a checkpoint in the shard's current chain.
func (l *removedKeysLoader) checkManifest(ctx context.Context, offer *snapshotOffer, manifest *snapshot.Manifest) error {
	if manifest.ShardID == l.shard.id && *viewsource.NewAttestation(manifest).Attest == offer.Attest && offer.Checkpoint < offer.getLastPosition() {
		records, err := l.shard.source.GetRecords(ctx, []uint64{offer.Checkpoint})
		if err != nil {
			return fmt.Errorf("fetch the checkpoint at position %d: %w", offer.Checkpoint, err)
		}
		if decoded, err := entry.Decode(records[0].Data); err == nil && decoded.Kind == entry.KindCheckpoint && decoded.Checkpoint.StateHash == manifest.VerifierStateHash {
			return nil
		}
	}
	return fmt.Errorf("%w: the manifest is of view %q version %d at position %d of shard ID %s, with state hash %s",
		snapshot.ErrMalformed, manifest.ViewName, manifest.ViewVersion, manifest.Checkpoint, manifest.ShardID, manifest.VerifierStateHash)
}

// preferRemovedKeys replaces a result of chooseSource for which the view has no set of removed keys, if no attested part
// completes that either. An attester takes an earlier snapshot that has one, since the next part needs its attestation. If
// the shard is short, it otherwise replays, like a view with own rows in a shard without parts. A failed query changes nothing.
func (c *startChoice) preferRemovedKeys(ctx context.Context, source startSource, offer *snapshotOffer) (startSource, *snapshotOffer) {
	s, options := c.shard, &c.shard.view.options
	var minCheckpoint uint64
	switch {
	case !s.view.definition.TracksRemovedKeys:
		return source, offer
	case source == sourceSnapshot && options.Attest:
		minCheckpoint = offer.Checkpoint
	case source == sourceOwnRows && !removedkeys.IsStored(s.table.removedOptions.Directory, c.own.header.RemovalMark):
		minCheckpoint = c.own.header.getPosition().getLastRemoval()
	default:
		return source, offer
	}
	isAttester, err := s.hasAttesterGrant(ctx)
	parts := s.newRemovedKeysCatalog()
	if err != nil || source == sourceSnapshot && !isAttester || errors.Join(parts.searchUpTo(ctx, c.head), s.catalog.searchUpTo(ctx, c.head)) != nil {
		return source, offer
	}
	parts.invalidGrants, parts.holders = s.catalog.invalidGrants, s.catalog.holders
	part, err := parts.findOffer(ctx, func(part *snapshotOffer) bool { return parts.checkOffer(part, options.MinAttestationCount) == nil })
	if err != nil || part != nil && (part.Checkpoint >= minCheckpoint || !isAttester) {
		return source, offer
	}
	if part != nil {
		earlier, err := s.catalog.findOffer(ctx, func(earlier *snapshotOffer) bool {
			return earlier.Checkpoint <= part.Checkpoint && s.catalog.checkOffer(earlier, options.MinAttestationCount) == nil
		})
		if err == nil && earlier != nil && !slices.Contains(c.failed, earlier) {
			return sourceSnapshot, earlier
		}
	}
	if c.head <= options.MaxReplayLength {
		return sourceGenesis, nil
	}
	return source, offer
}

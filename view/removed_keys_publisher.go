package view

import (
	"context"
	"iter"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/removedkeys"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// removedKeysTimeout bounds the time for which a snapshot's states wait for its removed keys. A view that finds
// the states then usually finds both, and the upload of a large run delays no states.
const removedKeysTimeout = time.Second

// pendingRemovedKeys is the part of one snapshot that has its removed keys.
type pendingRemovedKeys struct {
	manifest snapshot.Manifest
	contents <-chan *removedkeys.Contents
	// grant is 0 until the part is queued, and done is closed once it is attested or given up.
	grant uint64
	done  chan struct{}
}

// removedKeysPublisher uploads and attests those parts, beside the attester's other work. A nil one does nothing.
type removedKeysPublisher struct {
	shard   *shardView
	builder removedkeys.PartBuilder
	// queue has the latest part that is not begun.
	queue chan *pendingRemovedKeys
}

func newRemovedKeysPublisher(shard *shardView) *removedKeysPublisher {
	if !shard.table.definition.TracksRemovedKeys {
		return nil
	}
	return &removedKeysPublisher{shard: shard, queue: make(chan *pendingRemovedKeys, 1)}
}

// capturePart is called by the table's writer, at the checkpoint of the state part with header.
func (p *removedKeysPublisher) capturePart(header snapshot.Manifest) *pendingRemovedKeys {
	if p == nil {
		return nil
	}
	header.ViewName = snapshot.GetRemovedKeysPartName(header.ViewName)
	return &pendingRemovedKeys{manifest: header, contents: p.shard.table.removed.Load().Capture(header.Checkpoint), done: make(chan struct{})}
}

// queuePart replaces the waiting part, unless an earlier call has queued this one. It returns a function that waits
// for the part until removedKeysTimeout from now. It serves one goroutine.
func (p *removedKeysPublisher) queuePart(ctx context.Context, part *pendingRemovedKeys, grant uint64) (waitForPart func()) {
	if p == nil || part.grant != 0 {
		return func() {}
	}
	select {
	case <-p.queue:
	default:
	}
	part.grant = grant
	p.queue <- part
	timeout := time.After(removedKeysTimeout)
	return func() {
		select {
		case <-part.done:
		case <-timeout:
		case <-ctx.Done():
		}
	}
}

func (p *removedKeysPublisher) publishQueued(ctx context.Context) {
	for p != nil {
		select {
		case part := <-p.queue:
			p.publishWithRetries(ctx, part)
		case <-ctx.Done():
			return
		}
	}
}

// publishWithRetries gives part up once a later one waits.
func (p *removedKeysPublisher) publishWithRetries(ctx context.Context, part *pendingRemovedKeys) {
	defer close(part.done)
	if status := p.shard.table.removed.Load().getStatus(); !status.IsComplete {
		p.shard.logger.Warn("the attester lacks its removed keys; if that lasts, restart it, and on a long shard ignore its snapshots once", "min_checkpoint", status.MinCheckpoint)
	}
	var contents *removedkeys.Contents
	select {
	case contents = <-part.contents:
	case <-ctx.Done():
	}
	for backoff := viewsource.NewBackoff(); contents != nil; wait.Sleep(ctx, backoff.GetNextDelay(nil)) {
		err := p.publishPart(ctx, part, contents)
		if err == nil || ctx.Err() != nil {
			return
		}
		if p.shard.logger.Warn("removed keys not published", "checkpoint", part.manifest.Checkpoint, "error", err); len(p.queue) != 0 {
			return
		}
	}
}

func (p *removedKeysPublisher) publishPart(ctx context.Context, part *pendingRemovedKeys, contents *removedkeys.Contents) error {
	manifest := &part.manifest
	upload, err := p.shard.source.OpenUpload(ctx, manifest)
	if err != nil {
		return err
	}
	pacer := workPacer{resumedAt: time.Now()}
	manifest.Chunks, err = p.builder.ListChunks(contents, func(reference snapshot.ChunkReference, chunk *snapshot.Chunk) error {
		pacer.yieldProcessor(ctx)
		_, err := upload.StageChunk(ctx, reference, chunk.Encode(), wireRateFactor*busyBytesPerSecond)
		return err
	})
	if err != nil {
		return err
	}
	err = p.shard.source.PublishSnapshot(ctx, part.grant, manifest, func(hashes map[entry.Hash]bool) iter.Seq2[[]byte, error] {
		return func(yield func([]byte, error) bool) {
			for _, reference := range manifest.Chunks {
				if hashes[reference.Hash] && !yield(contents.EncodeChunk(reference)) {
					return
				}
			}
		}
	})
	if err == nil {
		p.shard.logger.Info("removed keys of the snapshot attested", "checkpoint", manifest.Checkpoint, "chunk_count", len(manifest.Chunks))
	}
	return err
}

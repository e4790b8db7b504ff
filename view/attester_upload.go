package view

import (
	"context"
	"errors"

	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// errPreempted ends an upload in favor of a later one that starting views wait for.
var errPreempted = errors.New("starting views wait for a later snapshot")

// attesterUpload is the chunkUploader of one snapshot.
type attesterUpload struct {
	attester *attester
	pending  *pendingSnapshot
	uploads  [partCount]viewsource.Upload
}

func (a *attester) openUpload(pending *pendingSnapshot) (_ *attesterUpload, err error) {
	u := &attesterUpload{attester: a, pending: pending}
	for part := range partCount {
		if u.uploads[part], err = a.shard.source.OpenUpload(a.ctx, pending.getManifest(part)); err != nil || a.shard.table.definition.LocatePayload == nil {
			break
		}
	}
	return u, err
}

// isAwaited holds for any upload while views wait: an earlier one that was not preempted delays theirs.
func (u *attesterUpload) isAwaited() bool {
	return !u.pending.isPublished[statePart] && u.uploads[statePart].GetAwaitedCheckpoint() != 0
}

func (u *attesterUpload) newSink() chunkSink {
	return preemptibleSink{newPacedUpload(u.isAwaited, &u.attester.shard.appliedPosition), u}
}

// publishPart uploads and attests one part, unless an earlier attempt has.
func (u *attesterUpload) publishPart(ctx context.Context, grant uint64, part snapshotPart) error {
	shard, manifest := u.attester.shard, u.pending.getManifest(part)
	if u.pending.isPublished[part] {
		return nil
	}
	if err := u.attester.builder.completeManifest(ctx, u.pending, part, u); err != nil || part == payloadPart && len(manifest.Chunks) == 0 {
		return err
	}
	if err := shard.source.PublishSnapshot(u.attester.ctx, grant, manifest, u.pending.newChunkEncoder(ctx, part)); err != nil {
		return err
	}
	message := "payloads of the snapshot attested"
	if u.pending.isPublished[part] = true; part == statePart {
		shard.attestedCheckpoint.Store(manifest.Checkpoint)
		message = "snapshot attested"
	}
	shard.logger.Info(message, "checkpoint", manifest.Checkpoint, "row_count", manifest.GetRowCount(), "chunk_count", len(manifest.Chunks))
	return nil
}

// preemptibleSink fails with errPreempted once views wait for a snapshot after its own, and that is queued.
type preemptibleSink struct {
	*pacedUpload
	upload *attesterUpload
}

func (s preemptibleSink) stageChunk(ctx context.Context, part snapshotPart, reference snapshot.ChunkReference, chunk *snapshot.Chunk) error {
	a, target := s.upload.attester, s.upload.uploads[part]
	if awaited := target.GetAwaitedCheckpoint(); awaited > s.upload.pending.manifest.Checkpoint && !a.wasPreempted && a.skipToCheckpoint(awaited) {
		return errPreempted
	}
	return s.pacedUpload.stageChunk(ctx, target, reference, chunk)
}

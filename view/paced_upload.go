package view

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// snapshotCPUDivisor limits reading, hashing and encoding to that fraction of the process's cores.
	snapshotCPUDivisor = 16
	// An upload shares links and disks with the log. It sends busyBytesPerSecond to each replica
	// while entries arrive, and idleBytesPerSecond otherwise.
	busyBytesPerSecond = 8 << 20
	idleBytesPerSecond = 64 << 20
	// wireRateFactor times the mean rate bounds the rate within a chunk, and leaves time for the answer.
	wireRateFactor = 2
	// idleDelay without an entry makes the log idle. After a shorter one, the tail may only be stalled.
	idleDelay = 250 * time.Millisecond
	// While starting views wait for a snapshot, awaitedWorkerCount pages are uploaded at a time, at
	// awaitedBytesPerSecond together. Only the snapshotBuilder then limits their processors.
	awaitedWorkerCount    = 8
	awaitedBytesPerSecond = 32 << 20
	// A delta counts as at least that fraction of its chunk, whose other rows the replica reads and hashes.
	minDeltaCostDivisor = 4
	// maxChunkInterval keeps a stall of the process from counting as work.
	maxChunkInterval = time.Second
)

// pacedUpload pauses one goroutine within each page and after each chunk, since goroutines have no priorities.
type pacedUpload struct {
	isAwaited       func() bool
	appliedPosition *atomic.Uint64
	// chunkStart is when the work on the current chunk began, which pacer measures.
	chunkStart time.Time
	pacer      workPacer
	// sampledPosition is appliedPosition at sampledAt, when it was last seen to rise.
	sampledPosition uint64
	sampledAt       time.Time
	// entryTime is the recent time between entries, or 0 for an idle log.
	entryTime time.Duration
	encoding  []byte
}

func newPacedUpload(isAwaited func() bool, appliedPosition *atomic.Uint64) *pacedUpload {
	now := time.Now()
	return &pacedUpload{isAwaited: isAwaited, appliedPosition: appliedPosition, chunkStart: now, pacer: workPacer{resumedAt: now}, sampledPosition: appliedPosition.Load(), sampledAt: now}
}

// yieldProcessor implements chunkSink.
func (p *pacedUpload) yieldProcessor(ctx context.Context) {
	if !p.isAwaited() {
		p.pacer.yieldProcessor(ctx)
	}
}

func (p *pacedUpload) measureLoad() {
	if position, now := p.appliedPosition.Load(), time.Now(); position > p.sampledPosition {
		p.entryTime = max(now.Sub(p.sampledAt)/time.Duration(position-p.sampledPosition), time.Microsecond)
		p.sampledPosition, p.sampledAt = position, now
	} else if now.Sub(p.sampledAt) > idleDelay {
		p.entryTime = 0
	}
}

// stageChunk adds chunk to upload, and then pauses.
func (p *pacedUpload) stageChunk(ctx context.Context, upload viewsource.Upload, reference snapshot.ChunkReference, chunk *snapshot.Chunk) error {
	p.yieldProcessor(ctx)
	p.encoding = chunk.AppendEncoding(p.encoding[:0])
	p.yieldProcessor(ctx)
	p.measureLoad()
	isAwaited, workTime := p.isAwaited(), p.pacer.getWorkTime()
	// A faster log makes the next snapshot due sooner, so the upload keeps up with it.
	maxSendTime := entriesPerRow * time.Duration(len(chunk.Rows)) * p.entryTime
	var wireBytesPerSecond int64
	if !isAwaited && maxSendTime != 0 {
		wireBytesPerSecond = wireRateFactor * max(busyBytesPerSecond, int64(float64(len(p.encoding))/maxSendTime.Seconds()))
	}
	byteCount, err := upload.StageChunk(ctx, reference, p.encoding, wireBytesPerSecond)
	if err != nil {
		return err
	}
	var sentBytes time.Duration
	if byteCount != 0 {
		sentBytes = time.Duration(max(byteCount, len(p.encoding)/minDeltaCostDivisor))
	}
	interval := sentBytes * time.Second / idleBytesPerSecond
	if isAwaited {
		interval = awaitedWorkerCount * time.Duration(byteCount) * time.Second / awaitedBytesPerSecond
	} else if p.entryTime != 0 {
		interval = max(interval, min(sentBytes*time.Second/busyBytesPerSecond, maxSendTime), workTime*snapshotCPUDivisor/time.Duration(runtime.GOMAXPROCS(0)))
	}
	wait.Sleep(ctx, min(interval, maxChunkInterval)-time.Since(p.chunkStart))
	p.chunkStart = time.Now()
	p.pacer = workPacer{resumedAt: p.chunkStart}
	return ctx.Err()
}

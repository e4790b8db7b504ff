package view

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

type instantUpload struct{}

func (instantUpload) StageChunk(_ context.Context, _ snapshot.ChunkReference, data []byte, _ int64) (int, error) {
	return len(data), nil
}

func (instantUpload) GetAwaitedCheckpoint() uint64 { return 0 }

func TestUploadRateFollowsTheLog(t *testing.T) {
	const chunkCount, rowCount = 20, 1000
	rows := make([]snapshot.Row, rowCount)
	rows[0].State = make([]byte, 1<<20)
	chunk := snapshot.NewChunk(rows)
	chunkBytes := float64(len(chunk.Encode()))
	for entriesPerSecond, expected := range map[uint64]float64{
		0: idleBytesPerSecond, 2000: busyBytesPerSecond, 100_000: 100_000 / entriesPerRow * chunkBytes / rowCount,
	} {
		testutil.RunBubble(t, func(t *testing.T) {
			var position atomic.Uint64
			go func() {
				for wait.Sleep(t.Context(), time.Millisecond) {
					position.Add(entriesPerSecond / 1000)
				}
			}()
			upload, start := newPacedUpload(func() bool { return false }, &position), time.Now()
			for range chunkCount {
				testutil.RequireNoError(t, upload.stageChunk(t.Context(), instantUpload{}, snapshot.ChunkReference{}, chunk))
			}
			if rate := chunkCount * chunkBytes / time.Since(start).Seconds(); rate < 0.9*expected || rate > 1.1*expected {
				t.Errorf("at %d entries/s the upload sends %.0f bytes/s, expected %.0f", entriesPerSecond, rate, expected)
			}
		})
	}
}

package view

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// listingSource is a demandSource that lists the chunks of an awaited upload, and records the downloads.
type listingSource struct {
	*demandSource
	mutex  sync.Mutex
	stored []snapshot.ChunkReference
	// fetchPositions has the log's position at each download of a chunk.
	fetchPositions []uint64
}

func (s *listingSource) OpenUpload(context.Context, *snapshot.Manifest) (viewsource.Upload, error) {
	return s, nil
}

func (s *listingSource) StageChunk(ctx context.Context, reference snapshot.ChunkReference, data []byte, _ int64) (int, error) {
	byteCount, err := s.demandSource.StageChunk(ctx, reference, data, 0)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.GetAwaitedCheckpoint() != 0 {
		s.stored = append(s.stored, reference)
	}
	return byteCount, err
}

func (s *listingSource) AwaitSnapshot(ctx context.Context, hash entry.Hash, checkpoint uint64) (viewsource.UploadProgress, error) {
	progress, err := s.demandSource.AwaitSnapshot(ctx, hash, checkpoint)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	progress.StoredChunks = slices.Clone(s.stored)
	return progress, err
}

func (s *listingSource) OpenDownload(entry.Hash) viewsource.Download { return s }

func (s *listingSource) FetchChunk(ctx context.Context, hash entry.Hash, check func([]byte) error) ([]byte, error) {
	s.mutex.Lock()
	s.fetchPositions = append(s.fetchPositions, s.Log.GetPosition())
	s.mutex.Unlock()
	return s.demandSource.FetchChunk(ctx, hash, check)
}

// forgeryDetector is a mirrorIndex that fails the test if it gets a forged row.
type forgeryDetector struct {
	mirrorIndex
	t *testing.T
}

func (d *forgeryDetector) OnChange(change Change) {
	if d.mirrorIndex.OnChange(change); bytes.Equal(change.NewState, []byte("forged")) {
		d.t.Error("the index has received an unattested row")
	}
}

func TestAwaitedChunksAreLoadedDuringTheUploadAndKeptOnlyIfAttested(t *testing.T) {
	const rowCount, chunkCount = 6, 3
	for _, tested := range []struct{ hasForgedChunk, isAttesterClosed bool }{{}, {hasForgedChunk: true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", tested), func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				f := newFixture(t)
				f.definition.NewIndex = func() Index { return &forgeryDetector{mirrorIndex{states: map[string]string{}}, t} }
				source := &listingSource{demandSource: &demandSource{Attester: f.newAttesterSource("attester")}}
				attester := f.openView(source, Options{Attest: true})
				for index := range rowCount {
					f.appendToKeys(index, 1, "plain", strings.Repeat("x", 520<<10))
				}
				expectedCheckpoint := f.appendSnapshot(attester)
				for range 20 {
					f.appendToKeys(0, rowCount, "plain", "x")
				}
				if tested.hasForgedChunk {
					chunk := snapshot.NewChunk([]snapshot.Row{{KeyHash: entry.HashKey(f.Log.ID, []byte("k")), Key: []byte("k"), State: []byte("forged")}})
					f.PutBlob(chunk.Hash, chunk.Encode())
					source.stored = []snapshot.ChunkReference{{RowCount: 1, Hash: chunk.Hash}}
				}
				requestedCheckpoint := f.Log.GetPosition() + 1
				if tested.isAttesterClosed {
					testutil.RequireNoError(t, attester.Close())
				} else {
					expectedCheckpoint = requestedCheckpoint
				}
				v := f.openView(source, Options{MinAttestationCount: 1, MaxReplayLength: 8 * requestLengthDivisor})
				if v.computeDigestAtHead() != f.openView(f.Source, Options{IgnoreSnapshots: true}).computeDigestAtHead() || v.getStatus().RestoredFrom != expectedCheckpoint {
					t.Errorf("the digest differs from a replay's, or RestoredFrom is %d in place of %d", v.getStatus().RestoredFrom, expectedCheckpoint)
				}
				testutil.Must(v.ReadAt(t.Context(), Positions{testShard: 0}, func(reader *Reader) error {
					if index := reader.GetIndex(testShard).(*forgeryDetector); len(index.states) != rowCount || index.wrongStateCount != 0 {
						t.Errorf("the index has %d rows and %d wrong changes, expected %d and 0", len(index.states), index.wrongStateCount, rowCount)
					}
					return nil
				}))
				if positions := source.fetchPositions; positions[0] != requestedCheckpoint || !tested.hasForgedChunk && len(positions) != chunkCount {
					t.Errorf("chunks were fetched at positions %v; expected the first before the attestation, at %d, and none twice", positions, requestedCheckpoint)
				}
			})
		})
	}
}

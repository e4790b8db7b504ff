package view

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
)

// pausedPublisher pauses its first publication after the chunks are staged, until resume is closed.
type pausedPublisher struct {
	*memorysource.Attester
	once   sync.Once
	staged chan *snapshot.Manifest
	resume chan struct{}
	result chan error
}

func (p *pausedPublisher) PublishSnapshot(ctx context.Context, grant uint64, manifest *snapshot.Manifest, encodeChunks viewsource.ChunkEncoder) (err error) {
	p.once.Do(func() {
		p.staged <- manifest
		select {
		case <-p.resume:
		case <-ctx.Done():
		}
		err = p.Attester.PublishSnapshot(ctx, grant, manifest, encodeChunks)
		p.result <- err
	})
	return err
}

func TestSnapshotIsPublishedAfterReplicasLoseStagedChunksOfChangedPages(t *testing.T) {
	f := newFixture(t)
	publisher := &pausedPublisher{
		Attester: f.newAttesterSource("attester"),
		staged:   make(chan *snapshot.Manifest, 1), resume: make(chan struct{}), result: make(chan error, 1),
	}
	attester := f.openView(publisher, Options{Attest: true})
	f.admin.AppendEvent("plain", "k", "before")
	checkpoint := f.appendSnapshot()
	for _, reference := range (<-publisher.staged).Chunks {
		f.PutBlob(reference.Hash, nil)
	}
	f.admin.AppendEvent("plain", "k", "after")
	attester.requireState("before;after;")
	close(publisher.resume)
	testutil.RequireNoError(t, <-publisher.result)

	restored := f.openView(f.Source, Options{MinAttestationCount: 1})
	if restored.requireState("before;after;"); restored.getStatus().RestoredFrom != checkpoint {
		t.Errorf("RestoredFrom = %d, expected %d", restored.getStatus().RestoredFrom, checkpoint)
	}
}

func TestCaptureReleasesFinishedPagesOnlyWhenManyRowsHaveChanged(t *testing.T) {
	const stateBytes = 1 << 20
	for rowCount, expected := range map[int]error{2: nil, maxKeptPreimageBytes/stateBytes + 1: rowstore.ErrPageReleased} {
		store := rowstore.New()
		defer store.Clear()
		putRows := func(position uint64) {
			for index := range rowCount {
				store.StageRow(&snapshot.Row{KeyHash: entry.KeyHash{byte(index)}, State: make([]byte, stateBytes)}, 0)
			}
			store.Commit(position)
		}
		putRows(1)
		pending := &pendingSnapshot{shard: &shardView{table: table{definition: &Definition{}}}, capture: store.StartCapture()}
		putRows(2)
		testutil.RequireNoError(t, new(snapshotBuilder).completeManifest(t.Context(), pending, statePart, chunkDiscarder{}))
		if _, err := pending.capture.ReadPage(0); !errors.Is(err, expected) || pending.manifest.GetRowCount() != uint64(rowCount) {
			t.Errorf("with %d changed rows, the manifest has %d rows and ReadPage fails with %v, expected %v", rowCount, pending.manifest.GetRowCount(), err, expected)
		}
	}
}

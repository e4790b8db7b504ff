package view

import (
	"context"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func (s evictedRecordSource) GetChainHash(ctx context.Context, position uint64) (entry.Hash, error) {
	if s.isEvicted[position] {
		return entry.Hash{}, errRecordEvicted
	}
	return s.Source.GetChainHash(ctx, position)
}

func TestSnapshotReplacesASavedStateAtAnEvictedPosition(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
		savedPosition := f.admin.AppendEvent("plain", "k", "e1")
		v := f.openView(f.Source, options)
		v.requireState("e1;")
		testutil.RequireNoError(t, v.Close())
		checkpoint := f.appendSnapshot(f.openAttesters()...)
		v = f.openView(evictedRecordSource{f.Source, map[uint64]bool{savedPosition: true}}, options)
		if v.requireState("e1;"); v.getStatus().RestoredFrom != checkpoint {
			t.Errorf("status = %+v, expected the snapshot at %d", v.getStatus(), checkpoint)
		}
	})
}

package view

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// minoritySource has no majority until hasMajority is set. Meanwhile its only replica is at headPosition, and proves no record.
type minoritySource struct {
	viewsource.Source
	headPosition uint64
	hasMajority  atomic.Bool
}

func (s *minoritySource) GetHeadPosition(ctx context.Context) (uint64, error) {
	if !s.hasMajority.Load() {
		return s.headPosition, nil
	}
	return s.Source.GetHeadPosition(ctx)
}

func (s *minoritySource) GetConfirmedHeadPosition(ctx context.Context) (uint64, error) {
	if !s.hasMajority.Load() {
		return 0, entry.Errorf(entry.CodeNoQuorum, "no majority")
	}
	return s.Source.GetHeadPosition(ctx)
}

func (s *minoritySource) GetRecords(ctx context.Context, positions []uint64) ([]entry.Record, error) {
	if !s.hasMajority.Load() {
		return nil, entry.Errorf(entry.CodeUnavailable, "no replica answers")
	}
	return s.Source.GetRecords(ctx, positions)
}

func TestSavedStateSurvivesAStartWithoutAMajority(t *testing.T) {
	for _, lag := range []uint64{0, 1} {
		testutil.RunBubble(t, func(t *testing.T) {
			f, _ := newRestoreFixture(t)
			options := Options{CacheDirectory: t.TempDir()}
			position := f.saveAtHead(f.Source, options)
			source := &minoritySource{Source: f.Source, headPosition: position - lag}
			v := f.openView(source, options)
			time.Sleep(time.Minute)
			source.hasMajority.Store(true)
			if v.requireState("e1;e2;"); v.getStatus().ResumedFrom != position {
				t.Errorf("with a lag of %d the view has status %+v, expected ResumedFrom %d", lag, v.getStatus(), position)
			}
		})
	}
}

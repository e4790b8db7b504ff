package view

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// damagedHeadSource fails to open its first streams, as a Consumer does until its damaged head file is deleted.
type damagedHeadSource struct {
	viewsource.Source
	openCount atomic.Int32
}

func (s *damagedHeadSource) OpenStream(ctx context.Context, options viewsource.StreamOptions) (viewsource.Stream, error) {
	if s.openCount.Add(1) <= 4 {
		return nil, entry.Errorf(entry.CodeInvalidHead, "the head file does not hold a signed head")
	}
	return s.Source.OpenStream(ctx, options)
}

func TestDamagedHeadFileIsNotBlamedOnTheSnapshot(t *testing.T) {
	f, _ := newRestoreFixture(t)
	opened := f.openView(&damagedHeadSource{Source: f.Source}, Options{})
	opened.getAtHead("k")
	if alarms, refused := opened.listAlarms(), opened.getStatus().RefusedSnapshots; len(alarms) != 0 || len(refused) != 0 {
		t.Fatalf("alarms are %v and refused snapshots %v, expected none", alarms, refused)
	}
}

package view

import (
	"context"
	"fmt"
	"iter"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

func TestGrantsThatAThirdOnesRotationLinksCountOnce(t *testing.T) {
	f, _ := newRestoreFixture(t)
	kept, rotated := f.Log.AddWriter("first key", entry.PermissionAttest), f.Log.AddWriter("first key", entry.PermissionAttest)
	rotated.Rotate(rotated, logtest.NewSigner("second key"))
	f.attestManifest(f.forgeSnapshot(), kept, f.Log.AddWriter("second key", entry.PermissionAttest))
	f.openView(f.Source, Options{}).requireState("e1;e2;")
}

func TestRenewalsOfKeysWithACommonPredecessorCountOnce(t *testing.T) {
	for permissions, expected := range map[entry.Permissions]string{entry.PermissionAttest: "e1;e2;", entry.PermissionAppend: "forged"} {
		f, _ := newRestoreFixture(t)
		for _, keys := range [][]string{{"origin", "first key"}, {"origin", "intermediate"}, {"intermediate", "second key"}} {
			rotated := f.Log.AddWriter(keys[0], permissions)
			rotated.Rotate(rotated, logtest.NewSigner(keys[1]))
			f.admin.Revoke(rotated)
		}
		f.Log.AppendCheckpoint()
		f.Log.AppendCheckpoint()
		f.attestManifest(f.forgeSnapshot(), f.Log.AddWriter("first key", entry.PermissionAttest), f.Log.AddWriter("second key", entry.PermissionAttest))
		f.openView(f.Source, Options{}).requireState(expected)
	}
}

func TestLaterRotationsToTwoAttestersDoNotLinkThem(t *testing.T) {
	f, checkpoint := newRestoreFixture(t)
	for _, subject := range []string{"attester-1", "attester-2"} {
		rotated := f.Log.AddWriter("third attester", entry.PermissionAttest)
		rotated.Rotate(rotated, logtest.NewSigner(subject))
	}
	v := f.openView(f.Source, Options{})
	if v.requireState("e1;e2;"); v.getStatus().RestoredFrom != checkpoint {
		t.Errorf("RestoredFrom = %d, expected %d", v.getStatus().RestoredFrom, checkpoint)
	}
}

func TestGrantsThatARotationInAnotherShardLinksCountOnce(t *testing.T) {
	f, _ := newRestoreFixture(t)
	rotated := f.Log.Country.CreateShard("nl").AddWriter("first key", entry.PermissionAttest)
	rotated.Rotate(rotated, logtest.NewSigner("second key"))
	f.attestManifest(f.forgeSnapshot(), f.Log.AddWriter("first key", entry.PermissionAttest), f.Log.AddWriter("second key", entry.PermissionAttest))
	var err error
	if row := f.openView(f.Source, Options{}).getAtHead("k"); string(row.State) != "e1;e2;" {
		err = fmt.Errorf("the row has state %q", row.State)
	}
	testutil.ExpectFailure(t, `has state "forged"`, err)
}

// rotationCounter counts the rotations that a view receives in slices and in streams.
type rotationCounter struct {
	viewsource.Source
	bufferedCount, streamedCount atomic.Int64
}

func (s *rotationCounter) FindRecords(ctx context.Context, kind entry.Kind, from, to uint64) ([]client.Record, error) {
	records, err := s.Source.FindRecords(ctx, kind, from, to)
	if kind == entry.KindRotate {
		s.bufferedCount.Add(int64(len(records)))
	}
	return records, err
}

func (s *rotationCounter) StreamRecords(ctx context.Context, kind entry.Kind, from, to uint64) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		for record, err := range s.Source.StreamRecords(ctx, kind, from, to) {
			if kind == entry.KindRotate {
				s.streamedCount.Add(1)
			}
			if !yield(record, err) {
				return
			}
		}
	}
}

// countRotationsAtStart restores a snapshot whose attesters' grants follow a rotation of a writer's grant.
func countRotationsAtStart(t *testing.T) *rotationCounter {
	f, _ := newRestoreFixture(t)
	writer := f.Log.AddWriter("scanner", entry.PermissionAppend)
	writer.Rotate(writer, logtest.NewSigner("rotated scanner"))
	f.attestManifest(f.forgeSnapshot(), f.Log.AddWriter("first key", entry.PermissionAttest), f.Log.AddWriter("second key", entry.PermissionAttest))
	source := &rotationCounter{Source: f.Source}
	f.openView(source, Options{}).requireState("forged")
	return source
}

func TestStartBuffersNoRecordsOfRotations(t *testing.T) {
	if count := countRotationsAtStart(t).bufferedCount.Load(); count != 0 {
		t.Errorf("the start buffered %d records of rotations, expected none", count)
	}
}

func TestStartReadsNoRotationsOfWriters(t *testing.T) {
	var err error
	if count := countRotationsAtStart(t).streamedCount.Load(); count != 0 {
		err = fmt.Errorf("the start read %d rotations", count)
	}
	testutil.ExpectFailure(t, "the start read 1 rotations", err)
}

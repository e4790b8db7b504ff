package view

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// requestCountingSource counts the calls of GetRecords, and the tombstones that a view requests.
type requestCountingSource struct {
	viewsource.Source
	recordRequestCount, tombstoneCount atomic.Int64
}

func (s *requestCountingSource) GetRecords(ctx context.Context, positions []uint64) ([]entry.Record, error) {
	s.recordRequestCount.Add(1)
	return s.Source.GetRecords(ctx, positions)
}

func (s *requestCountingSource) GetTombstone(ctx context.Context, position uint64) (*entry.Tombstone, error) {
	s.tombstoneCount.Add(1)
	return s.Source.GetTombstone(ctx, position)
}

func TestRepeatedAttestationIsTracedOnce(t *testing.T) {
	f, checkpoint := newRestoreFixture(t)
	manifest, repeater := f.getLatestManifest(), f.Log.AddWriter("repeater", entry.PermissionAttest)
	for range 100 {
		f.attestManifest(manifest, repeater)
	}
	source := &requestCountingSource{Source: f.Source}
	v := f.openView(source, Options{})
	// One more request fetches the checkpoint.
	if v.requireState("e1;e2;"); v.getStatus().RestoredFrom != checkpoint || source.recordRequestCount.Load() != 4 {
		t.Errorf("the view has status %+v after %d requests for records, expected 4 for 3 attesters", v.getStatus(), source.recordRequestCount.Load())
	}
}

func TestRestoreFetchesEachCitedTombstoneOnce(t *testing.T) {
	const tombstoneCount, keyCount = 20, 2 * eventsPerPage
	f := newFixture(t)
	f.appendToKeys(0, keyCount, "plain", "erased")
	f.admin.AppendEvent("plain", "k", "kept")
	checkpoint := f.appendSnapshot(f.openAttesters()...)
	for offset := range tombstoneCount {
		var tombstone entry.Tombstone
		for index := offset; index < keyCount; index += tombstoneCount {
			tombstone.Targets = append(tombstone.Targets, entry.Target{KeyHash: entry.HashKey(f.Log.ID, fmt.Append(nil, "key", index))})
		}
		f.admin.Append(entry.Entry{Kind: entry.KindTombstone, Tombstone: &tombstone})
	}
	f.Compact()
	source := &requestCountingSource{Source: f.Source}
	v := f.openView(source, Options{})
	if v.requireState("kept;"); v.getStatus().RestoredFrom != checkpoint || source.tombstoneCount.Load() != tombstoneCount {
		t.Errorf("the view has status %+v after %d requests for tombstones, expected %d", v.getStatus(), source.tombstoneCount.Load(), tombstoneCount)
	}
}

func TestResumeOnAnIdleShardVerifiesOnlyRecentEntriesAgain(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
		v := f.openView(f.Source, options)
		for _, entryCount := range []int{1, replayedPerVerifier, 1} {
			for range entryCount {
				f.Log.AppendData([]byte("an entry without a signature"))
			}
			v.getAtHead("k")
		}
		testutil.RequireNoError(t, v.Close())
		var recordCount atomic.Int64
		f.openView(&faultySource{Source: f.Source, filterRecords: func(*client.Record) { recordCount.Add(1) }}, options).getAtHead("k")
		if count := recordCount.Load(); count >= replayedPerVerifier {
			t.Errorf("the view verified %d records again, expected fewer than %d", count, replayedPerVerifier)
		}
	})
}

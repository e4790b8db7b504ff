package storage

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestQuarantinedLogLosesOnlyItsErasedEventsAndStaysValid(t *testing.T) {
	h, fileSystem := newHistory(t, 3), vfs.NewMem()
	h.Admin.AppendEvent("scan", "own", "marker-1;")
	h.Admin.AppendEvent("scan", "foreign", "marker-2;")
	single := h.Admin.AppendEvent("scan", "single", "marker-3;")
	h.Admin.AppendEvent("scan", "single", "marker-4;")
	for h.GetPosition() < 2<<testSegmentHeight {
		h.Admin.AppendEvent("scan", "filler", "")
	}
	h.Admin.EraseKey("own")
	h.Admin.AppendEvent("scan", "own", "marker-5;")
	size := h.Admin.AppendEvent("scan", "foreign", "marker-6;")
	store := openTestStore(t, newTestOptions(fileSystem))
	testutil.RequireNoError(t, h.syncTo(h.openShard(t, store), size))
	testutil.RequireNoError(t, store.QuarantineShard(h.Name, h.Name))
	directory := slices.Collect(maps.Keys(testutil.Must(store.ListQuarantinedShards())))[0]
	if logs := testutil.Must(store.OpenQuarantinedLogs(t.Context(), directory, entry.Hash{1})); len(logs) > 0 {
		t.Fatal("another shard of this name has opened the log")
	}

	log := testutil.Must(store.OpenQuarantinedLogs(t.Context(), directory, h.ID))[0]
	testutil.RequireNoError(t, log.Compact(t.Context()))
	testutil.RequireNoError(t, log.EraseAbandoned(t.Context(), []entry.Target{
		{KeyHash: entry.HashKey(h.ID, []byte("foreign"))}, {KeyHash: entry.HashKey(h.ID, []byte("single")), Position: single},
	}))
	var markers [][]byte
	for _, content := range readAllFiles(fileSystem, testDirectory) {
		markers = append(markers, markerPattern.FindAll(content, -1)...)
	}
	slices.SortFunc(markers, bytes.Compare)
	if actual := string(bytes.Join(markers, nil)); actual != "marker-4;marker-5;" {
		t.Errorf("the files have %s, expected marker-4;marker-5;", actual)
	}

	testutil.RequireNoError(t, store.files.Rename(QuarantineDirectory+"/"+directory, getShardDirectory(h.Name)))
	shard := h.openShard(t, store)
	if damage := testutil.Must(shard.Scrub(t.Context(), allPositions)); !damage.IsEmpty() || shard.GetPosition() != size {
		t.Errorf("the shard has position %d and the damage %+v, expected position %d and none", shard.GetPosition(), damage, size)
	}
}

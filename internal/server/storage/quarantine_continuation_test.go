package storage

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestQuarantinedLogContinuesOnlyItsOwnHistory(t *testing.T) {
	h := newHistory(t, 3)
	for h.GetPosition() < 2<<testSegmentHeight+1 {
		h.Admin.AppendEvent("scan", "key", "")
	}
	size, store := h.GetPosition(), openTestStore(t, newTestOptions(vfs.NewMem()))
	testutil.RequireNoError(t, h.syncTo(h.openShard(t, store), size))
	testutil.RequireNoError(t, store.QuarantineShard(h.Name, "zz/damaged"))
	for name, test := range map[string]struct {
		listedName entry.ShardName
		after      batch.Anchor
		expected   Continuation
	}{
		"from the genesis": {"zz/damaged", batch.Anchor{ChainHash: h.ID}, Continuation{h.EncodePage(1, size), size}},
		"from a record":    {"zz/damaged", batch.Anchor{Position: 2, ChainHash: h.GetChainHash(2)}, Continuation{h.EncodePage(3, size), size}},
		"from the end":     {"zz/damaged", batch.Anchor{Position: size, ChainHash: h.GetChainHash(size)}, Continuation{}},
		"another history":  {"zz/damaged", batch.Anchor{Position: 2, ChainHash: entry.Hash{1}}, Continuation{}},
		"another name":     {h.Name, batch.Anchor{ChainHash: h.ID}, Continuation{}},
	} {
		actual := testutil.Must(store.ReadQuarantinedContinuation(t.Context(), test.listedName, h.ID, test.after))
		if !bytes.Equal(actual.Page, test.expected.Page) || actual.LastPosition != test.expected.LastPosition {
			t.Errorf("%s: %d bytes up to position %d, expected %d up to %d", name, len(actual.Page), actual.LastPosition, len(test.expected.Page), test.expected.LastPosition)
		}
	}
}

func TestRepeatedQuarantineOfEntriesRestoresNoErasedEvent(t *testing.T) {
	h := newHistory(t, 3)
	first := h.Admin.AppendEvent("scan", "erased", "marker-erased")
	page := h.EncodePage(first, h.Admin.AppendEvent("scan", "kept", "marker-kept"))
	store := openTestStore(t, newTestOptions(vfs.NewMem()))
	shard := h.openShard(t, store)
	testutil.RequireNoError(t, shard.QuarantineEntries(page, first-1))
	directory := slices.Collect(maps.Keys(testutil.Must(store.ListQuarantinedShards())))[0]
	testutil.RequireNoError(t, store.EraseQuarantinedEntries(directory, h.ID, []Tombstone{{Position: first, Targets: []entry.Target{
		{KeyHash: entry.HashKey(h.ID, []byte("erased"))}, {KeyHash: entry.HashKey(h.ID, []byte("kept")), Position: 2},
	}}}))
	testutil.RequireNoError(t, shard.QuarantineEntries(page, first-1))
	payload := testutil.Must(readEnvelope(store.files, QuarantineDirectory+"/"+directory+"/"+entriesName, magicEntries))
	if len(testutil.Must(store.ListQuarantinedShards())) != 1 || bytes.Contains(payload, []byte("marker-erased")) || !bytes.Contains(payload, []byte("marker-kept")) {
		t.Fatalf("the quarantine has %q, expected one file with only the kept event", payload)
	}
}

func TestTombstoneBeforeARecoveryKeepsTheLaterEventsOfItsKey(t *testing.T) {
	const keptPosition = 5
	for name, test := range map[string]struct {
		tombstone     Tombstone
		expectedCount int
	}{
		"kept by the recovery":             {Tombstone{Position: keptPosition, Timestamp: 99}, 2},
		"kept, between the events":         {Tombstone{Position: keptPosition, Timestamp: 150}, 1},
		"kept, with the last event":        {Tombstone{Position: keptPosition, Timestamp: 200}, 0},
		"after the recovery, clock behind": {Tombstone{Position: keptPosition + 1, Timestamp: 99}, 0},
	} {
		h := newHistory(t, 3)
		var page []byte
		for _, timestamp := range []int64{100, 200} {
			position := h.Admin.AppendEvent("scan", "key", "marker-payload")
			page = entry.AppendRecord(page, entry.Record{Timestamp: timestamp, Data: h.ListRecords(position, position)[0].Data})
		}
		store := openTestStore(t, newTestOptions(vfs.NewMem()))
		testutil.RequireNoError(t, h.openShard(t, store).QuarantineEntries(page, keptPosition))
		directory := slices.Collect(maps.Keys(testutil.Must(store.ListQuarantinedShards())))[0]
		test.tombstone.Targets = []entry.Target{{KeyHash: entry.HashKey(h.ID, []byte("key"))}}
		testutil.RequireNoError(t, store.EraseQuarantinedEntries(directory, h.ID, []Tombstone{test.tombstone}))
		payload := testutil.Must(readEnvelope(store.files, QuarantineDirectory+"/"+directory+"/"+entriesName, magicEntries))
		if count := bytes.Count(payload, []byte("marker-payload")); count != test.expectedCount {
			t.Errorf("%s: the quarantine has %d events, expected %d", name, count, test.expectedCount)
		}
	}
}

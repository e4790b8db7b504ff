package storage

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

func TestLastEventsComeFromRecordsUntilALostIndexIsRebuilt(t *testing.T) {
	h, fileSystem := newHistory(t, 1).extend(300), vfs.NewMem()
	last, store := h.GetPosition(), openTestStore(t, newTestOptions(fileSystem))
	shard := h.openShard(t, store)
	testutil.RequireNoError(t, errors.Join(h.appendTo(shard, last), h.syncTo(shard, last)))
	testutil.Must(shard.Compact(t.Context()))
	testutil.RequireNoError(t, errors.Join(store.Close(), fileSystem.RemoveAll(fileSystem.PathJoin(testDirectory, indexDirectory))))
	shard = h.openShard(t, openTestStore(t, newTestOptions(fileSystem)))

	scanned := map[entry.KeyHash]uint64{}
	testutil.RequireNoError(t, shard.VisitAcceptedEntries(1, last, func(position uint64, accepted *entry.Entry) {
		for keyHash := range accepted.VisitConditionHashes {
			scanned[keyHash] = position
		}
	}))
	keyHashes := slices.Collect(maps.Keys(scanned))
	positions, err := shard.FindLastEvents(keyHashes, 1, last)
	if !errors.Is(err, ErrIndexing) || len(keyHashes) < 2 || scanned[entry.AnyTombstone] == 0 {
		t.Fatalf("the lookup of %d keys returned %v, expected ErrIndexing", len(keyHashes), err)
	}
	testutil.RequireNoError(t, wait.PollUntil(t.Context(), time.Millisecond, func() bool {
		positions, err = shard.FindLastEvents(keyHashes, 1, last)
		return !errors.Is(err, ErrIndexing)
	}))
	testutil.RequireNoError(t, err)
	for i, keyHash := range keyHashes {
		if positions[i] != scanned[keyHash] {
			t.Fatalf("the index has position %d, and the records %d", positions[i], scanned[keyHash])
		}
	}
}

package storage

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestForeignStubPassesAScrubButNotTheCheckOfARecovery(t *testing.T) {
	h, fileSystem := newHistory(t, 3), vfs.NewMem()
	position := h.Admin.AppendEvent("scan", "erased", "abandoned payload")
	size := h.Admin.AppendEvent("scan", "kept", "")
	shard := h.openShard(t, openTestStore(t, newTestOptions(fileSystem)))
	testutil.RequireNoError(t, errors.Join(h.syncTo(shard, size), shard.EraseAbandoned(t.Context(), []entry.Target{{KeyHash: entry.HashKey(h.ID, []byte("erased"))}})))
	for name, content := range readAllFiles(fileSystem, testDirectory) {
		if bytes.Contains(content, []byte("abandoned payload")) {
			t.Errorf("%s holds the erased payload", name)
		}
	}
	if damage := testutil.Must(shard.Scrub(t.Context(), allPositions)); !damage.IsEmpty() {
		t.Errorf("Scrub reported %+v, expected no damage", damage)
	}
	if damagedPosition, err := shard.GetCurrentLog().FindDamage(t.Context(), 1); damagedPosition != position {
		t.Errorf("FindDamage returned %d, %v; expected position %d", damagedPosition, err, position)
	}
}

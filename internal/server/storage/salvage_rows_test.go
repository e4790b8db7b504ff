package storage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// The history has tombstones, rejected records and slots that were erased in place.
func TestSalvageRebuildsFinalRows(t *testing.T) {
	h := newHistory(t, 7).extend(220)
	intact, position := buildCompactedFiles(t, h), h.GetPosition()
	h.extend(300)
	for _, damage := range []struct {
		name string
		// minFirstPosition selects the segments whose tables are damaged.
		minFirstPosition int
		hasState         bool
		damageTable      func(table []byte) []byte
	}{
		{"last row", 193, true, func(table []byte) []byte { table[len(table)-5] ^= 4; return table }},
		{"last row and state", 193, false, func(table []byte) []byte { table[len(table)-5] ^= 4; return table }},
		{"penultimate row and state", 193, false, func(table []byte) []byte { table[len(table)-rowBytes-5] ^= 4; return table }},
		{"truncated table", 193, true, func(table []byte) []byte { return table[:len(table)/2] }},
		{"empty tables", 1, true, func([]byte) []byte { return nil }},
		{"zeroed tables and state", 1, false, func(table []byte) []byte { return make([]byte, len(table)) }},
	} {
		t.Run(damage.name, func(t *testing.T) {
			fileSystem := intact.CrashClone(vfs.CrashCloneCfg{})
			for name, content := range readAllFiles(fileSystem, testDirectory+"/"+shardsDirectory) {
				if strings.HasSuffix(name, tableSuffix) && fileSystem.PathBase(name) >= fmt.Sprintf("%016d", damage.minFirstPosition) {
					writeFile(fileSystem, name, damage.damageTable(content))
				}
			}
			if !damage.hasState {
				flipBitOf(fileSystem, []byte("shard_id"))
			}
			shard := testutil.Must(openTestStore(t, newTestOptions(fileSystem)).SalvageShard(h.Name, h.ID))
			if shard.GetSalvagedPosition() != position {
				t.Fatalf("the salvaged position is %d, expected %d", shard.GetSalvagedPosition(), position)
			}
			testutil.RequireNoError(t, shard.StartAt(h.getStart(position), nil))
			testutil.RequireNoError(t, h.syncTo(shard, h.GetPosition()))
			if found := testutil.Must(shard.Scrub(t.Context(), allPositions)); !found.IsEmpty() {
				t.Fatalf("the scrub found %+v", found)
			}
			testutil.Must(shard.Compact(t.Context()))
			h.checkShard(t, shard)
			h.checkMarkers(t, fileSystem, h.GetPosition())
		})
	}
}

package storage

import (
	"bytes"
	"errors"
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

func TestOpenRebuildsFinalRowsAndKeepsTheApplyPoint(t *testing.T) {
	const syncedPosition = 220
	h := newHistory(t, 7).extend(300)
	for _, base := range []uint64{0, 100} { // The second log awaits a backfill.
		for _, damage := range []struct {
			name             string
			minFirstPosition int
			damageTable      func(fileSystem vfs.FS, name string, content []byte)
		}{
			{"last row", 193, func(fileSystem vfs.FS, name string, table []byte) {
				table[len(table)-5] ^= 4
				writeFile(fileSystem, name, table)
			}},
			{"truncated table", 193, damageMethods["truncate"]},
			{"removed table", 193, damageMethods["remove"]},
			{"removed tables", 1, damageMethods["remove"]},
		} {
			t.Run(fmt.Sprint(damage.name, ", base ", base), func(t *testing.T) {
				fileSystem := vfs.NewMem()
				store := openTestStore(t, newTestOptions(fileSystem))
				shard := h.openShard(t, store)
				if base > 0 {
					testutil.RequireNoError(t, shard.StartAt(h.getStart(base), nil))
				}
				testutil.RequireNoError(t, h.syncTo(shard, syncedPosition))
				testutil.Must(shard.Compact(t.Context()))
				testutil.RequireNoError(t, shard.Close())
				for name, content := range readAllFiles(fileSystem, testDirectory+"/"+shardsDirectory) {
					if strings.HasSuffix(name, tableSuffix) && fileSystem.PathBase(name) >= fmt.Sprintf("%016d", damage.minFirstPosition) {
						damage.damageTable(fileSystem, name, content)
					}
				}
				shard = h.openShard(t, store)
				if shard.GetPosition() != syncedPosition || !bytes.Equal(shard.GetApplyPoint(), makeApplyPoint(syncedPosition)) {
					t.Fatalf("the shard opened at position %d with apply point %q, expected position %d", shard.GetPosition(), shard.GetApplyPoint(), syncedPosition)
				}
				testutil.RequireNoError(t, h.syncTo(shard, h.GetPosition()))
				if found := testutil.Must(shard.Scrub(t.Context(), allPositions)); !found.IsEmpty() {
					t.Fatalf("the scrub found %+v", found)
				}
				testutil.Must(shard.Compact(t.Context()))
				h.checkShard(t, shard)
			})
		}
	}
}

func TestOpenRebuildsTheRowsAfterAnEvictedSegment(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 27).extend(220), 1, 220)
	f.checkSettled()
	replica := f.replicas[0]
	if replica.GetEvictedPosition() == 0 {
		t.Fatal("no segment is evicted")
	}
	testutil.RequireNoError(t, replica.Close())
	for name := range readAllFiles(replica.fileSystem, testDirectory+"/"+shardsDirectory) {
		if strings.HasSuffix(name, tableSuffix) {
			testutil.RequireNoError(t, replica.fileSystem.Remove(name))
		}
	}
	replica.ShardStore = f.openShard(t, replica.store)
	f.attachArchiver(replica)
	f.compactAt(220)
	f.checkSettled()
}

func TestOpenRebuildsNoLastRowThatContradictsTheState(t *testing.T) {
	h := newHistory(t, 7).extend(220)
	store := openTestStore(t, newTestOptions(buildCompactedFiles(t, h)))
	shard := h.openShard(t, store)
	state, table := shard.copyState(), shard.log.getSegment(h.GetPosition()).name+tableSuffix
	state.Log.ChainHash[0] ^= 1
	testutil.RequireNoError(t, errors.Join(shard.Close(), writeStateFiles(store.files, shard.directory, state), store.files.RemoveAll(table)))
	if _, err := store.OpenShard(h.Name, h.ID); !IsCorruption(err) {
		t.Fatalf("OpenShard returned %v, expected a CorruptionError", err)
	}
}

func TestRebuildDamagedRowsRestoresEveryTable(t *testing.T) {
	h := newHistory(t, 7).extend(220)
	intact := buildCompactedFiles(t, h)
	for method, damageRows := range map[string]func(rows []byte){
		"first row":        func(rows []byte) { rows[3] ^= 4 },
		"last row":         func(rows []byte) { rows[len(rows)-5] ^= 4 },
		"two distant rows": func(rows []byte) { rows[2*rowBytes] ^= 4; rows[len(rows)-3*rowBytes] ^= 4 },
		"all but the last": func(rows []byte) { clear(rows[:len(rows)-rowBytes]) },
	} {
		t.Run(method, func(t *testing.T) {
			fileSystem := intact.CrashClone(vfs.CrashCloneCfg{})
			for name, content := range readAllFiles(fileSystem, testDirectory+"/"+shardsDirectory) {
				if strings.HasSuffix(name, tableSuffix) {
					damageRows(content[headerBytes:])
					writeFile(fileSystem, name, content)
				}
			}
			store := openTestStore(t, newTestOptions(fileSystem))
			for _, expected := range []bool{true, false} {
				shard := h.openShard(t, store)
				if isRebuilt := testutil.Must(shard.RebuildDamagedRows()); isRebuilt != expected {
					t.Fatalf("RebuildDamagedRows returned %t, expected %t", isRebuilt, expected)
				}
				testutil.RequireNoError(t, shard.Close())
			}
			shard := h.openShard(t, store)
			if found := testutil.Must(shard.Scrub(t.Context(), allPositions)); !found.IsEmpty() {
				t.Fatalf("the scrub found %+v", found)
			}
			h.checkShard(t, shard)
		})
	}
}

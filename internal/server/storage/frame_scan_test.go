package storage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// The history has tombstones, rejected records and slots that were erased in place.
func TestRedundantCopyRebuildsDamagedRows(t *testing.T) {
	h := newHistory(t, 7).extend(220)
	intact := buildCompactedFiles(t, h)
	for _, hasIndex := range []bool{true, false} {
		for method, damageRows := range map[string]func(rows []byte){
			"first row":        func(rows []byte) { rows[3] ^= 4 },
			"last row":         func(rows []byte) { rows[len(rows)-5] ^= 4 },
			"two distant rows": func(rows []byte) { rows[2*rowBytes] ^= 4; rows[len(rows)-3*rowBytes] ^= 4 },
			"all rows":         func(rows []byte) { clear(rows) },
		} {
			t.Run(fmt.Sprint(method, ",hasIndex=", hasIndex), func(t *testing.T) {
				fileSystem := intact.CrashClone(vfs.CrashCloneCfg{})
				for name, content := range readAllFiles(fileSystem, testDirectory+"/"+shardsDirectory) {
					if strings.HasSuffix(name, fmt.Sprintf("%016d%s", 65, tableSuffix)) {
						damageRows(content[headerBytes:])
						writeFile(fileSystem, name, content)
					}
				}
				if !hasIndex {
					testutil.RequireNoError(t, fileSystem.RemoveAll(testDirectory+"/"+indexDirectory))
				}
				shard := h.openShard(t, openTestStore(t, newTestOptions(fileSystem)))
				if damage := testutil.Must(shard.Scrub(t.Context(), allPositions)); damage.IsEmpty() {
					t.Fatal("the scrub found no damage")
				}
				testutil.Must(shard.RepairRecordsAfter(t.Context(), 0, listSources(RedundantCopy{Records: shard})...))
				h.checkShard(t, shard)
				if count, expected := countMarkers(fileSystem), countMarkers(intact); count != expected {
					t.Errorf("the files hold %d markers, expected %d", count, expected)
				}
			})
		}
	}
}

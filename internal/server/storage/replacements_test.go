package storage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// The proposed entries have the bodies that the store has erased.
func TestReplacementsRestoreNoErasedBody(t *testing.T) {
	h := newHistory(t, 7).extend(220)
	intact := buildCompactedFiles(t, h)
	fileSystem := intact.CrashClone(vfs.CrashCloneCfg{})
	for name, content := range readAllFiles(fileSystem, testDirectory+"/"+shardsDirectory) {
		if strings.HasSuffix(name, fmt.Sprintf("%016d%s", 65, recordsSuffix)) {
			clear(content[headerBytes:])
			writeFile(fileSystem, name, content)
		}
	}
	shard := h.openShard(t, openTestStore(t, newTestOptions(fileSystem)))
	replacements := testutil.Must(shard.FindReplacements(t.Context(), Range{65, 220}, func(yield func(int64, []byte) bool) {
		for _, record := range h.ListRecords(1, 220) {
			if !yield(record.Timestamp, record.Data) {
				return
			}
		}
	}))
	if len(replacements) == 0 {
		t.Fatal("found no replacement")
	}
	testutil.Must(shard.RepairRecordsAfter(t.Context(), 0, listSources(RedundantCopy{Records: shard, Replacements: replacements})...))
	h.checkShard(t, shard)
	if count, expected := countMarkers(fileSystem), countMarkers(intact); count != expected {
		t.Errorf("the files hold %d markers, expected %d", count, expected)
	}
}

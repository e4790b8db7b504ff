package storage

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestLostIndexIsRebuiltDespiteADamagedReferenceAndNextRecord(t *testing.T) {
	const segmentHeight, size = 9, 1<<9 + 10
	h := newHistory(t, 39)
	for h.GetPosition() < size {
		h.Admin.AppendEvent("scan", "key", "")
	}
	f := &archiveFixture{history: h, t: t, bucket: newMarkedBucket(), segmentHeight: segmentHeight}
	f.replicas = append(f.replicas, f.openReplica(vfs.NewMem(), f.bucket))
	f.compactAt(size)
	testutil.RequireNoError(t, f.runArchivers())
	fileSystem := f.replicas[0].fileSystem
	testutil.RequireNoError(t, errors.Join(f.replicas[0].store.Close(), fileSystem.RemoveAll(testDirectory+"/index")))
	for name, content := range readAllFiles(fileSystem, testDirectory) {
		if strings.HasSuffix(name, referenceSuffix) {
			writeFile(fileSystem, name, []byte("damaged"))
		} else if strings.HasSuffix(name, recordsSuffix) {
			content[headerBytes+timestampBytes] ^= 1
			writeFile(fileSystem, name, content)
		}
	}
	f.restartReplica(0)
	replica := f.replicas[0]
	t.Logf("the first rebuild of the index returned %v", replica.log.catchUpIndex())
	repairErr := replica.Repair(t.Context(), Damage{Ranges: []Range{{513, 513}}}, listSources(h.getCopy())...)
	testutil.ExpectFailure(t, "the object of position 512 is not known", errors.Join(repairErr, replica.log.catchUpIndex()))
}

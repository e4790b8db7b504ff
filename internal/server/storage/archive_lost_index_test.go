package storage

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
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
	// The listing starts with the object of an abandoned history, which has the higher generation.
	abandoned := sealed.Name{First: 1, LastChainHash: entry.Hash{1}, Generation: 9}
	f.bucket.objects[f.replicas[0].log.getObjectPrefix()+abandoned.String()] = f.bucket.objects[f.bucket.listSegmentNames()[0]]
	f.restartReplica(0)
	replica := f.replicas[0]
	t.Logf("the first rebuild of the index returned %v", replica.log.catchUpIndex())
	damage := testutil.Must(replica.Scrub(t.Context(), Range{513, size}))
	repairErr := replica.Repair(t.Context(), damage, listSources(h.getCopy())...)
	testutil.RequireNoError(t, errors.Join(repairErr, replica.log.catchUpIndex(), f.runArchivers()))
	f.checkReads(replica, Range{})
}

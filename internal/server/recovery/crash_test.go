package recovery

import (
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestCrashAtEachWriteOfARecoveryLosesNoRecordOfItsPlan(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	for name, test := range map[string]struct {
		position         uint64
		hasWriteAheadLog bool
		prepareNode      func(*testNode)
	}{
		"salvage and repair from a peer": {lastPosition, false, func(n *testNode) {
			n.peers = []batch.Copy{logtest.Copy{Log: history}}
			n.changeFiles("state", deleteFile)
			n.changeFiles(formatSegmentFile(1, ".table"), deleteFile)
			n.changeFiles(formatSegmentFile(lastPosition, ".records"), deleteFile)
		}},
		"repair from the write-ahead log": {lastPosition, true, func(n *testNode) {
			n.changeFiles(formatSegmentFile(lastPosition, ".records"), deleteFile)
		}},
		"intact prefix": {tombstonePosition + 1, false, func(n *testNode) {
			n.damageRow(5)
			n.damageFrame(tombstonePosition + 2)
		}},
		"adopted objects": {archivedPosition, false, func(n *testNode) { n.objects = uploadHistories(n.t, history) }},
		"copied objects": {archivedPosition, false, func(n *testNode) {
			bucket := uploadHistories(n.t, history)
			testutil.RequireNoError(n.t, bucket.Delete(n.t.Context(), findObjectName(n.t, bucket, 1)))
			n.objects = readOnlyBucket{bucket, objectstore.ErrNotOwner}
		}},
	} {
		runRecovery := func(n *testNode) {
			if n.start(); test.hasWriteAheadLog {
				n.repairFromProposals(firstLoggedPosition)
			}
			n.requireRecovery(acceptLossAfter(test.position), history, test.position)
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original := newTestNode(t, history, lastPosition)
			test.prepareNode(original)
			for operation, fileSystem := range original.collectCrashImages(runRecovery) {
				t.Run(operation, func(t *testing.T) {
					t.Parallel()
					n := original.cloneDisk(t)
					n.fileSystem = fileSystem
					runRecovery(n)
					n.requireRecords(test.position)
				})
			}
		})
	}
}

// collectCrashImages returns the disk after a crash before each write of run to the shard's files.
func (n *testNode) collectCrashImages(run func(*testNode)) map[string]*vfs.MemFS {
	var mutex sync.Mutex
	images := map[string]*vfs.MemFS{}
	n.onWrite = func(operation errorfs.Op) {
		mutex.Lock()
		defer mutex.Unlock()
		if strings.HasPrefix(operation.Path, shardDirectory) {
			// 0 and 50 percent are power losses; 100 percent is the crash of a process.
			config := vfs.CrashCloneCfg{UnsyncedDataPercent: len(images) % 3 * 50, RNG: rand.New(rand.NewPCG(uint64(len(images)), 0))}
			images[fmt.Sprint(len(images), " ", path.Base(operation.Path))] = n.fileSystem.CrashClone(config)
		}
	}
	run(n)
	if n.stop(); len(images) == 0 {
		n.t.Fatal("the recovery wrote no file")
	}
	return images
}

func TestCrashDuringARecoveryAdmitsNoObjectOfAnotherHistory(t *testing.T) {
	t.Parallel()
	const forkPosition = 10
	abandoned := appendEventsThrough(logtest.NewLog(t), archivedPosition)
	current := forkAfter(abandoned, forkPosition, 20)
	original := newTestNode(t, current, 20)
	original.changeFiles(".records", func(content []byte) []byte { return content[:len(content)/2] })
	original.objects = uploadHistories(t, abandoned)
	runRecovery := func(n *testNode) {
		n.start()
		n.requireRecovery(acceptLossAfter(forkPosition), current, forkPosition)
	}
	for operation, fileSystem := range original.collectCrashImages(runRecovery) {
		t.Run(operation, func(t *testing.T) {
			n := original.cloneDisk(t)
			n.fileSystem = fileSystem
			runRecovery(n)
		})
	}
	t.Run("a later record of that history admits them", func(t *testing.T) {
		n := original.cloneDisk(t)
		n.start()
		testutil.RequireNoError(t, n.shard.Append(abandoned.GetBatch(forkPosition+1, forkPosition+1)))
		testutil.RequireNoError(t, n.shard.Sync(forkPosition+1, abandoned.Fork(forkPosition+1).CopyVerifier().EncodeState()))
		n.requireRecovery(giveHead(abandoned, forkPosition), abandoned, archivedPosition)
	})
}

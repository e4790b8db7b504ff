package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func TestEvictedHistoryStaysReadableAndErasable(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 20).extend(500), 3, 256)
	f.checkSettled()
	f.restartReplica(1)
	f.compactAt(500)
	f.checkSettled()

	// The index and a reference are rebuilt from the objects.
	replica := f.replicas[2]
	log, _ := replica.getLogs()
	testutil.RequireNoError(t, errors.Join(replica.store.Close(), replica.fileSystem.RemoveAll(testDirectory+"/"+indexDirectory)))
	if reports := testutil.Must(Check(t.Context(), testDirectory, newTestOptions(replica.fileSystem), func(int) {})); !reports[0].IsIntact() || reports[0].EvictedPosition != 448 {
		t.Fatalf("the offline check gave %+v", reports)
	}
	f.restartReplica(2)
	f.checkSettled()
	writeFile(replica.fileSystem, testDirectory+"/"+log.getSegment(65).name+referenceSuffix, []byte("damaged"))
	testutil.RequireNoError(t, f.syncTo(f.replicas[2].ShardStore, 500))
	f.restartReplica(2)
	f.checkSettled()
}

func TestWindowKeepsTheNewestSegments(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 21).extend(500), 1, 500)
	const limit = 60_000
	replica := f.replicas[0]
	replica.store.options.LocalHistoryBytes = limit
	testutil.RequireNoError(t, f.runArchivers())
	f.bucket.intercept = func(string) error { return errOutage }
	if localBytes := replica.GetLocalHistoryBytes(); localBytes > limit || localBytes < limit/2 {
		t.Fatalf("%d bytes are local after position %d, expected up to %d", localBytes, replica.GetEvictedPosition(), limit)
	}
	f.checkReads(replica, Range{1, replica.GetEvictedPosition()})
	testutil.Must(replica.GetChainHash(replica.GetEvictedPosition()))
}

func TestNothingIsEvictedWithoutAMajorityOnOneStore(t *testing.T) {
	for name, prepare := range map[string]func(*archiveFixture){
		"peers are away": func(f *archiveFixture) { f.replicas[1].isAway, f.replicas[2].isAway = true, true },
		"each node has its own store": func(f *archiveFixture) {
			for _, replica := range f.replicas {
				replica.store.options.Objects, replica.archiver.config.IsUploader = f.bucket.clone(), func(context.Context) bool { return true }
			}
		},
		"the store is another country's": func(f *archiveFixture) { f.bucket.objects["country/de"] = nil },
		"the store drops uploads": func(f *archiveFixture) {
			f.bucket.intercept = func(string) error {
				maps.DeleteFunc(f.bucket.objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, shardsDirectory) })
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newArchiveFixture(t, newHistory(t, 22).extend(200), 3, 200)
			prepare(f)
			_ = f.runArchivers()
			for _, replica := range f.replicas {
				if position := replica.GetEvictedPosition(); position != 0 {
					t.Fatalf("the positions up to %d were evicted", position)
				}
			}
		})
	}
}

// forgeObject returns a well-formed object of the first segment, with change applied to each record.
// Without change, its postings omit the records after the genesis.
func (f *archiveFixture) forgeObject(change func(*sealed.Record)) []byte {
	var content bytes.Buffer
	writer, builder := sealed.NewWriter(&content, f.ID), postingsBuilder{shardID: f.ID}
	for _, visible := range f.listVisibleRecords(f.GetPosition())[:1<<testSegmentHeight] {
		record := sealed.Record{Record: visible, ChainHash: f.GetChainHash(visible.Position), IsRejected: f.GetVerdict(visible.Position).Err != nil}
		if change != nil || record.Position == 1 {
			builder.addRecords([]sealed.Record{record})
		}
		if change != nil {
			change(&record)
		}
		testutil.RequireNoError(f.t, writer.WriteRecord(record))
	}
	testutil.RequireNoError(f.t, writer.Finish(builder.encodePostings()))
	return content.Bytes()
}

func TestLyingStoreCausesNoWrongAnswerAndNoLoss(t *testing.T) {
	testutil.SkipIfShort(t)
	h := newHistory(t, 23).extend(100)
	newStubber := func(erasedBy uint64) func(*sealed.Record) {
		return func(record *sealed.Record) {
			record.Data, _ = entry.EraseEvents(h.ID, record.Data, func(int, entry.KeyHash) uint64 { return erasedBy })
		}
	}
	for name, change := range map[string]func(*sealed.Record){
		"missing postings":  nil,
		"changed timestamp": func(record *sealed.Record) { record.Timestamp++ },
		"wrong Merkle node": func(record *sealed.Record) {
			if record.Position == 3 {
				record.ChainHash[0] ^= 1
			}
		},
		"changed verdict":          func(record *sealed.Record) { record.IsRejected = record.Position == 3 || record.IsRejected },
		"stub without a tombstone": newStubber(99),
		"stub beyond the log":      newStubber(1 << 40),
		"erased body":              func(record *sealed.Record) { record.Record = h.ListRecords(record.Position, record.Position)[0] },
	} {
		t.Run(name, func(t *testing.T) {
			f := newArchiveFixture(t, h, 3, 100)
			log, _ := f.replicas[0].getLogs()
			forged := f.forgeObject(change)
			// It claims to be the latest object, first of a local segment and then of an evicted one.
			for _, generation := range []uint32{5, 50} {
				f.bucket.objects[log.getObjectPrefix()+sealed.Name{First: 1, LastChainHash: h.GetChainHash(64), Generation: generation}.String()] = forged
				f.checkSettled()
			}
			objectName := f.bucket.listSegmentNames()[0]
			original := f.bucket.objects[objectName]
			flipped := bytes.Clone(original)
			flipped[100] ^= 1
			for _, content := range [][]byte{flipped, original[:len(original)/2], forged} {
				f.bucket.objects[objectName] = content
				// Without its copy of the directory, the replica reads every part of the object.
				reader := f.replicas[1]
				testutil.RequireNoError(t, reader.fileSystem.RemoveAll(testDirectory+"/"+reader.log.getDirectoryName(1)))
				f.restartReplica(1)
				f.checkReads(f.replicas[1], Range{1, 64})
				f.bucket.objects[objectName] = original
				f.checkSettled()
			}
		})
	}
}

func TestLostObjectIsReportedAndReplacedFromALocalCopy(t *testing.T) {
	for name, damage := range map[string]func(objects map[string][]byte, name string){
		"deleted":     func(objects map[string][]byte, name string) { delete(objects, name) },
		"flipped bit": func(objects map[string][]byte, name string) { objects[name][100] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newArchiveFixture(t, newHistory(t, 24).extend(200), 3, 200)
			complete := f.replicas[2]
			complete.store.options.LocalHistoryBytes = 1 << 30
			testutil.RequireNoError(t, f.runArchivers())
			damage(f.bucket.objects, f.bucket.listSegmentNames()[1])
			testutil.Must(f.replicas[0].Scrub(t.Context(), allPositions))
			complete.isAway = true
			testutil.RequireNoError(t, f.runArchivers())
			if lost := f.replicas[0].archiver.GetStatus().LostRanges; !slices.Equal(lost, []Range{{65, 128}}) {
				t.Fatalf("the lost ranges are %v, expected 65 to 128", lost)
			}
			f.checkReads(f.replicas[0], Range{65, 128})
			complete.isAway, complete.store.options.LocalHistoryBytes = false, 1
			f.checkSettled()
		})
	}
}

func TestErasedContentIsHiddenDuringAnOutageAndAfterALateUpload(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 25).extend(400), 3, 130)
	f.checkSettled()
	oldObjects := maps.Clone(f.bucket.objects)
	f.bucket.intercept = func(operation string) error {
		if operation == "put" {
			return errOutage
		}
		return nil
	}
	f.compactAt(400)
	f.restartReplica(1)
	if err := f.runArchivers(); !errors.Is(err, errOutage) {
		t.Fatalf("the archivers returned %v, expected the outage", err)
	}
	for _, replica := range f.replicas {
		if f.checkShard(t, replica.ShardStore); replica.archiver.HasErasedThrough(130) {
			t.Fatal("the erasure counts as finished, although no object was replaced")
		}
	}
	f.bucket.intercept = nil
	f.checkSettled()
	maps.Copy(f.bucket.objects, oldObjects)
	f.checkSettled()
}

func TestBackfillCopiesOnlyTheWindow(t *testing.T) {
	testutil.SkipIfShort(t)
	h := newHistory(t, 26).extend(600)
	for variant := range 4 {
		keptPosition, peerCount := uint64(variant/2*150), 1+variant%2
		t.Run(fmt.Sprintf("from position %d with %d peers", keptPosition, peerCount), func(t *testing.T) {
			f := newArchiveFixture(t, h, 3, keptPosition)
			f.checkSettled()
			lagging := f.replicas[2]
			lagging.isAway = true
			f.compactAt(400)
			f.checkSettled()
			// The peers' objects lack the newest tombstones.
			f.compactAt(500)
			testutil.RequireNoError(t, lagging.StartAt(h.getStart(490), makeApplyPoint(490)))
			testutil.RequireNoError(t, h.syncTo(lagging.ShardStore, 500))
			peers := []batch.Copy{archivedCopy{Copy{f.replicas[0].ShardStore}}, archivedCopy{Copy{f.replicas[1].ShardStore}}}
			testutil.RequireNoError(t, lagging.Backfill(t.Context(), peers[:peerCount]...))
			if h.checkShard(t, lagging.ShardStore); lagging.GetEvictedPosition() != 384 || lagging.GetFirstPosition() != 1 {
				t.Fatalf("the replica starts at position %d and has evicted up to %d, expected 1 and 384", lagging.GetFirstPosition(), lagging.GetEvictedPosition())
			}
			lagging.isAway, f.replicas[1].isAway = false, true
			f.compactAt(600)
			f.checkSettled()
		})
	}
}

func TestSalvageKeepsTheWindowOfAShardWithoutAStateFile(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 27).extend(220), 1, 220)
	f.checkSettled()
	replica := f.replicas[0]
	for _, name := range []string{stateName, stateCopyName} {
		writeFile(replica.fileSystem, testDirectory+"/"+replica.directory+"/"+name, []byte("damaged"))
	}
	replica.ShardStore = testutil.Must(replica.store.SalvageShard(f.Name, f.ID))
	testutil.RequireNoError(t, replica.StartAt(f.getStart(220), makeApplyPoint(220)))
	f.attachArchiver(replica)
	f.compactAt(220)
	f.checkSettled()
}

// One replica uploads, evicts, erases, falls behind and adopts objects. It loses power at each of its writes.
func TestCrashAtEveryStepOfArchivingLosesNothing(t *testing.T) {
	testutil.SkipIfShort(t)
	h := newHistory(t, 28).extend(330)
	runScenario := func(f *archiveFixture, peer *archivedReplica) {
		replica := f.replicas[0]
		for _, position := range []uint64{70, 140} {
			if peer == nil && replica.GetPosition() <= position {
				f.compactAt(position)
				testutil.RequireNoError(f.t, f.runArchivers())
			}
		}
		if peer != nil {
			if replica.GetPosition() < 330 {
				testutil.RequireNoError(f.t, replica.StartAt(h.getStart(330), makeApplyPoint(330)))
			}
			testutil.RequireNoError(f.t, replica.Backfill(f.t.Context(), archivedCopy{Copy{peer.ShardStore}}))
			f.compactAt(330)
		}
	}
	f, memory := newArchiveFixture(t, h, 0, 0), vfs.NewCrashableMem()
	var mutex sync.Mutex
	var recoveries []func(*testing.T)
	var peer *archivedReplica
	addCrash := func() {
		mutex.Lock()
		defer mutex.Unlock()
		count, bucket, source := len(recoveries), f.bucket.clone(), peer
		fileSystem := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: count % 3 * 50, RNG: rand.New(rand.NewPCG(uint64(count), 0))})
		recoveries = append(recoveries, func(t *testing.T) {
			t.Parallel()
			recovered := &archiveFixture{history: h, t: t, bucket: bucket}
			recovered.replicas = append(recovered.replicas, recovered.openReplica(fileSystem, bucket))
			runScenario(recovered, source)
			recovered.checkSettled()
		})
	}
	f.bucket.intercept = func(operation string) error {
		if strings.HasPrefix(operation, "after") {
			addCrash()
		}
		return nil
	}
	f.replicas = append(f.replicas, f.openReplica(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose && strings.Contains(operation.Path, shardsDirectory) {
			addCrash()
		}
		return nil
	})), f.bucket))
	runScenario(f, nil)

	f.bucket.intercept = nil
	others := &archiveFixture{history: h, t: t, bucket: f.bucket}
	others.replicas = append(others.replicas, others.openReplica(vfs.NewMem(), f.bucket))
	others.compactAt(330)
	others.checkSettled()
	peer = others.replicas[0]
	runScenario(f, peer)
	testutil.RequireNoError(t, f.replicas[0].store.Close())
	for i, recoverReplica := range recoveries {
		t.Run(fmt.Sprint(i), recoverReplica)
	}
}

// The store's latency is paid once for all records, and its bandwidth only for their groups.
func TestEvictedRecordAndItsProofTakeOneRequest(t *testing.T) {
	const segmentHeight = TileHeight + 1
	h := newHistory(t, 29)
	for h.GetPosition() < 1<<segmentHeight+10 {
		h.writers[0].AppendEvent("scan", "key", "payload")
	}
	f := newArchiveFixture(t, h, 0, 0)
	f.segmentHeight = segmentHeight
	f.replicas = append(f.replicas, f.openReplica(vfs.NewMem(), f.bucket))
	f.compactAt(h.GetPosition())
	testutil.RequireNoError(t, f.runArchivers())
	var requestCount atomic.Int64
	f.bucket.intercept = func(string) error {
		requestCount.Add(1)
		return nil
	}
	positions, root := []uint64{TileWidth + sealed.GroupWidth + 1, 2 * TileWidth}, testutil.Must(proof.ComputeRoot(h.GetPosition(), h.ReadSubtree))
	proveRecords := func() int64 {
		f.restartReplica(0)
		requestCount.Store(0)
		for _, proved := range testutil.Must(Copy{f.replicas[0].ShardStore}.ProveRecords(t.Context(), positions, h.GetPosition())) {
			testutil.RequireNoError(t, proof.CheckInclusion(proved.InclusionPath, proved.Position, h.GetChainHash(proved.Position), h.GetPosition(), root))
			if proved.PreviousChainHash != h.GetChainHash(proved.Position-1) {
				t.Errorf("position %d has the previous chain hash %s", proved.Position, proved.PreviousChainHash)
			}
		}
		return requestCount.Load()
	}
	if count := proveRecords(); count != 2 {
		t.Errorf("two records took %d requests, expected 2", count)
	}
	replica := f.replicas[0]
	writeFile(replica.fileSystem, testDirectory+"/"+replica.log.getDirectoryName(1), []byte("damaged"))
	if count := proveRecords(); count <= 2 {
		t.Errorf("two records took %d requests with a damaged directory file, expected more than 2", count)
	}
	if count := proveRecords(); count != 2 {
		t.Errorf("two records took %d requests after the file was replaced, expected 2", count)
	}
}

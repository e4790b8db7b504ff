package storage

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// buildCompactedFiles returns the files of a closed store that holds all of h, compacted.
func buildCompactedFiles(t *testing.T, h *history) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	for _, position := range []uint64{h.GetPosition() / 2, h.GetPosition()} { // Reopening makes Pebble write a table.
		store := openTestStore(t, newTestOptions(fileSystem))
		shard := h.openShard(t, store)
		testutil.RequireNoError(t, h.syncTo(shard, position))
		testutil.Must(shard.Compact(t.Context()))
		testutil.RequireNoError(t, store.Close())
	}
	return fileSystem
}

var damageMethods = map[string]func(fileSystem vfs.FS, name string, content []byte){
	"flip": func(fileSystem vfs.FS, name string, content []byte) {
		content = slices.Clone(content)
		for offset := 7; offset < len(content); offset += len(content)/5 + 1 {
			content[offset] ^= 1
		}
		writeFile(fileSystem, name, content)
	},
	"truncate": func(fileSystem vfs.FS, name string, content []byte) {
		writeFile(fileSystem, name, content[:len(content)/2])
	},
	"remove": func(fileSystem vfs.FS, name string, _ []byte) { _ = fileSystem.Remove(name) },
}

// The peer has erased nothing, so this also shows that repair brings no erased content back.
func TestDamageToAnyFileIsFoundAndRepaired(t *testing.T) {
	testutil.SkipIfShort(t)
	h := newHistory(t, 7).extend(220)
	intact := buildCompactedFiles(t, h)
	for name, content := range readAllFiles(intact, testDirectory) {
		for method, damageFile := range damageMethods {
			t.Run(method+name, func(t *testing.T) {
				t.Parallel()
				fileSystem := intact.CrashClone(vfs.CrashCloneCfg{})
				damageFile(fileSystem, name, content)
				before := readAllFiles(fileSystem, testDirectory+"/"+shardsDirectory)
				report := testutil.Must(Check(t.Context(), testDirectory, newTestOptions(fileSystem), func(int) {}))[0]
				if report.IsIntact() == strings.Contains(name, shardsDirectory) {
					t.Fatalf("Check reported %+v", report)
				}
				if !maps.EqualFunc(before, readAllFiles(fileSystem, testDirectory+"/"+shardsDirectory), bytes.Equal) {
					t.Fatal("Check changed a file")
				}
				store := openTestStore(t, newTestOptions(fileSystem))
				shard, err := store.OpenShard(h.Name, h.ID)
				if IsCorruption(err) {
					shard = testutil.Must(store.SalvageShard(h.Name, h.ID))
					testutil.RequireNoError(t, shard.StartAt(h.getStart(h.GetPosition()), nil))
					err = shard.Backfill(t.Context(), h.getCopy())
				}
				testutil.RequireNoError(t, err)
				testutil.RequireNoError(t, shard.Repair(t.Context(), testutil.Must(shard.Scrub(t.Context(), allPositions)), listSources(h.getCopy())...))
				if shard.GetFirstPosition() != 1 || shard.GetPosition() != h.GetPosition() {
					t.Fatalf("the shard holds positions %d to %d", shard.GetFirstPosition(), shard.GetPosition())
				}
				h.checkShard(t, shard)
				testutil.Must(shard.Compact(t.Context()))
				h.checkMarkers(t, fileSystem, h.GetPosition())
			})
		}
	}
}

func TestScrubChecksTheChainAcrossTheSharesOfABatch(t *testing.T) {
	h := newHistory(t, 11).extend(2*recordsPerHashTask + 1)
	for _, alteredIndex := range []int{0, recordsPerHashTask - 1, recordsPerHashTask, 2 * recordsPerHashTask} {
		var records []storedRecord
		for _, record := range h.ListRecords(1, h.GetPosition()) {
			records = append(records, storedRecord{Record: record, row: row{chainHash: h.GetChainHash(record.Position)}, frameBytes: len(record.Data)})
		}
		records[alteredIndex].Timestamp++
		checker := scrubber{logFiles: &logFiles{codec: segmentCodec{shardID: h.ID}}}
		checker.hashRecords(h.ID, records)
		for index := range records {
			if isValid := checker.hashed[index].isValid; isValid == (index == alteredIndex) {
				t.Fatalf("isValid is %t at index %d, with index %d altered", isValid, index, alteredIndex)
			}
		}
	}
}

func TestStoredStartIsThatOfTheHistory(t *testing.T) {
	h := newHistory(t, 12).extend(TileWidth + 2)
	shard := h.openShard(t, openTestStore(t, newTestOptions(vfs.NewMem())))
	testutil.RequireNoError(t, h.syncTo(shard, h.GetPosition()))
	for position := uint64(1); position <= h.GetPosition(); position++ {
		if start := testutil.Must(shard.GetStart(position)); start != h.getStart(position) {
			t.Fatalf("GetStart(%d) differs from the history", position)
		}
	}
}

// alterCopy returns a copy of h in which alter has changed each entry with events.
func alterCopy(h *history, alter func(*entry.Event)) batch.Copy {
	return logtest.Copy{Log: h.Log, AlterRecord: func(record *entry.Record) {
		if _, decoded := (&chainHasher{shardID: h.ID}).hashRecord(entry.Hash{}, record); decoded != nil && len(decoded.Events) > 0 {
			alter(&decoded.Events[0])
			record.Data = decoded.Encode()
		}
	}}
}

func TestRepairAndBackfillRefuseAlteredAndWithheldContent(t *testing.T) {
	h := newHistory(t, 8).extend(220)
	for code, faulty := range map[entry.Code]batch.Copy{
		entry.CodeChainMismatch: alterCopy(h, func(event *entry.Event) { event.Payload = []byte("altered") }),
		entry.CodeInvalidStub:   alterCopy(h, func(event *entry.Event) { event.ErasedBy = 1 << 60 }),
	} {
		fileSystem := buildCompactedFiles(t, h)
		store := openTestStore(t, newTestOptions(fileSystem))
		shard := h.openShard(t, store)
		for _, position := range []uint64{65, 129} {
			testutil.RequireNoError(t, store.files.RemoveAll(shard.log.getSegment(position).name+tableSuffix))
		}
		if _, err := shard.GetRecord(70); !IsCorruption(err) {
			t.Fatalf("reading a lost record returned %v", err)
		}
		damage := testutil.Must(shard.Scrub(t.Context(), allPositions))
		if err := shard.Repair(t.Context(), damage, listSources(faulty)...); entry.GetCode(err) != code {
			t.Fatalf("Repair returned %v, expected %s", err, code)
		}
		testutil.RequireNoError(t, shard.Repair(t.Context(), damage, listSources(faulty, h.getCopy())...))
		h.checkShard(t, shard)
		h.checkMarkers(t, fileSystem, h.GetPosition())

		testutil.RequireNoError(t, store.RemoveShard(h.Name))
		shard = h.openShard(t, store)
		testutil.RequireNoError(t, shard.StartAt(h.getStart(200), nil))
		testutil.RequireNoError(t, h.syncTo(shard, 220))
		if err := shard.Backfill(t.Context(), faulty); entry.GetCode(err) != code || shard.GetFirstPosition() != 201 {
			t.Fatalf("Backfill returned %v, expected %s", err, code)
		}
		testutil.RequireNoError(t, shard.Backfill(t.Context(), faulty, h.getCopy()))
		h.checkShard(t, shard)
	}
}

func TestShardServesFromItsStartUntilBackfillFetchesTheGap(t *testing.T) {
	h, fileSystem := newHistory(t, 9).extend(800), vfs.NewMem()
	shard := h.openShard(t, openTestStore(t, newTestOptions(fileSystem)))
	testutil.RequireNoError(t, h.syncTo(shard, 100))
	testutil.RequireNoError(t, shard.StartAt(h.getStart(301), nil))
	testutil.RequireNoError(t, h.syncTo(shard, 600))
	h.checkShard(t, shard)
	_, recordErr := shard.GetRecord(100)
	_, keyErr := shard.FindKey(entry.KeyHash{}, 1, math.MaxUint64, 1)
	_, sequenceErr := shard.FindSequence(h.writers[0].Grant, 0, 1)
	_, proofErr := shard.NewProver(600).ProveInclusion(5)
	for i, err := range []error{recordErr, keyErr, sequenceErr, proofErr} {
		if !errors.Is(err, ErrNotStored) {
			t.Errorf("call %d returned %v, expected ErrNotStored", i, err)
		}
	}
	if testutil.Must(shard.Compact(t.Context())); shard.GetCompactedPosition() > 100 {
		t.Errorf("compacted position is %d, although the tombstones after position 100 are unknown", shard.GetCompactedPosition())
	}

	appendResult := make(chan error)
	go func() { appendResult <- h.syncTo(shard, 800) }()
	testutil.RequireNoError(t, shard.Backfill(t.Context(), logtest.Copy{Log: h.Log, AlterRecord: func(record *entry.Record) {
		if record.Position <= 100 || record.Position > 301 {
			t.Errorf("fetched position %d, which the shard had", record.Position)
		}
	}}))
	testutil.RequireNoError(t, <-appendResult)
	testutil.Must(shard.Compact(t.Context()))
	h.checkShard(t, shard)
	h.checkMarkers(t, fileSystem, 800)
}

func TestSalvagedRecordsAreReusedOnlyOnTheSameChain(t *testing.T) {
	h := newHistory(t, 10).extend(150)
	fork := &history{Log: h.Fork(50), random: h.random}
	fork.writers = append(fork.writers, fork.Admin)
	fork.extend(200)
	for _, startPosition := range []uint64{100, 200} {
		shard := testutil.Must(openTestStore(t, newTestOptions(buildCompactedFiles(t, h))).SalvageShard(h.Name, h.ID))
		testutil.RequireNoError(t, shard.StartAt(fork.getStart(startPosition), nil))
		if err := shard.Backfill(t.Context(), fork.getCopy()); err != nil {
			testutil.RequireNoError(t, shard.Backfill(t.Context(), fork.getCopy()))
		}
		testutil.RequireNoError(t, fork.syncTo(shard, 200))
		fork.checkShard(t, shard)
	}

	shard := testutil.Must(openTestStore(t, newTestOptions(buildCompactedFiles(t, h))).SalvageShard(h.Name, h.ID))
	testutil.RequireNoError(t, shard.StartAt(h.getStart(100), nil))
	if shard.GetFirstPosition() != 1 {
		t.Fatal("the salvaged records were not reused")
	}
	testutil.RequireNoError(t, h.syncTo(shard, 150))
	h.checkShard(t, shard)
}

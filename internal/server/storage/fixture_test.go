package storage

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	testDirectory     = "/storage"
	testSegmentHeight = 6
)

func newTestOptions(fileSystem vfs.FS) Options {
	return Options{
		Logger: slog.New(slog.DiscardHandler), MaintenanceBytesPerSecond: math.MaxInt,
		Files: localFileStore{fileSystem, testDirectory}, FileSystem: fileSystem, SegmentHeight: testSegmentHeight,
	}
}

func openTestStore(t *testing.T, options Options) *Store {
	t.Helper()
	store, err := Open(testDirectory, options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// history is a log of random entries, the reference for what a shard must return.
type history struct {
	*logtest.Log
	writers []*logtest.Writer
	random  *rand.Rand
	keys    []string // of each event appended by extend
	targets []entry.Target
}

var markerPattern = regexp.MustCompile(`marker-[0-9]+;`)

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{Log: logtest.NewLog(t), random: rand.New(rand.NewPCG(seed, 0))}
	for _, subject := range []string{"scanner", "broker"} {
		h.writers = append(h.writers, h.AddWriter(subject, entry.PermissionAppend))
	}
	return h
}

// buildEvents returns events whose payloads are unique markers, some shorter than a stub.
func (h *history) buildEvents(writer *logtest.Writer) []entry.Event {
	events := make([]entry.Event, h.random.IntN(4))
	for i := range events {
		key := fmt.Sprint("key-", h.random.IntN(40))
		events[i] = writer.NewEvent("scan", key, fmt.Sprintf("marker-%d;", len(h.keys))+strings.Repeat("x", h.random.IntN(3)*150))
		h.keys = append(h.keys, key)
		h.targets = append(h.targets, entry.Target{KeyHash: entry.HashKey(h.ID, []byte(key)), Position: h.GetPosition() + 1, Index: i})
	}
	return events
}

// extend appends entries of every sort that storage treats differently, up to position.
func (h *history) extend(position uint64) *history {
	for h.GetPosition() < position {
		writer := h.writers[h.random.IntN(len(h.writers))]
		switch choice := h.random.IntN(100); {
		case choice < 3 && len(h.keys) > 0 && h.GetPosition()%2 == 0:
			h.Admin.EraseThrough(h.keys[h.random.IntN(len(h.keys))], h.GetPosition()-h.GetPosition()/4, h.GetPosition()%4 == 0)
		case choice < 3 && len(h.keys) > 0:
			h.Admin.EraseKey(h.keys[h.random.IntN(len(h.keys))])
		case choice < 7 && len(h.keys) > 0:
			// The second target names one event with another's key hash.
			target, mismatched := h.targets[h.random.IntN(len(h.targets))], h.targets[h.random.IntN(len(h.targets))]
			mismatched.KeyHash = target.KeyHash
			h.Admin.Append(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{target, mismatched}}})
		case choice < 9:
			h.AppendCheckpoint()
		case choice < 10:
			h.AppendData([]byte("undecodable"))
		case choice < 11:
			unauthorized := entry.Tombstone{Targets: []entry.Target{{KeyHash: entry.HashKey(h.ID, []byte("key-1"))}}}
			writer.AppendUnchecked(entry.Entry{Kind: entry.KindTombstone, Tombstone: &unauthorized})
		case choice < 12:
			writer.AppendUnchecked(entry.Entry{Kind: entry.KindEvents, Sequence: 1 << 40, Events: h.buildEvents(writer)})
		default:
			writer.AppendEvents(h.buildEvents(writer)...)
		}
	}
	return h
}

func (h *history) openShard(t *testing.T, store *Store) *ShardStore {
	t.Helper()
	shard, err := store.OpenShard(h.Name, h.ID)
	testutil.RequireNoError(t, err)
	return shard
}

// appendTo appends the records that shard lacks up to position, in batches.
func (h *history) appendTo(shard *ShardStore, position uint64) error {
	if shard.GetPosition() >= position {
		return nil
	}
	for page := range slices.Chunk(h.ListRecords(shard.GetPosition()+1, position), 23) {
		if err := shard.Append(h.GetBatch(page[0].Position, page[len(page)-1].Position)); err != nil {
			return err
		}
	}
	return nil
}

func makeApplyPoint(position uint64) []byte { return fmt.Append(nil, "applied ", position) }

func (h *history) syncTo(shard *ShardStore, position uint64) error {
	if err := h.appendTo(shard, position); err != nil {
		return err
	}
	return shard.Sync(position, makeApplyPoint(position))
}

// getCopy returns a peer that has erased nothing.
func (h *history) getCopy() batch.Copy { return logtest.Copy{Log: h.Log} }

func listSources(copies ...batch.Copy) []batch.PageSource { return batch.ListRotations(copies) }

func (h *history) getStart(position uint64) Start {
	start := Start{Position: position, ChainHash: h.GetChainHash(position)}
	for leaf := range position {
		start.Frontier.Append(h.GetChainHash(leaf + 1))
	}
	return start
}

// listVisibleRecords returns the first size records as readers must see them at that size.
func (h *history) listVisibleRecords(size uint64) []entry.Record {
	if size == 0 {
		return nil
	}
	records := h.ListRecords(1, size)
	var tombstones []entry.Record
	for _, record := range records {
		if header, _ := entry.DecodeHeader(record.Data); header.Kind == entry.KindTombstone && h.GetVerdict(record.Position).Err == nil {
			tombstones = append(tombstones, record)
		}
	}
	decoded := make([]*entry.Tombstone, len(tombstones))
	for i := range tombstones {
		decoded[i] = testutil.Must(entry.Decode(tombstones[i].Data)).Tombstone
	}
	visible := slices.Clone(records)
	for i := range visible {
		visible[i].Data, _ = entry.EraseEvents(h.ID, visible[i].Data, func(eventIndex int, keyHash entry.KeyHash) uint64 {
			for j, tombstone := range decoded {
				if tombstone.Covers(tombstones[j].Position, visible[i].Position, eventIndex, keyHash) {
					return tombstones[j].Position
				}
			}
			return 0
		})
	}
	return visible
}

// checkShard compares everything that shard returns with the history.
func (h *history) checkShard(t *testing.T, shard *ShardStore) {
	t.Helper()
	first, last := shard.GetFirstPosition(), shard.GetPosition()
	if last < first {
		return
	}
	expected := h.listVisibleRecords(last)[first-1:]
	for from := first; from <= last; {
		page, count, err := shard.ReadRecords(from, math.MaxUint64, 5000)
		testutil.RequireNoError(t, err)
		var expectedPage []byte
		for _, record := range expected[from-first:][:count] {
			expectedPage = entry.AppendRecord(expectedPage, record)
		}
		if count == 0 || len(page) > 5000 || !bytes.Equal(page, expectedPage) {
			t.Fatalf("the page of %d records and %d bytes from position %d differs from the history", count, len(page), from)
		}
		from += uint64(count)
	}
	var positions []uint64
	for position, step := first, uint64(0); position <= last; position, step = position+step, (step+5)%12 {
		positions = append(positions, position)
	}
	positions = append(positions, first)
	if !slices.EqualFunc(testutil.Must(shard.GetRecords(positions, math.MaxInt)), positions, func(record entry.Record, position uint64) bool {
		return record.Position == position && bytes.Equal(record.Data, expected[position-first].Data)
	}) {
		t.Fatalf("the records at positions %v differ from the history", positions)
	}
	h.checkIndexes(t, shard, expected)
	root := testutil.Must(proof.ComputeRoot(last, h.ReadSubtree))
	if actual := testutil.Must(shard.GetRoot(last)); actual != root {
		t.Fatalf("root at size %d is %s, expected %s", last, actual, root)
	}
	prover := shard.NewProver(last)
	for _, position := range []uint64{first, min(first+1, last), (first + last) / 2, last} {
		testutil.RequireNoError(t, proof.CheckInclusion(testutil.Must(prover.ProveInclusion(position)), position, testutil.Must(shard.GetChainHash(position)), last, root))
		testutil.RequireNoError(t, proof.CheckConsistency(testutil.Must(shard.ProveConsistency(position, last)), position, testutil.Must(shard.GetRoot(position)), last, root))
	}
	if damage := testutil.Must(shard.Scrub(t.Context(), allPositions)); !damage.IsEmpty() {
		t.Fatalf("the scrub found %+v", damage)
	}
}

// checkIndexes looks up a sample of the sequence numbers and keys, which varies with the
// last position. Under the race detector, Pebble records a stack trace for each lookup.
func (h *history) checkIndexes(t *testing.T, shard *ShardStore, records []entry.Record) {
	t.Helper()
	isSampled := func(number uint64) bool { return (number+records[len(records)-1].Position)%10 == 0 }
	keyPositions, kindPositions := map[entry.KeyHash][]uint64{}, map[entry.Kind][]uint64{}
	lastEvents := map[entry.KeyHash]uint64{}
	for _, record := range records {
		position, verdict := record.Position, h.GetVerdict(record.Position)
		if verdict.Err != nil {
			continue
		}
		_, decoded := (&chainHasher{shardID: h.ID}).hashRecord(entry.Hash{}, &record)
		kindPositions[decoded.Kind] = append(kindPositions[decoded.Kind], position)
		for _, event := range decoded.Events {
			keyPositions[event.KeyHash] = append(keyPositions[event.KeyHash], position)
			lastEvents[event.KeyHash] = position
		}
		if decoded.Tombstone != nil {
			for _, target := range decoded.Tombstone.Targets {
				keyPositions[target.KeyHash] = append(keyPositions[target.KeyHash], position)
			}
		}
		if decoded.Sequence != 0 && isSampled(position) {
			if actual := testutil.Must(shard.FindSequence(decoded.Grant, decoded.Stream, decoded.Sequence)); actual != position {
				t.Fatalf("FindSequence returned %d, expected %d", actual, position)
			}
		} else if verdict.State != nil {
			testutil.Must(verifier.RestoreAtCheckpoint(h.ID, testutil.Must(shard.GetCheckpoint(position)), testutil.Must(shard.GetRecord(position))))
			if actual := testutil.Must(shard.FindCheckpoint(position)); actual != position {
				t.Fatalf("FindCheckpoint returned %d, expected %d", actual, position)
			}
		}
	}
	first := records[0].Position
	for keyHash, expected := range keyPositions {
		if !isSampled(expected[0]) {
			continue
		}
		if actual := testutil.Must(shard.FindKey(keyHash, first, math.MaxUint64, math.MaxInt)); !slices.Equal(actual, slices.Compact(expected)) {
			t.Fatalf("FindKey returned %v, expected %v", actual, expected)
		}
	}
	last, keyHashes := records[len(records)-1].Position, slices.Collect(maps.Keys(keyPositions))
	testutil.Must(shard.FindKind(entry.KindGenesis, first, last, 1)) // It waits for a rebuild of the index.
	for i, actual := range testutil.Must(shard.FindLastEvents(keyHashes, first, last)) {
		if expected := lastEvents[keyHashes[i]]; actual != expected {
			t.Fatalf("FindLastEvents returned %d, expected %d", actual, expected)
		}
	}
	for _, kind := range []entry.Kind{entry.KindGrant, entry.KindTombstone, entry.KindCheckpoint} {
		if actual := testutil.Must(shard.FindKind(kind, first, math.MaxUint64, math.MaxInt)); !slices.Equal(actual, kindPositions[kind]) {
			t.Fatalf("FindKind(%s) returned %v, expected %v", kind, actual, kindPositions[kind])
		}
	}
}

// readAllFiles returns the content of every file under directory.
func readAllFiles(fileSystem vfs.FS, directory string) map[string][]byte {
	files := map[string][]byte{}
	for _, name := range testutil.Must(fileSystem.List(directory)) {
		name = path.Join(directory, name)
		if info, err := fileSystem.Stat(name); err == nil && info.IsDir() {
			for child, content := range readAllFiles(fileSystem, name) {
				files[child] = content
			}
		} else if file, err := fileSystem.Open(name); err == nil { // Pebble removes files in the background.
			files[name], _ = io.ReadAll(file)
			_ = file.Close()
		}
	}
	return files
}

// checkMarkers checks that the files hold exactly the markers that are not erased at position size.
func (h *history) checkMarkers(t *testing.T, fileSystem vfs.FS, size uint64) {
	t.Helper()
	isFound := map[string]bool{}
	for _, record := range h.listVisibleRecords(size) {
		for _, marker := range markerPattern.FindAll(record.Data, -1) {
			isFound[string(marker)] = false
		}
	}
	for name, content := range readAllFiles(fileSystem, testDirectory) {
		for _, marker := range markerPattern.FindAll(content, -1) {
			if _, isExpected := isFound[string(marker)]; !isExpected {
				t.Fatalf("file %s holds the erased %s", name, marker)
			}
			isFound[string(marker)] = true
		}
	}
	for marker := range isFound {
		if !isFound[marker] {
			t.Fatalf("no file holds %s, which is not erased", marker)
		}
	}
}

func writeFile(fileSystem vfs.FS, name string, content []byte) {
	file := testutil.Must(fileSystem.Create(name, vfs.WriteCategoryUnspecified))
	testutil.Must(file.WriteAt(content, 0))
	_ = file.Close()
}

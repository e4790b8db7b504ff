package removedkeys

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const testSealCount = 8

func newKeyHash(p prefix) (keyHash entry.KeyHash) {
	binary.BigEndian.PutUint64(keyHash[:], p<<(64-prefixBits))
	return keyHash
}

func newKeyHashes(random *rand.Rand, count int) []entry.KeyHash {
	keyHashes := make([]entry.KeyHash, count)
	for index := range keyHashes {
		keyHashes[index] = newKeyHash(random.Uint64N(endOfRun))
	}
	return keyHashes
}

func newTestMark(number uint64) (mark Mark) {
	binary.PutUvarint(mark[1:], number)
	return mark
}

func newTestOptions(t testing.TB, directory string) Options {
	return Options{Directory: directory, SealCount: testSealCount, Yield: func() {}, OnWriteError: func(err error) { t.Errorf("write error: %v", err) }}
}

// testPart is a published part.
type testPart struct {
	manifest snapshot.Manifest
	chunks   map[entry.Hash][]byte
	// stagedCount and fetchedCount count chunks.
	stagedCount, fetchedCount int
}

func publishPart(set *Set, builder *PartBuilder, position uint64) (*testPart, error) {
	contents, part := <-set.Capture(position), &testPart{manifest: snapshot.Manifest{Checkpoint: position}, chunks: map[entry.Hash][]byte{}}
	var err error
	part.manifest.Chunks, err = builder.ListChunks(contents, func(snapshot.ChunkReference, *snapshot.Chunk) error {
		part.stagedCount++
		return nil
	})
	for _, reference := range part.manifest.Chunks {
		part.chunks[reference.Hash] = testutil.Must(contents.EncodeChunk(reference))
	}
	return part, err
}

func (p *testPart) loadInto(set *Set) error {
	return set.LoadPart(context.Background(), &p.manifest, func(reference snapshot.ChunkReference) (*snapshot.Chunk, error) {
		p.fetchedCount++
		return snapshot.DecodeChunk(p.chunks[reference.Hash])
	})
}

func requireMembers(t *testing.T, set *Set, keyHashes []entry.KeyHash) {
	t.Helper()
	for _, keyHash := range keyHashes {
		if !set.MayContain(keyHash) {
			t.Fatalf("MayContain(%x) = false for an added hash", keyHash)
		}
	}
}

func TestRunHasExactlyItsPrefixes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for name, getPrefix := range map[string]func() prefix{
		"uniform":      func() prefix { return random.Uint64N(endOfRun) },
		"first bucket": func() prefix { return random.Uint64N(1 << 20) },
		"last values":  func() prefix { return endOfRun - 1 - random.Uint64N(1<<10) },
		"bucket edges": func() prefix { return (random.Uint64N(256)<<40 - random.Uint64N(2)) % endOfRun },
	} {
		for _, count := range []int{1, 127, 128, 3000, 140_000} {
			prefixes := make([]prefix, count)
			for index := range prefixes {
				prefixes[index] = getPrefix()
			}
			slices.Sort(prefixes)
			prefixes = slices.Compact(prefixes)
			var buffer bytes.Buffer
			written := &run{runHeader: testutil.Must(writeSealedRun(&buffer, prefixes))}
			written.data = slices.Clip(buffer.Bytes())
			var decoded []prefix
			for bucket := range written.getBucketCount() {
				testutil.Must(written.scanBucket(bucket, endOfRun, &decoded))
			}
			if !slices.Equal(decoded, prefixes) {
				t.Fatalf("%s: a run of %d prefixes decodes to %d others", name, len(prefixes), len(decoded))
			}
			for range 20 {
				p := (prefixes[random.IntN(len(prefixes))] + random.Uint64N(3) - 1) % endOfRun
				if _, expected := slices.BinarySearch(prefixes, p); testutil.Must(written.hasPrefix(p)) != expected {
					t.Fatalf("%s: hasPrefix(%x) is not %t in a run of %d", name, p, expected, len(prefixes))
				}
			}
		}
	}
}

func TestMillionKeysTakeUnderFourBytesEachAndLoadFromTheirPart(t *testing.T) {
	options, keyHashes := newTestOptions(t, ""), newKeyHashes(rand.New(rand.NewPCG(2, 0)), 1<<20)
	options.SealCount = 1 << 18
	set, loaded := Open(options, GenesisMark, 0), Open(options, newTestMark(9), 9)
	defer set.Close()
	defer loaded.Close()
	for index := range uint64(4) {
		set.AddBatch(newTestMark(index), index+1, keyHashes[index<<18:][:1<<18])
	}
	testutil.RequireNoError(t, testutil.Must(publishPart(set, &PartBuilder{}, 9)).loadInto(loaded))
	if status := loaded.GetStatus(); status.KeyCount != 1<<20 || status.RunBytes > 4<<20 {
		t.Errorf("status is %+v, expected %d keys of at most 4 bytes", status, 1<<20)
	}
	requireMembers(t, loaded, keyHashes[:2000])
}

// newStoredSet returns the directory of a closed Set with one run and a batch after it, and its last Mark.
func newStoredSet(t *testing.T, keyHashes []entry.KeyHash) (directory string, mark Mark) {
	directory = t.TempDir()
	set := Open(newTestOptions(t, directory), GenesisMark, 0)
	set.AddBatch(newTestMark(1), 1, keyHashes[2:])
	<-set.Capture(1)
	set.Close()
	set = Open(newTestOptions(t, directory), newTestMark(1), 1)
	set.AddBatch(newTestMark(2), 2, keyHashes[:2])
	set.Close()
	return directory, newTestMark(2)
}

func TestDamagedFilesCauseNoFalseNegative(t *testing.T) {
	keyHashes := newKeyHashes(rand.New(rand.NewPCG(3, 0)), 140)
	directory, mark := newStoredSet(t, keyHashes)
	files := testutil.Must(os.ReadDir(directory))
	if len(files) != 2 {
		t.Fatalf("the directory has %v, expected a run and the journal", files)
	}
	for _, file := range files {
		path := filepath.Join(directory, file.Name())
		original := testutil.Must(os.ReadFile(path))
		for offset := 0; offset < len(original); offset += 1 + offset/64 {
			flipped := bytes.Clone(original)
			flipped[offset] ^= 1 << (offset % 8)
			for _, damaged := range [][]byte{flipped, original[:offset], append(bytes.Clone(original[:offset]), make([]byte, len(original)-offset)...)} {
				testutil.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
				set := Open(newTestOptions(t, directory), mark, 2)
				if requireMembers(t, set, keyHashes); set.GetStatus().IsComplete && !bytes.Equal(damaged, original) {
					t.Fatalf("the damage of %s at offset %d is not detected", file.Name(), offset)
				}
				set.Close()
			}
		}
		testutil.RequireNoError(t, os.WriteFile(path, original, 0o600))
	}
}

func TestRunThatIsTruncatedWhileMappedIsRestoredFromAnEarlierPart(t *testing.T) {
	keyHashes, absent := newKeyHashes(rand.New(rand.NewPCG(4, 0)), 5000), newKeyHash(1)
	directory, mark := newStoredSet(t, keyHashes[1:])
	set := Open(newTestOptions(t, directory), mark, 2)
	defer set.Close()
	builder := &PartBuilder{}
	part := testutil.Must(publishPart(set, builder, 3))
	set.AddBatch(newTestMark(4), 4, keyHashes[:1])
	later := testutil.Must(publishPart(set, builder, 5))
	if part.stagedCount != 1 || later.stagedCount != 0 {
		t.Errorf("two parts with one run staged %d and %d chunks, expected 1 and 0", part.stagedCount, later.stagedCount)
	}
	changed := set.GetStatus().Changed
	testutil.RequireNoError(t, os.Truncate(set.store.getPath(set.current.Load().base.runs[0].runHeader), 0))
	requireMembers(t, set, append(keyHashes, absent))
	<-changed
	testutil.RequireNoError(t, part.loadInto(set))
	requireMembers(t, set, keyHashes)
	if restored := testutil.Must(publishPart(set, &PartBuilder{}, 5)); set.MayContain(absent) || !slices.Equal(restored.manifest.Chunks, later.manifest.Chunks) {
		t.Errorf("the restored set has status %+v and another part", set.GetStatus())
	}
}

func TestSetContinuesInMemoryIfItsDirectoryIsUnwritable(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	options, keyHashes, writeErrors := newTestOptions(t, path), newKeyHashes(rand.New(rand.NewPCG(5, 0)), 100), make(chan error, 100)
	options.OnWriteError = func(err error) { writeErrors <- err }
	set := Open(options, GenesisMark, 0)
	defer set.Close()
	for index := range uint64(10) {
		set.AddBatch(newTestMark(index), index+1, keyHashes[10*index:][:10])
	}
	<-set.Capture(10)
	if requireMembers(t, set, keyHashes); set.MayContain(newKeyHash(1)) || len(writeErrors) == 0 || IsStored(path, newTestMark(9)) {
		t.Errorf("status is %+v after %d write errors, expected a complete set that is not stored", set.GetStatus(), len(writeErrors))
	}
}

func TestIncompleteSetBoundsItsQueue(t *testing.T) {
	set, keyHashes := Open(newTestOptions(t, ""), newTestMark(1), 1), make([]entry.KeyHash, maxWaitingCount/2)
	defer set.Close()
	capture := set.Capture(2)
	for position := range uint64(2) {
		set.AddBatch(newTestMark(position+3), position+3, keyHashes)
	}
	if contents, status := <-capture, set.GetStatus(); contents != nil || status.MinCheckpoint != 3 {
		t.Errorf("the capture is %v and the status %+v, expected nil and MinCheckpoint 3", contents, status)
	}
}

func TestMalformedPartIsRefused(t *testing.T) {
	set, loaded := Open(newTestOptions(t, ""), GenesisMark, 0), Open(newTestOptions(t, t.TempDir()), newTestMark(1), 1)
	defer set.Close()
	defer loaded.Close()
	set.AddBatch(newTestMark(1), 1, newKeyHashes(rand.New(rand.NewPCG(6, 0)), 20))
	part := testutil.Must(publishPart(set, &PartBuilder{}, 2))
	descriptor, piece := part.manifest.Chunks[0], part.manifest.Chunks[1]
	for index, chunks := range [][]snapshot.ChunkReference{nil, {descriptor}, {piece, descriptor}, {descriptor, descriptor}} {
		part.manifest.Chunks = chunks
		if err := part.loadInto(loaded); !errors.Is(err, snapshot.ErrMalformed) || loaded.GetStatus().IsComplete {
			t.Errorf("case %d: LoadPart returned %v, expected ErrMalformed and an incomplete set", index, err)
		}
	}
}

// setModel restarts one Set at random earlier positions of a chain, whose end a recovery sometimes replaces.
type setModel struct {
	t         *testing.T
	random    *rand.Rand
	directory string
	set       *Set
	// chain has the batch at each position from 1 on, and marks its Mark. marks[0] is GenesisMark.
	chain     [][]entry.KeyHash
	marks     []Mark
	markCount uint64
}

func (m *setModel) appendBatch() {
	keyHashes := newKeyHashes(m.random, 1+m.random.IntN(testSealCount))
	if len(m.chain) != 0 {
		keyHashes = append(keyHashes, m.chain[m.random.IntN(len(m.chain))][0])
	}
	m.markCount++
	m.chain, m.marks = append(m.chain, keyHashes), append(m.marks, newTestMark(m.markCount))
	m.set.AddBatch(m.marks[len(m.chain)], uint64(len(m.chain)), keyHashes)
}

func (m *setModel) applyBatches(set *Set, after, through int) {
	for position := after + 1; position <= through; position++ {
		set.AddBatch(m.marks[position], uint64(position), m.chain[position-1])
	}
}

// replayPart returns the part of a Set on the heap that has had the batches up to position.
func (m *setModel) replayPart(position int) *testPart {
	replayed := Open(newTestOptions(m.t, ""), GenesisMark, 0)
	defer replayed.Close()
	m.applyBatches(replayed, 0, position)
	return testutil.Must(publishPart(replayed, &PartBuilder{}, uint64(position)))
}

// restartSet reports whether the Set was complete without a part.
func (m *setModel) restartSet() (wasStored bool) {
	m.set.Close()
	position := max(0, len(m.chain)-[]int{0, 0, 1, 5}[m.random.IntN(4)])
	if m.random.IntN(3) == 0 {
		m.chain, m.marks = m.chain[:position], m.marks[:position+1]
	}
	if files, _ := os.ReadDir(m.directory); len(files) != 0 && m.random.IntN(4) == 0 {
		testutil.RequireNoError(m.t, os.Remove(filepath.Join(m.directory, files[m.random.IntN(len(files))].Name())))
	}
	m.set = Open(newTestOptions(m.t, m.directory), m.marks[position], uint64(position))
	m.applyBatches(m.set, position, len(m.chain))
	requireMembers(m.t, m.set, slices.Concat(m.chain...))
	if wasStored = m.set.GetStatus().IsComplete; !wasStored {
		testutil.RequireNoError(m.t, m.replayPart(position+m.random.IntN(len(m.chain)-position+1)).loadInto(m.set))
	}
	return wasStored
}

func TestRestartedSetEqualsAReplay(t *testing.T) {
	for seed := range uint64(4) {
		m := &setModel{t: t, random: rand.New(rand.NewPCG(seed, 7)), directory: filepath.Join(t.TempDir(), "set"), marks: []Mark{GenesisMark}}
		m.set = Open(newTestOptions(t, m.directory), GenesisMark, 0)
		startCounts := map[bool]int{}
		for range 25 {
			for range m.random.IntN(8) {
				m.appendBatch()
			}
			startCounts[m.restartSet()]++
			part := testutil.Must(publishPart(m.set, &PartBuilder{}, uint64(len(m.chain))))
			if !slices.Equal(part.manifest.Chunks, m.replayPart(len(m.chain)).manifest.Chunks) {
				t.Fatalf("seed %d: the part at position %d differs from a replay's", seed, len(m.chain))
			}
			if requireMembers(t, m.set, slices.Concat(m.chain...)); slices.ContainsFunc(newKeyHashes(m.random, 20), m.set.MayContain) {
				t.Fatalf("seed %d: MayContain is true for a new hash, with status %+v", seed, m.set.GetStatus())
			}
		}
		runs := m.set.current.Load().base.runs
		if m.set.Close(); startCounts[true] == 0 || startCounts[false] == 0 || runs[0].level < 2 {
			t.Errorf("seed %d: starts by completeness are %v and the first run has level %d; expected both kinds, and level 2", seed, startCounts, runs[0].level)
		}
	}
}

func TestPartFetchesOnlyTheRunsThatTheDirectoryLacks(t *testing.T) {
	keyHashes := newKeyHashes(rand.New(rand.NewPCG(8, 0)), 40)
	directory, _ := newStoredSet(t, keyHashes[:20])
	source := Open(newTestOptions(t, ""), GenesisMark, 0)
	defer source.Close()
	source.AddBatch(newTestMark(1), 1, keyHashes[2:20])
	source.AddBatch(newTestMark(3), 3, keyHashes[20:])
	part := testutil.Must(publishPart(source, &PartBuilder{}, 4))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "stale"), nil, 0o600))
	set := Open(newTestOptions(t, directory), newTestMark(4), 4)
	defer set.Close()
	testutil.RequireNoError(t, part.loadInto(set))
	if files := testutil.Must(os.ReadDir(directory)); part.fetchedCount != 2 || len(files) != 3 || set.MayContain(keyHashes[0]) {
		t.Errorf("fetched %d chunks and left %v; expected the descriptor and one run, two runs and the journal, and no earlier batch", part.fetchedCount, files)
	}
}

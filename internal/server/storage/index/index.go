package index

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
)

const (
	// An index of an earlier version is rebuilt: the runs of version 1 may lack postings.
	manifestVersion = 2
	// storedManifestVersion is that of an index with stored runs, which a reader of version 2 would misread.
	storedManifestVersion = 3
	// flushPostingCount is the number of postings in memory that starts a flush.
	flushPostingCount = 1 << 18
)

// Index is the lookup data of one contiguous range of a shard's records. It is
// safe for concurrent use. Its locks are taken after the database's, in the order in which they are declared.
type Index struct {
	database *Database
	id       uint64
	base     uint64 // the position before the first record
	lifetime context.Context
	store    derived.Store

	damagedRuns  sync.Map // the set of stored runs with a missing or wrong part
	isOffloading atomic.Bool
	closed       atomic.Bool
	background   sync.WaitGroup // flushes and merges

	flushMutex    sync.Mutex // serializes flushes
	manifestMutex sync.Mutex // orders manifest writes as their changes to runs are ordered

	mutex          sync.Mutex
	position       uint64                    // the last position added
	storedRuns     []run                     // as runs, from position 1; the first of runs may overlap them
	runs           []run                     // adjacent, ascending; replaced, never modified
	postings       [tableCount]postingChunks // those after the last run
	postingCount   int
	nodes          map[Node][32]byte
	treeSize       uint64 // the number of leaves whose nodes were added
	storedTreeSize uint64
	flushing       bool
	mergingTiers   map[uint8]bool

	filters           runFilters
	isBuildingFilters bool
}

type manifestHeader struct {
	Version  uint8
	TreeSize uint64
}

// OpenIndex opens or creates the index id of the records after base, and
// discards what it holds above position. The caller adds what GetPosition shows
// to be missing.
func (d *Database) OpenIndex(id, base, position uint64) (*Index, error) {
	x := &Index{database: d, id: id, base: base, mergingTiers: map[uint8]bool{}}
	load := func() error {
		x.clear()
		if err := x.loadManifest(position); err != nil {
			return err
		}
		d.indexes.Store(x, nil)
		return nil
	}
	err := d.use(load)
	if errors.Is(err, ErrIncomplete) {
		err = d.use(load)
	}
	return x, err
}

func (x *Index) clear() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.position, x.treeSize, x.storedTreeSize = x.base, x.base, x.base
	x.storedRuns, x.runs, x.postings, x.postingCount, x.nodes = nil, nil, [tableCount]postingChunks{}, 0, nil
}

func (x *Index) loadManifest(position uint64) error {
	value, closer, err := x.database.pebble.Get(makeKey(x.id, keyManifest))
	if errors.Is(err, pebble.ErrNotFound) {
		return x.database.deleteKeys(x.id)
	}
	if err != nil {
		return err
	}
	defer closer.Close()
	var header manifestHeader
	length, err := binary.Decode(value, binary.BigEndian, &header)
	runs := make([]run, (len(value)-length)/binary.Size(run{}))
	if err == nil {
		_, err = binary.Decode(value[length:], binary.BigEndian, runs)
	}
	if err == nil && (header.Version < manifestVersion || slices.ContainsFunc(runs, func(r run) bool { return r.isStored() && r.Last > position })) {
		return x.database.deleteKeys(x.id)
	}
	if err != nil || header.Version > storedManifestVersion {
		return fmt.Errorf("%w: the manifest of index %x is not of version %d", errCorrupt, x.id, manifestVersion)
	}
	batch := x.database.pebble.NewBatch()
	defer batch.Close() //nolint:errcheck // Only releases memory.
	isAhead := header.TreeSize > position
	for _, stored := range runs {
		isAhead = isAhead || stored.Last > position
		if stored.isStored() {
			x.storedRuns, x.position = append(x.storedRuns, stored), stored.Last
		} else if stored.First <= position {
			stored.Last = min(stored.Last, position)
			x.runs, x.position = append(x.runs, stored), stored.Last
		}
	}
	x.treeSize = min(header.TreeSize, position)
	x.storedTreeSize = x.treeSize
	if err := x.deleteOrphanPages(batch); err != nil || !isAhead && batch.Empty() {
		return err
	}
	return x.commitManifest(batch, pebble.Sync, func() {})
}

// commitManifest calls update with x.mutex held and commits batch with the
// resulting manifest. Readers see the update first, so the pages of a run that it
// adds must be committed already, and those of a run that it removes belong in batch.
func (x *Index) commitManifest(batch *pebble.Batch, options *pebble.WriteOptions, update func()) error {
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	var manifest bytes.Buffer
	x.mutex.Lock()
	update()
	header := manifestHeader{manifestVersion, x.storedTreeSize}
	if len(x.storedRuns) > 0 {
		header.Version = storedManifestVersion
	}
	err := errors.Join(
		binary.Write(&manifest, binary.BigEndian, header),
		binary.Write(&manifest, binary.BigEndian, slices.Concat(x.storedRuns, x.runs)),
	)
	x.mutex.Unlock()
	if err := errors.Join(err, batch.Set(makeKey(x.id, keyManifest), manifest.Bytes(), nil)); err != nil {
		return err
	}
	return x.database.commit(batch, options)
}

// GetPosition returns the last position whose postings the index holds. It
// decreases when the database is reset after damage.
func (x *Index) GetPosition() uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.position
}

// Add copies the postings of the positions first to last into memory. It does
// nothing unless first follows GetPosition, and never waits for the disk.
func (x *Index) Add(first, last uint64, postings *Postings) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if first != x.position+1 {
		return
	}
	x.position = last
	for table := range postings {
		x.postings[table].add(postings[table])
	}
	x.postingCount += postings.Count()
	if x.postingCount >= flushPostingCount && !x.flushing && !x.closed.Load() && !x.database.isReadOnly.Load() {
		x.flushing = true
		x.background.Go(func() {
			// A failure is kept by the database and returned by the next Sync.
			_ = x.database.use(func() error { return x.flush(pebble.NoSync) })
			x.mutex.Lock()
			defer x.mutex.Unlock()
			x.flushing = false
		})
	}
}

// Sync makes everything added so far durable.
func (x *Index) Sync() error {
	return x.writeDatabase(func() error { return x.flush(pebble.Sync) })
}

func (x *Index) writeDatabase(write func() error) error {
	return x.database.runUntilDiskFull(func() error {
		if err := x.database.reopenForWriting(); err != nil {
			return err
		}
		return x.database.use(write)
	})
}

func (x *Index) newRunWriter(output run) *runWriter {
	return &runWriter{database: x.database, batch: x.database.pebble.NewBatch(), id: x.id, run: output}
}

// deleteOrphanPages deletes every page that is in none of the runs. A flush or a merge that a crash
// interrupted leaves such pages, and a later run with their prefix would be read together with them.
func (x *Index) deleteOrphanPages(batch *pebble.Batch) error {
	iterator, err := x.database.pebble.NewIter(&pebble.IterOptions{LowerBound: makeKey(x.id, keyPage), UpperBound: makeKey(x.id, keyPage+1)})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; {
		found := decodeRunPrefix(iterator.Key())
		if !slices.ContainsFunc(slices.Concat(x.storedRuns, x.runs), func(listed run) bool { return listed.Tier == found.Tier && listed.First == found.First }) {
			err = deleteRuns(batch, x.id, found, found)
		}
		isValid = iterator.SeekGE(append(found.makePrefix(x.id), byte(tableCount)))
	}
	return errors.Join(err, iterator.Close())
}

// flush stores the postings in memory as one run, and the nodes in memory.
func (x *Index) flush(options *pebble.WriteOptions) error {
	x.flushMutex.Lock()
	defer x.flushMutex.Unlock()
	x.mutex.Lock()
	chunks, nodes, treeSize := x.postings, maps.Clone(x.nodes), x.treeSize
	for table := range chunks {
		chunks[table] = slices.Clone(chunks[table])
	}
	output := run{First: max(x.base, getLastPosition(x.storedRuns), getLastPosition(x.runs)) + 1, Last: x.position}
	x.mutex.Unlock()

	writer := x.newRunWriter(output)
	defer writer.batch.Close() //nolint:errcheck // Only releases memory.
	var flushedCounts [tableCount]int
	for table := range tableCount {
		postings := chunks[table].concatenate()
		flushedCounts[table] = len(postings)
		if err := errors.Join(writer.writePostings(table, sortPostings(postings)), writer.finishTable(table)); err != nil {
			return err
		}
	}
	for node, hash := range nodes {
		if err := writer.batch.Set(node.makeKey(x.id), hash[:], nil); err != nil {
			return err
		}
	}
	if err := writer.commitPages(); err != nil {
		return err
	}
	return x.commitManifest(writer.batch, options, func() {
		if output.First <= output.Last {
			x.runs = append(slices.Clip(x.runs), writer.run)
		}
		for table, count := range flushedCounts {
			x.postings[table].removeFirst(count)
			x.postingCount -= count
		}
		for node := range nodes {
			delete(x.nodes, node)
		}
		x.storedTreeSize = treeSize
		x.startMerges()
	})
}

// Close stops background work. Postings added after the last Sync may be lost.
func (x *Index) Close() error {
	x.mutex.Lock()
	x.closed.Store(true)
	x.mutex.Unlock()
	x.database.indexes.Delete(x)
	return x.database.runUntilDiskFull(func() error {
		x.background.Wait()
		x.updateFilters(func(filters runFilters) { clear(filters) })
		return nil
	})
}

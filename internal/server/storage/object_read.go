package storage

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

const (
	// maxFetchedBytes bounds the records of a reader's request to the object store, and maxScannedBytes
	// those of a request for part of a whole object.
	maxFetchedBytes = 2 << 20
	maxScannedBytes = 12 << 20
	// GetRecords reads groups until they have maxPrefetchBytes, maxConcurrentFetchCount at a time. They stay cached for their proofs.
	maxPrefetchBytes        = 4 << 20
	maxConcurrentFetchCount = 64
	// Readers fetch at most fetchBudgetBytes at a time, and wait up to fetchBudgetTimeout for their turn.
	fetchBudgetBytes   = 16 << 20
	fetchBudgetTimeout = 10 * time.Second

	directorySuffix = ".directory"
	// directoryFileCount bounds the directories that a log keeps in files.
	directoryFileCount = 32
)

// ErrObjectStore means that the object store did not return what it should hold. Nothing local is damaged.
var ErrObjectStore = derived.ErrStore

// objectError is a failure of a segment's object. It wraps ErrObjectStore.
type objectError struct {
	error
	name sealed.Name
}

func (e objectError) Unwrap() error { return e.error }

func newObjectError(name sealed.Name, cause error) error {
	return objectError{fmt.Errorf("%w: object %s: %w", ErrObjectStore, name, cause), name}
}

// isObjectDamage reports whether the store answered, with a missing or wrong object.
func isObjectDamage(err error) bool {
	return errors.Is(err, ErrObjectStore) && (errors.Is(err, sealed.ErrInvalid) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF))
}

func (f *logFiles) isEvicted(position uint64) bool {
	return position > f.base && position <= f.evictedPosition.Load()
}

// isArchivable reports whether the log starts at position 1, or at a segment whose predecessors are all in the object store.
func (f *logFiles) isArchivable() bool { return f.evictedPosition.Load() >= f.base }

// getObjectPrefix returns the start of the names of the shard's objects.
func (f *logFiles) getObjectPrefix() string {
	return formatObjectPrefix(path.Dir(f.directory), f.codec.shardID)
}

func (l *recordLog) fetchRange(ctx context.Context, name sealed.Name, offset, length int64) ([]byte, error) {
	if l.store.options.Objects == nil {
		return nil, errors.New("object_store is not configured")
	}
	data, err := l.store.options.Objects.ReadRange(ctx, l.getObjectPrefix()+name.String(), offset, length)
	if err != nil {
		l.recordFailedRead(objectRead{name, offset, length}, err)
	}
	return data, err
}

// fetchDirectory checks object.DirectoryHash, or sets it if it is zero.
func (l *recordLog) fetchDirectory(ctx context.Context, object *Object) (*sealed.Directory, error) {
	directory, _, err := l.fetchDirectoryWithBytes(ctx, object)
	return directory, err
}

func (l *recordLog) fetchDirectoryWithBytes(ctx context.Context, object *Object) (_ *sealed.Directory, data []byte, _ error) {
	listed := *object
	directory, err := objectstore.ReadAnyCopy(ctx, l.store.options.Objects, isObjectDamage, func(ctx context.Context) (directory *sealed.Directory, err error) {
		*object = listed
		if data, err = l.fetchDirectoryBytes(ctx, object); err == nil {
			directory, err = l.decodeDirectory(data, object)
		}
		if err != nil {
			return nil, newObjectError(object.Name, err)
		}
		return directory, nil
	})
	return directory, data, err
}

func (l *recordLog) fetchDirectoryBytes(ctx context.Context, object *Object) ([]byte, error) {
	if object.DirectoryBytes == 0 && object.Size > sealed.TrailerBytes {
		trailer, err := l.fetchRange(ctx, object.Name, object.Size-sealed.TrailerBytes, sealed.TrailerBytes)
		if err == nil {
			object.DirectoryBytes, err = sealed.DecodeTrailer(trailer)
		}
		if err != nil {
			return nil, err
		}
	}
	offset, err := sealed.LocateDirectory(object.Size, object.DirectoryBytes)
	if err != nil {
		return nil, err
	}
	return l.fetchRange(ctx, object.Name, offset, object.DirectoryBytes)
}

func (l *recordLog) decodeDirectory(data []byte, object *Object) (*sealed.Directory, error) {
	if hash := sha256.Sum256(data); object.DirectoryHash == (entry.Hash{}) {
		object.DirectoryHash = hash
	} else if object.DirectoryHash != hash {
		return nil, fmt.Errorf("%w: its directory has changed", sealed.ErrInvalid)
	}
	return sealed.DecodeDirectory(data, object.Name, l.getSegment(object.First).last)
}

// fetchBlocks returns the verified records of consecutive blocks, with one request.
func (l *recordLog) fetchBlocks(ctx context.Context, name sealed.Name, blocks []sealed.Block) ([][]sealed.Record, error) {
	return objectstore.ReadAnyCopy(ctx, l.store.options.Objects, isObjectDamage, func(ctx context.Context) ([][]sealed.Record, error) {
		return l.fetchBlocksOnce(ctx, name, blocks)
	})
}

func (l *recordLog) fetchBlocksOnce(ctx context.Context, name sealed.Name, blocks []sealed.Block) ([][]sealed.Record, error) {
	start := blocks[0].Offset
	data, err := l.fetchRange(ctx, name, start, blocks[len(blocks)-1].GetEnd()-start)
	if err != nil {
		return nil, newObjectError(name, err)
	}
	records := make([][]sealed.Record, len(blocks))
	var tasks errgroup.Group
	for i, block := range blocks {
		tasks.Go(func() (err error) {
			hasher := chainHasher{shardID: l.codec.shardID}
			records[i], err = block.Decode(data[block.Offset-start:block.GetEnd()-start], func(previous entry.Hash, record *entry.Record) entry.Hash {
				chainHash, _ := hasher.hashRecord(previous, record)
				return chainHash
			})
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, newObjectError(name, err)
	}
	return records, nil
}

// limitBlocks returns the first of blocks, and those after it that fit in maxBytes of content.
func limitBlocks(blocks []sealed.Block, maxBytes int) []sealed.Block {
	for i := range blocks {
		if maxBytes -= int(blocks[i].ContentBytes); maxBytes < 0 && i > 0 {
			return blocks[:i]
		}
	}
	return blocks
}

// fetchBlocksForReader is fetchBlocks within the node's limit on what readers can make it hold.
func (l *recordLog) fetchBlocksForReader(name sealed.Name, blocks []sealed.Block) ([][]sealed.Record, error) {
	ctx, cancel := context.WithTimeout(l.lifetime, fetchBudgetTimeout)
	defer cancel()
	var byteCount int64
	for i := range blocks {
		byteCount += int64(blocks[i].ContentBytes)
	}
	// The minimum bounds the number of requests too.
	budget, byteCount := l.store.objectCache.fetchBudget, max(byteCount, fetchBudgetBytes/objectstore.MaxConcurrentRequestCount)
	if err := budget.Acquire(ctx, byteCount); err != nil {
		return nil, newObjectError(name, fmt.Errorf("wait for earlier reads: %w", err))
	}
	defer budget.Release(byteCount)
	return l.fetchBlocks(l.lifetime, name, blocks)
}

// getDirectoryName returns the file that may cache the directory of the segment from position first.
func (f *logFiles) getDirectoryName(first uint64) string {
	return fmt.Sprintf("%s/cache-%02d%s", f.directory, first>>f.segmentHeight%directoryFileCount, directorySuffix)
}

// findLocalDirectory returns an object's directory from memory or from its file, or nil.
func (l *recordLog) findLocalDirectory(object Object) *sealed.Directory {
	directory, isCached := l.store.objectCache.directories.Get(object)
	if isCached || object.DirectoryHash == (entry.Hash{}) {
		return directory
	}
	if _, err := sealed.LocateDirectory(object.Size, object.DirectoryBytes); err != nil {
		return nil
	}
	data := make([]byte, object.DirectoryBytes)
	if readOrZero(l.files, l.getDirectoryName(object.First), data, 0) == nil {
		if directory, _ = l.decodeDirectory(data, &object); directory != nil {
			l.store.objectCache.directories.Add(object, directory)
		}
	}
	return directory
}

// getDirectory keeps a directory in a file, so that reading a record takes one request. The file is
// only a cache: it is not synced, and object's hash checks it.
func (l *recordLog) getDirectory(object Object) (*sealed.Directory, error) {
	directory := l.findLocalDirectory(object)
	if directory != nil {
		return directory, nil
	}
	directory, data, err := l.fetchDirectoryWithBytes(l.lifetime, &object)
	if err != nil {
		return nil, err
	}
	l.store.objectCache.directories.Add(object, directory)
	l.objects.writeMutex.Lock()
	defer l.objects.writeMutex.Unlock()
	if l.lifetime.Err() == nil {
		if file, err := createFile(l.files, l.getDirectoryName(object.First)); err == nil {
			_, _ = file.WriteAt(data, 0)
			_ = file.Close()
		}
	}
	return directory, nil
}

// readObject returns at least one record from position from on, and caches some that follow, up to position to.
func (l *recordLog) readObject(object Object, from, to uint64) ([]sealed.Record, error) {
	directory, err := l.getDirectory(object)
	if err != nil {
		return nil, err
	}
	cache, blocks := l.store.objectCache.blocks, directory.ListBlocksFrom(from)
	records, isCached := cache.getBlock(blockKey{object, blocks[0].First})
	if !isCached {
		blocks = limitBlocks(blocks[:sort.Search(len(blocks), func(i int) bool { return blocks[i].First > to })], maxFetchedBytes)
		fetched, err := l.fetchBlocksForReader(object.Name, blocks)
		if err != nil {
			return nil, err
		}
		for i := range fetched {
			cache.addBlock(blockKey{object, blocks[i].First}, fetched[i])
		}
		records = fetched[0]
	}
	return records[from-blocks[0].First : min(to, blocks[0].Last)+1-blocks[0].First], nil
}

// readEvicted returns at least one evicted record from position from on. With needsErasure, the
// compacted tombstones are applied even if the object predates them. The caller holds l.fileMutex for
// reading, which is released meanwhile, so that a slow store delays nobody else.
func (l *recordLog) readEvicted(from, to uint64, needsErasure bool) ([]sealed.Record, error) {
	source := l.getSegment(from)
	pinned := l.getPinned(from)
	if record, isPinned := pinned.records[from]; isPinned {
		return []sealed.Record{{Record: record, ChainHash: pinned.chainHashes[from]}}, nil
	}
	if records := (offloader{l}).findInIndex(from); records != nil {
		return records, nil
	}
	read := func() (*Reference, []sealed.Record, error) {
		l.fileMutex.RUnlock()
		defer l.fileMutex.RLock()
		stored, err := l.getReference(source)
		if stored == nil {
			l.objects.addPending(source.first)
			return nil, nil, errors.Join(err, fmt.Errorf("%w: the object of position %d is not known", ErrObjectStore, from))
		}
		records, err := l.readObject(stored.Object, from, to)
		if isObjectDamage(err) {
			err = errors.Join(err, l.replaceDamagedObject(stored))
		}
		if err != nil || !needsErasure || l.objects.isCurrent(stored) {
			return stored, records, err
		}
		if records = slices.Clone(records); stored.IsVerified {
			return stored, records, l.applyTombstones(records, l.getCompactedPosition())
		}
		check, err := l.checkObjectStubs(stored.Name, records, l.getPosition())
		l.eraseRecords(records, check.tombstones)
		return stored, records, err
	}
	for {
		// A compaction replaces the reference before it takes its tombstones out of the backlog.
		removedPosition := l.erasures.removedPosition.Load()
		stored, records, err := read()
		if latest, _ := l.objects.findLoaded(source.first); stored != nil && latest != stored && (err == nil || latest.Object != stored.Object) {
			l.store.objectCache.removeObject(stored.Object)
			continue
		}
		// read left the backlog to the caller, who would no longer find the removed tombstones there.
		if err != nil || !needsErasure || l.erasures.removedPosition.Load() == removedPosition {
			return records, err
		}
	}
}

// replaceDamagedObject leaves an object to the Archiver. If it has a successor, the reference names that at once,
// unverified: verification needs the index, which may need this segment, and a backfill's prefix has no Archiver.
func (l *recordLog) replaceDamagedObject(damaged *Reference) error {
	if err := l.invalidateObject(l.getSegment(damaged.First)); err != nil {
		return err
	}
	listing, err := l.listObjects(l.lifetime, damaged.GetSegmentPrefix())
	for _, object := range listing.objects {
		if object.First == damaged.First && object.LastChainHash == damaged.LastChainHash && object.Compare(damaged.Name) > 0 {
			if _, err = l.fetchDirectory(l.lifetime, &object); err == nil {
				_, err = l.setReference(Reference{Object: object})
				return err
			}
		}
	}
	return err
}

// readEvictedBatch is readStored for an evicted position.
func (l *recordLog) readEvictedBatch(batch *readBatch, from, to uint64) error {
	if batch.files != nil {
		batch.files.close()
		clear(batch.files.files)
	}
	records, err := l.readEvicted(from, to, !batch.ignoresBodies)
	if _, isStub := errors.AsType[*uncoveredStubError](err); isStub && batch.allowsUncoveredStubs {
		err = nil
	}
	batch.records, batch.slots = batch.records[:0], batch.slots[:0]
	for _, record := range records {
		// Callers measure a batch by its slots.
		batch.slots = slices.Grow(batch.slots, len(record.Data))[:len(batch.slots)+len(record.Data)]
		batch.records = append(batch.records, storedRecord{
			Record: record.Record, row: row{chainHash: record.ChainHash}, frameBytes: timestampBytes + len(record.Data), isRejected: record.IsRejected,
		})
	}
	return err
}

// appendEvictedHashes appends at least one chain hash from position from on. It locks like readEvicted.
func (l *recordLog) appendEvictedHashes(hashes []entry.Hash, from, to uint64) ([]entry.Hash, error) {
	count := len(hashes)
	for pinned, next := l.getPinned(from).chainHashes, from; next <= to && pinned[next] != (entry.Hash{}); next++ {
		hashes = append(hashes, pinned[next])
	}
	if len(hashes) > count {
		return hashes, nil
	}
	if from%TileWidth == 0 {
		if chainHash, isPinned := l.getPinned(from + 1).chainHashes[from]; isPinned {
			return append(hashes, chainHash), nil
		}
	}
	// A proof of the first local record must not depend on the store.
	if source := l.getSegment(from); from == source.last {
		if stored, _ := l.getReference(source); stored != nil {
			return append(hashes, stored.LastChainHash), nil
		}
	}
	// Nor should a proof of a group's first record read the group before it.
	if from == to && from%sealed.GroupWidth == 0 {
		if directory := l.findVerifiedDirectory(from); directory != nil {
			return append(hashes, directory.ListBlocksFrom(from)[0].LastChainHash), nil
		}
	}
	records, err := l.readEvicted(from, to, false)
	for i := range records {
		hashes = append(hashes, records[i].ChainHash)
	}
	return hashes, err
}

// prefetchRecords caches the evicted records of a prefix of positions, and returns that prefix.
func (l *recordLog) prefetchRecords(positions []uint64) ([]uint64, error) {
	if l.evictedPosition.Load() == 0 {
		return positions, nil
	}
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentFetchCount)
	var byteCount atomic.Int64
	for i, position := range positions {
		if !l.isEvicted(position) || i > 0 && (position-1)/sealed.GroupWidth == (positions[i-1]-1)/sealed.GroupWidth {
			continue
		}
		if byteCount.Load() >= maxPrefetchBytes {
			return positions[:i], tasks.Wait()
		}
		tasks.Go(func() error {
			groupBytes, err := l.prefetchGroup(position)
			if byteCount.Add(int64(groupBytes)); err != nil {
				byteCount.Store(maxPrefetchBytes) // No further read starts.
			}
			return err
		})
	}
	return positions, tasks.Wait()
}

// prefetchGroup caches the record at position, and then the first blocks of its group, whose chain hashes its proof needs.
func (l *recordLog) prefetchGroup(position uint64) (byteCount int, _ error) {
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	if _, isPinned := l.getPinned(position).records[position]; isPinned {
		return 0, nil
	}
	if _, err := l.readEvicted(position, position, false); err != nil {
		return 0, err
	}
	next := (position-1)/sealed.GroupWidth*sealed.GroupWidth + 1
	for last := next + sealed.GroupWidth - 1; next <= last && byteCount < maxFetchedBytes && l.isEvicted(next); {
		records, err := l.readEvicted(next, last, false)
		if err != nil {
			break // Only a proof needs these records, and it reports the error.
		}
		next, byteCount = next+uint64(len(records)), byteCount+measureRecords(records)
	}
	return byteCount, nil
}

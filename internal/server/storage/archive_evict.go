package storage

import (
	"context"
	"errors"
	"path"
	"slices"
	"strconv"
	"strings"
)

// segmentSuffixes are those of the files that eviction removes.
var segmentSuffixes = []string{recordsSuffix, tableSuffix, signersSuffix}

// measureSegments counts the newly sealed local segments, up to position end, against the node's limit.
func (a *Archiver) measureSegments(end uint64) error {
	l := a.log
	for first := max(a.sealedPosition, l.evictedPosition.Load()) + 1; first <= end; first += 1 << l.segmentHeight {
		var byteCount int64
		for _, suffix := range segmentSuffixes {
			file, err := l.files.OpenForRead(l.getSegment(first).name + suffix)
			if err == nil {
				size, sizeErr := file.GetSize()
				byteCount, err = byteCount+size, errors.Join(sizeErr, file.Close())
			}
			if err != nil && !isDataLoss(err) {
				return err
			}
		}
		l.objects.localBytes.Add(byteCount - a.segmentBytes[first])
		a.segmentBytes[first] = byteCount
	}
	return nil
}

// GetLocalHistoryBytes returns the size of the shard's sealed local segments, as its Archiver has measured it.
func (s *ShardStore) GetLocalHistoryBytes() int64 {
	log, _ := s.getLogs()
	return log.objects.localBytes.Load()
}

// selectEvictable returns the oldest local segments while the node is above Options.LocalHistoryBytes,
// and this shard above its share. A log that awaits a backfill keeps none, since the join would copy them.
func (a *Archiver) selectEvictable() (firstPositions []uint64) {
	l, store := a.log, a.shard.store
	ownBytes, limit := l.objects.localBytes.Load(), store.options.LocalHistoryBytes
	if ownBytes == 0 {
		return nil
	}
	var totalBytes, shardCount int64
	for _, shard := range store.listOpenShards() {
		if byteCount := shard.GetLocalHistoryBytes(); byteCount > 0 {
			totalBytes, shardCount = totalBytes+byteCount, shardCount+1
		}
	}
	for first := l.evictedPosition.Load() + 1; first <= a.sealedPosition && len(firstPositions) < stepSegmentCount; first += 1 << l.segmentHeight {
		if l.base == 0 && (totalBytes <= limit || ownBytes*shardCount <= limit) {
			break
		}
		firstPositions = append(firstPositions, first)
		totalBytes, ownBytes = totalBytes-a.segmentBytes[first], ownBytes-a.segmentBytes[first]
	}
	return firstPositions
}

func (s *Store) listOpenShards() (shards []*ShardStore) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, shard := range s.shards {
		if shard != nil {
			shards = append(shards, shard)
		}
	}
	return shards
}

// prepareEviction returns the segments that may be evicted once their objects are checked again.
func (a *Archiver) prepareEviction(ctx context.Context) ([]uint64, error) {
	l, firstPositions := a.log, a.selectEvictable()
	if len(firstPositions) == 0 {
		return nil, nil
	}
	// A start reads the uncompacted tombstones, and must not depend on the store.
	if last := l.getSegment(slices.Max(firstPositions)).last; l.getCompactedPosition() < last {
		if _, err := a.shard.compactThrough(ctx, last); err != nil {
			return nil, err
		}
	}
	// No read is spent on the segments behind one that has to wait.
	if index := slices.IndexFunc(firstPositions, l.objects.isPending); index >= 0 {
		return firstPositions[:index], nil
	}
	return firstPositions, nil
}

// evictSegment removes the oldest local segment.
func (a *Archiver) evictSegment(source segment) error {
	l := a.log
	// An index that is being rebuilt still has use for the files.
	if err := errors.Join(l.catchUpIndex(), l.prepareTree(source.last), l.pinRecords(source)); err != nil {
		return err
	}
	if err := a.recordEviction(source.last); err != nil {
		return err
	}
	l.objects.localBytes.Add(-a.segmentBytes[source.first])
	delete(a.segmentBytes, source.first)
	return l.evictThrough(source.last, source.name)
}

func (a *Archiver) recordEviction(position uint64) error {
	s := a.shard
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if a.log.lifetime.Err() != nil {
		return ErrClosed
	}
	state := *s.state.Load()
	state.Log.EvictedPosition = position
	return s.writeState(state)
}

// evictThrough sends the readers up to position, which the state file has, to the object store. It
// then removes the files of the named segments.
func (l *recordLog) evictThrough(position uint64, segmentNames ...string) error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	if l.lifetime.Err() != nil {
		return ErrClosed
	}
	l.fileMutex.Lock()
	l.evictedPosition.Store(position)
	l.fileMutex.Unlock()
	// No compaction reaches a file that stays, so a failure stops the node. Its next start tries again.
	for _, name := range segmentNames {
		records, err := l.files.OpenForWrite(name + recordsSuffix)
		if err != nil {
			return l.store.files.setFailure(err)
		}
		for _, suffix := range segmentSuffixes {
			err = errors.Join(err, l.files.RemoveAll(name+suffix))
		}
		if err = errors.Join(err, syncParent(l.files, name)); err == nil {
			records.FreeIfRemoved()
		}
		if err := errors.Join(err, records.Close()); err != nil {
			return l.store.files.setFailure(err)
		}
	}
	return nil
}

// removeEvictedFiles removes the files that remain of evicted segments.
func (l *recordLog) removeEvictedFiles() error {
	fileNames, err := l.files.List(l.directory)
	if err != nil {
		return err
	}
	position := l.evictedPosition.Load()
	var segmentNames []string
	for _, name := range slices.Sorted(slices.Values(fileNames)) {
		first, err := strconv.ParseUint(strings.TrimSuffix(name, path.Ext(name)), 10, 64)
		if err == nil && first <= position && slices.Contains(segmentSuffixes, path.Ext(name)) {
			segmentNames = append(segmentNames, l.getSegment(first).name)
		}
		// Earlier releases cached the directory of every segment.
		if err == nil && path.Ext(name) == directorySuffix {
			if err := l.files.RemoveAll(l.directory + "/" + name); err != nil {
				return err
			}
		}
	}
	return l.evictThrough(position, slices.Compact(segmentNames)...)
}

package storage

import (
	"path"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// maxReadGap is the distance between two positions up to which one read covers both.
const maxReadGap = 8

// findSpanEnd returns the last of the leading positions that one read should cover.
func findSpanEnd(positions []uint64) uint64 {
	end := positions[0]
	for _, position := range positions[1:min(len(positions), maxBatchRecordCount)] {
		if position < end || position > end+maxReadGap {
			break
		}
		end = position
	}
	return end
}

// openFileCache is a FileStore that keeps the last file of each suffix open. The
// log's fileMutex must be held while it is in use, so that no file is replaced.
type openFileCache struct {
	FileStore
	files map[string]cachedFile
}

type cachedFile struct {
	File
	name string
}

// Close does nothing: the cache closes the file.
func (cachedFile) Close() error { return nil }

func (c *openFileCache) OpenForRead(name string) (File, error) {
	previous := c.files[path.Ext(name)]
	if previous.name == name {
		return previous, nil
	}
	file, err := c.FileStore.OpenForRead(name)
	if err != nil {
		return nil, err
	}
	if previous.File != nil {
		_ = previous.File.Close() // It was not written.
	}
	c.files[path.Ext(name)] = cachedFile{file, name}
	return cachedFile{file, name}, nil
}

func (c *openFileCache) close() {
	for _, cached := range c.files {
		_ = cached.File.Close() // It was not written.
	}
}

// getRecords implements ShardStore.GetRecords.
func (l *recordLog) getRecords(positions []uint64, maxBytes int) (records []entry.Record, err error) {
	batch := readBatchPool.Get().(*readBatch)
	defer readBatchPool.Put(batch)
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	batch.files = &openFileCache{l.files, map[string]cachedFile{}}
	defer func() {
		batch.files.close()
		batch.files = nil
	}()
	lastTombstone := l.erasures.getLastPosition()
	for byteCount := 0; len(positions) > 0; {
		from := positions[0]
		if err := l.readStored(batch, from, findSpanEnd(positions), maxBatchBytes); err != nil {
			return nil, err
		}
		for ; len(positions) > 0 && positions[0]-from < uint64(len(batch.records)); positions = positions[1:] {
			stored := &batch.records[positions[0]-from]
			if !stored.isIntact() {
				return nil, l.newDamageError(stored)
			}
			l.hideErased(stored, lastTombstone)
			records = append(records, entry.Record{Position: stored.Position, Timestamp: stored.Timestamp, Data: slices.Clone(stored.Data)})
			if byteCount += len(stored.Data); byteCount >= maxBytes {
				return records, nil
			}
		}
	}
	return records, nil
}

func (l *recordLog) getRecord(position uint64) (entry.Record, error) {
	records, err := l.getRecords([]uint64{position}, 0)
	if err != nil {
		return entry.Record{}, err
	}
	return records[0], nil
}

package snapshotstore

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// pendingErasures holds the tombstones after an erasure point, which the chunk files may not reflect yet.
type pendingErasures struct {
	start erasurePoint

	mutex    sync.RWMutex
	erasures snapshot.Erasures
	// end is the point up to which erasures has every tombstone.
	end erasurePoint
}

// setErasurePoint records that every tombstone up to point was applied to the chunk files.
func (s *shardStore) setErasurePoint(point erasurePoint) {
	s.erased = point
	s.pending.Store(&pendingErasures{start: point, end: point})
}

// readErasedChunk is readChunk with a stub for each row that a tombstone in log matches.
func (s *shardStore) readErasedChunk(log Log, hash entry.Hash) ([]byte, error) {
	// A compaction during the read replaces s.pending, and the file may predate that compaction.
	pending := s.pending.Load()
	data, err := s.readChunk(hash)
	if err == nil {
		err = pending.loadTombstones(log)
	}
	if errors.Is(err, storage.ErrNotStored) {
		// The replica cannot tell what was erased, so the next compaction deletes the chunk.
		return nil, fmt.Errorf("%w: %w", fs.ErrNotExist, err)
	} else if err != nil {
		return nil, err
	}
	pending.mutex.RLock()
	defer pending.mutex.RUnlock()
	if !pending.erasures.IsEmpty() {
		data, _, err = snapshot.StubChunk(data, &pending.erasures)
	}
	return data, err
}

// loadTombstones advances p.end to the position of log.
func (p *pendingErasures) loadTombstones(log Log) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	loaded := erasureSet{p.erasures, p.end.Position}
	// A point is refuted only by a chain hash, or views could not start while the object store is down.
	isRefuted := func(point erasurePoint) bool {
		isInLog, err := point.isIn(log)
		return !isInLog && err == nil
	}
	if isRefuted(p.end) {
		if loaded = (erasureSet{}); !isRefuted(p.start) {
			loaded.through = p.start.Position
		}
	}
	for position := log.GetPosition(); loaded.through < position; {
		if err := loaded.extend(log, position); err != nil {
			return err
		}
	}
	chainHash, err := log.GetChainHash(loaded.through)
	if err == nil {
		p.erasures, p.end = loaded.Erasures, erasurePoint{loaded.through, chainHash}
	}
	return err
}

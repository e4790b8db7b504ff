package view

// A version is the rows of a shard at one position. A query pins a version, and reads it while the table applies later entries.
//
// Invariants:
//  1. A row whose last entry is at or before the position is its own version, so most reads use only the row store.
//  2. While any position is pinned, a commit first saves the rows that it replaces and that a pin can see. Without a pin it saves nothing.
//  3. No saved row has erased content: the commit of a tombstone drops those of its targets, and a hidden row is not saved.
//  4. So an expiry or an erasure applies to every version at once, and a row can be lost from one, also past maxSavedRowBytes.
//     A read then returns the current row, whose Row.Position says so.

import (
	"context"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

const (
	// maxSavedRowBytes bounds the saved rows of one shard.
	maxSavedRowBytes = 64 << 20
	// savedRowOverheadBytes estimates the memory of a savedRow without its key and state.
	savedRowOverheadBytes = 256
	// rowsPerStep bounds the rows that a query handles while it holds a mutex that a commit takes.
	rowsPerStep = 256
)

// savedRow is a row as of the positions from its LastPosition to endPosition.
type savedRow struct {
	snapshot.Row
	endPosition uint64
	byteCount   int
}

// versionLog has the pins and the saved rows of one table.
type versionLog struct {
	// pinCount lets a commit skip the mutex. It rises only under table.indexMutex, or while it is positive.
	pinCount atomic.Int64

	mutex sync.Mutex
	// pinCounts has the number of pins at each position. A pin also covers each later position up to maxPinned.
	pinCounts map[uint64]int
	maxPinned uint64
	// queue is in ascending order of endPosition, and so is each element of rows.
	queue     []*savedRow
	rows      map[entry.KeyHash][]*savedRow
	byteCount int
}

func (l *versionLog) addPin(position uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pinCounts == nil {
		l.pinCounts = map[uint64]int{}
	}
	l.pinCounts[position]++
	l.maxPinned = max(l.maxPinned, position)
	l.pinCount.Add(1)
}

func (l *versionLog) removePin(position uint64) {
	l.mutex.Lock()
	if l.pinCounts[position]--; l.pinCounts[position] == 0 {
		delete(l.pinCounts, position)
	}
	l.pinCount.Add(-1)
	for l.dropUnpinnedRows() {
		// A commit may take the mutex in between.
		l.mutex.Unlock()
		l.mutex.Lock()
	}
	l.mutex.Unlock()
}

// dropUnpinnedRows drops up to rowsPerStep rows that no pin can see, and reports whether more may remain.
func (l *versionLog) dropUnpinnedRows() (hasMore bool) {
	if len(l.queue) == 0 {
		return false
	}
	minPinned := uint64(math.MaxUint64)
	for position := range l.pinCounts {
		minPinned = min(minPinned, position)
	}
	for range rowsPerStep {
		if len(l.queue) == 0 || l.queue[0].endPosition >= minPinned {
			return false
		}
		l.dropOldestRow()
	}
	return true
}

func (l *versionLog) dropOldestRow() {
	oldest := l.queue[0]
	if rows := l.rows[oldest.KeyHash]; len(rows) == 1 && rows[0] == oldest {
		delete(l.rows, oldest.KeyHash)
	} else if len(rows) != 0 && rows[0] == oldest {
		rows[0], l.rows[oldest.KeyHash] = nil, rows[1:]
	}
	l.queue[0], l.queue, l.byteCount = nil, l.queue[1:], l.byteCount-oldest.byteCount
}

// saveReplacedRows precedes the commit of the staged rows of t.
func (l *versionLog) saveReplacedRows(t *table) {
	// Without a pin, the last removePin may still be dropping rows, which no later pin must find.
	if l.pinCount.Load() == 0 && len(t.erasedKeyHashes) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.pinCounts) != 0 {
		t.store.VisitStaged(func(oldRow, newRow *snapshot.Row) {
			isContinued := oldRow.FirstPosition == newRow.FirstPosition && oldRow.LastPosition < newRow.LastPosition
			if isContinued && oldRow.LastPosition <= l.maxPinned && !t.hidden.hasRow(oldRow.KeyHash) {
				l.saveRow(oldRow, t.servedPosition)
			}
		})
	}
	for _, keyHash := range t.erasedKeyHashes {
		for _, saved := range l.rows[keyHash] {
			saved.Key, saved.State = nil, nil
		}
		delete(l.rows, keyHash)
	}
}

func (l *versionLog) saveRow(row *snapshot.Row, endPosition uint64) {
	saved := &savedRow{row.Clone(), endPosition, savedRowOverheadBytes + len(row.Key) + len(row.State)}
	if l.rows == nil {
		l.rows = map[entry.KeyHash][]*savedRow{}
	}
	l.rows[row.KeyHash], l.queue = append(l.rows[row.KeyHash], saved), append(l.queue, saved)
	for l.byteCount += saved.byteCount; l.byteCount > maxSavedRowBytes; {
		l.dropOldestRow()
	}
}

func (l *versionLog) clearRows() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue, l.rows, l.byteCount = nil, nil, 0
}

// findRow returns a copy of the saved row of keyHash at position, if there is one.
func (l *versionLog) findRow(keyHash entry.KeyHash, position uint64) (_ snapshot.Row, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, saved := range l.rows[keyHash] {
		if saved.LastPosition <= position && position <= saved.endPosition {
			return saved.Clone(), true
		}
	}
	return snapshot.Row{}, false
}

// readVersionRow returns the row of keyHash at position, or else the current one. isHidden reports that the current one is hidden.
func (s *shardView) readVersionRow(keyHash entry.KeyHash, position uint64) (_ Row, isHidden bool) {
	for hidden := &s.table.hidden; ; {
		removalCount := hidden.removalCount.Load()
		row, _, storePosition := s.table.store.ReadRow(keyHash)
		if isHidden = hidden.hasRow(keyHash); hidden.removalCount.Load() != removalCount {
			continue
		}
		if row.FirstPosition > position {
			return Row{Position: position}, false
		} else if row.LastPosition <= position {
			return convertRow(&row, position), isHidden
		} else if saved, found := s.table.versions.findRow(keyHash, position); found && saved.FirstPosition == row.FirstPosition {
			return convertRow(&saved, position), isHidden
		}
		return convertRow(&row, storePosition), isHidden
	}
}

// Version is the rows of some shards at fixed positions. It delays no entry, and is safe for concurrent use.
// An expiry or erasure after those positions applies to it too.
type Version struct {
	view      *View
	positions Positions
	// startCounts has each table.startCount at the time of the pin.
	startCounts map[entry.ShardName]uint64
}

// PinVersion returns the present version of the shards in minPositions, once they have reached those positions. It waits and
// is refused like Get. Until Release, the view keeps the rows that later entries replace, up to 64 MiB for each shard.
func (v *View) PinVersion(ctx context.Context, minPositions Positions) (*Version, error) {
	var version *Version
	_, err := v.ReadRows(ctx, minPositions, func(reader *Reader) error {
		version = reader.pinVersion()
		return nil
	})
	return version, err
}

// pinVersion pins the positions at which the shards are frozen.
func (r *Reader) pinVersion() *Version {
	version := &Version{view: r.view, positions: maps.Clone(r.positions), startCounts: map[entry.ShardName]uint64{}}
	for name, position := range r.positions {
		table := &r.getShard(name).table
		table.versions.addPin(position)
		version.startCounts[name] = table.startCount.Load()
	}
	return version
}

// Release ends the pin. Call it once.
func (n *Version) Release() {
	for name, position := range n.positions {
		n.view.shards.Load().byName[name].table.versions.removePin(position)
	}
}

// GetPosition returns the version's position in shard.
func (n *Version) GetPosition(shard entry.ShardName) uint64 { return n.positions[shard] }

// ReadRows is [View.ReadRows] that delays no entry. So the Index may change during the call, and needs a lock of its own.
// Get returns the current row, with a later Row.Position, if the version has lost a row to an erasure or to its limit.
func (n *Version) ReadRows(ctx context.Context, read func(*Reader) error) error {
	return n.ReadEarlierRows(ctx, n.positions, read)
}

// ReadEarlierRows is ReadRows at positions up to the version's. A row that has changed since is lost unless another version has kept it.
func (n *Version) ReadEarlierRows(ctx context.Context, positions Positions, read func(*Reader) error) error {
	for {
		reader := &Reader{view: n.view, positions: positions, isVersion: true}
		err := read(reader)
		reader.positions = nil
		for name := range positions {
			if shard := n.view.shards.Load().byName[name]; shard.table.startCount.Load() != n.startCounts[name] {
				return entry.Errorf(entry.CodeNotReady, "the view of shard %s has started again during the read; retry, or ask another view", name)
			}
		}
		shard := reader.rebuildingShard
		if shard == nil {
			return err
		}
		waitContext, cancel := n.view.withReadTimeout(ctx)
		err = shard.waitForRebuild(waitContext, reader.rebuilt, positions[shard.name])
		if cancel(); err != nil {
			return err
		}
	}
}

// GetPendingRow is Get that does not wait for a row that is being reduced again. If isPending, the row is as before
// the erasure and includes erased events, so it may only tell which results have to wait. It needs the Reader of a [Version].
func (r *Reader) GetPendingRow(shard entry.ShardName, keyHash entry.KeyHash) (_ Row, isPending bool) {
	return r.getShard(shard).readVersionRow(keyHash, r.positions[shard])
}

// ScanRows yields each row of the shard once, in the order of their first events, and delays no entry. The rows are of one position
// from minPosition on, with the exceptions of [Version.ReadRows]. It waits and is refused like Get, and an error ends the sequence.
func (v *View) ScanRows(ctx context.Context, shard entry.ShardName, minPosition uint64) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		version, err := v.PinVersion(ctx, Positions{shard: minPosition})
		if err != nil {
			yield(Row{}, err)
			return
		}
		defer version.Release()
		for keyHashes := range v.shards.Load().byName[shard].listKeyHashes(version.positions[shard], rowsPerStep) {
			rows, err := version.readCompleteRows(ctx, shard, keyHashes)
			if err != nil {
				yield(Row{}, err)
				return
			}
			for _, row := range rows {
				if row.Found && !yield(row, nil) {
					return
				}
			}
		}
		// A shard that has started again lists no row.
		if err := version.ReadRows(ctx, func(*Reader) error { return nil }); err != nil {
			yield(Row{}, err)
		}
	}
}

// readCompleteRows returns the rows of keyHashes with their payloads.
func (n *Version) readCompleteRows(ctx context.Context, shard entry.ShardName, keyHashes []entry.KeyHash) (rows []Row, err error) {
	for mustRepeat := true; mustRepeat && err == nil; {
		incomplete := map[string]Row{}
		err = n.ReadRows(ctx, func(reader *Reader) error {
			rows = rows[:0]
			clear(incomplete)
			for _, keyHash := range keyHashes {
				row := reader.GetByKeyHash(shard, keyHash)
				if rows = append(rows, row); n.view.definition.findPayloadField(row.State).IsMissing() {
					incomplete[string(row.Key)] = row
				}
			}
			return ctx.Err()
		})
		if err != nil || len(incomplete) == 0 {
			break
		}
		mustRepeat, err = n.view.LoadPayloads(ctx, shard, incomplete)
		for index, row := range rows {
			if completed, found := incomplete[string(row.Key)]; found {
				rows[index] = completed
			}
		}
	}
	return rows, err
}

// listKeyHashes yields the rows that were created up to position and still exist, up to maxCount at a time.
func (s *shardView) listKeyHashes(position uint64, maxCount int) iter.Seq[[]entry.KeyHash] {
	return func(yield func([]entry.KeyHash) bool) {
		for listedPosition := uint64(0); listedPosition < position; {
			creations := s.table.store.ListCreationsAfter(listedPosition)
			if len(creations) == 0 {
				return
			}
			listedPosition = creations[len(creations)-1].Position
			for part := range slices.Chunk(creations, maxCount) {
				var keyHashes []entry.KeyHash
				for _, creation := range part {
					if creation.Position <= position {
						keyHashes = append(keyHashes, creation.KeyHash)
					}
				}
				if !yield(keyHashes) {
					return
				}
			}
		}
	}
}

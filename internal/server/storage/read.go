package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	maxBatchRecordCount = 2048
	maxBatchBytes       = 1 << 20
	// maxPreallocatedPageBytes is the largest page that a replica serves.
	maxPreallocatedPageBytes = 4 << 20
)

// readBatch holds consecutive records of one segment, and the buffers that they alias.
type readBatch struct {
	records []storedRecord
	rows    []row
	slots   []byte
	signers []byte
	entries []byte // the data of the records whose frames leave out a public key
	// files, if set, keeps the last segment open from one read to the next.
	files *openFileCache
	// ignoresBodies permits evicted records with bodies that compacted tombstones cover.
	ignoresBodies bool
	// allowsUncoveredStubs permits evicted records with stubs that no tombstone covers.
	allowsUncoveredStubs bool
}

var readBatchPool = sync.Pool{New: func() any { return new(readBatch) }}

// readRows appends the rows from to to of source to rows.
func (f *logFiles) readRows(rows []row, source segment, from, to uint64) ([]row, error) {
	data := make([]byte, (to-from+1)*rowBytes)
	if err := readOrZero(f.files, source.name+tableSuffix, data, source.getRowOffset(from)); err != nil {
		return nil, wrapReadError(err, source.name+tableSuffix, from)
	}
	rows = slices.Grow(rows, int(to-from+1))
	for position := from; position <= to; position, data = position+1, data[rowBytes:] {
		rows = append(rows, f.codec.decodeRow(position, data))
	}
	return rows, nil
}

// readFiles fills batch with at least one record from position from on, damaged
// or not. It stops after to, after maxBytes, or at the end of the segment.
// After EIO it reads fewer records, so that a bad sector affects only those that it holds.
func (f *logFiles) readFiles(batch *readBatch, from, to uint64, maxBytes int) error {
	err := f.readSegment(batch, from, to, maxBytes)
	for count := min(to-from, maxBatchRecordCount)/2 + 1; count > 0 && errors.Is(err, syscall.EIO); count /= 2 {
		err = f.readSegment(batch, from, from+count-1, maxBytes)
	}
	if !errors.Is(err, syscall.EIO) {
		return err
	}
	batch.records = append(batch.records[:0], storedRecord{Record: entry.Record{Position: from}, readErr: &ReadError{File: f.getSegment(from).name, Position: from, Err: err}})
	return nil
}

// readSegment is readFiles that fails if any read does.
func (f *logFiles) readSegment(batch *readBatch, from, to uint64, maxBytes int) (err error) {
	if batch.files != nil {
		cached := *f
		cached.files, f = batch.files, &cached
	}
	source := f.getSegment(from)
	to = min(to, source.last, from+maxBatchRecordCount-1)
	batch.rows = batch.rows[:0]
	if from == source.first {
		batch.rows = append(batch.rows, row{slotEnd: headerBytes})
	}
	if batch.rows, err = f.readRows(batch.rows, source, max(from-1, source.first), to); err != nil {
		return err
	}
	rows, count := batch.rows, 0
	start := rows[0].slotEnd
	for start != 0 && count+1 < len(rows) && rows[count].slotEnd-start < int64(maxBytes) {
		if slotBytes := rows[count+1].slotEnd - rows[count].slotEnd; slotBytes < 0 || slotBytes > maxSlotBytes {
			break
		}
		count++
	}
	if count == 0 {
		f.setUnlocatedRecords(batch, from)
		return nil
	}
	size := int(rows[count].slotEnd - start)
	batch.slots = slices.Grow(batch.slots[:0], size)[:size]
	if err := readOrZero(f.files, source.name+recordsSuffix, batch.slots, start); err != nil {
		return err
	}
	batch.parseSlots(from, rows[1:count+1], start)
	firstNumber, err := f.readSigners(batch, source)
	if err != nil {
		return err
	}
	f.codec.verifyFrames(batch, batch.signers, firstNumber)
	return nil
}

// setUnlocatedRecords fills batch with the record at from, whose slot a damaged
// row hides, and the following ones for which the same holds.
func (f *logFiles) setUnlocatedRecords(batch *readBatch, from uint64) {
	batch.records = batch.records[:0]
	for i, value := range batch.rows[1:] {
		if i > 0 && !value.isDamaged() && !batch.rows[i].isDamaged() {
			break
		}
		batch.records = append(batch.records, storedRecord{Record: entry.Record{Position: from + uint64(i)}, row: value})
	}
}

// parseSlots fills b.records from b.slots, which begins at the offset start.
func (b *readBatch) parseSlots(from uint64, rows []row, start int64) {
	b.records = slices.Grow(b.records[:0], len(rows))[:len(rows)]
	slotStart := start
	for i, value := range rows {
		b.records[i] = storedRecord{
			Record: entry.Record{Position: from + uint64(i)}, row: value,
			slot: b.slots[slotStart-start : value.slotEnd-start],
		}
		b.records[i].parseFrame()
		slotStart = value.slotEnd
	}
}

func (f *logFiles) newDamageError(stored *storedRecord) error {
	if stored.readErr != nil {
		return stored.readErr
	}
	suffix := recordsSuffix
	if stored.slot == nil {
		suffix = tableSuffix
	}
	return &CorruptionError{File: f.getSegment(stored.Position).name + suffix, Position: stored.Position, Reason: "checksum mismatch or missing bytes"}
}

// findChunk returns the chunk with position and the index of its row, or nil if
// the position is only in the files. The caller holds l.mutex.
func (l *recordLog) findChunk(position uint64) (*chunk, int, error) {
	if position <= l.base || position > l.position {
		return nil, 0, fmt.Errorf("position %d is outside the range %d to %d: %w", position, l.base+1, l.position, ErrNotStored)
	}
	candidates := l.chunks
	if position <= l.writtenPosition {
		candidates = l.writtenChunks
	}
	for _, candidate := range slices.Backward(candidates) {
		if candidate.first <= position && position <= candidate.getLast() {
			return candidate, int(position - candidate.first), nil
		}
	}
	return nil, 0, nil
}

// readStored is readFiles for buffered and evicted records too. It locks like readEvicted.
func (l *recordLog) readStored(batch *readBatch, from, to uint64, maxBytes int) error {
	if l.isEvicted(from) {
		return l.readEvictedBatch(batch, from, to)
	}
	l.mutex.Lock()
	source, firstRow, err := l.findChunk(from)
	if source == nil {
		to = min(to, l.writtenPosition)
		l.mutex.Unlock()
		if err != nil {
			return err
		}
		return l.readFiles(batch, from, to, maxBytes)
	}
	start := int64(0)
	if firstRow > 0 {
		start = source.rows[firstRow-1].slotEnd
	}
	rows, count := source.rows[firstRow:], 1
	for count < len(rows) && from+uint64(count) <= to && rows[count-1].slotEnd-start < int64(maxBytes) {
		count++
	}
	batch.rows = append(batch.rows[:0], rows[:count]...)
	batch.slots = append(batch.slots[:0], source.slots[start:rows[count-1].slotEnd]...)
	signers := source.signers
	l.mutex.Unlock()
	batch.parseSlots(from, batch.rows, start)
	l.codec.verifyFrames(batch, signers, 1)
	return nil
}

// readVisible is readStored with stubs in Data for what tombstones up to lastTombstone erase.
func (l *recordLog) readVisible(batch *readBatch, lastTombstone, from, to uint64, maxBytes int) error {
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	if err := l.readStored(batch, from, to, maxBytes); err != nil {
		return err
	}
	lastTombstone = min(lastTombstone, l.erasures.getLastPosition())
	for i := range batch.records {
		l.hideErased(&batch.records[i], lastTombstone)
	}
	return nil
}

func (l *recordLog) hideErased(stored *storedRecord, lastTombstone uint64) {
	if stored.isIntact() && stored.Position < lastTombstone {
		stored.Data, _ = l.erasures.eraseEvents(l.codec.shardID, &stored.Record, lastTombstone)
	}
}

// scanBatches calls visit for batches of the visible records from to to, damaged
// or not. The records are valid during the call, and must not be served.
func (l *recordLog) scanBatches(from, to uint64, visit func(batch *readBatch) error) error {
	return l.scanBatchesAsOf(anyTombstone, from, to, visit)
}

// scanBatchesAsOf is scanBatches that ignores uncompacted tombstones above lastTombstone.
func (l *recordLog) scanBatchesAsOf(lastTombstone, from, to uint64, visit func(batch *readBatch) error) error {
	batch := readBatchPool.Get().(*readBatch)
	defer readBatchPool.Put(batch)
	batch.ignoresBodies = true
	defer func() { batch.ignoresBodies = false }()
	for ; from <= to; from += uint64(len(batch.records)) {
		if l.lifetime.Err() != nil {
			return ErrClosed
		}
		if err := l.readVisible(batch, lastTombstone, from, to, maxBatchBytes); err != nil {
			return err
		}
		if err := visit(batch); err != nil {
			return err
		}
	}
	return nil
}

// scanRecords is scanBatches for intact records, decoded and with their key hashes. It visits all
// those before a damaged one, and then fails.
func (l *recordLog) scanRecords(from, to uint64, visit func(records []Record) error) error {
	var records []Record
	var entries []entry.Entry
	return l.scanBatches(from, to, func(batch *readBatch) error {
		records = records[:0]
		entries = append(entries, make([]entry.Entry, max(0, len(batch.records)-len(entries)))...)
		for i := 0; i < len(batch.records) && batch.records[i].isIntact(); i++ {
			stored := &batch.records[i]
			records = append(records, decodeRecord(l.codec.shardID, stored.Record, stored.isRejected, &entries[i]))
			records[i].ChainHash = stored.chainHash
		}
		if len(records) > 0 {
			if err := visit(records); err != nil || len(records) == len(batch.records) {
				return err
			}
		}
		return l.newDamageError(&batch.records[len(records)])
	})
}

// decodeRecord decodes stored into decoded, with the key hashes.
func decodeRecord(shardID entry.Hash, stored entry.Record, isRejected bool, decoded *entry.Entry) Record {
	record := Record{Record: stored}
	if isRejected {
		record.Rejected = errStoredAsRejected
	}
	if entry.DecodeInto(decoded, stored.Data) == nil {
		record.Entry = decoded
		for i := range decoded.Events {
			if event := &decoded.Events[i]; !event.IsStub() {
				event.KeyHash = entry.HashKey(shardID, event.Key)
			}
		}
	}
	return record
}

// readPage implements ShardStore.ReadRecordsAsOf.
func (l *recordLog) readPage(lastTombstone, from, to uint64, maxBytes int, allowsUncoveredStubs bool) (page []byte, count int, err error) {
	to = min(to, max(from, l.getPosition()))
	// Each object costs requests in sequence, and a consumer leaves a source that is silent during them.
	if l.isEvicted(from) {
		to = min(to, l.getSegment(from).last)
	}
	batch := readBatchPool.Get().(*readBatch)
	defer readBatchPool.Put(batch)
	batch.allowsUncoveredStubs = allowsUncoveredStubs
	defer func() { batch.allowsUncoveredStubs = false }()
	for next := from; next <= to && (count == 0 || len(page) < maxBytes); next = from + uint64(count) {
		if err := l.readVisible(batch, lastTombstone, next, to, min(max(maxBytes-len(page), 1), maxBatchBytes)); err != nil {
			return nil, 0, err
		}
		batchBytes := len(batch.slots) + len(batch.records)*signerBytes
		if count == 0 {
			// Later batches are assumed to be like the first, so that the page is allocated once.
			batchCount := min((to-from)/uint64(len(batch.records))+1, uint64(min(maxBytes, maxPreallocatedPageBytes)/max(batchBytes, 1)+1))
			batchBytes *= int(batchCount)
		}
		page = slices.Grow(page, batchBytes)
		for i := range batch.records {
			stored := &batch.records[i]
			if !stored.isIntact() && count == 0 {
				return nil, 0, l.newDamageError(stored)
			}
			extended := entry.AppendRecord(page, stored.Record)
			if !stored.isIntact() || (len(extended) > maxBytes && count > 0) {
				return page, count, nil
			}
			page, count = extended, count+1
		}
	}
	return page, count, nil
}

// readChainHashes returns the chain hashes of the positions from to to.
func (l *recordLog) readChainHashes(from, to uint64) ([]entry.Hash, error) {
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	var hashes []entry.Hash
	for next := from; next <= to; next = from + uint64(len(hashes)) {
		if l.isEvicted(next) {
			var err error
			if hashes, err = l.appendEvictedHashes(hashes, next, to); err != nil {
				return nil, err
			}
			continue
		}
		l.mutex.Lock()
		source, firstRow, err := l.findChunk(next)
		last := min(to, l.writtenPosition)
		if source != nil {
			hashes, err = l.appendChainHashes(hashes, next, source.rows[firstRow:min(to, source.getLast())-source.first+1])
		}
		l.mutex.Unlock()
		if source == nil && err == nil {
			var rows []row
			current := l.getSegment(next)
			if rows, err = l.readRows(nil, current, next, min(last, current.last)); err == nil {
				hashes, err = l.appendChainHashes(hashes, next, rows)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

// appendChainHashes appends the chain hashes of rows, which start at position from.
func (f *logFiles) appendChainHashes(hashes []entry.Hash, from uint64, rows []row) ([]entry.Hash, error) {
	hashes = slices.Grow(hashes, len(rows))
	for i, value := range rows {
		if value.isDamaged() {
			return nil, f.newDamageError(&storedRecord{Record: entry.Record{Position: from + uint64(i)}})
		}
		hashes = append(hashes, value.chainHash)
	}
	return hashes, nil
}

func (l *recordLog) getChainHash(position uint64) (entry.Hash, error) {
	l.mutex.Lock()
	lastPosition, lastChainHash := l.position, l.chainHash
	l.mutex.Unlock()
	switch position {
	case l.base:
		return l.baseChainHash, nil
	case lastPosition:
		return lastChainHash, nil
	}
	hashes, err := l.readChainHashes(position, position)
	if err != nil {
		return entry.Hash{}, err
	}
	return hashes[0], nil
}

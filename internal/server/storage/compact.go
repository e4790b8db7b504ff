package storage

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
)

// EraseMethod selects how compaction removes bodies from a segment.
type EraseMethod int

// The erase methods. journal/decisions/compaction.md compares them.
const (
	// EraseAutomatically erases in place until more than 1/16 of a segment would
	// be wasted, and then rewrites it if the disk has room.
	EraseAutomatically EraseMethod = iota
	// EraseByRewrite always rewrites. It frees every erased byte at once, but writes
	// a whole segment for one event. Use it with a FileStore that cannot overwrite.
	EraseByRewrite
	// EraseInPlace never rewrites by choice. It needs almost no temporary space, but
	// frees none. Use it on a disk that has no room for one more segment.
	EraseInPlace
)

const (
	maxWasteDivisor = 16
	maxJournalBytes = 16 << 20
	// lowSpaceJournalBytes replaces maxJournalBytes once a rewrite or a journal has found no space.
	lowSpaceJournalBytes = 1 << 20
)

// CompactionStats describes the work of one Compact call.
type CompactionStats struct {
	ErasedRecordCount     int   `json:"erased_record_count"`
	PatchedSegmentCount   int   `json:"patched_segment_count"`
	RewrittenSegmentCount int   `json:"rewritten_segment_count"`
	WrittenBytes          int64 `json:"written_bytes"`
}

// compaction applies the tombstones of erasures at or below maxTombstone to one log.
type compaction struct {
	log          *recordLog
	erasures     *erasureSet
	maxTombstone uint64
	stats        *CompactionStats
}

// eraseBodies applies the tombstones of erasures at or below maxTombstone to
// the log's files. It continues past damaged segments and then reports the first.
func (l *recordLog) eraseBodies(ctx context.Context, erasures *erasureSet, maxTombstone uint64, stats *CompactionStats) error {
	tombstones := erasures.listThrough(maxTombstone)
	if len(tombstones) == 0 {
		return nil
	}
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	last := min(l.getPosition(), maxTombstone)
	if err := l.writeBuffer(false); err != nil {
		return err
	}
	l.releaseWrittenChunks(0)
	c := compaction{l, erasures, maxTombstone, stats}
	// A failure of the object store, which has the index of old records, must not delay the erasure of local ones.
	storedPosition := l.index.GetStoredPosition()
	localErr := c.eraseRange(ctx, tombstones, Range{max(l.base, storedPosition) + 1, last})
	if storedPosition == 0 || localErr != nil && !isDamage(localErr) {
		return localErr
	}
	return cmp.Or(localErr, c.eraseRange(ctx, tombstones, Range{1, min(storedPosition, last)}))
}

func (c *compaction) eraseRange(ctx context.Context, tombstones []pendingTombstone, positions Range) error {
	l := c.log
	candidates, err := c.findCandidates(tombstones, positions)
	if err != nil {
		return err
	}
	var firstDamage error
	for _, number := range slices.Sorted(maps.Keys(candidates)) {
		if err := c.compactSegment(ctx, l.listCandidatePositions(number, candidates[number].offsets), candidates[number].firstTombstone); err != nil && !isDamage(err) {
			return err
		} else if firstDamage == nil {
			firstDamage = err
		}
	}
	return firstDamage
}

// segmentCandidates is the records of one segment that tombstones may cover. None of those precedes firstTombstone.
type segmentCandidates struct {
	offsets        []uint16
	firstTombstone uint64
}

// findCandidates returns the records in positions that tombstones may cover, by segment number.
func (c *compaction) findCandidates(tombstones []pendingTombstone, positions Range) (map[uint64]segmentCandidates, error) {
	l := c.log
	candidates := map[uint64]segmentCandidates{}
	addCandidate := func(position, tombstonePosition uint64) {
		number := (position - 1) >> l.segmentHeight
		found := candidates[number]
		found.offsets = append(found.offsets, uint16((position-1)&(1<<l.segmentHeight-1)))
		found.firstTombstone = min(cmp.Or(found.firstTombstone, tombstonePosition), tombstonePosition)
		candidates[number] = found
	}
	firstTombstones := map[index.Term]uint64{}
	for _, tombstone := range slices.Backward(tombstones) {
		for _, target := range tombstone.targets {
			if target.Position == 0 || target.IsBounded() {
				firstTombstones[makeKeyTerm(target.KeyHash)] = tombstone.position
			} else if target.Position >= positions.From && target.Position <= positions.To {
				addCandidate(target.Position, tombstone.position)
			}
		}
	}
	terms := slices.SortedFunc(maps.Keys(firstTombstones), index.Term.Compare)
	// A tombstone has postings for its keys too, but holds no body.
	isTombstone := map[uint64]bool{}
	for _, tombstone := range tombstones {
		isTombstone[tombstone.position] = true
	}
	for _, table := range []index.Table{index.TableKey, index.TableRejectedKey} {
		err := l.queryIndex(func() error {
			return l.index.Visit(table, terms, positions.From, positions.To, func(posting index.Posting) bool {
				if !isTombstone[posting.Position] {
					addCandidate(posting.Position, firstTombstones[posting.Term])
				}
				return true
			})
		})
		if err != nil {
			return nil, err
		}
	}
	return candidates, nil
}

// listCandidatePositions returns the sorted, distinct positions of offsets in the segment with number.
func (l *recordLog) listCandidatePositions(number uint64, offsets []uint16) []uint64 {
	positions := make([]uint64, len(offsets))
	for i, offset := range offsets {
		positions[i] = number<<l.segmentHeight + uint64(offset) + 1
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// These errors end planPatches.
var (
	errRewriteIsBetter   = errors.New("the segment should be rewritten")
	errRewriteIsRequired = errors.New("the segment must be rewritten")
)

// compactSegment erases the covered bodies at the sorted positions of one segment.
func (c *compaction) compactSegment(ctx context.Context, positions []uint64, firstTombstone uint64) error {
	source := c.log.getSegment(positions[0])
	// The objects belong to the replicas of the tombstone's history.
	if c.maxTombstone != foreignTombstone {
		if err := c.log.outdateObject(source, Range{firstTombstone, c.maxTombstone}); err != nil {
			return err
		}
	}
	if c.log.isEvicted(source.first) {
		return nil
	}
	for isSpaceLow := false; len(positions) > 0; {
		patches, remaining, err := c.planPatches(ctx, source, positions, isSpaceLow)
		if errors.Is(err, errRewriteIsRequired) {
			return c.rewrite(ctx, source, positions)
		}
		if errors.Is(err, errRewriteIsBetter) {
			err = c.log.runWithRewriteSpace(source, c.log.store.options.ReserveBytes, func() error { return c.rewrite(ctx, source, positions) })
			if isSpaceLow = errors.Is(err, ErrNoSpace); isSpaceLow {
				continue
			}
			return err
		}
		if err != nil || len(patches) == 0 {
			return err
		}
		if err := c.log.commitJournal(journal{Position: source.first, Patches: patches}); errors.Is(err, ErrNoSpace) && !errors.Is(err, ErrFailed) && !isSpaceLow {
			isSpaceLow = true
			continue
		} else if err != nil {
			return err
		}
		writtenBytes := countPatchBytes(patches)
		c.stats.ErasedRecordCount += len(patches) - 1
		c.stats.PatchedSegmentCount++
		c.stats.WrittenBytes += writtenBytes
		if err := c.log.throttle(ctx, int(writtenBytes)); err != nil {
			return err
		}
		positions = remaining
	}
	return nil
}

// countPatchBytes returns the size of the journal and the pages that sorted patches write.
func countPatchBytes(patches []patch) int64 {
	byteCount, nextPage := int64(pageBytes), int64(0)
	for _, change := range patches {
		endPage := (change.Offset + int64(change.Size) + pageBytes - 1) / pageBytes
		byteCount += int64(len(change.Data)) + (endPage-max(nextPage, change.Offset/pageBytes))*pageBytes
		nextPage = endPage
	}
	return byteCount
}

// measureSlots returns the wasted bytes of source, and the end of its last written slot.
func (l *recordLog) measureSlots(source segment) (wastedBytes, totalBytes int64, err error) {
	stored, err := l.codec.readHeader(l.files, source, recordsSuffix, magicRecords)
	if err != nil {
		return 0, 0, err
	}
	last := min(source.last, l.getWrittenPosition())
	rows, err := l.readRows(nil, source, last, last)
	if err != nil {
		return 0, 0, err
	}
	return int64(stored), rows[0].slotEnd, nil
}

// planPatches returns the patches, the header's first, that erase a prefix of
// positions within maxJournalBytes, and the other positions.
func (c *compaction) planPatches(ctx context.Context, source segment, positions []uint64, isSpaceLow bool) (patches []patch, remaining []uint64, err error) {
	l, method := c.log, c.log.store.options.EraseMethod
	wastedBytes, totalBytes, err := l.measureSlots(source)
	if err != nil {
		return nil, nil, err
	}
	journalLimit := maxJournalBytes
	if isSpaceLow {
		method, journalLimit = EraseInPlace, lowSpaceJournalBytes
	}
	batch := readBatchPool.Get().(*readBatch)
	defer readBatchPool.Put(batch)
	patches = []patch{{Size: headerBytes}}
	for journalBytes := 0; len(positions) > 0 && journalBytes < journalLimit; {
		from, to := positions[0], findSpanEnd(positions)
		if err := l.readFiles(batch, from, to, maxBatchBytes); err != nil {
			return nil, nil, err
		}
		if err := l.throttle(ctx, max(len(batch.slots), pageBytes)); err != nil {
			return nil, nil, err
		}
		for ; len(positions) > 0 && positions[0]-from < uint64(len(batch.records)); positions = positions[1:] {
			stored := &batch.records[positions[0]-from]
			if isErased, err := c.eraseRecord(stored); err != nil {
				return nil, nil, err
			} else if !isErased {
				continue
			}
			frame := l.codec.appendFrame(nil, &stored.Record, stored.isRejected, stored.signerNumber)
			wastedBytes += int64(max(0, stored.frameBytes-len(frame)))
			if method == EraseByRewrite || len(frame) > len(stored.slot) {
				return nil, nil, errRewriteIsRequired
			} else if method == EraseAutomatically && wastedBytes > totalBytes/maxWasteDivisor {
				return nil, nil, errRewriteIsBetter
			}
			patches = append(patches, patch{Offset: stored.slotEnd - int64(len(stored.slot)), Size: len(stored.slot), Data: frame})
			journalBytes += len(frame)
		}
	}
	if len(patches) == 1 {
		return nil, nil, nil
	}
	patches[0].Data = l.codec.encodeHeader(magicRecords, source.first, uint64(wastedBytes))
	return patches, positions, nil
}

// eraseRecord replaces stored.Data and reports whether that changed it.
func (c *compaction) eraseRecord(stored *storedRecord) (isErased bool, err error) {
	if !stored.isIntact() {
		return false, c.log.newDamageError(stored)
	}
	stored.Data, isErased = c.erasures.eraseEvents(c.log.codec.shardID, &stored.Record, c.maxTombstone)
	return isErased, nil
}

func (c *compaction) rewrite(ctx context.Context, source segment, positions []uint64) error {
	erasedCount := 0
	writtenBytes, err := c.log.rewriteSegment(ctx, source, func(output *chunk, stored *storedRecord) (err error) {
		isErased := false
		if len(positions) > 0 && positions[0] == stored.Position {
			if isErased, err = c.eraseRecord(stored); err != nil {
				return err
			}
			positions = positions[1:]
		}
		if !isErased {
			return c.log.copySlot(output, stored)
		}
		erasedCount++
		output.slots = c.log.codec.appendRewrittenSlot(output.slots, &stored.Record, stored.isRejected, stored.signerNumber)
		output.finishSlot(stored.chainHash)
		return nil
	})
	if err != nil {
		return err
	}
	c.stats.ErasedRecordCount += erasedCount
	c.stats.RewrittenSegmentCount++
	c.stats.WrittenBytes += writtenBytes
	return nil
}

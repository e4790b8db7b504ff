package index

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
)

const (
	// The Tier of a stored run is storedTierFlag and its level. A repair toggles repairedTierFlag, which gives its pages another prefix.
	storedTierFlag   = 0x80
	repairedTierFlag = 0x40
	// A stored run covers 2^levelHeight aligned runs of the level below, so that all replicas build the same objects.
	levelHeight = 4
	maxLevel    = 2
)

func (r run) isStored() bool { return r.Tier&storedTierFlag != 0 }

// OffloadOptions configures one call of Index.Offload.
type OffloadOptions struct {
	// A stored run of the lowest level covers 2^Height positions.
	Height uint8
	// MaxPosition ends the positions whose postings may leave the disk.
	MaxPosition uint64
	// ListBoundaries returns the ascending positions in a range about which EstimateSequence must be right.
	ListBoundaries func(first, last uint64) ([]uint64, error)
	// AddPostings adds the postings of a range to replacement. Without it, a run with a lost part is not repaired.
	AddPostings func(replacement *Index, first, last uint64) error
}

func (x *Index) listStoredRuns() []run {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.storedRuns
}

// GetStoredPosition returns the position up to which a lookup in TableKey or TableSequence may need the object store.
func (x *Index) GetStoredPosition() uint64 { return getLastPosition(x.listStoredRuns()) }

func getLastPosition(runs []run) uint64 {
	if len(runs) == 0 {
		return 0
	}
	return runs[len(runs)-1].Last
}

// Offload writes at most one stored run: a repair, or one from local runs, or the merge of stored runs.
// The index must start at position 1. It does nothing while another call runs.
func (x *Index) Offload(ctx context.Context, options OffloadOptions) (hasProgressed bool, _ error) {
	if x.base > 0 || x.database.isReadOnly.Load() {
		return false, nil
	}
	var isPlanned bool
	// On a full disk the operation continues in the background.
	err := x.database.runUntilDiskFull(func() (err error) {
		if !x.startOffload() {
			return nil
		}
		defer x.finishOffload()
		isPlanned, err = x.offloadRun(ctx, options)
		return err
	})
	return err == nil && isPlanned, err
}

func (x *Index) startOffload() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.closed.Load() || !x.isOffloading.CompareAndSwap(false, true) {
		return false
	}
	x.background.Add(1)
	return true
}

func (x *Index) finishOffload() {
	x.isOffloading.Store(false)
	x.background.Done()
}

func (x *Index) offloadRun(ctx context.Context, options OffloadOptions) (isPlanned bool, _ error) {
	for _, stored := range x.listStoredRuns() {
		if _, isDamaged := x.damagedRuns.Load(stored); isDamaged && options.AddPostings != nil {
			return true, x.repairRun(ctx, stored, options)
		}
	}
	output, isPlanned := x.planStoredRun(options)
	if !isPlanned {
		return false, x.database.use(x.removeCoveredRuns)
	}
	return true, x.storeRun(ctx, x, output, options)
}

func (x *Index) planStoredRun(options OffloadOptions) (output run, isPlanned bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	// Each stored run reads all of the local runs that it overlaps, so those leave the disk only as a whole.
	var limit uint64
	for _, local := range x.runs {
		if local.Last <= options.MaxPosition {
			limit = local.Last
		}
	}
	storedPosition := getLastPosition(x.storedRuns)
	for level := maxLevel; level >= 0; level-- {
		if width := uint64(1) << (int(options.Height) + level*levelHeight); storedPosition%width == 0 && storedPosition+width <= limit {
			return run{First: storedPosition + 1, Last: storedPosition + width, Tier: storedTierFlag | uint8(level)}, true
		}
	}
	for level := 1; level <= maxLevel; level++ {
		width := uint64(1) << (int(options.Height) + level*levelHeight)
		for _, stored := range x.storedRuns {
			if last := stored.First - 1 + width; last%width == 0 && stored.Last < last && last <= storedPosition {
				return run{First: stored.First, Last: last, Tier: storedTierFlag | uint8(level)}, true
			}
		}
	}
	return run{}, false
}

// getReplacementID returns the ID of the temporary index from which a run of index id is repaired.
func getReplacementID(id uint64) uint64 { return ^id }

// repairRun indexes the positions of damaged again, unless another replica has restored its parts.
func (x *Index) repairRun(ctx context.Context, damaged run, options OffloadOptions) error {
	var err error
	for _, table := range []Table{TableKey, TableSequence} {
		if err == nil {
			err = x.scrubParts(ctx, damaged, table, func(ctx context.Context, _ int) error { return ctx.Err() })
		}
	}
	if failure, _ := errors.AsType[storeError](err); errors.Is(failure.cause, derived.ErrDamaged) {
		err = x.replaceRun(ctx, damaged, options)
	}
	if err == nil {
		x.damagedRuns.Delete(damaged)
	}
	return err
}

func (x *Index) replaceRun(ctx context.Context, damaged run, options OffloadOptions) error {
	replacement, err := x.database.OpenIndex(getReplacementID(x.id), damaged.First-1, damaged.First-1)
	if err != nil {
		return err
	}
	if err = options.AddPostings(replacement, damaged.First, damaged.Last); err == nil {
		err = replacement.Sync()
	}
	if err == nil {
		err = x.storeRun(ctx, replacement, run{First: damaged.First, Last: damaged.Last, Tier: damaged.Tier ^ repairedTierFlag}, options)
	}
	return errors.Join(err, replacement.Close(), x.database.use(func() error { return x.database.deleteKeys(replacement.id) }))
}

// storeRun writes output from the runs of source, and makes it replace the stored runs of x that it covers.
func (x *Index) storeRun(ctx context.Context, source *Index, output run, options OffloadOptions) error {
	boundaries, err := options.ListBoundaries(output.First, output.Last)
	if err != nil {
		return err
	}
	return source.readSnapshot(TableKey, output.Last, func(view *snapshot) error {
		// The database may have been reset since the plan.
		if getLastPosition(view.runs) < output.Last || x.GetStoredPosition()+1 < output.First {
			return ErrIncomplete
		}
		writer := x.newRunWriter(output)
		defer writer.batch.Close() //nolint:errcheck // Only releases memory.
		// An attempt that the store interrupted has left pages.
		err := deleteRuns(writer.batch, x.id, output, output)
		sequenced := positionSet{output.First, make([]uint64, (output.Last-output.First)/64+1)}
		for table := Table(0); table < tableCount && err == nil; table++ {
			err = view.storeTable(ctx, &partWriter{runWriter: writer, store: x.store, table: table, boundaries: boundaries}, sequenced)
		}
		if err != nil {
			return err
		}
		return x.commitStoredRun(writer)
	})
}

// UnsequencedTerm has a posting in TableKind of a stored run for each position without one in TableSequence.
// So a record's verdict needs no part, and a lost segment can be restored before the parts that are built from it.
var UnsequencedTerm = Term{High: math.MaxUint64}

// positionSet is a bitmap of the positions from first on.
type positionSet struct {
	first uint64
	words []uint64
}

func (s positionSet) addPostings(postings []Posting) {
	for _, posting := range postings {
		offset := posting.Position - s.first
		s.words[offset/64] |= 1 << (offset % 64)
	}
}

// listMissing returns a posting of term for each position up to last that is not in the set.
func (s positionSet) listMissing(term Term, last uint64) (postings []Posting) {
	for offset := range last + 1 - s.first {
		if s.words[offset/64]&(1<<(offset%64)) == 0 {
			postings = append(postings, Posting{term, s.first + offset})
		}
	}
	return postings
}

// storeTable fills sequenced from TableSequence, and reads it for TableKind, which follows.
func (s *snapshot) storeTable(ctx context.Context, writer *partWriter, sequenced positionSet) error {
	var cursors []*cursor
	for _, input := range s.runs {
		if !input.hasTable(writer.table) || input.Last < writer.run.First || s.getFirstPosition(input) > writer.run.Last {
			continue
		}
		iterator, err := s.iterator.Clone(pebble.CloneOptions{})
		if err != nil {
			return err
		}
		defer iterator.Close() //nolint:errcheck // The cursor reports the iterator's errors.
		source := newCursor(iterator, s.index.id, input, writer.table)
		source.first, source.last = max(s.getFirstPosition(input), writer.run.First), min(input.Last, writer.run.Last)
		source.readBlock = s.index.newPartReader()
		cursors = append(cursors, source)
	}
	err := s.index.mergeCursors(cursors, func(postings []Posting) error {
		if !writer.table.isRemote() {
			return writer.writePostings(writer.table, postings)
		}
		if writer.table == TableSequence {
			sequenced.addPostings(postings)
		}
		return cmp.Or(ctx.Err(), writer.writeBlock(ctx, postings))
	})
	// Stored inputs have these postings already.
	if err == nil && writer.table == TableKind && writer.run.First > s.storedPosition {
		err = writer.writePostings(TableKind, sequenced.listMissing(UnsequencedTerm, writer.run.Last))
	}
	if err == nil {
		err = writer.finishPart(ctx)
	}
	if err != nil {
		return err
	}
	return writer.finishTable(writer.table)
}

func (x *Index) commitStoredRun(writer *runWriter) error {
	if err := writer.commitPages(); err != nil {
		return err
	}
	kept, replaced := []run{writer.run}, []run{}
	for _, stored := range x.listStoredRuns() {
		if stored.Last < writer.run.First || stored.First > writer.run.Last {
			kept = append(kept, stored)
		} else {
			replaced = append(replaced, stored)
		}
	}
	slices.SortFunc(kept, func(a, b run) int { return cmp.Compare(a.First, b.First) })
	err := x.removeRuns(func() []run {
		x.storedRuns = kept
		return replaced
	})
	if err != nil {
		return err
	}
	return x.removeCoveredRuns()
}

// countCoveredRuns returns how many of the first local runs only stored runs are read for, and no merge uses. The caller holds x.mutex.
func (x *Index) countCoveredRuns() (count int) {
	for count < len(x.runs) && x.runs[count].Last <= getLastPosition(x.storedRuns) && !x.mergingTiers[x.runs[count].Tier] {
		count++
	}
	return count
}

func (x *Index) removeCoveredRuns() error {
	x.mutex.Lock()
	count := x.countCoveredRuns()
	x.mutex.Unlock()
	if count == 0 {
		return nil
	}
	return x.removeRuns(func() (covered []run) {
		count = x.countCoveredRuns()
		covered, x.runs = x.runs[:count], x.runs[count:]
		return covered
	})
}

// removeRuns calls update with x.mutex held, and deletes the pages of the runs that it has removed.
func (x *Index) removeRuns(update func() (removed []run)) error {
	batch := x.database.pebble.NewBatch()
	defer batch.Close() //nolint:errcheck // Only releases memory.
	var removed []run
	err := x.commitManifest(batch, pebble.NoSync, func() {
		removed = update()
		for _, source := range removed {
			_ = deleteRuns(batch, x.id, source, source) // Only an indexed batch can fail.
		}
	})
	// Pebble would free the pages only once later writes had filled its first level.
	for i := 0; i < len(removed) && err == nil; i++ {
		err = x.database.pebble.Compact(x.lifetime, removed[i].makePrefix(x.id), append(removed[i].makePrefix(x.id), byte(tableCount)), false)
	}
	return err
}

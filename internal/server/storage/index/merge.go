package index

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	mergeFanIn = 8
	// maxRunRecordCount bounds the duration and the temporary space of one merge.
	maxRunRecordCount = 1 << 30
	// minReclaimRecordCount is the size of a merge whose inputs are worth freeing at once.
	minReclaimRecordCount = 1 << 21
)

// startMerges starts a goroutine for each tier that has enough adjacent runs.
// Tiers merge concurrently, so that small runs do not accumulate behind a long
// merge. The caller holds x.mutex.
func (x *Index) startMerges() {
	for start := 0; start+mergeFanIn <= len(x.runs) && !x.closed.Load(); start++ {
		inputs := x.runs[start : start+mergeFanIn]
		tier := inputs[0].Tier
		if x.mergingTiers[tier] || inputs[mergeFanIn-1].Last-inputs[0].First >= maxRunRecordCount ||
			slices.ContainsFunc(inputs, func(input run) bool { return input.Tier != tier }) {
			continue
		}
		x.mergingTiers[tier] = true
		generation := x.database.generation
		x.background.Go(func() {
			err := x.database.use(func() error { return x.mergeRuns(inputs, generation) })
			x.mutex.Lock()
			defer x.mutex.Unlock()
			delete(x.mergingTiers, tier)
			if err == nil {
				x.startMerges()
			}
		})
	}
}

// mergeRuns replaces inputs by one run, unless the database was reset after generation.
func (x *Index) mergeRuns(inputs []run, generation uint64) error {
	if generation != x.database.generation {
		return nil
	}
	first, last := inputs[0], inputs[len(inputs)-1]
	writer := x.newRunWriter(run{First: first.First, Last: last.Last, Tier: first.Tier + 1})
	defer writer.batch.Close() //nolint:errcheck // Only releases memory.
	for table := range tableCount {
		if err := x.mergeTable(writer, inputs, table); err != nil {
			return err
		}
	}
	if err := writer.commitPages(); err != nil {
		return err
	}
	if err := deleteRuns(writer.batch, x.id, first, last); err != nil {
		return err
	}
	err := x.commitManifest(writer.batch, pebble.NoSync, func() {
		start := slices.Index(x.runs, first)
		x.runs = slices.Concat(x.runs[:start], []run{writer.run}, x.runs[start+len(inputs):])
	})
	if err == nil && last.Last-first.First >= minReclaimRecordCount {
		// Pebble frees the inputs only once their deletion has left its memory table.
		_, err = x.database.pebble.AsyncFlush()
	}
	return err
}

func (x *Index) mergeTable(writer *runWriter, inputs []run, table Table) error {
	var cursors []*cursor
	for _, input := range inputs {
		if !input.hasTable(table) {
			continue
		}
		iterator, err := x.database.pebble.NewIter(nil)
		if err != nil {
			return err
		}
		defer iterator.Close() //nolint:errcheck // The cursor reports the iterator's errors.
		cursors = append(cursors, newCursor(iterator, x.id, input, table))
	}
	if err := x.mergeCursors(cursors, func(postings []Posting) error { return writer.writePostings(table, postings) }); err != nil {
		return err
	}
	return writer.finishTable(table)
}

// mergeCursors passes the postings of cursors to write in order, blockPostingCount at a time.
func (x *Index) mergeCursors(cursors []*cursor, write func([]Posting) error) error {
	for _, source := range cursors {
		if err := source.seek(Posting{}); err != nil {
			return err
		}
		if len(source.remaining) == 0 {
			return errMalformedPage
		}
	}
	merged := make([]Posting, 0, blockPostingCount)
	for len(cursors) > 0 {
		smallest := 0
		for candidate := 1; candidate < len(cursors); candidate++ {
			if cursors[candidate].remaining[0].isBefore(cursors[smallest].remaining[0]) {
				smallest = candidate
			}
		}
		source := cursors[smallest]
		if posting := source.remaining[0]; posting.Position >= source.first && posting.Position <= source.last {
			merged = append(merged, posting)
		}
		if err := source.advance(); err != nil {
			return err
		}
		if len(source.remaining) == 0 {
			cursors = slices.Delete(cursors, smallest, smallest+1)
		}
		if len(merged) == cap(merged) || len(cursors) == 0 && len(merged) > 0 {
			if x.closed.Load() || x.database.damaged.Load() {
				return errInterrupted
			}
			if err := write(merged); err != nil {
				return err
			}
			merged = merged[:0]
		}
	}
	return nil
}

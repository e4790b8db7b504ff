package index

import (
	"maps"
	"slices"
)

// maxRunFilterBytes bounds the filters of all of a node's runs, which then cover 32 million postings.
const maxRunFilterBytes = 64 << 20

// runFilters holds a Bloom filter of TableKey for each local run, with which the lookup of an absent or evicted key reads no page
// of that run. PollLast builds the missing filters in the background, so a shard without conditions has none.
// A nil filter matches every term, and marks a run that exceeded maxRunFilterBytes. The map is replaced, never modified.
type runFilters map[run]termFilter

// startFilterBuild starts buildFilters if a local run lacks its filter.
func (x *Index) startFilterBuild() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isBuildingFilters || x.closed.Load() || !slices.ContainsFunc(x.runs, x.filters.lacksRun) {
		return
	}
	x.isBuildingFilters = true
	x.background.Go(func() {
		_ = x.readSnapshot(TableKey, 0, x.buildFilters) // A lookup meets the same error, and reports it.
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.isBuildingFilters = false
	})
}

func (f runFilters) lacksRun(source run) bool {
	_, found := f[source]
	return !found
}

// buildFilters gives each local run of view a filter, the newest first, and drops those of all other runs.
func (x *Index) buildFilters(view *snapshot) error {
	localRuns := view.runs[view.storedRunCount:]
	x.updateFilters(func(filters runFilters) {
		maps.DeleteFunc(filters, func(source run, _ termFilter) bool { return !slices.Contains(localRuns, source) })
	})
	for _, source := range slices.Backward(localRuns) {
		if !view.filters.lacksRun(source) {
			continue
		}
		filter, err := view.buildRunFilter(source)
		if err != nil || x.closed.Load() {
			return err
		}
		x.updateFilters(func(filters runFilters) { filters[source] = filter })
	}
	return nil
}

// updateFilters replaces x.filters by a copy that update has changed, and charges the difference to the node.
func (x *Index) updateFilters(update func(runFilters)) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	updated := runFilters{}
	maps.Copy(updated, x.filters)
	update(updated)
	x.database.filterBytes.Add(updated.countBytes() - x.filters.countBytes())
	x.filters = updated
}

func (f runFilters) countBytes() (byteCount int64) {
	for _, filter := range f {
		byteCount += 8 * int64(len(filter))
	}
	return byteCount
}

// buildRunFilter returns nil if source has no keys, or if its filter would exceed the node's budget.
func (s *snapshot) buildRunFilter(source run) (termFilter, error) {
	if !source.hasTable(TableKey) {
		return nil, nil
	}
	reader, postingCount := s.newCursor(s.iterator, source), 0
	freeBytes := maxRunFilterBytes - s.index.database.filterBytes.Load()
	err := reader.visitPages(func(page []Posting) bool {
		postingCount += len(page)
		return 8*int64(postingCount/postingsPerFilterWord) < freeBytes && !s.index.closed.Load()
	})
	if err != nil || len(reader.remaining) > 0 {
		return nil, err
	}
	filter := newTermFilter(postingCount)
	return filter, reader.visitPages(func(page []Posting) bool {
		filter.addPostings(page)
		return true
	})
}

// visitPages calls visit with each page from the table's start, until visit returns false. c.remaining is then that page.
func (c *cursor) visitPages(visit func([]Posting) bool) error {
	err := c.loadPage(Posting{})
	for err == nil && len(c.remaining) > 0 && visit(c.remaining) {
		last := c.remaining[len(c.remaining)-1]
		err = c.loadPage(Posting{last.Term, last.Position + 1})
	}
	return err
}

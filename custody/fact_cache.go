package custody

// The fact cache has all facts of the stored keys whose rows do not suffice: those that have had a row expire, or have dropped facts.
//
// Invariants:
//  1. An entry covers every event of its key: those up to startPosition from one proved history read or from a complete row,
//     and later ones from the view, which appends them to the tail before it commits them.
//  2. The commit of a tombstone drops the entries of its targets. So no read at or after a tombstone gets what it erased.
//  3. A read that fails leaves no entry, and its queries get an error, never an empty state.
//  4. Applying only copies events. Queries reduce them, outside the mutex that applying takes.
//  5. The entries take at most maxFactCacheBytes, or else there is one. The cache is part of no snapshot or digest.

import (
	"bytes"
	"container/list"
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/view"
)

const (
	// maxFactCacheBytes bounds the cache of one shard.
	maxFactCacheBytes = 256 << 20
	// stateOverheadBytes estimates the memory of a timedState or of an event in a tail, without facts and payload.
	stateOverheadBytes = 384
	// maxStateCount is the number of a key's latest entries whose positions a read can select.
	maxStateCount = 64
	// maxConcurrentFetches bounds the history reads of one shard's cache.
	maxConcurrentFetches = 32
	// minMemoBytes is the size from which an entry keeps its merged facts.
	minMemoBytes = 8 << 10
)

// ErrIndexIncomplete reports that a query's context ended while the view was building an index or reading histories. The next query continues from there.
var ErrIndexIncomplete = view.ErrIndexIncomplete

// timedState is the state of a key from position until the next timedState.
type timedState struct {
	position uint64
	reducer  rules.HistoryReducer
	// byteCount is that of the last payload.
	byteCount int
}

// timeline is a view.HistoryReducer that keeps the state at each position from that of its first element on.
type timeline struct {
	states []timedState
	// linkPosition is that of the last link in the history read, which can follow the read's end.
	linkPosition uint64
}

func newTimeline(position uint64) *timeline {
	return &timeline{states: []timedState{{position: position, reducer: rules.HistoryReducer{KeepsAllFacts: true}}}}
}

func (t *timeline) getLast() *timedState { return &t.states[len(t.states)-1] }

func (t *timeline) AddEvent(event *view.Event) {
	isLink := event.Type == entry.LinkType
	if isLink && event.FindErasure == nil && event.Position <= t.linkPosition {
		return
	}
	if event.Position > t.getLast().position {
		// The copies share their facts, to which only the last one appends.
		t.states = append(t.states, timedState{position: event.Position, reducer: t.getLast().reducer})
	}
	t.getLast().reducer.AddEvent((*rules.Event)(event))
	t.getLast().byteCount = len(event.Payload)
	if isLink && event.FindErasure != nil {
		// The states before a link may lack its original, whose erasure applies to every position.
		t.states, t.linkPosition = t.states[len(t.states)-1:], event.Position
	}
}

// EraseKey applies to every position.
func (t *timeline) EraseKey(position uint64) {
	t.getLast().reducer.EraseKey(position)
	t.states = []timedState{{position: t.states[0].position, reducer: t.getLast().reducer}}
}

// factFetch is one history read, for the entries of several keys. err is set before done is closed.
type factFetch struct {
	done chan struct{}
	err  error
}

func (f *factFetch) isDone() bool {
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}

type cacheEntry struct {
	keyHash       entry.KeyHash
	startPosition uint64
	// fetch is nil for an entry from a row, which is valid only for a key that has never been removed.
	fetch *factFetch

	// factCache.mutex guards these. element is nil once the entry is dropped.
	element               *list.Element
	tail                  []view.Event
	tailBytes, stateBytes int

	// mutex guards these, once fetch is done. mergedFacts are those of the states whose GetUnmergedBytes is unmergedBytes.
	mutex         sync.Mutex
	timeline      *timeline
	mergedFacts   rules.FactList
	unmergedBytes int
}

// factCache is the cache of one shard. The zero value is empty.
type factCache struct {
	// position is that of the last entry that the view has announced. It is stored before entryCount is loaded, and an
	// insertion does the reverse, so each event is at or before an entry's startPosition, or reaches its tail.
	position   atomic.Uint64
	entryCount atomic.Int64
	// lastFailure is the error of the last history read, or nil.
	lastFailure atomic.Pointer[error]
	// keepsFullRows is set once the shard has an index, which needs the facts of rows that nobody gets.
	keepsFullRows atomic.Bool

	mutex   sync.Mutex
	entries map[entry.KeyHash]*cacheEntry
	// recency has the entries, the latest read first.
	recency    list.List
	byteCount  int
	fetchSlots chan struct{}
}

// OnPosition implements view.EventObserver.
func (c *factCache) OnPosition(position uint64) { c.position.Store(position) }

// IsWatchingAny implements view.EventObserver.
func (c *factCache) IsWatchingAny() bool { return c.entryCount.Load() != 0 }

// IsWatching implements view.EventObserver.
func (c *factCache) IsWatching(keyHash entry.KeyHash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[keyHash] != nil
}

// OnEvent implements view.EventObserver.
func (c *factCache) OnEvent(keyHash entry.KeyHash, event *view.Event) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.entries[keyHash]; cached != nil && event.Position > cached.startPosition {
		copied := *event
		copied.Key, copied.Payload = bytes.Clone(event.Key), bytes.Clone(event.Payload)
		cached.tail = append(cached.tail, copied)
		c.resizeEntry(cached, cached.tailBytes+stateOverheadBytes+len(event.Key)+len(event.Payload), cached.stateBytes)
		if cached.tailBytes > maxFactCacheBytes {
			c.dropEntry(cached)
		}
	}
}

// OnErase implements view.ErasureObserver.
func (c *factCache) OnErase(keyHash entry.KeyHash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dropEntry(c.entries[keyHash])
}

// dropEntry accepts nil. A query that has the entry still gets the events up to its position.
func (c *factCache) dropEntry(cached *cacheEntry) {
	if cached != nil && cached.element != nil {
		c.recency.Remove(cached.element)
		delete(c.entries, cached.keyHash)
		cached.element, c.byteCount = nil, c.byteCount-cached.tailBytes-cached.stateBytes
		c.entryCount.Add(-1)
	}
}

func (c *factCache) resizeEntry(cached *cacheEntry, tailBytes, stateBytes int) {
	if cached.element != nil {
		c.byteCount += tailBytes + stateBytes - cached.tailBytes - cached.stateBytes
	}
	cached.tailBytes, cached.stateBytes = tailBytes, stateBytes
	for c.byteCount > maxFactCacheBytes && c.recency.Len() > 1 {
		c.dropEntry(c.recency.Back().Value.(*cacheEntry))
	}
}

// insertEntry adds an entry as the first to be evicted. The caller sets its startPosition.
func (c *factCache) insertEntry(keyHash entry.KeyHash, fetch *factFetch) *cacheEntry {
	c.dropEntry(c.entries[keyHash])
	if c.entries == nil {
		c.entries = map[entry.KeyHash]*cacheEntry{}
	}
	cached := &cacheEntry{keyHash: keyHash, fetch: fetch}
	c.entries[keyHash], cached.element = cached, c.recency.PushBack(cached)
	c.entryCount.Add(1)
	return cached
}

// addRow creates an entry from a row with HasAllFacts that the view is committing, so that the facts that it drops later need no history read.
func (c *factCache) addRow(keyHash entry.KeyHash, encoded []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[keyHash] != nil {
		return
	}
	row, _ := rules.DecodeState(bytes.Clone(encoded)) // The caller has decoded it.
	cached := c.insertEntry(keyHash, nil)
	cached.startPosition = row.LastPosition
	cached.timeline = &timeline{states: []timedState{{position: cached.startPosition, reducer: rules.ContinueState(row)}}}
	c.resizeEntry(cached, 0, stateOverheadBytes+len(encoded))
}

// factRequest asks for all facts of a stored key.
type factRequest struct {
	spelling string
	keyHash  entry.KeyHash
	// mayBeRemoved is the result of view.RemovedKeys.MayContain.
	mayBeRemoved bool
}

// findEntry returns the entry that can answer request, or nil. The caller holds c.mutex.
func (c *factCache) findEntry(request factRequest) *cacheEntry {
	cached := c.entries[request.keyHash]
	if cached == nil || cached.fetch == nil && request.mayBeRemoved {
		return nil
	}
	c.recency.MoveToFront(cached.element)
	return cached
}

// findState returns the state at position, if the cache has it. It never waits for a replica.
func (c *factCache) findState(request factRequest, position uint64) (_ []byte, found bool) {
	c.mutex.Lock()
	cached := c.findEntry(request)
	c.mutex.Unlock()
	if cached == nil || cached.fetch != nil && (!cached.fetch.isDone() || cached.fetch.err != nil) {
		return nil, false
	}
	return c.encodeState(cached, position)
}

// encodeState reduces the tail of a loaded entry, and returns its state at position unless that is too early.
func (c *factCache) encodeState(cached *cacheEntry, position uint64) (encoded []byte, found bool) {
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	c.mutex.Lock()
	tail, tailBytes := cached.tail, cached.tailBytes
	cached.tail = nil
	c.mutex.Unlock()
	t := cached.timeline
	for index := range tail {
		t.AddEvent(&tail[index])
	}
	index := sort.Search(len(t.states), func(index int) bool { return t.states[index].position > position }) - 1
	if found = index >= 0; found {
		encoded = cached.encodeReducer(&t.states[index].reducer)
	}
	t.states = slices.Delete(t.states, 0, max(len(t.states)-maxStateCount, 0))
	if cap(t.states) > 4*maxStateCount {
		t.states = slices.Clone(t.states)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.resizeEntry(cached, cached.tailBytes-tailBytes, cached.estimateStateBytes())
	return encoded, found
}

func (e *cacheEntry) encodeReducer(reducer *rules.HistoryReducer) []byte {
	unmergedBytes := reducer.GetUnmergedBytes()
	if unmergedBytes >= minMemoBytes && unmergedBytes == e.unmergedBytes {
		return reducer.EncodeStateWith(e.mergedFacts)
	}
	encoded := reducer.EncodeState()
	if unmergedBytes >= minMemoBytes {
		decoded, _ := rules.DecodeState(encoded) // The reducer wrote it.
		e.mergedFacts, e.unmergedBytes = bytes.Clone(decoded.Facts), unmergedBytes
	}
	return encoded
}

func (e *cacheEntry) estimateStateBytes() int {
	byteCount := e.timeline.getLast().reducer.GetUnmergedBytes()*5/4 + len(e.mergedFacts)
	for index := range e.timeline.states {
		byteCount += stateOverheadBytes + e.timeline.states[index].byteCount
	}
	return byteCount
}

// readStates returns the state of each of requests at position, by spelling. A history read that it starts continues after ctx has ended.
func (c *factCache) readStates(ctx context.Context, v *view.View, shard entry.ShardName, requests []factRequest, position uint64) (map[string][]byte, error) {
	states, earlyKeys := map[string][]byte{}, []string(nil)
	for part := range slices.Chunk(requests, rowsPerStep) {
		entries, err := c.getOrFetchEntries(ctx, v, shard, part, position)
		if err != nil {
			return nil, err
		}
		for index, cached := range entries {
			if err := c.waitForFetch(ctx, cached.fetch); err != nil {
				return nil, err
			}
			var found bool
			if states[part[index].spelling], found = c.encodeState(cached, position); !found {
				earlyKeys = append(earlyKeys, part[index].spelling)
			}
		}
	}
	if len(earlyKeys) == 0 {
		return states, nil
	}
	timelines, err := view.ReadHistories(ctx, v, shard, earlyKeys, position, func() *timeline { return newTimeline(math.MaxUint64) })
	for spelling, t := range timelines {
		states[spelling] = t.getLast().reducer.EncodeState()
	}
	return states, convertFetchError(err)
}

// waitForFetch accepts nil.
func (c *factCache) waitForFetch(ctx context.Context, fetch *factFetch) error {
	if fetch == nil {
		return nil
	}
	if !fetch.isDone() {
		select {
		case <-fetch.done:
		case <-ctx.Done():
			return c.explainTimeout()
		}
	}
	return fetch.err
}

// explainTimeout returns the error of a query whose context has ended before a history read.
func (c *factCache) explainTimeout() error {
	if failure := c.lastFailure.Swap(nil); failure != nil {
		return *failure
	}
	return ErrIndexIncomplete
}

// getOrFetchEntries returns the entry of each of requests, and starts one history read for those that the cache lacks.
func (c *factCache) getOrFetchEntries(ctx context.Context, v *view.View, shard entry.ShardName, requests []factRequest, position uint64) ([]*cacheEntry, error) {
	entries := make([]*cacheEntry, len(requests))
	c.mutex.Lock()
	for index, request := range requests {
		entries[index] = c.findEntry(request)
	}
	if c.fetchSlots == nil {
		c.fetchSlots = make(chan struct{}, maxConcurrentFetches)
	}
	c.mutex.Unlock()
	if !slices.Contains(entries, nil) {
		return entries, nil
	}
	select {
	case c.fetchSlots <- struct{}{}:
	case <-ctx.Done():
		return nil, c.explainTimeout()
	}
	fetch, missing := &factFetch{done: make(chan struct{})}, map[string]*cacheEntry{}
	c.mutex.Lock()
	for index, request := range requests {
		if entries[index] = c.findEntry(request); entries[index] == nil {
			entries[index] = c.insertEntry(request.keyHash, fetch)
			c.recency.MoveToFront(entries[index].element)
			missing[request.spelling] = entries[index]
		}
	}
	// The view announces no position until the entry after its start.
	endPosition := max(c.position.Load(), position)
	for _, cached := range missing {
		cached.startPosition = endPosition
	}
	c.mutex.Unlock()
	runFetch := func(ctx context.Context) {
		defer func() { <-c.fetchSlots }()
		c.fetchEntries(ctx, v, shard, fetch, missing, position, endPosition)
	}
	if !v.StartTask(fmt.Sprintf("custody.facts %p", fetch), runFetch) {
		runFetch(ctx)
	}
	return entries, nil
}

// fetchEntries loads entries with their histories up to endPosition, and with their states from minPosition on.
func (c *factCache) fetchEntries(ctx context.Context, v *view.View, shard entry.ShardName, fetch *factFetch, entries map[string]*cacheEntry, minPosition, endPosition uint64) {
	defer close(fetch.done)
	spellings := make([]string, 0, len(entries))
	for spelling := range entries {
		spellings = append(spellings, spelling)
	}
	timelines, err := view.ReadHistories(ctx, v, shard, spellings, endPosition, func() *timeline { return newTimeline(minPosition) })
	if fetch.err = convertFetchError(err); err != nil {
		c.lastFailure.Store(&fetch.err)
	} else {
		c.lastFailure.Store(nil)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for spelling, cached := range entries {
		if cached.timeline = timelines[spelling]; err != nil {
			c.dropEntry(cached)
		} else {
			c.resizeEntry(cached, cached.tailBytes, cached.estimateStateBytes())
		}
	}
}

// convertFetchError returns entry.CodeNotReady for a history read that another attempt or view may complete.
func convertFetchError(err error) error {
	if err == nil || !retry.IsRetriable(entry.GetCode(err)) {
		return err
	}
	return entry.Errorf(entry.CodeNotReady, "the answer needs events that are not in the view's rows: %v", err)
}

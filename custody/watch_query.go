package custody

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/view"
)

// holdingsReads bounds the watchers that list holdings at a time, and so their temporary memory.
var holdingsReads = semaphore.NewWeighted(int64(4 * runtime.GOMAXPROCS(0)))

// watcher is a Reader's query that gets a wakeup whenever a row that its answer depends on has changed. One goroutine uses it.
type watcher struct {
	view    *view.View
	options WatchOptions
	reader  Reader
	// shards is in the order of reader.Queries.
	shards  []*shardWatch
	wakeups chan entry.ShardName
	// merger has the rows of an answer until subscribeToRows.
	merger *Merger
	// hasUntrackedInput reports that the answer also depends on history that no term covers, so each heartbeat reads it again.
	hasUntrackedInput bool
}

// newWatcher returns the watcher of names and their predecessors.
func newWatcher(ctx context.Context, v *view.View, names []entry.ShardName, options WatchOptions) (*watcher, error) {
	w := &watcher{view: v, options: options, wakeups: make(chan entry.ShardName, 1)}
	w.reader = Reader{
		Source: viewSource{v}, Log: v.GetClient(), Timeout: view.DefaultReadTimeout, RequiresCurrentRows: v.GetClient() != nil,
		OmitsSelfAssigned: options.OmitsSelfAssigned, onAnswer: func(merger *Merger) { w.merger = merger },
	}
	for _, name := range names {
		covered, err := ListCoveredShards(ctx, v, name)
		if err != nil {
			return nil, err
		}
		if w.reader.Predecessors = append(w.reader.Predecessors, covered[1:]...); !slices.Contains(names, covered[len(covered)-1]) {
			names = append(names, covered[1])
		}
	}
	for _, name := range names {
		w.reader.Queries = append(w.reader.Queries, Query{Shard: name})
		w.shards = append(w.shards, &shardWatch{shard: name, wakeups: w.wakeups, terms: map[string]bool{}})
	}
	return w, nil
}

func (w *watcher) removeTerms() {
	for _, shard := range w.shards {
		shard.removeTerms()
	}
}

// checkShards wakes the watcher if the view has started a shard afresh, or, with wakesIfAdvanced, has passed the answer's position.
// It waits for a commit that is in progress, so a later read reflects every change that has woken the watcher.
func (w *watcher) checkShards(ctx context.Context, wakesIfAdvanced bool) error {
	for index, shard := range w.shards {
		position := w.reader.Queries[index].MinPosition
		current, err := w.attachIndex(ctx, shard, position)
		if err != nil {
			return err
		}
		if len(shard.terms) == 0 || wakesIfAdvanced && current > position {
			shard.wakeWatcher()
		}
	}
	return nil
}

// attachIndex moves shard, without its terms, to the view's index if that is new. It returns the view's position.
func (w *watcher) attachIndex(ctx context.Context, shard *shardWatch, minPosition uint64) (uint64, error) {
	var current *index
	positions, err := w.view.ReadRows(ctx, view.Positions{shard.shard: minPosition}, func(reader *view.Reader) error {
		current, shard.shardID = reader.GetPartialIndex(shard.shard).(*index), reader.GetShardID(shard.shard)
		return nil
	})
	if err == nil && current != shard.index {
		shard.removeTerms()
		shard.index = current
	}
	return positions[shard.shard], err
}

// readAnswer runs the query at the view's current positions, and subscribes to its rows.
func (w *watcher) readAnswer(ctx context.Context, changedShard entry.ShardName) (_ *watchAnswer, err error) {
	if w.options.Party != "" {
		if err := holdingsReads.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer holdingsReads.Release(1)
	}
	ctx, cancel := context.WithTimeout(ctx, view.DefaultReadTimeout)
	defer cancel()
	for index, shard := range w.shards {
		query := &w.reader.Queries[index]
		if query.MinPosition, err = w.attachIndex(ctx, shard, query.MinPosition); err != nil {
			return nil, err
		}
	}
	answer := &watchAnswer{changedShard: changedShard, positions: view.Positions{}}
	if w.options.Key != "" {
		answer.shipment, err = w.reader.GetShipment(ctx, w.options.Key)
	} else {
		var holdings Holdings
		holdings, err = w.reader.ListHoldings(ctx, w.options.Party, "", 0)
		answer.heldKeys = holdings.Keys
	}
	if err != nil {
		return nil, err
	}
	for _, query := range w.reader.Queries {
		answer.positions[query.Shard] = query.MinPosition
	}
	return answer, w.subscribeToRows(ctx)
}

// subscribeToRows subscribes to what the last answer depends on. A change between that answer and a new term causes another read.
func (w *watcher) subscribeToRows(ctx context.Context) error {
	merger, needsCheck := w.merger, false
	w.merger, w.hasUntrackedInput = nil, false
	for _, shard := range w.shards {
		hasNewTerm, err := shard.setTerms(w.listTerms(merger, shard))
		if needsCheck = needsCheck || hasNewTerm; err != nil {
			return err
		}
		if w.options.Party != "" && !w.hasUntrackedInput {
			// Any new row may continue an expired one that names the party.
			if w.hasUntrackedInput, err = w.view.MayHaveExpiredRows(ctx, shard.shard, EndedRetention); err != nil {
				return err
			}
		}
	}
	if w.options.Key != "" && len(w.shards) > 1 {
		// resolveHold also reads the entries that open a port.
		for _, row := range merger.shipments {
			w.hasUntrackedInput = w.hasUntrackedInput || len(row.openHolds) != 0
		}
	}
	if !needsCheck {
		return nil
	}
	return w.checkShards(ctx, true)
}

// listTerms returns the terms in shard of the rows that merger has loaded, and of those that can become candidates of the party.
func (w *watcher) listTerms(merger *Merger, shard *shardWatch) map[string]bool {
	terms := map[string]bool{}
	addKeyHash := func(key string) {
		keyHash := entry.HashKey(shard.shardID, []byte(key))
		terms[keyHashPrefix+string(keyHash[:])] = true
	}
	for key := range merger.loadedKeys {
		key = epcis.NormalizeIdentifier(key)
		addKeyHash(key)
		prefix := rowPrefix
		if w.options.Party != "" {
			prefix, terms[parentPrefix+key] = factsPrefix, true
		}
		for _, address := range merger.findRow(key).addresses {
			if address.Key != key {
				// Holdings list a shipment under the spelling of its last event.
				prefix = rowPrefix
				addKeyHash(address.Key)
			}
		}
		terms[prefix+key] = true
	}
	if w.options.Party != "" {
		for _, term := range listPossibleHolderTerms(epcis.NormalizeIdentifier(w.options.Party)) {
			terms[term] = true
		}
		// The erasure of a withdrawal gives the row a holder's term.
		delete(terms, withdrawalTerm)
	}
	return terms
}

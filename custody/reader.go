package custody

import (
	"cmp"
	"context"
	"maps"
	"math"
	"reflect"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/view"
)

const (
	maxConcurrentShards = 16
	// maxHistoriesPerCall keeps a request that reads histories within a view's deadline.
	maxHistoriesPerCall = 256
	// maxRereadLevels exceeds the depth of real packings.
	maxRereadLevels = 8
)

// Reader computes every custody answer that involves more than one row: those of this package's functions, of the
// view's API and of the commands. It merges shards in the caller's process, so no record moves to another country's servers.
// Those receive only the hash of a key that the caller did not give and that their country's log does not name.
type Reader struct {
	Source Source
	// Log is nil only for a log in memory, which has no predecessor and one country.
	Log *client.Client
	// Timeout bounds the repetitions that RequiresCurrentRows causes.
	Timeout time.Duration
	// Queries has one element for each shard. An answer raises each MinPosition to the position that it reflects.
	Queries []Query
	// Predecessors are the shards of Queries that GetShipment reads last, from a head that it fetches after
	// reading the others. So a condition on a port's event covers no earlier event that the answer lacks.
	Predecessors []entry.ShardName
	// RequiresCurrentRows makes GetShipment and ListHoldings answer for each key from rows that were current at one instant.
	RequiresCurrentRows bool

	// answerRows is the latest result of readPredecessorsLast.
	answerRows []StoredRows
}

// queryShards returns the result of read for each shard.
func queryShards[Result any](ctx context.Context, r *Reader, read func(context.Context, *Query) (Result, error)) ([]Result, error) {
	if len(r.Queries) == 1 {
		result, err := read(ctx, &r.Queries[0])
		return []Result{result}, err
	}
	results := make([]Result, len(r.Queries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentShards)
	for index := range r.Queries {
		group.Go(func() (err error) {
			results[index], err = read(ctx, &r.Queries[index])
			return err
		})
	}
	return results, group.Wait()
}

func (r *Reader) readRows(ctx context.Context, keys []string, listsChildren, hasAllFacts bool) ([]StoredRows, error) {
	return queryShards(ctx, r, func(ctx context.Context, query *Query) (StoredRows, error) {
		return r.Source.ReadRows(ctx, query, keys, listsChildren, hasAllFacts)
	})
}

// readPredecessorsLast is readRows at new positions, in the order that Reader.Predecessors requires.
func (r *Reader) readPredecessorsLast(ctx context.Context, keys []string) ([]StoredRows, error) {
	groups := map[bool][]StoredRows{}
	for _, isPredecessor := range []bool{false, true} {
		rows, err := r.readShardGroup(ctx, keys, func(shard entry.ShardName) bool { return slices.Contains(r.Predecessors, shard) == isPredecessor }, isPredecessor)
		if err != nil {
			return nil, err
		}
		groups[isPredecessor] = rows
	}
	r.answerRows = slices.Concat(groups[false], groups[true])
	hasRows := func(rows StoredRows) bool { return len(rows.Rows) != 0 }
	needsValidation := len(r.Queries) > 1 && slices.ContainsFunc(r.answerRows, hasRows)
	if len(r.Queries) == 2 && len(r.Predecessors) == 1 {
		// A predecessor without rows had none during the earlier read of its port either.
		needsValidation = slices.ContainsFunc(groups[true], hasRows)
	}
	if r.RequiresCurrentRows && needsValidation {
		if err := r.validateAnswerRows(ctx, keys); err != nil {
			return nil, err
		}
	}
	return r.answerRows, nil
}

// validateAnswerRows updates answerRows until they were all current at one instant. It alternates between one
// shard and all others until the latter's rows are unchanged, and so were current during the intervening read.
func (r *Reader) validateAnswerRows(ctx context.Context, keys []string) error {
	// lastShard, unless empty, was read after all other shards.
	var lastShard entry.ShardName
	if len(r.Predecessors) == 1 {
		lastShard = r.Predecessors[0]
	}
	updateRows := func(isLast bool) (changedShard entry.ShardName, _ error) {
		latest, err := r.readShardGroup(ctx, keys, func(shard entry.ShardName) bool { return (shard == lastShard) == isLast }, true)
		if err != nil {
			return "", err
		}
		for _, rows := range latest {
			index := slices.IndexFunc(r.answerRows, func(previous StoredRows) bool { return previous.Shard == rows.Shard })
			if rows.Shard != "" && !reflect.DeepEqual(rows.Rows, r.answerRows[index].Rows) {
				r.answerRows[index], changedShard = rows, rows.Shard
			}
		}
		return changedShard, nil
	}
	for deadline := time.Now().Add(r.Timeout); !time.Now().After(deadline); {
		changedShard, err := updateRows(false)
		if err != nil || changedShard == "" {
			return err
		}
		// Of two shards, changedShard has just been read alone.
		if lastShard = changedShard; len(r.Queries) > 2 {
			if _, err := updateRows(true); err != nil {
				return err
			}
		}
	}
	return entry.Errorf(entry.CodeNotReady, "the rows of key %q changed in several shards during every read for %s; try again", keys[0], r.Timeout)
}

// readShardGroup reads, at new positions, the shards for which isSelected returns true.
// With fetchesHeads, each position is at least that of a head that it fetches.
func (r *Reader) readShardGroup(ctx context.Context, keys []string, isSelected func(entry.ShardName) bool, fetchesHeads bool) ([]StoredRows, error) {
	return queryShards(ctx, r, func(ctx context.Context, query *Query) (StoredRows, error) {
		if !isSelected(query.Shard) {
			return StoredRows{}, nil
		}
		if query.IsPinned = false; fetchesHeads {
			head, _, err := r.Log.GetHead(ctx, query.Shard, 0)
			if err != nil {
				return StoredRows{}, err
			}
			query.MinPosition = max(query.MinPosition, head.Size)
		}
		return r.Source.ReadRows(ctx, query, keys, false, false)
	})
}

func (r *Reader) listMinPositions() view.Positions {
	minPositions := view.Positions{}
	for _, query := range r.Queries {
		minPositions[query.Shard] = query.MinPosition
	}
	return minPositions
}

func (r *Reader) unpinPositions() {
	for index := range r.Queries {
		r.Queries[index].IsPinned = false
	}
}

// loadAncestry returns the rows of key and its ancestors. With each further level it reads all rows
// again, because a view needs the history of a busy row for an earlier position. Any writer can invent levels,
// so beyond maxRereadLevels it first finds all the keys, and then reads them again once.
func (r *Reader) loadAncestry(ctx context.Context, key string) (*Merger, error) {
	if local, isLocal := r.Source.(viewSource); isLocal && len(r.Queries) == 1 {
		// One read of a local shard covers all levels.
		r.unpinPositions()
		merger, rows, err := loadShipments(ctx, local.view, r.Queries[0].Shard, []string{key}, ReadOptions{MinPosition: r.Queries[0].MinPosition, followsQuantities: true, needsPayloads: true})
		r.Queries[0].PinPosition(rows.position)
		return merger, err
	}
	for keys, passCount := []string{key}, 1; ; passCount++ {
		r.unpinPositions()
		merger, levelCount := &Merger{FollowsQuantities: true}, 0
		err := merger.LoadKeys(keys, func(levelKeys []string) ([]StoredRows, error) {
			if levelCount++; levelCount == 1 {
				return r.readPredecessorsLast(ctx, levelKeys)
			}
			if keys = append(keys, levelKeys...); passCount < maxRereadLevels {
				return nil, nil
			}
			r.unpinPositions()
			return r.readRows(ctx, levelKeys, false, false)
		})
		if err != nil || levelCount == 1 {
			return merger, err
		}
	}
}

// completeAnswers calls answer, which queries merger, until no history can change its results.
func (r *Reader) completeAnswers(ctx context.Context, merger *Merger, listsChildren bool, answer func()) error {
	for {
		err := merger.CompleteAnswers(answer, func(keys []string, hasAllFacts bool) ([]StoredRows, error) {
			return r.readRows(ctx, keys, listsChildren, hasAllFacts)
		})
		if err != nil {
			return err
		}
		if hasErasure, err := r.loadKeyErasures(ctx, merger); err != nil || !hasErasure {
			return err
		}
	}
}

// loadKeyErasures reads the histories of the merger's unchecked keys, and reports whether any was erased.
func (r *Reader) loadKeyErasures(ctx context.Context, merger *Merger) (hasErasure bool, _ error) {
	keys := map[entry.ShardName][]string{}
	for _, query := range r.Queries {
		keys[query.Shard] = merger.TakeUncheckedKeys(query.Shard)
	}
	results, err := queryShards(ctx, r, func(ctx context.Context, query *Query) (StoredRows, error) {
		result := StoredRows{Shard: query.Shard}
		for part := range slices.Chunk(keys[query.Shard], maxHistoriesPerCall) {
			rows, err := r.Source.ReadRows(ctx, query, part, false, true)
			if err != nil {
				return result, err
			}
			result.Rows = append(result.Rows, rows.Rows...)
		}
		return result, nil
	})
	for _, rows := range results {
		isErased, addErr := merger.AddKeyErasures(rows)
		hasErasure, err = hasErasure || isErased, cmp.Or(err, addErr)
	}
	return hasErasure, err
}

// GetShipment returns the custody of key, or nil if no shard has its row and it has no hold.
func (r *Reader) GetShipment(ctx context.Context, key string) (shipment *Shipment, _ error) {
	if err := epcis.CheckQueryKey(key); err != nil {
		return nil, err
	}
	defer r.useCountrySource(key)()
	merger, err := r.loadAncestry(ctx, key)
	if err != nil {
		return nil, err
	}
	answer := func() { shipment = merger.GetShipment(key) }
	if err := r.completeAnswers(ctx, merger, false, answer); err != nil {
		return nil, err
	} else if r.Log == nil {
		return shipment, nil
	}
	queries := map[entry.ShardName]client.Query{}
	for _, query := range r.Queries {
		queries[query.Shard] = client.Query{To: query.MinPosition}
	}
	isChanged, err := merger.ResolveHolds(func(hold Hold, hasAllReleases bool) (Hold, bool, error) {
		return r.Log.ResolveHold(ctx, queries, hold, hasAllReleases)
	})
	if isChanged {
		err = r.completeAnswers(ctx, merger, false, answer)
	}
	if err != nil {
		return nil, err
	}
	return shipment, nil
}

// ListHoldings returns the keys after afterKey that party holds. A maxCount of 0 selects all.
func (r *Reader) ListHoldings(ctx context.Context, party, afterKey string, maxCount int) (Holdings, error) {
	if err := epcis.CheckQueryKey(party); err != nil {
		return Holdings{}, err
	}
	defer r.useCountrySource()()
	r.unpinPositions()
	if request := (PageRequest{Party: party, AfterKey: afterKey, MaxCount: maxCount}); len(r.Queries) == 1 {
		if holdings, hasLaterPage, err := r.listShardKeys(ctx, &r.Queries[0], request); !hasLaterPage {
			return holdings, err
		}
	} else if holdings, isListed, err := r.listJoinedPages(ctx, request); err != nil || isListed {
		return holdings, err
	}
	r.unpinPositions()
	holderTimes, staleKeys, err := r.mergeHoldings(ctx, party)
	for deadline := time.Now().Add(r.Timeout); err == nil && len(staleKeys) != 0; holderTimes, staleKeys, err = r.mergeHoldings(ctx, party) {
		if time.Now().After(deadline) {
			return Holdings{}, entry.Errorf(entry.CodeNotReady, "the custody of key %q or of its contents changed in several shards during every read for %s; try again", staleKeys[0], r.Timeout)
		}
		// The next positionBounds start at these heads.
		heads, err := r.fetchHeadPositions(ctx)
		if err != nil {
			return Holdings{}, err
		}
		r.raiseMinPositions(heads)
	}
	if err != nil {
		return Holdings{}, err
	}
	holdings := Holdings{Position: r.Queries[0].MinPosition, Keys: slices.DeleteFunc(slices.Sorted(maps.Keys(holderTimes)), func(key string) bool { return key <= afterKey })}
	if maxCount > 0 && len(holdings.Keys) > maxCount {
		holdings.Keys, holdings.IsTruncated = holdings.Keys[:maxCount], true
	}
	for _, key := range holdings.Keys {
		holdings.HolderTimes = append(holdings.HolderTimes, holderTimes[key])
	}
	return holdings, nil
}

// mergeHoldings returns the keys that party holds at new positions, and the result of findStaleKeys for those positions.
func (r *Reader) mergeHoldings(ctx context.Context, party string) (holderTimes map[string]time.Time, staleKeys []string, _ error) {
	var candidates []string
	bounds, err := r.boundPositions(ctx, func() error {
		// Later pages cover the candidates at the position of the first.
		lists, err := queryShards(ctx, r, func(ctx context.Context, query *Query) ([]string, error) {
			list, _, err := r.listShardKeys(ctx, query, PageRequest{Party: party, ListsCandidates: true})
			return list.Keys, err
		})
		candidates = slices.Concat(lists...)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	// Another row can have a later hand-over of a candidate, or the contents of one that is a container.
	merger := new(Merger)
	if err := r.loadCandidates(ctx, merger, party, candidates); err != nil {
		return nil, nil, err
	}
	if err := r.completeAnswers(ctx, merger, true, func() { holderTimes = merger.FindHeldKeys(party) }); err != nil {
		return nil, nil, err
	}
	staleKeys, err = r.findStaleKeys(ctx, merger, bounds)
	return holderTimes, staleKeys, err
}

// listShardKeys returns the holdings or the candidates in one shard, and pins query to the position of their first page.
// hasLaterPage reports that some keys are from a later position. A request.MaxCount of 0 selects all.
func (r *Reader) listShardKeys(ctx context.Context, query *Query, request PageRequest) (result Holdings, hasLaterPage bool, _ error) {
	result.IsTruncated, request.MaxCount = true, cmp.Or(request.MaxCount, math.MaxInt)
	for result.IsTruncated && request.MaxCount > 0 {
		page, err := r.Source.ListKeys(ctx, *query, request)
		if err != nil {
			return Holdings{}, false, err
		}
		// A view that is still reading histories returns a page that covers no keys.
		if !page.IsTruncated || len(page.Keys) != 0 {
			query.PinPosition(page.Position)
			hasLaterPage = hasLaterPage || page.Position != query.MinPosition
		}
		result = Holdings{query.MinPosition, append(result.Keys, page.Keys...), append(result.HolderTimes, page.HolderTimes...), page.IsTruncated}
		if len(page.Keys) != 0 {
			request.AfterKey, request.MaxCount = page.Keys[len(page.Keys)-1], request.MaxCount-len(page.Keys)
		}
	}
	return result, hasLaterPage, nil
}

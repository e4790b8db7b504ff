package custody

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/termtree"
	"github.com/ridgeway-exchange/chainlog/view"
)

// The terms of a keyIndex, and their prefixes. A holderIndex lists the spelling of a shipment's last event under
// holderPrefix, containerPrefix and openHoldTerm. All other postings have normalized keys.
const (
	// holderPrefix precedes the holder, with the time of its hand-over as the value, or in a candidateIndex any party of a hand-over.
	holderPrefix    = "h"
	containerPrefix = "i"
	openHoldTerm    = "o"
	// parentPrefix precedes a past or present parent, and hashedParentPrefix its computeTermHash.
	parentPrefix       = "c"
	hashedParentPrefix = "t"
	// historyPrefix starts the result of formatHistoryTerm.
	historyPrefix = "k"
	// evictedHolderPrefix precedes the rules.ComputeHolderBucket of an evicted hand-over.
	evictedHolderPrefix = "b"
	// anyHolderTerm lists the keys whose evicted links may give them or their children to any party.
	anyHolderTerm = "e"
	// withdrawalTerm lists the keys with an error declaration, which does not keep the withdrawn holder. The value is the last one's position.
	withdrawalTerm = "w"
	// unresolvedPrefix precedes each term of listHolderTerms that an unresolved key may have, and everyTerm.
	unresolvedPrefix = "u"
	everyTerm        = "*"
)

// maxPossibleTermCount is the number of holders past which an unresolved key may have any.
const maxPossibleTermCount = 256

// formatHistoryTerm returns the term of the keys whose postings depend on the history of a row.
func formatHistoryTerm(shard entry.ShardName, keyHash entry.KeyHash) string {
	return historyPrefix + string(keyHash[:]) + string(shard)
}

// listPossibleHolderTerms returns the terms of the keys that have had a hand-over to party, or that may have dropped one or a link.
func listPossibleHolderTerms(party string) []string {
	return []string{holderPrefix + party, evictedHolderPrefix + string(rules.ComputeHolderBucket([]byte(party))), anyHolderTerm}
}

// appendHolderTerms appends the terms of listPossibleHolderTerms that facts have.
func appendHolderTerms(terms []string, facts rules.FactList) []string {
	for f := range facts.VisitFacts {
		if f.GetKind() == rules.HandOver && len(f.GetValue()) != 0 {
			terms = append(terms, holderPrefix+string(f.GetValue()))
		} else if f.GetKind() == rules.EvictedHolders {
			for bucket := range f.ListHolderBuckets() {
				terms = append(terms, evictedHolderPrefix+string(bucket))
			}
		}
	}
	if facts.HasEvictedLink() {
		terms = append(terms, anyHolderTerm)
	}
	return terms
}

// findLastWithdrawal returns the position of the last error declaration in facts, or 0.
func findLastWithdrawal(facts rules.FactList) (position uint64) {
	for f := range facts.ListFacts(rules.Withdrawal) {
		position = max(position, f.GetOrder().GetPosition())
	}
	return position
}

// gapKind says why a read without replicas lacks facts of a key. The greatest applies.
type gapKind uint8

const (
	// gapDroppedFacts means that the row has dropped facts, or that the whole key may have been erased. The row names each party that those can give.
	gapDroppedFacts gapKind = iota + 1
	// gapPendingRow means that the row is being reduced again. That gives it no holder or parent that it
	// lacked before the erasure, except one that it has evicted or that a declaration has withdrawn.
	gapPendingRow
	// gapUnknownFacts means that the key may have any facts.
	gapUnknownFacts
)

// loadReport says what the reads of one batch have needed beside rows, by normalized key. Its methods accept nil.
type loadReport struct {
	// mayFetch allows history reads and waits. Without it, a read returns each row as it is, and reports a gap.
	mayFetch bool

	mutex          sync.Mutex
	gaps           map[string]gapKind
	historyTerms   map[string][]string
	hasExpiredRows map[string]bool
}

func (r *loadReport) isLocal() bool { return r != nil && !r.mayFetch }

func (r *loadReport) addGap(spelling string, kind gapKind) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := epcis.NormalizeIdentifier(spelling)
	r.gaps[key] = max(r.gaps[key], kind)
}

// addHistory records that the shipment of request.spelling depends on the history of request.keyHash.
func (r *loadReport) addHistory(shard entry.ShardName, request factRequest, mayHaveExpired bool) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := epcis.NormalizeIdentifier(request.spelling)
	r.historyTerms[key], r.hasExpiredRows[key] = append(r.historyTerms[key], formatHistoryTerm(shard, request.keyHash)), r.hasExpiredRows[key] || mayHaveExpired
}

// versionSource is the Source of one batch of a keyIndex.
type versionSource struct {
	viewSource
	version *view.Version
	report  *loadReport
}

func (s versionSource) ReadRows(ctx context.Context, query *Query, keys []string, _, hasAllFacts bool) (StoredRows, error) {
	rows := &rowSet{shard: query.Shard, options: ReadOptions{HasAllFacts: hasAllFacts, version: s.version, report: s.report}}
	stored, _, _, err := readLeadingRows(ctx, s.view, rows, keys, math.MaxInt)
	return stored, err
}

type resolvedKey struct {
	key      string
	postings []termtree.Posting
	data     keyData
	// isReusable reports that the postings stay right while the fingerprints of the key and of its ancestors do.
	isReusable bool
}

type resolvedBatch struct {
	keys []resolvedKey
	// dependencies is like that of indexUpdate.
	dependencies      map[string][]termtree.Posting
	combinedPositions view.Positions
}

// resolveKeys returns the postings of normalized keys at version. It reads nothing that an update changes.
func (x *keyIndex) resolveKeys(ctx context.Context, version *view.Version, keys []string, mayFetch bool) (batch resolvedBatch, _ error) {
	report := &loadReport{mayFetch: mayFetch, gaps: map[string]gapKind{}, historyTerms: map[string][]string{}, hasExpiredRows: map[string]bool{}}
	reader, merger := &Reader{Source: versionSource{viewSource{x.view}, version, report}}, &Merger{Shipments: make(map[string]*rules.MergedRow, len(keys))}
	for _, shard := range x.shards {
		reader.Queries = append(reader.Queries, Query{Shard: shard})
	}
	levelCount := 0
	err := merger.LoadKeys(keys, func(keys []string) ([]StoredRows, error) {
		if levelCount++; levelCount > 1 && x.kind == candidateIndex {
			return nil, nil
		}
		return reader.readRows(ctx, keys, false, false)
	})
	placements := make([]rules.Placement, len(keys))
	if err == nil && x.kind == holderIndex {
		err = reader.completeAnswers(ctx, merger, false, func() {
			for index, key := range keys {
				placements[index] = merger.FindPlacement(key)
			}
		})
	}
	if err != nil {
		return batch, err
	}
	batch.keys, batch.dependencies = make([]resolvedKey, len(keys)), map[string][]termtree.Posting{}
	for index, key := range keys {
		batch.keys[index] = x.buildPostings(merger, report, key, placements[index])
	}
	if x.kind == holderIndex && len(x.shards) > 1 {
		batch.combinedPositions = view.Positions{}
		for _, key := range keys {
			merger.RaiseCombinedPositions(key, batch.combinedPositions)
		}
	}
	for key := range report.historyTerms {
		if x.kind == holderIndex {
			batch.dependencies[key] = appendPostings(nil, key, x.appendDependencyTerms(nil, merger, report, key))
		}
	}
	return batch, nil
}

func appendPostings(postings []termtree.Posting, key string, terms []string) []termtree.Posting {
	postings = slices.Grow(postings, len(terms))
	for _, term := range terms {
		postings = append(postings, termtree.Posting{Term: term, Key: key})
	}
	return postings
}

func (x *keyIndex) appendDependencyTerms(terms []string, merger *Merger, report *loadReport, key string) []string {
	for _, parent := range merger.GetState(key).Facts.ListParents() {
		if terms = append(terms, parentPrefix+epcis.NormalizeIdentifier(parent)); x.kind == candidateIndex {
			terms = append(terms, hashedParentPrefix+computeTermHash(parent))
		}
	}
	return append(terms, report.historyTerms[key]...)
}

func (x *keyIndex) buildPostings(merger *Merger, report *loadReport, key string, placement rules.Placement) resolvedKey {
	resolved := resolvedKey{key: key, data: keyData{hasRow: merger.HasRowInMemory(key), hasExpiredRow: report.hasExpiredRows[key]}}
	terms := x.appendDependencyTerms(nil, merger, report, key)
	possibleTerms, isUnresolved := x.listUnresolvedTerms(merger, report, key)
	// The spelling of the last event can change with any event, if an expired row has another.
	resolved.isReusable = !isUnresolved && (placement.Key == key || placement.Key == "")
	switch facts := merger.GetState(key).Facts; {
	case isUnresolved:
		for _, term := range append(possibleTerms, everyTerm) {
			terms = append(terms, unresolvedPrefix+term)
		}
	case x.kind == candidateIndex:
		terms = appendHolderTerms(terms, facts)
		if position := findLastWithdrawal(facts); position != 0 {
			resolved.postings = append(resolved.postings, termtree.Posting{Term: withdrawalTerm, Key: key, Value: int64(position)})
		}
	default:
		resolved.postings = buildPlacementPostings(key, placement)
	}
	resolved.postings = appendPostings(resolved.postings, key, terms)
	return resolved
}

func buildPlacementPostings(key string, placement rules.Placement) (postings []termtree.Posting) {
	// Equal keys share their memory.
	if placement.Key != key {
		key = placement.Key
	}
	if placement.Holder != "" {
		postings = append(postings, termtree.Posting{Term: holderPrefix + placement.Holder, Key: key, Value: placement.HolderTime})
	}
	if placement.Container != "" {
		postings = append(postings, termtree.Posting{Term: containerPrefix + placement.Container, Key: key})
	}
	if placement.HasOwnHold {
		postings = append(postings, termtree.Posting{Term: openHoldTerm, Key: key})
	}
	return postings
}

// listUnresolvedTerms reports whether the postings of key depend on a gap, and then returns the holder terms that they may have.
func (x *keyIndex) listUnresolvedTerms(merger *Merger, report *loadReport, key string) (terms []string, isUnresolved bool) {
	if len(report.gaps) == 0 {
		return nil, false
	}
	isListed, mayHaveAnyHolder := map[string]bool{key: true}, false
	for queue := []string{key}; len(queue) != 0; queue = queue[1:] {
		facts, gap := merger.GetState(queue[0]).Facts, report.gaps[queue[0]]
		isUnresolved = isUnresolved || gap != 0
		mayHaveAnyHolder = mayHaveAnyHolder || gap == gapUnknownFacts || gap == gapPendingRow && findLastWithdrawal(facts) != 0 || len(terms) > maxPossibleTermCount
		if !mayHaveAnyHolder {
			terms = appendHolderTerms(terms, facts)
		} else if isUnresolved {
			break
		}
		for _, parent := range facts.ListParents() {
			if parent = epcis.NormalizeIdentifier(parent); x.kind == holderIndex && !isListed[parent] {
				queue, isListed[parent] = append(queue, parent), true
			}
		}
	}
	if mayHaveAnyHolder || len(terms) > maxPossibleTermCount {
		return []string{anyHolderTerm}, isUnresolved
	}
	return terms, isUnresolved
}

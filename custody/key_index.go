package custody

// A keyIndex lists the shipments of some shards under terms, in ascending order. It is a view.DerivedState, so the
// first query of those shards builds it, and one goroutine keeps it current while the view applies entries.
//
// Invariants:
//  1. The index has each needed key: one with a row in any of the shards, or a past or present ancestor of one.
//  2. resolveKeys is the only source of postings. It reads and merges rows as GetShipment does, so a list agrees with the answers for its keys.
//  3. A key is listed under each parent, and under each row's hash, whose history its postings or its descendants' depend on.
//     An update resolves the keys whose facts have changed or were erased, and their descendants.
//  4. An update waits for no replica and no rebuild. A key that needs one is unresolved: it is listed under each party
//     that may hold it. A query resolves those of its party in its own copy, which fills the fact cache for the next update.

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/termtree"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/view"
)

type indexKind string

const (
	// holderIndex lists each shipment under its holder, its container, and openHoldTerm.
	holderIndex indexKind = "custody holders"
	// candidateIndex lists each key under every party that it was handed to, for a Reader that merges it with other shards.
	candidateIndex indexKind = "custody candidates"
)

const (
	// maxConcurrentLoads is the number of batches of rowsPerStep keys whose histories a query reads at a time.
	maxConcurrentLoads = 8
	// prefetchInterval bounds the rate of an index's history reads in the background.
	prefetchInterval = 250 * time.Millisecond
)

// keyData is what a keyIndex has for a normalized key, beside its postings.
type keyData struct {
	// fingerprint is that of the rows that the postings come from, or 0 if it is unknown.
	fingerprint           uint64
	hasRow, hasExpiredRow bool
}

type keyIndex struct {
	view *view.View
	kind indexKind
	// shards is in ascending order.
	shards []entry.ShardName
	tree   *termtree.Tree[keyData]
	// combinedPositions is that of JoinedHoldings.
	combinedPositions view.Positions
}

func newKeyIndex(v *view.View, kind indexKind, shards view.Positions) *keyIndex {
	return &keyIndex{v, kind, slices.Sorted(maps.Keys(shards)), termtree.New[keyData](), view.Positions{}}
}

// Clone implements view.DerivedState.
func (x *keyIndex) Clone() *keyIndex {
	return &keyIndex{x.view, x.kind, x.shards, x.tree.Clone(), maps.Clone(x.combinedPositions)}
}

// readKeyIndex returns the index of the shards of minPositions, in which no key that may have one of possibleTerms is unresolved.
func readKeyIndex(ctx context.Context, v *view.View, kind indexKind, minPositions view.Positions, possibleTerms ...string) (*view.Derived[*keyIndex], error) {
	for shard, minPosition := range minPositions {
		if _, err := hasRemovedKeys(ctx, v, shard, minPosition); err != nil {
			return nil, err
		}
	}
	derived, err := view.ReadDerived(ctx, v, string(kind), minPositions, func() *keyIndex { return newKeyIndex(v, kind, minPositions) })
	if err != nil {
		return nil, err
	}
	unresolvedTerms := make([]string, len(possibleTerms))
	for index, term := range possibleTerms {
		unresolvedTerms[index] = unresolvedPrefix + term
	}
	if err := derived.State.completeKeys(ctx, derived, derived.State.tree.ListKeys(unresolvedTerms...)); err != nil {
		derived.Release()
		return nil, err
	}
	return derived, nil
}

// hasRemovedKeys reports whether the shard, which must be migrated, may have removed a row. It waits for minPosition,
// and for a set that the view is loading, since the caller would otherwise read the history of every row.
func hasRemovedKeys(ctx context.Context, v *view.View, shard entry.ShardName, minPosition uint64) (bool, error) {
	if err := view.RequireMigration(ctx, v, shard, minPosition); err != nil {
		return false, err
	}
	row, err := v.Get(ctx, shard, nil, minPosition)
	if err != nil {
		return false, err
	}
	removed, err := v.GetRemovedKeys(ctx, shard)
	if err == nil {
		err = removed.WaitUntilLoaded(ctx)
	}
	return err == nil && !removed.IsEmpty(row.Position), err
}

// completeKeys resolves keys and their new ancestors in a query's copy of the index, with the histories and rebuilds that they need.
func (x *keyIndex) completeKeys(ctx context.Context, derived *view.Derived[*keyIndex], keys []string) error {
	var mutex sync.Mutex
	for update := newIndexUpdate(x, nil); len(keys) != 0; keys = update.takeNewParents() {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentLoads)
		for part := range slices.Chunk(keys, rowsPerStep) {
			if ctx.Err() != nil {
				group.Go(func() error { return ErrIndexIncomplete })
				break
			}
			group.Go(func() error {
				batch, err := x.resolveKeys(ctx, derived.Version, part, true)
				if err == nil {
					derived.RetryKeys(part)
					mutex.Lock()
					defer mutex.Unlock()
					update.storeBatch(batch)
				}
				return err
			})
		}
		// The holders of the ancestors are no part of the result.
		if err := group.Wait(); err != nil || x.kind == holderIndex {
			return err
		}
	}
	return nil
}

// Update implements view.DerivedState.
func (x *keyIndex) Update(ctx context.Context, changes *view.Changes) error {
	update := newIndexUpdate(x, changes)
	update.fingerprints = make(map[string]uint64, len(changes.Keys))
	if err := changes.Version.ReadRows(ctx, func(reader *view.Reader) error { update.findDirtyKeys(ctx, reader); return nil }); err != nil {
		return err
	}
	for keys := update.dirtyKeys; len(keys) != 0; keys = update.takeNewParents() {
		// The other processors are left to applying and to queries.
		for part := range slices.Chunk(keys, max(runtime.GOMAXPROCS(0)/2, 1)*rowsPerStep) {
			if err := update.resolveConcurrently(ctx, part); err != nil {
				return err
			}
			changes.YieldProcessor(ctx)
		}
	}
	update.addDependencies()
	update.deleteOrphans()
	x.startPrefetch()
	return nil
}

// startPrefetch reads in the background the histories that every query would wait for.
func (x *keyIndex) startPrefetch() {
	// The history of a log in memory costs no request.
	if x.view.GetClient() == nil || !x.tree.HasTerm(unresolvedPrefix+anyHolderTerm) {
		return
	}
	v, kind, anyPositions := x.view, x.kind, view.Positions{}
	for _, shard := range x.shards {
		anyPositions[shard] = 0
	}
	v.StartTask(fmt.Sprint(kind, x.shards), func(ctx context.Context) {
		wait.Sleep(ctx, prefetchInterval)
		// After a failure, the next query gets the error from its own read.
		if derived, err := readKeyIndex(ctx, v, kind, anyPositions, anyHolderTerm); err == nil {
			derived.Release()
		}
	})
}

// appendChildren appends the keys under the term of a parent.
func (x *keyIndex) appendChildren(keys [][]byte, term string) [][]byte {
	for posting := range x.tree.ListPostings(term, "") {
		keys = append(keys, []byte(posting.Key))
	}
	return keys
}

// indexUpdate is one change of a keyIndex.
type indexUpdate struct {
	*keyIndex
	changes *view.Changes
	// dirtyKeys are to be resolved. fingerprints has each of them, and its new keyData.fingerprint.
	dirtyKeys    []string
	fingerprints map[string]uint64
	// parents are those in the stored batches, which the index may lack.
	parents map[string]bool
	// dependencies has further postings of the ancestors whose histories a descendant has used.
	dependencies map[string][]termtree.Posting
	// orphans may no longer be needed.
	orphans []string
}

func newIndexUpdate(x *keyIndex, changes *view.Changes) *indexUpdate {
	return &indexUpdate{keyIndex: x, changes: changes, fingerprints: map[string]uint64{}, parents: map[string]bool{}, dependencies: map[string][]termtree.Posting{}}
}

func (u *indexUpdate) markDirty(key string, fingerprint uint64) {
	if _, isDirty := u.fingerprints[key]; !isDirty {
		u.dirtyKeys, u.fingerprints[key] = append(u.dirtyKeys, key), fingerprint
	}
}

// findDirtyKeys marks the needed keys whose postings the changes may alter.
func (u *indexUpdate) findDirtyKeys(ctx context.Context, reader *view.Reader) {
	for _, shard := range u.shards {
		getIndex(reader, shard).keepsFullRows.Store(true)
		for _, keyHash := range u.changes.ErasedKeyHashes[shard] {
			for posting := range u.tree.ListPostings(formatHistoryTerm(shard, keyHash), "") {
				u.checkKey(reader, posting.Key, true)
			}
		}
	}
	for _, key := range u.changes.RetriedKeys {
		u.checkKey(reader, key, true)
	}
	// A row that has come and gone leaves the fingerprint as it was.
	for index, key := range u.changes.RemovedKeys {
		if u.checkKey(reader, epcis.NormalizeIdentifier(key), true); index%rowsPerStep == 0 {
			u.changes.YieldProcessor(ctx)
		}
	}
	for index, key := range u.changes.Keys {
		normalized := epcis.NormalizeIdentifier(key)
		if u.checkKey(reader, normalized, normalized != key); index%rowsPerStep == 0 {
			u.changes.YieldProcessor(ctx)
		}
	}
	for index := 0; u.kind == holderIndex && index < len(u.dirtyKeys); index++ {
		for child := range u.tree.ListPostings(parentPrefix+u.dirtyKeys[index], "") {
			_, data, _ := u.tree.GetOwner(child.Key)
			u.markDirty(child.Key, data.fingerprint)
		}
		if index%(4*rowsPerStep) == 0 {
			u.changes.YieldProcessor(ctx)
		}
	}
}

// checkKey marks a normalized key if its rows have changed or isChanged is set, and deletes it if it is no longer needed.
func (u *indexUpdate) checkKey(reader *view.Reader, key string, isChanged bool) {
	fingerprint, hasRow, hasEvicted := u.computeFingerprint(reader, key)
	if !hasRow && !u.tree.HasTerm(parentPrefix+key) {
		u.addOrphans(u.tree.DeleteOwner(key))
		return
	}
	postings, data, _ := u.tree.GetOwner(key)
	// A full row can drop a new fact at once.
	isChanged = isChanged || hasEvicted && slices.ContainsFunc(postings, func(posting termtree.Posting) bool { return strings.HasPrefix(posting.Term, historyPrefix) })
	if isChanged || fingerprint == 0 || fingerprint != data.fingerprint {
		u.markDirty(key, fingerprint)
	}
}

var fingerprintSeed = maphash.MakeSeed()

// computeFingerprint returns a hash of what postings depend on in the rows of a normalized key, or 0 if those rows do not tell.
func (u *indexUpdate) computeFingerprint(reader *view.Reader, key string) (fingerprint uint64, hasRow, hasEvicted bool) {
	type rowSummary struct {
		previous, facts, firstPosition uint64
		hasKey, hasOpenHold            bool
	}
	isUnknown := false
	for _, shard := range u.shards {
		row, isPending := reader.GetPendingRow(shard, entry.HashKey(reader.GetShardID(shard), []byte(key)))
		decoded, _ := rules.DecodeState(row.State)
		hasAliases := len(getIndex(reader, shard).listAliasesOf(key)) != 0
		hasRow, hasEvicted = hasRow || len(row.Key) != 0 || hasAliases, hasEvicted || decoded.Facts.GetEvictedKinds() != 0
		isUnknown = isUnknown || isPending || hasAliases || row.Position != u.changes.Version.GetPosition(shard)
		fingerprint = maphash.Comparable(fingerprintSeed, rowSummary{fingerprint, maphash.Bytes(fingerprintSeed, decoded.Facts), row.FirstPosition, decoded.HasEvents(), len(decoded.Holds) != 0})
	}
	if isUnknown {
		fingerprint = 0
	}
	return fingerprint, hasRow, hasEvicted
}

// resolveConcurrently resolves keys without replicas, with one goroutine for each rowsPerStep of them.
func (u *indexUpdate) resolveConcurrently(ctx context.Context, keys []string) error {
	var group errgroup.Group
	parts := slices.Collect(slices.Chunk(keys, rowsPerStep))
	batches := make([]resolvedBatch, len(parts))
	resolvePart := func(index int) (err error) {
		batches[index], err = u.resolveKeys(ctx, u.changes.Version, parts[index], false)
		return err
	}
	for index := 1; index < len(parts); index++ {
		group.Go(func() error { return resolvePart(index) })
	}
	if err := cmp.Or(resolvePart(0), group.Wait(), ctx.Err()); err != nil {
		return err
	}
	for _, batch := range batches {
		u.storeBatch(batch)
	}
	return nil
}

func (u *indexUpdate) storeBatch(batch resolvedBatch) {
	for _, resolved := range batch.keys {
		if resolved.isReusable {
			resolved.data.fingerprint = u.fingerprints[resolved.key]
		}
		if u.addParents(resolved.postings); !resolved.data.hasRow {
			u.orphans = append(u.orphans, resolved.key)
		}
		u.addOrphans(u.tree.SetOwner(resolved.key, resolved.postings, resolved.data))
	}
	for shard, position := range batch.combinedPositions {
		u.combinedPositions[shard] = max(u.combinedPositions[shard], position)
	}
	for key, postings := range batch.dependencies {
		u.dependencies[key] = append(u.dependencies[key], postings...)
		u.addParents(postings)
	}
}

func (u *indexUpdate) addParents(postings []termtree.Posting) {
	for _, posting := range postings {
		if parent, isParent := strings.CutPrefix(posting.Term, parentPrefix); isParent {
			u.parents[parent] = true
		}
	}
}

// takeNewParents returns the parents that the index lacks.
func (u *indexUpdate) takeNewParents() (keys []string) {
	for key := range u.parents {
		if _, _, found := u.tree.GetOwner(key); !found {
			keys = append(keys, key)
		}
	}
	clear(u.parents)
	return keys
}

// addDependencies follows the last storeBatch, which would remove them.
func (u *indexUpdate) addDependencies() {
	for key, added := range u.dependencies {
		if postings, data, found := u.tree.GetOwner(key); found {
			u.tree.SetOwner(key, slices.Concat(postings, added), data)
		}
	}
}

func (u *indexUpdate) addOrphans(removed []termtree.Posting) {
	for _, posting := range removed {
		if parent, isParent := strings.CutPrefix(posting.Term, parentPrefix); isParent {
			u.orphans = append(u.orphans, parent)
		}
	}
}

func (u *indexUpdate) deleteOrphans() {
	for ; len(u.orphans) != 0; u.orphans = u.orphans[1:] {
		if _, data, found := u.tree.GetOwner(u.orphans[0]); found && !data.hasRow && !u.tree.HasTerm(parentPrefix+u.orphans[0]) {
			u.addOrphans(u.tree.DeleteOwner(u.orphans[0]))
		}
	}
}

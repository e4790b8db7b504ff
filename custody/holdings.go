package custody

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/view"
)

// rowsPerStep is the number of a party's rows after which a scan lets the shard apply entries.
const rowsPerStep = 256

// Holdings is one page of what a party holds in one shard.
type Holdings struct {
	// Position is the position that the answer reflects.
	Position uint64
	// Keys are in ascending order, and include the contents of containers.
	Keys []string
	// HolderTimes has the Shipment.HolderTime of each key.
	HolderTimes []time.Time
	// IsTruncated reports that the party may hold keys after these.
	IsTruncated bool
}

// ListHoldings returns the first page of [ListHoldingsAfter].
func ListHoldings(ctx context.Context, v *view.View, shard entry.ShardName, party string, minPosition uint64, maxCount int) (Holdings, error) {
	return ListHoldingsAfter(ctx, v, shard, party, "", minPosition, maxCount)
}

// ListHoldingsAfter returns the first keys after afterKey whose Shipment.Holder is party, up to
// maxCount. It waits and is refused like [view.View.Get]. Each call visits all of the party's rows.
//
// It first reads the histories of the rows that are new since the last call and whose keys have had a row
// removed, which needs a majority of the replicas. If ctx ends meanwhile, the error is
// [ErrIndexIncomplete]. It covers the same shards as [GetShipment].
func ListHoldingsAfter(ctx context.Context, v *view.View, shard entry.ShardName, party, afterKey string, minPosition uint64, maxCount int) (Holdings, error) {
	if err := epcis.CheckQueryKey(party); err != nil {
		return Holdings{}, err
	}
	reader, err := newViewReader(ctx, v, shard, "", minPosition)
	if err != nil {
		return Holdings{}, err
	}
	if len(reader.Queries) == 1 {
		return listShardHoldings(ctx, v, shard, party, afterKey, minPosition, maxCount)
	}
	holdings, err := reader.ListHoldings(ctx, party, afterKey, max(maxCount, 1))
	if maxCount <= 0 {
		holdings = Holdings{Position: holdings.Position, IsTruncated: len(holdings.Keys) != 0}
	}
	return holdings, err
}

// listShardHoldings returns a page of what party holds according to shard alone.
func listShardHoldings(ctx context.Context, v *view.View, shard entry.ShardName, party, afterKey string, minPosition uint64, maxCount int) (Holdings, error) {
	for {
		scan := &holdingsScan{shard: shard, party: party, afterKey: afterKey, maxCount: maxCount}
		page, err := runScan(ctx, v, minPosition, scan)
		if err != nil || len(scan.changed) == 0 || len(page.Keys) == 0 {
			return page, err
		}
		confirmed, err := scan.confirmChanged(ctx, v, page)
		if err != nil || !scan.hasLostPage() {
			return confirmed, err
		}
		minPosition = page.Position
	}
}

// confirmChanged returns the first maxCount keys of page that the party holds at page.Position.
func (s *holdingsScan) confirmChanged(ctx context.Context, v *view.View, page Holdings) (Holdings, error) {
	changedKeys := slices.DeleteFunc(slices.Clone(page.Keys), func(key string) bool { return !s.needsConfirmation(key) })
	removedCount, histories := 0, completeRows{}
	for keys := range slices.Chunk(changedKeys, rowsPerStep) {
		if earlierCount, _ := slices.BinarySearch(page.Keys, keys[0]); earlierCount-removedCount > s.maxCount {
			break
		}
		shipments, _, err := histories.readShipments(ctx, v, s.shard, keys, ReadOptions{MinPosition: page.Position, IsExactPosition: true})
		if err != nil {
			return Holdings{}, err
		}
		for index, key := range keys {
			if shipment := shipments[index]; shipment != nil && shipment.Holder == s.party {
				s.holderTimes[key] = shipment.HolderTime.UnixMicro()
			} else {
				delete(s.holderTimes, key)
				removedCount++
			}
			// Only the rows of ancestors are of use to later batches.
			delete(histories, key)
		}
	}
	clear(s.changed)
	return s.buildPage(page.Position), nil
}

func (s *holdingsScan) needsConfirmation(key string) bool {
	if s.listsCandidates || len(s.changed) == 0 {
		return false
	}
	_, isChanged := s.changed[epcis.NormalizeIdentifier(key)]
	return isChanged
}

// ListCandidatesAfter is [ListHoldingsAfter] for the keys that may have a hand-over to party, or evicted links. What party
// holds according to a [Merger] of several shards is among their candidates and the contents of those,
// unless it depends on an expired row that is not among its shard's [ListIndexedKeys].
// With an afterKey, the page also covers the candidates at minPosition.
func ListCandidatesAfter(ctx context.Context, v *view.View, shard entry.ShardName, party, afterKey string, minPosition uint64, maxCount int) (Holdings, error) {
	return runScan(ctx, v, minPosition, &holdingsScan{shard: shard, party: party, afterKey: afterKey, maxCount: maxCount, listsCandidates: true, firstPagePosition: minPosition})
}

func runScan(ctx context.Context, v *view.View, minPosition uint64, scan *holdingsScan) (Holdings, error) {
	scan.party, scan.maxCount = epcis.NormalizeIdentifier(scan.party), max(scan.maxCount, 0)
	defer scan.stopScan()
	for {
		if scan.index == nil {
			if err := scan.prepareScan(ctx, v, minPosition); err != nil {
				return Holdings{}, err
			}
		}
		positions, err := v.ReadPendingRows(ctx, view.Positions{scan.shard: minPosition}, scan.runStep)
		switch {
		case err != nil:
			return Holdings{}, err
		case scan.isComplete():
			scan.stopScan()
			// A shard's first rows can expire during the scan.
			if hasRemoved, err := hasRemovedKeys(ctx, v, scan.shard, positions[scan.shard]); err != nil || !hasRemoved || scan.history != nil {
				if err == nil {
					startMaintenance(v, []entry.ShardName{scan.shard})
				}
				return scan.buildPage(positions[scan.shard]), err
			}
		case ctx.Err() != nil:
			return Holdings{}, entry.Errorf(entry.CodeTimeout, "the holdings of %q in shard %s still had %d rows to visit: %v", scan.party, scan.shard, len(scan.pending), ctx.Err())
		case (len(scan.holderTimes)-len(scan.changed))/2 > scan.maxCount:
			scan.truncatePage()
		}
	}
}

// holdingsScan computes one page in short steps, between which the shard advances. Each step first
// visits the rows that have changed, so the page is exact at the position of the last step, but for
// the keys in changed. The end of a row's rebuild after an erasure is such a change; see requireRebuiltRows.
type holdingsScan struct {
	shard           entry.ShardName
	party, afterKey string
	maxCount        int
	listsCandidates bool
	// firstPagePosition applies only if isLaterCandidatePage.
	firstPagePosition uint64

	// index is nil while the scan is stopped. It appends to changedKeys and removedKeys, never during a step.
	index                    *index
	changedKeys, removedKeys []string
	// unlinkedKeys are those of index.notifyUnlinked. Only ReadStoredRows uses them.
	unlinkedKeys []string
	// history is nil if no row has been removed. Otherwise it covers every change before those.
	history *historyIndex
	// changed has the normalized keys whose holders history may not give, because they or their ancestors
	// have changed or lack facts. The value is true if any party may be the holder.
	changed map[string]bool
	// pending holds the unvisited rows that were handed to party, and their descendants.
	pending []entry.KeyHash
	// expandedParents are the keys whose children have been added to pending. It is nil before the first step.
	expandedParents map[string]bool
	// linkedRows has the visited rows that count through a link or as a spelling, whatever holders they name.
	linkedRows map[entry.KeyHash]struct{}
	// requiredRows must be rebuilt before the last step.
	requiredRows []entry.KeyHash
	// holderTimes has the held keys between afterKey and endKey, which is empty while all fit.
	holderTimes map[string]int64
	endKey      string
}

// prepareScan subscribes to the shard's changes, and then refreshes its history index.
func (s *holdingsScan) prepareScan(ctx context.Context, v *view.View, minPosition uint64) error {
	// Few changes accumulate during the second refresh, even if this one takes long.
	history, err := refreshHistory(ctx, v, s.shard, minPosition)
	if err != nil {
		return err
	}
	positions, err := v.ReadPendingRows(ctx, view.Positions{s.shard: minPosition}, func(reader *view.Reader) error {
		s.index, s.history = reader.GetPartialIndex(s.shard).(*index), history
		s.changedKeys, s.removedKeys, s.changed, s.expandedParents = nil, nil, map[string]bool{}, nil
		s.index.addScan(s)
		return nil
	})
	if err == nil && history != nil {
		_, err = refreshHistory(ctx, v, s.shard, positions[s.shard])
	}
	return err
}

func (s *holdingsScan) stopScan() {
	if s.index != nil {
		s.index.removeScan(s)
		s.index = nil
	}
}

func (s *holdingsScan) isComplete() bool {
	return s.index != nil && s.expandedParents != nil && len(s.pending) == 0
}

func (s *holdingsScan) runStep(reader *view.Reader) error {
	// A view that starts afresh has a new index.
	if current := reader.GetPartialIndex(s.shard).(*index); current != s.index || s.history != nil && s.history != current.history.Load() {
		s.stopScan()
		return nil
	}
	defer s.history.lockForReading()()
	if s.expandedParents == nil {
		s.startPage()
	}
	rows := &shardRows{reader: reader, shard: s.shard, history: s.history, linkedRows: s.linkedRows}
	s.visitChanges(rows, append(s.removedKeys, s.listUncheckedChanges(rows)...), true)
	s.visitChanges(rows, s.changedKeys, false)
	s.changedKeys, s.removedKeys = nil, nil
	for count := 0; count < rowsPerStep && len(s.pending) != 0; count++ {
		key, row := s.popRow(rows, &s.pending)
		s.updatePage(rows, key, row)
		s.pending = s.appendChildren(s.pending, key, s.expandedParents)
	}
	if len(s.pending) == 0 && s.hasLostPage() {
		s.stopScan()
	}
	if s.isComplete() && reader.HasPendingRows(s.shard) {
		s.requireRebuiltRows(rows)
	}
	if s.isComplete() && (s.listsCandidates || len(s.changed) != 0) {
		s.index.undo.addPosition(reader.Get(s.shard, nil).Position)
	}
	return rows.err
}

// requireRebuiltRows makes the page await the rebuild of each row that may change it. A rebuild gives a row no holder
// or parent that it lacked before the erasure, except one that it has evicted or that a declaration has withdrawn.
// Where it can, it awaits no later tombstone, so that a long erasure does not starve the page.
func (s *holdingsScan) requireRebuiltRows(rows *shardRows) {
	switch {
	case s.listsCandidates && s.requiredRows != nil:
		// Any other row that has become pending since is listed as before, which covers what it will be.
		rows.reader.RequireRows(s.shard, s.index.ListKeyHashes(withdrawalTerm))
	case s.listsCandidates, s.index.aliasCount != 0:
		// A rebuild can change the spelling under which the page lists a shipment.
		s.requiredRows = s.listPendingRows(rows.reader)
	default:
		var keys []string
		for _, keyHash := range s.listPendingRows(rows.reader) {
			if key, _ := rows.getByKeyHash(keyHash); key != "" {
				keys = append(keys, key)
			} else {
				s.requiredRows = append(s.requiredRows, keyHash)
			}
		}
		s.visitChanges(rows, keys, true)
	}
	rows.reader.RequireRows(s.shard, slices.Values(s.requiredRows))
}

func (s *holdingsScan) listPendingRows(reader *view.Reader) []entry.KeyHash {
	keyHashes := slices.Collect(maps.Keys(s.linkedRows))
	for _, term := range listPossibleHolderTerms(s.party) {
		keyHashes = s.index.appendListed(keyHashes, nil, term)
	}
	return slices.DeleteFunc(keyHashes, func(keyHash entry.KeyHash) bool { return !reader.IsPendingRow(s.shard, keyHash) })
}

// listPossibleHolderTerms returns the terms of the rows that have had a hand-over to party, or that may have dropped one or a link.
func listPossibleHolderTerms(party string) []string {
	return []string{holderPrefix + party, formerHolderPrefix + party, evictedHolderPrefix + string(rules.ComputeHolderBucket([]byte(party))), anyHolderTerm, withdrawalTerm}
}

func (s *holdingsScan) startPage() {
	s.linkedRows, s.requiredRows = map[entry.KeyHash]struct{}{}, nil
	s.pending = s.index.appendListed(nil, s.history, holderPrefix+s.party)
	s.pending = s.index.appendListed(s.pending, s.history, anyHolderTerm)
	s.pending = s.index.appendListed(s.pending, s.history, evictedHolderPrefix+string(rules.ComputeHolderBucket([]byte(s.party))))
	if s.listsCandidates || s.index.aliasCount != 0 {
		s.pending = s.index.appendListed(s.pending, nil, formerHolderPrefix+s.party)
	}
	if s.isLaterCandidatePage() {
		s.pending = s.index.appendListed(s.pending, nil, withdrawalTerm)
	}
	s.expandedParents, s.holderTimes, s.endKey = map[string]bool{}, map[string]int64{}, ""
}

func (s *holdingsScan) isLaterCandidatePage() bool { return s.listsCandidates && s.afterKey != "" }

// listUncheckedChanges returns those of changedKeys that may have an expired row, or a new parent with one.
// Neither their rows nor the history index then have all the facts that decide their holders.
func (s *holdingsScan) listUncheckedChanges(rows *shardRows) (keys []string) {
	if s.history == nil {
		return nil
	}
	for _, key := range s.changedKeys {
		if key != epcis.NormalizeIdentifier(key) || !s.history.isOnlyRow(rows.reader.Get(s.shard, []byte(key))) {
			keys = append(keys, key)
		}
	}
	return keys
}

// visitChanges visits the rows of keys and their descendants.
func (s *holdingsScan) visitChanges(rows *shardRows, keys []string, mayHaveAnyHolder bool) {
	var stack []entry.KeyHash
	expandedParents := map[string]bool{}
	visitKey := func(key string, row view.Row) {
		if s.history != nil || mayHaveAnyHolder {
			s.changed[key] = s.changed[key] || mayHaveAnyHolder
		}
		s.updatePage(rows, key, row)
		stack = s.appendChildren(stack, key, expandedParents)
	}
	for _, key := range keys {
		// The row of an alias may be gone.
		delete(s.holderTimes, key)
		key = epcis.NormalizeIdentifier(key)
		visitKey(key, rows.reader.Get(s.shard, []byte(key)))
	}
	for len(stack) != 0 {
		visitKey(s.popRow(rows, &stack))
	}
}

// popRow removes the last element of stack, and returns its normalized key and its row in memory.
func (s *holdingsScan) popRow(rows *shardRows, stack *[]entry.KeyHash) (string, view.Row) {
	key, row := rows.getByKeyHash((*stack)[len(*stack)-1])
	*stack = (*stack)[:len(*stack)-1]
	return s.index.normalizeKey(key), row
}

func (s *holdingsScan) appendChildren(stack []entry.KeyHash, key string, expandedParents map[string]bool) []entry.KeyHash {
	if expandedParents[key] {
		return stack
	}
	extended := s.index.appendListed(stack, s.history, formatParentTerm(key))
	if len(extended) != len(stack) {
		expandedParents[key] = true
	}
	return extended
}

// updatePage adds or removes the shipment of a normalized key. It reads row only if key has no alias.
func (s *holdingsScan) updatePage(rows *shardRows, normalizedKey string, row view.Row) {
	var shipment *rules.State
	key := normalizedKey
	if s.index.aliasCount != 0 {
		if merged := rows.mergeAliases(key); merged != nil {
			for _, address := range merged.Addresses {
				delete(s.holderTimes, address.Key)
			}
			key, shipment = merged.Addresses[0].Key, &merged.State
		}
	}
	// The spelling of the last event can change between two pages, so a candidate is paged by its normalized key.
	if s.listsCandidates {
		key = normalizedKey
	}
	s.updateKey(rows, key, normalizedKey, shipment, row)
}

// updateKey adds or removes key, a spelling of normalizedKey. It reads row only if shipment is nil.
func (s *holdingsScan) updateKey(rows *shardRows, key, normalizedKey string, shipment *rules.State, row view.Row) {
	if key <= s.afterKey || s.endKey != "" && key >= s.endKey {
		return
	}
	if shipment == nil {
		shipment = rows.decodeRow(row)
	}
	if complete := s.history.findShipment(normalizedKey); complete != nil {
		shipment.Facts = complete.facts
	}
	if shipment.Facts.HasParent() {
		rows.addLinkedRow(normalizedKey)
	}
	latest, needsHistory := s.findPossession(rows, normalizedKey, shipment)
	if _, isChanged := s.changed[normalizedKey]; needsHistory && !isChanged {
		s.changed[normalizedKey] = false
	}
	mayBeHeld := len(latest.Holder) != 0 && string(latest.Holder) == s.party || s.changed[normalizedKey] || needsHistory
	// Another shard may have the row of a candidate.
	if mayBeHeld && (shipment.EventCount != 0 || s.listsCandidates) {
		s.holderTimes[key] = latest.Order.Time
	} else {
		delete(s.holderTimes, key)
	}
}

func (s *holdingsScan) findPossession(rows *shardRows, key string, shipment *rules.State) (latest rules.Possession, needsHistory bool) {
	if !s.listsCandidates {
		r := rules.Resolver{Rows: rows}
		latest = r.FindPossession(key, shipment)
		return latest, len(r.IncompleteKeys) != 0
	}
	for f := range shipment.Facts.ListFacts(rules.HandOver) {
		if string(f.GetValue()) == s.party {
			return rules.Possession{Holder: f.GetValue(), Order: f.GetOrder()}, false
		}
	}
	for f := range shipment.Facts.ListFacts(rules.Withdrawal) {
		if s.isLaterCandidatePage() && f.GetOrder().GetPosition() > s.firstPagePosition {
			return rules.Possession{}, true
		}
	}
	// The history index may have lacked an expired parent during that parent's page.
	for f := range shipment.Facts.VisitFacts {
		if s.isLaterCandidatePage() && f.StartsLink() && s.history.findShipment(string(f.GetValue())) != nil {
			return rules.Possession{}, true
		}
	}
	return rules.Possession{}, shipment.Facts.GetEvictedKinds() != 0
}

// truncatePage keeps the maxCount smallest keys, and returns them in ascending order. Keys that
// need confirmation do not count toward maxCount, because the party may hold none of them.
func (s *holdingsScan) truncatePage() []string {
	keys, heldCount := slices.Sorted(maps.Keys(s.holderTimes)), 0
	for index, key := range keys {
		if s.needsConfirmation(key) {
			continue
		}
		if heldCount++; heldCount > s.maxCount {
			s.endKey = key
			for _, laterKey := range keys[index:] {
				delete(s.holderTimes, laterKey)
			}
			return keys[:index]
		}
	}
	return keys
}

func (s *holdingsScan) buildPage(position uint64) Holdings {
	page := Holdings{Position: position, Keys: s.truncatePage()}
	page.IsTruncated = s.endKey != ""
	for _, key := range page.Keys {
		page.HolderTimes = append(page.HolderTimes, rules.ConvertTime(s.holderTimes[key]))
	}
	return page
}

// hasLostPage reports that the party has lost every key before endKey since the truncation, so that the scan must start again.
func (s *holdingsScan) hasLostPage() bool {
	return len(s.holderTimes) == 0 && s.endKey != "" && s.maxCount != 0
}

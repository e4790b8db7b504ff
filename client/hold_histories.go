package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// holdHistories reads the histories that a holdCheck compares. A repeated read fetches only later records.
type holdHistories struct {
	reader *Client
	// rows has the targets, and the other stored keys that have a record.
	rows map[rowAddress]*historyRow
	// histories has the rows with a link, by that link.
	histories map[string][]*rules.History
	// linkPositions has the position up to which the listed spellings of a normalized key were read.
	linkPositions map[rules.RowAddress]uint64
	// startPositions has the first head that was fetched for each shard. It precedes the erasure's tombstones.
	startPositions map[entry.ShardName]uint64
	// shipmentsErr is the first failure of readShipments, which then reads no more. It can leave rows incomplete.
	shipmentsErr error
}

type rowAddress struct {
	shard   entry.ShardName
	keyHash entry.KeyHash
}

type historyRow struct {
	rules.History
	// link is the normalized key, or empty while that is unknown.
	link string
	// position is the last one that History reflects.
	position uint64
	// mayChangeHolds has the planned targets for which History.MayChangeHolds was true, or that addPossibleParents has checked.
	mayChangeHolds map[entry.Target]bool
	// unreadCounts has, by the position of their tombstone, the number of events that may have packed the key, and were erased before they were read.
	unreadCounts map[uint64]int
}

func (r *historyRow) markMayChangeHolds(target entry.Target) {
	if r.mayChangeHolds == nil {
		r.mayChangeHolds = map[entry.Target]bool{}
	}
	r.mayChangeHolds[target] = true
}

func newHoldHistories(reader *Client) holdHistories {
	return holdHistories{reader, map[rowAddress]*historyRow{}, map[string][]*rules.History{}, map[rules.RowAddress]uint64{}, map[entry.ShardName]uint64{}, nil}
}

func (h *holdHistories) getRow(target shardTarget) *historyRow {
	address := rowAddress{target.shard, target.KeyHash}
	if h.rows[address] == nil {
		h.rows[address] = &historyRow{History: rules.History{Shard: target.shard, KeyHash: target.KeyHash}}
	}
	return h.rows[address]
}

// linkRow adds row to the histories of its shipment. key, unless empty, is a spelling of that.
func (h *holdHistories) linkRow(row *historyRow, key string) {
	if row.Key = cmp.Or(row.Key, key); row.link == "" && row.Key != "" {
		row.link = epcis.NormalizeIdentifier(row.Key)
		h.histories[row.link] = append(h.histories[row.link], &row.History)
	}
}

// fetchPositions adds to positions the confirmed head of each of shards that it lacks.
func (h *holdHistories) fetchPositions(ctx context.Context, shards []entry.ShardName, positions map[entry.ShardName]uint64) error {
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard entry.ShardName) bool { return positions[shard] != 0 })
	errs := make([]error, len(shards))
	heads := MapShards(shards, func(shard entry.ShardName) (head proof.Head) {
		head, errs[slices.Index(shards, shard)] = h.reader.GetConfirmedHead(ctx, shard, 0)
		return head
	})
	for index, shard := range shards {
		positions[shard], h.startPositions[shard] = heads[index].Size, cmp.Or(h.startPositions[shard], heads[index].Size)
	}
	return cmp.Or(errs...)
}

// readTargets plans targets in their rows, reads those, and returns the targets that can change a hold, without their keys.
func (h *holdHistories) readTargets(ctx context.Context, targets []shardTarget, savedPositions, positions map[entry.ShardName]uint64) (deciding []shardTarget, _ error) {
	requests := map[entry.ShardName][]rowRequest{}
	for _, target := range targets {
		row := h.getRow(target)
		row.PlanTarget(target.Target, savedPositions[target.shard])
		requests[target.shard] = append(requests[target.shard], rowRequest{keyHash: target.KeyHash, afterPosition: row.position})
	}
	if err := h.fetchPositions(ctx, slices.Collect(maps.Keys(requests)), positions); err != nil {
		return nil, err
	}
	for shard, shardRequests := range requests {
		if err := h.readRows(ctx, shard, shardRequests, positions[shard]); err != nil {
			return nil, err
		}
	}
	for _, target := range targets {
		row := h.getRow(target)
		if row.MayChangeHolds(target.Target) {
			h.linkRow(row, target.key)
			row.markMayChangeHolds(target.Target)
			deciding = append(deciding, shardTarget{shard: target.shard, Target: target.Target})
		} else if savedPositions != nil && row.link == "" && row.mayChangeHolds == nil {
			delete(h.rows, rowAddress{target.shard, target.KeyHash})
		}
	}
	return deciding, nil
}

// readShipments reads the rows of all spellings of links in shards.
func (h *holdHistories) readShipments(ctx context.Context, shards []entry.ShardName, links []string, positions map[entry.ShardName]uint64) (err error) {
	if h.shipmentsErr != nil {
		return h.shipmentsErr
	}
	defer func() { h.shipmentsErr = err }()
	if err := h.fetchPositions(ctx, shards, positions); err != nil {
		return err
	}
	for _, shard := range shards {
		shardID, err := h.reader.GetShardID(ctx, shard)
		if err != nil {
			return err
		}
		hadLevel1, err := h.reader.MayHaveUnlistedSpellings(ctx, shard)
		if err != nil {
			return err
		}
		position := positions[shard]
		stale := slices.DeleteFunc(slices.Clone(links), func(link string) bool { return h.linkPositions[rules.RowAddress{Shard: shard, Key: link}] >= position })
		for part := range slices.Chunk(stale, maxSearchRequests*proof.MaxSelectorKeys) {
			unlisted, err := h.reader.FindUnlistedSpellings(ctx, shard, part, Query{})
			if err != nil {
				return err
			}
			var requests []rowRequest
			for _, stored := range unlisted {
				requests = append(requests, rowRequest{keyHash: entry.HashKey(shardID, []byte(stored)), key: stored})
			}
			for _, link := range part {
				address := rules.RowAddress{Shard: shard, Key: link}
				for _, derived := range spelling.ListDerived(link, hadLevel1) {
					requests = append(requests, rowRequest{entry.HashKey(shardID, []byte(derived)), derived, h.linkPositions[address]})
				}
				h.linkPositions[address] = position
			}
			if err := h.readRows(ctx, shard, requests, position); err != nil {
				return err
			}
		}
	}
	return nil
}

// rowRequest asks for the records of keyHash after afterPosition. Unless key is empty, the row belongs to that key's shipment.
type rowRequest struct {
	keyHash       entry.KeyHash
	key           string
	afterPosition uint64
}

// readRows applies the records of requests up to position.
func (h *holdHistories) readRows(ctx context.Context, shard entry.ShardName, requests []rowRequest, position uint64) error {
	var mutex sync.Mutex
	var grants GrantCache
	searches, searchCtx := errgroup.WithContext(ctx)
	searches.SetLimit(maxSearchRequests)
	isRequested := map[entry.KeyHash]bool{}
	for part := range slices.Chunk(requests, proof.MaxSelectorKeys) {
		isListed, afterPosition := map[entry.KeyHash]bool{}, position
		for _, request := range part {
			if !isRequested[request.keyHash] {
				isRequested[request.keyHash], isListed[request.keyHash], afterPosition = true, true, min(afterPosition, request.afterPosition)
			}
		}
		if afterPosition == position {
			continue
		}
		searches.Go(func() error {
			for record, err := range h.reader.FindRecords(searchCtx, shard, Query{keyHashes: slices.Collect(maps.Keys(isListed)), From: afterPosition + 1, To: position}) {
				if err == nil {
					err = grants.setHoldPermission(searchCtx, h.reader, shard, &record)
				}
				if err != nil {
					return err
				}
				mutex.Lock()
				applyHoldRecord(&record, h.startPositions[shard], func(keyHash entry.KeyHash) *historyRow {
					if !isListed[keyHash] {
						return nil
					}
					return h.getRow(shardTarget{shard: shard, Target: entry.Target{KeyHash: keyHash}})
				})
				mutex.Unlock()
			}
			return nil
		})
	}
	if err := searches.Wait(); err != nil {
		return err
	}
	for _, request := range requests {
		if row := h.rows[rowAddress{shard, request.keyHash}]; row != nil {
			if row.position = max(row.position, position); request.key != "" {
				h.linkRow(row, request.key)
			}
		}
	}
	return nil
}

// applyHoldRecord applies record to the rows that findRow returns, unless they reflect it. It omits
// a planned target after startPosition, so that the rows keep their states from before the erasure.
func applyHoldRecord(record *Record, startPosition uint64, findRow func(entry.KeyHash) *historyRow) {
	if tombstone := record.Entry.Tombstone; tombstone != nil {
		for _, target := range tombstone.Targets {
			if row := findRow(target.KeyHash); row != nil && record.Position > row.position && (record.Position <= startPosition || !row.IsPlanned(target)) {
				row.ApplyTarget(target, record.Position)
			}
		}
	}
	for index := range record.Entry.Events {
		if row := findRow(record.Entry.Events[index].KeyHash); row != nil && record.Position > row.position {
			event := newRuleEvent(&record.Entry.Events[index])
			event.Position, event.Index, event.Timestamp = record.Position, index, time.UnixMicro(record.Timestamp).UTC()
			event.LacksHoldPermission = record.LacksHoldPermission
			row.AddEvent(event)
			if _, change := rules.ParseHoldType(event.Type); event.IsErased && change == 0 && record.Position > startPosition {
				if row.unreadCounts == nil {
					row.unreadCounts = map[uint64]int{}
				}
				row.unreadCounts[record.Entry.Events[index].ErasedBy]++
			}
		}
	}
}

func newRuleEvent(event *entry.Event) rules.Event {
	return rules.Event{Key: event.Key, Type: event.Type, Payload: event.Payload, IsErased: event.IsStub()}
}

func mayAffectHolds(event *entry.Event) bool { return rules.MayAffectHolds(new(newRuleEvent(event))) }

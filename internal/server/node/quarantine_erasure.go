package node

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sort"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// quarantineErasure is the progress of erasure in the quarantine.
type quarantineErasure struct {
	mutex sync.Mutex
	// heads maps a directory to the head of its shard up to which it has the tombstones applied.
	heads map[string]proof.Head
}

// eraseQuarantine applies the tombstones of the named shard, or of each if name is empty, to its histories in the
// quarantine. It only logs a failure, because checkQuarantine reports those directories anyway.
func (n *Node) eraseQuarantine(ctx context.Context, name entry.ShardName) {
	directories, err := n.env.Store.ListQuarantinedShards()
	for directory, found := range directories {
		if definition, isListed := n.registry.GetVersion().GetShard(found); isListed && !found.IsRegistry() && cmp.Or(name, found) == found {
			err = errors.Join(err, n.eraseQuarantinedHistory(ctx, directory, found, definition.ID))
		}
	}
	if err != nil && ctx.Err() == nil {
		n.logger.Warn("erasures have not reached the quarantine", "error", err)
	}
}

func (n *Node) eraseQuarantinedHistory(ctx context.Context, directory string, name entry.ShardName, shardID entry.Hash) error {
	logClient, err := n.getLogClient()
	if err != nil {
		return err
	}
	head, err := logClient.GetConfirmedHead(ctx, name, 0)
	if err != nil {
		return err
	}
	progress := &n.health.quarantineErasure
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	var after uint64
	if previous, isKnown := progress.heads[directory]; isKnown {
		// A further recovery may have replaced the tombstones that were applied.
		if evidence, err := logClient.CompareHeads(ctx, name, previous, head); err == nil && evidence == nil {
			after = previous.Size
		}
	}
	if after >= head.Size {
		return nil
	}
	var logs []*storage.QuarantinedLog
	query := client.Query{Kind: entry.KindTombstone, From: after + 1, To: head.Size}
	hasEntries, err := n.env.Store.HasQuarantinedEntries(directory)
	if hasEntries {
		// The tombstones among those entries are not applied: they have no verdict, and the replicas may have refused them.
		err = eraseInBatches(logClient.FindRecords(ctx, name, query), func(tombstones []storage.Tombstone) error {
			return n.env.Store.EraseQuarantinedEntries(directory, shardID, tombstones)
		})
	} else if err == nil {
		logs, err = n.env.Store.OpenQuarantinedLogs(ctx, directory, shardID)
	}
	for _, log := range logs {
		if after == 0 {
			err = errors.Join(err, log.Compact(ctx))
		}
		err = errors.Join(err, applyTombstonesToQuarantine(ctx, logClient, name, log, query))
	}
	if err != nil {
		return err
	}
	if progress.heads == nil {
		progress.heads = map[string]proof.Head{}
	}
	progress.heads[directory] = head
	return nil
}

func listTargets(tombstones []storage.Tombstone) (targets []entry.Target) {
	for _, tombstone := range tombstones {
		targets = append(targets, tombstone.Targets...)
	}
	return targets
}

// eraseInBatches passes the tombstones of records to erase.
func eraseInBatches(records iter.Seq2[client.Record, error], erase func([]storage.Tombstone) error) error {
	var tombstones []storage.Tombstone
	targetCount := 0
	for record, err := range records {
		if err != nil {
			return err
		}
		tombstones = append(tombstones, storage.Tombstone{Position: record.Position, Timestamp: record.Timestamp, Targets: record.Entry.Tombstone.Targets})
		if targetCount += len(record.Entry.Tombstone.Targets); targetCount >= maxAbandonedTargetCount {
			if err := erase(tombstones); err != nil {
				return err
			}
			tombstones, targetCount = nil, 0
		}
	}
	if targetCount == 0 {
		return nil
	}
	return erase(tombstones)
}

// applyTombstonesToQuarantine erases from log what the tombstones of query name, except those that its history is known to have.
// It keeps the events at the positions after the last common one, which are not those that a tombstone names.
func applyTombstonesToQuarantine(ctx context.Context, logClient *client.Client, name entry.ShardName, log *storage.QuarantinedLog, query client.Query) (firstErr error) {
	first := log.Positions.From
	readFirstTimestamp := sync.OnceValues(func() (int64, error) { return log.ReadFirstTimestamp(ctx) })
	isCommon := func(record client.Record) (bool, error) {
		if record.Position > log.Positions.To {
			return false, nil
		}
		if record.Position < first {
			// No chain hash is left to compare. Whichever history has such a record, it precedes the local ones.
			timestamp, err := readFirstTimestamp()
			return record.Timestamp < timestamp, err
		}
		chainHash, err := log.GetChainHash(record.Position)
		return chainHash == record.ChainHash, err
	}
	findFirstAbandoned := sync.OnceValue(func() uint64 {
		return first + uint64(sort.Search(int(max(first, min(log.Positions.To, query.To)+1)-first), func(index int) bool {
			record, err := logClient.GetRecord(ctx, name, first+uint64(index))
			var hasRecord bool
			if err == nil {
				hasRecord, err = isCommon(record)
			}
			firstErr = cmp.Or(firstErr, err)
			return !hasRecord
		}))
	})
	// The histories may have forked among the evicted records, unless a local one is common.
	if query.From < first && findFirstAbandoned() > first {
		query.From = first
	}
	laterTombstones := func(yield func(client.Record, error) bool) {
		for record, err := range logClient.FindRecords(ctx, name, query) {
			if hasRecord, compareErr := isCommon(record); err == nil && (hasRecord || compareErr != nil) {
				firstErr = cmp.Or(firstErr, compareErr)
			} else if !yield(record, err) {
				return
			}
		}
	}
	isCommonBound := map[uint64]bool{}
	isCommonTarget := func(target entry.Target) bool {
		if !target.IsBounded() || target.Position >= first || findFirstAbandoned() > first {
			return target.Position < findFirstAbandoned()
		}
		// The fork may be among the evicted records, before the bound.
		if _, isKnown := isCommonBound[target.Position]; !isKnown {
			record, err := logClient.GetRecord(ctx, name, target.Position)
			hasRecord, compareErr := isCommon(record)
			isCommonBound[target.Position], firstErr = hasRecord || err != nil || compareErr != nil, cmp.Or(firstErr, err, compareErr)
		}
		return isCommonBound[target.Position]
	}
	err := eraseInBatches(laterTombstones, func(tombstones []storage.Tombstone) error {
		err := log.EraseAbandoned(ctx, convertForeignTargets(listTargets(tombstones), isCommonTarget, func(entry.KeyHash) {}))
		firstErr = cmp.Or(firstErr, err) // Damage in one segment must not stop the later batches.
		return nil
	})
	return cmp.Or(err, firstErr)
}

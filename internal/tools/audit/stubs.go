package audit

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
)

// maxCachedTargets bounds the tombstone cache at about 64 MiB.
const maxCachedTargets = 1 << 21

// checkStubs is a batch.Checks.CheckStubs whose error names the record. The audit judges a tombstone's
// authority when it reaches it, since the target always includes it.
func (a *auditor) checkStubs(ctx context.Context, records []batch.Record) error {
	for i := range records {
		if !records[i].Entry.HasStubs() {
			continue
		}
		if err := a.tombstones.CheckStubs(ctx, records[i:i+1]); err != nil {
			return newFailure(records[i].Position, err)
		}
	}
	return nil
}

// fetchTombstones is a batch.Tombstones.Fetch. It extends the target to the positions that exist.
func (a *auditor) fetchTombstones(ctx context.Context, positions []uint64) (tombstones []*entry.Tombstone, err error) {
	head := a.getTarget()
	if slices.Max(positions) > head.Size {
		if head, err = a.source.GetHead(ctx); err != nil {
			return nil, err
		}
		a.addHead(head)
	}
	tombstones = make([]*entry.Tombstone, len(positions))
	for i, position := range positions {
		if position > head.Size {
			return tombstones, checkEndIsConfirmed(a.source, position)
		}
		record, err := a.source.GetRecord(ctx, position, head)
		if err != nil {
			return nil, err
		}
		if decoded, err := entry.Decode(record.Data); err == nil {
			tombstones[i] = decoded.Tombstone
		}
	}
	return tombstones, nil
}

// checkEndIsConfirmed fails if the source's last head, which ends before position, may only be outdated.
func checkEndIsConfirmed(source Source, position uint64) error {
	if cluster, isOnline := source.(*ClusterSource); isOnline && cluster.lacksMajority.Load() {
		return entry.Errorf(entry.CodeNoQuorum, "no reachable replica of %s has position %d, and no majority confirms where the log ends; check it with 'chainlog status'",
			cluster.Shard, position)
	}
	return nil
}

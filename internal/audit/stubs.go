package audit

import (
	"context"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxCachedTargets bounds the tombstone cache at about 64 MiB.
const maxCachedTargets = 1 << 21

// tombstoneCache holds the tombstones that stubs cite. It evicts at random when it is full.
type tombstoneCache struct {
	mutex       sync.RWMutex
	byPosition  map[uint64]*entry.Tombstone
	targetCount int
}

func (c *tombstoneCache) getTombstone(position uint64) *entry.Tombstone {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.byPosition[position]
}

func (c *tombstoneCache) putTombstone(position uint64, tombstone *entry.Tombstone) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byPosition == nil {
		c.byPosition = map[uint64]*entry.Tombstone{}
	}
	if c.byPosition[position] != nil {
		return
	}
	for evictedPosition, evicted := range c.byPosition {
		if c.targetCount < maxCachedTargets {
			break
		}
		c.targetCount -= len(evicted.Targets)
		delete(c.byPosition, evictedPosition)
	}
	c.byPosition[position] = tombstone
	c.targetCount += len(tombstone.Targets)
}

// checkStubs checks that a tombstone covers each stub of e. The audit judges the tombstone's
// authority when it reaches it, since the target always includes it.
func (a *auditor) checkStubs(ctx context.Context, e *entry.Entry, position uint64) error {
	if !e.HasStubs() {
		return nil
	}
	for _, tombstonePosition := range verifier.ListCitedTombstones(e, 0) {
		tombstone, err := a.findTombstone(ctx, tombstonePosition)
		if err != nil {
			return err
		}
		if err := verifier.CheckStubs(e, position, tombstone, tombstonePosition); err != nil {
			return err
		}
	}
	return nil
}

// findTombstone returns the tombstone at position, or nil if the log has none there.
func (a *auditor) findTombstone(ctx context.Context, position uint64) (*entry.Tombstone, error) {
	if cached := a.tombstones.getTombstone(position); cached != nil {
		return cached, nil
	}
	head := a.getTarget()
	if position > head.Size {
		var err error
		if head, err = a.source.GetHead(ctx); err != nil || position > head.Size {
			return nil, err
		}
		a.addHead(head)
	}
	record, err := a.source.GetRecord(ctx, position, head)
	if err != nil {
		return nil, err
	}
	var decoded entry.Entry
	if entry.DecodeInto(&decoded, record.Data) == nil && decoded.Tombstone != nil {
		a.tombstones.putTombstone(position, decoded.Tombstone)
		return decoded.Tombstone, nil
	}
	return nil, nil
}

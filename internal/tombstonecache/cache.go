// Package tombstonecache keeps the verified tombstones that stubs cite.
package tombstonecache

import (
	"cmp"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// DefaultMaxTargets bounds a Cache at about 16 MB.
const DefaultMaxTargets = 1 << 19

// Cache holds one shard's tombstones by position, and evicts at random when it is full. The zero
// value is ready to use. It is safe for concurrent use.
type Cache struct {
	// MaxTargets bounds the targets of all tombstones but the latest. 0 selects DefaultMaxTargets.
	MaxTargets int

	mutex       sync.RWMutex
	byPosition  map[uint64]*entry.Tombstone
	targetCount int
}

// GetTombstone returns the tombstone at position, or nil if it is not cached.
func (c *Cache) GetTombstone(position uint64) *entry.Tombstone {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.byPosition[position]
}

// PutTombstone adds the tombstone at position.
func (c *Cache) PutTombstone(position uint64, tombstone *entry.Tombstone) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byPosition == nil {
		c.byPosition = map[uint64]*entry.Tombstone{}
	}
	if c.byPosition[position] != nil {
		return
	}
	for evictedPosition, evicted := range c.byPosition {
		if c.targetCount < cmp.Or(c.MaxTargets, DefaultMaxTargets) {
			break
		}
		c.targetCount -= len(evicted.Targets)
		delete(c.byPosition, evictedPosition)
	}
	c.byPosition[position] = tombstone
	c.targetCount += len(tombstone.Targets)
}

package storage

import (
	"math"
	"sync"
	"unsafe"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

const (
	cachedBlockBytes     = 64 << 20
	cachedPinnedCount    = 32
	cachedDirectoryCount = 128
)

// objectCache holds the verified parts of objects that were read last.
type objectCache struct {
	directories *lru.Cache[Object, *sealed.Directory]
	pinned      *lru.Cache[string, pinnedRecords] // by file name
	fetchBudget *semaphore.Weighted
	blocks      *blockCache
}

func newObjectCache() objectCache {
	c := objectCache{fetchBudget: semaphore.NewWeighted(fetchBudgetBytes), blocks: new(blockCache)}
	// Only a size below 1 is an error.
	c.directories, _ = lru.New[Object, *sealed.Directory](cachedDirectoryCount)
	c.pinned, _ = lru.New[string, pinnedRecords](cachedPinnedCount)
	c.blocks.blocks, _ = simplelru.NewLRU(math.MaxInt, func(_ blockKey, records []sealed.Record) { c.blocks.byteCount -= measureRecords(records) })
	return c
}

func (c objectCache) removeObject(object Object) {
	c.blocks.removeIf(func(key blockKey) bool { return key.object == object })
}

type blockKey struct {
	object Object
	first  uint64
}

// blockCache holds up to cachedBlockBytes of decoded blocks. It is safe for concurrent use.
type blockCache struct {
	mutex     sync.Mutex
	blocks    *simplelru.LRU[blockKey, []sealed.Record]
	byteCount int
}

// measureRecords returns the memory that records hold.
func measureRecords(records []sealed.Record) int {
	byteCount := len(records) * int(unsafe.Sizeof(records[0]))
	for i := range records {
		byteCount += len(records[i].Data)
	}
	return byteCount
}

func (c *blockCache) getBlock(key blockKey) (_ []sealed.Record, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.blocks.Get(key)
}

func (c *blockCache) addBlock(key blockKey, records []sealed.Record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.blocks.Remove(key)
	c.blocks.Add(key, records)
	for c.byteCount += measureRecords(records); c.byteCount > cachedBlockBytes; {
		c.blocks.RemoveOldest()
	}
}

func (c *blockCache) removeIf(shouldRemove func(blockKey) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range c.blocks.Keys() {
		if shouldRemove(key) {
			c.blocks.Remove(key)
		}
	}
}

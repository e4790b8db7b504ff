package custody

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// maxHistoryCacheBytes bounds the states in the historyCache of one shard.
const maxHistoryCacheBytes = 64 << 20

// historyCache keeps states with all facts, so that a query reads no history of an unchanged row again.
type historyCache struct {
	mutex     sync.Mutex
	states    map[entry.KeyHash]cachedState
	byteCount int
	// erasureCount tells whether an erasure has followed a call of findState.
	erasureCount uint64
}

// cachedState is valid while the row in memory has rowState.
type cachedState struct{ rowState, completeState []byte }

// cacheMiss is what addState needs from the time at which the shard was frozen.
type cacheMiss struct {
	cache        *historyCache
	keyHash      entry.KeyHash
	rowState     []byte
	erasureCount uint64
}

// findState is called while the shard is frozen. It returns the complete state, or else a miss.
func (c *historyCache) findState(keyHash entry.KeyHash, rowState []byte) ([]byte, *cacheMiss) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached, found := c.states[keyHash]; found && bytes.Equal(cached.rowState, rowState) {
		return bytes.Clone(cached.completeState), nil
	}
	return nil, &cacheMiss{c, keyHash, rowState, c.erasureCount}
}

// addState stores a copy of completeState and reports true, unless an erasure has followed the miss or
// the cache is full. A full cache is cleared.
func (m *cacheMiss) addState(completeState []byte) bool {
	c := m.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.erasureCount != m.erasureCount {
		return false
	}
	c.removeState(m.keyHash)
	if c.byteCount += len(m.rowState) + len(completeState); c.byteCount > maxHistoryCacheBytes {
		c.states, c.byteCount = nil, 0
		return false
	}
	if c.states == nil {
		c.states = map[entry.KeyHash]cachedState{}
	}
	c.states[m.keyHash] = cachedState{m.rowState, bytes.Clone(completeState)}
	return true
}

// backgroundReadTimeout bounds cacheHistoriesForRetry.
const backgroundReadTimeout = 10 * time.Minute

// cacheHistoriesForRetry reads in the background the histories that exceeded a query's deadline, one batch of a shard at a time.
func cacheHistoriesForRetry(v *view.View, shard entry.ShardName, spellings []string, position uint64, misses map[string]*cacheMiss) {
	v.StartTask("custody.histories/"+string(shard), func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, backgroundReadTimeout)
		defer cancel()
		reducers, err := view.ReadHistories(ctx, v, shard, spellings, position, func() *viewHistoryReducer { return newHistoryReducer(true) })
		if err != nil {
			// The retry gets the error from its own read.
			return
		}
		for spelling, reducer := range reducers {
			misses[spelling].addState(reducer.EncodeState())
		}
	})
}

func (c *historyCache) recordErasure(keyHash entry.KeyHash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.erasureCount++
	c.removeState(keyHash)
}

func (c *historyCache) removeState(keyHash entry.KeyHash) {
	c.byteCount -= len(c.states[keyHash].rowState) + len(c.states[keyHash].completeState)
	delete(c.states, keyHash)
}

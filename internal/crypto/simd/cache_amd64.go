package simd

import (
	"hash/maphash"
	"math/rand/v2"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/internal/prefetch"
)

// The cache holds at most 32,768 keys of 3,200 bytes (100 MiB), allocated as keys appear.
const (
	cacheSetCount = 2048
	cacheWayCount = 16
)

// keyTable has the tables of a public key's negation.
type keyTable struct {
	// publicKey and entries, the table for smallComb, are immutable once this is in a cache.
	publicKey [32]byte
	// large, useCount and isResident belong to the promoter, whose mutex guards isResident.
	large      atomic.Pointer[largeTable]
	useCount   atomic.Uint32
	isResident bool
	// This and the allocator's header of 8 bytes align entries to a cache line.
	_       [8]byte
	entries [smallEntryCount]tableEntry
}

// tableCache is a lock-free, set-associative cache with random replacement, which degrades
// gradually when keys outnumber it. Races can lose or duplicate a table, but a lookup compares the
// whole key and so never returns a wrong one.
type tableCache struct {
	sets [cacheSetCount]cacheSet
	seed maphash.Seed // secret, so that nobody can aim keys at one set
}

type cacheSet struct {
	tags   [cacheWayCount]atomic.Uint32 // hash bits, to skip other keys' tables without reading them
	tables [cacheWayCount]atomic.Pointer[keyTable]
}

func (c *tableCache) hashKey(publicKey *[32]byte) uint64 { return maphash.Bytes(c.seed, publicKey[:]) }

func (c *tableCache) locateSet(hash uint64) (set *cacheSet, tag uint32) {
	return &c.sets[hash%cacheSetCount], uint32(hash >> 32)
}

// findTable returns nil if publicKey has no table.
func (c *tableCache) findTable(publicKey *[32]byte) *keyTable {
	set, tag := c.locateSet(c.hashKey(publicKey))
	for way := range cacheWayCount {
		if set.tags[way].Load() == tag {
			if table := set.tables[way].Load(); table != nil && table.publicKey == *publicKey {
				return table
			}
		}
	}
	return nil
}

// findTables is findTable for each of at most maxChunkSize items, except that it may miss a table.
// Its short loops let the processor overlap the memory accesses of many items.
func (c *tableCache) findTables(items []Item, tables []*keyTable) {
	var sets [maxChunkSize]*cacheSet
	var tags [maxChunkSize]uint32
	for i, item := range items {
		sets[i], tags[i] = c.locateSet(c.hashKey(item.PublicKey))
	}
	prefetch.RequestValues(sets[:len(items)])
	for i, set := range sets[:len(items)] {
		match := 0
		for way := range cacheWayCount {
			if set.tags[way].Load() == tags[i] {
				match = way
			}
		}
		tables[i] = set.tables[match].Load()
	}
	prefetch.RequestRanges(tables, len(keyTable{}.publicKey))
	for i, table := range tables {
		if table != nil && decodeUint256(table.publicKey[:]) != decodeUint256(items[i].PublicKey[:]) {
			tables[i] = nil
		}
	}
}

func (c *tableCache) insertTable(table *keyTable) {
	set, tag := c.locateSet(c.hashKey(&table.publicKey))
	for way := range cacheWayCount {
		if set.tables[way].CompareAndSwap(nil, table) {
			set.tags[way].Store(tag)
			return
		}
	}
	way := rand.IntN(cacheWayCount)
	set.tables[way].Store(table)
	set.tags[way].Store(tag)
}

package view

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// maxConcurrentTombstones is the number of tombstones that a restore fetches at a time.
const maxConcurrentTombstones = 16

// citedTombstones holds the tombstones that the stubs of one snapshot cite, until its restore ends.
// Every chunk may cite each of them, so none is evicted. It is safe for concurrent use.
type citedTombstones struct {
	table      *table
	checkpoint uint64
	// fetchMutex keeps two chunks from fetching the same tombstones.
	fetchMutex sync.Mutex
	// targets maps a tombstone's position to its []entry.Target, in order of key hash.
	targets sync.Map
}

// checkStubs fails unless each stub of chunk cites a tombstone after the checkpoint that matches its row.
func (c *citedTombstones) checkStubs(ctx context.Context, chunk *snapshot.Chunk) error {
	if chunk.StubCount == 0 {
		return nil
	}
	if err := c.fetchMissing(ctx, chunk); err != nil {
		return err
	}
	for index := range chunk.Rows {
		if row := &chunk.Rows[index]; row.IsStub() && !c.isCovered(row) {
			return entry.Errorf(entry.CodeInvalidStub, "row %d of a copy of chunk %s cites position %d, which does not erase it after the checkpoint at %d", index, chunk.Hash, row.ErasedBy, c.checkpoint)
		}
	}
	return nil
}

func (c *citedTombstones) fetchMissing(ctx context.Context, chunk *snapshot.Chunk) error {
	positions := map[uint64]bool{}
	for index := range chunk.Rows {
		if row := &chunk.Rows[index]; row.IsStub() {
			positions[row.ErasedBy] = true
		}
	}
	c.fetchMutex.Lock()
	defer c.fetchMutex.Unlock()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentTombstones)
	for position := range positions {
		if _, isFetched := c.targets.Load(position); isFetched {
			continue
		}
		group.Go(func() error {
			tombstone, err := c.table.getCitedTombstone(ctx, position, c.checkpoint)
			if err == nil {
				targets := slices.Clone(tombstone.Targets)
				slices.SortFunc(targets, func(a, b entry.Target) int { return compareTargetKey(a, b.KeyHash) })
				c.targets.Store(position, targets)
			}
			return err
		})
	}
	return group.Wait()
}

func (c *citedTombstones) isCovered(row *snapshot.Row) bool {
	value, _ := c.targets.Load(row.ErasedBy)
	targets, _ := value.([]entry.Target)
	index, _ := slices.BinarySearchFunc(targets, row.KeyHash, compareTargetKey)
	for ; index < len(targets) && targets[index].KeyHash == row.KeyHash; index++ {
		if row.IsMatchedBy(row.ErasedBy, targets[index]) {
			return true
		}
	}
	return false
}

func compareTargetKey(target entry.Target, keyHash entry.KeyHash) int {
	return bytes.Compare(target.KeyHash[:], keyHash[:])
}

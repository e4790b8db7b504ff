package index

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
)

const (
	// cachedBlockCount blocks take at most 44 MB.
	cachedBlockCount = 1024
	// maxFetchCount bounds a node's concurrent requests for blocks.
	maxFetchCount = 64
	// AwaitLast reports a request that is older than slowFetchDelay as a failure of the store.
	slowFetchDelay = time.Second
)

// errNotCached ends a read of a block that would have to wait for the object store.
var errNotCached = errors.New("the block of the index is not cached")

// storeError wraps only derived.ErrStore, so that EIO or ENOSPC from a mounted store is not taken for a local fault.
type storeError struct{ cause error }

func (e storeError) Error() string { return e.cause.Error() }

func (storeError) Unwrap() error { return derived.ErrStore }

// blockFetch is a request for a block. data and err are set when done is closed.
type blockFetch struct {
	startedAt time.Time
	// previousErr is that of the fetch which this one repeats.
	previousErr error
	done        chan struct{}
	data        []byte
	err         error
}

func (f *blockFetch) isDone() bool {
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}

func (f *blockFetch) hasFailed() bool { return f.isDone() && f.err != nil }

// blockCache holds the running and finished fetches of a node, by the hash of their block.
type blockCache struct {
	slots chan struct{} // has an element for each running fetch

	mutex   sync.Mutex
	fetches *simplelru.LRU[[sha256.Size]byte, *blockFetch]
}

func newBlockCache() *blockCache {
	fetches, _ := simplelru.NewLRU[[sha256.Size]byte, *blockFetch](cachedBlockCount, nil) // Only a size below 1 is an error.
	return &blockCache{slots: make(chan struct{}, maxFetchCount), fetches: fetches}
}

// blockReader returns the verified bytes of a block of source.
type blockReader func(source run, reference blockReference) ([]byte, error)

// SetStore gives the index the object store of its stored runs. It must precede every other call. Reads end with lifetime.
func (x *Index) SetStore(lifetime context.Context, store derived.Store) {
	x.lifetime, x.store = lifetime, store
}

// readObject returns a range of a part of source for which isValid is true. It records a missing or wrong part for Offload.
func (x *Index) readObject(source run, partHash [16]byte, offset, size uint32, isValid func([]byte) bool) ([]byte, error) {
	name := source.formatPartName(partHash)
	data, err := x.store.ReadRange(x.lifetime, name, int64(offset), int64(size), isValid)
	if errors.Is(err, derived.ErrDamaged) {
		x.damagedRuns.Store(source, nil)
	}
	if err != nil {
		return nil, storeError{err}
	}
	return data, nil
}

// findFetch returns the fetch of a block if it is running or has succeeded, and otherwise nil.
func (c *blockCache) findFetch(reference blockReference) *blockFetch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if fetch, isFound := c.fetches.Get(reference.Hash); isFound && !fetch.hasFailed() {
		return fetch
	}
	return nil
}

// requestBlock returns the fetch of a block, and starts one unless it is running or has succeeded.
// It returns nil if that needs a slot and none is free.
func (x *Index) requestBlock(source run, reference blockReference) *blockFetch {
	if fetch := x.database.blocks.findFetch(reference); fetch != nil {
		return fetch
	}
	select {
	case x.database.blocks.slots <- struct{}{}:
		return x.startFetch(source, reference)
	default:
		return nil
	}
}

// startFetch is requestBlock for a caller that has taken a slot. It frees that slot.
func (x *Index) startFetch(source run, reference blockReference) *blockFetch {
	cache := x.database.blocks
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	previous, isFound := cache.fetches.Get(reference.Hash)
	if isFound && !previous.hasFailed() {
		<-cache.slots
		return previous
	}
	fetch := &blockFetch{startedAt: time.Now(), done: make(chan struct{})}
	if isFound {
		fetch.previousErr = previous.err
	}
	cache.fetches.Add(reference.Hash, fetch)
	go func() {
		fetch.data, fetch.err = x.readBlock(source, reference)
		<-cache.slots
		close(fetch.done)
	}()
	return fetch
}

func (x *Index) readBlock(source run, reference blockReference) ([]byte, error) {
	return x.readObject(source, reference.PartHash, reference.Offset, reference.Size, func(data []byte) bool { return sha256.Sum256(data) == reference.Hash })
}

// waitForBlock is the blockReader of a lookup that may wait. Its callers have their own limits, so it needs no slot.
func (x *Index) waitForBlock(source run, reference blockReference) ([]byte, error) {
	fetch := x.requestBlock(source, reference)
	if fetch == nil {
		return x.readBlock(source, reference)
	}
	<-fetch.done
	return fetch.data, fetch.err
}

// readCachedBlock is the blockReader of a lookup that sends no request.
func (x *Index) readCachedBlock(_ run, reference blockReference) ([]byte, error) {
	if fetch := x.database.blocks.findFetch(reference); fetch != nil && fetch.isDone() && fetch.err == nil {
		return fetch.data, nil
	}
	return nil, errNotCached
}

// waitBrieflyForBlock is the blockReader of a lookup that waits at most slowFetchDelay for a slot, and as long for a fetch.
// During an outage of the store, it therefore fails at once for a block whose fetch is already slow.
func (x *Index) waitBrieflyForBlock(source run, reference blockReference) ([]byte, error) {
	fetch := x.requestBlock(source, reference)
	if fetch == nil {
		select {
		case x.database.blocks.slots <- struct{}{}:
			fetch = x.startFetch(source, reference)
		case <-time.After(slowFetchDelay):
			return nil, x.store.WrapError(source.formatPartName(reference.PartHash), fmt.Errorf("%d other requests are pending after %s", maxFetchCount, slowFetchDelay))
		}
	}
	select {
	case <-fetch.done:
	case <-time.After(slowFetchDelay - time.Since(fetch.startedAt)):
	}
	if fetch.isDone() {
		return fetch.data, fetch.err
	}
	return nil, cmp.Or(fetch.previousErr, x.store.WrapError(source.formatPartName(reference.PartHash), fmt.Errorf("no response within %s", slowFetchDelay)))
}

// newPartReader returns a blockReader for consecutive blocks, which reads whole parts past the cache.
func (x *Index) newPartReader() blockReader {
	var part []byte
	var partHash [16]byte
	return func(source run, reference blockReference) (_ []byte, err error) {
		if partHash != reference.PartHash {
			if part, err = x.readPart(source, reference); err != nil {
				return nil, err
			}
			partHash = reference.PartHash
		}
		return part[reference.Offset:][:reference.Size], nil
	}
}

func (x *Index) readPart(source run, reference blockReference) ([]byte, error) {
	return x.readObject(source, reference.PartHash, 0, reference.PartBytes, func(data []byte) bool { return hashPart(data) == reference.PartHash })
}

// prefetchBlocks starts the fetch of the first block that a visit of each of terms in source will read.
func (s *snapshot) prefetchBlocks(source run, terms []Term, from, to uint64) {
	if !source.isStored() || !s.table.isRemote() || !s.overlaps(source, from, to) {
		return
	}
	reader := s.newCursor(s.iterator, source)
	reader.readBlock = func(source run, reference blockReference) ([]byte, error) {
		s.index.requestBlock(source, reference)
		return nil, errNotCached
	}
	for _, term := range terms {
		if mayHaveTerm, _ := reader.mayHaveTerm(term); mayHaveTerm {
			_ = reader.loadPage(Posting{term, from}) // The visit reports any other error.
		}
	}
}

// ScrubStoredRuns reads every part, so that Offload repairs a lost one before a lookup needs it. It fails if the store does.
func (x *Index) ScrubStoredRuns(ctx context.Context, throttle func(ctx context.Context, byteCount int) error) error {
	for _, source := range x.listStoredRuns() {
		for table := range tableCount {
			if !table.isRemote() || !source.hasTable(table) {
				continue
			}
			err := x.scrubParts(ctx, source, table, throttle)
			if _, isDamaged := x.damagedRuns.Load(source); err != nil && !isDamaged {
				return err
			}
		}
	}
	return nil
}

func (x *Index) scrubParts(ctx context.Context, source run, table Table, throttle func(ctx context.Context, byteCount int) error) error {
	var firstBlocks []blockReference
	err := x.readSnapshot(table, 0, func(view *snapshot) error {
		view.iterator.SetBounds(append(source.makePrefix(x.id), byte(table)), append(source.makePrefix(x.id), byte(table)+1))
		for isValid := view.iterator.First(); isValid && len(view.iterator.Value()) > postingKeyBytes; isValid = view.iterator.Next() {
			if reference, _, err := decodeStoredPage(view.iterator.Value()[postingKeyBytes:]); err != nil {
				return err
			} else if reference.Offset == 0 {
				firstBlocks = append(firstBlocks, reference)
			}
		}
		return nil
	})
	for i := 0; i < len(firstBlocks) && err == nil; i++ {
		if err = throttle(ctx, int(firstBlocks[i].PartBytes)); err == nil {
			_, err = x.readPart(source, firstBlocks[i])
		}
	}
	return err
}

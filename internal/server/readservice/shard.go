package readservice

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/feed"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	// feedRetentionBytes is the size of a shard's cache of pages for live subscribers.
	feedRetentionBytes = 16 << 20
	defaultPageBytes   = 1 << 20
	maxResponseBytes   = 4 << 20
	// maxLiveLag is how many records below the head a read may start without counting as bulk.
	maxLiveLag = 16384
	// maxHeadWait bounds the wait for a position when the caller sets no earlier deadline.
	maxHeadWait = time.Minute
	// confirmTimeout bounds the wait for a majority to confirm the latest position.
	confirmTimeout = 2 * time.Second
)

// signedHead is a majority-signed head; size is 0 before the first.
type signedHead struct {
	size uint64
	note []byte
	// replaced is closed when a newer head is published.
	replaced chan struct{}
}

func (h *signedHead) hasRoot(root []byte) bool {
	parsed, err := proof.ParseHead(h.note)
	return err == nil && bytes.Equal(parsed.Root[:], root)
}

// headSlot holds the latest of a series of heads.
type headSlot struct{ atomic.Pointer[signedHead] }

func (h *headSlot) publish(size uint64, note []byte) {
	if previous := h.Swap(&signedHead{size: size, note: note, replaced: make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// ServedShard is one shard of a Service.
type ServedShard struct {
	service *Service
	name    entry.ShardName
	store   *storage.ShardStore
	replica Replica
	feed    *feed.Feed
	removed chan struct{}
	// head is the latest majority-signed head, and cosignedHead the latest that witnesses cosigned too.
	head, cosignedHead headSlot
	lineages           writerstate.Lineages
}

func newShard(service *Service, name entry.ShardName, store *storage.ShardStore, replica Replica) *ServedShard {
	shard := &ServedShard{service: service, name: name, store: store, replica: replica, removed: make(chan struct{})}
	shard.head.publish(0, nil)
	shard.cosignedHead.publish(0, nil)
	shard.feed = service.tails.AddFeed(name, feed.Options{
		Admit: func(ctx context.Context, peer transport.Peer) error {
			return shard.authorize(ctx, peer, entry.PermissionRead)
		},
		Authorize: func(_ context.Context, peer transport.Peer) error {
			return shard.checkPermission(peer, entry.PermissionRead)
		},
		Replica:        feedReplica{shard},
		RetentionBytes: feedRetentionBytes,
	})
	return shard
}

// AddBatch takes applied records before their head, so that live subscribers get them from memory.
func (s *ServedShard) AddBatch(verified batch.Verified) { s.feed.AddBatch(verified) }

// PublishHead serves the records up to size, which the store must hold, under
// the majority-signed note. Calls must not overlap, and size must not decrease.
func (s *ServedShard) PublishHead(size uint64, note []byte) {
	s.head.publish(size, note)
	s.feed.PublishHead(size)
}

// PublishCosignedHead serves note, a published head with witnesses' cosignatures
// added, to the callers that ask for one. Calls must not overlap.
func (s *ServedShard) PublishCosignedHead(size uint64, note []byte) {
	s.cosignedHead.publish(size, note)
}

// GetHead returns the size and note of the latest published head, or 0 and nil.
func (s *ServedShard) GetHead() (uint64, []byte) {
	head := s.head.Load()
	return head.size, head.note
}

// DropCachedPages releases the pages held for live subscribers, which may contain erased content.
func (s *ServedShard) DropCachedPages() { s.feed.DropPages() }

// GetName returns the shard's name.
func (s *ServedShard) GetName() entry.ShardName { return s.name }

// GetStore returns the shard's records.
func (s *ServedShard) GetStore() *storage.ShardStore { return s.store }

// checkPermission judges peer by this replica's applied state.
func (s *ServedShard) checkPermission(peer transport.Peer, permission entry.Permissions) error {
	if err := s.replica.CheckServing(); err != nil {
		return err
	}
	if s.name.IsRegistry() && permission.IsReadOnly() {
		return nil
	}
	return s.replica.Authorize(peer, permission)
}

// authorize is checkPermission for a new call. It catches up before it refuses,
// so that a follower honors a grant that the leader has just acknowledged.
func (s *ServedShard) authorize(ctx context.Context, peer transport.Peer, permission entry.Permissions) error {
	err := s.checkPermission(peer, permission)
	if err == nil || peer.PublicKey == (entry.PublicKey{}) {
		return err
	}
	if _, isConfirmed := s.confirmHead(ctx); isConfirmed {
		return s.checkPermission(peer, permission)
	}
	if code := entry.GetCode(err); code == entry.CodePermissionDenied || code == entry.CodeNetworkNotAllowed {
		return entry.Errorf(entry.CodeNoQuorum, "no majority of shard %s confirms this replica's refusal (%v)", s.name, err)
	}
	return err
}

// confirmHead returns a head that covers every entry acknowledged before the
// call, or the latest head and false if no majority confirms one in time.
func (s *ServedShard) confirmHead(ctx context.Context) (*signedHead, bool) {
	timeout := confirmTimeout
	if deadline, ok := ctx.Deadline(); ok {
		// Leave the caller time to receive and use the unconfirmed head.
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if position, err := s.replica.ConfirmPosition(ctx); err == nil {
		if head, err := s.waitForHead(ctx, position); err == nil {
			return head, true
		}
	}
	return s.head.Load(), false
}

// WaitForPosition returns once a published head covers position.
func (s *ServedShard) WaitForPosition(ctx context.Context, position uint64) error {
	_, err := s.waitForHead(ctx, position)
	return err
}

// waitForHead returns the latest head once its size is at least minPosition.
func (s *ServedShard) waitForHead(ctx context.Context, minPosition uint64) (*signedHead, error) {
	return s.waitForSlot(ctx, &s.head, "signed", minPosition, nil)
}

// waitForSlot returns slot's head once its size is at least minPosition and its root is not knownRoot.
func (s *ServedShard) waitForSlot(ctx context.Context, slot *headSlot, headKind string, minPosition uint64, knownRoot []byte) (*signedHead, error) {
	minPosition = max(minPosition, 1)
	head := slot.Load()
	// A slot's root changes only with its size.
	if len(knownRoot) > 0 && head.hasRoot(knownRoot) {
		minPosition = max(minPosition, head.size+1)
	}
	if head.size >= minPosition {
		return head, nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxHeadWait)
	defer cancel()
	for ; head.size < minPosition; head = slot.Load() {
		select {
		case <-head.replaced:
		case <-s.removed:
			return nil, entry.Errorf(entry.CodeUnavailable, "this node stopped serving shard %s; use another replica", s.name)
		case <-ctx.Done():
			return nil, entry.Errorf(entry.CodePositionNotReached, "the %s head of shard %s is at position %d on this replica, below the requested %d", headKind, s.name, head.size, minPosition)
		}
	}
	return head, nil
}

// readPage returns records from position from through at most to, where from <= to <= head.size.
func (s *ServedShard) readPage(ctx context.Context, head *signedHead, from, to uint64, maxBytes int) (*api.Page, error) {
	var page *api.Page
	read := func() (int, error) {
		records, count, err := s.store.ReadRecords(from, to, maxBytes)
		if err == nil {
			page, err = s.newAnchoredPage(head, from+uint64(count)-1)
		}
		if err != nil {
			return 0, err
		}
		page.FirstPosition, page.RecordCount, page.Records = from, uint32(count), records
		return len(records), nil
	}
	if head.size-from > maxLiveLag {
		err := s.service.RunBulkFrom(ctx, s.store, from, read)
		return page, s.convertError(err)
	}
	_, err := read()
	return page, s.convertError(err)
}

// newAnchoredPage returns a page without records, with what ties position last to head.
func (s *ServedShard) newAnchoredPage(head *signedHead, last uint64) (*api.Page, error) {
	page := &api.Page{Head: head.note, RegistryPosition: s.service.backend.GetRegistryPosition()}
	if last == head.size {
		return page, nil
	}
	hashes, err := s.store.ProveConsistency(last, head.size)
	page.ConsistencyProof = transport.EncodeHashes(hashes)
	return page, err
}

// convertError reports a storage failure to the replica, and tells the caller to use another one.
func (s *ServedShard) convertError(err error) error {
	if storage.IsUncoveredStub(err) {
		return entry.Errorf(entry.CodeRangeUnavailable, "this replica cannot serve an old record of shard %s: %v", s.name, err)
	}
	if errors.Is(err, storage.ErrObjectStore) {
		return entry.Errorf(entry.CodeUnavailable, "this replica cannot read the old records of shard %s: %v", s.name, err)
	}
	var coded *entry.Error
	if err == nil || errors.As(err, &coded) || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	if errors.Is(err, storage.ErrNotStored) {
		return entry.Errorf(entry.CodeRangeUnavailable, "this replica of shard %s is still copying history below position %d; use another replica", s.name, s.store.GetFirstPosition())
	}
	s.replica.ReportError(err)
	return entry.Errorf(entry.CodeUnavailable, "this replica cannot read shard %s: %v; use another replica", s.name, err)
}

package archive

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	// stepInterval is the time between two looks at the replica's head. It doubles after each failure, up to maxStepInterval.
	stepInterval    = time.Second
	maxStepInterval = 4 * time.Second
	// The leader uploads the records that it has seen for uploadDelay. A follower lists the store after takeoverDelay, and uploads what it still lacks.
	uploadDelay   = 2 * time.Second
	takeoverDelay = 6 * time.Second
	// idleListingInterval bounds the time for which the leader of an idle shard misses the loss of a chunk.
	idleListingInterval = 5 * time.Minute
	// maxPendingSegmentCount is the number of sealed segments without an object above which chunks would only delay their upload.
	maxPendingSegmentCount = 4

	headTimeout      = 10 * time.Second
	headPollInterval = 10 * time.Millisecond
	// maxErasureAttempts exceeds the number of other replicas, each of which aborts the uploads once for an erasure.
	maxErasureAttempts = 16
)

var (
	errChunkIsDamaged = errors.New("a chunk in the object store is missing or damaged")
	errIsBackfilling  = errors.New("the replica lacks earlier records")
)

// Config connects an Uploader to its replica.
type Config struct {
	Location
	// CheckOwnership fails unless the replica may change the store. It precedes each change.
	CheckOwnership func(context.Context) error
	Store          *storage.ShardStore
	// GetHead returns the newest majority-signed head.
	GetHead    func() (size uint64, note []byte)
	VerifyHead func(proof.Head) error
	IsLeader   func() bool
	// ConfirmPosition succeeds once the replica has applied every acknowledged entry.
	ConfirmPosition func(context.Context) (uint64, error)
	// ErasureInterval is the time between two rounds that read every tail object and apply the tombstones to it.
	ErasureInterval time.Duration
	Logger          *slog.Logger
}

// Status describes what a restore from the store would lose.
type Status struct {
	// Position is the last one that the replica has seen in the store.
	Position uint64
	// Age is the time since the replica first had a signed head after Position, or 0.
	Age time.Duration
	// Err is the failure of the last step that used the store.
	Err error
	// IsErasureLate means that the erasure has failed for Config.ErasureInterval.
	IsErasureLate bool
	// UnknownNames are tail objects that are not of the shard's history. Nothing deletes them.
	UnknownNames []string
}

// Uploader keeps a shard's records after its last uploaded segment in the store. Every replica runs one. It only reads
// the replica's storage, so no append waits for it. It is safe for concurrent use.
//
// roundSlot keeps the replica's rounds from repeating each other's uploads. mutex guards the fields after it,
// is taken after roundSlot, and is never held during I/O.
type Uploader struct {
	config    Config
	roundSlot *semaphore.Weighted

	// Only Run uses these.
	erasedAt, erasureFailedAt, listedAt time.Time
	startPosition                       uint64

	mutex  sync.Mutex
	status Status
	// observedHeads are the ascending heads after status.Position.
	observedHeads []observedHead
}

type observedHead struct {
	size       uint64
	observedAt time.Time
}

// NewUploader returns an Uploader. Call Run.
func NewUploader(config Config) *Uploader {
	config.Bucket = objectstore.GuardWrites(config.Bucket, func(ctx context.Context, _ string) error { return config.CheckOwnership(ctx) })
	return &Uploader{config: config, roundSlot: semaphore.NewWeighted(1)}
}

// GetStatus does not wait for the store.
func (u *Uploader) GetStatus() Status {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.observeHead()
	status := u.status
	if len(u.observedHeads) > 0 {
		status.Age = time.Since(u.observedHeads[0].observedAt)
	}
	return status
}

// observeHead requires u.mutex.
func (u *Uploader) observeHead() {
	const maxObservedHeadCount = 256
	size, _ := u.config.GetHead()
	switch count := len(u.observedHeads); {
	case size <= u.status.Position || count > 0 && size <= u.observedHeads[count-1].size:
	case count == maxObservedHeadCount:
		u.observedHeads[count-1].size = size
	default:
		u.observedHeads = append(u.observedHeads, observedHead{size, time.Now()})
	}
}

func (u *Uploader) updateStatus(update func(*Status)) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	update(&u.status)
	u.observeHead()
	u.observedHeads = slices.DeleteFunc(u.observedHeads, func(head observedHead) bool { return head.size <= u.status.Position })
}

func (u *Uploader) setPosition(position uint64) {
	u.updateStatus(func(status *Status) { status.Position = position })
}

// Run uploads until ctx ends. An idle shard makes one request in each idleListingInterval.
func (u *Uploader) Run(ctx context.Context) {
	for interval := stepInterval; wait.Sleep(ctx, interval); {
		// A failed erasure must not keep new records out of the store.
		err := u.eraseIfDue(ctx)
		if !errors.Is(err, objectstore.ErrNotOwner) {
			err = cmp.Or(u.uploadIfDue(ctx), err)
		}
		if errors.Is(err, errChunkIsDamaged) {
			u.erasedAt = time.Time{}
		}
		u.updateStatus(func(status *Status) { status.Err = err })
		if interval = min(2*interval, maxStepInterval); err == nil {
			interval = stepInterval
		}
	}
}

func (u *Uploader) eraseIfDue(ctx context.Context) error {
	size, _ := u.config.GetHead()
	if size == 0 || u.isBackfilling() || !u.erasedAt.IsZero() && time.Since(u.erasedAt) <= u.config.ErasureInterval {
		return nil
	}
	// Only a later erasure aborts uploads, since a starting replica would otherwise disturb its leader.
	err := u.eraseThrough(ctx, size, !u.erasedAt.IsZero())
	if u.erasureFailedAt = cmp.Or(u.erasureFailedAt, time.Now()); err == nil {
		u.erasedAt, u.listedAt, u.erasureFailedAt = time.Now(), time.Now(), time.Time{}
	}
	u.updateStatus(func(status *Status) {
		status.IsErasureLate = err != nil && time.Since(u.erasureFailedAt) > u.config.ErasureInterval
	})
	return err
}

func (u *Uploader) uploadIfDue(ctx context.Context) error {
	status, isLeader, delay := u.GetStatus(), u.config.IsLeader(), takeoverDelay
	size, _ := u.config.GetHead()
	if isLeader {
		delay = uploadDelay
	}
	switch {
	case size == 0:
		return nil
	case status.Age >= delay, len(status.UnknownNames) > 0 && time.Since(u.listedAt) > takeoverDelay:
	case isLeader && (time.Since(u.listedAt) > idleListingInterval || u.findSegmentsEnd(u.startPosition) > u.startPosition):
	default:
		return nil
	}
	return u.runRound(ctx, func(r *round) error {
		defer func() { u.listedAt, u.startPosition = time.Now(), r.getStartPosition() }()
		listedNames := r.listUnknownNames()
		u.updateStatus(func(status *Status) {
			status.UnknownNames = slices.DeleteFunc(listedNames, func(name string) bool { return !slices.Contains(status.UnknownNames, name) })
		})
		switch {
		case !isLeader && u.GetStatus().Age < delay:
			return nil
		case u.isBackfilling():
			return errIsBackfilling
		case u.erasedAt.IsZero() || !u.erasureFailedAt.IsZero():
			if err := u.config.Bucket.CheckDeletion(ctx); err != nil {
				return err
			}
		}
		return r.uploadThrough(ctx, size)
	})
}

// UploadThrough stores the records up to position at once, unless many sealed segments await their upload.
func (u *Uploader) UploadThrough(ctx context.Context, position uint64) error {
	return u.runRound(ctx, func(r *round) error { return r.uploadThrough(ctx, position) })
}

func (r *round) uploadThrough(ctx context.Context, position uint64) error {
	var err error
	startErr := r.advanceStart(ctx)
	if !r.isBehindSegments() {
		err = r.appendThrough(ctx, position)
	}
	if err == nil {
		err = r.mergeSmallChunks(ctx)
	}
	if err == nil {
		err = r.deleteObsoleteObjects(ctx)
	}
	return cmp.Or(err, startErr)
}

func (u *Uploader) runRound(ctx context.Context, run func(*round) error) error {
	if err := u.roundSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.roundSlot.Release(1)
	r, err := u.beginRound(ctx)
	if err != nil {
		return err
	}
	defer r.publishPosition()
	return run(r)
}

// isBackfilling reports whether the replica lacks records that no segment in the store is known to hold.
func (u *Uploader) isBackfilling() bool {
	return u.config.Store.GetFirstPosition() > u.config.Store.GetEvictedPosition()+1
}

// isBehindSegments is false for a registry, which uploads no segment.
func (r *round) isBehindSegments() bool {
	store := r.config.Store
	return !r.config.Shard.IsRegistry() && store.GetSyncedPosition() >= r.publishPosition()+(maxPendingSegmentCount+1)*store.GetSegmentLength()
}

func (r *round) listUnknownNames() []string {
	names := slices.Clone(r.unknownNames)
	for _, listed := range r.foreign {
		// The replica may have reached the chunk since the listing.
		if chainHash, _ := r.config.Store.GetChainHash(listed.last); chainHash != listed.lastChainHash {
			names = append(names, listed.Name)
		}
	}
	return names
}

// mayHaveTombstone is false if the replica has no tombstone after position start, up to position end.
func (u *Uploader) mayHaveTombstone(start, end uint64) bool {
	if start >= end {
		return false
	}
	positions, err := u.config.Store.FindKind(entry.KindTombstone, start+1, end, 1)
	return err != nil || len(positions) > 0
}

// waitForHead returns a head that covers position.
func (u *Uploader) waitForHead(ctx context.Context, position uint64) (proof.Head, error) {
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	size, note := u.config.GetHead()
	for ; size < position; size, note = u.config.GetHead() {
		if !wait.Sleep(ctx, headPollInterval) {
			return proof.Head{}, entry.Errorf(entry.CodeNotReady, "a majority has signed position %d, expected at least %d", size, position)
		}
	}
	return proof.ParseHead(note)
}

func (u *Uploader) storeSegmentHead(ctx context.Context, lastPosition uint64) error {
	head, err := u.waitForHead(ctx, lastPosition)
	if err != nil {
		return err
	}
	return u.config.StoreSegmentHead(ctx, u.config.Store, head, lastPosition)
}

// PrepareObject implements storage.ArchiveConfig.PrepareObject. It stores the tombstones that the object may have
// applied, and the head of a new segment.
func (u *Uploader) PrepareObject(ctx context.Context, lastPosition uint64, isRewrite bool) error {
	position := u.config.Store.GetPosition()
	switch lacksTombstone := u.mayHaveTombstone(u.GetStatus().Position, position); {
	case isRewrite && lacksTombstone:
		return u.runRound(ctx, func(r *round) error {
			_ = r.advanceStart(ctx) // It may need the object that is being replaced.
			return r.appendThrough(ctx, position)
		})
	case isRewrite:
		return nil
	case lacksTombstone:
		if err := u.UploadThrough(ctx, position); err != nil {
			return err
		}
	}
	return u.storeSegmentHead(ctx, lastPosition)
}

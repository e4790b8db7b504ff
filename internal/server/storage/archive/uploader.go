package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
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
	// Registry is nil for the registry itself.
	Registry *Registry
	IsLeader func() bool
	// ConfirmPosition succeeds once the replica has applied every acknowledged entry.
	ConfirmPosition func(context.Context) (uint64, error)
	// HasSegmentFailure, unless nil, reports whether a store has failed the storage.Archiver's last step.
	HasSegmentFailure func() bool
	// ReportError, unless nil, receives failures, which may be local damage.
	ReportError func(error)
	// ErasureInterval is the time between two rounds that read every tail object and apply the tombstones to it.
	ErasureInterval time.Duration
	Logger          *slog.Logger
}

// Status describes what a restore from the store would lose.
type Status struct {
	// Position is the last one that the replica has seen in the store.
	Position uint64
	// Age is the time since the replica first had a signed head after Position, or 0. For a record from before
	// NewUploader that a listing lacks, it counts from that record's timestamp.
	Age time.Duration
	// IsUnlisted means that the replica has records from before NewUploader and a head, and that no listing has succeeded since.
	IsUnlisted bool
	// UnverifiedAge is the time for which a RequestVerification has been unanswered, or 0. Meanwhile Position may be too high.
	UnverifiedAge time.Duration
	// IsRefilling means that the store may lack records which it had before ReportReplacement.
	IsRefilling bool
	// RegistryAge is the time for which the upload of the node's registry has failed with RegistryErr, or 0. Meanwhile Position may be too high.
	RegistryAge time.Duration
	RegistryErr error
	// Err is the failure of the last step that used the store.
	Err error
	// IsErasureLate means that the erasure has failed for Config.ErasureInterval.
	IsErasureLate bool
	// UnknownNames are tail objects that are not of the shard's history. Nothing deletes them.
	UnknownNames []string
}

// Uploader keeps a shard's records after its last uploaded segment in one store. Every replica runs one. It only reads
// the replica's storage, so no append waits for it. It is safe for concurrent use.
//
// uploadSlot keeps the rounds that add records from repeating each other's uploads, and maintenanceSlot those that
// rewrite or delete. So no new record waits for an erasure. No round holds both. mutex guards the fields after it,
// is taken after a slot, and is never held during I/O.
type Uploader struct {
	config    Config
	createdAt time.Time
	// storeIndex is the index in the UploaderGroup.
	storeIndex int
	// other is the Uploader of the second store, or nil.
	other *Uploader
	// fullChunkBytes is the constant, except in tests.
	fullChunkBytes              int
	uploadSlot, maintenanceSlot *semaphore.Weighted
	roundCount                  atomic.Uint64
	isCleanupDue                atomic.Bool
	// mayKeepDeletedObjects is false after a successful erasure, which includes objectstore.Bucket.CheckDeletion.
	mayKeepDeletedObjects atomic.Bool

	// Only uploadIfDue uses these.
	listedAt      time.Time
	startPosition uint64
	// Only eraseIfDue uses these.
	erasedAt, erasureFailedAt time.Time
	// lastHead is the newest head that the replica's history is known to contain.
	lastHead batch.Anchor
	lastNote []byte

	mutex                     sync.Mutex
	status                    Status
	uploadErr, maintenanceErr error
	// publishedNumber is that of the round which set status.Position.
	publishedNumber uint64
	// observedHeads are the ascending heads after status.Position.
	observedHeads []observedHead
	// damagedNames are the listed objects that have failed a verification.
	damagedNames map[string]bool
	// unverifiedSince is the time of the first unanswered RequestVerification, and verificationRequestCount counts all.
	unverifiedSince          time.Time
	verificationRequestCount uint64
	// replacedPosition is status.Position at ReportReplacement until the store is verified to have it again, and otherwise 0.
	replacedPosition uint64
	// storedRegistry is the last success of storeRegistry, and registryMissingSince the time of the first failure after it.
	storedRegistry       registryCheck
	registryMissingSince time.Time
}

type observedHead struct {
	size       uint64
	observedAt time.Time
}

// NewUploader returns the Uploader of a single store. Call Run.
func NewUploader(config Config) *Uploader {
	config.Bucket = objectstore.GuardWrites(config.Bucket, func(ctx context.Context, _ string) error { return config.CheckOwnership(ctx) })
	u := &Uploader{config: config, fullChunkBytes: fullChunkBytes, uploadSlot: semaphore.NewWeighted(1), maintenanceSlot: semaphore.NewWeighted(1), damagedNames: map[string]bool{}}
	u.createdAt, u.status.IsUnlisted = time.Now(), config.Store.GetPosition() > 0
	u.mayKeepDeletedObjects.Store(true)
	return u
}

// RequestVerification makes Run read every tail object again, because the store, its owner or the replica's history has changed.
func (u *Uploader) RequestVerification() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.unverifiedSince = cmp.Or(u.unverifiedSince, time.Now())
	u.verificationRequestCount++
}

// HasLostRecords lists the tail, and reports whether it ends before Status.Position. It is false while a verification
// is requested, and if the store does not answer.
func (u *Uploader) HasLostRecords(ctx context.Context) bool {
	u.mutex.Lock()
	expected, isRequested := u.status.Position, !u.unverifiedSince.IsZero()
	u.mutex.Unlock()
	if isRequested || expected == 0 {
		return false
	}
	// A listing during a merge may miss both a chunk and its successor.
	for range 2 {
		if found, err := u.config.listTailObjects(ctx); err != nil || findContiguousEnd(found.chunks, found.getStartPosition()) >= expected {
			return false
		}
	}
	return true
}

// ReportReplacement is RequestVerification for a store that has lost its owner record or a chunk, and so probably other objects.
func (u *Uploader) ReportReplacement() {
	u.RequestVerification()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.replacedPosition = max(u.replacedPosition, u.status.Position)
}

// GetStatus does not wait for the store.
func (u *Uploader) GetStatus() Status {
	isBackfilling := u.isBackfilling()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.observeHead()
	status := u.status
	if status.IsUnlisted = status.IsUnlisted && len(u.observedHeads) > 0; len(u.observedHeads) > 0 {
		status.Age = time.Since(u.observedHeads[0].observedAt)
	}
	if !u.unverifiedSince.IsZero() && !isBackfilling {
		status.UnverifiedAge = time.Since(u.unverifiedSince)
	}
	if !u.registryMissingSince.IsZero() {
		status.RegistryAge = time.Since(u.registryMissingSince)
	}
	// A recovery may have shortened the history.
	if size, _ := u.config.GetHead(); u.unverifiedSince.IsZero() && status.Position >= min(u.replacedPosition, size) {
		u.replacedPosition = 0
	}
	status.IsRefilling = u.replacedPosition > 0 && !isBackfilling
	status.Err = cmp.Or(u.uploadErr, u.maintenanceErr)
	if errors.Is(u.maintenanceErr, objectstore.ErrNotOwner) {
		status.Err = u.maintenanceErr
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

// Run uploads until ctx ends. An idle shard makes one request in each idleListingInterval.
func (u *Uploader) Run(ctx context.Context) {
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	maintenance.Go(func() { u.listAfterStart(ctx) })
	maintenance.Go(func() { u.repeatStep(ctx, u.maintainIfDue, &u.maintenanceErr) })
	u.repeatStep(ctx, u.uploadIfDue, &u.uploadErr)
}

// listAfterStart ends Status.IsUnlisted as soon as the replica has a head. The steps repeat a failed listing.
func (u *Uploader) listAfterStart(ctx context.Context) {
	for size, _ := u.config.GetHead(); size == 0; size, _ = u.config.GetHead() {
		if !wait.Sleep(ctx, stepInterval/20) {
			return
		}
	}
	if u.GetStatus().IsUnlisted {
		_ = u.runRound(ctx, u.uploadSlot, func(*round) error { return nil })
	}
}

// recordListing ends Status.IsUnlisted, and corrects Status.Age if the first missing record precedes the Uploader.
func (r *round) recordListing() {
	var missingSince time.Time
	position := r.findStoredPosition()
	// An unreadable object may have that record.
	if size, _ := r.config.GetHead(); position < size && len(r.unreadableNames) == 0 {
		if record, err := r.config.Store.GetRecord(max(position, r.config.Store.GetEvictedPosition()) + 1); err == nil {
			missingSince = time.UnixMicro(record.Timestamp)
		}
	}
	r.updateStatus(func(status *Status) {
		if r.observeHead(); !missingSince.IsZero() && missingSince.Before(r.createdAt) && status.Position == position && len(r.observedHeads) > 0 {
			r.observedHeads[0].observedAt = missingSince
		}
		status.IsUnlisted = false
	})
}

func (u *Uploader) reportError(err error) error {
	if err != nil && u.config.ReportError != nil {
		u.config.ReportError(err)
	}
	return err
}

// repeatStep keeps the result of step in lastErr, which u.mutex guards.
func (u *Uploader) repeatStep(ctx context.Context, step func(context.Context) error, lastErr *error) {
	for interval := stepInterval; wait.Sleep(ctx, interval); {
		err := step(ctx)
		if errors.Is(err, objectstore.ErrNotOwner) {
			u.RequestVerification()
		}
		u.updateStatus(func(*Status) { *lastErr = err })
		if interval = min(2*interval, maxStepInterval); err == nil {
			interval = stepInterval
		}
	}
}

func (u *Uploader) maintainIfDue(ctx context.Context) error {
	err := u.eraseIfDue(ctx)
	if errors.Is(err, objectstore.ErrNotOwner) {
		return err
	}
	return cmp.Or(u.cleanUpIfDue(ctx), err)
}

func (u *Uploader) cleanUpIfDue(ctx context.Context) error {
	if !u.isCleanupDue.Swap(false) {
		return nil
	}
	err := u.runRound(ctx, u.maintenanceSlot, func(r *round) error { return r.cleanUp(ctx) })
	if err != nil {
		u.isCleanupDue.Store(true)
	}
	return err
}

// detectAbandonedHead requests a verification if a recovery has replaced records of the running replica. size is that of its head.
func (u *Uploader) detectAbandonedHead(size uint64) {
	// An evicted position would need a read of the store. The Archiver reports an object of another history.
	if u.lastHead.Position > u.config.Store.GetEvictedPosition() {
		origin, _ := u.config.Store.ClassifyObject(storage.ObjectClaim{Position: u.lastHead.Position, ChainHash: u.lastHead.ChainHash}, func() bool { return true })
		if origin == storage.OriginForeign {
			u.RequestVerification()
		}
	}
	if chainHash, err := u.config.Store.GetChainHash(size); err == nil {
		u.lastHead = batch.Anchor{Position: size, ChainHash: chainHash}
	}
}

func (u *Uploader) eraseIfDue(ctx context.Context) error {
	size, note := u.config.GetHead()
	if size == 0 || u.isBackfilling() {
		return nil
	}
	if !bytes.Equal(note, u.lastNote) {
		u.detectAbandonedHead(size)
		u.lastNote = note
	}
	u.mutex.Lock()
	requestCount, isRequested := u.verificationRequestCount, !u.unverifiedSince.IsZero()
	u.mutex.Unlock()
	isIntervalOver := !u.erasedAt.IsZero() && time.Since(u.erasedAt) > u.config.ErasureInterval
	if !isRequested && !isIntervalOver && !u.erasedAt.IsZero() {
		return nil
	}
	// Only a later erasure aborts uploads, since a starting replica would otherwise disturb its leader.
	err := u.eraseThrough(ctx, size, isIntervalOver)
	u.mayKeepDeletedObjects.Store(err != nil)
	if u.erasureFailedAt = cmp.Or(u.erasureFailedAt, time.Now()); err == nil {
		if u.erasureFailedAt = (time.Time{}); isIntervalOver || u.erasedAt.IsZero() {
			u.erasedAt = time.Now()
		}
	}
	u.updateStatus(func(status *Status) {
		status.IsErasureLate = err != nil && time.Since(u.erasureFailedAt) > u.config.ErasureInterval
		if err == nil && requestCount == u.verificationRequestCount {
			u.unverifiedSince = time.Time{}
		}
	})
	return err
}

// hasNewSegments reports whether the replica knows of objects that no start records.
func (u *Uploader) hasNewSegments() bool {
	end, references := u.listVerifiedSegments(u.startPosition)
	return end > u.startPosition || len(references) > 0
}

func (u *Uploader) uploadIfDue(ctx context.Context) error {
	status, isLeader, delay := u.GetStatus(), u.config.IsLeader(), takeoverDelay
	size, _ := u.config.GetHead()
	if isLeader {
		delay = uploadDelay
	}
	if status.RegistryErr != nil {
		u.storeRegistry(ctx)
	}
	switch {
	case size == 0 || errors.Is(status.Err, objectstore.ErrNotOwner):
		return nil
	case status.Age >= delay, len(status.UnknownNames) > 0 && time.Since(u.listedAt) > takeoverDelay:
	case isLeader && (time.Since(u.listedAt) > idleListingInterval || u.hasNewSegments()):
	default:
		return nil
	}
	return u.runRound(ctx, u.uploadSlot, func(r *round) error {
		defer func() { u.listedAt, u.startPosition = time.Now(), r.getStartPosition() }()
		// Only an erasure adds names, after it has checked the ownership.
		u.updateStatus(func(status *Status) {
			status.UnknownNames = slices.DeleteFunc(slices.Clone(status.UnknownNames), func(name string) bool {
				return !slices.Contains(r.unknownNames, name) && !slices.Contains(r.unreadableNames, name)
			})
		})
		switch {
		case !isLeader && u.GetStatus().Age < delay:
			return nil
		case u.isBackfilling():
			return errIsBackfilling
		}
		return r.uploadThrough(ctx, size)
	})
}

// UploadThrough stores the records up to position at once, unless many sealed segments await their upload. It then
// deletes what that has made obsolete.
func (u *Uploader) UploadThrough(ctx context.Context, position uint64) error {
	return cmp.Or(u.uploadWithoutCleanup(ctx, position), u.cleanUpIfDue(ctx))
}

func (u *Uploader) uploadWithoutCleanup(ctx context.Context, position uint64) error {
	return u.runRound(ctx, u.uploadSlot, func(r *round) error { return r.uploadThrough(ctx, position) })
}

// StoreThrough is UploadThrough that fails unless a restore then reaches position.
func (u *Uploader) StoreThrough(ctx context.Context, position uint64) error {
	if err := u.config.CheckOwnership(ctx); err != nil {
		return err
	}
	err := objectstore.ErrUploadAborted
	for attempt := 0; attempt < maxErasureAttempts && errors.Is(err, objectstore.ErrUploadAborted); attempt++ {
		err = u.runRound(ctx, u.uploadSlot, func(r *round) error {
			err := r.uploadThrough(ctx, position)
			if end := r.findStoredPosition(); end < position {
				return cmp.Or(err, fmt.Errorf("it ends at position %d, and sealed segments are uploaded first", end))
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	return u.waitForRegistry(ctx)
}

func (r *round) uploadThrough(ctx context.Context, position uint64) error {
	if r.mayKeepDeletedObjects.Load() {
		if err := r.config.Bucket.CheckDeletion(ctx); err != nil {
			return err
		}
	}
	var err error
	r.storeRegistry(ctx)
	startErr := r.advanceStart(ctx)
	if !r.isBehindSegments() {
		err = r.appendThrough(ctx, position)
	}
	if r.needsCleanup() {
		r.isCleanupDue.Store(true)
	}
	return cmp.Or(err, startErr)
}

// runRound takes slot, which is u.uploadSlot or u.maintenanceSlot.
func (u *Uploader) runRound(ctx context.Context, slot *semaphore.Weighted, run func(*round) error) error {
	if err := slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slot.Release(1)
	r, err := u.beginRound(ctx, slot == u.maintenanceSlot)
	if err != nil {
		return err
	}
	r.recordListing()
	defer r.publishPosition()
	return u.reportError(run(r))
}

func (u *Uploader) hasCaughtUp(ctx context.Context) bool {
	_, err := u.config.ConfirmPosition(ctx)
	return err == nil
}

// isBackfilling reports whether the replica lacks records that no segment in the store is known to hold.
func (u *Uploader) isBackfilling() bool {
	return u.config.Store.GetFirstPosition() > u.config.Store.GetEvictedPosition()+1
}

// isBehindSegments is false for a registry, which uploads no segment, and while either of two stores fails, since each segment needs both.
func (r *round) isBehindSegments() bool {
	if r.other != nil {
		if err := r.other.GetStatus().Err; err != nil && !errors.Is(err, objectstore.ErrUploadAborted) {
			return false
		}
		// A full store fails no request of its own Uploader while that waits for the segments too.
		if r.config.HasSegmentFailure != nil && r.config.HasSegmentFailure() {
			return false
		}
	}
	store := r.config.Store
	return !r.config.Shard.IsRegistry() && store.GetSyncedPosition() >= r.publishPosition()+(maxPendingSegmentCount+1)*store.GetSegmentLength()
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
	if err == nil {
		err = u.waitForRegistry(ctx)
	}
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
		err := u.runRound(ctx, u.uploadSlot, func(r *round) error {
			_ = r.advanceStart(ctx) // It may need the object that is being replaced.
			return r.appendThrough(ctx, position)
		})
		if err != nil {
			return err
		}
		fallthrough
	case isRewrite:
		return u.waitForRegistry(ctx) // It verifies the head of the tombstones.
	case lacksTombstone:
		if err := u.uploadWithoutCleanup(ctx, position); err != nil {
			return err
		}
	}
	return u.storeSegmentHead(ctx, lastPosition)
}

package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// archiveInterval follows a step without progress. It doubles after each failure, up to maxArchiveInterval.
	archiveInterval    = 500 * time.Millisecond
	maxArchiveInterval = 8 * time.Second
	// takeoverDelay is how long the archive may stand still before followers upload too, and it is a problem.
	takeoverDelay = 30 * time.Second
	// archiveConcurrency hides the latency of a remote store. Each upload may buffer 64 MiB.
	archiveConcurrency = 8
	// maxReportedItems bounds the ranges or names in one problem.
	maxReportedItems = 5
)

// ArchiveConfig connects an Archive to its replica.
type ArchiveConfig struct {
	Shard entry.ShardName
	Store *storage.ShardStore
	// ListMembers returns the reachable other nodes of the newest replica set, the size of that set,
	// and whether this node is in it.
	ListMembers func() (peers []RemotePeer, memberCount int, isMember bool)
	IsLeader    func() bool
	// ConfirmPosition succeeds once the replica has applied every acknowledged entry.
	ConfirmPosition func(context.Context) (uint64, error)
	// CheckOwnership fails unless the replica may change the store. It may reuse a success that is younger than maxAge.
	CheckOwnership func(ctx context.Context, maxAge time.Duration) error
	// SyncTombstones makes the applied tombstones durable in Store.
	SyncTombstones func() error
	// PrepareObject is that of storage.ArchiveConfig.
	PrepareObject func(ctx context.Context, lastPosition uint64, isRewrite bool) error
	// ReadSegmentEnd is that of storage.ArchiveConfig.
	ReadSegmentEnd func(ctx context.Context, lastPosition uint64, chainHash entry.Hash) (storage.Start, error)
	// EraseTail is WaitUntilErased for the records after the sealed segments.
	EraseTail func(ctx context.Context, position uint64) error
	// ReportError receives each failure, which may be local damage.
	ReportError     func(error)
	ListingInterval time.Duration
	Logger          *slog.Logger
}

// Archive runs a replica's storage.Archiver. It is safe for concurrent use.
type Archive struct {
	config   ArchiveConfig
	archiver *storage.Archiver
	requests wait.Signal
	// readProblem is set while the retry of a failed read of an object fails.
	readProblem atomic.Pointer[api.Problem]
	// offloadProblem is set while runOffload fails.
	offloadProblem atomic.Pointer[api.Problem]

	mutex   sync.Mutex
	lastErr error
	// ownershipErr is the last result of ArchiveConfig.CheckOwnership.
	ownershipErr error
	// advancedAt is the last time at which the archive made progress or had nothing to do.
	advancedAt time.Time
}

// NewArchive must precede the replica's backfill. Call Run.
func NewArchive(config ArchiveConfig) *Archive {
	a := &Archive{config: config, requests: wait.NewSignal(), advancedAt: time.Now()}
	a.archiver = config.Store.NewArchiver(storage.ArchiveConfig{
		IsUploader: a.isUploader, HasCaughtUp: a.hasCaughtUp, IsConfirmed: a.isConfirmed, ReportLoss: a.reportLoss, ListingInterval: config.ListingInterval,
		Concurrency: archiveConcurrency, IsLeader: config.IsLeader, SyncTombstones: config.SyncTombstones, ListCopies: a.listCopies, PrepareObject: config.PrepareObject,
		ReadSegmentEnd: config.ReadSegmentEnd,
		GetMajority: func() int {
			_, memberCount, _ := config.ListMembers()
			return memberCount/2 + 1
		},
	})
	return a
}

// RequestStep ends the wait of Run.
func (a *Archive) RequestStep() { a.requests.Notify() }

// RequestListing makes Run compare the whole store with the replica's references.
func (a *Archive) RequestListing() {
	a.archiver.RequestListing()
	a.RequestStep()
}

// GetStatus returns the Archiver's status.
func (a *Archive) GetStatus() storage.ArchiveStatus { return a.archiver.GetStatus() }

// Run uploads, verifies and evicts segments until ctx ends.
func (a *Archive) Run(ctx context.Context) {
	var monitor sync.WaitGroup
	defer monitor.Wait()
	monitor.Go(func() { a.monitorReads(ctx) })
	monitor.Go(func() { a.runOffload(ctx) })
	for delay := archiveInterval; ctx.Err() == nil; {
		ownershipErr := a.checkOwnership(ctx, a.config.ListingInterval)
		// Without the ownership, a step still finds the objects that the owner has replaced.
		hasProgressed, err := a.archiver.RunStep(ctx)
		if status := a.GetStatus(); ownershipErr == nil && len(status.UnknownNames)+len(status.LostRanges) > 0 {
			ownershipErr = a.checkOwnership(ctx, maxArchiveInterval) // A later owner causes both.
		}
		if err == nil && errors.Is(ownershipErr, objectstore.ErrNotOwner) {
			err = ownershipErr
		}
		if ctx.Err() == nil && !errors.Is(err, storage.ErrClosed) && !errors.Is(err, context.Canceled) {
			a.recordStep(hasProgressed || a.GetStatus().PendingCount == 0, err)
		}
		if err != nil && !hasProgressed {
			wait.Sleep(ctx, delay)
			delay = min(2*delay, maxArchiveInterval)
		} else if delay = archiveInterval; !hasProgressed {
			select {
			case <-a.requests:
				// Replicas that wait for each other wake each other.
				wait.Sleep(ctx, archiveInterval/10)
			case <-time.After(delay):
			case <-ctx.Done():
			}
		}
	}
}

func (a *Archive) checkOwnership(ctx context.Context, maxAge time.Duration) error {
	err := a.config.CheckOwnership(ctx, maxAge)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.ownershipErr = err
	return err
}

func (a *Archive) getOwnershipError() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.ownershipErr
}

func getHandoverRemedy(shard entry.ShardName) string {
	return fmt.Sprintf("if this cluster replaces the owner, as after a recovery, run `chainlog store take-over '%s/*'`; in a rehearsal, do nothing", shard.GetCountry())
}

// NewNotOwnedProblem reports err, which is objectstore.ErrNotOwner.
func NewNotOwnedProblem(shard entry.ShardName, err error) *api.Problem {
	return &api.Problem{Code: "store_not_owned", Message: err.Error(), Remedy: getHandoverRemedy(shard)}
}

func (a *Archive) recordStep(hasAdvanced bool, err error) {
	a.config.ReportError(err)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err != nil && a.lastErr == nil {
		a.config.Logger.Warn("archiving failed and is retried", "error", err)
	}
	if a.lastErr = err; hasAdvanced {
		a.advancedAt = time.Now()
	}
}

func (a *Archive) getLastStep() (isStalled bool, _ error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return time.Since(a.advancedAt) > takeoverDelay, a.lastErr
}

// HasStoreFailure reports whether an object store has failed the last step.
func (a *Archive) HasStoreFailure() bool {
	_, err := a.getLastStep()
	return errors.Is(err, storage.ErrObjectStore)
}

// isUploader lets a follower take over from a leader that backfills or cannot reach the store.
func (a *Archive) isUploader(ctx context.Context) bool {
	isStalled, _ := a.getLastStep()
	return (isStalled || a.config.IsLeader()) && a.hasCaughtUp(ctx)
}

func (a *Archive) hasCaughtUp(ctx context.Context) bool {
	_, err := a.config.ConfirmPosition(ctx)
	return err == nil
}

func (a *Archive) listCopies() (copies []storage.ArchivedCopy) {
	peers, _, _ := a.config.ListMembers()
	for _, peer := range peers {
		copies = append(copies, peer)
	}
	return copies
}

// isConfirmed asks every reachable member, which also tells those that lack the object to look for it.
func (a *Archive) isConfirmed(ctx context.Context, object storage.Object) bool {
	peers, memberCount, isMember := a.config.ListMembers()
	var confirmedCount atomic.Int64
	if isConfirmed, _ := a.config.Store.ConfirmObject(object); isConfirmed && isMember {
		confirmedCount.Add(1)
	}
	var calls sync.WaitGroup
	for _, peer := range peers {
		calls.Go(func() {
			request := &api.ConfirmObjectRequest{Shard: string(peer.Shard), Reference: (&storage.Reference{Object: object}).Encode()}
			if response, _ := callPeer(ctx, peer.Service.ConfirmObject, request); response.GetIsConfirmed() {
				confirmedCount.Add(1)
			}
		})
	}
	calls.Wait()
	return int(confirmedCount.Load()) > memberCount/2
}

func (a *Archive) reportLoss(ctx context.Context, position uint64) {
	a.config.Logger.Error("the object store has no valid copy of an evicted segment", "first_position", position)
	peers, _, _ := a.config.ListMembers()
	for _, peer := range peers {
		// A peer that misses this finds the loss by its own listing or scrub.
		_, _ = callPeer(ctx, peer.Service.RecheckObject, &api.RecheckObjectRequest{Shard: string(peer.Shard), Position: position})
	}
}

// ListReferences implements storage.ArchivedCopy.
func (p RemotePeer) ListReferences(ctx context.Context, from uint64) ([]storage.Reference, uint64, error) {
	response, err := callPeer(ctx, p.Service.ListReferences, &api.ListReferencesRequest{Shard: string(p.Shard), FromPosition: from})
	references := make([]storage.Reference, len(response.GetReferences()))
	for i := 0; i < len(references) && err == nil; i++ {
		references[i], err = storage.DecodeReference(response.References[i])
	}
	return references, response.GetEvictedPosition(), err
}

// WaitUntilErased returns once no object holds content that a compacted tombstone up to position erases.
func (a *Archive) WaitUntilErased(ctx context.Context, position uint64) error {
	switch err := a.checkOwnership(ctx, 0); {
	case errors.Is(err, objectstore.ErrNotOwner):
		if hasObjects, err := a.config.Store.HasObjectsWithItsName(ctx); err == nil && !hasObjects {
			return nil
		}
		return entry.Errorf(entry.CodeAlreadyExists, "the object store may still hold erased content: %v; %s", err, getHandoverRemedy(a.config.Shard))
	case errors.Is(err, objectstore.ErrOwnerDamaged):
		return entry.Errorf(entry.CodeAlreadyExists, "the object store may still hold erased content: %v", err)
	case err != nil:
		return entry.Errorf(entry.CodeUnavailable, "the object store may still hold erased content: %v", err)
	}
	// The last listing may precede a late upload or a recovery.
	a.archiver.RequestListing()
	a.archiver.ExpediteErasure(position)
	for a.RequestStep(); !a.archiver.HasErasedThrough(position); {
		a.archiver.ExpediteErasure(position) // A backfill may have replaced the log.
		if problem := a.findObstacle(); problem != nil {
			return entry.Errorf(entry.CodeUnavailable, "the object store may still hold erased content: %s", problem.Message)
		}
		if !wait.Sleep(ctx, archiveInterval/10) {
			return ctx.Err()
		}
	}
	if names := a.GetStatus().FormerNames; len(names) > 0 {
		return entry.Errorf(entry.CodeAlreadyExists, "%d objects, such as %s, are of a lost shard with this name, and may hold erased content; move or delete them", len(names), names[0])
	}
	if unknown := a.GetStatus().FirstUnknown; unknown != nil {
		return entry.Errorf(entry.CodeAlreadyExists, "object %s is not of this shard's history, and may hold erased content; move or delete it", unknown)
	}
	return a.config.EraseTail(ctx, position)
}

func (a *Archive) findObstacle() *api.Problem {
	status := a.GetStatus()
	switch isStalled, err := a.getLastStep(); {
	case status.UncoveredStub != nil:
		stub := status.UncoveredStub
		return &api.Problem{
			Code:    "object_lost",
			Message: fmt.Sprintf("the object store has erased event %d at position %d, but the log has no tombstone for it", stub.Index, stub.Position),
			Remedy: fmt.Sprintf("if a recovery lost that erasure, repeat it, or run `chainlog erase %s --position %d --index %d --key-hash %s --remove-hold all`; otherwise restore one node from a backup",
				a.config.Shard, stub.Position, stub.Index, stub.KeyHash),
		}
	case len(status.LostRanges) > 0:
		return &api.Problem{
			Code:    "object_lost",
			Message: fmt.Sprintf("the object store has no valid copy of %d evicted segments, such as positions %v", len(status.LostRanges), status.LostRanges[:min(len(status.LostRanges), maxReportedItems)]),
			Remedy:  "check that object_store is the right one and is mounted; otherwise restore one node from a backup, from which they are uploaded again",
		}
	case err != nil:
		return newArchiveFailure(err)
	case isStalled && status.PendingCount > 0:
		return &api.Problem{
			Code:    "archive_stalled",
			Message: fmt.Sprintf("%d segments have waited more than %s for the object store, or for a majority to read them back", status.PendingCount, takeoverDelay),
			Remedy:  "check that a majority of the replicas runs, with the same object_store, and that it responds",
		}
	}
	return nil
}

// ListProblems returns what an operator should know about the shard's objects.
func (a *Archive) ListProblems() (problems []*api.Problem) {
	problems = a.listReadProblems()
	ownershipErr := a.getOwnershipError()
	if errors.Is(ownershipErr, objectstore.ErrNotOwner) {
		return append(problems, NewNotOwnedProblem(a.config.Shard, ownershipErr))
	}
	if problem := cmp.Or(a.findObstacle(), a.offloadProblem.Load()); problem != nil {
		problems = append(problems, problem)
	}
	if names := a.GetStatus().OverdueNames; len(names) > 0 {
		problems = append(problems, &api.Problem{
			Code: "object_erasure_overdue", Message: fmt.Sprintf("erasure_deadline has passed, and %q may still hold erased content", names[:min(len(names), maxReportedItems)]),
			Remedy: "repair the store, or raise background_bytes_per_second; a replica with incomplete_history leaves the earlier objects to the others until its backfill ends",
		})
	}
	if count := a.GetStatus().MissingCount; count > 0 {
		problems = append(problems, &api.Problem{
			Code: "archive_behind", Message: fmt.Sprintf("an object store lacks %d objects of sealed segments, so it does not restore the shard by itself", count),
			Remedy: "the replicas upload them again by themselves; keep the other copies until then",
		})
	}
	// To any but the owner, an unknown object may be live data.
	if names := a.GetStatus().UnknownNames; len(names) > 0 && ownershipErr == nil {
		problems = append(problems, NewUnknownObjectsProblem(names))
	}
	return problems
}

// NewUnknownObjectsProblem describes the named objects, which are not of a shard's history.
func NewUnknownObjectsProblem(names []string) *api.Problem {
	return &api.Problem{
		Code:    "object_unknown",
		Message: fmt.Sprintf("%d objects are not of this shard's history, such as %q", len(names), names[:min(len(names), maxReportedItems)]),
		Remedy:  "no erasure reaches them; if a recovery gave up their entries, move or delete them",
	}
}

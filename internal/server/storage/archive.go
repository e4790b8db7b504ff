package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

// stepSegmentCount bounds the local segments, and the evicted ones, that one step examines.
const stepSegmentCount = 16

// ArchiveConfig connects an Archiver to its replica.
type ArchiveConfig struct {
	// IsUploader reports whether this replica should upload new segments. Safety does not depend on it.
	IsUploader func(context.Context) bool
	// IsLeader, if set, reports whether this replica is the first to start a deferred rewrite. It must not block.
	IsLeader func() bool
	// HasCaughtUp reports whether this replica has applied every entry that was committed before the call.
	HasCaughtUp func(context.Context) bool
	// SyncTombstones makes ShardStore.GetSyncedPosition cover the applied tombstones.
	SyncTombstones func() error
	// PrepareObject, unless nil, stores what a recovery needs to use the object of the segment that ends at lastPosition.
	// That object appears only after it has succeeded. isRewrite means that the segment has had an object before.
	PrepareObject func(ctx context.Context, lastPosition uint64, isRewrite bool) error
	// ReadSegmentEnd, unless nil, returns the unauthenticated Start at the end of a segment, without its object.
	ReadSegmentEnd func(ctx context.Context, lastPosition uint64, chainHash entry.Hash) (Start, error)
	// ListCopies returns the reachable peers, which may still have the records of a lost object.
	ListCopies func() []ArchivedCopy
	// IsConfirmed reports whether a majority of the shard's replicas, this one included, confirms an object.
	IsConfirmed func(context.Context, Object) bool
	// ReportLoss passes the first position of a segment without a valid object to the peers' RecheckObject.
	ReportLoss func(context.Context, uint64)
	// GetMajority returns the number of replicas among which at least one is honest.
	GetMajority func() int
	// ListingInterval is the time between two comparisons of the whole store with the references.
	ListingInterval time.Duration
	// Concurrency is the number of segments that a step uploads or reads at once. The default is 1.
	Concurrency int
}

// ArchiveStatus describes what an Archiver has left to do.
type ArchiveStatus struct {
	// PendingCount counts the sealed segments that lack one confirmed object with every due tombstone applied.
	PendingCount int
	// HasListed is false until the store was listed after the start and the last RequestListing. Meanwhile PendingCount is too low.
	HasListed bool
	// MissingCount counts the objects that the replica had found or derived, and that a store has lacked since the last listing.
	MissingCount int
	// OverdueNames are the objects, or the prefix of those before a backfill's log, that may hold content whose erasure deadline has passed.
	OverdueNames []string
	// LostRanges are evicted, and have no valid object.
	LostRanges []Range
	// UncoveredStub is an event in those ranges that its object holds as a stub, though no tombstone covers it, or nil.
	UncoveredStub *entry.Target
	// UnknownNames are objects under the shard's prefix that are not of its history. Nothing deletes them.
	UnknownNames []string
	// FirstUnknown is the earliest segment among them, or nil. It may share records with the shard's history.
	FirstUnknown *sealed.Name
	// FormerNames are those of UnknownNames that belong to a lost shard with this one's name.
	FormerNames []string
}

// Archiver moves a shard's sealed segments to the object store. Every replica runs one, and needs no
// lock on the store: it trusts only objects that it has read, and deletes only those that precede one
// which a majority has read. journal/decisions/object-store.md gives the argument.
type Archiver struct {
	shard  *ShardStore
	config ArchiveConfig

	// Only RunStep uses this.
	segmentBytes map[uint64]int64 // of the sealed local segments

	// RunStep holds mutex to change these.
	mutex          sync.Mutex
	log            *recordLog
	listedAt       time.Time
	sealedPosition uint64 // the end of the segments that were made pending, if necessary
	losses         map[uint64]segmentLoss
	// missingSegments has the first positions of the segments in MissingCount, and singleCopyDerived its other objects.
	missingSegments   map[uint64]bool
	singleCopyDerived []objectstore.Object
	unknownNames      []string
	formerNames       []string
	firstUnknown      *sealed.Name
	// listedRequestCount is listingRequestCount at the start of the last listing.
	listedRequestCount  uint64
	listingRequestCount atomic.Uint64
	// isOverdueBeforeBase is the result of checkErasureBeforeBase.
	isOverdueBeforeBase atomic.Bool
}

// segmentLoss describes an evicted segment without a valid object.
type segmentLoss struct {
	positions     Range
	uncoveredStub *entry.Target
}

// NewArchiver returns the shard's Archiver. The store must have Options.Objects. Backfill then
// leaves the records that the peers have evicted in the store.
func (s *ShardStore) NewArchiver(config ArchiveConfig) *Archiver {
	a := &Archiver{shard: s, config: config}
	s.archiver.Store(a)
	return a
}

// RequestListing makes the next step list the whole store. It is safe for concurrent use with RunStep.
func (a *Archiver) RequestListing() { a.listingRequestCount.Add(1) }

// ExpediteErasure ends the deferral of the rewrites for the tombstones up to position. It is safe for concurrent use with RunStep.
func (a *Archiver) ExpediteErasure(position uint64) {
	log, _ := a.shard.getLogs()
	log.objects.rewrites.Expedite(position)
}

func (a *Archiver) hasListed() bool {
	return !a.listedAt.IsZero() && a.listedRequestCount == a.listingRequestCount.Load()
}

// GetStatus is safe for concurrent use with RunStep.
func (a *Archiver) GetStatus() (status ArchiveStatus) {
	log, _ := a.shard.getLogs()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if log != a.log {
		return status
	}
	log.objects.mutex.Lock()
	defer log.objects.mutex.Unlock()
	status = ArchiveStatus{
		PendingCount: len(log.objects.pending) + int((a.shard.GetSyncedPosition()-a.sealedPosition)>>log.segmentHeight),
		HasListed:    a.hasListed(), UnknownNames: a.unknownNames, FirstUnknown: a.firstUnknown, FormerNames: a.formerNames,
		MissingCount: len(a.missingSegments) + len(a.singleCopyDerived),
	}
	status.OverdueNames = a.listOverdueNames()
	for _, first := range slices.Sorted(maps.Keys(a.losses)) {
		loss := a.losses[first]
		status.LostRanges, status.UncoveredStub = append(status.LostRanges, loss.positions), cmp.Or(status.UncoveredStub, loss.uncoveredStub)
	}
	return status
}

// HasErasedThrough reports whether no object of this history holds a body that a compacted tombstone up to position covers,
// and each store has all of them.
func (a *Archiver) HasErasedThrough(position uint64) bool {
	log, _ := a.shard.getLogs()
	if !a.GetStatus().HasListed || log.base > 0 {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// A listing that answers a request may have read the sealed position before that request.
	if a.sealedPosition>>log.segmentHeight < position>>log.segmentHeight || len(a.singleCopyDerived) > 0 {
		return false
	}
	log.objects.mutex.Lock()
	defer log.objects.mutex.Unlock()
	for first := range log.objects.pending {
		if first < position {
			return false
		}
	}
	return !log.objects.rewrites.HasDeferredThrough(position)
}

// RunStep does a bounded amount of work, and reports whether the next call is likely to do more.
// Otherwise the Archiver waits for new segments, the peers or the store. Calls must not overlap.
func (a *Archiver) RunStep(ctx context.Context) (hasProgressed bool, err error) {
	log, prefix := a.shard.getLogs()
	if !log.isArchivable() || prefix != nil && log.base == 0 {
		return false, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(log.lifetime, cancel)()
	defer func() {
		// The files of a replaced log are gone, which is no damage.
		if err != nil && log.lifetime.Err() != nil {
			err = ErrClosed
		}
	}()
	if log != a.log {
		a.mutex.Lock()
		a.log, a.listedAt, a.sealedPosition, a.losses, a.segmentBytes = log, time.Time{}, log.base, map[uint64]segmentLoss{}, map[uint64]int64{}
		a.mutex.Unlock()
	}
	if err := a.findPendingSegments(ctx); err != nil {
		return false, err
	}
	log.objects.addDueRewrites(a.config.IsLeader == nil || a.config.IsLeader(), a.estimateNodeLoad())
	a.checkErasureBeforeBase()
	evictable, compactionErr := a.prepareEviction(ctx)
	pending := slices.DeleteFunc(a.selectPending(), func(first uint64) bool { return slices.Contains(evictable, first) })
	isSettled, err := a.settleSegments(ctx, slices.Concat(pending, evictable), len(pending))
	for i := 0; i < len(evictable) && isSettled[len(pending)+i]; i++ {
		if err := a.evictSegment(log.getSegment(evictable[i])); err != nil {
			return false, err
		}
	}
	hasCopied, copyErr := a.copyDerivedObjects(ctx)
	return hasCopied || slices.Contains(isSettled[:min(len(pending)+1, len(isSettled))], true), cmp.Or(err, compactionErr, copyErr)
}

// settleSegments returns the results of settleSegment for the segments that start at firstPositions.
// Those from evictionIndex on are about to be evicted.
func (a *Archiver) settleSegments(ctx context.Context, firstPositions []uint64, evictionIndex int) ([]bool, error) {
	var tasks errgroup.Group
	tasks.SetLimit(max(1, a.config.Concurrency))
	isSettled := make([]bool, len(firstPositions))
	for i, first := range firstPositions {
		tasks.Go(func() (err error) {
			isSettled[i], err = a.settleSegment(ctx, a.log.getSegment(first), i >= evictionIndex)
			if errors.Is(err, objectstore.ErrUploadAborted) {
				return nil // A peer has settled the segment. The next step reads its object.
			}
			return err
		})
	}
	return isSettled, tasks.Wait()
}

// selectPending returns the oldest local segments, which are next to be evicted, those that peers
// wait for, and arbitrary others.
func (a *Archiver) selectPending() (selected []uint64) {
	catalog, evictedPosition := a.log.objects, a.log.evictedPosition.Load()
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	var local []uint64
	for first := range catalog.pending {
		if first > evictedPosition {
			local = append(local, first)
		} else if len(selected) < stepSegmentCount {
			selected = append(selected, first)
		}
	}
	slices.Sort(local)
	selected, catalog.awaited = slices.Concat(local[:min(len(local), stepSegmentCount)], catalog.awaited, selected), nil
	slices.Sort(selected)
	return slices.DeleteFunc(slices.Compact(selected), func(first uint64) bool { return catalog.pending[first] == 0 })
}

// findPendingSegments adds the newly sealed segments and, when a listing is due, all whose objects are not as recorded.
func (a *Archiver) findPendingSegments(ctx context.Context) error {
	l := a.log
	end := a.shard.GetSyncedPosition() >> l.segmentHeight << l.segmentHeight
	if !a.hasListed() || time.Since(a.listedAt) > a.config.ListingInterval {
		if err := a.compareListing(ctx, end); err != nil {
			return err
		}
	} else {
		for first := a.sealedPosition + 1; first <= end; first += 1 << l.segmentHeight {
			l.objects.addPending(first)
		}
	}
	if err := a.measureSegments(end); err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sealedPosition = end
	return nil
}

// objectListing is the content of the store under a prefix.
type objectListing struct {
	// objects has the latest of each segment first.
	objects []Object
	// markedNames are those with a deletion marker, whether or not their objects exist.
	markedNames []sealed.Name
	// singleCopyNames are those of objects with objectstore.Object.LacksCopy.
	singleCopyNames []sealed.Name
	otherNames      []string
	// formerNames are the objects of another shard ID under the shard's name.
	formerNames []string
}

// listObjects lists the part of the shard's prefix that starts with prefix.
func (l *recordLog) listObjects(ctx context.Context, prefix string) (objectListing, error) {
	return l.listStorePrefix(ctx, l.getObjectPrefix()+prefix)
}

// objectPrefixPattern matches the start of an object's name, and captures it without the shard ID.
var objectPrefixPattern = regexp.MustCompile(`^([^/]+/[^/]+-)[0-9a-f]{16}/`)

func (l *recordLog) listStorePrefix(ctx context.Context, prefix string) (listing objectListing, _ error) {
	listed, err := l.store.options.Objects.List(ctx, prefix)
	if err != nil {
		return listing, fmt.Errorf("%w: list %s: %w", ErrObjectStore, prefix, err)
	}
	for _, object := range listed {
		text, isMarker := strings.CutSuffix(strings.TrimPrefix(object.Name, l.getObjectPrefix()), deletionMarkerSuffix)
		switch name, isValid := sealed.ParseName(text); {
		case !strings.HasPrefix(object.Name, l.getObjectPrefix()):
			if match := objectPrefixPattern.FindStringSubmatch(object.Name); match != nil && match[1] == prefix {
				listing.formerNames = append(listing.formerNames, object.Name)
			}
		case !isValid:
			listing.otherNames = append(listing.otherNames, object.Name)
		case isMarker:
			listing.markedNames = append(listing.markedNames, name)
		default:
			listing.objects = append(listing.objects, Object{Name: name, Size: object.Size})
			if object.LacksCopy {
				listing.singleCopyNames = append(listing.singleCopyNames, name)
			}
		}
	}
	slices.SortFunc(listing.objects, func(a, b Object) int { return b.Compare(a.Name) })
	return listing, nil
}

func (a *Archiver) compareListing(ctx context.Context, end uint64) error {
	l, requestCount := a.log, a.listingRequestCount.Load()
	if err := a.shard.checkStore(ctx); err != nil {
		return err
	}
	// An upload that completes between the two listings is in the second.
	uploadNames, err := l.store.options.Objects.ListUploads(ctx, a.shard.directory+"-")
	if err != nil {
		return fmt.Errorf("%w: list the uploads of %s: %w", ErrObjectStore, a.shard.directory, err)
	}
	listing, err := l.listStorePrefix(ctx, a.shard.directory+"-")
	if err == nil && a.listedAt.IsZero() {
		err = l.removeEvictedFiles()
	}
	if err != nil {
		return err
	}
	var firstUnknown *sealed.Name
	unknownNames := slices.Concat(listing.otherNames, listing.formerNames)
	objectsBySegment, isBehind := map[uint64][]Object{}, false
	hasCaughtUp := sync.OnceValue(func() bool {
		isBehind = !a.config.HasCaughtUp(ctx)
		return !isBehind
	})
	for _, object := range listing.objects {
		if object.First > 0 && object.First <= l.base {
			continue
		}
		if !a.isOfAnotherHistory(object.Name, hasCaughtUp) {
			objectsBySegment[object.First] = append(objectsBySegment[object.First], object)
			continue
		}
		unknownNames = append(unknownNames, l.getObjectPrefix()+object.String())
		if firstUnknown == nil || object.First < firstUnknown.First {
			firstUnknown = new(object.Name)
		}
	}
	if len(unknownNames) > len(listing.otherNames) && !hasCaughtUp() {
		return fmt.Errorf("%w: it has objects of another history, but no majority has confirmed that this replica's is the shard's", ErrObjectStore)
	}
	missingSegments, isSingleCopy := map[uint64]bool{}, map[sealed.Name]bool{}
	for _, name := range listing.singleCopyNames {
		isSingleCopy[name] = true
	}
	for first := l.base + 1; first <= end; first += 1 << l.segmentHeight {
		stored, err := l.getReference(l.getSegment(first))
		if err != nil {
			return err
		}
		if known := objectsBySegment[first]; !l.objects.isAcceptable(stored) || len(known) != 1 || !stored.isListedAs(known[0]) {
			l.objects.addPending(first)
		}
		if stored != nil && !slices.ContainsFunc(objectsBySegment[first], func(object Object) bool { return !isSingleCopy[object.Name] }) {
			missingSegments[first] = true
		}
	}
	for _, name := range slices.Concat(listing.markedNames, listing.singleCopyNames) {
		if name.First > l.base && name.First <= end && name.First == l.getSegment(name.First).first {
			l.objects.addPending(name.First)
		}
	}
	if err := a.abortLostUploads(ctx, uploadNames, end, hasCaughtUp); err != nil {
		return err
	}
	singleCopyDerived, err := a.shard.getDerivedStore().ListSingleCopies(ctx)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.missingSegments, a.singleCopyDerived = missingSegments, singleCopyDerived
	if isBehind {
		// What follows this replica's records may be of a lost history, so the listing answers no RequestListing.
		requestCount = a.listedRequestCount
	}
	a.listedAt, a.listedRequestCount, a.unknownNames, a.firstUnknown, a.formerNames = time.Now(), requestCount, unknownNames, firstUnknown, listing.formerNames
	return nil
}

// isOfAnotherHistory reports whether a listed object is no segment's, or has OriginForeign.
func (a *Archiver) isOfAnotherHistory(listed sealed.Name, hasCaughtUp func() bool) bool {
	source := a.log.getSegment(listed.First)
	if listed.First == 0 || listed.First != source.first {
		return true
	}
	// The segment of an unreadable one stays pending unless its reference names it.
	origin, _ := a.shard.ClassifyObject(ObjectClaim{Position: source.last, ChainHash: listed.LastChainHash}, hasCaughtUp)
	return origin == OriginForeign
}

// endsAfterCommittedRecords reads the position again after hasCaughtUp, which may advance it.
func (l *recordLog) endsAfterCommittedRecords(source segment, hasCaughtUp func() bool) bool {
	return source.last > l.getPosition() && hasCaughtUp() && source.last > l.getPosition()
}

func (r *Reference) isListedAs(listed Object) bool {
	return r.Name == listed.Name && r.Size == listed.Size
}

var errObjectIsLost = errors.New("the segment has no valid object")

// recordLoss reports a new loss to the peers.
func (a *Archiver) recordLoss(ctx context.Context, source segment, cause error) {
	loss := segmentLoss{positions: Range{source.first, source.last}}
	if stub, isStub := errors.AsType[*uncoveredStubError](cause); isStub {
		loss.uncoveredStub = &stub.target
	}
	a.mutex.Lock()
	_, isKnown := a.losses[source.first]
	a.losses[source.first] = loss
	delete(a.missingSegments, source.first)
	a.mutex.Unlock()
	if !isKnown {
		a.config.ReportLoss(ctx, source.first)
	}
}

// settleSegment reports whether the store has exactly one object of source, which is acceptable and confirmed.
func (a *Archiver) settleSegment(ctx context.Context, source segment, isEvicting bool) (bool, error) {
	l := a.log
	l.objects.addPending(source.first)
	l.objects.mutex.Lock()
	request := l.objects.pending[source.first]
	l.objects.mutex.Unlock()

	listing, err := l.listSegmentObjects(ctx, source)
	if err != nil {
		return false, err
	}
	latest, err := a.provideObject(ctx, source, listing.objects)
	switch {
	case errors.Is(err, errObjectIsLost):
		a.recordLoss(ctx, source, err)
		return false, nil
	case errors.Is(err, ErrReplicaIsBehind):
		return false, nil
	case latest == nil:
		return false, err
	}
	a.mutex.Lock()
	delete(a.losses, source.first)
	a.mutex.Unlock()
	if !a.config.IsConfirmed(ctx, *latest) {
		return false, nil
	}
	if hasCopies, err := a.confirmCopies(ctx, *latest, listing); !hasCopies {
		return false, err
	}
	a.mutex.Lock()
	delete(a.missingSegments, source.first)
	a.mutex.Unlock()
	if isRetained, err := l.retainOnly(ctx, *latest, listing, isEvicting); !isRetained {
		return false, err
	}
	// An upload may have completed between the first listing and the abort in retainOnly.
	listing, err = l.listSegmentObjects(ctx, source)
	if err != nil || slices.ContainsFunc(listing.objects, func(object Object) bool { return object.Name != latest.Name }) {
		return false, err
	}
	l.objects.mutex.Lock()
	defer l.objects.mutex.Unlock()
	if l.objects.isAcceptable(l.objects.references[source.first]) {
		if l.objects.rewrites.FinishRewrite(source.first); l.objects.pending[source.first] == request {
			delete(l.objects.pending, source.first)
		}
	}
	return true, nil
}

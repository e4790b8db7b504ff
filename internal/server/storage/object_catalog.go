package storage

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/rewrites"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

const (
	referenceSuffix = ".object"
	magicReference  = "CLOR"
	// maxListedReferenceCount bounds the result of ListReferences.
	maxListedReferenceCount = 4096
)

// Object names an object and authenticates all its bytes.
type Object struct {
	sealed.Name
	Size, DirectoryBytes int64
	DirectoryHash        entry.Hash
}

// Reference is what a replica knows of a segment's object. It is replaced, never modified.
type Reference struct {
	Object
	// IsVerified means that this replica, or a majority of its peers, has read and checked the whole object.
	IsVerified bool
	// CheckedPosition is one up to which the object has every tombstone applied. It is 0 if that is
	// unknown, or the replica has since compacted a tombstone that may apply.
	CheckedPosition uint64
	// SupersededGeneration is that of an object which the replica has given up for a predecessor. A paused
	// peer may still delete any object up to it, so those serve only as the source of a new one.
	SupersededGeneration uint32
}

func (r *Reference) copyAsOutdated() Reference {
	return Reference{Object: r.Object, IsVerified: r.IsVerified, SupersededGeneration: r.SupersededGeneration}
}

// deriveSuccessor returns a new name above every one that the replica has used.
func (r *Reference) deriveSuccessor(nonce uint64) sealed.Name {
	latest := r.Name
	latest.Generation = max(r.Generation, r.SupersededGeneration)
	return latest.DeriveSuccessor(nonce)
}

// Encode returns the form in which replicas store and exchange r.
func (r *Reference) Encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, r) // Every field has a fixed size.
	return data
}

// DecodeReference reverses Reference.Encode.
func DecodeReference(data []byte) (decoded Reference, _ error) {
	if count, err := binary.Decode(data, binary.BigEndian, &decoded); err != nil || count != len(data) {
		return Reference{}, entry.Errorf(entry.CodeInvalidArgument, "a reference has %d bytes, expected %d", len(data), binary.Size(decoded))
	}
	return decoded, nil
}

// objectCatalog is what a log knows of its objects. Its maps are keyed by a segment's first position.
type objectCatalog struct {
	// adoptedPosition is logState.AdoptedPosition, and localBytes the size of the sealed local segments.
	adoptedPosition atomic.Uint64
	localBytes      atomic.Int64
	// Only ShardStore.Offload uses these. They end the segments that unpinOldTiles and groupReferences have handled.
	unpinnedPosition, groupedPosition uint64
	// rewrites has its own lock, which is taken last.
	rewrites *rewrites.Schedule

	writeMutex sync.Mutex // held to read or change a reference file; taken before mutex

	mutex      sync.Mutex
	references map[uint64]*Reference // those loaded so far; nil for a segment without one
	// pending holds the segments that the Archiver must examine, each with the number of its last request.
	pending      map[uint64]uint64
	requestCount uint64
	// awaited holds those for which a peer has asked since the last step.
	awaited []uint64
	// erasedPositions holds the newest tombstone for which a compaction has invalidated a segment's object.
	erasedPositions map[uint64]uint64
}

func newObjectCatalog(state *logState, options *Options) *objectCatalog {
	c := &objectCatalog{references: map[uint64]*Reference{}, pending: map[uint64]uint64{}, erasedPositions: map[uint64]uint64{}}
	c.rewrites = rewrites.NewSchedule(options.ErasureDeadline, state.Position, options.GetTime)
	c.adoptedPosition.Store(state.AdoptedPosition)
	return c
}

func (c *objectCatalog) addPending(first uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addPendingLocked(first)
}

func (c *objectCatalog) addPendingLocked(first uint64) {
	c.requestCount++
	c.pending[first] = c.requestCount
}

// addAwaited is addPending for a segment that the next step examines, because a peer waits for it.
func (c *objectCatalog) addAwaited(first uint64) {
	c.addPending(first)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.awaited) < 2*stepSegmentCount && !slices.Contains(c.awaited, first) {
		c.awaited = append(c.awaited, first)
	}
}

func (c *objectCatalog) isPending(first uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pending[first] != 0
}

// isCurrent reports whether the object is verified, and holds no body whose tombstone has left the backlog.
func (c *objectCatalog) isCurrent(stored *Reference) bool {
	return stored != nil && stored.CheckedPosition > 0 && stored.CheckedPosition >= c.adoptedPosition.Load()
}

// isAcceptable reports whether the object is current, or verified and lacks only tombstones that can wait.
func (c *objectCatalog) isAcceptable(stored *Reference) bool {
	return c.isCurrent(stored) || stored != nil && c.rewrites.IsDeferred(stored.Name)
}

// addDueRewrites makes the segments pending whose deferral ends. No reader sees one in neither state.
func (c *objectCatalog) addDueRewrites(isLeader bool, load rewrites.NodeLoad) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, first := range c.rewrites.TakeDueSegments(isLeader, load) {
		c.addPendingLocked(first)
	}
}

func (c *objectCatalog) findLoaded(first uint64) (*Reference, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stored, isLoaded := c.references[first]
	return stored, isLoaded
}

func (c *objectCatalog) setLoaded(first uint64, stored *Reference) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.references[first] = stored
}

// readReference returns nil if the file is missing or damaged. The Archiver then finds the object again.
func (f *logFiles) readReference(source segment) (*Reference, error) {
	payload, err := f.readReferenceBytes(source)
	if err != nil && !IsCorruption(err) {
		return nil, err
	}
	if stored, _ := DecodeReference(payload); stored.First == source.first {
		return &stored, nil
	}
	return nil, nil
}

// getReference returns a segment's reference, or nil.
func (l *recordLog) getReference(source segment) (*Reference, error) {
	if stored, isLoaded := l.objects.findLoaded(source.first); isLoaded {
		return stored, nil
	}
	return l.updateReference(source, func(stored *Reference) *Reference { return stored })
}

// updateReference durably replaces a segment's reference by the result of update, and returns that.
func (l *recordLog) updateReference(source segment, update func(*Reference) *Reference) (_ *Reference, err error) {
	l.objects.writeMutex.Lock()
	defer l.objects.writeMutex.Unlock()
	if l.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	previous, isLoaded := l.objects.findLoaded(source.first)
	if !isLoaded {
		if previous, err = l.readReference(source); err != nil {
			return nil, err
		}
	}
	next := update(previous)
	if next != nil && (previous == nil || *next != *previous) {
		if err := l.writeReference(source, next); err != nil {
			return nil, err
		}
	}
	l.objects.setLoaded(source.first, next)
	if previous != nil && next != previous {
		l.store.objectCache.removeObject(previous.Object)
	}
	return next, nil
}

// setReference stores next, as outdated if a compaction or another object has superseded it, and returns what it stored.
func (l *recordLog) setReference(next Reference) (*Reference, error) {
	return l.setReferenceAsOf(next, 0)
}

// setReferenceAsOf is setReference for an object that is outdated unless it has the tombstones up to compactedPosition.
func (l *recordLog) setReferenceAsOf(next Reference, compactedPosition uint64) (*Reference, error) {
	return l.updateReference(l.getSegment(next.First), func(stored *Reference) *Reference {
		if stored != nil && next.Compare(stored.Name) < 0 {
			next.SupersededGeneration = max(next.SupersededGeneration, stored.Generation)
		}
		if stored != nil {
			next.SupersededGeneration = max(next.SupersededGeneration, stored.SupersededGeneration)
		}
		l.objects.mutex.Lock()
		defer l.objects.mutex.Unlock()
		wasDeferred := stored != nil && l.objects.rewrites.IsDeferred(stored.Name)
		l.objects.rewrites.CancelDeferral(next.First)
		if next.Generation <= next.SupersededGeneration {
			next.CheckedPosition = 0
		}
		if next.CheckedPosition < max(compactedPosition, l.objects.erasedPositions[next.First]) {
			if l.objects.isCurrent(&next) {
				l.objects.rewrites.DeferRewrite(next.Name, next.Size, next.CheckedPosition+1)
			}
			next.CheckedPosition = 0
		}
		if wasDeferred && !l.objects.isAcceptable(&next) {
			l.objects.addPendingLocked(next.First)
		}
		return &next
	})
}

// invalidateObject makes the Archiver read a segment's object again, because it may be damaged.
func (l *recordLog) invalidateObject(source segment) error { return l.outdateObject(source, Range{}) }

// outdateObject records that a segment's object may hold a body that one of the tombstones in a range
// covers. Unless they can wait, the Archiver reads the object again.
func (l *recordLog) outdateObject(source segment, tombstones Range) error {
	if source.last > l.getPosition() {
		return nil
	}
	if l.store.options.Objects == nil {
		// A store may have been configured earlier, and may be again.
		if stored, err := l.readReference(source); stored == nil {
			return err
		}
	}
	outdated, err := l.updateReference(source, func(stored *Reference) *Reference {
		l.objects.mutex.Lock()
		defer l.objects.mutex.Unlock()
		l.objects.erasedPositions[source.first] = max(tombstones.To, l.objects.erasedPositions[source.first])
		if tombstones.To == 0 {
			l.objects.rewrites.CancelDeferral(source.first)
		} else if l.objects.isCurrent(stored) {
			// CheckedPosition may be one that a recovery has reused, so it exempts no tombstone.
			l.objects.rewrites.DeferRewrite(stored.Name, stored.Size, tombstones.From)
		}
		if stored == nil || !l.objects.rewrites.IsDeferred(stored.Name) {
			l.objects.addPendingLocked(source.first)
		}
		if stored == nil {
			return nil
		}
		return new(stored.copyAsOutdated())
	})
	// The Archiver may have served the first request with the old reference.
	if !l.objects.isAcceptable(outdated) {
		l.objects.addPending(source.first)
	}
	return err
}

// GetEvictedPosition returns the position up to which the records are only in the object store.
func (s *ShardStore) GetEvictedPosition() uint64 {
	log, _ := s.getLogs()
	return log.evictedPosition.Load()
}

// ConfirmObject reports whether this replica has verified object and uses it. If not, its Archiver looks for it.
func (s *ShardStore) ConfirmObject(object Object) (bool, error) {
	return useLog(s, func(log *recordLog) (bool, error) {
		source := log.getSegment(object.First)
		if !log.isArchivable() || object.First <= log.base || object.First != source.first || max(source.first, source.last) > s.GetSyncedPosition() {
			return false, nil
		}
		stored, err := log.getReference(source)
		if log.objects.isAcceptable(stored) && stored.Object == object {
			return true, nil
		}
		log.objects.addAwaited(source.first)
		return false, err
	})
}

// RecheckObject makes the Archiver read the object of position's segment again.
func (s *ShardStore) RecheckObject(position uint64) error {
	log, _ := s.getLogs()
	if !log.isArchivable() || position <= log.base || position > log.getPosition() {
		return nil
	}
	return log.invalidateObject(log.getSegment(position))
}

// ListReferences returns the references of consecutive segments, from that of position from, and
// the position up to which they are evicted. During a backfill, they are those that it has reached.
func (s *ShardStore) ListReferences(from uint64) (_ []Reference, evictedPosition uint64, _ error) {
	references, err := useLog(s, func(log *recordLog) (references []Reference, _ error) {
		evictedPosition = log.evictedPosition.Load()
		if s.prefix != nil && (from <= log.base || log.base == 0) {
			log = s.prefix
			evictedPosition = max(evictedPosition, log.evictedPosition.Load())
		}
		return log.listReferences(from)
	})
	return references, evictedPosition, err
}

// listReferences returns what a log that adopts the objects from position from on may assume of them.
func (l *recordLog) listReferences(from uint64) (references []Reference, _ error) {
	compactedPosition := l.getCompactedPosition()
	for ; len(references) < maxListedReferenceCount && from > l.base && from <= l.getPosition(); from = l.getSegment(from).last + 1 {
		stored, err := l.getReference(l.getSegment(from))
		if stored == nil {
			return references, err
		}
		listed := stored.copyAsOutdated()
		if l.objects.isCurrent(stored) {
			listed.CheckedPosition = max(stored.CheckedPosition, compactedPosition)
		}
		references = append(references, listed)
	}
	return references, nil
}

// Package view keeps the state of shards in memory, computed from verified events.
//
// A [Definition] reduces the events of each key to one row. [Open] starts a
// [View], which restores an attested snapshot if there is one, follows the log,
// and answers [View.Get] and [View.ReadAt] at a minimum position. At any position
// that it serves, a view holds exactly the state that the log up to there
// defines, however it started. docs/guides/write-a-view.md is the guide.
package view

import (
	"fmt"
	"math"
	"regexp"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// MaxStateSize is the largest state of one row, in bytes.
const MaxStateSize = snapshot.MaxStateSize

// Definition says how a view computes its rows.
type Definition struct {
	// Name identifies the view's snapshots: 1 to 64 lowercase letters, digits, '-' and '_'.
	Name string
	// Version starts at 1. Raise it with every change to the results of Reduce, Expiry, GetRetention or LocatePayload.
	Version uint32
	Reduce  Reducer
	// ReduceErased passes erased events to Reduce too, with Event.IsErased set. What Reduce
	// derives from their permanent fields then survives the erasure of single events.
	ReduceErased bool
	// ReduceLinks passes the events of entry.LinkType to Reduce. Without it, they change no row. See Event.FindErasure.
	ReduceLinks bool
	// Expiry maps an event type to the time, by the log's clock, for which a row
	// is kept while an event of that type is its latest. The first checkpoint after
	// that time removes the row. Rows with any other latest type are kept.
	Expiry map[string]time.Duration
	// GetRetention is an alternative to Expiry that also gets the state after the row's latest
	// event. It returns 0 to keep the row. It needs ReduceErased, and its result must be the
	// same whichever events are erased, or views of a compacted log remove other rows.
	GetRetention func(state []byte, eventType string) time.Duration
	// MinRetention replaces a shorter positive result of GetRetention. For that long after a key's latest
	// event, a start need not wait for the history of a key that an erasure has removed from the snapshot.
	MinRetention time.Duration
	// IsPinned, if set, keeps a row past the result of GetRetention, for a reason in its payloads. Erasing an event must never
	// turn its result from false to true. A view that lacks those payloads starts a new row at an event with FollowsRetention, so
	// from there GetRetention must ignore earlier events, and omitting them must not turn IsPinned to true.
	IsPinned func(state []byte) bool
	// LocatePayload, if set, returns the offset of a [StoredPayload] in a state, and the position of the row's event that has
	// this payload, or 0 for none. A view then serves before it has those payloads. Reduce may only keep or replace the field,
	// and the other functions and the Index must ignore it. [View.Get] fetches it; after a [Reader], call [View.LoadPayloads].
	// The field counts as entry.MaxEntryBytes toward MaxStateSize.
	LocatePayload func(state []byte) (offset int, position uint64)
	// TracksRemovedKeys keeps the hashes of the keys whose rows have expired or been erased, at about 4 bytes each, in
	// the CacheDirectory or else in memory. [View.CompleteRows] then asks the replicas only about expired keys. Attesters
	// publish the set, which they can compute only by a replay, so raise Version when you set it.
	TracksRemovedKeys bool
	// NewIndex, if set, returns an empty secondary index for one shard.
	NewIndex func() Index
}

// Reducer returns the state of a key after event. An empty state means that the
// key is absent. It may modify and return state, must not modify the event, and
// must keep a reference to neither.
//
// The result must depend only on the arguments. A Reducer is called concurrently
// for different keys, and again for a key's remaining events after an erasure.
//
// If it fails, panics or returns more than MaxStateSize bytes, the state stays as
// it was and the row's SkippedCount rises.
type Reducer func(state []byte, event *Event) ([]byte, error)

// Event is an accepted event.
type Event struct {
	Key     []byte
	Type    string
	Payload []byte
	// Position and Index are the event's address in its shard.
	Position uint64
	Index    int
	// Timestamp is the log's time of the entry, in UTC.
	Timestamp time.Time
	// Grant is the position of the grant that authorized the entry, and Subject its subject.
	Grant   uint64
	Subject string
	// Issuers are that grant's ancestors. The first one chose Subject.
	Issuers []entry.Issuer
	// IsErased reports that Key and Payload are gone. See Definition.ReduceErased.
	IsErased bool
	// FollowsRetention reports that the row has outlasted its retention by Timestamp. See Definition.IsPinned.
	FollowsRetention bool
	// LacksHoldPermission reports that Type is release or released, that the shard has the hold rule, and that the grant
	// lacks entry.PermissionHold. Such an event lifts no customs hold.
	LacksHoldPermission bool
	// FindErasure returns the first tombstone, up to the state's position, that covers the event of this key at an address. The result is
	// zero if there is none, or if the key was erased as a whole after that address. It is nil if no tombstone with links covers any.
	FindErasure func(position uint64, index int) entry.Erasure
}

// Index is a secondary index or an aggregate over one shard's rows. It is rebuilt
// on every start and never stored. Read it only inside [View.ReadAt], which
// excludes calls to OnChange, so it needs no lock of its own.
type Index interface {
	// OnChange reports a new, changed, erased or expired row. One call may cover
	// several events. It must not modify or keep the slices, nor call the View.
	OnChange(change Change)
}

// ErasureObserver is an Index that also holds results of [View.CompleteRows].
type ErasureObserver interface {
	// OnErase reports a target of a tombstone, whether or not the key has a row. It is called like OnChange.
	OnErase(keyHash entry.KeyHash)
}

// Change is the difference between two states of a key. An absent state is empty.
type Change struct {
	// Key is empty while all events of a row are erased and ReduceErased keeps its state. The erasure of
	// the last one is reported as the row's removal under its key, and then its addition without one.
	Key []byte
	// KeyHash stands for Key in [Reader.GetByKeyHash]. An index that stores it
	// instead of Key holds no pointer for the garbage collector to follow.
	KeyHash            entry.KeyHash
	OldState, NewState []byte
	// FirstPosition is that of the row with NewState. The erasure of a pin can add a row whose first event is old.
	FirstPosition uint64
	// IsPending reports that the row is being reduced again, so that either state may include erased events.
	IsPending bool
}

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,63}$`)

func (d *Definition) validateFields() error {
	newError := func(format string, arguments ...any) error {
		return entry.Errorf(entry.CodeInvalidArgument, "view definition %q: %s", d.Name, fmt.Sprintf(format, arguments...))
	}
	switch {
	case !namePattern.MatchString(d.Name):
		return newError("Name must match %s", namePattern)
	case d.Version == 0:
		return newError("Version is 0; versions start at 1")
	case d.Reduce == nil:
		return newError("Reduce is nil")
	case d.GetRetention != nil && (!d.ReduceErased || len(d.Expiry) != 0):
		return newError("GetRetention needs ReduceErased and an empty Expiry")
	case d.IsPinned != nil && d.GetRetention == nil:
		return newError("IsPinned needs GetRetention")
	}
	for eventType, duration := range d.Expiry {
		if duration <= 0 {
			return newError("Expiry[%q] is %s; it must be positive", eventType, duration)
		}
	}
	return nil
}

func (d *Definition) ignoresEvent(event *entry.Event) bool {
	return !d.ReduceLinks && event.Type == entry.LinkType
}

func (d *Definition) hasExpiry() bool { return len(d.Expiry) != 0 || d.GetRetention != nil }

// getExpiry returns the expiry of a row with state, whose latest event has the given
// type and timestamp, in Unix seconds rounded up, or 0 for none.
func (d *Definition) getExpiry(state []byte, eventType string, timestamp int64) uint32 {
	duration := d.Expiry[eventType]
	if d.GetRetention != nil {
		if duration = d.GetRetention(state, eventType); duration > 0 {
			duration = max(duration, d.MinRetention)
		}
	}
	if duration <= 0 {
		return 0
	}
	return d.encodePin(state, max(1, convertToUnixSeconds(timestamp+(duration+time.Second-1).Microseconds())))
}

// convertToUnixSeconds rounds a timestamp in Unix microseconds down.
func convertToUnixSeconds(timestamp int64) uint32 {
	return uint32(min(max(timestamp/time.Second.Microseconds(), 0), math.MaxUint32))
}

package raftlog

import (
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/wal"
)

// incarnationSpread bounds the random step of an incarnation, which separates two copies of one log.
const incarnationSpread = 1 << 24

// Identity describes the history of a data directory.
type Identity struct {
	Version int `json:"version"`
	// DiskEpoch changes whenever the log is not known to be the one that the previous process
	// left. Replicas that recorded another epoch are unconfirmed.
	DiskEpoch uint64 `json:"disk_epoch"`
	// Incarnation increases with each DiskEpoch. Peers record it, and refuse a lower one.
	Incarnation uint64 `json:"incarnation"`
	// CreatedAt is the time, in Unix microseconds, since which the log has lost nothing. It is 0
	// for a log that Create made.
	CreatedAt int64 `json:"created_at"`
	// FoundingFloor is a position of the registry. The log has neither lost nor removed a record of any
	// shard that was created after it. A new CreatedAt resets it to 0, for unknown.
	FoundingFloor uint64 `json:"founding_floor,omitempty"`
	// MayBeOldImage is set from a reboot until ConfirmFoundingFloor. The log may then have lost later shards too.
	MayBeOldImage bool `json:"may_be_old_image,omitempty"`
}

// HasConfirmedFoundingFloor reports whether FoundingFloor holds for the present DiskEpoch.
func (i Identity) HasConfirmedFoundingFloor() bool { return i.HasFoundingFloor() && !i.MayBeOldImage }

// HasFoundingFloor reports whether FoundingFloor is known.
func (i Identity) HasFoundingFloor() bool { return i.CreatedAt == 0 || i.FoundingFloor > 0 }

// startEpoch draws a DiskEpoch, and an Incarnation above minIncarnation. The clock only saves an empty
// or old disk the refusal from which it would learn minIncarnation.
func (i *Identity) startEpoch(minIncarnation uint64) {
	i.DiskEpoch = rand.Uint64() | 1
	i.Incarnation = max(i.Incarnation, minIncarnation, uint64(max(time.Now().UnixNano(), 0))) + 1 + rand.Uint64N(incarnationSpread)
}

// identityRecord is a record of identityGroup. The last one is valid.
type identityRecord struct {
	Identity
	// PeerIncarnations maps a node's number to the highest incarnation under which it has connected.
	PeerIncarnations map[uint16]uint64 `json:"peer_incarnations,omitempty"`
	// BootTime is the largest that RaiseBootTime has received.
	BootTime int64 `json:"boot_time,omitempty"`
	// Restrictions are the latest that RecordRestrictions has received.
	Restrictions *registry.Restrictions `json:"restrictions,omitempty"`
	// GroupWithLostWrites makes this record also a loss record for that one group. Later records do not repeat it.
	GroupWithLostWrites uint64 `json:"group_with_lost_writes,omitempty"`
}

func (r *identityRecord) encodeRecord() wal.Record {
	encoded, _ := json.Marshal(r) // integers and prefixes always encode
	return wal.Record{Group: identityGroup, Data: encoded}
}

// appendTo calls onDurable, unless it is nil, after a sync.
func (r *identityRecord) appendTo(log *wal.Log, onDurable func(error)) {
	log.Append([]wal.Record{r.encodeRecord()}, onDurable != nil, onDurable)
}

// GetIdentity returns the log's identity, which only RenewEpoch changes.
func (l *Log) GetIdentity() Identity {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.identity.Identity
}

// GetPeerIncarnation returns the highest incarnation that RecordPeerIncarnation has received for a node, or 0.
func (l *Log) GetPeerIncarnation(node uint16) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.identity.PeerIncarnations[node]
}

// RecordPeerIncarnation returns once the log durably holds at least incarnation for a node.
func (l *Log) RecordPeerIncarnation(ctx context.Context, node uint16, incarnation uint64) error {
	if durable, isKnown := l.durableIncarnations.Load(node); isKnown && durable.(uint64) >= incarnation {
		return nil
	}
	err := l.updateIdentity(ctx, func(record *identityRecord) {
		record.PeerIncarnations[node] = max(record.PeerIncarnations[node], incarnation)
	})
	if err == nil {
		l.durableIncarnations.Store(node, incarnation)
	}
	return err
}

// MergePeerIncarnations records those of incarnations that are higher than the known ones, and returns all
// known ones. It does not wait: they are durable once any later record is.
func (l *Log) MergePeerIncarnations(incarnations map[uint16]uint64) map[uint16]uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	known, hasChanged := l.identity.PeerIncarnations, false
	for node, incarnation := range incarnations {
		if incarnation > known[node] {
			known[node], hasChanged = incarnation, true
		}
	}
	if hasChanged {
		l.identity.appendTo(l.wal, nil)
	}
	return maps.Clone(known)
}

// RaiseFoundingFloor raises Identity.FoundingFloor to position, unless the log has left diskEpoch. It does
// not wait: the change is durable once any later record is.
func (l *Log) RaiseFoundingFloor(diskEpoch, position uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.identity.DiskEpoch == diskEpoch && position > l.identity.FoundingFloor {
		l.identity.FoundingFloor = position
		l.identity.appendTo(l.wal, func(error) {}) // wal.Options.OnFailure reports an error
	}
}

// ConfirmFoundingFloor is RaiseFoundingFloor to a size that a majority of the registry has confirmed during diskEpoch.
func (l *Log) ConfirmFoundingFloor(diskEpoch, size uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.identity.DiskEpoch == diskEpoch && size > 0 {
		l.identity.FoundingFloor, l.identity.MayBeOldImage = max(l.identity.FoundingFloor, size), false
		l.identity.appendTo(l.wal, func(error) {}) // wal.Options.OnFailure reports an error
	}
}

// RaiseBootTime records the wall clock minus the machine's uptime, in Unix seconds, and returns the largest
// value so far. It does not wait: the change is durable once any later record is.
func (l *Log) RaiseBootTime(bootTime int64) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if bootTime > l.identity.BootTime {
		l.identity.BootTime = bootTime
		l.identity.appendTo(l.wal, nil)
	}
	return l.identity.BootTime
}

// RenewEpoch durably starts a disk epoch whose incarnation exceeds minIncarnation.
func (l *Log) RenewEpoch(ctx context.Context, minIncarnation uint64) error {
	return l.updateIdentity(ctx, func(record *identityRecord) {
		record.startEpoch(minIncarnation)
		record.CreatedAt, record.FoundingFloor = time.Now().UnixMicro(), 0
	})
}

func (l *Log) updateIdentity(ctx context.Context, update func(*identityRecord)) error {
	return waitForResult(ctx, func(done func(error)) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		update(&l.identity)
		l.identity.appendTo(l.wal, done)
	})
}

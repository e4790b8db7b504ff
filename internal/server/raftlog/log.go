// Package raftlog divides a node's write-ahead log among its replicas. It applies the node's part
// of the restart rule, and discards the files that no replica needs any more.
package raftlog

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/wal"
)

const (
	// identityGroup holds each encoded identityRecord, and empty loss records: each says that every group
	// may have lost records before it. In any other group, an empty record cancels the group's
	// earlier records.
	identityGroup   = 0
	identityVersion = 1
	discardedSuffix = ".discarded"
)

// Log is a node's open log. It is safe for concurrent use.
type Log struct {
	wal       *wal.Log
	directory string
	// lossSequence is the sequence number of the last replayed loss record, or 0.
	lossSequence uint64
	// appendedBytes counts the replayed and appended bytes of all groups, and paddingBytes, which only Run uses.
	appendedBytes atomic.Int64
	paddingBytes  int64
	releaseTicks  <-chan time.Time

	// eraseSlot is held during an erasure. startedErasureCount numbers them, and lastErasure is
	// the number of the last one that succeeded.
	eraseSlot           *semaphore.Weighted
	startedErasureCount atomic.Uint64
	lastErasure         uint64

	mutex    sync.Mutex
	groups   map[uint64]*Group
	identity identityRecord
	// durableIncarnations holds those identity.PeerIncarnations that are known to be synced.
	durableIncarnations sync.Map
	// restrictions is identity.Restrictions, for readers that take no lock.
	restrictions atomic.Pointer[registry.Restrictions]
}

// Create makes the log of a node that has never run. Its replicas may found their shards.
func Create(directory, markerPath string) error {
	log, report, err := wal.Open(directory, wal.Options{MarkerPath: markerPath}, func(uint64, wal.Record) error { return nil })
	if err != nil {
		return err
	}
	if report.LastSequence != 0 {
		return errors.Join(fmt.Errorf("the write-ahead log in %s is not empty", directory), log.Close())
	}
	(&identityRecord{Identity: Identity{Version: identityVersion}}).appendTo(log, nil)
	return log.Close()
}

// Options configures Open.
type Options struct {
	wal.Options
	// IsMarkerRestorable is set if the marker can be rolled back together with the log. It can then
	// show a loss, but never that the log is current.
	IsMarkerRestorable bool
	// CheckRecord, if set, receives each record of a replica before any file is changed. Open
	// returns its error.
	CheckRecord func(data []byte) error
}

// Open replays the log in directory. A log that is damaged, or falls short of the restart marker,
// keeps every intact record, and its groups report HasLostWrites.
func Open(directory string, options Options, logger *slog.Logger) (*Log, error) {
	log, report, err := replayDirectory(directory, options)
	if err != nil {
		return nil, err
	}
	// Damage stays in the files until they are dropped, and counts only until a loss record follows it.
	hasLostWrites := report.Marker == wal.MarkerAhead || report.Damage != nil && report.ResumedSequence > log.lossSequence
	switch {
	case hasLostWrites && len(log.groups) > 0:
		logger.Warn("the write-ahead log has lost synced records; replicas keep the rest until they have rejoined their peers",
			"directory", directory, "marker", report.Marker, "damage", fmt.Sprint(report.Damage))
	case !hasLostWrites && report.Marker == wal.MarkerCurrent && !options.IsMarkerRestorable && log.identity.Version != 0:
		// EnableMarker writes a batch, so that earlier releases refuse the data directory before any replica changes it.
		if report.HasEarlierVersion {
			if err := log.wal.EnableMarker(); err != nil {
				return nil, errors.Join(err, log.Close())
			}
		}
		return log, nil
	}
	if hasLostWrites {
		log.markLostWrites(log.wal.Append([]wal.Record{{Group: identityGroup}}, false, nil))
	}
	if hasLostWrites || log.identity.Version == 0 {
		log.identity.Identity = Identity{Version: identityVersion, CreatedAt: time.Now().UnixMicro()}
	}
	log.identity.MayBeOldImage = log.identity.DiskEpoch != 0
	log.identity.startEpoch(0)
	log.identity.appendTo(log.wal, nil)
	if err := log.wal.EnableMarker(); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

// markLostWrites applies the loss record with a sequence number.
func (l *Log) markLostWrites(sequence uint64) {
	l.lossSequence = sequence
	for _, group := range l.groups {
		group.hasLostWrites = true
	}
}

// RemoveDiscarded deletes the damaged log that an earlier release moved aside, if any. Call it once
// every replica has rejoined; until then that log may be the only copy of an entry.
func (l *Log) RemoveDiscarded() error { return os.RemoveAll(l.directory + discardedSuffix) }

func replayDirectory(directory string, options Options) (*Log, wal.Report, error) {
	log := &Log{directory: directory, releaseTicks: time.Tick(releaseInterval), eraseSlot: semaphore.NewWeighted(1), groups: map[uint64]*Group{}}
	log.identity.PeerIncarnations = map[uint16]uint64{}
	var report wal.Report
	var err error
	log.wal, report, err = wal.Open(directory, options.Options, func(sequence uint64, record wal.Record) error {
		if options.CheckRecord != nil && record.Group != identityGroup && len(record.Data) > 0 {
			if err := options.CheckRecord(record.Data); err != nil {
				return err
			}
		}
		return log.replayRecord(sequence, record)
	})
	for node, incarnation := range log.identity.PeerIncarnations {
		log.durableIncarnations.Store(node, incarnation)
	}
	log.restrictions.Store(log.identity.Restrictions)
	return log, report, err
}

func (l *Log) replayRecord(sequence uint64, record wal.Record) error {
	switch {
	case record.Group == identityGroup && len(record.Data) == 0:
		l.markLostWrites(sequence)
	case record.Group == identityGroup:
		l.identity.Identity = Identity{} // an omitted member is zero
		if err := json.Unmarshal(record.Data, &l.identity); err != nil {
			return fmt.Errorf("decode write-ahead log record %d: %w", sequence, err)
		}
		if l.identity.Version != identityVersion {
			return fmt.Errorf("the write-ahead log has version %d; this program reads version %d", l.identity.Version, identityVersion)
		}
		if group := l.groups[l.identity.GroupWithLostWrites]; group != nil {
			group.hasLostWrites = true
		}
		l.identity.GroupWithLostWrites = 0
	case len(record.Data) == 0:
		delete(l.groups, record.Group)
	default:
		group := l.groups[record.Group]
		if group == nil {
			group = &Group{log: l, number: record.Group, spans: []span{{firstSequence: sequence, offset: l.appendedBytes.Load()}}}
			l.groups[record.Group] = group
		}
		group.replayed, group.hasLostWrites = append(group.replayed, record.Data), false
		group.spans[0].byteCount += int64(len(record.Data))
		l.appendedBytes.Add(int64(len(record.Data)))
	}
	return nil
}

// IsReplicaRecord reports whether a replica's group exists after record.
func IsReplicaRecord(record wal.Record) bool {
	return record.Group != identityGroup && len(record.Data) > 0
}

// GetStatus returns the progress of the underlying log.
func (l *Log) GetStatus() wal.Status { return l.wal.GetStatus() }

// Flush starts the sync of deferred appends without blocking.
func (l *Log) Flush() { l.wal.Flush() }

// CheckSpace fails while the disk is too full to accept appends.
func (l *Log) CheckSpace() error { return l.wal.CheckSpace() }

// HasSpaceFor reports whether the disk has room to spare for byteCount further bytes.
func (l *Log) HasSpaceFor(byteCount int64) bool { return l.wal.HasSpaceFor(byteCount) }

// Close syncs and closes the log.
func (l *Log) Close() error { return l.wal.Close() }

// HasGroup reports whether the group has records or is open.
func (l *Log) HasGroup(number uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.groups[number] != nil
}

// OpenGroup returns the group with a nonzero number, and its replayed records in order. The log
// calls requestRelease, which must not block, when the group's old records keep files alive. The
// owner then stores what it has applied and, with needsRewrite, appends what it still needs again.
func (l *Log) OpenGroup(number uint64, requestRelease func(needsRewrite bool)) (*Group, [][]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	group := l.groups[number]
	if group == nil {
		group = &Group{log: l, number: number}
		l.groups[number] = group
	}
	group.mutex.Lock()
	defer group.mutex.Unlock()
	records := group.replayed
	group.replayed, group.requestRelease = nil, requestRelease
	if group.isReleaseRequested {
		group.isReleaseRequested = false
		requestRelease(true)
	}
	return group, records
}

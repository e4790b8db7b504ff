// Package raftlog divides a node's write-ahead log among its replicas. It applies the node's part
// of the restart rule, and discards the files that no replica needs any more.
package raftlog

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/wal"
)

const (
	// identityGroup holds the encoded Identity. In any other group, an empty record cancels the
	// group's earlier records.
	identityGroup   = 0
	identityVersion = 1
	discardedSuffix = ".discarded"
)

// Identity describes the history of a data directory.
type Identity struct {
	Version int `json:"version"`
	// DiskEpoch changes whenever the log is not known to be the one that the previous process
	// left. Replicas that recorded another epoch are unconfirmed.
	DiskEpoch uint64 `json:"disk_epoch"`
	// CreatedAt is the time, in Unix microseconds, since which the log has lost nothing. It is 0
	// for a log that Create made.
	CreatedAt int64 `json:"created_at"`
}

// Log is a node's open log. It is safe for concurrent use.
type Log struct {
	wal       *wal.Log
	directory string
	identity  Identity
	// appendedBytes counts the replayed and appended bytes of all groups.
	appendedBytes atomic.Int64

	// eraseSlot is held during an erasure. startedErasureCount numbers them, and lastErasure is
	// the number of the last one that succeeded.
	eraseSlot           *semaphore.Weighted
	startedErasureCount atomic.Uint64
	lastErasure         uint64

	mutex  sync.Mutex
	groups map[uint64]*Group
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
	appendIdentity(log, Identity{Version: identityVersion})
	return log.Close()
}

// Open replays the log in directory. A log that is corrupt, or falls short of the restart marker,
// is moved aside until RemoveDiscarded: its replicas find no records and rejoin from their peers.
func Open(directory string, options wal.Options, logger *slog.Logger) (*Log, error) {
	log, report, err := replayDirectory(directory, options)
	_, isCorrupt := errors.AsType[*wal.CorruptionError](err)
	if isCorrupt || err == nil && report.Marker == wal.MarkerAhead && report.LastSequence > 0 {
		logger.Warn("discarding the write-ahead log, which has lost synced records; replicas will rejoin from their peers",
			"directory", directory, "marker", report.Marker, "error", err)
		if !isCorrupt {
			if err := log.Close(); err != nil {
				return nil, err
			}
		}
		if err := discardDirectory(directory); err != nil {
			return nil, err
		}
		log, report, err = replayDirectory(directory, options)
	}
	if err != nil {
		return nil, err
	}
	if report.Marker == wal.MarkerCurrent && log.identity.Version != 0 {
		return log, nil
	}
	if log.identity.Version == 0 {
		log.identity = Identity{Version: identityVersion, CreatedAt: time.Now().UnixMicro()}
	}
	var random [8]byte
	rand.Read(random[:])
	log.identity.DiskEpoch = binary.BigEndian.Uint64(random[:]) | 1
	appendIdentity(log.wal, log.identity)
	if err := log.wal.EnableMarker(); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

// discardDirectory moves directory aside in one durable step, so that no crash leaves a part of it.
func discardDirectory(directory string) error {
	if err := os.RemoveAll(directory + discardedSuffix); err != nil {
		return err
	}
	if err := os.Rename(directory, directory+discardedSuffix); err != nil {
		return err
	}
	return fileutil.SyncDirectory(filepath.Dir(directory))
}

// RemoveDiscarded deletes the log that Open moved aside, if any. Call it once every replica has
// rejoined; until then the damaged log may be the only copy of an entry.
func (l *Log) RemoveDiscarded() error { return os.RemoveAll(l.directory + discardedSuffix) }

func replayDirectory(directory string, options wal.Options) (*Log, wal.Report, error) {
	log := &Log{directory: directory, eraseSlot: semaphore.NewWeighted(1), groups: map[uint64]*Group{}}
	var report wal.Report
	var err error
	log.wal, report, err = wal.Open(directory, options, log.replayRecord)
	return log, report, err
}

func (l *Log) replayRecord(sequence uint64, record wal.Record) error {
	switch {
	case record.Group == identityGroup:
		if err := json.Unmarshal(record.Data, &l.identity); err != nil {
			return fmt.Errorf("decode write-ahead log record %d: %w", sequence, err)
		}
		if l.identity.Version != identityVersion {
			return fmt.Errorf("the write-ahead log has version %d; this program reads version %d", l.identity.Version, identityVersion)
		}
	case len(record.Data) == 0:
		delete(l.groups, record.Group)
	default:
		group := l.groups[record.Group]
		if group == nil {
			group = &Group{log: l, number: record.Group, spans: []span{{firstSequence: sequence, offset: l.appendedBytes.Load()}}}
			l.groups[record.Group] = group
		}
		group.replayed = append(group.replayed, record.Data)
		group.spans[0].byteCount += int64(len(record.Data))
		l.appendedBytes.Add(int64(len(record.Data)))
	}
	return nil
}

func appendIdentity(log *wal.Log, identity Identity) {
	// Integers always encode.
	encoded, _ := json.Marshal(identity)
	log.Append([]wal.Record{{Group: identityGroup, Data: encoded}}, false, nil)
}

// GetIdentity returns the log's identity, which does not change while it is open.
func (l *Log) GetIdentity() Identity { return l.identity }

// GetStatus returns the progress of the underlying log.
func (l *Log) GetStatus() wal.Status { return l.wal.GetStatus() }

// CheckSpace fails while the disk is too full to accept appends.
func (l *Log) CheckSpace() error { return l.wal.CheckSpace() }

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
		requestRelease(true)
	}
	return group, records
}

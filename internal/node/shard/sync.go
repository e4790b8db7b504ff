package shard

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/replica"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// syncInterval is the mean time for which applied records stay unsynced. The write-ahead log
	// holds them meanwhile, so it bounds only the work of a restart.
	syncInterval = 4 * time.Second
	// While the node's log exceeds busyLogBytes, busySyncInterval applies. Unsynced records keep their
	// memory and their log files from being reused, and both are slower when new (journal/disk.md).
	busySyncInterval  = time.Second
	busyLogBytes      = 256 << 20
	applyPointVersion = 1
)

// applyPoint is what the store keeps with its last synced position.
type applyPoint struct {
	currentAt, scrubbedAt int64
	scrubPosition         uint64
	// head is the note of a majority-signed head at or below the position, or empty.
	head         []byte
	applierState []byte
}

func (p applyPoint) encode() []byte {
	buffer := binary.BigEndian.AppendUint64([]byte{applyPointVersion}, uint64(p.currentAt))
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, uint64(p.scrubbedAt)), p.scrubPosition)
	return codec.AppendBytes(codec.AppendBytes(buffer, p.head), p.applierState)
}

// decodeApplyPoint decodes the result of encode. Empty data is an empty store, which has missed
// no tombstone and needs no scrub.
func decodeApplyPoint(data []byte) (applyPoint, error) {
	if len(data) == 0 {
		now := time.Now().UnixMicro()
		return applyPoint{currentAt: now, scrubbedAt: now}, nil
	}
	reader := codec.NewReader(data)
	if version := reader.ReadUint8(); version != applyPointVersion {
		return applyPoint{}, entry.Errorf(entry.CodeUnsupportedVersion, "the apply point has version %d; this program reads version %d", version, applyPointVersion)
	}
	point := applyPoint{
		currentAt: reader.ReadInt64(), scrubbedAt: reader.ReadInt64(), scrubPosition: reader.ReadUvarint(),
		head: reader.ReadBytes(), applierState: reader.ReadBytes(),
	}
	return point, reader.Finish()
}

// syncState schedules the syncs of the store.
type syncState struct {
	// isDirty is set while the apply point differs from the stored one.
	isDirty atomic.Bool
	// isReleaseRequested is set while the write-ahead log waits for the replica's old records.
	isReleaseRequested atomic.Bool
	// isSyncing is set from the capture of an apply point until the replica knows that it is stored.
	isSyncing     atomic.Bool
	dirty, urgent wait.Signal
	// mutex is held while an apply point is captured and stored.
	mutex sync.Mutex
}

func (s *syncState) markDirty() {
	if !s.isDirty.Load() {
		s.isDirty.Store(true)
		s.dirty.Notify()
	}
}

// requestSync asks for a sync now, unless one is running whose effect the replica has not seen.
func (s *syncState) requestSync() {
	if !s.isSyncing.Load() {
		s.urgent.Notify()
	}
}

// requestRelease makes the replica release its applied records in the write-ahead log, and with
// needsRewrite all its present ones.
func (s *Shard) requestRelease(needsRewrite bool) {
	if needsRewrite {
		s.syncs.isReleaseRequested.Store(true)
	}
	s.syncs.urgent.Notify()
}

// runSync syncs a changed store after a delay, or at once on request. An idle shard has no timer.
func (s *Shard) runSync() {
	var due <-chan time.Time
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.syncs.dirty:
			if due == nil {
				interval := syncInterval
				if s.env.Log.GetStatus().Bytes > busyLogBytes {
					interval = busySyncInterval
				}
				// The jitter spreads the syncs of a node's shards, and of a shard's replicas.
				due = time.After(interval/2 + rand.N(interval))
			}
			continue
		case <-due:
		case <-s.syncs.urgent:
		}
		due = nil
		isReleaseRequested := s.syncs.isReleaseRequested.Swap(false)
		for err := s.syncStore(); err != nil; err = s.syncStore() {
			if !wait.Sleep(s.ctx, spacePollInterval) {
				return
			}
		}
		if s.store.GetErasureBacklog().TargetCount > maxBacklogTargets {
			s.erasure.compactRequests.Notify()
		}
		if isReleaseRequested {
			s.raftCalls.post(s.replica.Rewrite)
		}
	}
}

// syncStore makes everything that was applied before the call durable in the store.
func (s *Shard) syncStore() error {
	s.syncs.mutex.Lock()
	defer s.syncs.mutex.Unlock()
	if s.hasStoreFailed.Load() {
		return storage.ErrFailed
	}
	if !s.syncs.isDirty.Swap(false) {
		return nil
	}
	s.syncs.isSyncing.Store(true)
	// The head is read first, so that it does not exceed the captured position.
	_, head := s.GetHead()
	s.applyMutex.Lock()
	s.verifierMutex.Lock()
	point, encoded := s.applier.GetPoint(), s.encodeApplyPoint(s.applier, head)
	s.verifierMutex.Unlock()
	s.applyMutex.Unlock()
	err := s.store.Sync(point.Position, encoded)
	s.recordProblem(problemSyncFailed, err)
	if err != nil {
		s.failIfFatal(err)
		s.syncs.isSyncing.Store(false)
		s.syncs.markDirty()
		return err
	}
	s.raftCalls.post(func() {
		s.replica.ReportStored(point)
		s.syncs.isSyncing.Store(false)
	})
	return nil
}

func (s *Shard) encodeApplyPoint(applier *replica.Applier, head []byte) []byte {
	return applyPoint{
		currentAt: s.erasure.currentAt.Load(), scrubbedAt: s.repairs.scrubbedAt.Load(), scrubPosition: s.repairs.scrubPosition.Load(),
		head: head, applierState: applier.EncodeState(),
	}.encode()
}

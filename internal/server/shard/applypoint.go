package shard

import (
	"encoding/binary"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/server/history"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const applyPointVersion = 1

// applyPoint is what the store keeps with its last synced position.
type applyPoint struct {
	currentAt int64
	scrub     history.ScrubProgress
	// head is the note of a majority-signed head at or below the position, or empty.
	head         []byte
	applierState []byte
}

func (p applyPoint) encode() []byte {
	buffer := binary.BigEndian.AppendUint64([]byte{applyPointVersion}, uint64(p.currentAt))
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, uint64(p.scrub.CompletedAt)), p.scrub.NextPosition)
	return codec.AppendBytes(codec.AppendBytes(buffer, p.head), p.applierState)
}

// decodeApplyPoint decodes the result of encode. Empty data is an empty store, which has missed
// no tombstone and needs no scrub.
func decodeApplyPoint(data []byte) (applyPoint, error) {
	if len(data) == 0 {
		now := time.Now().UnixMicro()
		return applyPoint{currentAt: now, scrub: history.ScrubProgress{CompletedAt: now}}, nil
	}
	reader := codec.NewReader(data)
	if version := reader.ReadUint8(); version != applyPointVersion {
		return applyPoint{}, entry.Errorf(entry.CodeUnsupportedVersion, "the apply point has version %d; this program reads version %d", version, applyPointVersion)
	}
	point := applyPoint{
		currentAt: reader.ReadInt64(), scrub: history.ScrubProgress{CompletedAt: reader.ReadInt64(), NextPosition: reader.ReadUvarint()},
		head: reader.ReadBytes(), applierState: reader.ReadBytes(),
	}
	return point, reader.Finish()
}

// GetStoredHead returns the note of the majority-signed head that store was last synced with, if any.
func GetStoredHead(store *storage.ShardStore) ([]byte, error) {
	point, err := decodeApplyPoint(store.GetApplyPoint())
	return point.head, err
}

// SyncHead makes the current head the result of GetStoredHead. The replica itself reports and retries a failure.
func (s *Runner) SyncHead() error {
	if err := s.ctx.Err(); err != nil {
		return err
	}
	// A new head is announced before it marks the store as dirty.
	s.syncs.markDirty()
	return s.syncs.syncNow()
}

func (s *Runner) encodeApplyPoint(applier *replica.Applier, head []byte) []byte {
	return applyPoint{
		currentAt: s.compactions.GetConfirmedAt(), scrub: s.repairer.GetScrubProgress(),
		head: head, applierState: applier.EncodeState(),
	}.encode()
}

func (s *Runner) newSyncScheduler() *syncScheduler {
	return &syncScheduler{
		dirty: wait.NewSignal(), urgent: wait.NewSignal(), hasStoreFailed: s.hasStoreFailed.Load, storeApplyPoint: s.storeApplyPoint,
		isLogBusy: func() bool { return s.env.Log.GetStatus().Bytes > busyLogBytes },
		isSmall:   func() bool { return s.log.CountNeededBytes() < smallSyncBytes }, smallSyncTicks: s.env.Log.GetReleaseTicks(),
		rewriteLog: func() { s.raftCalls.post(s.rewriteIfItFits) },
	}
}

// storeApplyPoint syncs the store at the applier's position, and calls onReported once the replica knows.
func (s *Runner) storeApplyPoint(onReported func()) error {
	// The head is read first, so that it does not exceed the captured position.
	_, head := s.GetHead()
	s.applyMutex.Lock()
	s.verifierMutex.Lock()
	point, encoded := s.applier.GetPoint(), s.encodeApplyPoint(s.applier, head)
	s.verifierMutex.Unlock()
	s.applyMutex.Unlock()
	err := s.store.Sync(point.Position, encoded)
	if s.problems.setError(problemSyncFailed, err); err != nil {
		s.failIfFatal(err)
		return err
	}
	s.copyApplyPoint(point)
	s.raftCalls.post(func() {
		s.replica.ReportStored(point)
		onReported()
	})
	if s.store.GetErasureBacklog().TargetCount > maxBacklogTargets {
		s.compactions.RequestCompaction()
	}
	return nil
}

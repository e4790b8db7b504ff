package view

import (
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// Phase is what a view is doing in one shard.
type Phase string

// The phases, in the order of a start.
const (
	PhaseStarting  Phase = "starting"  // looking for the head and for snapshots
	PhaseWaiting   Phase = "waiting"   // no snapshot is usable, and the shard is too long to replay
	PhaseRestoring Phase = "restoring" // loading a snapshot or the saved state
	PhaseReplaying Phase = "replaying" // applying entries up to a current head, or up to a tombstone that a stub cites
	PhaseServing   Phase = "serving"
	PhaseStale     Phase = "stale" // not confirmed by a majority in time; see Options.MaxStaleness
	PhaseStopped   Phase = "stopped"
)

// maxReportedRefusals bounds Progress.RefusedSnapshots.
const maxReportedRefusals = 16

// Progress is the state of a view's start in one shard.
type Progress struct {
	Phase Phase `json:"phase"`
	// Reason explains PhaseWaiting, PhaseStale and PhaseStopped, and a delay in PhaseStarting or PhaseReplaying.
	Reason string `json:"reason,omitempty"`
	// FailureCode is the code of the error that caused PhaseStopped, if any.
	FailureCode entry.Code `json:"failure_code,omitempty"`
	// HasServed reports that the shard has finished a start since the view was opened.
	HasServed bool `json:"has_served"`
	// AppliedPosition is the last entry applied, and StartPosition the one that the view must reach to serve.
	AppliedPosition uint64 `json:"applied_position"`
	StartPosition   uint64 `json:"start_position"`
	// RestoredFrom is the checkpoint of the snapshot in use, or 0.
	RestoredFrom uint64 `json:"restored_from"`
	// ResumedFrom is the position of the view's own saved state, if it started from that. RestoredFrom
	// is then the snapshot that an earlier run started from.
	ResumedFrom uint64 `json:"resumed_from"`
	// ChunkCount is the snapshot's size. CachedChunkCount of the LoadedChunkCount chunks came from the CacheDirectory.
	ChunkCount       int `json:"chunk_count"`
	LoadedChunkCount int `json:"loaded_chunk_count"`
	CachedChunkCount int `json:"cached_chunk_count"`
	// IsLoadingPayloads reports that a read may have to fetch a payload from a replica. See Definition.LocatePayload.
	IsLoadingPayloads bool `json:"is_loading_payloads,omitempty"`
	// RefusedSnapshots lists the latest snapshots that the view did not start from.
	RefusedSnapshots []RefusedSnapshot `json:"refused_snapshots,omitempty"`
}

// RefusedSnapshot is a snapshot and the reason for which a view did not start from it.
type RefusedSnapshot struct {
	Checkpoint   uint64     `json:"checkpoint"`
	ManifestHash entry.Hash `json:"manifest_hash"`
	Reason       string     `json:"reason"`
}

// Describe returns the phase and its progress as a phrase.
func (p Progress) Describe() string {
	switch {
	case p.Phase == PhaseRestoring && p.ResumedFrom != 0:
		return fmt.Sprintf("loading its saved state at position %d", p.ResumedFrom)
	case p.Phase == PhaseRestoring:
		return fmt.Sprintf("restoring the snapshot at position %d (%d of %d chunks)", p.RestoredFrom, p.LoadedChunkCount, p.ChunkCount)
	case p.Phase == PhaseReplaying && p.AppliedPosition < p.StartPosition:
		return fmt.Sprintf("replaying (position %d of %d)%s", p.AppliedPosition, p.StartPosition, formatCause(p.Reason))
	case p.Phase == PhaseReplaying:
		return fmt.Sprintf("replaying (position %d) up to the tombstone of an erased event%s", p.AppliedPosition, formatCause(p.Reason))
	case p.Reason != "":
		return fmt.Sprintf("%s (%s)", p.Phase, p.Reason)
	}
	return string(p.Phase)
}

// ShardStatus is the state of a view in one shard. The counts start with the process.
type ShardStatus struct {
	Shard entry.ShardName `json:"shard"`
	// Position is the position that reads reflect, or 0 while they are refused.
	Position uint64 `json:"position"`
	// Staleness bounds the age of the oldest saved entry that the view lacks. Up to 11 s is normal.
	Staleness time.Duration `json:"staleness_nanoseconds"`
	// IsBehind is client.Consumer.IsBehind: an entry has waited for half a second, and the view has not caught up since.
	IsBehind bool `json:"is_behind,omitempty"`
	Progress
	// StoredRowCount includes rows whose events were all erased one by one, but not those of erased keys.
	// MemoryBytes excludes the Index.
	StoredRowCount int `json:"stored_row_count"`
	MemoryBytes    int `json:"memory_bytes"`
	// RemovedKeyCount is the approximate size of the set of Definition.TracksRemovedKeys, and RemovedKeyBytes that of its
	// files or memory. LacksRemovedKeys reports that the set is incomplete, so that reads ask the replicas about every key.
	RemovedKeyCount  uint64 `json:"removed_key_count,omitempty"`
	RemovedKeyBytes  uint64 `json:"removed_key_bytes,omitempty"`
	LacksRemovedKeys bool   `json:"lacks_removed_keys,omitempty"`
	// AttestedCheckpoint is the latest checkpoint that this view attested, or 0.
	AttestedCheckpoint uint64 `json:"attested_checkpoint"`
	// SavedPosition is the position of the state in the CacheDirectory, or 0.
	SavedPosition uint64 `json:"saved_position"`

	SkippedEventCount uint64 `json:"skipped_event_count"`
	RefusedReadCount  uint64 `json:"refused_read_count"`
	AlarmCount        uint64 `json:"alarm_count"`
}

// GetStatus returns the status of each shard, in ascending order of name.
func (v *View) GetStatus() []ShardStatus {
	shards := v.shards.Load()
	statuses := make([]ShardStatus, len(shards.names))
	for index, name := range shards.names {
		shard := shards.byName[name]
		usage, removed := shard.table.store.GetUsage(), shard.table.removed.Load().getStatus()
		statuses[index] = ShardStatus{
			Shard: name, Position: shard.watermark.getPosition(), IsBehind: shard.source.IsBehind(), Progress: shard.getProgress(), SavedPosition: shard.savedPosition.Load(),
			StoredRowCount: usage.RowCount, MemoryBytes: usage.MemoryBytes, AttestedCheckpoint: shard.attestedCheckpoint.Load(),
			RemovedKeyCount: removed.KeyCount, RemovedKeyBytes: removed.RunBytes, LacksRemovedKeys: v.definition.TracksRemovedKeys && !removed.IsComplete,
			SkippedEventCount: shard.skippedEventCount.Load(), RefusedReadCount: shard.refusedReadCount.Load(), AlarmCount: shard.alarmCount.Load(),
		}
		shard.addStaleness(&statuses[index])
	}
	return statuses
}

func (s *shardView) getProgress() Progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	progress := s.progress
	progress.AppliedPosition, progress.RefusedSnapshots = s.appliedPosition.Load(), slices.Clone(progress.RefusedSnapshots)
	if progress.Phase == PhaseReplaying && s.watermark.getPosition() != 0 {
		progress.Phase = PhaseServing
	} else if progress.Phase == PhaseReplaying {
		progress.Reason = s.describeTailFailure()
	}
	return progress
}

// describeTailFailure returns the error that keeps the table from applying the next record, or "".
func (s *shardView) describeTailFailure() string {
	if failure := s.table.tailFailure.Load(); failure != nil {
		return describeHistoryFailure(failure)
	} else if cluster, isCluster := s.source.(*viewsource.Cluster); isCluster {
		if failure := cluster.GetStreamFailure(); failure != nil {
			return "the last read of the log failed: " + failure.Message
		}
	}
	return ""
}

func describeHistoryFailure(failure *entry.Error) string {
	if failure == nil {
		return ""
	}
	return "the history of a row with an erased event is unavailable: " + failure.Message
}

// formatCause returns cause as a suffix of a message.
func formatCause(cause string) string {
	if cause == "" {
		return ""
	}
	return " (" + cause + ")"
}

func (s *shardView) updateProgress(update func(*Progress)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.progress)
}

// setPhase logs a change of the phase or its reason.
func (s *shardView) setPhase(phase Phase, reason string) {
	s.updateProgress(func(progress *Progress) {
		if reason != "" && (progress.Phase != phase || progress.Reason != reason) {
			s.logger.Warn("view is "+string(phase), "reason", reason)
		}
		progress.Phase, progress.Reason = phase, reason
	})
}

func (s *shardView) reportRefusal(offer *snapshotOffer, reason error) {
	refusal := RefusedSnapshot{Checkpoint: offer.Checkpoint, ManifestHash: offer.ManifestHash, Reason: reason.Error()}
	s.updateProgress(func(progress *Progress) {
		if slices.Contains(progress.RefusedSnapshots, refusal) {
			return
		}
		s.logger.Warn("snapshot refused", "checkpoint", refusal.Checkpoint, "manifest_hash", refusal.ManifestHash, "reason", refusal.Reason)
		progress.RefusedSnapshots = append(progress.RefusedSnapshots, refusal)
		progress.RefusedSnapshots = progress.RefusedSnapshots[max(0, len(progress.RefusedSnapshots)-maxReportedRefusals):]
	})
}

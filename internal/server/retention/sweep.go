// Package retention derives the entries that apply a shard's retention policy. The verifier judges each of
// them, so an error here can delay an erasure, but cannot erase an event that is held or younger than the policy allows.
package retention

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// Sweeps are a tenth of the retention period apart, within these bounds.
	minSweepInterval, maxSweepInterval = time.Second, time.Hour
	maxPageBytes                       = 1 << 20
	// maxUnrecordedPositions bounds the positions that a new leader reads again.
	maxUnrecordedPositions = 1 << 16
	maxPositionsPerSearch  = 1024
)

// Log is the replica that a sweep reads and appends to.
type Log interface {
	// The read methods are those of storage.ShardStore.
	GetShardID() entry.Hash
	GetRecord(position uint64) (entry.Record, error)
	ReadRecords(from, to uint64, maxBytes int) (page []byte, count int, err error)
	FindKind(kind entry.Kind, from, to uint64, limit int) ([]uint64, error)
	FindKeys(keyHashes []entry.KeyHash, from, to uint64, limit int) ([]uint64, error)
	// ProveRecord proves record in the current tree, and returns that tree's size.
	ProveRecord(record entry.Record) (verifier.ProvedRecord, uint64, error)
	// FindErasedHolds returns the open customs holds that erasing targets would take from the contents of containers.
	FindErasedHolds(ctx context.Context, targets []entry.Target) ([]client.ErasedHold, error)
	// AppendEntry returns the position of a derived entry, or the reason for its refusal.
	AppendEntry(ctx context.Context, derived *entry.Entry) (uint64, error)
}

// State is a shard after Position.
type State struct {
	Position  uint64
	Retention verifier.Retention
	Holds     *verifier.LegalHolds
	// Clock is the result of Clock.Advance.
	Clock int64
	// IsSuspended is the result of Verifier.IsRetentionSuspended.
	IsSuspended bool
	// Progress is the result of this replica's last Sweep, or zero.
	Progress Progress
}

// Progress describes a finished sweep. It is valid while that sweep's last cutoff is the shard's last step.
// The log's swept position stays below the first deferred event, so a replica without a valid Progress reads on from there.
type Progress struct {
	lastPosition uint64
	// deferredPositions are the ascending positions of due events that pass an open customs hold on to a container's contents.
	deferredPositions []uint64
}

// IsActive reports whether the shard has a policy that is not suspended.
func (s *State) IsActive() bool { return s.Retention.EraseAfter != 0 && !s.IsSuspended }

func (s *State) hasValidProgress() bool { return s.Progress.lastPosition == s.Retention.LastPosition }

// IsSweepDue reports whether the policy is new, its last sweep is unfinished, or the interval between sweeps has passed.
func (s *State) IsSweepDue() bool {
	r := s.Retention
	interval := min(max(r.EraseAfter.GetMicroseconds()/10, minSweepInterval.Microseconds()), maxSweepInterval.Microseconds())
	isUnfinished := r.SweptPosition < r.CutoffPosition && !s.Holds.CoversAllKeys() && !s.hasValidProgress()
	return s.IsActive() && (r.LastPosition == r.PolicyPosition || isUnfinished || s.Clock-r.Clock >= interval)
}

// sweep is one call of Sweep.
type sweep struct {
	log   Log
	state State
	// cutoff is the next cutoff entry, without a proof. isProved reports that the log has its Position.
	cutoff   entry.Cutoff
	isProved bool
	// targets await their tombstone. uncheckedTargets are those of them that satisfy client.MayAffectHolds.
	targets, uncheckedTargets []entry.Target
	// deferredPositions are as in Progress, but unordered.
	deferredPositions []uint64
}

// Sweep erases every event that is older than the policy of state allows, unless it has a legal hold or passes on an open customs hold.
// log must have the records up to state.Position. An error with entry.CodeInvalidTarget or entry.CodeLegalHold means that state is outdated.
func Sweep(ctx context.Context, log Log, state State) (Progress, error) {
	if !state.IsActive() {
		return Progress{}, nil
	}
	position, err := findCutoffPosition(log, state)
	if err != nil {
		return state.Progress, err
	}
	recorded := state.Retention
	s := sweep{log: log, state: state, isProved: position == recorded.CutoffPosition, cutoff: entry.Cutoff{
		PreviousPosition: recorded.LastPosition, Clock: state.Clock, Position: position,
		SweptPosition: min(recorded.SweptPosition, position), CheckedPosition: recorded.CheckedPosition,
	}}
	if state.Holds.CoversAllKeys() {
		return Progress{}, s.appendCutoff(ctx)
	}
	if err := s.eraseDueEvents(ctx); err != nil {
		return state.Progress, err
	}
	slices.Sort(s.deferredPositions)
	return Progress{s.cutoff.PreviousPosition, slices.Compact(s.deferredPositions)}, nil
}

func (s *sweep) eraseDueEvents(ctx context.Context) error {
	readPosition, deferredPositions := s.cutoff.SweptPosition, []uint64(nil)
	if s.state.hasValidProgress() {
		readPosition, deferredPositions = s.state.Retention.CutoffPosition, s.state.Progress.deferredPositions
	}
	if err := s.eraseSkippedEvents(ctx, readPosition, deferredPositions); err != nil {
		return err
	}
	s.cutoff.CheckedPosition = s.state.Position
	for {
		last := min(readPosition+maxUnrecordedPositions, s.cutoff.Position)
		if err := s.eraseRange(ctx, readPosition+1, last); err != nil {
			return err
		}
		readPosition, s.cutoff.SweptPosition = last, last
		if len(s.deferredPositions) > 0 {
			s.cutoff.SweptPosition = slices.Min(s.deferredPositions) - 1
		}
		if err := s.appendCutoff(ctx); err != nil || last == s.cutoff.Position {
			return err
		}
	}
}

// findCutoffPosition returns the last position that is older than the policy allows.
func findCutoffPosition(log Log, state State) (uint64, error) {
	maxTimestamp := state.Clock - state.Retention.EraseAfter.GetMicroseconds()
	low, high := state.Retention.CutoffPosition, state.Position
	for low < high {
		middle := high - (high-low)/2
		if record, err := log.GetRecord(middle); err != nil {
			return 0, err
		} else if record.Timestamp <= maxTimestamp {
			low = middle
		} else {
			high = middle - 1
		}
	}
	return low, nil
}

// eraseSkippedEvents returns to the events up to readPosition that earlier sweeps left: those at deferredPositions,
// and those of legal holds that have since been released.
func (s *sweep) eraseSkippedEvents(ctx context.Context, readPosition uint64, deferredPositions []uint64) error {
	for _, position := range deferredPositions {
		if err := s.addTargets(ctx, position, position); err != nil {
			return err
		}
	}
	keyHashes, err := s.listReleasedKeys()
	if err != nil {
		return err
	}
	// An entry can have several of the keys, so one search covers them all.
	for from := uint64(1); len(keyHashes) > 0 && from <= readPosition; {
		positions, err := s.log.FindKeys(keyHashes, from, readPosition, maxPositionsPerSearch)
		if err != nil {
			return err
		} else if len(positions) == 0 {
			break
		}
		for _, position := range positions {
			if _, isAdded := slices.BinarySearch(deferredPositions, position); isAdded {
				continue
			}
			if err := s.addTargets(ctx, position, position); err != nil {
				return err
			}
		}
		from = positions[len(positions)-1] + 1
	}
	return s.appendTombstone(ctx)
}

// listReleasedKeys returns the ascending key hashes of the holds that were released after the checked position.
func (s *sweep) listReleasedKeys() (keyHashes []entry.KeyHash, _ error) {
	isReleased := map[entry.HoldID]bool{}
	err := s.visitEntries(entry.KindReleaseHold, s.cutoff.CheckedPosition+1, func(e *entry.Entry) { isReleased[e.ReleaseHold.ID] = true })
	if err != nil || len(isReleased) == 0 {
		return nil, err
	}
	err = s.visitEntries(entry.KindLegalHold, 1, func(e *entry.Entry) {
		if isReleased[e.LegalHold.ID] {
			keyHashes = append(keyHashes, e.LegalHold.KeyHashes...)
		}
	})
	slices.SortFunc(keyHashes, func(a, b entry.KeyHash) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(keyHashes), err
}

func (s *sweep) visitEntries(kind entry.Kind, from uint64, visit func(*entry.Entry)) error {
	if from > s.state.Position {
		return nil
	}
	positions, err := s.log.FindKind(kind, from, s.state.Position, math.MaxInt)
	if err != nil {
		return err
	}
	for _, position := range positions {
		record, err := s.log.GetRecord(position)
		if err != nil {
			return err
		}
		decoded, err := entry.Decode(record.Data)
		if err != nil || decoded.Kind != kind {
			return entry.Errorf(entry.CodeCorruptData, "position %d is indexed as a %s entry, but does not decode as one", position, kind)
		}
		visit(decoded)
	}
	return nil
}

func (s *sweep) eraseRange(ctx context.Context, from, to uint64) error {
	if err := s.addTargets(ctx, from, to); err != nil {
		return err
	}
	return s.appendTombstone(ctx)
}

// addTargets adds the events from position from to position to that have a body and no hold, and appends each full tombstone.
func (s *sweep) addTargets(ctx context.Context, from, to uint64) error {
	for from <= to && ctx.Err() == nil {
		page, count, err := s.log.ReadRecords(from, to, maxPageBytes)
		if err != nil {
			return err
		}
		records, err := entry.DecodeRecords(from, page)
		if err != nil || count == 0 {
			return entry.Errorf(entry.CodeCorruptData, "the page at position %d has %d records: %v", from, count, err)
		}
		for _, record := range records {
			if err := s.addRecordTargets(ctx, record); err != nil {
				return err
			}
		}
		from += uint64(count)
	}
	return ctx.Err()
}

func (s *sweep) addRecordTargets(ctx context.Context, record entry.Record) error {
	decoded, shardID := new(entry.Entry), s.log.GetShardID()
	if entry.DecodeInto(decoded, record.Data) != nil {
		decoded.Events = nil // A malformed entry has no events that a tombstone could erase.
	}
	for index := range decoded.Events {
		event := &decoded.Events[index]
		if event.IsStub() {
			continue
		}
		if event.KeyHash = entry.HashKey(shardID, event.Key); s.state.Holds.CoversKey(event.KeyHash) {
			continue
		}
		targets := client.ListEventTargets(shardID, &client.Record{Record: record, Entry: decoded}, index, event.Key)
		if len(s.targets)+len(targets) > entry.MaxTargets {
			if err := s.appendTombstone(ctx); err != nil {
				return err
			}
		}
		if s.targets = append(s.targets, targets...); client.MayAffectHolds(event) {
			s.uncheckedTargets = append(s.uncheckedTargets, targets[0])
		}
	}
	return nil
}

// deferTargets removes from s.targets the events whose erasure would take a key out of a container's open customs hold.
func (s *sweep) deferTargets(ctx context.Context) error {
	if len(s.uncheckedTargets) == 0 {
		return nil
	}
	holds, err := s.log.FindErasedHolds(ctx, s.uncheckedTargets)
	if err != nil {
		return err
	}
	isDeferred := map[entry.Target]bool{}
	for _, hold := range holds {
		isDeferred[entry.Target{Position: hold.Target.Position, Index: hold.Target.Index}] = true
	}
	for event := range isDeferred {
		s.deferredPositions = append(s.deferredPositions, event.Position)
	}
	// A hold reference has another key hash than its event.
	s.targets = slices.DeleteFunc(s.targets, func(target entry.Target) bool {
		return isDeferred[entry.Target{Position: target.Position, Index: target.Index}]
	})
	s.uncheckedTargets = nil
	return nil
}

// appendTombstone erases those of s.targets that are not deferred, if there are any.
func (s *sweep) appendTombstone(ctx context.Context) (err error) {
	if err := s.deferTargets(ctx); err != nil || len(s.targets) == 0 {
		return err
	}
	if !s.isProved {
		if err := s.appendCutoff(ctx); err != nil {
			return err
		}
	}
	tombstone := &entry.Tombstone{Targets: s.targets, PreviousPosition: s.cutoff.PreviousPosition}
	s.targets = nil
	s.cutoff.PreviousPosition, err = s.log.AppendEntry(ctx, &entry.Entry{Kind: entry.KindTombstone, Tombstone: tombstone})
	return err
}

func (s *sweep) appendCutoff(ctx context.Context) (err error) {
	cutoff := s.cutoff
	if !s.isProved {
		if cutoff.Proof, err = proveAge(s.log, cutoff.Position); err != nil {
			return err
		}
	}
	s.cutoff.PreviousPosition, err = s.log.AppendEntry(ctx, &entry.Entry{Kind: entry.KindCutoff, Cutoff: &cutoff})
	s.isProved = true
	return err
}

// proveAge returns a proof that is valid until the record's subtree in the frontier merges with another.
func proveAge(log Log, position uint64) (*entry.AgeProof, error) {
	record, err := log.GetRecord(position)
	if err != nil {
		return nil, err
	}
	proved, size, err := log.ProveRecord(record)
	if err != nil {
		return nil, err
	}
	return verifier.BuildAgeProof(log.GetShardID(), proved, size), nil
}

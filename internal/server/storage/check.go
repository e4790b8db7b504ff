package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
)

// Report is the result of Check for one shard.
type Report struct {
	Shard entry.ShardName `json:"shard"`
	// FirstPosition to Position were checked, as was what a backfill has fetched. ChainHash is the one at Position.
	FirstPosition uint64     `json:"first_position"`
	Position      uint64     `json:"position"`
	ChainHash     entry.Hash `json:"chain_hash"`
	// EvictedPosition ends the records that are only in the object store, and were skipped.
	EvictedPosition uint64 `json:"evicted_position,omitempty"`
	Damage          Damage `json:"damage,omitzero"`
	// DamagedFiles are the missing or damaged references, and the damaged pinned records, of evicted segments.
	DamagedFiles []string `json:"damaged_files,omitempty"`
	// StateError says why a state file is unusable, in which case nothing else was checked.
	StateError string `json:"state_error,omitempty"`
	// HeadError says why the records of a backup do not reach their signed head.
	HeadError string `json:"head_error,omitempty"`
	// HasJournal means that a compaction was interrupted. Opening the shard finishes
	// it, and until then one segment may appear damaged.
	HasJournal bool `json:"has_journal,omitempty"`

	ShardID    entry.Hash `json:"-"`
	ApplyPoint []byte     `json:"-"`
	// UnsyncedStubs cite positions above Position. See CheckUnsyncedStubs.
	UnsyncedStubs []Stub `json:"-"`
}

// Stub is an erased event, and the position of the tombstone that it cites.
type Stub struct {
	entry.Target
	ErasedBy uint64
}

// FindCitedPosition returns the last tombstone that a stub in the encoded entry cites, or 0.
func FindCitedPosition(data []byte) (position uint64) {
	// An entry that does not decode has no stubs.
	if entry.ScanEvents(data, func(_ int, event entry.Event, _, _ int) { position = max(position, event.ErasedBy) }) != nil {
		return 0
	}
	return position
}

// CheckUnsyncedStubs adds the records of those UnsyncedStubs to Damage for which isJustified is false.
func (r *Report) CheckUnsyncedStubs(isJustified func(Stub) bool) {
	var found Damage
	for _, stub := range r.UnsyncedStubs {
		if !isJustified(stub) {
			found.addPosition(stub.Position)
		}
	}
	r.Damage.Ranges = append(r.Damage.Ranges, found.Ranges...)
	slices.SortFunc(r.Damage.Ranges, func(a, b Range) int { return cmp.Compare(a.From, b.From) })
}

// IsIntact reports whether the check found nothing wrong.
func (r *Report) IsIntact() bool {
	return r.StateError == "" && r.HeadError == "" && r.Damage.IsEmpty() && len(r.DamagedFiles) == 0
}

// Check scrubs every shard in the directory of a Store that is not open, at full
// speed and without changing it. It skips the indexes, which rebuild themselves.
// It calls onProgress with the number of records checked since the last call.
func Check(ctx context.Context, directory string, options Options, onProgress func(recordCount int)) ([]Report, error) {
	return CheckRecords(ctx, directory, options, onProgress, func(entry.ShardName, entry.Record, entry.Hash) {})
}

// CheckRecords is Check that also passes each record, in order, to visit, with its stored chain hash.
// The record's Data is valid only during the call.
func CheckRecords(ctx context.Context, directory string, options Options, onProgress func(recordCount int), visit func(entry.ShardName, entry.Record, entry.Hash)) ([]Report, error) {
	options = options.addDefaults(directory)
	names, err := listShards(options.Files)
	if err != nil {
		return nil, err
	}
	lock, err := options.FileSystem.Lock(filepath.Join(directory, lockName))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which a running process may be using: %w", directory, err)
	}
	defer lock.Close()
	reports := make([]Report, 0, len(names))
	for _, name := range names {
		if isInterrupted, err := isCreationOrRemovalInterrupted(options.Files, getShardDirectory(name)); err != nil {
			return nil, fmt.Errorf("shard %s: %w", name, err)
		} else if isInterrupted {
			continue
		}
		report, err := checkShard(options.Files, name, func(read *readBatch) error {
			for j := range read.records {
				visit(name, read.records[j].Record, read.records[j].chainHash)
			}
			onProgress(len(read.records))
			return ctx.Err()
		})
		if err != nil {
			return nil, fmt.Errorf("shard %s: %w", name, err)
		}
		reports = append(reports, report)
	}
	return reports, nil
}

// VisitRecords passes the intact synced records of the shard called name to visit, in order. It changes no file and
// takes no lock. A record's Data is valid only during the call.
func VisitRecords(ctx context.Context, directory string, name entry.ShardName, visit func(entry.Record)) error {
	_, err := checkShard(Options{}.addDefaults(directory).Files, name, func(read *readBatch) error {
		for index := range read.records {
			visit(read.records[index].Record)
		}
		return ctx.Err()
	})
	return err
}

func checkShard(files FileStore, name entry.ShardName, onBatch func(*readBatch) error) (Report, error) {
	report, directory := Report{Shard: name}, getShardDirectory(name)
	state, err := readShardState(files, directory)
	if err == nil {
		_, err = checkStateFiles(files, directory)
	}
	if isStateLost(err) {
		report.StateError = err.Error()
		return report, nil
	}
	if err != nil {
		return report, err
	}
	report.ApplyPoint = state.ApplyPoint
	report.ShardID, report.FirstPosition, report.Position, report.ChainHash = state.ShardID, state.Log.Base+1, state.Log.Position, state.Log.ChainHash
	report.FirstPosition, report.EvictedPosition = max(report.FirstPosition, state.Log.EvictedPosition+1), state.Log.EvictedPosition
	for _, checked := range []*logState{state.Prefix, &state.Log} {
		if checked != nil && err == nil {
			err = report.checkLog(newLogFiles(files, directory, state.ShardID, checked), checked, state.HasForeignStubs, onBatch)
		}
	}
	return report, err
}

// checkLog adds what is wrong with the files of one of the shard's logs.
func (r *Report) checkLog(log logFiles, state *logState, hasForeignStubs bool, onBatch func(*readBatch) error) error {
	hasJournal, err := hasFile(log.files, log.directory+"/"+journalName)
	r.HasJournal = r.HasJournal || hasJournal
	for first := state.Base + 1; log.isEvicted(first) && err == nil; first = log.getSegment(first).last + 1 {
		err = r.checkEvictedSegment(log, log.getSegment(first))
	}
	if err != nil {
		return err
	}
	checker := scrubber{
		logFiles: &log, readLock: new(sync.Mutex), onBatch: onBatch, damage: r.Damage,
		checkpoints:     newCheckpointStore(log.files, getShardDirectory(r.Shard), derived.Store{}),
		hasForeignStubs: func() bool { return hasForeignStubs },
		onUncheckedStub: func(stub Stub) {
			if stub.ErasedBy > r.Position {
				r.UnsyncedStubs = append(r.UnsyncedStubs, stub)
			}
		},
		readTombstone: func(position uint64) (*entry.Tombstone, error) {
			if position > state.Position {
				return nil, nil
			}
			var batch readBatch
			if err := log.readFiles(&batch, position, position, 1); err != nil {
				return nil, err
			}
			return log.decodeTombstone(&batch.records[0])
		},
	}
	r.Damage, err = checker.scrubRange(state.Base+1, state.Position, state.BaseChainHash)
	return err
}

func (r *Report) checkEvictedSegment(log logFiles, source segment) error {
	if stored, err := log.readReference(source); err != nil && !isDamage(err) {
		return err
	} else if stored == nil {
		r.DamagedFiles = append(r.DamagedFiles, source.name+referenceSuffix)
	}
	names, err := log.files.List(source.name + pinnedSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		name = source.name + pinnedSuffix + "/" + name
		if _, err := readEnvelope(log.files, name, magicPinned); err != nil && !strings.HasSuffix(name, temporarySuffix) {
			r.DamagedFiles = append(r.DamagedFiles, name)
		}
	}
	return err
}

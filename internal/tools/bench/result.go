package bench

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// A worker's file has resultExtension, and a host's machineUsage has usageExtension.
const resultExtension, usageExtension = ".result", ".usage"

// workerResult is what one worker measured. All times are readings of its runClock.
type workerResult struct {
	// Secret tells the results of one plan from those of another.
	Secret      string
	WorkerIndex int
	StartTime   time.Time
	// CPUTime is the process's use during the measured duration.
	CPUTime time.Duration
	// ClockError bounds the difference between the worker's clock and the reference.
	ClockError time.Duration
	// RelayBytes is what the worker's views sent to others, from the event time to the end of
	// the measured duration. ReplicaBytes, set by the first worker, is what all nodes sent to views.
	RelayBytes, ReplicaBytes uint64
	Writers                  []*writerResult
	Views                    []*viewResult
}

// writerResult covers a writer task. Its counts are in events.
type writerResult struct {
	ShardIndex int
	IsUpload   bool
	// machine is not in the file. The report takes it from the plan.
	machine string
	// AcknowledgedCount counts the receipts, and failed conditions, that arrived during the measured duration.
	AcknowledgedCount uint64
	// AckLatency covers the events that were scheduled during the measured duration.
	AckLatency histogram
	// SavedCount and LastReceiptAt cover those of them that were saved, and Stages those of tracing connections.
	SavedCount    uint64
	LastReceiptAt time.Duration
	Stages        stageSet
	// ErrorCounts counts those that were refused or whose outcome is unknown.
	ErrorCounts map[entry.Code]uint64
	// FailuresByStep counts the same events by their scheduled time, truncated to recoveryStep.
	FailuresByStep map[time.Duration]uint64
	Reads          readResult
	Conditions     conditionResult
	// MaxReceiptGap is the longest time with an append outstanding and no receipt.
	MaxReceiptGap time.Duration
	Samples       []sample
	// CheckedCount is the number of receipts that were compared with the log.
	CheckedCount uint64
	Violations   violations
	// ErasureTime and CompactionTime are the durations of the erasure, if this task ran it.
	ErasureTime, CompactionTime time.Duration
}

// readResult covers the reads of a writer task's own measured events.
type readResult struct {
	Latency                  histogram
	CheckedCount, ErrorCount uint64
	Violations               violations
}

// sample is a measured entry whose position is a multiple of the shard's sample interval.
type sample struct {
	// Index is the position divided by the interval.
	Index                                  uint64
	ScheduledMicroseconds, AckMicroseconds int64
}

// viewResult covers a view task.
type viewResult struct {
	ShardIndex int
	// machine is not in the file. The report takes it from the plan.
	machine string
	// Series has an element for each view.
	Series  []visibilitySeries
	Digests []viewDigest
	// These are how long each restarted view took to stop, to have loaded its rows, and to serve.
	StopTimes, LoadTimes, StartTimes []time.Duration
	RestoredCount                    int
	ColdReadLatency                  histogram
	// FailedCount views have no result.
	FailedCount int
	Violations  violations
}

type viewDigest struct {
	Position    uint64
	StateDigest entry.Hash
	RowCount    int
}

// violations counts wrong answers, and describes the first few.
type violations struct {
	Count    int
	Examples []string
}

const maxViolationExamples = 10

func (v *violations) add(format string, arguments ...any) {
	v.merge(violations{Count: 1, Examples: []string{fmt.Sprintf(format, arguments...)}})
}

func (v *violations) merge(other violations) {
	v.Count += other.Count
	v.Examples = append(v.Examples, other.Examples[:min(len(other.Examples), maxViolationExamples-len(v.Examples))]...)
}

func (r *workerResult) save(directory string) error {
	return saveResultFile(filepath.Join(directory, fmt.Sprintf("worker-%d%s", r.WorkerIndex, resultExtension)), r)
}

func (u *machineUsage) save(directory string) error {
	return saveResultFile(filepath.Join(directory, "host-"+url.PathEscape(u.Name)+usageExtension), u)
}

func saveResultFile(path string, value any) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(file)
	if err == nil {
		err = errors.Join(gob.NewEncoder(compressor).Encode(value), compressor.Close())
	}
	return errors.Join(err, file.Close())
}

func loadResultFile(path string, value any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	if err := gob.NewDecoder(decompressor).Decode(value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

// visitResultFiles decodes each file with extension under directories.
func visitResultFiles[T any](directories []string, extension string, visit func(*T)) error {
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != extension {
				return err
			}
			value := new(T)
			if err = loadResultFile(path, value); err == nil {
				visit(value)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// loadUsages returns the usage of each host of plan that has a file under directories.
func loadUsages(plan *Plan, directories []string) (map[string]*Usage, error) {
	usages := map[string]*Usage{}
	return usages, visitResultFiles(directories, usageExtension, func(usage *machineUsage) {
		if usage.Secret == plan.Secret {
			usages[usage.Name] = usage.computeUsage(plan.Duration)
		}
	})
}

// loadResults returns the result of each worker of plan, or nil where no file under directories has it.
func loadResults(plan *Plan, directories []string) ([]*workerResult, error) {
	results := make([]*workerResult, len(plan.Workers))
	err := visitResultFiles(directories, resultExtension, func(result *workerResult) {
		if result.Secret == plan.Secret {
			results[result.WorkerIndex] = result
		}
	})
	if err != nil {
		return nil, err
	}
	first := slices.IndexFunc(results, func(result *workerResult) bool { return result != nil })
	for index, result := range results {
		if result != nil && !result.StartTime.Equal(results[first].StartTime) {
			return nil, entry.Errorf(entry.CodeInvalidArgument, "host %q had the start time %s and host %q had %s; run again with the same one on all hosts",
				plan.Workers[index].Host, result.StartTime, plan.Workers[first].Host, results[first].StartTime)
		}
	}
	return results, nil
}

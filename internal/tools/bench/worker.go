package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/pprof"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/crypto/signature"
	"github.com/ridgeway-exchange/chainlog/internal/heap"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// setupTimeout bounds each step before and after the load that waits for the cluster.
	setupTimeout = 10 * time.Minute
	// clockTimeout bounds a measurement of the clock offset.
	clockTimeout = time.Minute
	// grantLifetime ends the grants of a run's keys on a cluster that outlives it.
	grantLifetime = 48 * time.Hour
	pollInterval  = 100 * time.Millisecond
)

// WorkerOptions tells a worker its part of a plan and its environment.
type WorkerOptions struct {
	Index int
	// CacheDirectory receives the views' chunk caches, and OutputDirectory the result file.
	CacheDirectory, OutputDirectory string
	// GetStartTime is called once the worker is ready, and returns when the load starts.
	GetStartTime func() (time.Time, error)
	Logger       *slog.Logger
}

const minWriterHeadroomBytes, maxWriterHeadroomBytes = 1 << 30, 4 << 30

// worker is the state that a process's tasks share.
type worker struct {
	WorkerOptions
	plan          *Plan
	clientOptions client.Options
	// client has the key that issues the grants.
	client *client.Client
	// clock is set before run is called.
	clock       runClock
	viewRunners []*viewRunner
	// schedulerCount is the number of goroutines that generate an open-loop load.
	schedulerCount atomic.Int64
}

// runner executes one Task.
type runner interface {
	// prepare does everything that precedes the load.
	prepare(ctx context.Context) error
	// run lasts until the load has ended, checks the answers and adds to result.
	run(ctx context.Context) error
	close()
}

// RunWorker runs one worker of plan and writes its result file.
func RunWorker(ctx context.Context, plan *Plan, options WorkerOptions) error {
	if options.Index < 0 || options.Index >= len(plan.Workers) {
		return entry.Errorf(entry.CodeInvalidArgument, "worker index is %d; the plan has %d workers", options.Index, len(plan.Workers))
	}
	w := &worker{WorkerOptions: options, plan: plan}
	var err error
	if w.clientOptions, err = loadClientOptions(plan.ConfigPath, plan.KeyFile); err != nil {
		return err
	}
	w.clientOptions.Logger, w.clientOptions.Timeout = w.Logger, plan.Timeout
	if w.client, err = client.New(w.clientOptions); err != nil {
		return err
	}
	defer w.client.Close()
	if plan.IsTemporary && plan.SharedClient {
		// Signing then takes less from the cores that the cluster shares with the load.
		signature.EnableLoadGeneratorSigning()
	}

	if count := plan.Workers[options.Index].ProcessorCount; count > 0 {
		runtime.GOMAXPROCS(count)
	}
	if plan.Workers[options.Index].Role == RoleWriter {
		// One process stands for thousands of devices, which would share no garbage collector.
		heap.KeepHeadroom(minWriterHeadroomBytes, maxWriterHeadroomBytes)
	}

	result := &workerResult{Secret: plan.Secret, WorkerIndex: options.Index}
	var runners []runner
	for _, task := range plan.Workers[options.Index].Tasks {
		if plan.Workers[options.Index].Role == RoleWriter {
			runner := newWriterRunner(w, task)
			runners, result.Writers = append(runners, runner), append(result.Writers, runner.result)
		} else {
			runner := newViewRunner(w, task)
			w.viewRunners = append(w.viewRunners, runner)
			runners, result.Views = append(runners, runner), append(result.Views, runner.result)
		}
		defer runners[len(runners)-1].close()
	}
	if err := w.runTasks(ctx, runners, result); err != nil {
		return err
	}
	return result.save(options.OutputDirectory)
}

// loadClientOptions reads a configuration file, with keyFile, if set, in place of its key.
func loadClientOptions(configPath, keyFile string) (client.Options, error) {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return client.Options{}, err
	}
	config.KeyFile = cmp.Or(keyFile, config.KeyFile)
	return client.LoadOptions(config)
}

func (w *worker) runTasks(ctx context.Context, runners []runner, result *workerResult) error {
	prepareContext, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err := wait.VisitConcurrently(prepareContext, len(runners), len(runners), func(ctx context.Context, index int) error { return runners[index].prepare(ctx) }); err != nil {
		return fmt.Errorf("prepare the load: %w", err)
	}
	startTime, err := w.GetStartTime()
	if err != nil {
		return err
	}
	offset, errorBound, err := w.measureClock(ctx)
	if err != nil {
		return err
	}
	result.StartTime = startTime
	w.clock = newRunClock(startTime.Add(w.plan.Warmup - offset))
	if delay := w.clock.getElapsed(); delay > 0 {
		return entry.Errorf(entry.CodeTimeout, "worker %d was ready %s after the measurement began; choose a later start time", w.Index, delay)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, runner := range runners {
		group.Go(func() error { return runner.run(ctx) })
	}
	group.Go(func() error {
		if err := w.measureUsage(ctx, result); err != nil {
			return err
		}
		// The shorter bound of the two measurements holds at one end, and the drift separates the ends.
		laterOffset, laterErrorBound, err := w.measureClock(ctx)
		result.ClockError = min(errorBound, laterErrorBound) + (laterOffset - offset).Abs()
		return err
	})
	if w.plan.ProfileDirectory != "" {
		group.Go(func() error { return w.saveOwnProfile(ctx) })
	}
	return group.Wait()
}

func (w *worker) saveOwnProfile(ctx context.Context) error {
	var profile bytes.Buffer
	if err := cmp.Or(w.clock.waitUntil(ctx, 0), pprof.StartCPUProfile(&profile)); err != nil {
		return err
	}
	err := w.clock.waitUntil(ctx, w.plan.Duration)
	pprof.StopCPUProfile()
	return cmp.Or(err, writeProfile(w.plan.ProfileDirectory, fmt.Sprintf("%s-%d", w.plan.Workers[w.Index].Role, w.Index), profile.Bytes()))
}

func (w *worker) measureClock(ctx context.Context) (offset, errorBound time.Duration, err error) {
	if w.plan.ClockAddress == "" {
		return 0, 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	return measureClockOffset(ctx, w.plan.ClockAddress)
}

// measureUsage records the CPU time and the traffic within the measured duration.
func (w *worker) measureUsage(ctx context.Context, result *workerResult) error {
	if err := w.clock.waitUntil(ctx, 0); err != nil {
		return err
	}
	cpuTime := getOwnCPUTime()
	if err := w.clock.waitUntil(ctx, w.plan.getEventTime()); err != nil {
		return err
	}
	relayBytes := w.countRelayedBytes()
	replicaBytes, err := w.countReplicaBytes(ctx)
	if err = cmp.Or(err, w.clock.waitUntil(ctx, w.plan.Duration)); err != nil {
		return err
	}
	result.CPUTime, result.RelayBytes = getOwnCPUTime()-cpuTime, w.countRelayedBytes()-relayBytes
	result.ReplicaBytes, err = w.countReplicaBytes(ctx)
	result.ReplicaBytes -= replicaBytes
	return err
}

func (w *worker) countRelayedBytes() (sum uint64) {
	for _, runner := range w.viewRunners {
		sum += runner.countRelayedBytes()
	}
	return sum
}

func getOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	// Getrusage fails only for an invalid argument.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// grantKeys gives each of the task's keys a leaf grant, once the shard accepts appends. A key that may read gets
// one in the port's predecessor too. completeGrant receives the key's index within the task.
func (w *worker) grantKeys(ctx context.Context, role Role, task Task, completeGrant func(index int, grant *entry.Grant)) error {
	port := w.plan.Shards[task.ShardIndex].Name
	if err := w.waitForPorts(ctx, port); err != nil {
		return err
	}
	grants := make([]entry.Grant, task.Count)
	for offset := range grants {
		index := task.First + offset
		grants[offset] = entry.Grant{
			PublicKey: w.plan.deriveSigner(role, task.ShardIndex, index).GetPublicKey(), Subject: fmt.Sprintf("bench-%s-%d", role, index),
			ExpiresAt: time.Now().Add(grantLifetime).UnixMicro(),
		}
		completeGrant(offset, &grants[offset])
	}
	for _, shard := range w.plan.listCoveredShards(port) {
		if shard != port {
			grants = selectCountryGrants(grants, w.plan.listPorts(port)[0] == port)
		}
		err := w.appendSetupEntries(ctx, shard, len(grants), func(index int) entry.Entry { return entry.Entry{Kind: entry.KindGrant, NewGrant: &grants[index]} })
		if err != nil {
			return fmt.Errorf("grant the %s keys in %s: %w", role, shard, err)
		}
	}
	return nil
}

// appendSetupEntries saves entryCount entries under the administrator's key, or returns the first failure.
func (w *worker) appendSetupEntries(ctx context.Context, shard entry.ShardName, entryCount int, buildEntry func(index int) entry.Entry) error {
	writer := w.client.NewWriter(shard, client.WriterOptions{Timeout: setupTimeout})
	defer writer.Close()
	var failure error
	for index := range entryCount {
		if err := writer.AppendEntryAsync(ctx, buildEntry(index), func(result client.Result) { failure = cmp.Or(failure, result.Err) }); err != nil {
			return err
		}
	}
	if err := writer.Flush(ctx); err != nil {
		return err
	}
	return failure
}

// getConfirmedPosition waits until a majority confirms the shard's head, and returns its size.
func (w *worker) getConfirmedPosition(ctx context.Context, shard entry.ShardName) (uint64, error) {
	var position uint64
	err := wait.RetryUntilSuccess(ctx, pollInterval, func() error {
		head, isConfirmed, err := w.client.GetHead(ctx, shard, 0)
		if position = head.Size; err == nil && !isConfirmed {
			return fmt.Errorf("no majority of shard %s confirms its head", shard)
		}
		return err
	})
	return position, err
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/view"
)

// settleTime is how long a shard must stay unchanged after the load to count as finished. After a backlog it is backlogSettleTime.
const settleTime, backlogSettleTime = time.Second, 5 * time.Second

const loopbackHost = "127.0.0.1"

// viewInstance is a custody view with its own key, connections, verification and relay.
type viewInstance struct {
	client   *client.Client
	listener net.Listener
	view     *view.View
	log      visibilityLog
	// earlierRelayedBytes is what the view sent before its restart.
	earlierRelayedBytes uint64
	// loadedAt is when the latest start began to replay the log.
	loadedAt time.Time
}

// viewRunner runs some of one shard's views.
type viewRunner struct {
	*worker
	task            Task
	shard           ShardPlan
	instances       []viewInstance
	activeReadCount atomic.Int64

	resultMutex sync.Mutex
	result      *viewResult
}

func newViewRunner(w *worker, task Task) *viewRunner {
	return &viewRunner{
		worker: w, task: task, shard: w.plan.Shards[task.ShardIndex],
		instances: make([]viewInstance, task.Count), result: &viewResult{ShardIndex: task.ShardIndex, ColdReadLatency: histogram{}},
	}
}

// isAttester selects the first and the last view of the shard, which are on separate machines if it has several.
func (r *viewRunner) isAttester(index int) bool {
	return r.task.First+index == 0 || r.task.First+index == r.shard.Views-1
}

func (r *viewRunner) isRestarted(index int) bool { return r.plan.RestartViews && !r.isAttester(index) }

func (r *viewRunner) getCacheDirectory(index int) string {
	return filepath.Join(r.CacheDirectory, fmt.Sprintf("view-%d-%d", r.task.ShardIndex, r.task.First+index))
}

func (r *viewRunner) forEachInstance(ctx context.Context, visit func(ctx context.Context, index int) error) error {
	return wait.VisitConcurrently(ctx, len(r.instances), len(r.instances), visit)
}

func (r *viewRunner) prepare(ctx context.Context) (err error) {
	host := loopbackHost
	if r.plan.Workers[r.Index].Host != "" {
		host = ""
	}
	for index := range r.instances {
		if r.instances[index].listener, err = net.Listen("tcp", joinPort(host, 0)); err != nil {
			return err
		}
	}
	err = r.grantKeys(ctx, RoleView, r.task, func(index int, grant *entry.Grant) {
		grant.Subject += subjectPortSeparator + strconv.Itoa(r.instances[index].listener.Addr().(*net.TCPAddr).Port)
		if grant.Permissions = entry.PermissionRead; r.isAttester(index) {
			grant.Permissions |= entry.PermissionAttest
		}
	})
	if err != nil {
		return err
	}
	return r.forEachInstance(ctx, func(ctx context.Context, index int) error {
		if r.isRestarted(index) && r.plan.KeepCaches {
			return r.openInstance(ctx, index)
		} else if r.isRestarted(index) {
			return nil
		}
		return r.startInstance(ctx, index)
	})
}

// startInstance returns once the view serves.
func (r *viewRunner) startInstance(ctx context.Context, index int) error {
	defer r.instances[index].log.startRecording(r.shard.SampleInterval)
	return r.openInstance(ctx, index)
}

// openInstance is startInstance that records no latency.
func (r *viewRunner) openInstance(ctx context.Context, index int) (err error) {
	instance := &r.instances[index]
	options := r.clientOptions
	options.Signer = r.plan.deriveSigner(RoleView, r.task.ShardIndex, r.task.First+index)
	if instance.client, err = client.New(options); err != nil {
		return err
	}
	definition := custody.NewDefinition()
	if r.plan.Retention != 0 {
		definition.GetRetention = func([]byte, string) time.Duration { return r.plan.Retention }
	}
	opened, err := view.Open(ctx, instance.client, definition, r.plan.listCoveredShards(r.shard.Name), view.Options{
		Attest: r.isAttester(index), IgnoreSnapshots: r.plan.FullReplay, CacheDirectory: r.getCacheDirectory(index),
		SaveBytesPerSecond: r.plan.SaveBytesPerSecond,
		NewHandler:         func(served *view.View) http.Handler { return r.newHandler(instance.client, served) },
		Listener:           instance.listener, EgressBytesPerSecond: r.plan.EgressBytesPerSecond, Logger: r.Logger,
		OnReadable: func(shard entry.ShardName, position uint64) {
			if shard == r.shard.Name {
				instance.log.recordPosition(position, r.shard.SampleInterval)
			}
		},
		OnAlarm: func(shard entry.ShardName, alarm *entry.Error) {
			r.updateResult(func() { r.result.Violations.add("a view of %s raised an alarm: %v", shard, alarm) })
		},
	})
	if err == nil {
		r.updateResult(func() {
			if instance.view != nil {
				instance.earlierRelayedBytes += instance.view.GetRelayedBytes()
			}
			instance.view = opened
		})
		instance.loadedAt = r.waitForLoad(ctx, opened)
		err = opened.WaitUntilReady(ctx)
	}
	return err
}

func (r *viewRunner) getStatus(opened *view.View) view.ShardStatus {
	statuses := opened.GetStatus()
	return statuses[slices.IndexFunc(statuses, func(status view.ShardStatus) bool { return status.Shard == r.shard.Name })]
}

// waitForLoad returns the time at which a starting view has its first rows, or has failed.
func (r *viewRunner) waitForLoad(ctx context.Context, started *view.View) time.Time {
	const interval = 10 * time.Millisecond
	for ctx.Err() == nil && slices.Contains([]view.Phase{view.PhaseStarting, view.PhaseWaiting, view.PhaseRestoring}, r.getStatus(started).Phase) {
		wait.Sleep(ctx, interval)
	}
	return time.Now()
}

// stopInstance closes a view, which closes its listener, and listens on the same address again.
func (r *viewRunner) stopInstance(index int) error {
	instance := &r.instances[index]
	err := instance.view.Close()
	if instance.client.Close(); err == nil {
		instance.listener, err = net.Listen("tcp", instance.listener.Addr().String())
	}
	return err
}

func (r *viewRunner) updateResult(update func()) {
	r.resultMutex.Lock()
	defer r.resultMutex.Unlock()
	update()
}

func (r *viewRunner) close() {
	for index := range r.instances {
		instance := &r.instances[index]
		var err error
		if instance.view != nil {
			err = instance.view.Close()
		} else if instance.listener != nil {
			err = instance.listener.Close()
		}
		if instance.client != nil {
			instance.client.Close()
		}
		if err = errors.Join(err, os.RemoveAll(r.getCacheDirectory(index))); err != nil {
			r.Logger.Warn("a view did not close cleanly", "error", err)
		}
	}
	if err := rowfile.RemoveOrphans(rowfile.DefaultRoot); err != nil {
		r.Logger.Warn("the views' rows remain in shared memory", "error", err)
	}
}

func (r *viewRunner) run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.plan.Duration-r.clock.getElapsed()+setupTimeout)
	defer cancel()
	if err := r.forEachInstance(ctx, r.restartInstance); err != nil {
		return err
	}
	position, err := r.waitForLastPosition(ctx)
	if err != nil {
		return err
	}
	err = r.forEachInstance(ctx, func(ctx context.Context, index int) error {
		digest, err := r.instances[index].view.ComputeDigest(ctx, r.shard.Name, position)
		r.updateResult(func() { r.result.Digests = append(r.result.Digests, viewDigest(digest)) })
		return err
	})
	if err != nil {
		return fmt.Errorf("compute the digests of %s at position %d: %w", r.shard.Name, position, err)
	}
	for index := range r.instances {
		r.result.Series = append(r.result.Series, r.instances[index].log.encodeSeries(r.clock.origin))
	}
	return r.waitForReads(ctx)
}

func (r *viewRunner) restartInstance(ctx context.Context, index int) error {
	if !r.isRestarted(index) {
		return nil
	}
	if err := r.clock.waitUntil(ctx, r.plan.getEventTime()); err != nil {
		return err
	}
	if r.plan.KeepCaches {
		if err := r.stopInstance(index); err != nil {
			return err
		}
	}
	stopTime := r.clock.getElapsed() - r.plan.getEventTime()
	if err := r.startInstance(ctx, index); err != nil {
		return err
	}
	r.updateResult(func() {
		startTime := r.clock.getElapsed() - r.plan.getEventTime()
		r.result.StopTimes, r.result.StartTimes = append(r.result.StopTimes, stopTime), append(r.result.StartTimes, startTime)
		r.result.LoadTimes = append(r.result.LoadTimes, startTime-time.Since(r.instances[index].loadedAt))
		if status := r.getStatus(r.instances[index].view); status.RestoredFrom != 0 || status.ResumedFrom != 0 {
			r.result.RestoredCount++
		}
	})
	r.readColdKeys(ctx, index)
	return nil
}

// waitForLastPosition waits until the writers' pending appends have ended, which shows as a head that no longer moves.
// A Writer's timeout restarts with each receipt, so it bounds that wait only on a cluster that may have other writers.
func (r *viewRunner) waitForLastPosition(ctx context.Context) (position uint64, err error) {
	for at, readingCount := r.plan.Duration, 1; ; readingCount++ {
		if err := r.clock.waitUntil(ctx, at); err != nil {
			return 0, err
		}
		previous := position
		position, err = r.getConfirmedPosition(ctx, r.shard.Name)
		if err != nil || position == previous || (!r.plan.IsTemporary && at > r.plan.Duration+r.plan.Timeout) {
			return position, err
		}
		// The second reading differs because of the entries in flight. A later one shows a backlog.
		if at = r.clock.getElapsed() + settleTime; readingCount > 2 {
			at += backlogSettleTime - settleTime
		}
	}
}

// newHandler counts the reads that the view is answering.
func (r *viewRunner) newHandler(viewClient *client.Client, served *view.View) http.Handler {
	handler := viewservice.NewHandler(viewClient, served)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		r.activeReadCount.Add(1)
		defer r.activeReadCount.Add(-1)
		handler.ServeHTTP(response, request)
	})
}

// waitForReads keeps the views open for the writers' last reads, which the plan's timeout bounds.
func (r *viewRunner) waitForReads(ctx context.Context) error {
	for deadline := time.Now().Add(r.plan.Timeout); r.activeReadCount.Load() > 0 && time.Now().Before(deadline) && ctx.Err() == nil; {
		wait.Sleep(ctx, pollInterval)
	}
	return ctx.Err()
}

// countRelayedBytes returns what the runner's views have sent to others.
func (r *viewRunner) countRelayedBytes() (sum uint64) {
	r.resultMutex.Lock()
	defer r.resultMutex.Unlock()
	for index := range r.instances {
		if started := r.instances[index].view; started != nil {
			sum += r.instances[index].earlierRelayedBytes + started.GetRelayedBytes()
		}
	}
	return sum
}

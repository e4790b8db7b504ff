package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// settleTime is how long a shard must stay unchanged after the load to count as finished.
const settleTime = time.Second

// visibilityLog records when one view served each sampled position.
type visibilityLog struct {
	mutex sync.Mutex
	// firstIndex is 0 until recording starts.
	firstIndex uint64
	position   uint64
	times      []time.Time
}

func (l *visibilityLog) startRecording(interval uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.firstIndex = l.position/interval + 1
}

func (l *visibilityLog) recordPosition(position, interval uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.position = position
	for now := time.Now(); l.firstIndex > 0 && l.firstIndex+uint64(len(l.times)) <= position/interval; {
		l.times = append(l.times, now)
	}
}

// viewInstance is a custody view with its own key, connections, verification and relay.
type viewInstance struct {
	client *client.Client
	view   *view.View
	log    visibilityLog
}

// viewRunner runs some of one shard's views.
type viewRunner struct {
	*worker
	task      Task
	shard     ShardPlan
	instances []viewInstance

	resultMutex sync.Mutex
	result      *viewResult
}

func newViewRunner(w *worker, task Task) *viewRunner {
	return &viewRunner{
		worker: w, task: task, shard: w.plan.Shards[task.ShardIndex],
		instances: make([]viewInstance, task.Count), result: &viewResult{ShardIndex: task.ShardIndex, Host: w.plan.Workers[w.Index].Host},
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
	return visitConcurrently(ctx, len(r.instances), len(r.instances), visit)
}

func (r *viewRunner) prepare(ctx context.Context) error {
	err := r.grantKeys(ctx, RoleView, r.task, func(index int) entry.Permissions {
		if r.isAttester(index - r.task.First) {
			return entry.PermissionRead | entry.PermissionAttest
		}
		return entry.PermissionRead
	})
	if err != nil {
		return err
	}
	return r.forEachInstance(ctx, func(ctx context.Context, index int) error {
		if r.isRestarted(index) {
			return nil
		}
		return r.startInstance(ctx, index)
	})
}

// startInstance returns once the view serves.
func (r *viewRunner) startInstance(ctx context.Context, index int) (err error) {
	instance := &r.instances[index]
	options := r.clientOptions
	options.Signer = r.plan.deriveSigner(RoleView, r.task.ShardIndex, r.task.First+index)
	if instance.client, err = client.New(options); err != nil {
		return err
	}
	host := "127.0.0.1"
	if r.plan.Workers[r.Index].Host != "" {
		host = ""
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		return err
	}
	instance.view, err = view.Open(ctx, instance.client, custody.NewDefinition(), []entry.ShardName{r.shard.Name}, view.Options{
		Attest: r.isAttester(index), IgnoreSnapshots: r.plan.FullReplay, CacheDirectory: r.getCacheDirectory(index),
		Listener: countingListener{listener, &r.relayBytes}, EgressBytesPerSecond: r.plan.EgressBytesPerSecond, Logger: r.Logger,
		OnReadable: func(_ entry.ShardName, position uint64) {
			instance.log.recordPosition(position, r.shard.SampleInterval)
		},
		OnAlarm: func(shard entry.ShardName, alarm *entry.Error) {
			r.updateResult(func() { r.result.Violations.add("a view of %s raised an alarm: %v", shard, alarm) })
		},
	})
	if err == nil {
		err = instance.view.WaitUntilReady(ctx)
	}
	instance.log.startRecording(r.shard.SampleInterval)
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
		}
		if instance.client != nil {
			instance.client.Close()
		}
		if err = errors.Join(err, os.RemoveAll(r.getCacheDirectory(index))); err != nil {
			r.Logger.Warn("a view did not close cleanly", "error", err)
		}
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
	r.mergeVisibility()
	return nil
}

func (r *viewRunner) restartInstance(ctx context.Context, index int) error {
	if !r.isRestarted(index) {
		return nil
	}
	if err := r.clock.waitUntil(ctx, r.plan.getEventTime()); err != nil {
		return err
	}
	if err := r.startInstance(ctx, index); err != nil {
		return err
	}
	r.updateResult(func() {
		r.result.StartTimes = append(r.result.StartTimes, r.clock.getElapsed()-r.plan.getEventTime())
		if r.instances[index].view.GetStatus()[0].RestoredFrom != 0 {
			r.result.RestoredCount++
		}
	})
	return nil
}

// waitForLastPosition waits until the writers' pending appends have ended, which
// shows as a head that no longer moves, or at the latest after their timeout.
func (r *viewRunner) waitForLastPosition(ctx context.Context) (position uint64, err error) {
	for at := r.plan.Duration; ; at = r.clock.getElapsed() + settleTime {
		if err := r.clock.waitUntil(ctx, at); err != nil {
			return 0, err
		}
		previous := position
		if position, err = r.getConfirmedPosition(ctx, r.shard.Name); err != nil || position == previous || at > r.plan.Duration+r.plan.Timeout {
			return position, err
		}
	}
}

// mergeVisibility keeps the slowest view's time for each sample that all of them have served.
func (r *viewRunner) mergeVisibility() {
	first, end := uint64(math.MaxUint64), uint64(math.MaxUint64)
	for index := range r.instances {
		log := &r.instances[index].log
		log.mutex.Lock()
		defer log.mutex.Unlock()
		first, end = min(first, log.firstIndex), min(end, log.firstIndex+uint64(len(log.times)))
	}
	r.result.FirstIndex = first
	var previous int64
	for sampleIndex := first; sampleIndex < end; sampleIndex++ {
		slowest := int64(math.MinInt64)
		for index := range r.instances {
			if log := &r.instances[index].log; sampleIndex >= log.firstIndex {
				slowest = max(slowest, log.times[sampleIndex-log.firstIndex].Sub(r.clock.origin).Microseconds())
			}
		}
		r.result.VisibleDeltas, previous = append(r.result.VisibleDeltas, slowest-previous), slowest
	}
}

// countingListener adds the bytes that its connections write to sentBytes.
type countingListener struct {
	net.Listener
	sentBytes *atomic.Uint64
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countingConn{conn, l.sentBytes}, err
}

type countingConn struct {
	net.Conn
	sentBytes *atomic.Uint64
}

func (c countingConn) Write(data []byte) (int, error) {
	c.sentBytes.Add(uint64(len(data)))
	return c.Conn.Write(data)
}

package bench

import (
	"cmp"
	"context"
	"hash/maphash"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// saturationDepth is the least number of entries in flight, over all connections, when finding the maximum.
	saturationDepth = 8192
	// maxSchedulerRate is the entries per second that one goroutine generates, signs and writes.
	maxSchedulerRate = 8000
	// minSchedulerSleep saves a thread's wakeup for each entry. The delay counts as latency.
	minSchedulerSleep = 300 * time.Microsecond
	// maxConcurrentDials bounds a task's TLS handshakes.
	maxConcurrentDials = 16
)

// attempt is one entry that the load appended.
type attempt struct {
	// submittedAt is when the load generator called the Writer.
	scheduledAt, submittedAt, finishedAt time.Duration
	// fingerprint identifies the entry's events.
	fingerprint uint64
	// position and chainHash are the receipt, unless failure is set.
	position  uint64
	chainHash entry.Hash
	failure   entry.Code
	condition *condition
}

// isAnswered reports whether the attempt has a receipt, or a failed condition, which counts as one.
func (a *attempt) isAnswered() bool {
	return a.failure == "" || (a.condition != nil && a.failure == entry.CodeConditionFailed)
}

// connection is a Writer and its finished attempts, to which only its callbacks append.
type connection struct {
	*client.Writer
	client *client.Client
	// reader is nil unless the writer reads its own events.
	reader *reader
	// attemptChunks avoids copying a long history while the load runs.
	attemptChunks [][]attempt
	stages        stageSet
}

func (c *connection) recordAttempt(finished attempt) {
	const maxChunkShift = 12
	last := len(c.attemptChunks) - 1
	if last < 0 || len(c.attemptChunks[last]) == cap(c.attemptChunks[last]) {
		last++
		c.attemptChunks = append(c.attemptChunks, make([]attempt, 0, 1<<min(4+last/2, maxChunkShift)))
	}
	c.attemptChunks[last] = append(c.attemptChunks[last], finished)
}

// writerRunner runs some of one shard's connections.
type writerRunner struct {
	*worker
	task        Task
	shard       ShardPlan
	connections []*connection
	readers     readerGroup
	// startPosition precedes every attempt.
	startPosition uint64
	// keyPositions is nil unless the task appends with conditions.
	keyPositions       *keyPositions
	conditionalAppends errgroup.Group
	seed               maphash.Seed
	result             *writerResult
}

func newWriterRunner(w *worker, task Task) *writerRunner {
	result := &writerResult{
		ShardIndex: task.ShardIndex, IsUpload: task.IsUpload, AckLatency: histogram{}, ErrorCounts: map[entry.Code]uint64{},
		FailuresByStep: map[time.Duration]uint64{}, Reads: readResult{Latency: histogram{}}, Conditions: conditionResult{AckLatency: histogram{}},
	}
	return &writerRunner{
		worker: w, task: task, shard: w.plan.Shards[task.ShardIndex], seed: maphash.MakeSeed(),
		result: result, readers: readerGroup{worker: w, shardIndex: task.ShardIndex, result: &result.Reads},
	}
}

// isFirst selects the one task of each shard that does the shard's other work.
func (r *writerRunner) isFirst() bool { return r.task.First == 0 }

func (r *writerRunner) readsOwnEvents(index int) bool {
	return !r.task.IsUpload && r.plan.isReader(r.task.ShardIndex, r.task.First+index)
}

func (r *writerRunner) prepare(ctx context.Context) error {
	if r.plan.IsProduction && r.isFirst() && r.plan.listPorts(r.shard.Name)[0] == r.shard.Name {
		if err := r.splitPorts(ctx); err != nil {
			return err
		}
	}
	err := r.grantKeys(ctx, RoleWriter, r.task, func(index int, grant *entry.Grant) {
		if grant.Permissions = entry.PermissionAppend; r.readsOwnEvents(index) {
			grant.Permissions |= entry.PermissionRead
		}
	})
	if err == nil && r.isFirst() && (r.plan.HistoryFactor > 0 || r.plan.LogAge != 0) {
		err = r.writeHistory(ctx)
	}
	if err == nil && r.plan.IsProduction && !r.task.IsUpload {
		err = r.readKeyPositions(ctx)
	}
	if err != nil {
		return err
	}
	// An open loop never waits for buffer space; the timeout bounds what is pending.
	options := client.WriterOptions{Timeout: r.plan.Timeout, MaxPendingEntries: 1 << 30, MaxPendingBytes: 1 << 30}
	if r.task.IsUpload {
		options = client.WriterOptions{Timeout: r.plan.Timeout}
	} else if r.plan.Rate == 0 {
		options.MaxPendingEntries = max(1, max(r.plan.Writers, saturationDepth/r.plan.EventsPerEntry)/max(r.plan.Connections, len(r.plan.Shards)))
	}
	for index := range r.task.Count {
		keyClient, err := r.openClient(r.plan.deriveSigner(RoleWriter, r.task.ShardIndex, r.task.First+index))
		if err != nil {
			return err
		}
		options.Trace = r.plan.Trace && !r.task.IsUpload && (r.task.First+index)%r.shard.getTraceInterval() == 0
		r.connections = append(r.connections, &connection{Writer: keyClient.NewWriter(r.shard.Name, options), client: keyClient})
		if r.readsOwnEvents(index) {
			r.connections[index].reader = r.readers.addReader(r.task.First+index, keyClient)
		}
	}
	err = wait.VisitConcurrently(ctx, len(r.connections), maxConcurrentDials, func(ctx context.Context, index int) error {
		return wait.RetryUntilSuccess(ctx, pollInterval, func() error { return r.connections[index].Connect(ctx) })
	})
	if err == nil && r.keyPositions == nil {
		r.startPosition, err = r.getConfirmedPosition(ctx, r.shard.Name)
	}
	return err
}

func (r *writerRunner) openClient(signer *entry.Signer) (*client.Client, error) {
	if r.plan.SharedClient {
		return r.client.WithKey(signer)
	}
	options := r.clientOptions
	options.Signer = signer
	return client.New(options)
}

func (r *writerRunner) close() {
	for _, connection := range r.connections {
		connection.Close()
		connection.client.Close()
	}
}

func (r *writerRunner) run(ctx context.Context) error {
	startTime, endTime := -r.plan.Warmup, r.plan.Duration
	if r.task.IsUpload {
		startTime, endTime = r.plan.getUploadPeriod()
	}
	if err := r.clock.waitUntil(ctx, startTime); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	// A view on another machine may start later, which must not delay the load.
	group.Go(func() error { return r.readers.connectReaders(groupContext) })
	if r.plan.Rate == 0 || r.task.IsUpload {
		for _, connection := range r.connections {
			group.Go(func() error { return r.runClosedLoop(groupContext, connection, endTime) })
		}
	} else {
		rate := float64(r.shard.Rate*r.task.Count) / float64(r.shard.Connections*r.plan.EventsPerEntry)
		schedulerCount := int(rate/maxSchedulerRate) + 1
		for range schedulerCount {
			group.Go(func() error { return r.runOpenLoop(groupContext, rate/float64(schedulerCount)) })
		}
	}
	if r.isFirst() && r.plan.EraseFraction > 0 {
		group.Go(func() error { return r.eraseKeys(groupContext) })
	}
	if r.isFirst() && r.plan.Retention != 0 {
		group.Go(func() error { return r.appendCheckpoints(groupContext) })
	}
	err := cmp.Or(group.Wait(), r.conditionalAppends.Wait())
	var attempts []attempt
	for _, connection := range r.connections {
		if err = cmp.Or(err, connection.Flush(ctx)); err != nil {
			return err
		}
		attempts, connection.attemptChunks = append(attempts, slices.Concat(connection.attemptChunks...)...), nil
		r.result.Stages.addSet(&connection.stages)
	}
	r.readers.pendingReads.Wait()
	// The check must not compete with the last measured events of other workers.
	if err := r.clock.waitUntil(ctx, r.plan.Duration+settleTime); err != nil {
		return err
	}
	r.summarizeAttempts(attempts)
	return r.checkAttempts(ctx, attempts)
}

// runOpenLoop appends at the times of a Poisson process, however the cluster responds.
func (r *writerRunner) runOpenLoop(ctx context.Context, rate float64) error {
	const maxSleep = 100 * time.Millisecond
	if rate == 0 {
		return nil
	}
	r.schedulerCount.Add(1)
	maxPreciseCount := int64(runtime.GOMAXPROCS(0) / 2)
	var minSleep time.Duration
	if rate*minSchedulerSleep.Seconds() > 0.5 {
		minSleep = minSchedulerSleep
	}
	source := newEventSource(&r.plan.Workload, r.shard.Keys)
	for seconds := source.drawInterval(rate) - r.plan.Warmup.Seconds(); seconds < r.plan.Duration.Seconds(); seconds += source.drawInterval(rate) {
		// The load rises evenly over the first half of the warmup.
		if source.random.Float64()*r.plan.Warmup.Seconds()/2 > seconds+r.plan.Warmup.Seconds() {
			continue
		}
		events, scheduledAt := source.generateEntry(), time.Duration(seconds*float64(time.Second))
		for remaining := scheduledAt - r.clock.getElapsed(); remaining > 0 && ctx.Err() == nil; remaining = scheduledAt - r.clock.getElapsed() {
			// A precise sleep keeps its processor until the runtime takes it away, which delays receipts
			// if there are many sleepers. A process that has many is busy, and its timers are then precise.
			if duration := min(max(remaining, minSleep), maxSleep); r.schedulerCount.Load() <= maxPreciseCount {
				wait.SleepPrecisely(duration)
			} else {
				time.Sleep(duration)
			}
		}
		if err := r.appendEntry(ctx, r.connections[source.random.IntN(len(r.connections))], events, scheduledAt); err != nil {
			return err
		}
	}
	return nil
}

// runClosedLoop keeps a connection's buffer full until endTime.
func (r *writerRunner) runClosedLoop(ctx context.Context, connection *connection, endTime time.Duration) error {
	source := newEventSource(&r.plan.Workload, r.shard.Keys)
	for now := r.clock.getElapsed(); now < endTime; now = r.clock.getElapsed() {
		if err := r.appendEntry(ctx, connection, source.generateEntry(), now); err != nil {
			return err
		}
	}
	return nil
}

func (r *writerRunner) appendEntry(ctx context.Context, connection *connection, events []entry.Event, scheduledAt time.Duration) error {
	fingerprint, readEvent := r.computeFingerprint(events), r.selectReadEvent(connection, events, scheduledAt)
	var keyIndex uint64
	var sentCondition *condition
	if r.keyPositions != nil {
		if keyIndex = parseSSCCKey(events[0].Key); rand.IntN(appendsPerCondition) == 0 {
			sentCondition = &condition{keyIndex: keyIndex, expectedSum: r.keyPositions.learnedSums[keyIndex].Load()}
		}
	}
	submittedAt := r.clock.getElapsed()
	callback := func(result client.Result) {
		finished := attempt{
			scheduledAt: scheduledAt, submittedAt: submittedAt, finishedAt: r.clock.getElapsed(), fingerprint: fingerprint,
			position: result.Receipt.Position, chainHash: result.Receipt.ChainHash, failure: entry.GetCode(result.Err), condition: sentCondition,
		}
		if r.keyPositions != nil {
			r.keyPositions.learnResult(keyIndex, result)
		}
		if result.Trace != nil && scheduledAt >= 0 {
			connection.stages.addAttempt(&finished, result.Trace, r.clock, r.shard.getTraceInterval())
		}
		isConditionFailed := finished.failure != "" && finished.isAnswered()
		if connection.recordAttempt(finished); isConditionFailed {
			sentCondition.actualSum = entry.AsError(result.Err).LastPosition
		} else if readEvent != nil {
			r.readers.startRead(ctx, connection.reader, readEvent, finished)
		}
	}
	if sentCondition != nil {
		return r.appendConditionally(ctx, connection, events, sentCondition.expectedSum, callback)
	}
	return connection.AppendAsync(ctx, events, callback)
}

// selectReadEvent returns a copy of the event to read after the receipt for events, or nil.
func (r *writerRunner) selectReadEvent(connection *connection, events []entry.Event, scheduledAt time.Duration) *entry.Event {
	if connection.reader == nil || scheduledAt < 0 || (connection.reader.entryCount.Add(1)-1)%r.plan.countEntriesPerRead() != 0 {
		return nil
	}
	// No later event of the entry can have replaced the last one in its row.
	last := &events[len(events)-1]
	return &entry.Event{Type: last.Type, Key: slices.Clone(last.Key), Payload: slices.Clone(last.Payload)}
}

func (r *writerRunner) computeFingerprint(events []entry.Event) (sum uint64) {
	for index := range events {
		sum = maphash.Comparable(r.seed, [...]uint64{
			sum, maphash.String(r.seed, events[index].Type), maphash.Bytes(r.seed, events[index].Key), maphash.Bytes(r.seed, events[index].Payload),
		})
	}
	return sum
}

// summarizeAttempts fills in the rate, the latencies and the receipt gap. It reorders attempts.
func (r *writerRunner) summarizeAttempts(attempts []attempt) {
	slices.SortFunc(attempts, func(a, b attempt) int { return cmp.Compare(a.finishedAt, b.finishedAt) })
	weight := uint64(r.plan.EventsPerEntry)
	for _, attempt := range attempts {
		if attempt.isAnswered() && attempt.finishedAt >= 0 && attempt.finishedAt < r.plan.Duration {
			r.result.AcknowledgedCount += weight
		}
		if attempt.condition != nil && attempt.scheduledAt >= 0 {
			r.result.Conditions.addAttempt(&attempt)
		}
		switch latency := attempt.finishedAt - attempt.scheduledAt; {
		case attempt.scheduledAt < 0:
		case attempt.failure != "" && attempt.isAnswered():
			r.result.AckLatency.addLatency(latency, weight)
		case attempt.failure != "":
			r.result.ErrorCounts[attempt.failure] += weight
			r.result.FailuresByStep[attempt.scheduledAt.Truncate(recoveryStep)] += weight
			r.result.AckLatency.addLatency(infinite, weight)
		default:
			r.result.AckLatency.addLatency(latency, weight)
			r.result.SavedCount += weight
			r.result.LastReceiptAt = attempt.finishedAt
			if interval := r.shard.SampleInterval; attempt.position%interval == 0 {
				r.result.Samples = append(r.result.Samples, sample{attempt.position / interval, attempt.scheduledAt.Microseconds(), latency.Microseconds()})
			}
		}
	}
	r.result.MaxReceiptGap = findMaxReceiptGap(attempts)
}

// findMaxReceiptGap returns the longest measured time in which an attempt was
// waiting and none got a receipt. attempts are in the order in which they finished.
func findMaxReceiptGap(attempts []attempt) (longest time.Duration) {
	if len(attempts) == 0 {
		return 0
	}
	// Going backward, waitingSince is the earliest schedule of an attempt that has not yet finished.
	waitingSince, gapEnd := infinite, attempts[len(attempts)-1].finishedAt
	for _, attempt := range slices.Backward(attempts) {
		if attempt.isAnswered() {
			longest = max(longest, gapEnd-min(gapEnd, max(attempt.finishedAt, waitingSince, 0)))
			gapEnd = attempt.finishedAt
		}
		waitingSince = min(waitingSince, attempt.scheduledAt)
	}
	return max(longest, gapEnd-min(gapEnd, max(waitingSince, 0)))
}

package admission

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const entryBytes = 1500

func (c *Charge) GetCharge() *Charge { return c }

func enqueueEntries(q *Queue[*Charge], source *Source[*Charge], template Charge, count int) {
	for range count {
		q.Enqueue(source, []*Charge{new(template)})
	}
}

func admitAll(q *Queue[*Charge], now time.Time) (batches []Batch[*Charge]) {
	for q.CanAdmit() {
		batch := Batch[*Charge]{MaxBytes: math.MaxInt64, MaxEvents: math.MaxInt}
		q.Admit(now, &batch)
		batches = append(batches, batch)
	}
	return batches
}

// upload keeps a backlog in queue.
type upload struct {
	Source[*Charge]
	queue    *Queue[*Charge]
	template Charge
}

// bottleneck is a FIFO server that the queues of uploads share.
type bottleneck struct {
	bytesPerSecond float64
	baseDelay      time.Duration
	// batchTime is the server's time for a batch, whatever its size.
	batchTime time.Duration
	// maxJitter bounds a random further delay, which takes none of the server's time and keeps the order.
	maxJitter time.Duration
	// With maxStall, the server alternates between stalls and work, each for 40% to 100% of that time.
	maxStall       time.Duration
	isStalled      bool
	phaseEnd       time.Time
	random         *rand.Rand
	lastEndTime    time.Time
	uploads        []*upload
	now, busyUntil time.Time
	completions    map[time.Time][]func()
	// savedBytes, by grant, and maxDelay belong to the latest runFor.
	savedBytes map[uint64]float64
	maxDelay   time.Duration
}

// runFor returns the utilization.
func (b *bottleneck) runFor(duration time.Duration) (utilization float64) {
	b.savedBytes, b.maxDelay = map[uint64]float64{}, 0
	for end := b.now.Add(duration); b.now.Before(end); b.now = b.now.Add(time.Millisecond) {
		for _, complete := range b.completions[b.now] {
			complete()
		}
		delete(b.completions, b.now)
		for _, u := range b.uploads {
			credit := u.queue.ComputeCredit(&u.Source, u.template.Bytes)
			enqueueEntries(u.queue, &u.Source, u.template, int(credit.EntryCount)-int(u.pendingBytes/u.template.Bytes))
			for _, batch := range admitAll(u.queue, b.now) {
				b.serveBatch(u.queue, batch)
			}
		}
	}
	for _, byteCount := range b.savedBytes {
		utilization += byteCount / b.bytesPerSecond / duration.Seconds()
	}
	if b.maxStall > 0 {
		// The server works for half of the time.
		return 2 * utilization
	}
	return utilization
}

// addWork extends busyUntil by duration, and by the stalls that interrupt it.
func (b *bottleneck) addWork(duration time.Duration) {
	b.busyUntil = b.now.Add(max(b.busyUntil.Sub(b.now), 0))
	for b.maxStall > 0 && (b.isStalled || b.phaseEnd.Sub(b.busyUntil) < duration) {
		if remaining := max(b.phaseEnd.Sub(b.busyUntil), 0); b.isStalled {
			b.busyUntil = b.busyUntil.Add(remaining)
		} else {
			b.busyUntil, duration = b.busyUntil.Add(remaining), duration-remaining
		}
		b.isStalled, b.phaseEnd = !b.isStalled, cmp.Or(b.phaseEnd, b.now).Add(time.Duration(float64(b.maxStall)*(0.4+0.6*b.random.Float64())))
	}
	b.busyUntil = b.busyUntil.Add(duration)
}

func (b *bottleneck) serveBatch(q *Queue[*Charge], batch Batch[*Charge]) {
	b.addWork(b.batchTime + time.Duration(float64(batch.ByteCount)/b.bytesPerSecond*float64(time.Second)))
	endTime := b.busyUntil.Add(b.baseDelay).Round(time.Millisecond)
	if b.maxJitter > 0 {
		endTime = endTime.Add(max(time.Duration(b.random.Int64N(int64(b.maxJitter))).Round(time.Millisecond), b.lastEndTime.Sub(endTime)))
		b.lastEndTime = endTime
	}
	b.completions[endTime] = append(b.completions[endTime], func() {
		for _, charge := range batch.Items {
			q.Release(charge)
			b.savedBytes[charge.Grant] += float64(charge.Bytes)
		}
		// Each node applies the entries of all replicas.
		applied := map[*Node]bool{}
		for _, u := range append([]*upload{{queue: q}}, b.uploads...) {
			if !applied[u.queue.window.node] {
				u.queue.RecordCommit(b.now, batch.ByteCount, b.now.UnixMicro())
			}
			applied[u.queue.window.node] = true
		}
		q.RecordSample(b.now, batch.Ticket, true)
		b.maxDelay = max(b.maxDelay, b.now.Sub(batch.Ticket.admittedAt))
	})
}

func newBottleneck(uploads ...*upload) *bottleneck {
	return &bottleneck{bytesPerSecond: 10e6, baseDelay: 4 * time.Millisecond, uploads: uploads, now: time.Unix(1e9, 0), completions: map[time.Time][]func(){}}
}

func TestWindowFillsTheBottleneckWithAShortQueueAsItChanges(t *testing.T) {
	b := newBottleneck()
	for grant := range uint64(3) {
		b.uploads = append(b.uploads, &upload{queue: NewQueue[*Charge](&Node{}), template: Charge{Bytes: entryBytes, Grant: grant}})
	}
	for _, path := range []bottleneck{{bytesPerSecond: 20e6, baseDelay: 4e6}, {bytesPerSecond: 3e6, baseDelay: 4e6}, {bytesPerSecond: 10e6, baseDelay: 60e6}, {bytesPerSecond: 20e6, baseDelay: 4e6}} {
		b.bytesPerSecond, b.baseDelay = path.bytesPerSecond, path.baseDelay
		b.runFor(2 * probeInterval)
		if utilization := b.runFor(5 * probeInterval); utilization < 0.9 || b.maxDelay-b.baseDelay > 2*max(TargetDelay, b.baseDelay) {
			t.Errorf("at %.0f bytes per second and a base delay of %s, utilization is %.2f and the longest delay %s", b.bytesPerSecond, b.baseDelay, utilization, b.maxDelay)
		}
	}
}

// newUploadsOnReplicas returns uploads on nodes that tolerate stalls.
func newUploadsOnReplicas(replicaCount int) (uploads []*upload) {
	for grant := range uint64(replicaCount) {
		uploads = append(uploads, &upload{queue: NewQueue[*Charge](&Node{ToleratesStalls: true}), template: Charge{Bytes: entryBytes, Grant: grant}})
	}
	return uploads
}

func TestBacklogsFillAStallingBottleneckWithABoundedQueue(t *testing.T) {
	for seed := range uint64(3) {
		for _, maxStall := range []time.Duration{20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond} {
			for _, replicaCount := range []int{1, 3} {
				b := newBottleneck(newUploadsOnReplicas(replicaCount)...)
				b.maxStall, b.random = maxStall, rand.New(rand.NewPCG(1, seed))
				b.runFor(probeInterval)
				if utilization := b.runFor(10 * probeInterval); utilization < 0.95 || b.maxDelay > 2*TargetDelay+4*maxStall {
					t.Errorf("with seed %d, %d replicas and stalls of %s, utilization is %.2f and the longest delay %s", seed, replicaCount, maxStall, utilization, b.maxDelay)
				}
			}
		}
	}
}

func TestSingleStallDoesNotRaiseTheTarget(t *testing.T) {
	b := newBottleneck(newUploadsOnReplicas(1)...)
	b.runFor(probeInterval + time.Second/2)
	b.addWork(150 * time.Millisecond)
	for range 10 {
		if b.runFor(100 * time.Millisecond); b.uploads[0].queue.window.jitter != 0 {
			t.Fatalf("the allowance for jitter is %s after one stall, expected 0", b.uploads[0].queue.window.jitter)
		}
	}
}

func TestBacklogFillsABottleneckWithJitterIfStallsAreTolerated(t *testing.T) {
	for maxJitter, expected := range map[time.Duration]float64{80 * time.Millisecond: 0.85, 250 * time.Millisecond: 0.6} {
		b := newBottleneck(newUploadsOnReplicas(1)...)
		b.maxJitter, b.random = maxJitter, rand.New(rand.NewPCG(1, 1))
		b.runFor(5 * probeInterval)
		if utilization := b.runFor(10 * probeInterval); utilization < expected {
			t.Errorf("with a jitter of %s, the utilization is %.3f, expected at least %.2f", maxJitter, utilization, expected)
		}
	}
}

func TestBacklogKeepsAMinimumRateWithJitter(t *testing.T) {
	for _, maxJitter := range []time.Duration{80 * time.Millisecond, 250 * time.Millisecond} {
		b := newBottleneck(&upload{queue: NewQueue[*Charge](&Node{}), template: Charge{Bytes: entryBytes}})
		b.maxJitter, b.random = maxJitter, rand.New(rand.NewPCG(1, 1))
		b.runFor(5 * probeInterval)
		// Drains take the rest.
		rate, expected := b.runFor(10*probeInterval)*b.bytesPerSecond, 0.5*minBytesPerSecond
		if t.Logf("with a jitter of %s, the rate is %.0f bytes per second", maxJitter, rate); rate < expected {
			t.Errorf("expected at least %.0f", expected)
		}
	}
}

func TestBacklogFillsABottleneckWithJitter(t *testing.T) {
	b := newBottleneck(&upload{queue: NewQueue[*Charge](&Node{}), template: Charge{Bytes: entryBytes}})
	b.maxJitter, b.random = 80*time.Millisecond, rand.New(rand.NewPCG(1, 1))
	b.runFor(5 * probeInterval)
	var failure error
	if utilization := b.runFor(10 * probeInterval); utilization < 0.85 {
		failure = fmt.Errorf("the utilization is %.3f, expected at least 0.85", utilization)
	}
	// The seed determines the utilization, so any change of it fails the test.
	testutil.ExpectFailure(t, "the utilization is 0.066,", failure)
}

func TestFixedCostOfBatchesDoesNotFillTheBottleneck(t *testing.T) {
	var node Node
	b := newBottleneck()
	b.bytesPerSecond, b.batchTime = 200e6, 100*time.Microsecond
	for grant := range uint64(16) {
		b.uploads = append(b.uploads, &upload{queue: NewQueue[*Charge](&node), template: Charge{Bytes: entryBytes, Grant: grant}})
	}
	b.runFor(probeInterval)
	utilization := b.runFor(2 * probeInterval)
	if t.Logf("entries take %.2f of the server's time", utilization); utilization < 0.8 {
		t.Error("expected at least 0.8")
	}
}

func TestSharesAreEqualBetweenShardsAndThenBetweenGrants(t *testing.T) {
	var node Node
	crowded, other := NewQueue[*Charge](&node), NewQueue[*Charge](&node)
	b := newBottleneck(&upload{queue: crowded, template: Charge{Bytes: 4 * entryBytes, Grant: 1}})
	for range 8 {
		b.uploads = append(b.uploads, &upload{queue: crowded, template: Charge{Bytes: entryBytes, Grant: 2}})
	}
	b.runFor(3 * time.Second)
	b.uploads = append(b.uploads, &upload{queue: other, template: Charge{Bytes: entryBytes, Grant: 3}})
	b.runFor(3 * time.Second)
	b.runFor(10 * time.Second)
	for grant, expected := range map[uint64]float64{1: 0.25, 2: 0.25, 3: 0.5} {
		if share := b.savedBytes[grant] / b.bytesPerSecond / 10; math.Abs(share-expected) > expected/4 {
			t.Errorf("grant %d has a share of %.2f, expected %.2f", grant, share, expected)
		}
	}
}

func TestOneReplicaReportsTheOverloadWhileABacklogMoves(t *testing.T) {
	for moveTime := 2 * usageTime; moveTime < 3*usageTime; moveTime += usageSlotTime / 2 {
		source, destination, template := NewQueue[*Charge](&Node{}), NewQueue[*Charge](&Node{}), Charge{Bytes: 20 * entryBytes, Grant: 7}
		b := newBottleneck(&upload{queue: source, template: template})
		b.runFor(moveTime)
		b.uploads = []*upload{{queue: destination, template: template}}
		for elapsed := time.Duration(0); elapsed < 2*usageTime; elapsed += usageSlotTime {
			if grants := slices.Concat(source.BuildReport(b.now).Grants, destination.BuildReport(b.now).Grants); len(grants) == 0 || grants[0].Grant != template.Grant {
				t.Fatalf("%s after a move at %s, the reported grants are %v, expected grant %d", elapsed, moveTime, grants, template.Grant)
			}
			b.runFor(usageSlotTime)
		}
	}
}

func TestInteractiveEntryPassesABacklogAndARevocationPassesBoth(t *testing.T) {
	q, now := NewQueue[*Charge](&Node{}), time.Unix(1e9, 0)
	isAdmitted := func(template Charge, count int) bool {
		enqueueEntries(q, &Source[*Charge]{}, template, count)
		return slices.ContainsFunc(admitAll(q, now), func(batch Batch[*Charge]) bool { return batch.Items[0].Grant == template.Grant })
	}
	if !isAdmitted(Charge{Bytes: entryBytes, Grant: 1}, 1000) || !q.IsWindowFull() || !isAdmitted(Charge{Bytes: entryBytes, Grant: 1}, 1) {
		t.Fatal("a single entry did not pass the backlog of its grant")
	}
	for grant := uint64(2); isAdmitted(Charge{Bytes: entryBytes, Grant: grant}, 1); grant++ {
		if grant > 1000 {
			t.Fatalf("a stalled shard has admitted %d interactive entries", grant)
		}
	}
	if !isAdmitted(Charge{Bytes: entryBytes, Grant: 1, IsUrgent: true}, 1) {
		t.Fatal("a revocation waits")
	}
}

func TestSlowStartMultipliesOnlyTheBytesOfBacklogs(t *testing.T) {
	const interactiveSourceCount = 30
	q, now := NewQueue[*Charge](&Node{}), time.Unix(1e9, 0)
	for range interactiveSourceCount {
		enqueueEntries(q, &Source[*Charge]{}, Charge{Bytes: entryBytes, Grant: 1}, 1)
	}
	enqueueEntries(q, &Source[*Charge]{}, Charge{Bytes: entryBytes, Grant: 2}, 1000)
	batches := admitAll(q, now)
	expectedBytes := interactiveSourceCount*entryBytes + slowStartGain*q.bulkBytes
	for _, batch := range batches {
		for _, charge := range batch.Items {
			q.Release(charge)
		}
		q.RecordSample(now.Add(TargetDelay), batch.Ticket, true)
	}
	if q.window.slowStartBytes != expectedBytes {
		t.Errorf("the slow start allows %d bytes after one round trip, expected %d", q.window.slowStartBytes, expectedBytes)
	}
}

func TestBaseDelayRisesOnlyAfterTwoDrainsMeasureIt(t *testing.T) {
	b := newBottleneck(&upload{queue: NewQueue[*Charge](&Node{}), template: Charge{Bytes: entryBytes}})
	w, pathDelay := &b.uploads[0].queue.window, b.baseDelay
	b.runFor(2*probeInterval - TargetDelay)
	// Another replica's burst delays each probe of one drain.
	b.baseDelay += TargetDelay
	b.runFor(probeInterval / 2)
	if w.baseDelay >= pathDelay+TargetDelay/2 {
		t.Errorf("the base delay is %s after one delayed drain, expected about %s", w.baseDelay, pathDelay)
	}
	if b.runFor(probeInterval); w.baseDelay < b.baseDelay {
		t.Errorf("the base delay is %s after two delayed drains, expected at least %s", w.baseDelay, b.baseDelay)
	}
}

package admission

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// liveWriter offers entries at a constant rate, and sends those that its last credit allows.
type liveWriter struct {
	Source[*Charge]
	grant            uint64
	entriesPerSecond float64
	// unsentCount has a fraction, which is the phase of the next entry.
	unsentCount float64
	credit      int
	// sendTimes belongs to the unanswered entries.
	sendTimes []time.Time
}

// crowd is the writers of one replica. Each response costs its bottleneck as much as responseBytes of entries.
type crowd struct {
	*bottleneck
	queue   *Queue[*Charge]
	writers []*liveWriter
	// waits has the times from a send to its admission, by grant.
	waits map[uint64][]time.Duration
}

const responseBytes = 2 * entryBytes

func newCrowd() *crowd { return &crowd{bottleneck: newBottleneck(), queue: NewQueue[*Charge](&Node{})} }

func (c *crowd) addWriters(count int, entriesPerSecond float64) {
	for index := range count {
		c.writers = append(c.writers, &liveWriter{grant: uint64(len(c.writers)), entriesPerSecond: entriesPerSecond, unsentCount: float64(index) / float64(count), credit: 256})
	}
}

// runLoad returns the saved entries per second of each writer.
func (c *crowd) runLoad(duration time.Duration) []float64 {
	rates := make([]float64, len(c.writers))
	c.waits = map[uint64][]time.Duration{}
	for end := c.now.Add(duration); c.now.Before(end); {
		c.runFor(time.Millisecond)
		for grant, byteCount := range c.savedBytes {
			rates[grant] += byteCount / entryBytes / duration.Seconds()
			c.writers[grant].credit = int(c.queue.ComputeCredit(&c.writers[grant].Source, entryBytes).EntryCount)
		}
		for _, w := range c.writers {
			w.unsentCount += w.entriesPerSecond / 1000
			if count := min(int(w.unsentCount), w.credit-int(w.pendingBytes/entryBytes)); count > 0 {
				items := make([]*Charge, count)
				for index := range items {
					items[index], w.sendTimes = &Charge{Bytes: entryBytes, Grant: w.grant}, append(w.sendTimes, c.now)
				}
				c.queue.Enqueue(&w.Source, items)
				w.unsentCount -= float64(count)
			}
		}
		for _, batch := range admitAll(c.queue, c.now) {
			for index, charge := range batch.Items {
				w := c.writers[charge.Grant]
				c.waits[w.grant], w.sendTimes = append(c.waits[w.grant], c.now.Sub(w.sendTimes[0])), w.sendTimes[1:]
				if index == 0 || batch.Items[index-1].Grant != charge.Grant {
					c.addWork(time.Duration(responseBytes / c.bytesPerSecond * float64(time.Second)))
				}
			}
			c.serveBatch(c.queue, batch)
		}
	}
	return rates
}

func findMedian(waits []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(waits))[len(waits)/2]
}

func sumRates(rates []float64) (sum float64) {
	for _, rate := range rates {
		sum += rate
	}
	return sum
}

// checkOverload has writerCount writers offer twice the capacity, beside one with an entry a second.
func checkOverload(writerCount int, minUtilization float64) error {
	c := newCrowd()
	capacity := c.bytesPerSecond / entryBytes
	c.addWriters(writerCount, 2*capacity/float64(writerCount))
	c.addWriters(1, 1)
	// The writers' first credit queues entries that only package commit refuses.
	c.runLoad(20 * time.Second)
	rates := c.runLoad(6 * time.Second)[:writerCount]
	if slices.Max(rates) > 3*slices.Min(rates) {
		return fmt.Errorf("the writers' rates are %.1f to %.1f, expected them within a factor of 3", slices.Min(rates), slices.Max(rates))
	}
	lightWait, maxWait := slices.Max(c.waits[uint64(writerCount)]), time.Duration(0)
	for _, waits := range c.waits {
		maxWait = max(maxWait, slices.Max(waits))
	}
	if utilization := sumRates(rates) / capacity; utilization < minUtilization || maxWait > 3*maxRoundTime || lightWait > maxRoundTime/2 {
		return fmt.Errorf("the utilization is %.2f, the longest wait %s, and the light writer's %s; expected %.2f, and at most %s and %s",
			utilization, maxWait, lightWait, minUtilization, 3*maxRoundTime, maxRoundTime/2)
	}
	return nil
}

func TestOverloadByManyWritersKeepsTheThroughputAndAShortWait(t *testing.T) {
	testutil.RequireNoError(t, checkOverload(100, 0.8))
	testutil.RequireNoError(t, checkOverload(300, 0.7))
	// Each of these writers has so few entries pending that it passes the backlogs.
	testutil.ExpectFailure(t, "within a factor of 3", checkOverload(1500, 0.4))
}

func TestBusyLiveWriterWaitsForNoRoundOfUploads(t *testing.T) {
	const uploadCount = 20
	c := newCrowd()
	c.baseDelay = 50 * time.Millisecond
	c.addWriters(uploadCount, math.MaxInt16)
	c.addWriters(1, 200)
	c.runLoad(4 * time.Second)
	rate, wait := c.runLoad(4 * time.Second)[uploadCount], findMedian(c.waits[uploadCount])
	if t.Logf("the live writer saves %.0f entries a second, and waits for %s; an upload for %s", rate, wait, findMedian(c.waits[0])); rate < 190 || wait > findMedian(c.waits[0])*2/3 {
		t.Error("expected its whole rate, and two thirds of an upload's wait")
	}
}

package admission

import (
	"math"
	"slices"
	"testing"
	"time"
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

func TestOverloadByManyWritersKeepsTheThroughputAndAShortWait(t *testing.T) {
	// The entries of thousands of writers cannot both wait briefly and share their responses.
	for writerCount, minUtilization := range map[int]float64{100: 0.8, 300: 0.7, 1500: 0.4} {
		c := newCrowd()
		capacity := c.bytesPerSecond / entryBytes
		c.addWriters(writerCount, 2*capacity/float64(writerCount))
		c.addWriters(1, 1)
		// The writers' first credit queues entries that only package commit refuses.
		c.runLoad(20 * time.Second)
		rates := c.runLoad(6 * time.Second)[:writerCount]
		lightWait, maxWait := slices.Max(c.waits[uint64(writerCount)]), time.Duration(0)
		for _, waits := range c.waits {
			maxWait = max(maxWait, slices.Max(waits))
		}
		utilization := sumRates(rates) / capacity
		t.Logf("%d writers: utilization %.2f, rates %.1f to %.1f, longest wait %s, of the light writer %s", writerCount, utilization, slices.Min(rates), slices.Max(rates), maxWait, lightWait)
		if utilization < minUtilization || slices.Max(rates) > 3*slices.Min(rates) || maxWait > 3*maxRoundTime || lightWait > maxRoundTime/2 {
			t.Errorf("expected a utilization of %.2f, rates within a factor of 3 and waits of at most %s, or a sixth of that", minUtilization, 3*maxRoundTime)
		}
	}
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

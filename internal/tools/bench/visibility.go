package bench

import (
	"iter"
	"slices"
	"sync"
	"time"
)

// visibilityLog records when one view served each sampled position.
type visibilityLog struct {
	mutex sync.Mutex
	// firstIndex is 0 until recording starts.
	firstIndex uint64
	position   uint64
	// steps has an element for each batch, not each sample, because the view waits while it grows.
	steps []visibilityStep
}

// visibilityStep is the time at which a view served the samples up to lastIndex.
type visibilityStep struct {
	lastIndex uint64
	servedAt  time.Time
}

func (l *visibilityLog) startRecording(interval uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.firstIndex = l.position/interval + 1
}

func (l *visibilityLog) recordPosition(position, interval uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.firstIndex > 0 && position/interval > l.position/interval {
		l.steps = append(l.steps, visibilityStep{position / interval, time.Now()})
	}
	l.position = max(l.position, position)
}

// visibilitySeries is a visibilityLog in a result file. Deltas[i] is the time at which the view
// served sample FirstIndex+i, less that of the sample before it, in microseconds.
type visibilitySeries struct {
	FirstIndex uint64
	Deltas     []int64
}

func (l *visibilityLog) encodeSeries(origin time.Time) visibilitySeries {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	series, previous := visibilitySeries{FirstIndex: l.firstIndex}, int64(0)
	for _, step := range l.steps {
		microseconds := step.servedAt.Sub(origin).Microseconds()
		for l.firstIndex+uint64(len(series.Deltas)) <= step.lastIndex {
			series.Deltas, previous = append(series.Deltas, microseconds-previous), microseconds
		}
	}
	return series
}

// viewTimes holds when one view served each sample.
type viewTimes struct {
	firstIndex   uint64
	microseconds []int64
}

// visibility has an element for each view of a shard.
type visibility []viewTimes

func newVisibility(results []*viewResult) (views visibility) {
	for _, result := range results {
		for _, series := range result.Series {
			times := slices.Clone(series.Deltas)
			for i := 1; i < len(times); i++ {
				times[i] += times[i-1]
			}
			views = append(views, viewTimes{series.FirstIndex, times})
		}
	}
	return views
}

// listLatencies yields the time until each view served the sample, except for those that began to serve after it.
func (v visibility) listLatencies(sample sample) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for _, view := range v {
			if sample.Index < view.firstIndex {
				continue
			}
			latency := infinite
			if offset := sample.Index - view.firstIndex; offset < uint64(len(view.microseconds)) {
				latency = time.Duration(view.microseconds[offset]-sample.ScheduledMicroseconds) * time.Microsecond
			}
			if !yield(latency) {
				return
			}
		}
	}
}

// addDeliveries counts the time until each view served the sample, and until the slowest did.
func (h latencyHistograms) addDeliveries(views visibility, sample sample, weight uint64) (slowest time.Duration) {
	for latency := range views.listLatencies(sample) {
		h.delivery.addLatency(latency, weight)
		slowest = max(slowest, latency)
	}
	h.visible.addLatency(slowest, weight)
	return slowest
}

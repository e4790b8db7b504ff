package client

import (
	"cmp"
	"math"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

const (
	// initialCredit applies to a connection until its first response.
	initialCredit = 256
	// restartWindow applies after a failure other than overload. It doubles in each round trip.
	restartWindow = 16
	// overloadWindowGrowth is the growth for each saved entry after overload.
	overloadWindowGrowth = 0.25
	// An entry may spend 1/queueingShare of its timeout in queues beyond the Writer.
	// Up to twice that is jitter, unless the latency rises maxJitterRises times without returning, as in a queue that grows.
	queueingShare  = 4
	maxJitterRises = 3
	// congestionDelay of queueing makes a Writer with entries in flight hold the next ones until it
	// has congestedBatchEntries. Each request costs both sides more than several entries in it do.
	// Holding doubles the latency of the held entries, so it starts only far past the usual one.
	congestionDelay       = 100 * time.Millisecond
	congestedBatchEntries = 16
)

// window limits a Writer's entries in flight. A failure wastes all of them, and one that expires
// in flight has an unknown outcome, so a backlog is better kept in the Writer.
type window struct {
	size         float64
	isOverloaded bool
	// latency and minLatency are the latest and the least duration of a saved attempt.
	latency, minLatency time.Duration
	// credit is the node's limit on the entries in flight, or 0 if it sets none.
	credit int
	// riseCount counts the attempts that took longer than their predecessor, since the last one within its share.
	riseCount int
}

func (w *window) getLimit() int { return min(int(w.size), cmp.Or(w.credit, math.MaxInt)) }

// setCredit follows the credit of response, after its results have been observed. The answer to a ping has none.
func (w *window) setCredit(response *api.AppendResponse) {
	if len(response.GetResults()) == 0 {
		return
	}
	w.credit = int(min(float64(response.GetCreditEntries())+float64(response.GetCreditEntriesPerSecond())*w.minLatency.Seconds(), math.MaxInt32))
}

func (w *window) isCongested() bool { return w.latency-w.minLatency > congestionDelay }

func (w *window) restart() { w.size, w.isOverloaded = restartWindow, false }

// halve reacts to an overloaded shard, to which sentCount unsaved entries had been sent.
func (w *window) halve(sentCount int) { w.size, w.isOverloaded = float64(max(sentCount/2, 1)), true }

// observeSaved adapts to an attempt that took latency, for an entry with the given timeout.
func (w *window) observeSaved(latency, timeout time.Duration, inFlightCount int) {
	if latency > w.latency {
		w.riseCount++
	}
	// The only attempt of a window waited behind no other, so a higher latency is the path's own.
	if w.latency = latency; w.minLatency == 0 || latency < w.minLatency || w.size < 2 && inFlightCount == 0 {
		w.minLatency = latency
	}
	queueTime := latency - w.minLatency
	if queueTime <= timeout/queueingShare {
		w.riseCount = 0
	}
	switch {
	case w.riseCount >= maxJitterRises || queueTime > 2*timeout/queueingShare:
		// A slow link refuses nothing, so delay is its only signal. This halves the size in a round trip.
		w.size, w.isOverloaded = max(min(w.size, float64(inFlightCount+1))-0.5, 1), true
	case w.isOverloaded:
		w.size += overloadWindowGrowth
	default:
		w.size++
	}
}

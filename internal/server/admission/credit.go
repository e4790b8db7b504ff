package admission

import (
	"math"
	"time"
)

const (
	// creditGain is the multiple of its fair share that a source may send, so that the window can grow.
	creditGain = 2
	// maxRoundTime is how long the entries of all sources' credit may wait for the window. The rest waits in the writers.
	maxRoundTime = 500 * time.Millisecond
)

// Credit limits a writer's unanswered entries to EntryCount, plus EntriesPerSecond for the duration of its
// fastest receipt. Only the writer knows its distance.
type Credit struct {
	EntryCount, EntriesPerSecond uint32
}

// ComputeCredit returns the credit of source, for entries that cost entryBytes each.
func (q *Queue[T]) ComputeCredit(source *Source[T], entryBytes int64) Credit {
	shareCount := len(q.backlogged) + 1
	if own := q.flows[source.grant]; own != nil && own.isBacklogged {
		shareCount = len(q.backlogged) * len(own.sources)
	}
	shareBytes := creditGain * float64(q.window.getSize()) / float64(shareCount)
	countEntries := func(byteCount float64) uint32 {
		return uint32(min(math.Ceil(byteCount/float64(entryBytes)), math.MaxInt32))
	}
	// The minimum fills a turn, unless so many sources wait that a round of such turns would exceed maxRoundTime.
	minBytes := float64(min(creditGain*computeInteractiveBytes(entryBytes), q.computeRoundShare()))
	return Credit{
		EntryCount:       1 + countEntries(max(shareBytes, minBytes)),
		EntriesPerSecond: countEntries(shareBytes / (q.window.baseDelay + q.window.getTargetDelay()/2).Seconds()),
	}
}

// computeRoundShare returns what each source with pending entries can get within maxRoundTime.
func (q *Queue[T]) computeRoundShare() int64 {
	return max(int64(q.window.rate*maxRoundTime.Seconds()), q.window.getInteractiveLimit()) / int64(q.pendingSourceCount+1)
}

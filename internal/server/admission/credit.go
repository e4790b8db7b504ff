package admission

import "math"

// creditGain is the multiple of its fair share that a source may send, so that the window can grow.
const creditGain = 2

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
	return Credit{
		// The minimum lets a source with a backlog show that it is not interactive.
		EntryCount:       1 + countEntries(max(shareBytes, creditGain*float64(computeInteractiveBytes(entryBytes)))),
		EntriesPerSecond: countEntries(shareBytes / (q.window.getPathDelay() + q.window.getTargetDelay()/2).Seconds()),
	}
}

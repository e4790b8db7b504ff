package staleness

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// maxClock is the latest time, in Unix microseconds. It leaves room for additions.
const maxClock = math.MaxInt64 / 2

// monotonicOrigin is the origin of the clock offsets, which a step of the local clock therefore does not change.
var monotonicOrigin = time.Now()

// offsetRange bounds a node's clock minus the time since monotonicOrigin, in microseconds.
type offsetRange struct{ lower, upper int64 }

// newOffsetRange returns the range of a clock that was read between requestedAt and now.
func newOffsetRange(clock int64, requestedAt time.Time) offsetRange {
	clock = min(clock, maxClock)
	return offsetRange{clock - time.Since(monotonicOrigin).Microseconds(), clock - requestedAt.Sub(monotonicOrigin).Microseconds()}
}

// addClock records a node's clock. Once a majority has answered, the median of all the replicas' clocks
// lies between two of the answers, and the Tracker's offset moves only as far as that requires.
func (p *shardPoll) addClock(nodeNumber uint16, received offsetRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.clocks[nodeNumber] = received
	for _, set := range p.definition.ListOpenSets() {
		var lowers, uppers []int64
		for _, number := range set.Nodes {
			if known, found := p.clocks[number]; found {
				lowers, uppers = append(lowers, known.lower), append(uppers, known.upper)
			}
		}
		majority := len(set.Nodes)/2 + 1
		if len(lowers) < majority {
			continue
		}
		slices.Sort(lowers)
		slices.Sort(uppers)
		offset := lowers[len(lowers)-majority]
		if previous := p.tracker.clockOffset.Load(); previous != nil {
			offset = min(max(offset, *previous), uppers[len(set.Nodes)-majority])
		}
		// A further answer can only lower this bound, so a higher one waits for publishLatestClock.
		p.latestClockOffset = &lowers[majority-1]
		if previous := p.tracker.latestClockOffset.Load(); previous == nil || *p.latestClockOffset < *previous {
			p.tracker.latestClockOffset.Store(p.latestClockOffset)
		}
		p.tracker.clockOffset.Store(&offset)
	}
}

// publishLatestClock follows the last addClock of a round.
func (p *shardPoll) publishLatestClock() {
	if p.latestClockOffset != nil {
		p.tracker.latestClockOffset.Store(p.latestClockOffset)
	}
}

// GetTime returns the time by which grants expire, in Unix microseconds: the lower median of the clocks
// of the shard's replicas. While CheckTime fails, it is the local clock.
func (t *Tracker) GetTime() int64 {
	if t != nil {
		if offset := t.clockOffset.Load(); offset != nil {
			return time.Since(monotonicOrigin).Microseconds() + *offset
		}
	}
	return time.Now().UnixMicro()
}

// GetLatestTime returns the earliest time that the clocks of a majority have not passed, and at least GetTime.
// No majority agrees on the liveness of a grant that expires between the two.
//
// While CheckTime fails for a registry, every expiry precedes the result. A data shard's staleness limit bounds
// the error of the local clock, but a registry has no such limit.
func (t *Tracker) GetLatestTime() int64 {
	if t != nil {
		if offset := t.clockOffset.Load(); offset != nil {
			return time.Since(monotonicOrigin).Microseconds() + max(*offset, *t.latestClockOffset.Load())
		} else if t.shard.IsRegistry() {
			return maxClock
		}
	}
	return time.Now().UnixMicro()
}

// CheckExpired fails with entry.CodeNotReady if a grant that has expired by GetLatestTime is live by GetTime.
func (t *Tracker) CheckExpired(isLiveAt func(timestamp int64) bool) error {
	if t == nil || !isLiveAt(t.GetTime()) {
		return nil
	}
	if t.CheckTime() != nil {
		return entry.Errorf(entry.CodeNotReady, "no majority of shard %s has reported its clocks, so this server cannot judge the expiry of the key's grant; "+
			"start the other replicas, or use a grant without an expiry; `recover` also accepts the node's key_file", t.shard)
	}
	return NewDisputedExpiryError(t.shard)
}

// NewDisputedExpiryError returns the retryable error for a grant on whose liveness no majority of the clocks agrees.
func NewDisputedExpiryError(shard entry.ShardName) *entry.Error {
	return entry.Errorf(entry.CodeNotReady, "the clocks of the reachable replicas of shard %s disagree on whether the key's grant has expired; correct them, or start the other replicas", shard)
}

// CheckTime fails with entry.CodeNotReady until a majority has reported its clocks.
func (t *Tracker) CheckTime() error {
	if t == nil || t.clockOffset.Load() != nil {
		return nil
	}
	return entry.Errorf(entry.CodeNotReady, "no majority of shard %s has reported its clocks, so this server cannot judge a grant's expiry; use another server", t.shard)
}

// FetchTime returns the GetTime that one round gives for shard, or 0 if no majority answers.
func FetchTime(ctx context.Context, logClient *client.Client, shard entry.ShardName) int64 {
	monitor := NewClientMonitor(logClient)
	tracker := monitor.TrackShard(shard, time.Now(), func() uint64 { return 0 })
	if runRound(ctx, monitor.cluster, []*Tracker{tracker}); tracker.CheckTime() != nil {
		return 0
	}
	return tracker.GetTime()
}

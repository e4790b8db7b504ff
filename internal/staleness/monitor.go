package staleness

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// roundsPerLimit is the number of rounds within the limit, so that lost ones cause no refusal.
	roundsPerLimit = 6
	// maxRetryDelay bounds the delay of the round for a new Tracker, or one that no majority answered.
	maxRetryDelay = time.Second
)

// Monitor obtains the confirmations for all Trackers of a process. It is safe for concurrent use.
type Monitor struct {
	cluster Cluster
	limit   atomic.Int64
	// trackers has a *Tracker as each key.
	trackers sync.Map
	// limitChanges is signalled when the limit of a Tracker has changed.
	limitChanges wait.Signal
}

// NewMonitor returns a Monitor with the default limits. Call Run.
func NewMonitor(cluster Cluster) *Monitor {
	return &Monitor{cluster: cluster, limitChanges: wait.NewSignal()}
}

// SetLimit replaces the limit of Tracker.CheckServing and Tracker.CheckLocalRead. 0 selects their defaults.
func (m *Monitor) SetLimit(limit time.Duration) {
	m.limit.Store(int64(limit))
	m.limitChanges.Notify()
}

func (m *Monitor) getLimit() time.Duration { return time.Duration(m.limit.Load()) }

// GetExpiredTime returns the latest time of a confirmation that CheckServing rejects under both the current and the default limit.
func (m *Monitor) GetExpiredTime() time.Time { return time.Now().Add(-max(m.getLimit(), DefaultLimit)) }

// TrackShard returns the Tracker of a copy that was last known to be current at confirmedAt.
// getPosition returns the last position that the copy's content and permissions reflect, and must not block.
func (m *Monitor) TrackShard(shard entry.ShardName, confirmedAt time.Time, getPosition func() uint64) *Tracker {
	// A stored time from before the clock was set back proves nothing.
	if confirmedAt.After(time.Now()) {
		confirmedAt = time.Unix(0, 0)
	}
	tracker := &Tracker{monitor: m, shard: shard, getPosition: getPosition}
	tracker.confirmedAt.Store(&confirmedAt)
	tracker.answeredAt.Store(&time.Time{})
	m.trackers.Store(tracker, nil)
	return tracker
}

// Run requests confirmations until ctx ends. Rounds overlap, so a silent node delays none.
func (m *Monitor) Run(ctx context.Context) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	var fullRoundAt time.Time
	for {
		var all, due []*Tracker
		interval := DefaultLimit / roundsPerLimit
		for key := range m.trackers.Range {
			tracker := key.(*Tracker)
			all, interval = append(all, tracker), min(interval, tracker.getServingLimit()/roundsPerLimit)
		}
		for _, tracker := range all {
			if measureAge(*tracker.answeredAt.Load()) > interval*roundsPerLimit/2 {
				due = append(due, tracker)
			}
		}
		if measureAge(fullRoundAt) >= interval {
			due, fullRoundAt = all, time.Now()
		}
		if len(due) > 0 {
			rounds.Go(func() { runRound(ctx, m.cluster, due) })
		}
		// The jitter spreads the requests of processes that started together.
		delay := min(interval, maxRetryDelay)
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-m.limitChanges:
		case <-ctx.Done():
			return
		}
	}
}

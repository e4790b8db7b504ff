package revocations

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	refreshTickInterval = 100 * time.Millisecond
	// minPauseDuration is the delay of a tick from which the process counts as having been paused.
	minPauseDuration = time.Second
	// A refresh waits silentPeerTickCount ticks for a peer that is not alive, and maxRefreshTickCount for any.
	// It counts ticks, because a saturated process cannot read the answers either.
	silentPeerTickCount = 5
	maxRefreshTickCount = 20
	// refreshSpacingTickCount separates the refreshes for which no replica waits.
	refreshSpacingTickCount = 10
)

// Refresher has the node read every peer's pool to its end after a start, a pause, or the return of a peer. A replica
// that may have been cut off takes no entry until then, since the node may have missed a revocation. Only the loss of
// a shard's majority delays that shard, so a minority of faulty peers delays none. It is safe for concurrent use.
type Refresher struct {
	// listPeers returns the nodes that this one polls.
	listPeers func() map[replica.NodeID]replica.Peer
	getPeer   func(replica.NodeID) replica.Peer
	changes   wait.Signal

	tickTime atomic.Pointer[time.Time]
	// pauseCount counts the pauses that step has seen.
	pauseCount atomic.Uint64
	// sessions has each peer's replica.Peer.Session at the end of the last refresh. It is nil after a start or a pause.
	sessions atomic.Pointer[map[replica.NodeID]uint64]

	mutex   sync.Mutex
	refresh *Refresh
	waiters map[Waiter]bool
	// redialTickCount counts down from the last RecordReconnect.
	redialTickCount int
	// wasCutOff is true for a peer that was silent before its connection broke. One that exits is not.
	wasCutOff map[replica.NodeID]bool
}

// Waiter is scheduled at the end of a refresh.
type Waiter interface{ Schedule() }

// Refresh is one request to read every peer's pool.
type Refresh struct {
	// Context ends when the next Refresh begins.
	Context context.Context
	cancel  context.CancelFunc

	// The Refresher's mutex guards the other fields.
	tickCount  int
	isComplete bool
	// hasAnswered is false for a peer whose requests have only failed.
	hasAnswered map[replica.NodeID]bool
}

// NewRefresher returns a Refresher whose first refresh has begun. getPeer also reports this node, as alive.
func NewRefresher(listPeers func() map[replica.NodeID]replica.Peer, getPeer func(replica.NodeID) replica.Peer) *Refresher {
	r := &Refresher{listPeers: listPeers, getPeer: getPeer, changes: wait.NewSignal(), waiters: map[Waiter]bool{}, wasCutOff: map[replica.NodeID]bool{}}
	r.tickTime.Store(new(time.Now()))
	r.beginRefresh()
	return r
}

func (r *Refresher) beginRefresh() {
	if r.refresh != nil {
		r.refresh.cancel()
	}
	r.refresh = &Refresh{hasAnswered: map[replica.NodeID]bool{}}
	r.refresh.Context, r.refresh.cancel = context.WithCancel(context.Background())
}

// GetRefresh returns the latest refresh.
func (r *Refresher) GetRefresh() *Refresh {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.refresh
}

// RecordResult takes the outcome of the requests that followed the beginning of refresh: the peer's last page, or a failure.
// It reports whether the refresh still waits for any peer.
func (r *Refresher) RecordResult(refresh *Refresh, peer replica.NodeID, hasAnswered bool) (isPending bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if refresh.hasAnswered[peer] = refresh.hasAnswered[peer] || hasAnswered; !refresh.isComplete {
		r.changes.Notify()
	}
	return !refresh.isComplete
}

// RecordDisconnect must precede the Monitor's report of a broken connection to peer.
func (r *Refresher) RecordDisconnect(peer replica.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.wasCutOff[peer] = !r.getPeer(peer).IsAlive
}

// RecordReconnect follows a new connection to peer. After a partition the other peers' dials can end a second later,
// so for maxRefreshTickCount a refresh waits for silent peers as for live ones.
func (r *Refresher) RecordReconnect(peer replica.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// After a pause, all dials begin together.
	if r.wasCutOff[peer] && r.sessions.Load() != nil {
		r.redialTickCount = maxRefreshTickCount
	}
	delete(r.wasCutOff, peer)
}

// IsCurrent reports whether a replica with voters may take entries. If not, it schedules waiter when that may have changed.
func (r *Refresher) IsCurrent(voters []replica.NodeID, waiter Waiter) bool {
	if r.isCurrent(voters) {
		return true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waiters[waiter] = true
	r.changes.Notify()
	return false
}

func (r *Refresher) isCurrent(voters []replica.NodeID) bool {
	// step clears sessions before it sets tickTime.
	if r.wasPaused() {
		return false
	}
	sessions := r.sessions.Load()
	if sessions == nil {
		return false
	}
	connectedCount, hasReturned := 0, false
	for _, voter := range voters {
		peer := r.getPeer(voter)
		if session, isPolled := (*sessions)[voter]; peer.IsAlive && isPolled && session != peer.Session {
			hasReturned = true
		} else if peer.IsAlive {
			connectedCount++
		}
	}
	return !hasReturned || connectedCount > len(voters)/2
}

// CountPauses returns the number of the process's pauses so far. Each is counted before the refresh that it begins.
func (r *Refresher) CountPauses() uint64 { return r.pauseCount.Load() }

// HasPausedSince reports whether the process has been paused since CountPauses returned pauseCount.
func (r *Refresher) HasPausedSince(pauseCount uint64) bool {
	// step counts a pause before it sets tickTime.
	return r.wasPaused() || r.pauseCount.Load() != pauseCount
}

// wasPaused also reads the wall clock, since the monotonic one stops while a machine is suspended.
func (r *Refresher) wasPaused() bool {
	now, tickTime := time.Now(), *r.tickTime.Load()
	return max(now.Sub(tickTime), now.Round(0).Sub(tickTime)) >= minPauseDuration
}

// Run begins and ends the refreshes until ctx ends.
func (r *Refresher) Run(ctx context.Context) {
	ticker := time.NewTicker(refreshTickInterval)
	defer ticker.Stop()
	for tickCount := 0; ctx.Err() == nil; {
		for waiter := range r.step(tickCount) {
			waiter.Schedule()
		}
		select {
		case <-ticker.C:
			tickCount = 1
		case <-r.changes:
			tickCount = 0
		case <-ctx.Done():
		}
	}
}

// step returns the waiters to schedule.
func (r *Refresher) step(tickCount int) (waiters map[Waiter]bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.wasPaused() {
		r.sessions.Store(nil)
		r.pauseCount.Add(1)
		r.beginRefresh()
	}
	r.tickTime.Store(new(time.Now()))
	r.redialTickCount = max(r.redialTickCount-tickCount, 0)
	peers := r.listPeers()
	if r.refresh.tickCount += tickCount; r.refresh.isComplete && (len(r.waiters) > 0 || r.refresh.tickCount >= refreshSpacingTickCount) && r.hasReturnedPeer(peers) {
		r.beginRefresh()
	}
	if refresh := r.refresh; !refresh.isComplete {
		sessions := map[replica.NodeID]uint64{}
		for number, peer := range peers {
			hasAnswered, hasResult := refresh.hasAnswered[number]
			if !hasAnswered && refresh.tickCount < maxRefreshTickCount && (peer.IsAlive || !hasResult && (refresh.tickCount < silentPeerTickCount || r.redialTickCount > 0)) {
				return nil
			}
			sessions[number] = peer.Session
		}
		r.sessions.Store(&sessions)
		refresh.isComplete, refresh.tickCount = true, 0
	}
	waiters = maps.Clone(r.waiters)
	clear(r.waiters)
	return waiters
}

func (r *Refresher) hasReturnedPeer(peers map[replica.NodeID]replica.Peer) bool {
	sessions := *r.sessions.Load()
	for number, peer := range peers {
		if session, isPolled := sessions[number]; peer.IsAlive && (!isPolled || session != peer.Session) {
			return true
		}
	}
	return false
}

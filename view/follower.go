package view

// A follower keeps a DerivedState current, in a goroutine of its own that the first query starts.
//
// Invariants:
//  1. A commit only appends the changed keys to each follower's changeFeed. A shard without a follower pays nothing.
//  2. A round takes the feeds and pins a version in one critical section, and updates the state to that version.
//  3. A query gets a copy of the state from a round that began after the query. So it covers all that the view has served
//     before, tombstones included, and later rounds do not change it.
//  4. A follower ends if a shard starts again, if its feed overflows, or to make room for another. The next query starts a new one.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// roundInterval is the pause after a round that no query awaits. A key's changes within it count once.
	roundInterval = 20 * time.Millisecond
	// rowsPerBuildRound is the number of existing rows that one round adds to a new state.
	rowsPerBuildRound = 8 * rowsPerStep
	// behindPauseFactor is the ratio of pauses to work while a shard is behind.
	behindPauseFactor = 9
	// maxFeedBytes bounds a changeFeed.
	maxFeedBytes = 256 << 20
	// All followers of a view together cover at most this many times its rows, where a shard counts as at least minFollowedRowCount.
	maxFollowedRowFactor = 4
	minFollowedRowCount  = 1 << 16
)

// ErrIndexIncomplete reports that a query's deadline has passed while the view was building an index or reading histories, which continues.
var ErrIndexIncomplete = entry.Errorf(entry.CodeNotReady, "the view is still building an index or reading histories for this query; a retry continues where it stopped")

// DerivedState is a function of the rows of some shards that is too costly for an [Index], such as an [OrderedIndex].
type DerivedState[State any] interface {
	// Update applies changes. It must not wait for a replica, since erased content stays in the state until it returns.
	Update(ctx context.Context, changes *Changes) error
	// Clone returns a copy that later updates do not change. It is called for each query, so it should take constant time.
	Clone() State
}

// Changes lead from the previous update of a DerivedState to Version.
type Changes struct {
	Version *Version
	// Keys are those whose rows may have changed, each once. At first, the rows of the shards arrive over several updates.
	Keys []string
	// RemovedKeys are those of Keys that have lost a row, even one that no update has seen.
	RemovedKeys []string
	// RetriedKeys are the arguments of [Derived.RetryKeys].
	RetriedKeys []string
	// ErasedKeyHashes has the targets of each shard's tombstones, with or without a row.
	ErasedKeyHashes map[entry.ShardName][]entry.KeyHash

	pacer     workPacer
	shards    []*shardView
	positions uint64
}

// YieldProcessor lets the view apply entries. A long update calls it about once a millisecond.
func (c *Changes) YieldProcessor(ctx context.Context) {
	var positions uint64
	isBehind := false
	for _, shard := range c.shards {
		positions, isBehind = positions+shard.appliedPosition.Load(), isBehind || shard.source.IsBehind()
	}
	if isBehind {
		// The update does not pause altogether, since it removes erased content.
		workTime := time.Since(c.pacer.resumedAt)
		if workTime >= maxWorkSlice {
			c.pacer.excludeWait(func() { wait.Sleep(ctx, min(behindPauseFactor*workTime, behindPollInterval)) })
		}
	} else if positions != c.positions {
		// An idle shard needs no processor.
		c.pacer.yieldProcessor(ctx)
	}
	c.positions = positions
}

// changeFeed has one shard's changes since the last round. The table's writer appends to it, and a round takes it under table.indexMutex.
type changeFeed struct {
	follower *follower
	feedContent
}

type feedContent struct {
	// keyBytes has the keys, each of which ends at one of keyEnds.
	keyBytes        []byte
	keyEnds         []keyEnd
	erasedKeyHashes []entry.KeyHash
}

type keyEnd struct {
	offset    int32
	isRemoval bool
}

// addChanges precedes the commit of the staged rows of t.
func (f *changeFeed) addChanges(t *table) {
	if f.follower.ctx.Err() != nil {
		return
	}
	t.store.VisitStaged(func(oldRow, newRow *snapshot.Row) {
		key := newRow.Key
		if len(key) == 0 {
			key = oldRow.Key
		}
		if len(key) != 0 {
			f.keyBytes = append(f.keyBytes, key...)
			f.keyEnds = append(f.keyEnds, keyEnd{int32(len(f.keyBytes)), len(newRow.Key) == 0})
		}
	})
	if f.erasedKeyHashes = append(f.erasedKeyHashes, t.erasedKeyHashes...); len(f.keyBytes)+8*len(f.keyEnds)+len(entry.KeyHash{})*len(f.erasedKeyHashes) > maxFeedBytes {
		f.follower.cancel()
	} else if len(f.keyEnds) != 0 || len(f.erasedKeyHashes) != 0 {
		f.follower.changed.Notify()
	}
}

// feedList has the feeds of one table.
type feedList struct {
	mutex sync.Mutex
	feeds []*changeFeed
}

func (l *feedList) visitFeeds(visit func(*changeFeed)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, feed := range l.feeds {
		visit(feed)
	}
}

func (l *feedList) addFeed(feed *changeFeed) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.feeds = append(l.feeds, feed)
}

func (l *feedList) removeFeed(feed *changeFeed) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.feeds = slices.DeleteFunc(l.feeds, func(other *changeFeed) bool { return other == feed })
}

type follower struct {
	view   *View
	shards []*shardView
	// anyPositions has 0 for each of shards, and feeds one element.
	anyPositions       Positions
	feeds              []*changeFeed
	ctx                context.Context
	cancel             context.CancelFunc
	changed, requested wait.Signal
	// lastQueryTime is guarded by followerSet.mutex.
	lastQueryTime time.Time

	mutex sync.Mutex
	// nextRound is nil unless a query awaits a round that has not begun.
	nextRound   *round
	retriedKeys []string
}

// round is the result of an update. Its fields are set before done is closed.
type round struct {
	done    chan struct{}
	state   any
	version *Version
}

// followerSet has the followers of a View, by name and shards.
type followerSet struct {
	mutex     sync.Mutex
	followers map[string]*follower
}

// Derived is a DerivedState as of Version.
type Derived[State any] struct {
	// State belongs to the caller, who may change it.
	State State
	// Version can be read until Release. Do not release it.
	Version *Version

	pin      *Version
	follower *follower
}

// Release ends the pin of Version. Call it once.
func (d *Derived[State]) Release() { d.pin.Release() }

// RetryKeys passes keys to the next update as Changes.RetriedKeys.
func (d *Derived[State]) RetryKeys(keys []string) {
	d.follower.mutex.Lock()
	defer d.follower.mutex.Unlock()
	d.follower.retriedKeys = append(d.follower.retriedKeys, keys...)
	d.follower.changed.Notify()
}

// ReadDerived returns the state with the given name of the shards in minPositions, as of the call or later. It waits and is refused like [View.Get].
//
// The first call for a name and those shards starts with newState, and reads all rows. If ctx ends meanwhile, the error is
// [ErrIndexIncomplete]. The view then keeps the state current, until states that were read more recently cover four times its rows.
func ReadDerived[State DerivedState[State]](ctx context.Context, v *View, name string, minPositions Positions, newState func() State) (*Derived[State], error) {
	ctx, cancel := v.withReadTimeout(ctx)
	defer cancel()
	var pin *Version
	_, err := v.ReadRows(ctx, minPositions, func(reader *Reader) error {
		for shard := range minPositions {
			// No update can name a row whose key is unknown.
			reader.GetKeyIndex(shard)
		}
		if reader.rebuilt == nil {
			pin = reader.pinVersion()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for {
		current := v.followers.getOrStartFollower(v, name, minPositions, func(f *follower) error {
			state := newState()
			return f.runRounds(state.Update, func() any { return state.Clone() })
		})
		awaited := current.requestRound()
		select {
		case <-awaited.done:
			if maps.Equal(awaited.version.startCounts, pin.startCounts) {
				return &Derived[State]{awaited.state.(State).Clone(), awaited.version, pin, current}, nil
			}
		case <-current.ctx.Done():
		case <-ctx.Done():
			pin.Release()
			return nil, ErrIndexIncomplete
		}
		// This fails if a shard has stopped or started again.
		if err := cmp.Or(pin.ReadRows(ctx, func(*Reader) error { return nil }), current.getFailure()); err != nil {
			pin.Release()
			return nil, err
		}
	}
}

// getFailure returns the error with which the follower has ended, unless it was canceled.
func (f *follower) getFailure() error {
	if err := context.Cause(f.ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (s *followerSet) getOrStartFollower(v *View, name string, positions Positions, run func(*follower) error) *follower {
	shardNames := slices.Sorted(maps.Keys(positions))
	name = fmt.Sprint(name, shardNames)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if f := s.followers[name]; f != nil && f.ctx.Err() == nil {
		f.lastQueryTime = time.Now()
		return f
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	f := &follower{view: v, anyPositions: Positions{}, ctx: ctx, cancel: func() { cancel(nil) }, changed: wait.NewSignal(), requested: wait.NewSignal(), lastQueryTime: time.Now()}
	for _, shardName := range shardNames {
		f.shards, f.feeds = append(f.shards, v.shards.Load().byName[shardName]), append(f.feeds, &changeFeed{follower: f})
		f.anyPositions[shardName] = 0
	}
	if s.followers == nil {
		s.followers = map[string]*follower{}
	}
	s.followers[name] = f
	s.evictFollowers(v)
	isStarted := v.StartTask(fmt.Sprintf("follower %p", f), func(taskContext context.Context) {
		defer context.AfterFunc(taskContext, f.cancel)()
		cancel(run(f))
	})
	if !isStarted {
		cancel(entry.Errorf(entry.CodeClosed, "the view is closed"))
	}
	return f
}

// evictFollowers ends those with the earliest queries, until the others are within maxFollowedRowFactor.
func (s *followerSet) evictFollowers(v *View) {
	maps.DeleteFunc(s.followers, func(_ string, f *follower) bool { return f.ctx.Err() != nil })
	rowCounts, remainingCount := map[*shardView]int{}, 0
	for _, shard := range v.shards.Load().byName {
		rowCounts[shard] = shard.table.store.GetUsage().RowCount
		remainingCount += maxFollowedRowFactor * max(rowCounts[shard], 4*minFollowedRowCount)
	}
	for _, f := range slices.SortedFunc(maps.Values(s.followers), func(a, b *follower) int { return b.lastQueryTime.Compare(a.lastQueryTime) }) {
		for _, shard := range f.shards {
			remainingCount -= max(rowCounts[shard], minFollowedRowCount)
		}
		if remainingCount < 0 {
			f.cancel()
		}
	}
}

func (f *follower) requestRound() *round {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.nextRound == nil {
		f.nextRound = &round{done: make(chan struct{})}
	}
	f.requested.Notify()
	return f.nextRound
}

// runRounds returns when the follower ends.
func (f *follower) runRounds(update func(context.Context, *Changes) error, clone func() any) error {
	for index, shard := range f.shards {
		shard.table.feeds.addFeed(f.feeds[index])
		defer shard.table.feeds.removeFeed(f.feeds[index])
	}
	// A row that is created after these positions is in the feed.
	startPositions, err := f.view.ReadRows(f.ctx, f.anyPositions, func(*Reader) error { return nil })
	if err != nil {
		return err
	}
	for _, shard := range f.shards {
		for keyHashes := range shard.listKeyHashes(startPositions[shard.name], rowsPerBuildRound) {
			if _, err := f.runRound(update, shard, keyHashes); err != nil {
				return err
			}
		}
	}
	for {
		f.mutex.Lock()
		awaited := f.nextRound
		f.nextRound = nil
		f.mutex.Unlock()
		version, err := f.runRound(update, nil, nil)
		if err != nil {
			return err
		}
		if awaited != nil {
			awaited.state, awaited.version = clone(), version
			close(awaited.done)
		}
		if err := f.waitForWork(); err != nil {
			return err
		}
	}
}

// waitForWork returns at a query, or roundInterval after a change.
func (f *follower) waitForWork() error {
	var elapsed <-chan time.Time
	for changed := f.changed; ; changed, elapsed = nil, time.After(roundInterval) {
		select {
		case <-changed:
		case <-elapsed:
			return nil
		case <-f.requested:
			return nil
		case <-f.ctx.Done():
			return f.ctx.Err()
		}
	}
}

// runRound calls update with the changes since the last round, and with the rows of keyHashes in scanned. It returns the version, released.
func (f *follower) runRound(update func(context.Context, *Changes) error, scanned *shardView, keyHashes []entry.KeyHash) (*Version, error) {
	changes := &Changes{ErasedKeyHashes: map[entry.ShardName][]entry.KeyHash{}, shards: f.shards, pacer: workPacer{resumedAt: time.Now()}}
	f.mutex.Lock()
	changes.RetriedKeys, f.retriedKeys = f.retriedKeys, nil
	f.mutex.Unlock()
	contents, err := f.takeFeeds(changes)
	if err != nil {
		return nil, err
	}
	defer changes.Version.Release()
	isListed := make(map[string]bool, len(keyHashes))
	addKey := func(key []byte) {
		if len(key) != 0 && !isListed[string(key)] {
			changes.Keys = append(changes.Keys, string(key))
			isListed[changes.Keys[len(changes.Keys)-1]] = true
		}
	}
	for index, content := range contents {
		changes.ErasedKeyHashes[f.shards[index].name] = content.erasedKeyHashes
		start := int32(0)
		for _, end := range content.keyEnds {
			if addKey(content.keyBytes[start:end.offset]); end.isRemoval {
				changes.RemovedKeys = append(changes.RemovedKeys, string(content.keyBytes[start:end.offset]))
			}
			start = end.offset
		}
	}
	for index, keyHash := range keyHashes {
		addKey(scanned.readRow(keyHash).Key)
		if index%rowsPerStep == 0 {
			changes.YieldProcessor(f.ctx)
		}
	}
	return changes.Version, cmp.Or(update(f.ctx, changes), f.ctx.Err())
}

// takeFeeds empties the feeds, and sets changes.Version to the version that they lead to.
func (f *follower) takeFeeds(changes *Changes) (contents []feedContent, _ error) {
	for f.ctx.Err() == nil {
		var sweepDone <-chan struct{}
		// Unlike a query, this continues while the view is stale.
		positions, _ := (&Reader{view: f.view}).readFrozen(f.shards, f.anyPositions, func(reader *Reader) error {
			for _, shard := range f.shards {
				// The feed lacks the expired rows that the sweep has not removed.
				if sweepDone = shard.table.sweep.done; sweepDone != nil {
					return nil
				}
			}
			changes.Version = reader.pinVersion()
			for _, feed := range f.feeds {
				contents, feed.feedContent = append(contents, feed.feedContent), feedContent{}
			}
			return nil
		})
		switch {
		case positions == nil:
			// A shard serves no position while it replays up to the tombstone of a stub.
			wait.Sleep(f.ctx, roundInterval)
		case sweepDone == nil:
			return contents, nil
		default:
			select {
			case <-sweepDone:
			case <-f.ctx.Done():
			}
		}
	}
	return nil, f.ctx.Err()
}

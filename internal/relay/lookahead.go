package relay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// lookaheadTimeout bounds one lookahead, and lookaheadInterval follows it.
	lookaheadTimeout  = 20 * time.Second
	lookaheadInterval = time.Second
	// maxLookaheadTargets bounds a lookahead's memory to about 100 MiB.
	maxLookaheadTargets = 1 << 20
)

// lookahead lets a relay that is far behind enforce the restrictions that it has not reached, so that it
// need not stop serving. Up to position, it withholds the pages with erased content, serves no chunk from
// its disk, and leaves the check of every reader to a replica.
type lookahead struct {
	isRunning atomic.Bool
	position  atomic.Uint64

	// mutex is held while pages are published.
	mutex sync.Mutex
	// erasures has the tombstones between the relay's position and position.
	erasures    snapshot.Erasures
	targetCount int
}

// hasErasedContent requires l.mutex.
func (l *lookahead) hasErasedContent(records []verifier.Record) bool {
	return !l.erasures.IsEmpty() && slices.ContainsFunc(records, func(record verifier.Record) bool {
		return slices.ContainsFunc(record.Entry.Events, func(event entry.Event) bool {
			return !event.IsStub() && l.erasures.FindTombstone(&snapshot.Row{KeyHash: event.KeyHash, FirstPosition: record.Position, LastPosition: record.Position}) != 0
		})
	})
}

// releaseReached requires l.mutex.
func (l *lookahead) releaseReached(judgedPosition uint64) {
	if judgedPosition >= l.position.Load() {
		l.erasures, l.targetCount = snapshot.Erasures{}, 0
	}
}

// startLookaheadIfAging follows new pages, so an idle or disconnected relay makes no request.
func (s *RelayedShard) startLookaheadIfAging() {
	if !s.readers.staleness.IsAging() || s.readers.lookahead.isRunning.Swap(true) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), lookaheadTimeout)
		defer cancel()
		// After a failure the relay becomes stale, which its subscribers and its probe report.
		_ = s.runLookahead(ctx)
		time.AfterFunc(lookaheadInterval, func() { s.readers.lookahead.isRunning.Store(false) })
	}()
}

// runLookahead confirms the relay, once it enforces every restriction that was saved before the call.
func (s *RelayedShard) runLookahead(ctx context.Context) error {
	l, requestedAt := &s.readers.lookahead, time.Now()
	head, err := s.relay.client.GetConfirmedHead(ctx, s.name, 0)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	from, targetCount := max(s.readers.judgedPosition.Load(), l.position.Load())+1, l.targetCount
	l.mutex.Unlock()
	tombstones := map[uint64]*entry.Tombstone{}
	for record, err := range s.relay.client.FindRecords(ctx, s.name, client.Query{Kind: entry.KindTombstone, From: from, To: head.Size}) {
		if err != nil {
			return err
		}
		if targetCount += len(record.Entry.Tombstone.Targets); targetCount > maxLookaheadTargets {
			return entry.Errorf(entry.CodeLimitExceeded, "the tombstones from position %d have more than %d targets", from, maxLookaheadTargets)
		}
		tombstones[record.Position] = record.Entry.Tombstone
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for position, tombstone := range tombstones {
		l.erasures.AddTombstone(position, tombstone)
		l.targetCount += len(tombstone.Targets)
	}
	if l.position.Store(max(l.position.Load(), head.Size)); len(tombstones) != 0 {
		s.feed.DropPages()
		s.chunks.clear()
	}
	s.readers.staleness.AddConfirmation(requestedAt, 0)
	return nil
}

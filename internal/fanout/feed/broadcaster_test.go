package feed

import (
	"context"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

type firstOfThreeReplicas struct{ Replica }

func (firstOfThreeReplicas) GetSetIndex() (int, int)             { return 0, 3 }
func (firstOfThreeReplicas) GetFeatureLevel() entry.FeatureLevel { return entry.LatestFeatureLevel }

// A member keeps the tree IDs of its first assignment, so it must not get those of a goroutine that is exiting.
func TestExitingBroadcasterAssignsNoTrees(t *testing.T) {
	authorize := func(context.Context, transport.Peer) error { return nil }
	for attempt := range 2000 {
		b := &NewServer(DefaultEgressBytesPerSecond).AddFeed("nl/test", Options{Admit: authorize, Authorize: authorize, Replica: firstOfThreeReplicas{}}).broadcaster
		joined := newMember(transport.Peer{}, nil, 1, func(error) {})
		var goroutines sync.WaitGroup
		b.isRunning = true
		goroutines.Go(func() { b.sendWhileMembersRemain(1) })
		for hasJoined := false; !hasJoined; {
			b.mutex.Lock()
			if hasJoined = !b.isRunning; hasJoined {
				b.memberSet.addMember(joined)
			}
			b.mutex.Unlock()
		}
		if goroutines.Wait(); joined.assignment.Load() != nil {
			t.Fatalf("attempt %d: a member that joined after isRunning was cleared got the assignment %v, expected none", attempt, joined.assignment.Load())
		}
	}
}

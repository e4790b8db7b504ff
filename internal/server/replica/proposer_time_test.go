package replica

import (
	"testing"
	"time"
)

func TestProposalWithoutRecordsBoundsLaterTimestamps(t *testing.T) {
	group := newInstantGroup(t)
	leader := group.replicas[1]
	proposeAt := func(peerClock int64) int64 {
		for peer := NodeID(2); peer <= 3; peer++ {
			if err := leader.config.Monitor.ReceivePing(peer, appendNumbers([]byte{formatVersion, reservedFlagMask}, uint64(peerClock), 0)); err != nil {
				t.Fatal(err)
			}
		}
		if leader.refreshPeers(); !leader.propose(nil, nil) {
			t.Fatal("the leader did not propose")
		}
		return leader.proposer.proposals[leader.log.getLastIndex()].timestamp
	}
	first := proposeAt(leader.now.Wall)
	for range 3 {
		group.advanceTime(busyTickInterval)
	}
	if second := proposeAt(first - time.Minute.Microseconds()); second < first {
		t.Errorf("the second proposal has timestamp %d, expected at least %d", second, first)
	}
}

package feed

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

func TestRecoveredMemberDisplacesAnOverloadedRelayInOneTreeAtATime(t *testing.T) {
	const stripeCount, step = 6, 50 * time.Millisecond
	start := time.Unix(1_800_000_000, 0)
	recovered := &member{machineHash: 4, load: loadEstimate{overloadedAt: start.Add(-penaltyDuration)}}
	relay := &member{load: loadEstimate{peak: 1, overloadedAt: start}}
	relay.assignment.Store(&api.TreeAssignment{Trees: []*api.TreeEdges{{Children: []*api.TreeChild{{}}}}})
	// displacedAt has the last time at which each stripe's tree would have taken the recovered member.
	displacedAt := map[int]time.Time{}
	for now := start; now.Before(start.Add(2 * stripeCount * turnDuration)); now = now.Add(step) {
		for stripe := range stripeCount {
			if recovered.getRank(0, stripe, stripeCount, now) >= relay.getRank(0, stripe, stripeCount, now) {
				continue
			}
			displacedAt[stripe] = now
			for other, otherTime := range displacedAt {
				if other != stripe && now.Sub(otherTime) <= transport.TreeReportInterval {
					t.Fatalf("the trees of stripes %d and %d take the member %s apart, before it can report the first", other, stripe, now.Sub(otherTime))
				}
			}
		}
	}
	if len(displacedAt) != stripeCount {
		t.Errorf("%d trees can take the member, expected %d", len(displacedAt), stripeCount)
	}
}

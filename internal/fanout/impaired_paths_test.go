package fanout

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// spareStripeCount is the number of stripes of three replicas that a view can do without.
const spareStripeCount = 2

func TestViewLeavesThreeSlowLinks(t *testing.T) {
	runSimulation(t, 96, func(s *simulation) {
		relays := s.listRelays()
		leaf := s.views[slices.IndexFunc(s.views, func(view *process) bool { return !slices.Contains(relays, view) })]
		var parents []*process
		s.update(func() {
			s.onFrame = func(from *process, to netip.Addr, frame []byte) []byte {
				if to == leaf.Address && len(parents) <= spareStripeCount && slices.Contains(relays, from) && !slices.Contains(parents, from) {
					parents = append(parents, from)
					from.LimitLink(leaf.Machine, 3e6)
				}
				return frame
			}
		})
		positions := s.publishPages(time.Second)
		s.requireMaxDelay(stripedDelay, positions, leaf)
		var err error
		if delay := slices.Max(s.listSlowestDelays(positions)); delay > 2*stripedDelay {
			err = fmt.Errorf("a page took %s to reach the view behind the slow links; below 2 s: %t", delay, delay < 2*time.Second)
		}
		testutil.ExpectFailure(t, "behind the slow links; below 2 s: true", err)
	})
}

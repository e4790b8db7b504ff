package fanout

import (
	"fmt"
	"math/bits"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// spareStripeCount is the number of stripes of three replicas that a view can do without.
const spareStripeCount = 2

// impairedPaths records which stripes have reached each view through a starved machine or a limited link.
type impairedPaths struct {
	*simulation
	isLimited map[[2]netip.Addr]bool
	// stripes has a bit for each such stripe.
	stripes map[netip.Addr]uint
}

func (s *simulation) traceImpairedPaths(starved []*process) *impairedPaths {
	paths := &impairedPaths{s, map[[2]netip.Addr]bool{}, map[netip.Addr]uint{}}
	s.update(func() {
		s.onFrame = func(from *process, to netip.Addr, frame []byte) []byte {
			if isFragment(frame) {
				bit := uint(1) << testutil.Must(code.ParseFragment(frame[transport.FrameHeaderBytes:])).Index
				if slices.Contains(starved, from) || paths.isLimited[[2]netip.Addr{from.Address, to}] || paths.stripes[from.Address]&bit != 0 {
					paths.stripes[to] |= bit
				}
			}
			return frame
		}
	})
	return paths
}

func (p *impairedPaths) limitLink(from, to *process, bytesPerSecond float64) {
	p.update(func() { p.isLimited[[2]netip.Addr{from.Address, to.Address}] = true })
	from.LimitLink(to.Machine, bytesPerSecond)
}

func (p *impairedPaths) listViewsWithoutSpareStripes() (views []*process) {
	p.update(func() {
		views = slices.DeleteFunc(slices.Clone(p.views), func(view *process) bool { return bits.OnesCount(p.stripes[view.Address]) <= spareStripeCount })
	})
	p.t.Logf("%d views have more than %d impaired stripes", len(views), spareStripeCount)
	return views
}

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
			err = fmt.Errorf("a page took %s to reach the view behind the slow links", delay)
		}
		testutil.ExpectFailure(t, "to reach the view behind the slow links", err)
	})
}

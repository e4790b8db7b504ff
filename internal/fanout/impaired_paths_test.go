package fanout

import (
	"math/bits"
	"net/netip"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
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
			if len(frame) < transport.FrameHeaderBytes || !isFragment(frame) {
				return frame
			}
			// A large write is split inside a frame, whose parts do not parse.
			if fragment, err := code.ParseFragment(frame[transport.FrameHeaderBytes:]); err == nil {
				bit := uint(1) << fragment.Index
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

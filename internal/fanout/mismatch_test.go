package fanout

import (
	"net/netip"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestViewsCountTheFragmentsOfAReplicaWithAnotherEncoding(t *testing.T) {
	runSimulation(t, 19, func(s *simulation) {
		for _, view := range s.views {
			if count := view.server.GetStatistics().MismatchedFragmentCount; count != 0 {
				t.Errorf("view %d counts %d mismatches while the replicas agree", view.index, count)
			}
		}
		s.update(func() {
			s.onFrame = func(from *process, _ netip.Addr, frame []byte) []byte {
				if from == s.replicas[0] && isFragment(frame) {
					// The last hash is that of another replica's fragment, so this one stays valid.
					descriptor := testutil.Must(code.ParseFragment(frame[transport.FrameHeaderBytes:])).Descriptor
					descriptor[len(descriptor)-1] ^= 1
				}
				return frame
			}
		})
		positions := s.publishPages(500 * time.Millisecond)
		s.requireMaxDelay(stripedDelay, positions)
		for _, view := range s.views {
			if count := view.server.GetStatistics().MismatchedFragmentCount; count < uint64(len(positions)) {
				t.Errorf("view %d counts %d mismatches, expected at least one for each of %d pages", view.index, count, len(positions))
			}
		}
	})
}

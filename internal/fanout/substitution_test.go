package fanout

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// substitutionTime covers two reports of the members, and their connections to new parents.
const substitutionTime = 750 * time.Millisecond

// listSentStripes returns a bit for each stripe that each replica sends.
func (s *simulation) listSentStripes() (stripes [replicaCount]uint) {
	s.update(func() {
		s.onFrame = func(from *process, _ netip.Addr, frame []byte) []byte {
			if isFragment(frame) && !slices.Contains(s.views, from) {
				stripes[from.index] |= 1 << testutil.Must(code.ParseFragment(frame[transport.FrameHeaderBytes:])).Index
			}
			return frame
		}
	})
	s.publishPages(5 * pageInterval)
	s.update(func() { s.onFrame = nil })
	return stripes
}

// The model has, for the index of the replica that is down, the stripes that each replica sends.
func TestReplicasSendTheStripesOfTheOneThatIsDownUntilItReturns(t *testing.T) {
	normal := [replicaCount]uint{0b000011, 0b001100, 0b110000}
	model := [replicaCount][replicaCount]uint{{0, 0b001101, 0b110010}, {0b001011, 0, 0b110100}, {0b010011, 0b101100, 0}}
	runSimulation(t, 19, func(s *simulation) {
		requireStripes := func(step string, expected [replicaCount]uint) {
			if actual := s.listSentStripes(); actual != expected {
				t.Errorf("%s, the replicas send the stripes %06b, expected %06b", step, actual, expected)
			}
		}
		for round, index := range rand.New(rand.NewPCG(s.seed, 3)).Perm(replicaCount) {
			expected := model[index]
			if s.featureLevel.Store(0); round == 0 {
				s.featureLevel.Store(uint32(entry.FeatureLevelCustodyControls - 1))
				expected = normal
				expected[index] = 0
			}
			s.replicas[index].stop()
			s.publishPages(substitutionTime)
			requireStripes(fmt.Sprintf("in round %d, with replica %d down", round, index), expected)
			returned := s.startProcess(s.replicas[index].Machine, index, true)
			defer returned.stop()
			s.publishPages(3 * time.Second)
			requireStripes(fmt.Sprintf("after replica %d has returned", index), normal)
		}
	})
}

func TestPausedRelayDelaysNoViewWhileAReplicaIsDown(t *testing.T) {
	for name, injectFault := range map[string]func(*process){"killed": (*process).stop, "paused": func(replica *process) { replica.Stall(5 * time.Second) }} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, viewCount, func(s *simulation) {
				injectFault(s.replicas[0])
				s.publishPages(substitutionTime)
				paused := s.listRelays()[0]
				paused.Stall(3 * time.Second)
				s.requireUnnoticedFault(paused)
			})
		})
	}
}

func TestRevokedReaderGetsNoSubstitutedStripe(t *testing.T) {
	runSimulation(t, 19, func(s *simulation) {
		s.replicas[0].stop()
		s.publishPages(substitutionTime)
		revoked, lastAllowed := s.views[len(s.views)-1], s.state.GetPosition()
		// The reader keeps its streams open.
		revoked.Stall(time.Minute)
		s.update(func() {
			s.revokedKey = getKey(revoked.Address)
			s.onFrame = func(from *process, to netip.Addr, frame []byte) []byte {
				if to == revoked.Address && isFragment(frame) && testutil.Must(code.ParseFragment(frame[transport.FrameHeaderBytes:])).First > lastAllowed {
					t.Errorf("%s sent a fragment to the reader that was revoked after position %d", from.getName(), lastAllowed)
				}
				return frame
			}
		})
		s.requireMaxDelay(stripedDelay, s.publishPages(100*time.Millisecond))
	})
}

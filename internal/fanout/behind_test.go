package fanout

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// slowDownMachines stops each of views for 20 to 50 ms at a time, for half of the time.
func (s *simulation) slowDownMachines(views []*process) {
	for _, view := range views {
		s.goroutines.Go(func() {
			random := rand.New(rand.NewPCG(s.seed, uint64(view.index)))
			drawDuration := func() time.Duration { return time.Duration(20+random.IntN(31)) * time.Millisecond }
			for stallTime := time.Duration(0); wait.Sleep(view.ctx, stallTime+drawDuration()); view.Stall(stallTime) {
				stallTime = drawDuration()
			}
		})
	}
}

func setVerificationTimes(views []*process, duration time.Duration) {
	for _, view := range views {
		view.verificationTime.Store(int64(duration))
	}
}

// measureReceivedCopies returns how many times the mean of views received the bytes of the pages of duration.
func (s *simulation) measureReceivedCopies(views []*process, duration time.Duration) (positions []uint64, copyCount float64) {
	byteCount := 0
	s.update(func() {
		s.onFrame = func(_ *process, to netip.Addr, frame []byte) []byte {
			if slices.ContainsFunc(views, func(view *process) bool { return view.Address == to }) {
				byteCount += len(frame)
			}
			return frame
		}
	})
	positions = s.publishPages(duration)
	s.update(func() { s.onFrame = nil })
	return positions, float64(byteCount) / float64(len(views)*len(positions)*pageBytes)
}

func TestThirdOfSlowMachinesDelaysTheOthersOnlyUntilTheyStopRelaying(t *testing.T) {
	runSimulation(t, 45, func(s *simulation) {
		slow := s.views[:len(s.views)/3]
		setVerificationTimes(s.views, 4*time.Millisecond)
		s.slowDownMachines(slow)
		setVerificationTimes(slow, 13*time.Millisecond)
		during := s.publishPages(2500 * time.Millisecond)
		afterwards, copyCount := s.measureReceivedCopies(slow, time.Second)
		if copyCount > 1.3 {
			t.Errorf("a view that is behind received %.2f copies of the pages, expected at most 1.3 without the spare stripes", copyCount)
		}
		if count := len(slices.DeleteFunc(s.listRelays(), func(relay *process) bool { return !slices.Contains(slow, relay) })); count > 0 {
			t.Errorf("%d of the %d slow views relay", count, len(slow))
		}
		s.requireMaxDelay(4*stripedDelay, during, slow...)
		s.requireMaxDelay(stripedDelay, afterwards, slow...)
		s.requireNoRepair(s.views...)
	})
}

func (s *simulation) requireNoRepair(views ...*process) {
	s.t.Helper()
	for _, view := range views {
		if count := view.repairCount.Load(); count > 0 {
			s.t.Errorf("view %d started %d repairs, expected none", view.index, count)
		}
	}
}

func TestViewThatIsBehindTakesTheSpareStripesOnlyWhenItNeedsThem(t *testing.T) {
	for name, end := range map[string]func(s *simulation, slow *process){
		"it catches up": func(s *simulation, slow *process) {
			setVerificationTimes([]*process{slow}, 0)
			s.publishPages(1500 * time.Millisecond)
		},
		"a replica fails": func(s *simulation, _ *process) {
			s.featureLevel.Store(uint32(entry.FeatureLevelCustodyControls - 1))
			s.replicas[0].stop()
			s.publishPages(500 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 19, func(s *simulation) {
				slow := s.views[0]
				setVerificationTimes([]*process{slow}, 13*time.Millisecond)
				s.publishPages(3 * time.Second)
				if stripes := s.listReceivedStripes(slow); !slices.Equal(stripes, []int{0, 1, 2, 3}) {
					t.Errorf("the view receives stripes %v while it is behind, expected only the first four", stripes)
				}
				end(s, slow)
				if stripes := s.listReceivedStripes(slow); !slices.Contains(stripes, 4) || !slices.Contains(stripes, 5) {
					t.Errorf("the view receives stripes %v, expected 4 and 5 among them", stripes)
				}
				s.requireUnnoticedFault(slow)
				s.requireNoRepair(slow)
			})
		})
	}
}

func (s *simulation) listReceivedStripes(view *process) (stripes []int) {
	s.update(func() {
		s.onFrame = func(_ *process, to netip.Addr, frame []byte) []byte {
			if to == view.Address && isFragment(frame) {
				stripes = append(stripes, testutil.Must(code.ParseFragment(frame[transport.FrameHeaderBytes:])).Index)
			}
			return frame
		}
	})
	s.publishPages(10 * pageInterval)
	s.update(func() { s.onFrame = nil })
	slices.Sort(stripes)
	return slices.Compact(stripes)
}

func TestLeafNamesTheSenderOfAnAlteredFragmentAndNeedsNoRepair(t *testing.T) {
	for name, verificationTime := range map[string]time.Duration{"current": 0, "with a backlog": 11 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 19, func(s *simulation) {
				s.startViewAt(s.state.GetPosition(), false)
				leaf, culprit := s.views[len(s.views)-1], (*process)(nil)
				setVerificationTimes([]*process{leaf}, verificationTime)
				s.publishPages(time.Second)
				s.update(func() {
					isAltered := map[uint64]bool{}
					s.onFrame = func(from *process, to netip.Addr, frame []byte) []byte {
						if to != leaf.Address || !isFragment(frame) {
							return frame
						}
						// The earliest stripe is one of those that are decoded.
						fragment := testutil.Must(code.ParseFragment(frame[transport.FrameHeaderBytes:]))
						if culprit = cmp.Or(culprit, from); from == culprit && !isAltered[fragment.First] {
							isAltered[fragment.First] = true
							fragment.Data[len(fragment.Data)/2] ^= 1
						}
						return frame
					}
				})
				positions := s.publishPages(500 * time.Millisecond)
				s.requireMaxDelay(stripedDelay+20*verificationTime, positions)
				if expected := []string{culprit.getName()}; !slices.Equal(slices.Compact(s.alarmSources), expected) {
					t.Errorf("alarms name %v, expected %v", s.alarmSources, expected)
				}
				s.requireNoRepair(leaf)
			})
		})
	}
}

package fanout

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/simnet"
)

const (
	// Pages of lightPageBytes are about 1.5 MB/s, of which one replica can send a copy to each of viewCount views within its budget.
	lightPageBytes = 200
	// verdictTime covers the timeout of a probe, and the new assignments.
	verdictTime = 6 * time.Second
	// repairDelay bounds a page that a view gets by a repair from a replica.
	repairDelay = 450 * time.Millisecond
)

// addMachines returns count machines on which no view runs yet.
func (s *simulation) addMachines(count int) (machines []*simnet.Machine) {
	for range count {
		machines = append(machines, s.network.AddMachine())
	}
	return machines
}

// startViewsWithPorts starts a view on each of machines, and then blocks the ports of the first blockedCount.
func (s *simulation) startViewsWithPorts(machines []*simnet.Machine, blockedCount int, blockPort func(*process)) {
	for _, machine := range machines {
		s.startViewOn(machine, s.state.GetPosition(), true)
	}
	for _, view := range s.views[:blockedCount] {
		blockPort(view)
	}
}

// portFaults makes a view's port unreachable for other views.
var portFaults = map[string]func(*process){
	"firewall": func(view *process) {
		for _, other := range view.views {
			other.SetDropsDials(view.Machine, true)
		}
	},
	"loopback listener": func(view *process) { view.Listen(nil) },
}

// listNamedRelays returns the views that any replica reports as unreachable.
func (s *simulation) listNamedRelays() (named []*process) {
	for _, view := range s.views {
		if slices.ContainsFunc(s.replicas, func(replica *process) bool {
			return slices.Contains(replica.feed.ListUnreachableRelays(), view.getName())
		}) {
			named = append(named, view)
		}
	}
	return named
}

func (s *simulation) countReplicaBytes() (byteCount int) {
	for _, replica := range s.replicas {
		byteCount += replica.GetSentBytes()
	}
	return byteCount
}

func (s *simulation) disconnectMachine(lost *process) {
	for _, other := range slices.Concat(s.views, s.replicas) {
		lost.Partition(other.Machine, time.Hour)
	}
}

func TestViewsStayCurrentIfNoRelayIsReachableAndReplicasNameThem(t *testing.T) {
	for name, blockPort := range portFaults {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation) {
				s.publishPagesOfSize(lightPageBytes, time.Second)
				s.startViewsWithPorts(s.addMachines(viewCount), viewCount, blockPort)
				positions := s.publishPagesOfSize(lightPageBytes, verdictTime)
				// Whole pages are one copy for each view, and all stripes would be one and a half.
				sentBytes := -s.countReplicaBytes()
				pageCount := len(s.publishPagesOfSize(4*lightPageBytes, time.Second))
				if sentBytes += s.countReplicaBytes(); sentBytes > pageCount*len(s.pages[len(s.pages)-1])*viewCount*5/4 {
					t.Errorf("the replicas sent %d bytes for %d pages of %d bytes and %d views", sentBytes, pageCount, len(s.pages[len(s.pages)-1]), viewCount)
				}
				if count := len(s.listNamedRelays()); count != viewCount {
					t.Errorf("the replicas name %d relays, expected all %d", count, viewCount)
				}
				s.requireMaxDelay(2*stripedDelay, positions)
			})
		})
	}
}

func TestUnreachableViewsAmongOthersCostNoDelayOrTraffic(t *testing.T) {
	for name, blockPort := range portFaults {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation) {
				s.startViewsWithPorts(s.addMachines(viewCount+viewCount/2), viewCount/2, blockPort)
				s.publishPages(2 * time.Second)
				s.requireUnnoticedFault()
				if named := s.listNamedRelays(); len(named) > 0 {
					t.Errorf("the replicas name %d relays, although those cost them nothing", len(named))
				}
			})
		})
	}
}

func TestLostThirdOfTheViewsDelaysTheOthersOnlyBriefly(t *testing.T) {
	const count = 56
	for name, test := range map[string]struct {
		byteCount int
		maxDelay  time.Duration
	}{
		"light load": {lightPageBytes, repairDelay},
		"peak load":  {pageBytes, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, count, func(s *simulation) {
				s.publishPagesOfSize(test.byteCount, time.Second)
				var lost []*process
				for _, index := range rand.New(rand.NewPCG(s.seed, 1)).Perm(count)[:count/3] {
					lost = append(lost, s.views[index])
					s.disconnectMachine(s.views[index])
				}
				during := s.publishPagesOfSize(test.byteCount, time.Second)
				later := s.publishPagesOfSize(test.byteCount, 2*time.Second)
				for _, view := range lost {
					view.cancel()
				}
				s.requireMaxDelay(stripedDelay, later)
				s.requireMaxDelay(test.maxDelay, during)
			})
		})
	}
}

// The model is the set of ordered pairs of views that cannot connect. Replicas can dial no view.
func TestViewsStayCurrentWithRandomUnreachableSubsets(t *testing.T) {
	const count = 24
	for seed := *defaultSeed; seed < *defaultSeed+4; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runSeededSimulation(t, seed, 0, func(s *simulation) {
				s.publishPagesOfSize(lightPageBytes, time.Second)
				random, machines := rand.New(rand.NewPCG(seed, 2)), s.addMachines(count)
				blockedPairs := drawBlockedPairs(random, count)
				setFirewall := func(dropsDials bool) {
					for pair := range blockedPairs {
						machines[pair.from].SetDropsDials(machines[pair.to], dropsDials)
					}
				}
				setFirewall(true)
				s.startViewsWithPorts(machines, 0, nil)
				positions := s.publishPagesOfSize(lightPageBytes, verdictTime+2*time.Second)
				named := s.listNamedRelays()
				for _, view := range s.views {
					blockedCount := 0
					for from := range count {
						if blockedPairs[viewPair{from, view.index}] {
							blockedCount++
						}
					}
					if isNamed := slices.Contains(named, view); isNamed && blockedCount == 0 || len(named) > 0 && !isNamed && blockedCount == count-1 {
						t.Errorf("%d of %d views cannot reach view %d, and the replicas name it: %t", blockedCount, count-1, view.index, isNamed)
					}
				}
				s.requireMaxDelay(repairDelay, positions)

				// Without the firewall, the stripes carry the peak load again.
				setFirewall(false)
				time.Sleep(time.Minute)
				s.publishPagesOfSize(lightPageBytes, 2*time.Second)
				s.requireUnnoticedFault()
				if named := s.listNamedRelays(); len(named) > 0 {
					t.Errorf("the replicas still name %d relays", len(named))
				}
			})
		})
	}
}

// viewPair has the indexes of a view that dials, and of its target.
type viewPair struct{ from, to int }

// drawBlockedPairs combines views that accept no connection, views that open none, two separated sites, and single pairs.
func drawBlockedPairs(random *rand.Rand, count int) map[viewPair]bool {
	drawSubset := func() (indexes []int) { return random.Perm(count)[:random.IntN(2)*random.IntN(count+1)] }
	inbound, outbound, site, pairShare := drawSubset(), drawSubset(), drawSubset(), random.Float64()/10
	pairs := map[viewPair]bool{}
	for from := range count {
		for to := range count {
			isSeparated := slices.Contains(site, from) != slices.Contains(site, to)
			if from != to && (slices.Contains(inbound, to) || slices.Contains(outbound, from) || isSeparated || random.Float64() < pairShare) {
				pairs[viewPair{from, to}] = true
			}
		}
	}
	return pairs
}

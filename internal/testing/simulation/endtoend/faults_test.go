package endtoend

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

var (
	firstSeed = flag.Uint64("first-seed", 2, "first seed of TestConsumersDeliverExactlyTheReceiptsUnderFaults")
	seedCount = flag.Uint64("seed-count", 1, "number of seeds")
)

const (
	writerCount = 4
	relayCount  = 6
	// slowLinkBytesPerSecond is more than one Writer sends, and less than the shard's rate.
	slowLinkBytesPerSecond = 60_000
)

// simulation is one seed's run.
type simulation struct {
	*cluster
	random      *rand.Rand
	relays      []*reader
	killedRelay *reader
}

func TestConsumersDeliverExactlyTheReceiptsUnderFaults(t *testing.T) {
	testutil.SkipIfShort(t)
	// The seeds cannot run in parallel, because they share transport.Network.
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runSimulation(t, seed, func(t *testing.T) {
				s := &simulation{cluster: startCluster(t), random: rand.New(rand.NewPCG(seed, 0))}
				s.run()
			})
		})
	}
}

func (s *simulation) run() {
	// These grants precede the faults, because a replica that lags refuses a key that it does not know.
	var lateSigners []*entry.Signer
	for range s.nodes {
		lateSigners = append(lateSigners, s.grantNewKey(entry.PermissionRead))
	}
	for index := range relayCount {
		s.relays = append(s.relays, s.startReader(fmt.Sprintf("relay-%d", index), s.grantNewKey(entry.PermissionRead), true, client.ConsumerOptions{}))
	}
	readers := append(slices.Clone(s.relays), s.startReader("consumer", s.grantNewKey(entry.PermissionRead), false, client.ConsumerOptions{}))
	saved := s.appendDuring(s.injectFaults)
	// These show what each replica has stored, including what it fetched to catch up.
	s.waitForLeader()
	for index, member := range s.nodes {
		readers = append(readers, s.startReader("consumer-of-"+member.name, lateSigners[index], false, client.ConsumerOptions{Node: member.name}))
	}
	// The last position follows any second copy of an event.
	last, err := s.administrator.CreateCheckpoint(s.t.Context(), shard)
	testutil.RequireNoError(s.t, err)
	for _, current := range readers {
		if current != s.killedRelay {
			s.waitUntil(fmt.Sprintf("%s delivers position %d", current.name, last.Position), func() bool { return current.getPosition() >= last.Position })
		}
		testutil.RequireNoError(s.t, current.compareEvents(saved))
	}
	s.logger.Info("the run has ended", "event_count", len(saved))
}

// appendDuring runs the Writers while action runs, and returns their events by position.
func (s *simulation) appendDuring(action func()) []loggedEvent {
	comparePositions := func(a, b loggedEvent) int { return cmp.Compare(a.Position, b.Position) }
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	savedByWriter := make([][]loggedEvent, writerCount)
	for index := range writerCount {
		added, logClient := s.startClient(fmt.Sprintf("writer-%d", index), s.grantNewKey(entry.PermissionAppend))
		writers.Go(func() {
			saved := s.runWriter(ctx, added.name, logClient)
			if len(saved) == 0 || !slices.IsSortedFunc(saved, comparePositions) {
				s.t.Errorf("%s has %d receipts, expected some, in the order of its appends", added.name, len(saved))
			}
			savedByWriter[index] = saved
		})
	}
	action()
	cancel()
	writers.Wait()
	return slices.SortedFunc(slices.Values(slices.Concat(savedByWriter...)), comparePositions)
}

func (s *simulation) injectFaults() {
	faults := []func(){s.limitLinks, s.partitionNode, s.killLeader, s.killBusiestRelay}
	for _, index := range s.random.Perm(len(faults)) {
		time.Sleep(s.drawDuration(time.Second))
		faults[index]()
	}
	time.Sleep(time.Second)
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

// limitLinks makes a quarter of the links slow. The next faults may begin before that ends.
func (s *simulation) limitLinks() {
	duration := time.Second + s.drawDuration(3*time.Second)
	s.logger.Info("fault: slow links", "duration", duration)
	for _, source := range s.processes {
		for _, target := range s.processes {
			if s.random.IntN(4) == 0 {
				source.LimitLink(target.Machine, slowLinkBytesPerSecond)
				time.AfterFunc(duration, func() { source.RemoveLinkLimit(target.Machine) })
			}
		}
	}
}

// partitionNode separates a node, in half of the runs the leader, from the other nodes and from half of the clients.
// The next fault may begin before it ends.
func (s *simulation) partitionNode() {
	candidates := append([]*process{s.waitForLeader()}, s.nodes...)
	isolated := candidates[s.random.IntN(len(candidates))]
	duration := s.drawDuration(4 * time.Second)
	s.logger.Info("fault: partition", "node", isolated.name, "duration", duration)
	for index, other := range s.processes {
		if index < nodeCount || s.random.IntN(2) == 0 {
			isolated.Partition(other.Machine, duration)
		}
	}
}

// killLeader restarts the leader after a delay, in half of the runs with an empty disk.
func (s *simulation) killLeader() {
	leader, losesDisk := s.waitForLeader(), s.random.IntN(2) == 0
	time.Sleep(s.drawDuration(appendInterval))
	s.logger.Info("fault: killed leader", "node", leader.name, "loses_disk", losesDisk)
	leader.kill()
	if losesDisk {
		s.deleteDataDirectory(leader)
	}
	time.Sleep(s.drawDuration(time.Second))
	s.startNode(leader)
}

// killBusiestRelay waits until a relay forwards a stripe, and kills it.
func (s *simulation) killBusiestRelay() {
	const period, minForwardedBytes = 10 * appendInterval, 10 * payloadBytes
	s.waitUntil("a relay forwards a stripe", func() bool {
		startBytes := map[*reader]int{}
		for _, current := range s.relays {
			startBytes[current] = current.GetSentBytes()
		}
		time.Sleep(period)
		countSentBytes := func(relay *reader) int { return relay.GetSentBytes() - startBytes[relay] }
		s.killedRelay = slices.MaxFunc(s.relays, func(a, b *reader) int { return cmp.Compare(countSentBytes(a), countSentBytes(b)) })
		return countSentBytes(s.killedRelay) >= minForwardedBytes
	})
	s.logger.Info("fault: killed relay", "relay", s.killedRelay.name)
	s.killedRelay.kill()
}

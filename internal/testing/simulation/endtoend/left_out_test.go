package endtoend

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// spreadWriterCount Writers use all replicas of a cluster of startSpreadCluster.
	spreadWriterCount = 9
	// maxNormalLatency is twice the highest latency without a fault.
	maxNormalLatency = 12 * time.Millisecond
)

func startSpreadCluster(t *testing.T) (*cluster, *latencyRecorder) {
	c := startClusterWith(t, nodeCount, func(config *node.Config) { config.MaxLeaderStreams = 1 })
	recorder := c.recordLatencies(0, spreadWriterCount, 200*time.Millisecond)
	time.Sleep(time.Second)
	return c, recorder
}

// stopRepeatedly cuts slow off for 35 ms in every 67 until ctx ends.
// Machine.Stall would block a write of HTTP/2 under a mutex, which stops virtual time.
func (c *cluster) stopRepeatedly(ctx context.Context, slow *process) {
	for processes := slices.Clone(c.processes); wait.Sleep(ctx, 67*time.Millisecond); {
		for _, other := range processes {
			slow.Partition(other.Machine, 35*time.Millisecond)
		}
	}
}

func (c *cluster) setRoundTrips(distant *process, others []*process, roundTrip time.Duration) {
	for _, other := range others {
		distant.SetRoundTrip(other.Machine, roundTrip)
	}
}

func (c *cluster) findReplica(role string) *process {
	leader := c.waitForLeader()
	if role == "leader" {
		return leader
	}
	return c.nodes[(slices.Index(c.nodes, leader)+1)%nodeCount]
}

func TestMildlySlowReplicaIsLeftOut(t *testing.T) {
	for name, slowDown := range map[string]func(*cluster, *process){
		"stops":      func(c *cluster, slow *process) { go c.stopRepeatedly(c.t.Context(), slow) },
		"round trip": func(c *cluster, slow *process) { c.setRoundTrips(slow, c.nodes, 20*time.Millisecond) },
	} {
		for _, role := range []string{"follower", "leader"} {
			t.Run(name+" of the "+role, func(t *testing.T) {
				runSimulation(t, 0, func(t *testing.T) {
					c, recorder := startSpreadCluster(t)
					slowDown(c, c.findReplica(role))
					faultTime := time.Now()
					time.Sleep(5 * time.Second)
					if names := c.listSlowNodes(); len(names) > 0 {
						t.Errorf("the status names %q as slow, expected no problem", names)
					}
					recorder.requireLatencyBelow("from 2.5 s on", faultTime.Add(2500*time.Millisecond), maxNormalLatency)
				})
			})
		}
	}
}

func TestWritersLeaveAReplicaThatIsDistantOnlyFromThem(t *testing.T) {
	runSimulation(t, 0, func(t *testing.T) {
		// The leader attracts these few Writers, also after they have left it.
		c := startCluster(t)
		leader, firstIndex := c.waitForLeader(), len(c.processes)
		recorder := c.recordLatencies(0, 3, 400*time.Millisecond)
		c.setRoundTrips(leader, c.processes[firstIndex:], 40*time.Millisecond)
		settledTime := time.Now().Add(20 * time.Second)
		time.Sleep(32 * time.Second)
		if current := c.waitForLeader(); current != leader {
			t.Errorf("%s leads, expected %s", current.name, leader.name)
		}
		recorder.requireLatencyBelow("after the comparisons", settledTime, maxNormalLatency)
	})
}

func TestWriterThatReachesOnlyAReplicaThatIsLeftOutSaves(t *testing.T) {
	runSimulation(t, 0, func(t *testing.T) {
		c := startCluster(t)
		slow, firstIndex := c.findReplica("follower"), len(c.processes)
		c.setRoundTrips(slow, c.nodes, 20*time.Millisecond)
		recorder := c.recordLatencies(0, 2, 200*time.Millisecond)
		for _, writer := range c.processes[firstIndex:] {
			for _, member := range c.nodes {
				if member != slow {
					writer.Partition(member.Machine, 20*time.Second)
				}
			}
		}
		settledTime := time.Now().Add(2 * time.Second)
		time.Sleep(6 * time.Second)
		recorder.requireLatencyBelow("through the slow replica", settledTime, 100*time.Millisecond)
	})
}

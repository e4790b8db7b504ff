package endtoend

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

// measureFirstReceipt returns how long a new Writer of logClient takes for one append.
func (c *cluster) measureFirstReceipt(logClient *client.Client) time.Duration {
	writer, startTime := logClient.NewWriter(shard, client.WriterOptions{}), time.Now()
	defer writer.Close()
	testutil.Must(writer.Append(c.t.Context(), entry.Event{Type: "scan", Key: []byte("key")}))
	return time.Since(startTime)
}

func TestNewClientGetsItsFirstReceiptInFiveRoundTrips(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	runSimulation(t, 0, func(t *testing.T) {
		c := startCluster(t)
		added, logClient := c.startClient("writer", c.grantNewKey(entry.PermissionAppend))
		for _, member := range c.nodes {
			added.SetRoundTrip(member.Machine, roundTrip)
		}
		if duration := c.measureFirstReceipt(logClient); duration/roundTrip != 5 {
			t.Errorf("the first receipt took %s, expected 5 round trips of %s", duration, roundTrip)
		}
	})
}

func TestNewWriterDoesNotWaitForACutOffReplica(t *testing.T) {
	runSimulation(t, 0, func(t *testing.T) {
		c := startCluster(t)
		_, logClient := c.startClient("writer", c.grantNewKey(entry.PermissionAppend))
		for _, other := range c.nodes[1:] {
			c.nodes[0].Partition(other.Machine, time.Minute)
		}
		time.Sleep(time.Second)
		// Each Writer starts at a random replica.
		for range 20 {
			if duration := c.measureFirstReceipt(logClient); duration > 500*time.Millisecond {
				t.Fatalf("the first receipt took %s, expected at most 500ms", duration)
			}
		}
	})
}

func TestCancelledMovesFromCutOffNodesDelayAppendsOnlyBriefly(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runSimulation(t, seed, func(t *testing.T) {
			c, random := startClusterWith(t, nodeCount+1, func(*node.Config) {}), rand.New(rand.NewPCG(seed, 0))
			recorder, startTime := c.recordLatencies(byte(seed), 2, 200*time.Millisecond), time.Now()
			for range 5 {
				time.Sleep(time.Second)
				source := c.waitForLeader()
				c.logger.Info("fault: dropped outgoing packets", "node", source.name)
				faultCtx, endFault := context.WithTimeout(t.Context(), 3*time.Second)
				limitLinksFrom(faultCtx, source, slices.Clone(c.processes), cutBytesPerSecond)
				c.startAndCancelMove(source, random)
				<-faultCtx.Done()
				endFault()
			}
			recorder.requireLatencyBelow(fmt.Sprint("of seed ", seed), startTime, 1500*time.Millisecond)
		})
	}
}

func TestCancelledMoveBesideADeadNodeDelaysAppendsOnlyBriefly(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runSimulation(t, seed, func(t *testing.T) {
				c, random := startClusterWith(t, nodeCount+1, func(*node.Config) {}), rand.New(rand.NewPCG(seed, 0))
				_, lateClient := c.startClient("late writer", c.grantNewKey(entry.PermissionAppend))
				recorder, startTime := c.recordLatencies(byte(seed), 2, 200*time.Millisecond), time.Now()
				time.Sleep(time.Second)
				source := c.waitForLeader()
				c.nodes[random.IntN(len(c.nodes))].kill()
				for range 3 {
					c.startAndCancelMove(source, random)
					time.Sleep(time.Second)
					if duration := c.measureFirstReceipt(lateClient); duration > time.Second {
						t.Errorf("the first receipt of a new Writer took %s, expected at most 1s", duration)
					}
				}
				recorder.requireLatencyBelow("from the start on", startTime, 1500*time.Millisecond)
			})
		})
	}
}

// startAndCancelMove cancels a move of the shard from source after 1 ms to 2 s, unless it has ended by then.
func (c *cluster) startAndCancelMove(source *process, random *rand.Rand) {
	controller := &operator.Operator{Client: c.administrator, Country: country}
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Millisecond<<random.IntN(12))
	defer cancel()
	c.logger.Info("fault: cancelled move", "error", controller.MoveReplica(ctx, operator.Move{Shard: shard, From: source.name}))
	// A move cannot be cancelled once the new replica votes and another is down.
	if err := controller.CancelMove(c.t.Context(), shard); entry.GetCode(err) != entry.CodeUnsafeChange {
		testutil.RequireNoError(c.t, err)
	}
}

func TestWritersResumeWithARestartedReplicaBesideASilentOne(t *testing.T) {
	const outageDuration, maxDelay = 20 * time.Second, 4 * time.Second
	runSimulation(t, 0, func(t *testing.T) {
		c := startCluster(t)
		silent, restarted := c.nodes[0], c.nodes[1]
		var writers []*client.Writer
		for index := range 12 {
			_, logClient := c.startClient(fmt.Sprint("writer-", index), c.grantNewKey(entry.PermissionAppend))
			writers = append(writers, logClient.NewWriter(shard, client.WriterOptions{Timeout: time.Minute}))
			defer writers[index].Close()
			testutil.RequireNoError(t, appendRandomBytes(t, writers[index], 10))
		}
		for _, other := range c.processes[1:] {
			silent.Partition(other.Machine, time.Hour)
		}
		restarted.kill()
		restartTime := time.Now().Add(outageDuration)
		var appends sync.WaitGroup
		for index, writer := range writers {
			appends.Go(func() {
				time.Sleep(time.Duration(index) * time.Second)
				if err := appendRandomBytes(t, writer, 10); err != nil || time.Since(restartTime) > maxDelay {
					t.Errorf("the append ended %s after the restart with error %v, expected a receipt within %s", time.Since(restartTime), err, maxDelay)
				}
			})
		}
		time.Sleep(outageDuration)
		c.startNode(restarted)
		appends.Wait()
	})
}

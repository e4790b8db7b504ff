package endtoend

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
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
	synctest.Test(t, func(t *testing.T) {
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
	synctest.Test(t, func(t *testing.T) {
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
		synctest.Test(t, func(t *testing.T) {
			c, random := startClusterWith(t, nodeCount+1, func(*node.Config) {}), rand.New(rand.NewPCG(seed, 0))
			controller := &operator.Operator{Client: c.administrator, Country: country}
			recorder, startTime := c.recordLatencies(byte(seed), 2, 200*time.Millisecond), time.Now()
			for range 5 {
				time.Sleep(time.Second)
				source := c.waitForLeader()
				c.logger.Info("fault: dropped outgoing packets", "node", source.name)
				faultCtx, endFault := context.WithTimeout(t.Context(), 3*time.Second)
				limitLinksFrom(faultCtx, source, slices.Clone(c.processes), cutBytesPerSecond)
				moveCtx, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(3*time.Second))))
				_ = controller.MoveReplica(moveCtx, operator.Move{Shard: shard, From: source.name}) // It ends at any of its steps.
				cancel()
				testutil.RequireNoError(t, controller.CancelMove(t.Context(), shard))
				<-faultCtx.Done()
				endFault()
			}
			recorder.requireLatencyBelow(fmt.Sprint("of seed ", seed), startTime, 1500*time.Millisecond)
		})
	}
}

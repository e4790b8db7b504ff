package endtoend

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestCatchUpReadDelaysAppendsOnItsLinkLittle(t *testing.T) {
	const entryBytes, entryCount, linkBytesPerSecond = 100_000, 20, 1e6
	var err error
	runSimulation(t, 0, func(t *testing.T) {
		c := startPacketCluster(t, segmentBytes, nodeCount, func(*node.Config) {})
		machine, logClient := c.startClient("reader", c.grantNewKey(entry.PermissionAppend|entry.PermissionRead))
		writer := logClient.NewWriter(shard, client.WriterOptions{})
		defer writer.Close()
		for range entryCount {
			testutil.RequireNoError(t, appendRandomBytes(t, writer, entryBytes))
		}
		for _, member := range c.nodes {
			machine.SetRoundTrip(member.Machine, 5*time.Millisecond)
			member.LimitLink(machine.Machine, linkBytesPerSecond)
		}
		measureMaxLatency := func() (maxLatency time.Duration) {
			for range 10 {
				startTime := time.Now()
				testutil.RequireNoError(t, appendRandomBytes(t, writer, 10))
				maxLatency = max(maxLatency, time.Since(startTime))
				time.Sleep(20 * time.Millisecond)
			}
			return maxLatency
		}
		normalLatency := measureMaxLatency()
		ctx, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		// One of these shares the link of the Writer's receipts.
		for _, endpoint := range testutil.Must(logClient.ListEndpoints(ctx, shard)) {
			consumer := testutil.Must(logClient.NewConsumer(ctx, shard, client.ConsumerOptions{Node: endpoint.Node.Name}))
			defer consumer.Close()
			readers.Go(func() {
				for _, err := range consumer.ReadRecords(ctx) {
					if err != nil && ctx.Err() == nil {
						t.Errorf("the read failed: %v", err)
					}
				}
			})
		}
		if latency := measureMaxLatency(); latency > maxLatencyRatio*normalLatency {
			err = fmt.Errorf("an append took %s beside the read, over %d times its normal %s", latency, maxLatencyRatio, normalLatency)
		}
		cancel()
		readers.Wait()
	})
	testutil.ExpectFailure(t, "beside the read, over 3 times its normal", err)
}

func TestTransferOfACheckpointStateLeavesASlowSource(t *testing.T) {
	const partTime, maxSwitchTime = 40 * time.Second, 15 * time.Second
	const slowBytesPerSecond = float64(transport.StatePartBytes) / float64(partTime/time.Second)
	var err error
	runSimulation(t, 0, func(t *testing.T) {
		c := startCluster(t)
		grants := make([]entry.Grant, transport.StatePartBytes/(entry.MaxTypePrefixes*entry.MaxTypeBytes))
		for index := range grants {
			grants[index] = entry.Grant{PublicKey: entry.GenerateSigner().GetPublicKey(), Subject: "large", Permissions: entry.PermissionAppend}
			for number := range entry.MaxTypePrefixes {
				grants[index].TypePrefixes = append(grants[index].TypePrefixes, fmt.Sprintf("%0*d", entry.MaxTypeBytes, number))
			}
		}
		for _, result := range c.administrator.Grant(t.Context(), shard, grants...) {
			testutil.RequireNoError(t, result.Err)
		}
		machine, logClient := c.startClient("reader", c.grantNewKey(entry.PermissionRead))
		testutil.Must(logClient.EnsureCheckpoint(t.Context(), shard, testutil.Must(logClient.GetConfirmedHead(t.Context(), shard, 0)).Size))
		// The others are even slower until the first node has answered, and then become fast.
		const stallTime = partTime + 5*time.Second
		ctx, cancel := context.WithTimeout(t.Context(), stallTime)
		defer cancel()
		c.nodes[0].LimitLink(machine.Machine, slowBytesPerSecond)
		for _, member := range c.nodes[1:] {
			limitLinksFrom(ctx, member, []*process{machine}, slowBytesPerSecond/2)
		}
		startTime := time.Now()
		testutil.Must(logClient.GetCheckpoint(t.Context(), shard, 0))
		if elapsed := time.Since(startTime) - stallTime; elapsed > maxSwitchTime {
			err = fmt.Errorf("the transfer took %s beside two fast sources", elapsed)
		}
	})
	testutil.ExpectFailure(t, "beside two fast sources", err)
}

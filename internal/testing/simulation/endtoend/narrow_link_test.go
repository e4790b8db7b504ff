package endtoend

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSmallEventGetsItsReceiptOverAnOverloadedNarrowLink(t *testing.T) {
	const (
		linkBytesPerSecond, entryBytes = 24_000, 2000
		clientCount, writerCount       = 10, 200
		maxDelay                       = 10 * time.Second
	)
	runSimulation(t, 0, func(t *testing.T) {
		c := startPacketCluster(t, segmentBytes, nodeCount, func(*node.Config) {})
		var writers []*client.Writer
		for index := range clientCount {
			_, logClient := c.startClient(fmt.Sprint("writer-", index), c.grantNewKey(entry.PermissionAppend))
			for range writerCount / clientCount {
				writer := logClient.NewWriter(shard, client.WriterOptions{Timeout: client.DefaultTimeout})
				defer writer.Close()
				testutil.RequireNoError(t, appendRandomBytes(t, writer, 10))
				writers = append(writers, writer)
			}
		}
		probe := c.administrator.NewWriter(shard, client.WriterOptions{Timeout: 5 * time.Minute})
		defer probe.Close()
		c.nodes[(slices.Index(c.nodes, c.waitForLeader())+1)%nodeCount].kill()
		testutil.RequireNoError(t, appendRandomBytes(t, probe, 10))
		c.forEachLink(func(from, to *process) { from.LimitLink(to.Machine, linkBytesPerSecond) })
		var group sync.WaitGroup
		for _, writer := range writers {
			// The event may time out, which only ends the load sooner.
			group.Go(func() { _ = appendRandomBytes(t, writer, entryBytes) })
		}
		time.Sleep(100 * time.Millisecond)
		startTime := time.Now()
		testutil.RequireNoError(t, appendRandomBytes(t, probe, 10))
		var err error
		if delay := time.Since(startTime); delay > maxDelay {
			err = fmt.Errorf("the receipt of a small event took %s, expected at most %s", delay, maxDelay)
		}
		group.Wait()
		testutil.ExpectFailure(t, "the receipt of a small event took", err)
	})
}

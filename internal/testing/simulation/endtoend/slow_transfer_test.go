package endtoend

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// newRandomEvent returns an event that no link can compress.
func newRandomEvent(byteCount int) entry.Event {
	payload := make([]byte, byteCount)
	rand.Read(payload)
	return entry.Event{Type: "scan", Key: []byte("key"), Payload: payload}
}

func appendRandomBytes(t *testing.T, writer *client.Writer, byteCount int) error {
	_, err := writer.Append(t.Context(), newRandomEvent(byteCount))
	return err
}

// appendOverSlowLink appends a large entry and then a small one, with one node down. The link between the
// others takes transferTime for the large one.
func appendOverSlowLink(t *testing.T, transferTime, timeout time.Duration) (err error) {
	const entryBytes = 200_000
	runSimulation(t, 0, func(t *testing.T) {
		c := startPacketCluster(t, segmentBytes, nodeCount, func(*node.Config) {})
		writer := c.administrator.NewWriter(shard, client.WriterOptions{Timeout: timeout})
		defer writer.Close()
		c.nodes[(slices.Index(c.nodes, c.waitForLeader())+1)%nodeCount].kill()
		c.forEachLink(func(from, to *process) { from.LimitLink(to.Machine, entryBytes/transferTime.Seconds()) })
		testutil.RequireNoError(t, appendRandomBytes(t, writer, 10))
		if err = appendRandomBytes(t, writer, entryBytes); err == nil {
			err = appendRandomBytes(t, writer, 10)
		}
	})
	return err
}

func TestLargeEntryCrossesTheSlowLinkOfTheOnlyMajority(t *testing.T) {
	testutil.RequireNoError(t, appendOverSlowLink(t, 4*time.Second, 5*time.Minute))
}

func TestResendsOfALargeEntryDoNotCrossASlowLinkAgain(t *testing.T) {
	const transferTime = 20 * time.Second
	testutil.ExpectFailure(t, string(entry.CodeOutcomeUnknown), appendOverSlowLink(t, transferTime, 3*transferTime/2))
}

func TestOnlyMajoritySavesAtTheRateOfItsOverloadedLink(t *testing.T) {
	const (
		linkBytesPerSecond, entryBytes = 125_000, 2000
		clientCount, writerCount       = 20, 200
		// The writers offer twice the link's rate.
		appendInterval = writerCount * entryBytes * time.Second / (2 * linkBytesPerSecond)
		sampleInterval = 10 * time.Second
	)
	runSimulation(t, 0, func(t *testing.T) {
		c := startPacketCluster(t, segmentBytes, nodeCount, func(*node.Config) {})
		clients := make([]*client.Client, clientCount)
		for index := range clients {
			_, clients[index] = c.startClient(fmt.Sprint("writer-", index), c.grantNewKey(entry.PermissionAppend))
		}
		c.waitForLeader().kill()
		c.forEachLink(func(from, to *process) { from.LimitLink(to.Machine, linkBytesPerSecond) })
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		var savedCount atomic.Int64
		for index := range writerCount {
			group.Go(func() {
				writer := clients[index%clientCount].NewWriter(shard, client.WriterOptions{Timeout: client.DefaultTimeout})
				defer writer.Close()
				for delay := time.Duration(index) * appendInterval / writerCount; wait.Sleep(ctx, delay); delay = appendInterval {
					// It fails only after ctx has ended.
					_ = writer.AppendAsync(ctx, []entry.Event{newRandomEvent(entryBytes)}, func(result client.Result) {
						if result.Outcome == client.Saved {
							savedCount.Add(1)
						}
					})
				}
			})
		}
		time.Sleep(sampleInterval)
		for sample := range 3 {
			savedCount.Store(0)
			time.Sleep(sampleInterval)
			if count, minCount := savedCount.Load(), int64(sampleInterval.Seconds())*linkBytesPerSecond/entryBytes/3; count < minCount {
				t.Errorf("sample %d has %d receipts, expected at least %d", sample, count, minCount)
			}
		}
		cancel()
		group.Wait()
	})
}

func TestEmptiedNodeRefillsThroughASlowLink(t *testing.T) {
	// One page takes twice the timeout of a fetch.
	const entryBytes, entryCount, transferTime = 100_000, 10, 30 * time.Second
	runSimulation(t, 0, func(t *testing.T) {
		c := startPacketCluster(t, segmentBytes, nodeCount, func(*node.Config) {})
		writer := c.administrator.NewWriter(shard, client.WriterOptions{})
		defer writer.Close()
		for range entryCount {
			testutil.RequireNoError(t, appendRandomBytes(t, writer, entryBytes))
		}
		// After a restart, the Raft logs no longer have the records.
		for _, member := range c.nodes {
			member.stop()
			c.startNode(member)
			c.waitForLeader()
		}
		emptied := c.nodes[0]
		emptied.stop()
		c.deleteDataDirectory(emptied)
		limitLinksFrom(t.Context(), c.nodes[1], c.nodes[:1], entryBytes*entryCount/transferTime.Seconds())
		limitLinksFrom(t.Context(), c.nodes[2], c.nodes[:1], entryBytes*entryCount/transferTime.Seconds())
		c.startNode(emptied)
		time.Sleep(transferTime)
		c.waitForLeader()
	})
}

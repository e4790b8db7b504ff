package endtoend

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// appendRandomBytes appends one event that no link can compress.
func appendRandomBytes(t *testing.T, writer *client.Writer, byteCount int) error {
	payload := make([]byte, byteCount)
	rand.Read(payload)
	_, err := writer.Append(t.Context(), entry.Event{Type: "scan", Key: []byte("key"), Payload: payload})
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

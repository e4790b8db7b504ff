package endtoend

import (
	"math"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestWriterRevokesBelowTheReserveAfterUnansweredEvents(t *testing.T) {
	const eventCount, timeout = 40, 10 * time.Second
	runSimulation(t, 0, func(t *testing.T) {
		c := startCluster(t)
		stolen := c.grantNewKey(entry.PermissionAppend)
		revocation := testutil.Must(c.administrator.PlanRevocation(t.Context(), shard, stolen.GetPublicKey()))[0]
		machine, logClient := c.startClient("writer", c.clientOptions.Signer)
		writer := logClient.NewWriter(shard, client.WriterOptions{Timeout: timeout})
		defer writer.Close()
		for range eventCount {
			testutil.RequireNoError(t, appendRandomBytes(t, writer, 10))
		}
		for _, member := range c.nodes {
			member.stop()
			config := c.nodeConfigs[member]
			config.ReserveBytes = math.MaxInt64
			c.nodeConfigs[member] = config
			c.startNode(member)
		}
		c.waitForLeader()
		testutil.RequireNoError(t, writer.Connect(t.Context()))

		results := make(chan client.Result, eventCount)
		for _, member := range c.nodes {
			machine.Partition(member.Machine, 2*timeout)
		}
		for range eventCount {
			content := entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{{Type: "scan", Key: []byte("key")}}}
			testutil.RequireNoError(t, writer.AppendEntryAsync(t.Context(), content, func(result client.Result) { results <- result }))
		}
		if first := <-results; first.Outcome != client.Unknown {
			t.Fatalf("the first event has the result %+v, expected an unknown outcome", first)
		}
		for range eventCount - 1 {
			<-results
		}
		time.Sleep(2 * timeout)
		testutil.RequireNoError(t, writer.AppendEntryAsync(t.Context(), revocation, func(result client.Result) { results <- result }))
		testutil.RequireNoError(t, (<-results).Err)
		testutil.RequireCode(t, appendRandomBytes(t, writer, 10), entry.CodeOverloaded)
	})
}

package main

import (
	"bufio"
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestReadWaitsOnlyWhileAPageArrives(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	cluster, payload := fakecluster.Start(t, 1), make([]byte, 500_000)
	reader := cluster.Log.AddWriter("reader", entry.PermissionRead)
	testutil.Must(rand.Read(payload))
	position := cluster.Log.Admin.AppendEvent("scan", "key", string(payload))
	node := cluster.Country.GetRegistry().ListNodes()[0]
	node.Address = testutil.StartSlowLink(t, node.Address, 100_000)
	cluster.Country.Configure(entry.PutNode{Node: node})
	consumer := testutil.Must(cluster.NewClient(reader.Signers[0]).NewConsumer(t.Context(), "nl/rtm", client.ConsumerOptions{}))
	defer consumer.Close()
	app := &application{timeout: 4 * time.Second}
	for getVerifiedPosition(consumer) < position {
		_, err := app.readNextBatch(t.Context(), consumer, false)
		testutil.RequireNoError(t, err)
	}
	_, err := app.readNextBatch(t.Context(), consumer, false)
	testutil.RequireCode(t, err, entry.CodeTimeout)
}

func TestReadTakesNoPageFromAReplicaThatLacksATombstone(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.Start(t, 3)
	reader := cluster.Log.AddWriter("reader", entry.PermissionRead)
	position := cluster.Log.Admin.AppendEvent("scan", "person", "SECRET")
	cluster.Nodes[1].SetBehavior(fakecluster.Behavior{Log: cluster.Log.Fork(position), IsIsolated: true})
	tombstone := cluster.Log.Admin.EraseKey("person")
	cluster.Log.Compact()
	logClient := cluster.NewClient(reader.Signers[0])
	// Each read tries the followers in random order.
	for len(cluster.Nodes[1].ListTailRequests()) == 0 {
		var output strings.Builder
		app := &application{timeout: time.Minute, logClient: logClient, stdout: bufio.NewWriter(&output), isOutputTerminal: true}
		testutil.RequireNoError(t, app.readShard(t.Context(), "nl/rtm", readOptions{from: position, to: position, minPosition: tombstone}))
		if !strings.Contains(output.String(), "scan") || strings.Contains(output.String(), "SECRET") {
			t.Fatalf("the output is %q, expected the event's stub", output.String())
		}
	}
}

package main

import (
	"crypto/rand"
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

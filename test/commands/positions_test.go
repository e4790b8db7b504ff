package commands

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// buildRepacking moves box into a new container, which takes the hold and the holder of the previous one.
func buildRepacking(number int) []entry.Event {
	previous, next := fmt.Append(nil, "container-", number-1), fmt.Append(nil, "container-", number)
	packing := fmt.Appendf(nil, `{"type":"AggregationEvent","action":"ADD","eventTime":"2020-01-01T00:00:00.%06dZ","parentID":%q,"childEPCs":["box"]}`, number, next)
	return []entry.Event{
		entry.NewEvent("packing", next, packing), entry.NewEvent("packing", []byte("box"), packing),
		entry.NewEvent("customs_hold", next, []byte(`{"holder":"carrier"}`)), entry.NewEvent("customs_release", previous, []byte(`{"holder":"depot"}`)),
	}
}

func TestAnswersReflectOnePositionDuringRepacking(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/ams", "nl/rtm"}, ReplicaCount: 1, ViewCount: 1}), harness.NewContext(t)
	writer := cluster.Client.NewWriter("nl/rtm", client.WriterOptions{})
	defer writer.Close()
	position := testutil.Must(writer.Append(ctx, buildRepacking(1)...)).Position
	reader := newCustodyReader(cluster, custody.Query{Shard: "nl/rtm", MinPosition: position}, custody.Query{Shard: "nl/ams"})
	var group errgroup.Group
	appending, stopAppending := context.WithCancel(ctx)
	defer stopAppending()
	group.Go(func() (err error) {
		defer stopAppending()
		for number := 2; number < 200 && err == nil; number++ {
			_, err = writer.Append(appending, buildRepacking(number)...)
		}
		return err
	})
	for isLast := false; !isLast; isLast = appending.Err() != nil {
		if shipment := testutil.Must(reader.GetShipment(ctx, "box")); !shipment.IsOnCustomsHold || shipment.Holder != "carrier" {
			t.Fatalf("box has holder %q and holds %v, expected carrier and one hold", shipment.Holder, shipment.Holds)
		}
		if keys := testutil.Must(reader.ListHoldings(ctx, "carrier", "", 0)).Keys; len(keys) != 2 || !slices.Contains(keys, "box") {
			t.Fatalf("carrier holds %v, expected box and one container", keys)
		}
	}
	testutil.RequireNoError(t, group.Wait())
}

func newCustodyReader(cluster *harness.Cluster, queries ...custody.Query) *custody.Reader {
	source := viewservice.Source{Client: &viewservice.Client{Log: cluster.Client, Timeout: harness.Timeout}, Addresses: map[entry.ShardName][]string{}}
	for _, query := range queries {
		source.Addresses[query.Shard] = []string{cluster.ListViews("nl")[0].Address}
	}
	return &custody.Reader{Source: source, Log: cluster.Client, Timeout: harness.Timeout, Queries: queries}
}

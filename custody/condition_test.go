package custody

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestGetConditionDoesNotWaitForThePredecessorsMajority(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	position := cluster.CreateShard("nl").Admin.AppendEvent("scanned", "box", `{}`)
	options := cluster.GetClientOptions(cluster.Country.AdminSigner)
	options.Timeout = time.Hour
	logClient := testutil.Must(client.New(options))
	t.Cleanup(logClient.Close)
	testutil.Must(logClient.GetConfirmedHead(t.Context(), "nl", 0))
	cluster.SetBehavior(fakecluster.Behavior{IsIsolated: true})

	reader := &Reader{Log: logClient, Queries: []Query{{Shard: "nl/rtm"}, {Shard: "nl", MinPosition: position}}, Predecessors: []entry.ShardName{"nl"}}
	shipment := new(Shipment)
	shipment.Shard, shipment.LastPosition = "nl", position
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer time.AfterFunc(30*time.Second, cancel).Stop()
	if sum, err := reader.GetCondition(ctx, "box", shipment); !errors.Is(err, ErrConditionUnknown) || ctx.Err() != nil {
		t.Errorf("GetCondition = %d, %v with context error %v; expected ErrConditionUnknown before the cancellation", sum, err, ctx.Err())
	}
}

package viewclient

import (
	"log/slog"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestClientReadsFromTheViewThatServes(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	logClient := cluster.NewClient(cluster.Country.AdminSigner)
	cluster.Log.Admin.AppendEvent("loaded", "box", `{"holder":"depot"}`)
	position := cluster.Log.Admin.AppendEvent("loaded", "box", `{"holder":"carrier"}`)
	var addresses []string
	// The first view waits for a snapshot that never comes.
	for _, maxReplayLength := range []uint64{1, view.DefaultMaxReplayLength} {
		listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
		v := testutil.Must(view.Open(t.Context(), logClient, custody.NewDefinition(), []entry.ShardName{fakecluster.Shard}, view.Options{
			Logger: slog.New(slog.DiscardHandler), MaxReplayLength: maxReplayLength, Listener: listener,
			NewHandler: func(v *view.View) http.Handler { return viewservice.NewHandler(logClient, v) },
		}))
		t.Cleanup(func() { _ = v.Close() })
		if addresses = append(addresses, listener.Addr().String()); maxReplayLength == 1 {
			testutil.RequireCode(t, v.CheckCurrent(fakecluster.Shard, 0), entry.CodeNotReady)
		} else {
			testutil.RequireNoError(t, v.WaitUntilReady(t.Context()))
			testutil.RequireNoError(t, v.CheckCurrent(fakecluster.Shard, position+1))
		}
	}
	views := New(logClient, Options{Addresses: map[string][]string{"nl": addresses}, Timeout: time.Minute})
	if shipment, err := views.GetShipment(t.Context(), fakecluster.Shard, "box", position); err != nil || shipment == nil || shipment.Holder != "carrier" {
		t.Errorf("GetShipment = %+v, %v; expected the holder carrier", shipment, err)
	}
	reader := testutil.Must(views.NewReader(t.Context(), fakecluster.Shard))
	if holdings, err := reader.ListHoldings(t.Context(), "carrier", "", 0); err != nil || !slices.Equal(holdings.Keys, []string{"box"}) {
		t.Errorf("ListHoldings = %v, %v; expected box", holdings.Keys, err)
	}
	_, err := New(logClient, Options{}).GetShipment(t.Context(), fakecluster.Shard, "box", 0)
	testutil.RequireCode(t, err, entry.CodeInvalidArgument)
	_, err = views.NewReader(t.Context())
	testutil.RequireCode(t, err, entry.CodeInvalidArgument)
}

package viewservice

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestAnswerFromAnAbandonedHistoryIsRejected(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	position := cluster.Log.Admin.AppendEvent("scan", "container", "{}")
	logClient, listener := cluster.NewClient(cluster.Country.AdminSigner), testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	v := testutil.Must(view.Open(t.Context(), logClient, custody.NewDefinition(), []entry.ShardName{fakecluster.Shard}, view.Options{
		Logger: slog.New(slog.DiscardHandler), Listener: listener, NewHandler: func(v *view.View) http.Handler { return NewHandler(logClient, v) },
	}))
	t.Cleanup(func() { _ = v.Close() })
	views, current := &Client{Log: logClient, Timeout: time.Minute}, client.Cursor{Position: position, ChainHash: cluster.Log.GetChainHash(position)}
	for cursor, expected := range map[client.Cursor]entry.Code{current: "", {Position: position}: entry.CodeChainMismatch, {Position: position + 30}: entry.CodeChainMismatch} {
		for _, allowsOutage := range []bool{false, true} {
			query := Query{Addresses: []string{listener.Addr().String()}, Shard: fakecluster.Shard, MinPosition: position, History: &HistoryCheck{AllowsOutage: allowsOutage}}
			_, err := CallViews(t.Context(), views, query, func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.GetShipmentResponse], error) {
				response, err := service.GetShipment(ctx, connect.NewRequest(&api.GetShipmentRequest{Query: query, Key: "container"}))
				if err == nil {
					if header := response.Header().Get(cursorHeader); header != current.String() {
						t.Errorf("the view sent the cursor %q, expected %s", header, current)
					}
					// A view that follows these replicas would stop at a restore.
					response.Header().Set(cursorHeader, cursor.String())
				}
				return response, err
			})
			if entry.GetCode(err) != expected {
				t.Errorf("with cursor %s and AllowsOutage %t, CallViews returned %v, expected code %q", cursor, allowsOutage, err, expected)
			}
		}
	}
}

package viewservice

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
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
					if header := response.Header().Get(epochHeader); header != "0" {
						t.Errorf("the view sent the epoch %q, expected 0", header)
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

// checkCursorsBesideLoneReplica returns the result of checkView for each of headers, while only one replica answers, with log.
func checkCursorsBesideLoneReplica(t *testing.T, cluster *fakecluster.Cluster, log *logtest.Log, headers ...http.Header) []error {
	views := &Client{Log: cluster.NewClient(cluster.Country.AdminSigner), Timeout: 2 * time.Minute}
	cluster.SetBehavior(fakecluster.Behavior{IsDown: true})
	cluster.Nodes[0].SetBehavior(fakecluster.Behavior{Log: log, IsIsolated: true})
	// Each check first waits for a majority, so they run concurrently.
	var group sync.WaitGroup
	results := make([]error, len(headers))
	for index, header := range headers {
		group.Go(func() {
			results[index] = (&HistoryCheck{AllowsOutage: true}).checkView(t.Context(), views, viewShard{shard: fakecluster.Shard}, header, 0)
		})
	}
	group.Wait()
	return results
}

func TestAnswerFromAnAbandonedHistoryIsRejectedWithoutAMajority(t *testing.T) {
	testutil.SkipIfShort(t)
	cluster := fakecluster.Start(t, 3)
	commonSize := cluster.Log.GetPosition()
	for range 5 {
		cluster.Log.Admin.AppendEvent("scan", "container", "{}")
	}
	recovered := cluster.Log.Recover(commonSize, 1)
	size := recovered.Admin.AppendEvent("customs_hold", "container", "{}")
	replicaLog := recovered.Fork(size)
	recovered.Admin.AppendEvent("scan", "container", "{}")
	results := checkCursorsBesideLoneReplica(t, cluster, replicaLog, newCursorHeader(recovered, size, "1"), newCursorHeader(recovered, size+1, "1"),
		newCursorHeader(cluster.Log, size, "0"), newCursorHeader(cluster.Log, size+1, "0"))
	current, aheadOfReplica, abandoned, abandonedAheadOfReplica := results[0], results[1], results[2], results[3]
	testutil.RequireNoError(t, current)
	testutil.RequireNoError(t, aheadOfReplica)
	testutil.RequireCode(t, abandoned, entry.CodeNoQuorum)
	testutil.RequireCode(t, abandonedAheadOfReplica, entry.CodeNoQuorum)
}

func newCursorHeader(log *logtest.Log, position uint64, epochNumber string) http.Header {
	return http.Header{cursorHeader: {client.Cursor{Position: position, ChainHash: log.GetChainHash(position)}.String()}, epochHeader: {epochNumber}}
}

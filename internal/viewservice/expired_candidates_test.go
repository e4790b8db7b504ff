package viewservice

import (
	"log/slog"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestExpiredCandidatesNeedThePermissionInEveryShard(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	reader := cluster.Log.AddWriter("reader", entry.PermissionRead)
	otherLog, logClient := expireHandOver(cluster), cluster.NewClient(cluster.Country.AdminSigner)
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	v := testutil.Must(view.Open(t.Context(), logClient, custody.NewDefinition(), []entry.ShardName{"nl/ams", "nl/rtm"}, view.Options{
		Logger: slog.New(slog.DiscardHandler), Listener: listener, NewHandler: func(v *view.View) http.Handler { return NewHandler(logClient, v) },
	}))
	t.Cleanup(func() { _ = v.Close() })
	addresses := []string{listener.Addr().String()}
	source := Source{Client: &Client{Log: logClient, Timeout: time.Minute}, Addresses: map[entry.ShardName][]string{"nl/ams": addresses, "nl/rtm": addresses}}
	candidates, err := source.ListExpiredCandidates(t.Context(), view.Positions{"nl/ams": otherLog.GetPosition(), "nl/rtm": cluster.Log.GetPosition()}, "carrier")
	if err != nil || len(candidates.Positions) != 2 || !slices.Equal(candidates.Keys, []string{"container"}) {
		t.Errorf("ListExpiredCandidates = %+v, %v; expected two positions and container", candidates, err)
	}
	service := (&Client{Log: cluster.NewClient(reader.Signers[0]), Timeout: time.Minute}).getConnection(addresses[0], Query{Shard: "nl/rtm"}).service
	for otherShard, expected := range map[string]entry.Code{"nl/ams": entry.CodePermissionDenied, "nl/rtm": entry.CodeInvalidArgument, "nl/vli": entry.CodeUnknownShard} {
		_, err := service.ListExpiredCandidates(t.Context(), connect.NewRequest(&api.ListExpiredCandidatesRequest{Queries: []*api.ViewQuery{{Shard: "nl/rtm"}, {Shard: otherShard}}, Party: "carrier"}))
		testutil.RequireCode(t, err, expected)
	}
}

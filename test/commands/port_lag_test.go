package commands

import (
	"context"
	"net"
	"net/http"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// startViewProxy returns the address of a server that forwards GetRows to the cluster's first view, after alterRequest.
func startViewProxy(t *testing.T, cluster *harness.Cluster, alterRequest func(*api.GetRowsRequest) error) string {
	target := transport.Target{Address: cluster.Views[0].Address, Unauthenticated: true}
	service, mux := transport.NewViewClient(transport.NewHTTPClient(cluster.Client.GetCertificate(), target), target.GetURL()), http.NewServeMux()
	mux.Handle(apiconnect.ViewServiceGetRowsProcedure, connect.NewUnaryHandler(apiconnect.ViewServiceGetRowsProcedure,
		func(ctx context.Context, request *connect.Request[api.GetRowsRequest]) (*connect.Response[api.GetRowsResponse], error) {
			if err := alterRequest(request.Msg); err != nil {
				return nil, err
			}
			response, err := transport.Call(ctx, service.GetRows, request.Msg)
			return connect.NewResponse(response), err
		}, transport.HandlerOptions))
	server := &transport.Server{
		GetCertificate: cluster.Client.GetCertificate, IsSelfSigned: true, Handler: mux,
		Streams: map[transport.Protocol]transport.StreamHandler{transport.ProtocolTail: func(context.Context, *transport.Conn) error { return nil }},
	}
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	var group sync.WaitGroup
	group.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(group.Wait)
	return listener.Addr().String()
}

func TestPortsPositionFromGetCoversEarlierEventsInCountryShard(t *testing.T) {
	t.Parallel()
	cluster, _ := openPortAfterHold(t)
	for key, flags := range map[string][]string{"drum": nil, "crate": {"--min-position", "1"}} {
		appendEvent := func(shard entry.ShardName, eventType string) (uint64, error) {
			result := cluster.Client.AppendEntries(t.Context(), shard, entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{entry.NewEvent(eventType, []byte(key), nil)}})[0]
			return result.Receipt.Position, result.Err
		}
		appendHoldAndScan := sync.OnceValues(func() (uint64, error) {
			if _, err := appendEvent("nl", "customs_hold"); err != nil {
				return 0, err
			}
			return appendEvent("nl/ams", "gate_in")
		})
		// Both events are saved during the read. The view is current in the port, and lags in nl as far as the request allows.
		address := startViewProxy(t, cluster, func(request *api.GetRowsRequest) (err error) {
			if request.Query.Shard == "nl" {
				request.ExactPosition = true
			} else if !request.ExactPosition {
				request.Query.MinPosition, err = appendHoldAndScan()
			}
			return err
		})
		result := cluster.MustRun("", append([]string{"get", "NLAMS", key, "--view", address}, flags...)...)
		if !harness.DecodeLine[custodyAnswer](t, result).State.CustomsHold {
			t.Errorf("expected the hold that preceded the port's event: %s", result)
		}
	}
}

func TestGetShowsAHoldThatMovesFromCountryShardToPortDuringTheRead(t *testing.T) {
	t.Parallel()
	cluster, _ := openPortAfterHold(t)
	appendEvent := func(shard entry.ShardName, eventType string) error {
		return cluster.Client.AppendEntries(t.Context(), shard, entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{entry.NewEvent(eventType, []byte("box"), nil)}})[0].Err
	}
	// At least one hold is open at every instant.
	moveHold := sync.OnceValue(func() error {
		if err := appendEvent("nl/ams", "customs_hold"); err != nil {
			return err
		}
		return appendEvent("nl", "customs_release")
	})
	// The view is current in nl, and lags in the port as far as the request allows.
	address := startViewProxy(t, cluster, func(request *api.GetRowsRequest) error {
		if request.Query.Shard != "nl" || request.ExactPosition {
			request.ExactPosition = true
			return nil
		}
		if err := moveHold(); err != nil {
			return err
		}
		head, err := cluster.Client.GetConfirmedHead(t.Context(), "nl", 0)
		request.Query.MinPosition = head.Size
		return err
	})
	result := cluster.MustRun("", "get", "NLAMS", "box", "--view", address)
	if !harness.DecodeLine[custodyAnswer](t, result).State.CustomsHold {
		t.Errorf("expected an open hold: %s", result)
	}
}

func TestGetShowsAHoldThatMovesBetweenPortsDuringTheRead(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/ams", "nl/rtm", "nl/vli"}, ReplicaCount: 1, ViewCount: 1})
	appendEvent := func(shard entry.ShardName, eventType string) (uint64, error) {
		result := cluster.Client.AppendEntries(t.Context(), shard, entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{entry.NewEvent(eventType, []byte("box"), nil)}})[0]
		return result.Receipt.Position, result.Err
	}
	testutil.Must(appendEvent("nl/rtm", "customs_hold.a"))
	// At least one hold is open at every instant.
	moveHold := sync.OnceValues(func() (uint64, error) {
		if _, err := appendEvent("nl/ams", "customs_hold.b"); err != nil {
			return 0, err
		}
		return appendEvent("nl/rtm", "customs_release.a")
	})
	// The row in nl/rtm changes during every read. The view lags in the other ports as far as the request allows.
	address := startViewProxy(t, cluster, func(request *api.GetRowsRequest) (err error) {
		if request.Query.Shard != "nl/rtm" || request.ExactPosition {
			request.ExactPosition = true
		} else if _, err = moveHold(); err == nil {
			request.Query.MinPosition, err = appendEvent("nl/rtm", "gate_in")
		}
		return err
	})
	result := cluster.MustRun("", "get", "nl/*", "box", "--view", address)
	if !harness.DecodeLine[custodyAnswer](t, result).State.CustomsHold {
		t.Errorf("expected an open hold: %s", result)
	}
}

package viewservice

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
)

// startLoadBalancer passes each connection to the next of backends.
func startLoadBalancer(t *testing.T, backends []string) (address string) {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		destination.Close()
	}
	go func() {
		for index := 0; ; index++ {
			caller, err := listener.Accept()
			if err != nil {
				return
			} else if len(backends) == 0 {
				caller.Close()
				continue
			}
			backend := testutil.Must(net.Dial("tcp", backends[index%len(backends)]))
			go copyAndClose(caller, backend)
			go copyAndClose(backend, caller)
		}
	}()
	return listener.Addr().String()
}

func TestEachConnectionToOneAddressIsAuthorized(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	otherLog := cluster.CreateShard("nl/ams")
	signers := []*entry.Signer{cluster.Country.AdminSigner, cluster.Log.AddWriter("view", entry.PermissionRead).Signers[0]}
	var backends []string
	for _, signer := range signers {
		listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
		backends = append(backends, listener.Addr().String())
		logClient := cluster.NewClient(signer)
		v := testutil.Must(view.Open(t.Context(), logClient, custody.NewDefinition(), []entry.ShardName{fakecluster.Shard}, view.Options{
			Logger: slog.New(slog.DiscardHandler), Listener: listener, NewHandler: func(v *view.View) http.Handler { return NewHandler(logClient, v) },
		}))
		t.Cleanup(func() { _ = v.Close() })
		testutil.RequireNoError(t, v.WaitUntilReady(t.Context())) // A call to a starting view takes two connections.
	}
	address, logClient := startLoadBalancer(t, backends), cluster.NewClient(cluster.Country.AdminSigner)
	getShipment := func(otherShards ...entry.ShardName) error {
		query := Query{Addresses: []string{address}, Shard: fakecluster.Shard, otherShards: otherShards}
		_, err := CallViews(t.Context(), &Client{Log: logClient, Timeout: time.Minute}, query,
			func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.GetShipmentResponse], error) {
				return service.GetShipment(ctx, connect.NewRequest(&api.GetShipmentRequest{Query: query, Key: "container"}))
			})
		return err
	}
	for range backends {
		testutil.RequireNoError(t, getShipment())
	}
	// Only the first view may read the other shard.
	testutil.RequireNoError(t, getShipment(otherLog.Name))
	testutil.RequireCode(t, getShipment(otherLog.Name), entry.CodePermissionDenied)
}

func TestReadPassesADeadAndAStartingViewBehindOneAddress(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	logClient := cluster.NewClient(cluster.Country.AdminSigner)
	startView := func(options view.Options) string {
		options.Logger, options.Listener = slog.New(slog.DiscardHandler), testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
		options.NewHandler = func(v *view.View) http.Handler { return NewHandler(logClient, v) }
		v := testutil.Must(view.Open(t.Context(), logClient, custody.NewDefinition(), []entry.ShardName{fakecluster.Shard}, options))
		t.Cleanup(func() { _ = v.Close() })
		return options.Listener.Addr().String()
	}
	for range 3 {
		cluster.Log.AddWriter("writer", entry.PermissionAppend)
	}
	// Without a snapshot, the second view waits for good. A load balancer without backends closes each connection.
	current, starting, dead := startView(view.Options{}), startView(view.Options{MaxReplayLength: 1}), startLoadBalancer(t, nil)
	for _, first := range []string{dead, starting} {
		query := Query{Addresses: []string{startLoadBalancer(t, []string{first, current})}, Shard: fakecluster.Shard}
		_, err := CallViews(t.Context(), &Client{Log: logClient, Timeout: time.Minute}, query,
			func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.GetShipmentResponse], error) {
				return service.GetShipment(ctx, connect.NewRequest(&api.GetShipmentRequest{Query: query, Key: "container"}))
			})
		testutil.RequireNoError(t, err)
	}
}

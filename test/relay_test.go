package test

import (
	"context"
	"crypto/tls"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/relay"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func startRelayProcess(t *testing.T, cluster *harness.Cluster) *devcluster.Process {
	t.Helper()
	address, err := cluster.Ports.AllocateAddress()
	if err != nil {
		t.Fatal(err)
	}
	process := &devcluster.Process{
		Name: "relay", Address: address, LogFile: filepath.Join(t.TempDir(), "relay.log"),
		Command: []string{harness.GetExecutable(t), "relay", "nl/*", "--listen", address, "--config", cluster.ConfigPath},
	}
	t.Cleanup(process.Kill)
	cluster.MustStart(process)
	return process
}

func TestConsumerReadsThroughRelayAndOutlivesIt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	process := startRelayProcess(t, cluster)
	consumer := harness.StartFollower(t, cluster, client.ConsumerOptions{Relays: []string{process.Address}}, nil)
	consumer.WaitForPosition(t, harness.AppendAndGetPosition(t, cluster, 100))
	if source := consumer.GetSource(); !strings.Contains(source, process.Address) {
		t.Errorf("the consumer reads from %s, expected the relay at %s", source, process.Address)
	}
	process.Kill()
	consumer.WaitForPosition(t, harness.AppendAndGetPosition(t, cluster, 100))
}

func TestRelayServesOnlyKeysThatMayRead(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	target := transport.Target{Address: startRelayProcess(t, cluster).Address, PublicKey: cluster.Client.GetSigner().GetPublicKey()}
	reader := entry.GenerateSigner()
	subscribe := func() (*transport.Conn, error) {
		conn, err := transport.Dial(t.Context(), transporttest.NewCertificate(t, reader), target, transport.ProtocolTail)
		if err != nil {
			t.Fatal(err)
		}
		context.AfterFunc(harness.NewContext(t), func() { conn.Close() })
		if err := conn.WriteMessage(transport.FrameTailRequest, &api.TailRequest{Shard: "nl/rtm", FromPosition: 1}); err != nil {
			t.Fatal(err)
		}
		return conn, conn.ReadMessage(transport.FrameTailStatus, &api.TailStatus{})
	}
	if _, err := subscribe(); entry.GetCode(err) != entry.CodePermissionDenied {
		t.Fatalf("before the grant: got error %v, expected %s", err, entry.CodePermissionDenied)
	}
	cluster.MustRun("", "grant", "nl/rtm", "--public-key", reader.GetPublicKey().String(), "--subject", "reader", "--allow", "read")
	conn, err := subscribe()
	if err != nil {
		t.Fatalf("after the grant: %v", err)
	}
	cluster.MustRun("", "revoke", "nl/rtm", "--public-key", reader.GetPublicKey().String())
	harness.AppendAndGetPosition(t, cluster, 1)
	for err == nil {
		var payload []byte
		if _, payload, err = conn.ReadFrame(); strings.Contains(string(payload), "relayed-0") {
			t.Fatal("the relay sent an event that follows the revocation")
		}
	}
	if entry.GetCode(err) != entry.CodePermissionDenied {
		t.Fatalf("after the revocation: got error %v, expected %s", err, entry.CodePermissionDenied)
	}
}

func TestRelaysThatSubscribeToEachOtherBothCatchUp(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	listeners := []net.Listener{transporttest.Listen(t), transporttest.Listen(t)}
	var shards []*relay.RelayedShard
	for _, listener := range listeners {
		server := relay.New(cluster.Client, listener, relay.Options{})
		shards = append(shards, server.AddShard("nl/rtm", nil))
		go func() { _ = server.Serve(t.Context(), nil) }()
	}
	var followers []*harness.Follower
	for index, shard := range shards {
		followers = append(followers, harness.StartFollower(t, cluster, client.ConsumerOptions{Relays: []string{listeners[1-index].Addr().String()}}, shard))
	}
	for range 3 {
		position := harness.AppendAndGetPosition(t, cluster, 20)
		for _, follower := range followers {
			follower.WaitForPosition(t, position)
		}
	}
}

func TestNewAllowlistEndsARelaysOpenStream(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	// The relay and the nodes stay inside the allowlist, and only the subscriber's address leaves it.
	dialer := tls.Dialer{NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}, Config: &tls.Config{
		Certificates: []tls.Certificate{*cluster.Client.GetCertificate()}, NextProtos: []string{string(transport.ProtocolTail)},
		InsecureSkipVerify: true, //nolint:gosec // The relay's certificate is self-signed.
	}}
	tlsConn, err := dialer.DialContext(t.Context(), "tcp", startRelayProcess(t, cluster).Address)
	testutil.RequireNoError(t, err)
	conn := transport.NewConn(tlsConn, transport.Peer{})
	context.AfterFunc(harness.NewContext(t), func() { conn.Close() })
	testutil.RequireNoError(t, conn.WriteMessage(transport.FrameTailRequest, &api.TailRequest{Shard: "nl/rtm", FromPosition: 2}))
	testutil.RequireNoError(t, conn.ReadMessage(transport.FrameTailStatus, &api.TailStatus{}))
	cluster.MustRun("", "network", "set", "nl", "127.0.0.1/32")
	for err == nil {
		_, _, err = conn.ReadFrame()
	}
	testutil.RequireCode(t, err, entry.CodeNetworkNotAllowed)
}

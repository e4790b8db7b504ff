package test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// stalledLoad is a number of connections that each send input, and then neither read nor close.
type stalledLoad struct {
	connectionCount int
	// protocol is the ALPN name. If it is empty, the connections start no handshake.
	protocol string
	input    []byte
	hasGrant bool
}

// openConnections ignores the errors of connections that the server refuses or evicts.
func (l stalledLoad) openConnections(t *testing.T, cluster *harness.Cluster, server *devcluster.Process) {
	signer := entry.GenerateSigner()
	certificate := transporttest.NewCertificate(t, signer)
	if l.hasGrant {
		cluster.MustRun("", "grant", "nl/rtm", "--public-key", signer.GetPublicKey().String(), "--subject", "reader", "--allow", "read")
	}
	dial := new(net.Dialer).DialContext
	if l.protocol != "" {
		config := &tls.Config{Certificates: []tls.Certificate{*certificate}, NextProtos: []string{l.protocol}, InsecureSkipVerify: true} //nolint:gosec // The test started the server.
		dial = (&tls.Dialer{Config: config}).DialContext
	}
	ctx := harness.NewContext(t)
	var group errgroup.Group
	group.SetLimit(100)
	for range l.connectionCount {
		group.Go(func() error {
			if conn, err := dial(ctx, "tcp", server.Address); err == nil {
				if tlsConn, isTLS := conn.(*tls.Conn); isTLS {
					_ = conn.SetWriteDeadline(time.Now().Add(2 * time.Second))
					_, _ = conn.Write(l.input)
					conn = tlsConn.NetConn()
				}
				context.AfterFunc(ctx, func() { conn.Close() })
			}
			return ctx.Err()
		})
	}
	testutil.RequireNoError(t, group.Wait())
}

func encodeTruncatedFrame(frameType transport.FrameType, sentBytes int) []byte {
	return append(append(binary.BigEndian.AppendUint32(nil, transport.MaxMessageBytes), byte(frameType)), make([]byte, sentBytes)...)
}

func encodeHTTPRequest(procedure, body string, missingBytes int) []byte {
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: server\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", procedure, len(body)+missingBytes, body)
}

func readPeakMemoryMiB(t *testing.T, process *devcluster.Process) int {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.GetPID()))
	testutil.RequireNoError(t, err)
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int
	_, err = fmt.Sscan(field, &kibibytes)
	testutil.RequireNoError(t, err)
	return kibibytes >> 10
}

// startLimitedCluster starts one node and one view, each of which may open descriptorLimit files.
func startLimitedCluster(t *testing.T, descriptorLimit int) *harness.Cluster {
	cluster := harness.CreateCluster(t, devcluster.Options{ReplicaCount: 1, ViewCount: 1})
	for _, process := range []*devcluster.Process{cluster.Nodes[0], cluster.Views[0]} {
		process.Command = append([]string{"/bin/sh", "-c", fmt.Sprintf(`ulimit -n %d; exec "$@"`, descriptorLimit), "sh"}, process.Command...)
	}
	testutil.RequireNoError(t, cluster.StartProcesses(harness.NewContext(t)))
	return cluster
}

// requireService appends large events on new connections, and reads them from the node and the view.
func requireService(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	timeout := "15s"
	if harness.IsRaceEnabled() {
		timeout = harness.Timeout.String()
	}
	events := strings.Repeat(fmt.Sprintf("{\"key\":\"box\",\"type\":\"loaded\",\"payload\":%q}\n", harness.GenerateRandomText(900<<10)), 5)
	for _, command := range [][]string{{"append", "nl/rtm"}, {"checkpoint", "nl/rtm"}, {"compact", "nl/rtm"}, {"history", "nl/rtm", "box"}, {"get", "nl/rtm", "box"}} {
		cluster.MustRun(events, append(command, "--timeout", timeout)...)
	}
}

func TestStalledCallersHoldBoundedMemoryAndBlockNoClient(t *testing.T) {
	const appendProtocol = string(transport.ProtocolAppend)
	// A node's heap headroom lets this much more garbage gather than in a view.
	const nodeHeadroomMiB = 128
	incompleteBody := strings.Repeat(" ", 60<<10)
	for name, test := range map[string]struct {
		stalledLoad
		targetsView bool
		maxMiB      int
	}{
		"declared frames":           {stalledLoad{64, appendProtocol, encodeTruncatedFrame(transport.FrameAppendRequest, 0), false}, false, 300},
		"truncated error frames":    {stalledLoad{200, appendProtocol, encodeTruncatedFrame(transport.FrameError, 15<<20), false}, false, 300},
		"incomplete bodies":         {stalledLoad{5000, "http/1.1", encodeHTTPRequest(apiconnect.ReadServiceGetHeadProcedure, incompleteBody, 1), false}, false, 500 + nodeHeadroomMiB},
		"incomplete bodies at view": {stalledLoad{5000, "http/1.1", encodeHTTPRequest(apiconnect.ViewServiceGetViewStatusProcedure, incompleteBody, 1), false}, true, 500},
		"unread responses":          {stalledLoad{400, "http/1.1", encodeHTTPRequest(apiconnect.ReadServiceReadProcedure, `{"shard":"nl/rtm","maxBytes":4194304}`, 0), true}, false, 1200},
	} {
		t.Run(name, func(t *testing.T) {
			if harness.IsRaceEnabled() {
				t.Skip("the race detector multiplies the memory")
			}
			cluster := startLimitedCluster(t, 16384)
			server := cluster.Nodes[0]
			if test.targetsView {
				server = cluster.Views[0]
			}
			requireService(t, cluster)
			test.openConnections(t, cluster, server)
			requireService(t, cluster)
			peakMiB := readPeakMemoryMiB(t, server)
			if t.Logf("peak memory: %d MiB", peakMiB); peakMiB > test.maxMiB {
				t.Errorf("%s used %d MiB, expected at most %d", server.Name, peakMiB, test.maxMiB)
			}
		})
	}
}

func TestIdleConnectionsAboveTheDescriptorLimitStopNoServer(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 512
	cluster := startLimitedCluster(t, descriptorLimit)
	for _, load := range []stalledLoad{
		{connectionCount: descriptorLimit + 50, protocol: string(transport.ProtocolTail)},
		{connectionCount: descriptorLimit + 50, protocol: string(transport.ProtocolAppend)},
		{connectionCount: 64},
	} {
		load.openConnections(t, cluster, cluster.Nodes[0])
		load.openConnections(t, cluster, cluster.Views[0])
		requireService(t, cluster)
	}
}

package transport_test

import (
	"crypto/tls"
	"net/http"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const olderTailProtocol = "chainlog-tail/1"

func requireVersionError(t *testing.T, err error) {
	t.Helper()
	if entry.GetCode(err) != entry.CodeUnsupportedVersion || !strings.Contains(err.Error(), olderTailProtocol) || !strings.Contains(err.Error(), string(transport.ProtocolTail)) {
		t.Fatalf("got %v, expected %s with both versions", err, entry.CodeUnsupportedVersion)
	}
}

func TestDialNamesBothVersionsOfAnOlderServer(t *testing.T) {
	target := transporttest.StartServer(t, entry.GenerateSigner(), http.NotFoundHandler(), map[transport.Protocol]transport.StreamHandler{olderTailProtocol: echoPeerKey})
	_, err := transport.Dial(t.Context(), nil, target, transport.ProtocolTail)
	requireVersionError(t, err)
}

func TestServerNamesBothVersionsToAnOlderClient(t *testing.T) {
	conn, err := tls.Dial("tcp", startEchoServer(t).Address, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{olderTailProtocol}})
	testutil.RequireNoError(t, err)
	defer conn.NetConn().Close()
	_, _, err = transport.NewConn(conn, transport.Peer{}).ReadFrame()
	requireVersionError(t, err)
}

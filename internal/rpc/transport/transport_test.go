package transport_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
)

// echoPeerKey answers a tail request with a page that holds the caller's key.
func echoPeerKey(_ context.Context, conn *transport.Conn) error {
	conn.MaxFrameBytes = 1024
	if err := conn.ReadMessage(transport.FrameTailRequest, &api.TailRequest{}); err != nil {
		return err
	}
	return conn.WriteMessage(transport.FramePage, &api.Page{Records: conn.Peer.PublicKey[:]})
}

func startEchoServer(t *testing.T) transport.Target {
	return transporttest.StartServer(t, entry.GenerateSigner(), http.NotFoundHandler(),
		map[transport.Protocol]transport.StreamHandler{transport.ProtocolTail: echoPeerKey})
}

func dialTail(t *testing.T, certificate *tls.Certificate, target transport.Target) *transport.Conn {
	t.Helper()
	conn, err := transport.Dial(t.Context(), certificate, target, transport.ProtocolTail)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestStreamHandlerSeesClientKey(t *testing.T) {
	signer := entry.GenerateSigner()
	conn := dialTail(t, transporttest.NewCertificate(t, signer), startEchoServer(t))
	var page api.Page
	if err := errors.Join(conn.WriteMessage(transport.FrameTailRequest, &api.TailRequest{}), conn.ReadMessage(transport.FramePage, &page)); err != nil {
		t.Fatal(err)
	}
	if entry.PublicKey(page.Records) != signer.GetPublicKey() {
		t.Fatalf("server saw key %x, expected %s", page.Records, signer.GetPublicKey())
	}
}

func TestDialRefusesUnexpectedServer(t *testing.T) {
	target := startEchoServer(t)
	cases := map[string]transport.Target{
		"other key":        {Address: target.Address, PublicKey: entry.GenerateSigner().GetPublicKey()},
		"no expected key":  {Address: target.Address},
		"untrusted issuer": {Address: target.Address, PublicKey: target.PublicKey, Authorities: x509.NewCertPool()},
	}
	for name, target := range cases {
		if _, err := transport.Dial(t.Context(), nil, target, transport.ProtocolTail); err == nil {
			t.Errorf("%s: Dial succeeded", name)
		}
	}
	if _, err := transport.Dial(t.Context(), nil, target, transport.ProtocolPeer); err == nil {
		t.Error("Dial succeeded for a protocol that the server does not offer")
	}
}

func TestMalformedFrameGetsCodedError(t *testing.T) {
	target := startEchoServer(t)
	oversized := transport.CompressFrame(new([]byte), transport.EndFrame(append(transport.BeginFrame(nil, transport.FrameTailRequest), make([]byte, 1<<20)...), 0))
	cases := map[string][]byte{
		"oversized length":        {0xff, 0xff, 0xff, 0xff, byte(transport.FrameTailRequest)},
		"unexpected type":         {0, 0, 0, 0, byte(transport.FramePage)},
		"invalid protobuf":        {0, 0, 0, 1, byte(transport.FrameTailRequest), 0xff},
		"invalid compression":     {0, 0, 0, 2, 0x80 | byte(transport.FrameTailRequest), 9, 9},
		"oversized decompression": oversized,
	}
	for name, frame := range cases {
		conn := dialTail(t, nil, target)
		if _, err := conn.Write(frame); err != nil {
			t.Fatal(err)
		}
		if _, _, err := conn.ReadFrame(); entry.GetCode(err) != entry.CodeMalformedFrame {
			t.Errorf("%s: got error %v, expected %s", name, err, entry.CodeMalformedFrame)
		}
	}
}

type overloadedService struct {
	apiconnect.UnimplementedAppendServiceHandler
}

func (overloadedService) GetLeader(ctx context.Context, _ *connect.Request[api.GetLeaderRequest]) (*connect.Response[api.GetLeaderResponse], error) {
	return nil, &entry.Error{Code: entry.CodeOverloaded, Message: transport.GetPeer(ctx).PublicKey.String(), RetryAfter: time.Second}
}

func TestConnectCallKeepsErrorCodeAndCaller(t *testing.T) {
	_, handler := apiconnect.NewAppendServiceHandler(overloadedService{}, transport.HandlerOptions)
	target := transporttest.StartServer(t, entry.GenerateSigner(), handler, nil)
	signer := entry.GenerateSigner()
	service := transport.NewAppendClient(transporttest.NewHTTPClient(t, signer, target), target.GetURL())
	_, err := service.GetLeader(t.Context(), connect.NewRequest(&api.GetLeaderRequest{}))
	expected := entry.Error{Code: entry.CodeOverloaded, Message: signer.GetPublicKey().String(), RetryAfter: time.Second}
	if actual := entry.AsError(err); actual == nil || *actual != expected {
		t.Fatalf("got error %#v, expected %#v", actual, expected)
	}
}

// readerConn is a connection that only reads.
type readerConn struct {
	net.Conn
	reader io.Reader
}

func (c readerConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func newReaderConn(stream []byte) *transport.Conn {
	return transport.NewConn(readerConn{reader: bytes.NewReader(stream)}, transport.Peer{})
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 7, 1})
	f.Add([]byte(strings.Repeat("custody ", 20000)))
	f.Fuzz(func(t *testing.T, data []byte) {
		conn := newReaderConn(data)
		conn.MaxFrameBytes = 1 << 16
		if _, payload, err := conn.ReadFrame(); err == nil && len(payload) > conn.MaxFrameBytes {
			t.Fatalf("ReadFrame returned %d bytes, above the limit", len(payload))
		}

		frame := transport.EndFrame(append(transport.BeginFrame(nil, transport.FramePage), data...), 0)
		conn = newReaderConn(bytes.Join([][]byte{transport.CompressFrame(new([]byte), frame), frame, frame[:len(frame)-1]}, nil))
		for range 2 {
			if frameType, payload, err := conn.ReadFrame(); err != nil || frameType != transport.FramePage || !bytes.Equal(payload, data) {
				t.Fatalf("round trip gave type %d, %d bytes and error %v", frameType, len(payload), err)
			}
		}
		if _, _, err := conn.ReadFrame(); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("truncated frame gave error %v", err)
		}
	})
}

func TestStalledAndInvalidHandshakesBlockNoOtherClient(t *testing.T) {
	target := startEchoServer(t)
	for range runtime.GOMAXPROCS(0) {
		// The start of a handshake record, and two requests that are not TLS.
		for _, sent := range []string{"\x16\x03\x01\x02\x00\x01", "GET / HTTP/1.1\r\n\r\n", "\xff\xff\xff\xff\xff\xff"} {
			conn, err := net.Dial("tcp", target.Address)
			if err == nil {
				t.Cleanup(func() { conn.Close() })
				_, err = io.WriteString(conn, sent)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second) // below the server's handshake timeout
	defer cancel()
	for range 3 {
		conn, err := transport.Dial(ctx, nil, target, transport.ProtocolTail)
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
}

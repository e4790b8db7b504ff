package transport_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func encodeFrame(frameType transport.FrameType, payload []byte) []byte {
	return transport.EndFrame(append(transport.BeginFrame(nil, frameType), payload...), 0)
}

func startAppendServer(t *testing.T, handler transport.StreamHandler) transport.Target {
	return transporttest.StartServer(t, entry.GenerateSigner(), http.NotFoundHandler(),
		map[transport.Protocol]transport.StreamHandler{transport.ProtocolAppend: handler})
}

func dialAppend(t *testing.T, target transport.Target) *transport.Conn {
	t.Helper()
	conn, err := transport.Dial(t.Context(), transporttest.NewCertificate(t, entry.GenerateSigner()), target, transport.ProtocolAppend)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// echoRequests collects payloads until a frame of another type, and returns them as one frame.
func echoRequests(_ context.Context, conn *transport.Conn) error {
	var received []byte
	for {
		err := conn.PollFrames(transport.FrameAppendRequest, func(payload []byte) bool {
			received = append(received, payload...)
			return len(payload)%3 != 0
		})
		if err != nil {
			return err
		}
		frameType, payload, err := conn.ReadFrame()
		if err != nil {
			return err
		}
		if received = append(received, payload...); frameType != transport.FrameAppendRequest {
			_, err := conn.Write(encodeFrame(transport.FrameAppendResponse, received))
			return err
		}
	}
}

// startFragmentingProxy forwards TCP bytes in pieces that end inside TLS records.
func startFragmentingProxy(t *testing.T, target transport.Target) transport.Target {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", target.Address)
			if err != nil {
				t.Error(err)
				return
			}
			go func() {
				defer client.Close()
				_, _ = io.Copy(client, server)
			}()
			go func() {
				defer server.Close()
				for err := error(nil); err == nil; time.Sleep(20 * time.Microsecond) {
					_, err = io.CopyN(server, client, 1+mathrand.Int64N(4000))
				}
			}()
		}
	}()
	return transport.Target{Address: listener.Addr().String(), PublicKey: target.PublicKey}
}

func TestPolledFramesArriveWholeAndInOrderHoweverTheyAreSplit(t *testing.T) {
	testutil.SkipIfShort(t)
	direct := startAppendServer(t, echoRequests)
	targets := []transport.Target{direct, startFragmentingProxy(t, direct)}
	var group errgroup.Group
	for index := range 120 {
		conn := dialAppend(t, targets[index%len(targets)])
		group.Go(func() error {
			var expected, stream []byte
			for range 20 {
				payload := make([]byte, []int{0, 1, mathrand.IntN(2000), mathrand.IntN(2000), transport.MaxPolledBytes + index%2}[mathrand.IntN(5)])
				rand.Read(payload)
				expected, stream = append(expected, payload...), append(stream, encodeFrame(transport.FrameAppendRequest, payload)...)
			}
			for stream = append(stream, encodeFrame(transport.FramePage, nil)...); len(stream) > 0; {
				count, err := conn.Write(stream[:min(len(stream), 1+mathrand.IntN(1<<mathrand.IntN(17)))])
				if err != nil {
					return err
				}
				stream = stream[count:]
			}
			_, actual, err := conn.ReadFrame()
			if err == nil && !bytes.Equal(actual, expected) {
				err = fmt.Errorf("connection %d: the server received %d bytes that differ from the %d sent", index, len(actual), len(expected))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestPollingDistinguishesTheEndOfAStreamFromATruncatedFrame(t *testing.T) {
	frame := encodeFrame(transport.FrameAppendRequest, []byte("payload"))
	for sentCount, expected := range map[int]error{len(frame): io.EOF, 3: io.ErrUnexpectedEOF, len(frame) - 1: io.ErrUnexpectedEOF} {
		results := make(chan error, 1)
		conn := dialAppend(t, startAppendServer(t, func(_ context.Context, conn *transport.Conn) error {
			results <- conn.PollFrames(transport.FrameAppendRequest, func([]byte) bool { return true })
			return nil
		}))
		_, err := conn.Write(frame[:sentCount])
		if err := errors.Join(err, conn.Close()); err != nil {
			t.Fatal(err)
		}
		if actual := <-results; !errors.Is(actual, expected) {
			t.Errorf("after %d of %d bytes, PollFrames returned %v, expected %v", sentCount, len(frame), actual, expected)
		}
	}
}

func TestBlockedCallsOnAnAppendStreamEndAtADeadlineOrClose(t *testing.T) {
	target := startAppendServer(t, func(ctx context.Context, _ *transport.Conn) error {
		<-ctx.Done()
		return nil
	})
	calls := map[string]func(*transport.Conn) error{
		"poll": func(conn *transport.Conn) error { return conn.PollFrames(transport.FramePage, nil) },
		"read": func(conn *transport.Conn) error {
			_, _, err := conn.ReadFrame()
			return err
		},
		"write": func(conn *transport.Conn) (err error) {
			for err == nil {
				_, err = conn.Write(make([]byte, 1<<20))
			}
			return err
		},
	}
	interruptions := map[error]func(*transport.Conn) error{
		os.ErrDeadlineExceeded: func(conn *transport.Conn) error { return conn.SetDeadline(time.Now()) },
		net.ErrClosed:          (*transport.Conn).Close,
	}
	for name, call := range calls {
		for expected, interrupt := range interruptions {
			conn := dialAppend(t, target)
			time.AfterFunc(50*time.Millisecond, func() { _ = interrupt(conn) })
			if actual := call(conn); !errors.Is(actual, expected) {
				t.Errorf("%s returned %v, expected %v", name, actual, expected)
			}
		}
	}
}

package transport_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// sharedStream is a tail stream whose frames a SharedReader counts. Each byte of a frame's payload is the frame's index.
type sharedStream struct {
	local, remote             *transport.Conn
	reader                    *transport.SharedReader
	frameCount, borrowedCount atomic.Int64
	loopError                 chan error
}

func startSharedStream(t *testing.T) *sharedStream {
	accepted := make(chan *transport.Conn)
	target := transporttest.StartServer(t, entry.GenerateSigner(), http.NotFoundHandler(), map[transport.Protocol]transport.StreamHandler{
		transport.ProtocolTail: func(ctx context.Context, conn *transport.Conn) error {
			accepted <- conn
			<-ctx.Done()
			return nil
		},
	})
	local := dialTail(t, transporttest.NewCertificate(t, entry.GenerateSigner()), target)
	s := &sharedStream{local: local, remote: <-accepted, reader: local.NewSharedReader(), loopError: make(chan error, 1)}
	go func() {
		s.loopError <- s.reader.Run(func() error {
			for {
				payload, err := local.ReadExpectedFrame(transport.FrameFragment)
				if err != nil {
					return err
				}
				if index := byte(s.frameCount.Load()); bytes.Count(payload, []byte{index}) != len(payload) {
					t.Errorf("a frame of %d bytes has other bytes than %d", len(payload), index)
				}
				if !s.reader.IsOnOwnGoroutine() {
					s.borrowedCount.Add(1)
				}
				s.frameCount.Add(1)
			}
		})
	}()
	return s
}

func encodeIndexedFrame(frameType transport.FrameType, index, length int) []byte {
	return transport.EndFrame(append(transport.BeginFrame(nil, frameType), bytes.Repeat([]byte{byte(index)}, length)...), 0)
}

func (s *sharedStream) readUntil(t *testing.T, isBorrowing bool, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(); time.Sleep(100 * time.Microsecond) {
		if isBorrowing {
			s.reader.ReadAvailable()
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %d frames", s.frameCount.Load())
		}
	}
}

func TestSharedReaderDeliversEveryFrameOnEitherGoroutine(t *testing.T) {
	s, random := startSharedStream(t), rand.New(rand.NewPCG(1, 2))
	for index := range 200 {
		isDeferred, length := random.IntN(4) > 0, 1<<random.IntN(21)
		s.reader.SetDeferred(isDeferred)
		// A round may find a part of the frame.
		frame := encodeIndexedFrame(transport.FrameFragment, index, length)
		cut := random.IntN(min(len(frame), 1<<15))
		testutil.Must(s.remote.Write(frame[:cut]))
		if isDeferred {
			s.reader.ReadAvailable()
		}
		written := make(chan error, 1)
		go func() { _, err := s.remote.Write(frame[cut:]); written <- err }()
		if isDeferred && length < 1<<15 && random.IntN(2) == 0 {
			// The end of the deferral alone must wake the reader.
			written <- <-written
			isDeferred = false
			s.reader.SetDeferred(false)
		}
		s.readUntil(t, isDeferred, func() bool { return s.frameCount.Load() > int64(index) })
		testutil.RequireNoError(t, <-written)
	}
	if count := s.borrowedCount.Load(); count < 20 {
		t.Errorf("ReadAvailable handled %d of 200 frames, expected about 90", count)
	}
}

func TestSharedReaderEndsWhileItIsDeferred(t *testing.T) {
	for name, test := range map[string]struct {
		end         func(*sharedStream)
		isBorrowing bool
		isExpected  func(error) bool
	}{
		"remote close": {func(s *sharedStream) { s.remote.Close() }, false, func(err error) bool { return errors.Is(err, io.EOF) }},
		"local close":  {func(s *sharedStream) { s.local.Close() }, false, func(err error) bool { return errors.Is(err, net.ErrClosed) }},
		"deadline":     {func(s *sharedStream) { _ = s.local.SetReadDeadline(time.Now()) }, false, func(err error) bool { return errors.Is(err, os.ErrDeadlineExceeded) }},
		"bad frame in a round": {
			func(s *sharedStream) { testutil.Must(s.remote.Write(encodeIndexedFrame(transport.FramePage, 0, 1))) }, true,
			func(err error) bool { return entry.GetCode(err) == entry.CodeMalformedFrame },
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSharedStream(t)
			testutil.Must(s.remote.Write(encodeIndexedFrame(transport.FrameFragment, 0, 1)))
			s.readUntil(t, false, func() bool { return s.frameCount.Load() == 1 })
			s.reader.SetDeferred(true)
			test.end(s)
			s.readUntil(t, test.isBorrowing, func() bool { return len(s.loopError) > 0 })
			if err := <-s.loopError; !test.isExpected(err) {
				t.Errorf("Run returned the unexpected error %v", err)
			}
		})
	}
}

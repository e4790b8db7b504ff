package transport_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func BenchmarkPolledFrameRoundTrip(b *testing.B) {
	frame := encodeFrame(transport.FrameAppendRequest, make([]byte, 500))
	target := transporttest.StartServer(b, entry.GenerateSigner(), http.NotFoundHandler(), map[transport.Protocol]transport.StreamHandler{
		transport.ProtocolAppend: func(_ context.Context, conn *transport.Conn) error {
			return conn.PollFrames(transport.FrameAppendRequest, func([]byte) bool {
				isSent, _ := conn.TryWrite(frame)
				return isSent
			})
		},
	})
	conn := testutil.Must(transport.Dial(b.Context(), transporttest.NewCertificate(b, entry.GenerateSigner()), target, transport.ProtocolAppend))
	defer conn.Close()
	const framesInFlight = 32
	start := testutil.GetCPUTime()
	for b.Loop() {
		for range framesInFlight {
			testutil.Must(conn.Write(frame))
		}
		for range framesInFlight {
			testutil.Must(conn.ReadExpectedFrame(transport.FrameAppendRequest))
		}
	}
	b.ReportMetric(float64(testutil.GetCPUTime()-start)/float64(b.N*framesInFlight), "cpu-ns/frame")
}

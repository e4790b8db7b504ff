package client_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
	"github.com/ridgeway-exchange/chainlog/internal/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	benchmarkSignerCount  = 2000
	benchmarkPayloadBytes = 700
)

// startPageServer serves the records after position start from frames that are encoded beforehand,
// each page under a head of its own. If pace is not nil, each page waits for a value from it.
func startPageServer(b *testing.B, log *logtest.Log, start, pageSize uint64, pace <-chan struct{}) string {
	var frames [][]byte
	for from := start + 1; from <= log.GetPosition(); from += pageSize {
		to := min(from+pageSize-1, log.GetPosition())
		head := log.SignHead(to)
		frame, err := transport.AppendFrame(nil, transport.FramePage,
			&api.Page{FirstPosition: from, RecordCount: uint32(to - from + 1), Records: log.EncodePage(from, to), Head: head.Encode()})
		requireNoError(b, err)
		frames = append(frames, frame)
	}
	serve := func(ctx context.Context, conn *transport.Conn) error {
		err := conn.ReadMessage(transport.FrameTailRequest, &api.TailRequest{})
		for i := 0; i < len(frames) && err == nil; i++ {
			if pace != nil {
				select {
				case <-pace:
				case <-ctx.Done():
				}
			}
			_, err = conn.Write(frames[i])
		}
		if err == nil {
			_, _, err = conn.ReadFrame()
		}
		return err
	}
	return transporttest.StartServer(b, entry.GenerateSigner(), nil, map[transport.Protocol]transport.StreamHandler{transport.ProtocolTail: serve}).Address
}

// BenchmarkConsumer reports the time per entry, including the source's TLS encryption. A live
// source sends a page only after the Consumer has returned the one before.
func BenchmarkConsumer(b *testing.B) {
	for _, test := range []struct {
		isLive               bool
		pageSize, entryCount uint64
	}{{false, 1024, 100_000}, {true, 32, 50_000}, {true, 1, 4000}} {
		b.Run(fmt.Sprintf("live=%t/page=%d", test.isLive, test.pageSize), func(b *testing.B) {
			cluster := fakecluster.Start(b, 3)
			var writers []*logtest.Writer
			for i := range benchmarkSignerCount {
				writers = append(writers, cluster.Log.AddWriter(fmt.Sprint("writer", i), entry.PermissionAppend))
			}
			start, state := cluster.Log.GetPosition(), cluster.Log.CopyVerifier().EncodeState()
			for i := range test.entryCount {
				writers[i%benchmarkSignerCount].AppendEvent("scan", fmt.Sprint("key", i), strings.Repeat("x", benchmarkPayloadBytes))
			}
			// The replicas only answer the comparisons of heads.
			cluster.SetBehavior(fakecluster.Behavior{MaxPosition: start, IsIsolated: true})
			var pace chan struct{}
			if test.isLive {
				pace = make(chan struct{}, 1)
			}
			options := client.ConsumerOptions{Relays: []string{startPageServer(b, cluster.Log, start, test.pageSize, pace)}}
			reader := cluster.NewClient(cluster.Country.AdminSigner)
			for b.Loop() {
				var err error
				options.Start, err = verifier.Restore(state)
				requireNoError(b, err)
				consumer, err := reader.NewConsumer(b.Context(), shard, options)
				requireNoError(b, err)
				for options.Start.GetPosition() < start+test.entryCount {
					if test.isLive {
						pace <- struct{}{}
					}
					_, err := consumer.Next(b.Context())
					requireNoError(b, err)
				}
				consumer.Close()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(uint64(b.N)*test.entryCount), "ns/entry")
		})
	}
}

package client_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
	"github.com/ridgeway-exchange/chainlog/view"
)

const (
	benchmarkSignerCount  = 2000
	benchmarkPayloadBytes = 700
	benchmarkKeyCount     = 50_000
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
		testutil.RequireNoError(b, err)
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

// startBenchmarkCluster returns a cluster whose log has benchmarkSignerCount grants, followed by
// entryCount events that they sign in turn.
func startBenchmarkCluster(b *testing.B, entryCount uint64) *fakecluster.Cluster {
	cluster := fakecluster.Start(b, 3)
	var writers []*logtest.Writer
	for i := range benchmarkSignerCount {
		writers = append(writers, cluster.Log.AddWriter(fmt.Sprint("writer", i), entry.PermissionAppend))
	}
	payload := fmt.Sprintf(`{"holder":"carrier","note":%q}`, strings.Repeat("x", benchmarkPayloadBytes-30))
	for i := range entryCount {
		writers[i%benchmarkSignerCount].AppendEvent("scan", fmt.Sprint("key", i%benchmarkKeyCount), payload)
	}
	return cluster
}

// measureEntries runs read repeatedly, and reports the wall time and the process's CPU time for
// each of its entryCount entries. Both include the source's TLS encryption and system calls.
func measureEntries(b *testing.B, entryCount uint64, read func()) {
	read() // This fills the cache of the signers' keys.
	startTime := testutil.GetCPUTime()
	for b.Loop() {
		read()
	}
	totalCount := float64(uint64(b.N) * entryCount)
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/totalCount, "ns/entry")
	b.ReportMetric(float64(testutil.GetCPUTime()-startTime)/totalCount, "cpu-ns/entry")
}

// BenchmarkConsumer reads pages of several sizes. A live source sends a page only after the
// Consumer has returned the one before.
func BenchmarkConsumer(b *testing.B) {
	for _, test := range []struct {
		isLive               bool
		pageSize, entryCount uint64
	}{{false, 1024, 100_000}, {false, 1, 20_000}, {true, 32, 50_000}, {true, 1, 4000}} {
		b.Run(fmt.Sprintf("live=%t/page=%d", test.isLive, test.pageSize), func(b *testing.B) {
			cluster := startBenchmarkCluster(b, test.entryCount)
			start := cluster.Log.GetPosition() - test.entryCount
			// Replicas that were ahead would draw the Consumer away from a paced source.
			cluster.SetBehavior(fakecluster.Behavior{MaxPosition: start})
			state := cluster.Log.Fork(start).CopyVerifier().EncodeState()
			var pace chan struct{}
			if test.isLive {
				pace = make(chan struct{}, 1)
			}
			options := client.ConsumerOptions{Relays: []string{startPageServer(b, cluster.Log, start, test.pageSize, pace)}}
			reader := cluster.NewClient(cluster.Country.AdminSigner)
			measureEntries(b, test.entryCount, func() {
				var err error
				options.Start, err = verifier.Restore(state)
				testutil.RequireNoError(b, err)
				consumer, err := reader.NewConsumer(b.Context(), shard, options)
				testutil.RequireNoError(b, err)
				defer consumer.Close()
				for options.Start.GetPosition() < start+test.entryCount {
					if test.isLive {
						pace <- struct{}{}
					}
					_, err := consumer.Next(b.Context())
					testutil.RequireNoError(b, err)
				}
			})
		})
	}
}

// BenchmarkViewCatchUp replays a log into the custody view. Run it with -cpu 1 for one core's rate.
func BenchmarkViewCatchUp(b *testing.B) {
	cluster := startBenchmarkCluster(b, 4*benchmarkKeyCount)
	options := view.Options{IgnoreSnapshots: true, Logger: slog.New(slog.DiscardHandler), Relays: []string{startPageServer(b, cluster.Log, 0, 1024, nil)}}
	reader := cluster.NewClient(cluster.Country.AdminSigner)
	measureEntries(b, cluster.Log.GetPosition(), func() {
		replayed, err := view.Open(b.Context(), reader, custody.NewDefinition(), []entry.ShardName{shard}, options)
		testutil.RequireNoError(b, err)
		_, err = replayed.Get(b.Context(), shard, []byte("key0"), cluster.Log.GetPosition())
		testutil.RequireNoError(b, err)
		testutil.RequireNoError(b, replayed.Close())
	})
}

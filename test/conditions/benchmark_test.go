package conditions

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// BenchmarkAppend saturates one shard. Each writer cycles through its keys, one append at a time for each.
func BenchmarkAppend(b *testing.B) {
	const writerCount, keysPerWriter = 16, 8192
	payload := []byte(harness.GenerateRandomText(100))
	for _, mode := range []string{"unconditional", "recent", "absent", "failing", "split-recent", "split-absent"} {
		b.Run(mode, func(b *testing.B) {
			mode, isSplit := strings.CutPrefix(mode, "split-")
			options := devcluster.Options{}
			if isSplit {
				options.Shards = []entry.ShardName{"nl"}
			}
			cluster := harness.StartCluster(b, options)
			if isSplit {
				cluster.MustRun(harness.FormatEvents("earlier", 10000), "append", "nl")
				cluster.MustRun("", "shard", "create", shard)
			}
			var writers []*client.Writer
			for range writerCount {
				writers = append(writers, newWriter(b, cluster))
			}
			b.ResetTimer()
			var workers sync.WaitGroup
			for number, writer := range writers {
				workers.Go(func() {
					// The Writer's buffer is shorter than the cycle, so a key's result precedes its next append.
					ctx, lastPositions := context.Background(), make([]uint64, keysPerWriter)
					for i := range b.N / writerCount {
						slot, keyNumber, lastPosition := &lastPositions[i%keysPerWriter], i%keysPerWriter, uint64(1)
						switch mode {
						case "recent":
							lastPosition = *slot
						case "absent":
							keyNumber, lastPosition = i, 0
						}
						events := []entry.Event{{Type: "scanned", Key: fmt.Appendf(nil, "box-%d-%d", number, keyNumber), Payload: payload}}
						callback := func(result client.Result) {
							if *slot = result.Receipt.Position; (result.Err != nil) != (mode == "failing") {
								b.Errorf("the result is %+v", result)
							}
						}
						if mode == "unconditional" {
							_ = writer.AppendAsync(ctx, events, callback) // It fails only when its context ends.
						} else {
							_ = writer.AppendIfAsync(ctx, lastPosition, events, callback)
						}
					}
					_ = writer.Flush(ctx)
				})
			}
			workers.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "appends/s")
		})
	}
}

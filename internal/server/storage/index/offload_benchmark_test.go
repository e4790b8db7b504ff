package index

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

type countingBucket struct {
	objectstore.Bucket
	readCount, storedBytes atomic.Int64
}

func (b *countingBucket) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	b.readCount.Add(1)
	return b.Bucket.ReadRange(ctx, name, offset, length)
}

func (b *countingBucket) PutMarker(ctx context.Context, name string, content []byte) error {
	b.storedBytes.Add(int64(len(content)))
	return b.Bucket.PutMarker(ctx, name, content)
}

func makeRandomTerm(number uint64) Term {
	random := rand.NewPCG(number, 1)
	return Term{random.Uint64(), random.Uint64()}
}

// BenchmarkStoredRuns indexes 2^24 events of 23,000 writers, with their Merkle nodes. Run it with -benchtime 1x.
func BenchmarkStoredRuns(b *testing.B) {
	const height, eventCount, writerCount, lookupCount = 20, 1 << 24, 23_000, 10_000
	for _, eventsPerKey := range []uint64{1, 10} {
		b.Run(fmt.Sprint("eventsPerKey=", eventsPerKey), func(b *testing.B) {
			database, bucket := openTestDatabase(b, vfs.Default, b.TempDir()), &countingBucket{Bucket: testutil.Must(objectstore.Open("file://" + b.TempDir()))}
			testutil.RequireNoError(b, objectstore.Claim(b.Context(), bucket, "nl"))
			x := testutil.Must(database.OpenIndex(1, 0, 0))
			defer func() { testutil.RequireNoError(b, x.Close()) }()
			x.SetStore(b.Context(), derived.NewStore(bucket, "nl", "shards/nl-0/"))
			var sequences [writerCount]uint64
			var offloadTime time.Duration
			for size := uint64(0); size < eventCount; size += 1 << height {
				postings, nodes := new(Postings), map[Node][32]byte{}
				for position := size + 1; position <= size+1<<height; position++ {
					writer := rand.N(uint64(writerCount))
					sequences[writer]++
					postings.Add(TableKey, makeRandomTerm(position/eventsPerKey), position)
					postings.Add(TableSequence, Term{(writer + 1) << 8, sequences[writer]}, position)
					for nodeHeight := uint8(8); position%(1<<nodeHeight) == 0; nodeHeight++ {
						nodes[Node{nodeHeight, position>>nodeHeight - 1}] = [32]byte{}
					}
				}
				x.Add(size+1, size+1<<height, postings)
				x.AddNodes(size, size+1<<height, nodes)
				testutil.RequireNoError(b, x.Sync())
				offloadTime -= testutil.GetCPUTime()
				options := OffloadOptions{Height: height, MaxPosition: eventCount, ListBoundaries: func(_, _ uint64) ([]uint64, error) { return nil, nil }}
				for hasProgressed := true; hasProgressed; {
					hasProgressed = testutil.Must(x.Offload(b.Context(), options))
				}
				offloadTime += testutil.GetCPUTime()
			}
			b.ReportMetric(float64(offloadTime)/eventCount, "offload-CPU-ns/event")
			b.ReportMetric(float64(bucket.storedBytes.Load())/eventCount, "store-B/event")
			b.ReportMetric(float64(database.pebble.Metrics().Total().TablesSize)/1e6, "uncompacted-MB")
			testutil.RequireNoError(b, database.pebble.Compact(b.Context(), makeKey(1, 0), makeKey(1, 0xff), false))
			b.ReportMetric(float64(database.pebble.Metrics().Total().TablesSize)/eventCount, "local-B/event")
			for unit, firstKey := range map[string]uint64{"requests/old-key": 0, "requests/new-key": 2 * eventCount} {
				bucket.readCount.Store(0)
				for range lookupCount {
					database.blocks = newBlockCache()
					testutil.Must(findPositions(x, makeRandomTerm(firstKey+rand.N(eventCount/eventsPerKey)), 1, eventCount))
				}
				b.ReportMetric(float64(bucket.readCount.Load())/lookupCount, unit)
			}
		})
	}
}

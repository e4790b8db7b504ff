package storage

import (
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"io/fs"
	"math"
	mathrand "math/rand/v2"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

var (
	benchmarkRecordCount  = flag.Uint64("records", 2_000_000, "records in the shard of the lookup and compaction benchmarks")
	benchmarkPayloadBytes = flag.Int("payload-bytes", 700, "payload size of the benchmarks")
	benchmarkEventsPerKey = flag.Uint64("events-per-key", 10, "mean number of events with one key")
)

const benchmarkWriterCount = 2000

// load generates records from 2,000 writers. Their signatures and chain hashes
// are arbitrary, which appends, lookups and compaction do not check.
type load struct {
	directory string
	store     *Store
	shard     *ShardStore
	keyCount  uint64
	random    *mathrand.Rand
	sequences [benchmarkWriterCount]uint64
	batch     []Record
}

func newLoad(b *testing.B, recordCount uint64, options Options) *load {
	l := &load{directory: b.TempDir(), keyCount: recordCount / *benchmarkEventsPerKey + 1, random: mathrand.New(mathrand.NewPCG(1, 2))}
	options.MaintenanceBytesPerSecond = math.MaxInt
	l.open(options)
	b.Cleanup(func() { testutil.RequireNoError(b, l.store.Close()) })
	for range 256 {
		event := entry.NewEvent("departed", make([]byte, 16), make([]byte, *benchmarkPayloadBytes))
		rand.Read(event.Payload)
		l.batch = append(l.batch, Record{Entry: &entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{event}, Signatures: make([]entry.Signature, 1)}})
	}
	return l
}

func (l *load) open(options Options) {
	l.store = testutil.Must(Open(l.directory, options))
	l.shard = testutil.Must(l.store.OpenShard("nl/rtm", entry.Hash{1}))
}

func (l *load) hashKey(number uint64) entry.KeyHash {
	return entry.HashKey(l.shard.id, binary.BigEndian.AppendUint64(make([]byte, 8, 16), number))
}

func (l *load) fillBatch(first uint64) {
	for i := range l.batch {
		record, writer, keyNumber := &l.batch[i], l.random.IntN(benchmarkWriterCount), l.random.Uint64N(l.keyCount)
		l.sequences[writer]++
		record.Entry.Grant, record.Entry.Sequence = uint64(writer), l.sequences[writer]
		binary.BigEndian.PutUint32(record.Entry.Signatures[0].PublicKey[:], uint32(writer))
		binary.BigEndian.PutUint64(record.Entry.Events[0].Key[8:], keyNumber)
		record.Entry.Events[0].KeyHash = l.hashKey(keyNumber)
		record.Position, record.ChainHash, record.Data = first+uint64(i), entry.Hash{1}, record.Entry.AppendEncoding(record.Data[:0])
	}
}

// appendRecords appends at least count records, with a concurrent Sync every
// second as on a node, and returns the time that it spent generating them.
func (l *load) appendRecords(b *testing.B, count uint64) (generating time.Duration) {
	stop, stopped := make(chan struct{}), make(chan error)
	go func() {
		for {
			select {
			case <-time.After(time.Second):
				_ = l.shard.Sync(l.shard.GetPosition(), nil) // The last Sync reports a failure.
			case <-stop:
				stopped <- l.shard.Sync(l.shard.GetPosition(), nil)
				return
			}
		}
	}()
	for end := l.shard.GetPosition() + count; l.shard.GetPosition() < end; {
		start := time.Now()
		l.fillBatch(l.shard.GetPosition() + 1)
		generating += time.Since(start)
		testutil.RequireNoError(b, l.shard.log.append(l.batch))
	}
	testutil.Must(l.shard.GetRoot(l.shard.GetPosition())) // Waits for the Merkle nodes.
	close(stop)
	testutil.RequireNoError(b, <-stopped)
	return generating
}

func (l *load) getDirectoryBytes(name string) (byteCount float64) {
	_ = filepath.WalkDir(filepath.Join(l.directory, name), func(_ string, file fs.DirEntry, err error) error {
		if err == nil {
			if info, err := file.Info(); err == nil {
				byteCount += float64(info.Size())
			}
		}
		return nil
	})
	return byteCount
}

func getHeapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties the pools.
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// Run with a fixed count, such as -benchtime 5000000x.
func BenchmarkAppend(b *testing.B) {
	l, count := newLoad(b, uint64(b.N), Options{}), float64(b.N)
	start := testutil.GetCPUTime()
	b.ResetTimer()
	generating := l.appendRecords(b, uint64(b.N))
	b.StopTimer()
	b.ReportMetric(count/b.Elapsed().Seconds(), "records/s")
	b.ReportMetric(float64(testutil.GetCPUTime()-start-generating)/count, "cpu-ns/record")
	time.Sleep(min(b.Elapsed(), 10*time.Second)) // Merges and Pebble's compactions free their inputs.
	b.ReportMetric(l.getDirectoryBytes(shardsDirectory)/count-float64(16+16+*benchmarkPayloadBytes), "segment-overhead-B/record")
	b.ReportMetric(l.getDirectoryBytes(indexDirectory)/count, "index-B/record")
}

func BenchmarkLookups(b *testing.B) {
	count := *benchmarkRecordCount
	l := newLoad(b, count, Options{})
	l.appendRecords(b, count)
	pickPosition := func() uint64 { return 1 + l.random.Uint64N(count) }
	for _, lookup := range []struct {
		name string
		run  func()
	}{
		{"Open", func() { testutil.RequireNoError(b, l.store.Close()); l.open(Options{}) }},
		{"GetRecord", func() { testutil.Must(l.shard.GetRecord(pickPosition())) }},
		{"Get1000Records", func() {
			positions := []uint64{1 + l.random.Uint64N(count/2)}
			for len(positions) < 1000 {
				positions = append(positions, positions[len(positions)-1]+1+l.random.Uint64N(100))
			}
			testutil.Must(l.shard.GetRecords(positions, math.MaxInt))
		}},
		{"FindKey", func() { testutil.Must(l.shard.FindKey(l.hashKey(l.random.Uint64N(l.keyCount)), 1, count, 1000)) }},
		{"FindSequence", func() {
			testutil.Must(l.shard.FindSequence(l.random.Uint64N(benchmarkWriterCount), 0, 1+l.random.Uint64N(count/benchmarkWriterCount)))
		}},
		{"ProveInclusion", func() { testutil.Must(l.shard.NewProver(count).ProveInclusion(pickPosition())) }},
		{"ReadTile", func() { testutil.Must(l.shard.ReadTile(0, l.random.Uint64N(count/TileWidth), TileWidth)) }},
		{"ReadMegabyte", func() {
			_, _, err := l.shard.ReadRecords(pickPosition(), count, 1<<20)
			testutil.RequireNoError(b, err)
		}},
	} {
		b.Run(lookup.name, func(b *testing.B) {
			for b.Loop() {
				lookup.run()
			}
			b.ReportMetric(getHeapBytes()/1e6, "heap-MB")
		})
	}
}

// Run with -benchtime 1x.
func BenchmarkCompact(b *testing.B) {
	for _, keyDivisor := range []uint64{10_000, 100, 2} {
		for method, name := range []string{"automatic", "rewrite", "in-place"} {
			b.Run(fmt.Sprintf("1-in-%d/%s", keyDivisor, name), func(b *testing.B) {
				l := newLoad(b, *benchmarkRecordCount, Options{EraseMethod: EraseMethod(method)})
				l.appendRecords(b, *benchmarkRecordCount)
				for number := uint64(0); number < l.keyCount; {
					tombstone := &entry.Entry{Kind: entry.KindTombstone, Sequence: number + 1, Stream: 1, Tombstone: &entry.Tombstone{}, Signatures: make([]entry.Signature, 1)}
					for ; number < l.keyCount && len(tombstone.Tombstone.Targets) < entry.MaxTargets; number += keyDivisor {
						tombstone.Tombstone.Targets = append(tombstone.Tombstone.Targets, entry.Target{KeyHash: l.hashKey(number)})
					}
					record := entry.Record{Position: l.shard.GetPosition() + 1, Data: tombstone.Encode()}
					testutil.RequireNoError(b, l.shard.log.append([]Record{{Record: record, ChainHash: entry.Hash{1}, Entry: tombstone}}))
				}
				testutil.RequireNoError(b, l.shard.Sync(l.shard.GetPosition(), nil))
				sizeBefore, heapBytes := l.getDirectoryBytes(shardsDirectory), getHeapBytes()
				b.ResetTimer()
				stats := testutil.Must(l.shard.Compact(b.Context()))
				b.StopTimer()
				erasedBytes := float64(stats.ErasedRecordCount * (16 + 16 + *benchmarkPayloadBytes))
				b.ReportMetric(100*float64(stats.WrittenBytes)/sizeBefore, "%-of-shard-written")
				b.ReportMetric(100*(sizeBefore-l.getDirectoryBytes(shardsDirectory))/erasedBytes, "%-of-erased-freed")
				b.ReportMetric(heapBytes/1e6, "heap-MB")
			})
		}
	}
}

// Run with -benchtime 1x.
func BenchmarkIdleShards(b *testing.B) {
	const shardCount = 200
	l := newLoad(b, 1000, Options{})
	heapBefore, diskBefore, goroutinesBefore := getHeapBytes(), l.getDirectoryBytes(""), runtime.NumGoroutine()
	l.fillBatch(1)
	for number := range shardCount {
		shard := testutil.Must(l.store.OpenShard(entry.ShardName(fmt.Sprint("nl/p", number)), entry.Hash{1}))
		testutil.RequireNoError(b, shard.log.append(l.batch[:1]))
		testutil.RequireNoError(b, shard.Sync(1, nil))
	}
	b.ReportMetric((getHeapBytes()-heapBefore)/shardCount, "heap-B/shard")
	b.ReportMetric((l.getDirectoryBytes("")-diskBefore)/shardCount, "disk-B/shard")
	b.ReportMetric(float64(runtime.NumGoroutine()-goroutinesBefore), "goroutines")
}

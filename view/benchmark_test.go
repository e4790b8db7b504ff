package view_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
)

var (
	rowCount     = flag.Int("rows", 1_000_000, "rows of BenchmarkCustodyRows")
	payloadBytes = flag.Int("payload-bytes", 700, "mean payload size of BenchmarkCustodyRows")
	partyCount   = flag.Int("parties", 1000, "holders of BenchmarkCustodyRows; 0 leaves the index empty")
)

const benchmarkShard entry.ShardName = "nl/rtm"

const batchSize = 256

// syntheticLog feeds a view unsigned records, and times only what the view does with them.
type syntheticLog struct {
	*memorysource.Source
	viewsource.Stream
	view      *view.View
	batches   chan []client.Record
	applied   chan struct{}
	position  uint64
	applyTime time.Duration

	records  [batchSize]client.Record
	entries  [batchSize]entry.Entry
	events   [batchSize]entry.Event
	payloads [batchSize][]byte
}

func (l *syntheticLog) OpenStream(context.Context, viewsource.StreamOptions) (viewsource.Stream, error) {
	return l, nil
}

func (l *syntheticLog) ReadRecords(ctx context.Context) ([]client.Record, error) {
	l.applied <- struct{}{}
	select {
	case records := <-l.batches:
		return records, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func openSyntheticLog(b *testing.B) *syntheticLog {
	shard := memorysource.NewShard(logtest.NewLog(b))
	l := &syntheticLog{Source: shard, Stream: shard.NewStream(nil), batches: make(chan []client.Record), applied: make(chan struct{}), position: 1}
	var err error
	l.view, err = view.OpenSources(custody.NewDefinition(), map[entry.ShardName]viewsource.Source{benchmarkShard: l}, view.Options{Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		b.Fatal(err)
	}
	<-l.applied
	return l
}

func (l *syntheticLog) applyRecords(records []client.Record) {
	for index := range records {
		l.position++
		records[index].Position, records[index].Timestamp = l.position, logtest.StartTimestamp
	}
	start := time.Now()
	l.batches <- records
	<-l.applied
	l.applyTime += time.Since(start)
}

func getKey(number int) []byte {
	return binary.BigEndian.AppendUint64([]byte("shipment"), uint64(number))
}

var filler = bytes.Repeat([]byte(`"name":"0123456789abcdef",`), 400)

// appendEvents appends count events, one an entry, and returns the view's time for each.
func (l *syntheticLog) appendEvents(count int, getKeyNumber func(index int) int) (nanoseconds float64) {
	l.applyTime = 0
	for first := 0; first < count; first += batchSize {
		length := min(batchSize, count-first)
		for index := range length {
			key, payload := getKey(getKeyNumber(first+index)), l.payloads[index][:0]
			payload = append(payload, '{')
			if *partyCount > 0 {
				payload = fmt.Appendf(payload, `"holder":"party-%d",`, rand.IntN(*partyCount))
			}
			payload = append(payload, filler[:*payloadBytes/2+rand.IntN(*payloadBytes+1)]...)
			l.payloads[index] = payload
			l.events[index] = entry.Event{Type: "scanned", Key: key, Payload: l.payloads[index], KeyHash: entry.HashKey(l.Log.ID, key)}
			l.entries[index] = entry.Entry{Kind: entry.KindEvents, Events: l.events[index : index+1]}
			l.records[index] = client.Record{Entry: &l.entries[index], Subject: "scanner"}
		}
		l.applyRecords(l.records[:length])
	}
	return float64(l.applyTime.Nanoseconds()) / float64(count)
}

func (l *syntheticLog) eraseOddKeys() {
	for first := 1; first < *rowCount; first += 2 * entry.MaxTargets {
		tombstone := &entry.Tombstone{}
		for number := first; number < min(first+2*entry.MaxTargets, *rowCount); number += 2 {
			tombstone.Targets = append(tombstone.Targets, entry.Target{KeyHash: entry.HashKey(l.Log.ID, getKey(number))})
		}
		l.applyRecords([]client.Record{{Entry: &entry.Entry{Kind: entry.KindTombstone, Tombstone: tombstone}}})
	}
}

// getResidentBytes returns the process's resident memory after a garbage collection. It needs Linux.
func getResidentBytes(b *testing.B) float64 {
	debug.FreeOSMemory()
	var totalPages, residentPages int
	text, err := os.ReadFile("/proc/self/statm")
	if _, scanErr := fmt.Sscan(string(text), &totalPages, &residentPages); scanErr != nil {
		b.Skipf("read resident memory: %v, %v", err, scanErr)
	}
	return float64(residentPages * os.Getpagesize())
}

// runLoad applies 40,000 events/s for 5 s, and meanwhile calls background in a loop.
func (l *syntheticLog) runLoad(background func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		for ctx.Err() == nil {
			background(ctx)
		}
	})
	for ticks := time.Tick(time.Millisecond); ctx.Err() == nil; <-ticks {
		l.appendEvents(40, func(int) int { return rand.IntN(*rowCount) })
	}
}

// measureReads reports the latency of Get, for keys with even numbers, while work runs.
func (l *syntheticLog) measureReads(b *testing.B, name string, work func()) {
	ctx, cancel := context.WithCancel(b.Context())
	go func() {
		defer cancel()
		work()
	}()
	// Reads follow a schedule, so one stall counts against every read that it delays.
	const readInterval = 20 * time.Microsecond
	var latencies []time.Duration
	for scheduled := time.Now(); ctx.Err() == nil; scheduled = scheduled.Add(readInterval) {
		key := getKey(rand.IntN(*rowCount) &^ 1)
		for time.Now().Before(scheduled) {
			continue
		}
		if row, err := l.view.Get(ctx, benchmarkShard, key, 0); err != nil || !row.Found {
			b.Errorf("Get = %+v, %v", row, err)
		}
		latencies = append(latencies, time.Since(scheduled))
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Nanoseconds())/1e3, name+"-read-p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*9/10].Nanoseconds())/1e3, name+"-read-p90-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Nanoseconds())/1e3, name+"-read-p99-µs")
}

// BenchmarkCustodyRows measures the custody view apart from verification. Run it with -benchtime 1x.
func BenchmarkCustodyRows(b *testing.B) {
	rows, baseline := float64(*rowCount), getResidentBytes(b)
	l := openSyntheticLog(b)
	b.ReportMetric(l.appendEvents(*rowCount, func(index int) int { return index }), "ns/insert")
	b.ReportMetric(l.appendEvents(*rowCount/2, func(int) int { return rand.IntN(*rowCount) }), "ns/update")
	contentBytes := 0
	for number := range *rowCount {
		row, _ := l.view.Get(b.Context(), benchmarkShard, getKey(number), 0)
		contentBytes += len(row.Key) + len(row.State)
	}
	b.ReportMetric((getResidentBytes(b)-baseline-float64(contentBytes))/rows, "overhead-B/row")

	// Without a writer, the latency above that of one Get is the machine's scheduling noise.
	l.measureReads(b, "idle", func() { time.Sleep(5 * time.Second) })
	l.measureReads(b, "plain", func() { l.runLoad(func(ctx context.Context) { <-ctx.Done() }) })
	l.measureReads(b, "gc", func() { l.runLoad(func(context.Context) { runtime.GC(); time.Sleep(100 * time.Millisecond) }) })
	l.measureReads(b, "snapshot", func() {
		l.runLoad(func(ctx context.Context) { _, _ = l.view.ComputeDigest(ctx, benchmarkShard, 0) })
	})

	l.applyTime = 0
	l.measureReads(b, "erasure", l.eraseOddKeys)
	b.ReportMetric(float64(l.applyTime.Nanoseconds())/(rows/2), "ns/erased-key")
	halvedBytes := getResidentBytes(b) - baseline
	_ = l.view.Close()
	l = nil

	baseline = getResidentBytes(b)
	fresh := openSyntheticLog(b)
	fresh.appendEvents(*rowCount/2, func(index int) int { return 2 * index })
	b.ReportMetric(halvedBytes/(getResidentBytes(b)-baseline), "halved/fresh")
	_ = fresh.view.Close()
}

// BenchmarkUpdatesDuringDigests reports the tail's time for each update, lock waits included,
// while the rows are hashed continuously. Run it with -benchtime 1x -cpu 4.
func BenchmarkUpdatesDuringDigests(b *testing.B) {
	l := openSyntheticLog(b)
	defer func() { _ = l.view.Close() }()
	l.appendEvents(*rowCount, func(index int) int { return index })
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			_, _ = l.view.ComputeDigest(ctx, benchmarkShard, 0)
		}
	}()
	b.ReportMetric(l.appendEvents(*rowCount/2, func(int) int { return rand.IntN(*rowCount) }), "ns/update")
}

package main

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"
)

const (
	// drainTimeout bounds the wait for acknowledgements and deliveries after the load.
	drainTimeout = 10 * time.Second
	// maxSchedulerRate is the events per second of one goroutine, as in `chainlog bench`. A goroutine
	// that fell behind would count as the server's latency.
	maxSchedulerRate = 8000
)

// recorder collects latencies. A payload starts with its scheduled time, relative to origin.
type recorder struct {
	origin *time.Time

	mutex sync.Mutex
	// latencies covers the events scheduled in the measured time, and inTimeCount those recorded in it.
	latencies   []time.Duration
	inTimeCount int
}

func (r *recorder) recordEvent(payload []byte) {
	scheduledAt, now := time.Duration(binary.BigEndian.Uint64(payload)), time.Since(*r.origin)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if scheduledAt >= 0 {
		r.latencies = append(r.latencies, now-scheduledAt)
	}
	if now >= 0 && now < *duration {
		r.inTimeCount++
	}
}

// getP99 waits for sentCount events, and counts the missing ones as infinite.
func getP99(recorders []*recorder, sentCount int) *float64 {
	var latencies []time.Duration
	for deadline := time.Now().Add(drainTimeout); len(latencies) < sentCount && time.Now().Before(deadline); {
		time.Sleep(200 * time.Millisecond)
		latencies = latencies[:0]
		for _, r := range recorders {
			r.mutex.Lock()
			latencies = append(latencies, r.latencies...)
			r.mutex.Unlock()
		}
	}
	slices.Sort(latencies)
	if index := sentCount * 99 / 100; index < len(latencies) {
		return new(latencies[index].Seconds() * 1000)
	}
	return nil
}

// publisher is one connection to a stream's leader. It uses the client's asynchronous
// publish, which is its fastest way to get one acknowledgement for each event.
type publisher struct {
	recorder
	client  jetstream.JetStream
	subject string
	// sentCount counts the events scheduled in the measured time.
	sentCount int
}

func (p *publisher) publishEvent(source *rand.ChaCha8, scheduledAt time.Duration) error {
	payload := binary.BigEndian.AppendUint64(make([]byte, 0, payloadBytes), uint64(scheduledAt))[:payloadBytes]
	// ChaCha8.Read always fills the slice.
	_, _ = source.Read(payload[8:])
	if scheduledAt >= 0 {
		p.sentCount++
	}
	_, err := p.client.PublishAsync(p.subject, payload, jetstream.WithStallWait(time.Minute))
	return err
}

func newRandomSource() *rand.ChaCha8 {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.NewChaCha8(seed)
}

func measureNATS(cluster *natsCluster, scenario scenario) (measured result, err error) {
	// The load generator's garbage collection should not count against the servers.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	origin := new(time.Time)
	publishers, err := connectPublishers(cluster, scenario, origin)
	if err != nil {
		return result{}, err
	}
	*origin = time.Now().Add(warmup + time.Second)
	consumers, err := startConsumers(cluster, publishers[0].subject, scenario.viewCount, origin)
	if err != nil {
		return result{}, err
	}
	time.Sleep(time.Until(origin.Add(-warmup)))
	if err := runLoad(publishers, scenario.rate, *origin); err != nil {
		return result{}, err
	}
	var sentCount int
	var recorders []*recorder
	for _, p := range publishers {
		sentCount, recorders = sentCount+p.sentCount, append(recorders, &p.recorder)
	}
	measured.AckP99 = getP99(recorders, sentCount)
	for _, r := range recorders {
		r.mutex.Lock()
		measured.Rate += float64(r.inTimeCount) / duration.Seconds()
		r.mutex.Unlock()
	}
	var slowest float64
	for _, consumer := range consumers {
		slowest = math.Max(slowest, getLatencyOrInfinity(getP99([]*recorder{consumer}, sentCount)))
	}
	measured.VisibleP99 = &slowest
	return measured, nil
}

func connectPublishers(cluster *natsCluster, scenario scenario, origin *time.Time) (publishers []*publisher, err error) {
	leaders := make([]string, scenario.shardCount)
	for index := range leaders {
		if leaders[index], err = cluster.createStream(fmt.Sprint("stream", index)); err != nil {
			return nil, err
		}
	}
	maxPending := math.MaxInt32
	if scenario.rate == 0 {
		maxPending = maxInFlight / scenario.connectionCount
	}
	for index := range scenario.connectionCount {
		p := &publisher{recorder: recorder{origin: origin}, subject: fmt.Sprint("stream", index%len(leaders))}
		p.client, err = cluster.connect(leaders[index%len(leaders)], jetstream.WithPublishAsyncMaxPending(maxPending),
			jetstream.WithPublishAsyncAckHandler(func(_ jetstream.JetStream, message *nats.Msg, _ *jetstream.PubAck) { p.recordEvent(message.Data) }))
		if err != nil {
			return nil, err
		}
		publishers = append(publishers, p)
	}
	return publishers, nil
}

func startConsumers(cluster *natsCluster, stream string, count int, origin *time.Time) (consumers []*recorder, err error) {
	for index := range count {
		client, err := cluster.connect(fmt.Sprint("server", index%replicaCount))
		if err != nil {
			return nil, err
		}
		consumer, err := client.OrderedConsumer(context.Background(), stream, jetstream.OrderedConsumerConfig{})
		if err != nil {
			return nil, err
		}
		delivered := &recorder{origin: origin}
		if _, err := consumer.Consume(func(message jetstream.Msg) { delivered.recordEvent(message.Data()) }, jetstream.PullMaxMessages(maxInFlight)); err != nil {
			return nil, err
		}
		consumers = append(consumers, delivered)
	}
	return consumers, nil
}

// runLoad is the closed loop, or the Poisson arrivals, of `chainlog bench`.
func runLoad(publishers []*publisher, rate int, origin time.Time) error {
	var group errgroup.Group
	if rate == 0 {
		for _, p := range publishers {
			group.Go(func() (err error) {
				for source := newRandomSource(); err == nil && time.Since(origin) < *duration; {
					err = p.publishEvent(source, time.Since(origin))
				}
				return err
			})
		}
		return group.Wait()
	}
	for share := range slices.Chunk(publishers, max(1, len(publishers)*maxSchedulerRate/rate)) {
		group.Go(func() error { return runOpenLoop(share, float64(rate*len(share))/float64(len(publishers)), origin) })
	}
	return group.Wait()
}

func runOpenLoop(publishers []*publisher, rate float64, origin time.Time) error {
	source := newRandomSource()
	for seconds := -warmup.Seconds(); seconds < duration.Seconds(); seconds += rand.ExpFloat64() / rate {
		scheduledAt := time.Duration(seconds * float64(time.Second))
		for wait := scheduledAt - time.Since(origin); wait > 0; wait = scheduledAt - time.Since(origin) {
			// Go's timers round up to a millisecond. An early return only repeats the loop.
			_ = syscall.Nanosleep(new(syscall.NsecToTimespec(wait.Nanoseconds())), nil)
		}
		if rand.Float64()*warmup.Seconds()/2 > seconds+warmup.Seconds() {
			continue
		}
		if err := publishers[rand.IntN(len(publishers))].publishEvent(source, scheduledAt); err != nil {
			return err
		}
	}
	return nil
}

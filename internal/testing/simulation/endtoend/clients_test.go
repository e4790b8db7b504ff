package endtoend

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/relay"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	appendInterval = 40 * time.Millisecond
	payloadBytes   = 1000
)

// loggedEvent is what a receipt promises, and what a Consumer delivers.
type loggedEvent struct {
	client.Receipt
	payload string
}

// runWriter appends until ctx ends, and returns the events in the order of their appends.
func (c *cluster) runWriter(ctx context.Context, name string, logClient *client.Client) (saved []loggedEvent) {
	writer := logClient.NewWriter(shard, client.WriterOptions{})
	defer writer.Close()
	for wait.Sleep(ctx, appendInterval) {
		payload := make([]byte, payloadBytes)
		rand.Read(payload)
		err := writer.AppendAsync(context.Background(), []entry.Event{{Type: "scan", Key: []byte(name), Payload: payload}}, func(result client.Result) {
			if result.Err != nil {
				c.t.Errorf("an append of %s is %s: %v", name, result.Outcome, result.Err)
				return
			}
			saved = append(saved, loggedEvent{result.Receipt, string(payload)})
		})
		if err != nil {
			c.t.Errorf("%s queued no entry: %v", name, err)
		}
	}
	_ = writer.Flush(context.Background()) // It fails only when its context ends.
	return saved
}

// reader is a process with a Consumer that reads from the genesis.
type reader struct {
	*process
	mutex    sync.Mutex
	position uint64
	events   []loggedEvent
}

func (c *cluster) startReader(name string, signer *entry.Signer, isRelay bool, options client.ConsumerOptions) *reader {
	added, logClient := c.startClient(name, signer)
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	var relayed *relay.RelayedShard
	if isRelay {
		server := relay.New(logClient, added.NewListener(), relay.Options{})
		relayed = server.AddShard(shard, nil)
		goroutines.Go(func() {
			if err := server.Serve(ctx, nil); err != nil {
				c.t.Errorf("%s stopped with %v", name, err)
			}
		})
	}
	options.OnAlarm = func(alarm client.Alarm) { c.t.Errorf("%s raised an alarm about %q: %v", name, alarm.Source, alarm.Err) }
	consumer := testutil.Must(logClient.NewConsumer(relayed.AttachTo(ctx), shard, options))
	r := &reader{process: added}
	goroutines.Go(func() {
		for record, err := range consumer.ReadRecords(ctx) {
			if err == nil {
				err = r.addRecord(record)
			}
			if err != nil && ctx.Err() == nil {
				c.t.Errorf("%s: %v", name, err)
				return
			}
		}
	})
	added.stop = func() {
		cancel()
		goroutines.Wait()
		consumer.Close()
		logClient.Close()
	}
	return r
}

func (r *reader) addRecord(record client.Record) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.position++; record.Position != r.position {
		return fmt.Errorf("delivered position %d, expected %d", record.Position, r.position)
	}
	for _, event := range record.Entry.Events {
		r.events = append(r.events, loggedEvent{client.Receipt{Shard: shard, Position: record.Position, ChainHash: record.ChainHash}, string(event.Payload)})
	}
	return nil
}

func (r *reader) getPosition() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.position
}

// compareEvents requires that the reader has delivered the expected events up to its position, and no others.
func (r *reader) compareEvents(expected []loggedEvent) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	expected = slices.DeleteFunc(slices.Clone(expected), func(event loggedEvent) bool { return event.Position > r.position })
	for index := range min(len(expected), len(r.events)) {
		if actual := r.events[index]; actual != expected[index] {
			return fmt.Errorf("%s delivered %v with payload %.8x, expected %v with %.8x", r.name, actual.Receipt, actual.payload, expected[index].Receipt, expected[index].payload)
		}
	}
	if len(r.events) != len(expected) {
		return fmt.Errorf("%s delivered %d events up to position %d, expected %d", r.name, len(r.events), r.position, len(expected))
	}
	return nil
}

package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/subscriber"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const (
	shard = fakecluster.Shard
	// shortTimeout ends calls that are expected to fail by their deadline.
	shortTimeout = 700 * time.Millisecond
)

// fixture is a cluster with one key that may append and read.
type fixture struct {
	*fakecluster.Cluster
	t       *testing.T
	scanner *logtest.Writer
	client  *client.Client
}

func newFixture(t *testing.T, nodeCount int) *fixture {
	t.Parallel()
	return newClusterFixture(t, fakecluster.Start(t, nodeCount))
}

// runInVirtualTime is newFixture for a test whose outcome depends on a timeout or a sleep.
func runInVirtualTime(t *testing.T, nodeCount int, test func(*testing.T, *fixture)) {
	t.Parallel()
	testutil.RunBubble(t, func(t *testing.T) { test(t, newClusterFixture(t, fakecluster.StartInVirtualTime(t, nodeCount))) })
}

func newClusterFixture(t *testing.T, cluster *fakecluster.Cluster) *fixture {
	scanner := cluster.Log.AddWriter("scanner", entry.PermissionAppend|entry.PermissionRead)
	return &fixture{Cluster: cluster, t: t, scanner: scanner, client: cluster.NewClient(scanner.Signers[0])}
}

func requireEqual[T comparable](t testing.TB, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", description, actual, expected)
	}
}

func withTimeout(t testing.TB, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func newEvent(payload string) entry.Event {
	return entry.Event{Type: "scan", Key: []byte("container"), Payload: []byte(payload)}
}

func makePayloads(prefix string, count int) []string {
	payloads := make([]string, count)
	for i := range payloads {
		payloads[i] = fmt.Sprint(prefix, i)
	}
	return payloads
}

// appendEvents adds count events to the scanner's log directly.
func appendEvents(writer *logtest.Writer, count int) {
	for _, payload := range makePayloads("payload-", count) {
		writer.AppendEvent("scan", "container", payload)
	}
}

// requirePayloads checks the payloads of all events in the log, in order.
func (f *fixture) requirePayloads(expected ...string) {
	f.t.Helper()
	if actual := listPayloads(f.t, f.Log); !slices.Equal(actual, expected) {
		f.t.Fatalf("the log has payloads %q, expected %q", actual, expected)
	}
}

func listPayloads(t *testing.T, log *logtest.Log) []string {
	var payloads []string
	for _, record := range log.ListRecords(1, log.GetPosition()) {
		decoded, err := entry.Decode(record.Data)
		testutil.RequireNoError(t, err)
		for _, event := range decoded.Events {
			payloads = append(payloads, string(event.Payload))
		}
	}
	return payloads
}

// requireReceipt checks that result is saved, and that the log has payload at its position.
func (f *fixture) requireReceipt(result client.Result, payload string) {
	f.t.Helper()
	testutil.RequireNoError(f.t, result.Err)
	requireEqual(f.t, "outcome", result.Outcome, client.Saved)
	requireEqual(f.t, "chain hash", result.Receipt.ChainHash, f.Log.GetChainHash(result.Receipt.Position))
	decoded, err := entry.Decode(f.Log.GetRecord(result.Receipt.Position).Data)
	testutil.RequireNoError(f.t, err)
	requireEqual(f.t, "payload at the receipt's position", string(decoded.Events[0].Payload), payload)
}

// alarmLog collects a Consumer's alarms.
type alarmLog struct {
	mutex  sync.Mutex
	alarms []client.Alarm
}

func (l *alarmLog) add(alarm client.Alarm) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.alarms = append(l.alarms, alarm)
}

func (l *alarmLog) contains(code entry.Code) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.alarms, func(alarm client.Alarm) bool { return alarm.Err.Code == code })
}

func (f *fixture) newConsumer(options client.ConsumerOptions) (*client.Consumer, *alarmLog) {
	f.t.Helper()
	return f.newRelayingConsumer(nil, options)
}

func (f *fixture) newRelayingConsumer(relay subscriber.Relay, options client.ConsumerOptions) (*client.Consumer, *alarmLog) {
	f.t.Helper()
	alarms := &alarmLog{}
	options.OnAlarm = alarms.add
	consumer, err := f.client.NewConsumer(subscriber.WithRelay(f.t.Context(), relay), shard, options)
	testutil.RequireNoError(f.t, err)
	f.t.Cleanup(consumer.Close)
	return consumer, alarms
}

// requireRecords checks that consumer returns exactly log's records from position from to its end.
func requireRecords(t *testing.T, consumer *client.Consumer, log *logtest.Log, from uint64) []client.Record {
	t.Helper()
	var records []client.Record
	for ctx, position := withTimeout(t, time.Minute), from; position <= log.GetPosition(); {
		batch, err := consumer.Next(ctx)
		testutil.RequireNoError(t, err)
		for _, record := range batch.Records {
			expected := log.GetVerdict(position)
			requireEqual(t, "position", record.Position, position)
			requireEqual(t, "chain hash", record.ChainHash, expected.ChainHash)
			requireEqual(t, "data", string(record.Data), string(log.GetRecord(position).Data))
			requireEqual(t, "subject", record.Subject, expected.Subject)
			requireEqual(t, "rejection", entry.GetCode(record.Rejected), entry.GetCode(expected.Err))
			position++
		}
		records = append(records, batch.Records...)
	}
	return records
}

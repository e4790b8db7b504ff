package client_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestEventThatTheCustodyRulesWouldMisreadIsNotSigned(t *testing.T) {
	f := newFixture(t, 1)
	admin := f.NewClient(f.Country.AdminSigner)
	writer, outbox := admin.NewWriter(shard, client.WriterOptions{}), openOutbox(t, t.TempDir())
	defer writer.Close()
	for _, event := range []entry.Event{
		{Type: "gate_in", Key: []byte("box"), Payload: []byte(`{"holder":"terminal","eventTime":"2026-03-01T09:00:00"}`)},
		{Type: "customs_release", Key: []byte("https://example.com/21/7/01/09521234000013")},
	} {
		_, err := writer.Append(t.Context(), event)
		testutil.RequireCode(t, err, entry.CodeInvalidArgument)
		testutil.RequireCode(t, outbox.Enqueue(client.OutboxEntry{ID: event.Key, Events: []entry.Event{event}}), entry.CodeInvalidArgument)
		_, err = admin.Prepare(t.Context(), shard, entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{event}})
		testutil.RequireCode(t, err, entry.CodeInvalidArgument)
	}
}

package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSubmitSavesNoEntryOfAnotherStreamAfterARefusal(t *testing.T) {
	f := newFixture(t, 1)
	reader := f.Log.AddWriter("reader", entry.PermissionRead)
	content := entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{newEvent("payload")}}
	results := f.client.Submit(t.Context(), shard, reader.Sign(content), f.scanner.Sign(content))
	testutil.RequireCode(t, results[0].Err, entry.CodePermissionDenied)
	requireEqual(t, "second outcome", results[1].Outcome, client.Refused)
	f.requirePayloads()
}

func TestOutboxDrainsOverALinkThatNeedsLongerThanTheTimeout(t *testing.T) {
	testutil.SkipIfShort(t)
	const bytesPerSecond, backlogBytes = 64_000, 750_000
	for name, entryCount := range map[string]int{"many entries": 750, "one entry": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.interceptAppends(func(_ *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
				time.Sleep(time.Duration(len(data)) * time.Second / bytesPerSecond)
				return handle(data)
			})
			f.client.SetTimeout(client.DefaultTimeout)
			outbox, entries := openOutbox(t, t.TempDir()), []client.OutboxEntry{}
			for _, id := range makePayloads("id", entryCount) {
				entries = append(entries, client.OutboxEntry{ID: []byte(id), Events: []entry.Event{newEvent(strings.Repeat("x", backlogBytes/entryCount))}})
			}
			testutil.RequireNoError(t, outbox.Enqueue(entries...))
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
			requireEqual(t, "number of events in the log", len(listPayloads(t, f.Log)), entryCount)
		})
	}
}

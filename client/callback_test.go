package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// blockCallbacks returns once a callback of writer is running. That returns when unblock is called.
func blockCallbacks(t *testing.T, writer *client.Writer) (unblock func()) {
	hasEntered, release := make(chan struct{}), make(chan struct{})
	testutil.RequireNoError(t, writer.AppendAsync(t.Context(), []entry.Event{newEvent("first")}, func(client.Result) {
		close(hasEntered)
		<-release
	}))
	<-hasEntered
	return func() { close(release) }
}

func TestBlockedCallbackDelaysNoOtherWriter(t *testing.T) {
	f := newFixture(t, 3)
	defer blockCallbacks(t, f.newWriter(client.WriterOptions{}))()
	f.requireSaved(f.newWriter(client.WriterOptions{}), "second", "third")
}

func TestEntryQueuedBehindABlockedCallbackStillExpires(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
			if hasPayload(decoded, "unanswered") {
				return nil
			}
			return handle(data)
		})
		writer := f.newWriter(client.WriterOptions{Timeout: shortTimeout})
		unblock := blockCallbacks(t, writer)
		// The Writer's timer fires while every undelivered entry, this invalid one, has its result.
		invalidErr := writer.AppendEntryAsync(t.Context(), entry.Entry{Kind: entry.KindCheckpoint}, func(client.Result) {})
		time.Sleep(shortTimeout)
		var result client.Result
		err := writer.AppendAsync(t.Context(), []entry.Event{newEvent("unanswered")}, func(actual client.Result) { result = actual })
		unblock()
		testutil.RequireNoError(t, errors.Join(invalidErr, err))
		testutil.RequireNoError(t, writer.Flush(withTimeout(t, 30*shortTimeout)))
		testutil.RequireCode(t, result.Err, entry.CodeOutcomeUnknown)
	})
}

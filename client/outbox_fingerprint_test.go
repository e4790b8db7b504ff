package client_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestEnqueueAddsMissingFingerprintOfSavedEntry(t *testing.T) {
	f := newFixture(t, 1)
	outbox := testutil.Must(client.OpenOutbox(t.TempDir(), shard))
	defer func() { testutil.RequireNoError(t, outbox.Close()) }()
	queued := client.OutboxEntry{ID: []byte("id"), Events: []entry.Event{newEvent("first")}}
	testutil.RequireNoError(t, outbox.Enqueue(queued))
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	queued.Fingerprint = []byte("fingerprint")
	testutil.RequireNoError(t, outbox.Enqueue(queued))
	requireEqual(t, "fingerprint", string(testutil.Must(outbox.GetResult(queued.ID)).Fingerprint), "fingerprint")
}

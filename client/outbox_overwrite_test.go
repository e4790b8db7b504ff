package client_test

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOutboxOverwritesThePagesOfAFailedCommit(t *testing.T) {
	directory, payload := t.TempDir(), []byte("left by a failed commit")
	testutil.RequireNoError(t, testutil.Must(client.OpenOutbox(directory, "nl/rtm")).Close())
	path := client.GetOutboxPath(directory, "nl/rtm")
	// The payload follows every page that the next run uses, and ends the file within a page.
	testutil.RequireNoError(t, os.WriteFile(path, append(append(testutil.Must(os.ReadFile(path)), make([]byte, 1<<20)...), payload...), 0o600))
	testutil.RequireNoError(t, testutil.Must(client.OpenOutbox(directory, "nl/rtm")).Close())
	requireEqual(t, "copies of the payload", bytes.Count(testutil.Must(os.ReadFile(path)), payload), 0)
}

func TestPruningRemovesThePayloadsOfEarlierRefusals(t *testing.T) {
	f, directory, payload := newFixture(t, 1), t.TempDir(), "refused payload"
	restricted := f.Log.Admin.Delegate(entry.Grant{Subject: "gate", Permissions: entry.PermissionAppend, TypePrefixes: []string{"other_"}})
	outbox := openOutbox(t, directory)
	testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("id"), Events: []entry.Event{newEvent(payload)}}))
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.NewClient(restricted.Signers[0]), nil))
	for _, outbox.DropsRefusedPayloads = range []bool{false, true} {
		testutil.RequireNoError(t, outbox.PruneUnused(time.Hour))
		result := testutil.Must(outbox.GetResult([]byte("id")))
		testutil.RequireCode(t, result.Err, entry.CodeTypeNotAllowed)
		requireEqual(t, "the payload is absent", len(result.Events[0].Payload) == 0, outbox.DropsRefusedPayloads)
		requireEqual(t, "the key is absent", string(result.Events[0].Key) == "?", outbox.DropsRefusedPayloads)
	}
	testutil.RequireNoError(t, outbox.Close())
	requireEqual(t, "copies of the payload", bytes.Count(testutil.Must(os.ReadFile(client.GetOutboxPath(directory, "nl/rtm"))), []byte(payload)), 0)
}

func TestOutboxReportsTheKeyOfARefusedEventAndDoesNotKeepIt(t *testing.T) {
	f, directory, key := newFixture(t, 1), t.TempDir(), "key of a person"
	restricted := f.Log.Admin.Delegate(entry.Grant{Subject: "gate", Permissions: entry.PermissionAppend, TypePrefixes: []string{"other_"}})
	outbox := openOutbox(t, directory)
	outbox.DropsRefusedPayloads = true
	testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("id"), Events: []entry.Event{entry.NewEvent("scan", []byte(key), nil)}}))
	var reportedKey string
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.NewClient(restricted.Signers[0]), func(result client.OutboxResult) { reportedKey = string(result.Events[0].Key) }))
	requireEqual(t, "the reported key", reportedKey, key)
	testutil.RequireNoError(t, outbox.Close())
	requireEqual(t, "copies of the key", bytes.Count(testutil.Must(os.ReadFile(client.GetOutboxPath(directory, "nl/rtm"))), []byte(key)), 0)
}

func TestOutboxStoresNoPayloadOfAnUnconfirmedRepeat(t *testing.T) {
	f, directory, payload := newFixture(t, 1), t.TempDir(), "erased payload"
	outbox, saved := openOutbox(t, directory), client.OutboxEntry{ID: []byte("id"), Events: []entry.Event{newEvent(payload)}}
	testutil.RequireNoError(t, errors.Join(outbox.Enqueue(saved), outbox.Upload(t.Context(), f.client, nil), outbox.KeepRepeats(saved), outbox.Close()))
	requireEqual(t, "copies of the payload", bytes.Count(testutil.Must(os.ReadFile(client.GetOutboxPath(directory, shard))), []byte(payload)), 0)
	outbox = openOutbox(t, directory)
	requireQueuedCount(t, outbox, 1)
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	requireQueuedCount(t, outbox, 0)
}

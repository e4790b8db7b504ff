package client_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func openOutbox(t *testing.T, directory string) *client.Outbox {
	t.Helper()
	outbox, err := client.OpenOutbox(directory, shard)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, outbox.Close()) })
	return outbox
}

// enqueuePayloads queues one entry for each payload, which is also its ID.
func enqueuePayloads(t *testing.T, outbox *client.Outbox, payloads ...string) {
	t.Helper()
	var entries []client.OutboxEntry
	for _, payload := range payloads {
		entries = append(entries, client.OutboxEntry{ID: []byte(payload), Events: []entry.Event{newEvent(payload)}})
	}
	testutil.RequireNoError(t, outbox.Enqueue(entries...))
}

func requireQueuedCount(t *testing.T, outbox *client.Outbox, expected int) {
	t.Helper()
	count, err := outbox.CountQueued()
	testutil.RequireNoError(t, err)
	requireEqual(t, "queued count", count, expected)
}

func (f *fixture) requireUploaded(outbox *client.Outbox, payloads ...string) {
	f.t.Helper()
	requireQueuedCount(f.t, outbox, 0)
	f.requirePayloads(payloads...)
	for _, payload := range payloads {
		result, err := outbox.GetResult([]byte(payload))
		testutil.RequireNoError(f.t, err)
		f.requireReceipt(result.Result, payload)
	}
}

// crashDuringUpload returns an outbox with the disk state at the moment when the shard has saved
// savedCount entries and sent no receipt, and the copies of the other entries.
func (f *fixture) crashDuringUpload(uploader *client.Client, savedCount int, payloads []string) (*client.Outbox, [][]byte) {
	directory, image := f.t.TempDir(), f.t.TempDir()
	outbox := openOutbox(f.t, directory)
	enqueuePayloads(f.t, outbox, payloads...)
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	received := make(chan []byte, len(payloads))
	f.interceptAppends(func(_ *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
		if len(received) < savedCount {
			handle(data)
		}
		if received <- data; len(received) == len(payloads) {
			if err := os.CopyFS(image, os.DirFS(directory)); err != nil {
				f.t.Error(err)
			}
			cancel()
		}
		return nil
	})
	testutil.RequireCode(f.t, outbox.Upload(ctx, uploader, nil), entry.CodeOutcomeUnknown)
	f.Nodes[0].SetBehavior(fakecluster.Behavior{})
	var copies [][]byte
	for range payloads {
		copies = append(copies, <-received)
	}
	return openOutbox(f.t, image), copies[savedCount:]
}

func TestOutboxUploadsEachIDOnceAndInOrder(t *testing.T) {
	f := newFixture(t, 3)
	directory, payloads := t.TempDir(), makePayloads("p", 50)
	outbox := openOutbox(t, directory)
	enqueuePayloads(t, outbox, payloads[:30]...)
	testutil.RequireNoError(t, outbox.Close())

	outbox = openOutbox(t, directory)
	enqueuePayloads(t, outbox, payloads...)
	requireQueuedCount(t, outbox, len(payloads))
	reportedCount := 0
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, func(result client.OutboxResult) {
		f.requireReceipt(result.Result, payloads[reportedCount])
		reportedCount++
	}))
	requireEqual(t, "reported count", reportedCount, len(payloads))
	enqueuePayloads(t, outbox, payloads...)
	f.requireUploaded(outbox, payloads...)

	testutil.RequireNoError(t, outbox.Prune(time.Now().Add(time.Hour)))
	_, err := outbox.GetResult([]byte(payloads[0]))
	testutil.RequireCode(t, err, entry.CodeNotFound)
}

func TestCrashBetweenCommitAndReceiptSavesEachEventOnce(t *testing.T) {
	f := newFixture(t, 3)
	payloads := makePayloads("p", 6)
	outbox, _ := f.crashDuringUpload(f.client, 4, payloads)
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	f.requireUploaded(outbox, payloads...)
}

func TestGrantExpiryDuringAnUnknownOutcomeSavesEachEventOnce(t *testing.T) {
	for name, nextSubject := range map[string]string{"same key": "expiring", "new key": "replacement"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			expiresAt := f.Log.GetClock() + time.Minute.Microseconds()
			expiring := f.NewClient(f.Log.Admin.Delegate(entry.Grant{Subject: "expiring", Permissions: entry.PermissionAppend, ExpiresAt: expiresAt}).Signers[0])
			payloads := makePayloads("p", 6)
			outbox, delayed := f.crashDuringUpload(expiring, 2, payloads)
			f.Log.AdvanceClock(time.Hour)
			testutil.RequireCode(t, outbox.Upload(t.Context(), expiring, nil), entry.CodeGrantExpired)
			requireQueuedCount(t, outbox, 4)

			f.Log.AddWriter(nextSubject, entry.PermissionAppend)
			f.Log.AppendCheckpoint()
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.NewClient(logtest.NewSigner(nextSubject)), nil))
			for _, data := range delayed {
				f.Commit(f.Log, data)
			}
			f.requireUploaded(outbox, payloads...)
		})
	}
}

func TestOutboxSignsAgainAfterAnotherProcessTookItsSequenceNumber(t *testing.T) {
	f := newFixture(t, 1)
	payloads := makePayloads("p", 6)
	outbox, delayed := f.crashDuringUpload(f.client, 2, payloads)
	taken, err := entry.Decode(delayed[0])
	testutil.RequireNoError(t, err)
	f.scanner.Stream = taken.Stream
	f.scanner.Append(entry.Entry{Kind: entry.KindEvents})
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	for _, data := range delayed {
		f.Commit(f.Log, data)
	}
	f.requireUploaded(outbox, payloads...)
}

func TestRefusedOutboxEntryKeepsItsEventsAndCanBeQueuedAgain(t *testing.T) {
	f := newFixture(t, 1)
	limited := f.Log.Admin.Delegate(entry.Grant{Subject: "limited", Permissions: entry.PermissionAppend, TypePrefixes: []string{"scan"}})
	outbox := openOutbox(t, t.TempDir())
	enqueuePayloads(t, outbox, "first")
	testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("hold"), Events: []entry.Event{{Type: "hold", Key: []byte("k"), Payload: []byte("hold")}}}))
	enqueuePayloads(t, outbox, "last")
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.NewClient(limited.Signers[0]), nil))
	refused, err := outbox.GetResult([]byte("hold"))
	testutil.RequireNoError(t, err)
	testutil.RequireCode(t, refused.Err, entry.CodeTypeNotAllowed)

	testutil.RequireNoError(t, outbox.Enqueue(refused.OutboxEntry))
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	f.requireUploaded(outbox, "first", "last", "hold")
}

func TestOutboxRefusesBadInputASecondProcessAndDamage(t *testing.T) {
	testutil.SkipIfShort(t)
	f := newFixture(t, 1)
	directory := t.TempDir()
	outbox := openOutbox(t, directory)
	valid := client.OutboxEntry{ID: []byte("valid"), Events: []entry.Event{newEvent("marker")}}
	testutil.RequireCode(t, outbox.Enqueue(valid, client.OutboxEntry{ID: []byte("keyless"), Events: []entry.Event{{}}}), entry.CodeMalformedEntry)
	testutil.RequireCode(t, outbox.Enqueue(valid, client.OutboxEntry{}), entry.CodeInvalidArgument)
	requireQueuedCount(t, outbox, 0)
	_, err := client.OpenOutbox(directory, shard)
	testutil.RequireCode(t, err, entry.CodeAlreadyExists)

	testutil.RequireNoError(t, outbox.Enqueue(valid))
	testutil.RequireNoError(t, outbox.Close())
	path := filepath.Join(directory, "nl.rtm.outbox")
	data, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(path, bytes.ReplaceAll(data, []byte("marker"), []byte("marked")), 0o600))
	testutil.RequireCode(t, openOutbox(t, directory).Upload(t.Context(), f.client, nil), entry.CodeCorruptData)
	f.requirePayloads()
}

func TestOutboxRefusesARecreatedShard(t *testing.T) {
	f := newFixture(t, 1)
	outbox := openOutbox(t, t.TempDir())
	enqueuePayloads(t, outbox, "p")
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))

	recreated := fakecluster.StartWithoutShards(t, 1)
	genesis, _, err := entry.BuildGenesis(entry.Genesis{
		Name: shard, Roots: recreated.Country.Roots, Creator: entry.Grant{Subject: "creator", Permissions: entry.PermissionAppend},
	}, recreated.Country.AdminSigner)
	testutil.RequireNoError(t, err)
	recreated.Country.Configure(entry.CreateShard{Genesis: genesis, Nodes: []uint16{1}})
	testutil.RequireCode(t, outbox.Upload(t.Context(), recreated.NewClient(nil), nil), entry.CodeInvalidConfiguration)
}

func TestOutboxReusesTheSpaceOfSavedEntries(t *testing.T) {
	f := newFixture(t, 1)
	directory, payload := t.TempDir(), string(make([]byte, 1500))
	outbox := openOutbox(t, directory)
	const roundCount, entryCount = 20, 50
	for round := range roundCount {
		var entries []client.OutboxEntry
		for i := range entryCount {
			entries = append(entries, client.OutboxEntry{ID: []byte{byte(round), byte(i)}, Events: []entry.Event{newEvent(payload)}})
		}
		testutil.RequireNoError(t, outbox.Enqueue(entries...))
		testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	}
	info, err := os.Stat(filepath.Join(directory, "nl.rtm.outbox"))
	testutil.RequireNoError(t, err)
	if payloadBytes := int64(roundCount * entryCount * len(payload)); info.Size() > payloadBytes {
		t.Fatalf("the file has %d bytes, expected fewer than the %d of the uploaded payloads", info.Size(), payloadBytes)
	}
}

func TestClosedOutboxHoldsNoPayloadOfASavedEntry(t *testing.T) {
	f := newFixture(t, 1)
	directory := t.TempDir()
	countOnDisk := func(text string) int {
		content, err := os.ReadFile(filepath.Join(directory, "nl.rtm.outbox"))
		testutil.RequireNoError(t, err)
		return bytes.Count(content, []byte(text))
	}
	outbox := openOutbox(t, directory)
	for i := range 60 {
		// The larger entries take several pages each.
		testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte{byte(i)}, Events: []entry.Event{newEvent(strings.Repeat("uploaded", 1+i*i))}}))
	}
	if countOnDisk("uploaded") == 0 {
		t.Fatal("the search does not find the queued payloads")
	}
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	enqueuePayloads(t, outbox, "queued")
	testutil.RequireNoError(t, outbox.Close())
	requireEqual(t, "copies of uploaded payloads", countOnDisk("uploaded"), 0)

	outbox = openOutbox(t, directory)
	requireQueuedCount(t, outbox, 1)
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	for _, id := range [][]byte{{0}, {59}, []byte("queued")} {
		result, err := outbox.GetResult(id)
		testutil.RequireNoError(t, err)
		requireEqual(t, "outcome", result.Outcome, client.Saved)
	}
}

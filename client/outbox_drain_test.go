package client_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestQueuedEntryWaitsForItsGrantWhileTheKeyHoldsAnother(t *testing.T) {
	f := newFixture(t, 1)
	directory := t.TempDir()
	offline := openOutbox(t, directory)
	enqueuePayloads(t, offline, "first", "second")
	testutil.RequireNoError(t, offline.Close())

	// The grant for scans has expired, and a checkpoint has pruned it.
	grant := entry.Grant{Subject: "device", Permissions: entry.PermissionAppend, TypePrefixes: []string{"gate_"}}
	device, outbox := f.NewClient(f.Log.Admin.Delegate(grant).Signers[0]), openOutbox(t, directory)
	testutil.RequireCode(t, outbox.Upload(t.Context(), device, nil), entry.CodeTypeNotAllowed)
	enqueuePayloads(t, outbox, "first")
	outbox.IsUnordered = true
	testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("passing"), Events: []entry.Event{{Type: "gate_in", Key: []byte("k"), Payload: []byte("passing")}}}))
	testutil.RequireCode(t, outbox.Upload(t.Context(), device, nil), entry.CodeTypeNotAllowed)
	requireQueuedCount(t, outbox, 2)

	outbox.MayRefuse = func(id []byte) bool { return string(id) == "first" }
	testutil.RequireCode(t, outbox.Upload(t.Context(), device, nil), entry.CodeTypeNotAllowed)
	grant.TypePrefixes = []string{"scan"}
	f.Log.Admin.Delegate(grant)
	testutil.RequireNoError(t, outbox.Upload(t.Context(), device, nil))
	f.requireUploaded(outbox, "passing", "second")
}

func TestEntryThatIsTooLargeOnceSignedDoesNotBlockTheOutbox(t *testing.T) {
	for _, isStoredSigned := range []bool{false, true} {
		t.Run(fmt.Sprint("stored signed: ", isStoredSigned), func(t *testing.T) {
			f := newFixture(t, 1)
			appendEvents(f.scanner, 130)
			device := f.Log.AddWriter("device", entry.PermissionAppend)
			large := entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{newEvent(strings.Repeat("x", entry.MaxEntryBytes))}}
			for large.ValidateFields() != nil {
				large.Events[0].Payload = large.Events[0].Payload[1:]
			}
			outbox := openOutbox(t, t.TempDir())
			testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("large"), Events: large.Events}))
			if isStoredSigned {
				large.Grant, large.Sequence = f.Log.GetPosition(), 1
				large.Sign(f.Log.ID, device.Signers[0])
				testutil.RequireNoError(t, outbox.ReplaceQueuedData("large", large.Encode()))
			}
			enqueuePayloads(t, outbox, "small")
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.NewClient(device.Signers[0]), nil))
			f.requirePayloads(append(makePayloads("payload-", 130), "small")...)
			refused := testutil.Must(outbox.GetResult([]byte("large")))
			testutil.RequireCode(t, refused.Err, entry.CodeEntryTooLarge)
			requireEqual(t, "size of the refused payload", len(refused.Events[0].Payload), len(large.Events[0].Payload))
		})
	}
}

func TestDamagedOutboxRecordsDoNotBlockIntactEntries(t *testing.T) {
	f := newFixture(t, 1)
	directory := t.TempDir()
	outbox := openOutbox(t, directory)
	enqueuePayloads(t, outbox, "saved")
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	chainHash := testutil.Must(outbox.GetResult([]byte("saved"))).Receipt.ChainHash
	enqueuePayloads(t, outbox, "before")
	testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("damaged"), Events: []entry.Event{newEvent("marker")}}))
	enqueuePayloads(t, outbox, "after")
	testutil.RequireNoError(t, outbox.Close())
	path := client.GetOutboxPath(directory, shard)
	content := bytes.ReplaceAll(testutil.Must(os.ReadFile(path)), chainHash[:], make([]byte, len(chainHash)))
	testutil.RequireNoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("marker"), []byte("marked")), 0o600))

	outbox = openOutbox(t, directory)
	testutil.RequireCode(t, outbox.Upload(t.Context(), f.client, nil), entry.CodeCorruptData)
	f.requirePayloads("saved", "before", "after")
	testutil.RequireNoError(t, outbox.Prune(time.Now()))
	for _, id := range []string{"saved", "damaged"} {
		testutil.RequireCode(t, outbox.Enqueue(client.OutboxEntry{ID: []byte(id), Events: []entry.Event{newEvent(id)}}), entry.CodeCorruptData)
	}
}

func TestOutboxOnAFullDiskDrains(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := testutil.MountSmallDisk(t, 4<<20)
	if disk == "" {
		return
	}
	f := newFixture(t, 1)
	var payloads []string
	for _, payloadBytes := range []int{300, 200_000} {
		outbox := openOutbox(t, disk)
		// The second outage finds the reserve used.
		for range 2 {
			for {
				var entries []client.OutboxEntry
				batch := makePayloads(fmt.Sprint(strings.Repeat("x", payloadBytes), len(payloads), "-"), 1+100_000/payloadBytes)
				for _, payload := range batch {
					entries = append(entries, client.OutboxEntry{ID: []byte(payload[payloadBytes:]), Events: []entry.Event{newEvent(payload)}})
				}
				if outbox.Enqueue(entries...) != nil {
					break
				}
				payloads = append(payloads, batch...)
			}
			requireEqual(t, "has queued entries", testutil.Must(outbox.CountQueued()) > 0, true)
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
			requireEqual(t, "number of events in the log", len(listPayloads(t, f.Log)), len(payloads))
		}
		testutil.RequireNoError(t, outbox.Close())
		testutil.RequireNoError(t, os.Remove(client.GetOutboxPath(disk, shard)))
	}
}

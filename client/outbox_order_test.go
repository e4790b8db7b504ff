package client_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOutboxOfAnEarlierVersionKeepsItsQueueAndOrder(t *testing.T) {
	for _, version := range []int{1, 2} {
		// The longer queue has its own pages.
		for _, queuedCount := range []int{1, 200} {
			t.Run(fmt.Sprint(version, " ", queuedCount), func(t *testing.T) {
				f, directory, queued := newFixture(t, 1), t.TempDir(), makePayloads("queued", queuedCount)
				outbox, backupPosition := openOutbox(t, directory), f.Log.GetPosition()
				enqueuePayloads(t, outbox, "first", "second")
				testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
				enqueuePayloads(t, outbox, queued...)
				testutil.RequireNoError(t, errors.Join(outbox.DowngradeFormat(version), outbox.Close()))
				testutil.RequireNoError(t, openOutbox(t, directory).Close())

				outbox = openOutbox(t, directory)
				requireQueuedCount(t, outbox, queuedCount)
				f.restoreLog(f.Log.Fork(backupPosition))
				testutil.RequireNoError(t, outbox.CheckReceipts(t.Context(), f.client))
				enqueuePayloads(t, outbox, "second", "first", "new")
				testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
				f.requireUploaded(outbox, slices.Concat([]string{"first", "second"}, queued, []string{"new"})...)
			})
		}
	}
}

func TestLostEntryThatIsQueuedBeforeASignedOneDoesNotDoubleIt(t *testing.T) {
	for _, isFirstSigned := range []bool{false, true} {
		t.Run(fmt.Sprint(isFirstSigned), func(t *testing.T) {
			f := newFixture(t, 1)
			outbox, backupPosition := openOutbox(t, t.TempDir()), f.Log.GetPosition()
			enqueuePayloads(t, outbox, "first", "second")
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
			f.restoreLog(f.Log.Fork(backupPosition))
			f.Log.Admin.Append(entry.Entry{Kind: entry.KindEvents})
			testutil.RequireNoError(t, outbox.CheckReceipts(t.Context(), f.client))
			enqueuePayloads(t, outbox, "second")
			f.interruptUpload(outbox, "second", true)
			if enqueuePayloads(t, outbox, "first"); isFirstSigned {
				f.interruptUpload(outbox, "first", false)
			}
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
			f.requireUploaded(outbox, "second", "first")
		})
	}
}

func TestRefusedEntryIsRetriedBehindAnEarlierRefusedOne(t *testing.T) {
	newEntry := func(id, eventType string) client.OutboxEntry {
		return client.OutboxEntry{ID: []byte(id), Events: []entry.Event{{Type: eventType, Key: []byte("box"), Payload: []byte(id)}}}
	}
	conditional := newEntry("conditional", "release")
	conditional.IfLastPosition = new(uint64(1))
	for name, entries := range map[string][]client.OutboxEntry{
		"superseded condition": {conditional, newEntry("saved", "scan"), newEntry("hold", "hold")},
		"earlier release":      {newEntry("release", "release"), newEntry("hold", "hold")},
	} {
		t.Run(name, func(t *testing.T) {
			f, outbox := newFixture(t, 1), openOutbox(t, t.TempDir())
			outbox.KeepsKeyOrder = true
			for range 2 {
				testutil.RequireNoError(t, outbox.Enqueue(entries...))
				testutil.RequireNoError(t, outbox.Upload(t.Context(), f.newScanClient(), nil))
			}
			if name == "earlier release" {
				testutil.RequireNoError(t, outbox.ResetKeyOrders())
			}
			testutil.RequireNoError(t, outbox.Enqueue(entries...))
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
			if name == "earlier release" {
				f.requirePayloads("release", "hold")
			} else {
				f.requirePayloads("saved", "conditional", "hold")
			}
		})
	}
}

func TestEntryThatAnEarlierVersionRequeuedFollowsEarlierPositions(t *testing.T) {
	f, directory := newFixture(t, 1), t.TempDir()
	outbox, backupPosition := openOutbox(t, directory), f.Log.GetPosition()
	enqueuePayloads(t, outbox, "first", "second")
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	f.restoreLog(f.Log.Fork(f.Log.GetPosition() - 1))
	testutil.RequireNoError(t, outbox.CheckReceipts(t.Context(), f.client))
	enqueuePayloads(t, outbox, "second")
	testutil.RequireNoError(t, errors.Join(outbox.DowngradeRequeuedKeys(), outbox.DowngradeFormat(2), outbox.Close()))

	outbox = openOutbox(t, directory)
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	f.restoreLog(f.Log.Fork(backupPosition))
	testutil.RequireNoError(t, outbox.CheckReceipts(t.Context(), f.client))
	enqueuePayloads(t, outbox, "first", "second")
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	f.requireUploaded(outbox, "first", "second")
}

func TestRefusalsOfAnEarlierReleaseAreRetriedInSeparateBatches(t *testing.T) {
	f, outbox := newFixture(t, 1), openOutbox(t, t.TempDir())
	outbox.KeepsKeyOrder = true
	var entries []client.OutboxEntry
	for _, id := range []string{"release", "hold"} {
		entries = append(entries, client.OutboxEntry{ID: []byte(id), Events: []entry.Event{{Type: id, Key: []byte("box")}}})
	}
	testutil.RequireNoError(t, errors.Join(outbox.Enqueue(entries...), outbox.Upload(t.Context(), f.newScanClient(), nil), outbox.ResetKeyOrders()))
	for _, retried := range entries {
		testutil.RequireNoError(t, errors.Join(outbox.Enqueue(retried), outbox.Upload(t.Context(), f.client, nil)))
	}
	testutil.ExpectFailure(t, "it could now follow a later event of its key", testutil.Must(outbox.GetResult([]byte("hold"))).Err)
}

func TestPruneKeepsARepeatThatWaitsForALostEntry(t *testing.T) {
	f := newFixture(t, 1)
	outbox, backupPosition := openOutbox(t, t.TempDir()), f.Log.GetPosition()
	outbox.GetOrderGroup = func(id []byte) string { return string(id) }
	enqueuePayloads(t, outbox, "first", "second")
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	testutil.RequireNoError(t, outbox.KeepRepeats(client.OutboxEntry{ID: []byte("second"), Events: []entry.Event{{Type: "scan", Key: []byte("box"), Payload: []byte("second")}}}))
	f.restoreLog(f.Log.Fork(backupPosition))
	testutil.RequireNoError(t, errors.Join(outbox.Upload(t.Context(), f.client, nil), outbox.Prune(time.Now().Add(time.Hour))))
	requireQueuedCount(t, outbox, 1)
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	f.requirePayloads("second")
}

package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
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
				testutil.RequireNoError(t, outbox.DowngradeRefusals(true, entries...))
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

// retryEarlierRefusals repeats a release and a hold of one key, which an earlier version has refused, and returns the log's payloads.
// Each of runs opens the outbox, and uploads each of its IDs as a batch.
func retryEarlierRefusals(t *testing.T, isTied bool, runs ...string) string {
	f, directory := newFixture(t, 1), t.TempDir()
	newEntry := func(id string) client.OutboxEntry {
		return client.OutboxEntry{ID: []byte(id), Events: []entry.Event{{Type: id, Key: []byte("box"), Payload: []byte(id)}}}
	}
	outbox, entries := openOutbox(t, directory), []client.OutboxEntry{newEntry("release"), newEntry("hold")}
	testutil.RequireNoError(t, errors.Join(outbox.Enqueue(entries...), outbox.Upload(t.Context(), f.newScanClient(), nil), outbox.DowngradeRefusals(isTied, entries...), outbox.Close()))
	for _, run := range runs {
		outbox = openOutbox(t, directory)
		outbox.KeepsKeyOrder = true
		for id := range strings.FieldsSeq(run) {
			testutil.RequireNoError(t, errors.Join(outbox.Enqueue(newEntry(id)), outbox.Upload(t.Context(), f.client, nil)))
		}
		testutil.RequireNoError(t, errors.Join(outbox.PruneUnused(time.Hour), outbox.Close()))
	}
	return strings.Join(listPayloads(t, f.Log), " ")
}

func TestRefusalsOfAnEarlierReleaseAreRetriedInSeparateBatches(t *testing.T) {
	for _, test := range []struct {
		isTied         bool
		runs, expected string
	}{
		{true, "release hold", "release hold"},
		{true, "hold,release,release hold", "hold"},
		{false, "hold release", "hold"},
		{false, "release,hold", "release hold"},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			requireEqual(t, "log", retryEarlierRefusals(t, test.isTied, strings.Split(test.runs, ",")...), test.expected)
		})
	}
}

func TestTiedRefusalsAreRetriedInSeparateRuns(t *testing.T) {
	var err error
	if log := retryEarlierRefusals(t, true, "release", "hold"); log != "release hold" {
		err = fmt.Errorf("the log is %q", log)
	}
	testutil.ExpectFailure(t, `the log is "release"`, err)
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

func TestLostRepeatIsUploadedAfterARestart(t *testing.T) {
	f, directory := newFixture(t, 1), t.TempDir()
	outbox, backupPosition := openOutbox(t, directory), f.Log.GetPosition()
	saved := client.OutboxEntry{ID: []byte("id"), Events: []entry.Event{newEvent("p")}}
	testutil.RequireNoError(t, errors.Join(outbox.Enqueue(saved), outbox.Upload(t.Context(), f.client, nil), outbox.KeepRepeats(saved), outbox.Close()))
	f.restoreLog(f.Log.Fork(backupPosition))
	outbox = openOutbox(t, directory)
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	requireQueuedCount(t, outbox, 0)
	testutil.ExpectFailure(t, "the shard has been restored without it", testutil.Must(outbox.GetResult(saved.ID)).Err)
}

func newBoxEntry(eventType string) client.OutboxEntry {
	return client.OutboxEntry{ID: []byte(eventType), Events: []entry.Event{{Type: eventType, Key: []byte("box"), Payload: []byte(eventType)}}}
}

func TestTiedRefusalIsRetriedAfterAPartialGrant(t *testing.T) {
	for _, expected := range []string{"scan hold", "scan"} {
		t.Run(expected, func(t *testing.T) {
			f, directory, entries := newFixture(t, 1), t.TempDir(), []client.OutboxEntry{newBoxEntry("scan"), newBoxEntry("hold")}
			if expected == "scan" {
				slices.Reverse(entries)
			}
			outbox := openOutbox(t, directory)
			other := f.NewClient(f.Log.Admin.Delegate(entry.Grant{Subject: "other", Permissions: entry.PermissionAppend, TypePrefixes: []string{"other"}}).Signers[0])
			testutil.RequireNoError(t, errors.Join(outbox.Enqueue(entries...), outbox.Upload(t.Context(), other, nil), outbox.DowngradeRefusals(true, entries...), outbox.Close()))
			for _, logClient := range []*client.Client{other, f.newScanClient(), f.newScanClient(), f.client} {
				outbox = openOutbox(t, directory)
				outbox.KeepsKeyOrder = true
				testutil.RequireNoError(t, errors.Join(outbox.Enqueue(entries...), outbox.Upload(t.Context(), logClient, nil), outbox.PruneUnused(time.Hour), outbox.Close()))
			}
			f.requirePayloads(strings.Fields(expected)...)
		})
	}
}

func TestQueuedEntrySupersedesARefusedOneOnlyUntilItIsRefused(t *testing.T) {
	for laterType, expected := range map[string]string{"release": "hold", "scan": "scan"} {
		t.Run(laterType, func(t *testing.T) {
			f, outbox, hold := newFixture(t, 1), openOutbox(t, t.TempDir()), newBoxEntry("hold")
			outbox.KeepsKeyOrder = true
			device := f.newScanClient()
			testutil.RequireNoError(t, errors.Join(outbox.Enqueue(hold), outbox.Upload(t.Context(), device, nil), outbox.Enqueue(newBoxEntry(laterType), hold)))
			requireQueuedCount(t, outbox, 1)
			testutil.RequireNoError(t, errors.Join(outbox.Upload(t.Context(), device, nil), outbox.PruneUnused(time.Hour)))
			testutil.RequireNoError(t, errors.Join(outbox.Enqueue(hold), outbox.Upload(t.Context(), f.client, nil)))
			f.requirePayloads(expected)
		})
	}
}

func TestLostEntryIsRetriedAfterItsQueuedSuccessorIsRefused(t *testing.T) {
	f, outbox, hold := newFixture(t, 1), openOutbox(t, t.TempDir()), newBoxEntry("hold")
	outbox.KeepsKeyOrder = true
	device := f.newScanClient()
	backupPosition := f.Log.GetPosition()
	testutil.RequireNoError(t, errors.Join(outbox.Enqueue(hold), outbox.Upload(t.Context(), f.client, nil)))
	f.restoreLog(f.Log.Fork(backupPosition))
	testutil.RequireNoError(t, errors.Join(outbox.CheckReceipts(t.Context(), device), outbox.Enqueue(hold), outbox.Upload(t.Context(), device, nil)))
	testutil.RequireNoError(t, errors.Join(outbox.Enqueue(newBoxEntry("release"), hold), outbox.Upload(t.Context(), device, nil)))
	testutil.RequireNoError(t, errors.Join(outbox.Enqueue(hold), outbox.Upload(t.Context(), f.client, nil)))
	testutil.ExpectFailure(t, "it was not tried again", testutil.Must(outbox.GetResult(hold.ID)).Err)
}

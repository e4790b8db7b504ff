package client_test

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestUnansweredEntryGetsItsReceiptAfterAFurtherRestore(t *testing.T) {
	for _, secondHistory := range []string{"saves the same bytes", "saves them under another grant", "has no grant"} {
		t.Run(secondHistory, func(t *testing.T) {
			f, payloads := newFixture(t, 1), makePayloads("p", 4)
			outbox, _ := f.crashDuringUpload(f.client, 2, payloads)
			original, signer := f.Log, f.client.GetSigner()
			if secondHistory == "saves the same bytes" {
				f.restoreLog(original.Fork(f.scanner.Grant))
			} else {
				f.restoreLog(original.Fork(f.scanner.Grant - 1))
			}
			f.Log.Admin.Append(entry.Entry{Kind: entry.KindEvents})
			if secondHistory == "saves them under another grant" {
				f.Log.AddWriter("scanner", entry.PermissionAppend)
			}
			requireEqual(t, "the upload has failed", outbox.Upload(t.Context(), f.NewClient(signer), nil) != nil, secondHistory == "has no grant")

			f.restoreLog(original)
			logClient := f.NewClient(signer)
			testutil.RequireNoError(t, outbox.CheckReceipts(t.Context(), logClient))
			enqueuePayloads(t, outbox, payloads...)
			testutil.RequireNoError(t, outbox.Upload(t.Context(), logClient, nil))
			f.requireUploaded(outbox, payloads...)
		})
	}
}

// interruptUpload leaves the entry with payload signed and without a result. If isSaved, the shard has it.
func (f *fixture) interruptUpload(outbox *client.Outbox, payload string, isSaved bool) {
	f.t.Helper()
	f.Nodes[0].SetBehavior(fakecluster.Behavior{Log: f.Log, InterceptAppend: func(data []byte, handle appendHandler) *api.AppendResult {
		if !hasPayload(testutil.Must(entry.Decode(data)), payload) {
			return handle(data)
		}
		if isSaved {
			if result := handle(data); result.GetError() != nil {
				return result
			}
		}
		return fakecluster.NewRefusal(entry.Errorf(entry.CodeLimitExceeded, "refused by the test"))
	}})
	testutil.RequireCode(f.t, outbox.Upload(f.t.Context(), f.NewClient(f.client.GetSigner()), nil), entry.CodeLimitExceeded)
	f.restoreLog(f.Log)
}

// repeatAfterRestore returns an error unless log then has as many events as payloads.
func (f *fixture) repeatAfterRestore(outbox *client.Outbox, log *logtest.Log, payloads ...string) error {
	f.t.Helper()
	f.restoreLog(log)
	logClient := f.NewClient(f.client.GetSigner())
	testutil.RequireNoError(f.t, outbox.CheckReceipts(f.t.Context(), logClient))
	enqueuePayloads(f.t, outbox, payloads...)
	testutil.RequireNoError(f.t, outbox.Upload(f.t.Context(), logClient, nil))
	if actual := listPayloads(f.t, log); len(actual) != len(payloads) {
		return fmt.Errorf("the log has %v", actual)
	}
	return nil
}

func TestReinstatedReceiptKeepsAnUnansweredSignature(t *testing.T) {
	f, outbox := newFixture(t, 1), openOutbox(t, t.TempDir())
	first, second := f.Log, f.Log.Fork(f.Log.GetPosition())
	testutil.RequireNoError(t, f.repeatAfterRestore(outbox, first, "p"))
	f.restoreLog(second)
	testutil.RequireNoError(t, outbox.CheckReceipts(t.Context(), f.NewClient(f.client.GetSigner())))
	enqueuePayloads(t, outbox, "p")
	f.interruptUpload(outbox, "p", true)
	testutil.RequireNoError(t, f.repeatAfterRestore(outbox, first, "p"))
	testutil.RequireNoError(t, f.repeatAfterRestore(outbox, second, "p"))
}

func TestEntryThatIsUnansweredInTwoHistoriesIsSavedOnce(t *testing.T) {
	f, outbox := newFixture(t, 1), openOutbox(t, t.TempDir())
	first, second := f.Log, f.Log.Fork(f.Log.GetPosition())
	enqueuePayloads(t, outbox, "p", "q")
	f.interruptUpload(outbox, "q", true)
	f.restoreLog(second)
	f.interruptUpload(outbox, "q", true)
	testutil.RequireNoError(t, f.repeatAfterRestore(outbox, first, "p", "q"))
}

func TestUnansweredEntryIsSavedOnceAfterAFullDiskHasUsedTheReserve(t *testing.T) {
	f, outbox := newFixture(t, 1), openOutbox(t, t.TempDir())
	first, second := f.Log, f.Log.Fork(f.Log.GetPosition())
	enqueuePayloads(t, outbox, "p")
	f.interruptUpload(outbox, "p", true)
	testutil.RequireNoError(t, outbox.ReleaseReserve())
	second.Admin.Append(entry.Entry{Kind: entry.KindEvents})
	testutil.RequireNoError(t, f.repeatAfterRestore(outbox, second, "p"))
	testutil.RequireNoError(t, f.repeatAfterRestore(outbox, first, "p"))
}

func TestKeyWithoutReadPermissionUploadsTheEntriesOfARevokedKey(t *testing.T) {
	f, payloads := newFixture(t, 1), makePayloads("p", 4)
	outbox, _ := f.crashDuringUpload(f.client, 2, payloads)
	f.SetBehavior(fakecluster.Behavior{HidesOtherWriters: true})
	f.Log.Admin.Append(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: f.scanner.Grant}})
	reader := f.NewClient(f.Log.AddWriter("reader", entry.PermissionRead).Signers[0])
	if outbox.Upload(t.Context(), reader, nil) == nil {
		t.Fatal("the upload has succeeded without the append permission")
	}
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.newScanClient(), nil))
	f.requireUploaded(outbox, payloads...)
}

func TestKeyWithoutReadPermissionSavesAnEntryWithTwoSignaturesOnce(t *testing.T) {
	for _, restored := range []string{"first", "second", "backup"} {
		t.Run(restored, func(t *testing.T) {
			f, outbox := newFixture(t, 1), openOutbox(t, t.TempDir())
			device := f.Log.AddWriter("device", entry.PermissionAppend).Signers[0]
			histories := map[string]*logtest.Log{"first": f.Log, "second": f.Log.Fork(f.Log.GetPosition()), "backup": f.Log.Fork(f.Log.GetPosition())}
			enqueuePayloads(t, outbox, "p", "q")
			f.interruptUpload(outbox, "q", true)
			f.restoreLog(histories["second"])
			f.interruptUpload(outbox, "q", true)
			f.Log = histories[restored]
			f.SetBehavior(fakecluster.Behavior{Log: f.Log, HidesOtherWriters: true})
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.NewClient(device), nil))
			if restored == "first" {
				f.requirePayloads("p", "q")
			} else {
				f.requirePayloads("q")
			}
		})
	}
}

func TestKeyWithoutReadPermissionKeepsALostConditionalEntryInOrder(t *testing.T) {
	t.Run("predecessor lost", func(t *testing.T) { checkLostConditionalEntry(t, 0) })
	t.Run("predecessor kept", func(t *testing.T) { checkLostConditionalEntry(t, 1) })
}

// checkLostConditionalEntry restores a backup with keptCount of three entries, of which the second has a condition.
func checkLostConditionalEntry(t *testing.T, keptCount uint64) {
	f, outbox := newFixture(t, 1), openOutbox(t, t.TempDir())
	device := f.Log.AddWriter("device", entry.PermissionAppend).Signers[0]
	backupPosition := f.Log.GetPosition() + keptCount
	entries := []client.OutboxEntry{{ID: []byte("first"), Events: []entry.Event{newEvent("first")}}, newBoxEntry("hold"), newBoxEntry("scan")}
	entries[1].IfLastPosition = new(uint64)
	testutil.RequireNoError(t, outbox.Enqueue(entries...))
	f.interruptUpload(outbox, "first", false)
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	f.requireUploaded(outbox, "first", "hold", "scan")

	backup := f.Log.Fork(backupPosition)
	f.Log = backup
	// The nodes ignore conditions. A replica saves the fallback of a probe, whose condition always fails.
	f.SetBehavior(fakecluster.Behavior{Log: backup, HidesOtherWriters: true, InterceptAppend: func(data []byte, handle appendHandler) *api.AppendResult {
		decoded := testutil.Must(entry.Decode(data))
		if !hasPayload(decoded, "hold") || decoded.Grant != f.scanner.Grant {
			return handle(data)
		}
		fallback := decoded.DeriveFallback()
		fallback.Sign(backup.ID, f.client.GetSigner())
		result := handle(fallback.Encode())
		if result.GetError() == nil {
			result.Error = transport.EncodeError(entry.Errorf(entry.CodeConditionFailed, "refused by the test"))
		}
		return result
	}})
	logClient := f.NewClient(device)
	testutil.RequireNoError(t, outbox.CheckReceipts(t.Context(), logClient))
	testutil.RequireNoError(t, outbox.Enqueue(entries...))
	testutil.RequireNoError(t, outbox.Upload(t.Context(), logClient, nil))
	f.requireUploaded(outbox, "first", "hold", "scan")
}

func TestKeyWithoutReadPermissionSavesAnEntryOfARevokedKeyOnce(t *testing.T) {
	for _, restored := range []string{"first", "second"} {
		t.Run(restored, func(t *testing.T) {
			f, outbox := newFixture(t, 1), openOutbox(t, t.TempDir())
			device := f.Log.AddWriter("device", entry.PermissionAppend).Signers[0]
			histories := map[string]*logtest.Log{"first": f.Log, "second": f.Log.Fork(f.Log.GetPosition())}
			enqueuePayloads(t, outbox, "p", "q")
			f.interruptUpload(outbox, "p", true)
			for _, log := range histories {
				log.Admin.Append(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: f.scanner.Grant}})
			}
			f.restoreLog(histories["second"])
			f.client = f.NewClient(device)
			f.interruptUpload(outbox, "p", true)

			f.Log = histories[restored]
			f.SetBehavior(fakecluster.Behavior{Log: f.Log, HidesOtherWriters: true})
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.NewClient(device), nil))
			f.requireUploaded(outbox, "p", "q")
		})
	}
}

func TestFormerSignaturesWithAscendingIDsFitInTheReserveOfVersion2(t *testing.T) {
	const entryCount, reservedBytesPerEntry = 200, 256
	f, outbox := newFixture(t, 1), openOutbox(t, t.TempDir())
	var payloads []string
	for index := range entryCount {
		payloads = append(payloads, fmt.Sprintf("%032d", index))
	}
	enqueuePayloads(t, outbox, payloads...)
	f.interruptUpload(outbox, payloads[0], false)
	f.Log.Admin.Append(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: f.scanner.Grant}})
	f.Log.AddWriter("scanner", entry.PermissionAppend)
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	var err error
	if sizeBytes := testutil.Must(outbox.MeasureFormerSignatures()); sizeBytes > entryCount*reservedBytesPerEntry {
		err = fmt.Errorf("%d bytes of former signatures exceed the reserve", sizeBytes)
	}
	testutil.ExpectFailure(t, "exceed the reserve", err)
}

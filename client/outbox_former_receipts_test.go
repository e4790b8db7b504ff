package client_test

import (
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestLostEntryGetsItsReceiptBackAfterAFurtherRestore(t *testing.T) {
	for name, isSavedAgain := range map[string]bool{"only withdrawn": false, "saved in the second history": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			outbox, backupPosition := openOutbox(t, t.TempDir()), f.Log.GetPosition()
			restoreLog := func(log *logtest.Log) {
				f.Log = log
				f.SetBehavior(fakecluster.Behavior{Log: log})
				f.client = f.NewClient(f.client.GetSigner())
				testutil.RequireNoError(t, outbox.CheckReceipts(t.Context(), f.client))
			}
			uploadPayloads := func(payloads ...string) {
				enqueuePayloads(t, outbox, payloads...)
				testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
			}
			uploadPayloads("first", "second")
			expected, original := testutil.Must(outbox.GetResult([]byte("second"))).Receipt, f.Log
			if restoreLog(original.Fork(backupPosition)); isSavedAgain {
				uploadPayloads("other", "first", "second")
			}
			restoreLog(original)
			uploadPayloads("first", "second", "third")
			f.requireUploaded(outbox, "first", "second", "third")
			requireEqual(t, "receipt", testutil.Must(outbox.GetResult([]byte("second"))).Receipt, expected)
		})
	}
}

func TestEntryWithAnotherFingerprintGetsNoFormerReceipt(t *testing.T) {
	for _, payloads := range [][]string{{"first", "other"}, {"first", "first", "other"}} {
		t.Run(strings.Join(payloads, " "), func(t *testing.T) {
			f := newFixture(t, 1)
			outbox, backupPosition := openOutbox(t, t.TempDir()), f.Log.GetPosition()
			original := f.Log
			for index, payload := range payloads {
				testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("id"), Events: []entry.Event{newEvent(payload)}, Fingerprint: []byte(payload)}))
				if index == len(payloads)-1 {
					break
				}
				testutil.RequireNoError(t, outbox.Upload(t.Context(), f.NewClient(f.client.GetSigner()), nil))
				f.Log = original.Fork(backupPosition)
				f.SetBehavior(fakecluster.Behavior{Log: f.Log})
				testutil.RequireNoError(t, outbox.CheckReceipts(t.Context(), f.NewClient(f.client.GetSigner())))
			}
			f.Log = original
			f.SetBehavior(fakecluster.Behavior{Log: f.Log})
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.NewClient(f.client.GetSigner()), nil))
			receipt := testutil.Must(outbox.GetResult([]byte("id"))).Receipt
			requireEqual(t, "payload at the receipt", string(testutil.Must(entry.Decode(f.Log.GetRecord(receipt.Position).Data)).Events[0].Payload), "other")
		})
	}
}

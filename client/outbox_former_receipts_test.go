package client_test

import (
	"testing"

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

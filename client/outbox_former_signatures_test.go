package client_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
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

package client_test

import (
	"bytes"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestCopyDelayedAcrossARotationAndBackIsNoDuplicateOfTheNewKeysEntry(t *testing.T) {
	for name, isSequenceTaken := range map[string]bool{"free sequence number": false, "taken sequence number": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			payloads, oldSigner, newSigner := makePayloads("p", 4), f.scanner.Signers[0], logtest.NewSigner("replacement")
			outbox, delayed := f.crashDuringUpload(f.client, 1, payloads)
			f.Log.Admin.Rotate(f.scanner, newSigner)
			if isSequenceTaken {
				f.scanner.Stream = testutil.Must(entry.Decode(delayed[0])).Stream
				f.scanner.Append(entry.Entry{Kind: entry.KindEvents})
			}
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.NewClient(newSigner), nil))
			f.Log.Admin.Rotate(f.scanner, oldSigner)
			for _, data := range delayed {
				f.Commit(f.Log, data)
			}
			f.requireUploaded(outbox, payloads...)
		})
	}
}

func TestOutboxUsesNoOtherGrantWhileARotationBackCouldSaveACopy(t *testing.T) {
	for name, isRevoked := range map[string]bool{"rotated back": false, "revoked": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.Log.AddWriter("scanner", entry.PermissionAppend)
			payloads, signer := makePayloads("p", 4), f.scanner.Signers[0]
			outbox, delayed := f.crashDuringUpload(f.client, 1, payloads)
			f.Log.Admin.Rotate(f.scanner, logtest.NewSigner("other"))
			firstErr := outbox.Upload(t.Context(), f.client, nil)
			if isRevoked {
				f.Log.Admin.Revoke(f.scanner)
			} else {
				f.Log.Admin.Rotate(f.scanner, signer)
			}
			for _, data := range delayed {
				f.Commit(f.Log, data)
			}
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
			f.requireUploaded(outbox, payloads...)
			testutil.RequireCode(t, firstErr, entry.CodeWrongKey)
		})
	}
}

func TestEntryDelayedAcrossARaisedRootThresholdIsNotReportedAsRefused(t *testing.T) {
	f := newFixture(t, 1)
	setThreshold := func(threshold int) {
		roots := f.Country.Roots
		roots.Threshold = threshold
		for _, log := range []*logtest.Log{f.Country.Registry, f.Log} {
			log.Root.Append(entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: entry.RootGrant, Roots: roots}})
		}
	}
	setThreshold(1)
	writer := f.NewClient(f.Country.RootSigners[0]).NewWriter(shard, client.WriterOptions{})
	defer writer.Close()
	receipt := testutil.Must(writer.Append(t.Context(), newEvent("first")))
	f.Log.Root.Stream = testutil.Must(entry.Decode(f.Log.GetRecord(receipt.Position).Data)).Stream + 1
	delayed := make(chan []byte, 1)
	f.interceptAppends(func(_ *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
		select {
		case delayed <- bytes.Clone(data):
			return newUnknownResult()
		default:
			return handle(data)
		}
	})
	setThreshold(2)
	result := appendAll(t, writer, "delayed")[0]
	setThreshold(1)
	f.Commit(f.Log, <-delayed)
	f.requirePayloads("first", "delayed")
	requireEqual(t, "outcome", result.Outcome, client.Unknown)
}

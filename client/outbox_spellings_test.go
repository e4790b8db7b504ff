package client_test

import (
	"bytes"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOutboxSignsEntriesWithNoncanonicalKeysAgain(t *testing.T) {
	const canonicalKey, spelling = "CSQU3054383", "urn:epc:id:bic:CSQU3054383"
	f, payloads := newFixture(t, 1), makePayloads("p", 4)
	outbox, delayed := f.crashDuringUpload(f.client, 0, payloads)
	for index, data := range delayed {
		queued := testutil.Must(entry.Decode(data))
		queued.Events[0].Key, queued.Signatures = []byte(spelling), nil
		queued.Sign(f.Log.ID, f.scanner.Signers[0])
		delayed[index] = queued.Encode()
		testutil.RequireNoError(t, outbox.ReplaceQueuedData(payloads[index], delayed[index]))
	}
	f.Commit(f.Log, delayed[0])
	f.interceptAppends(func(submitted *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
		if len(submitted.Events) != 0 && string(submitted.Events[0].Key) == spelling && !bytes.Equal(data, delayed[0]) {
			return &api.AppendResult{Outcome: api.Outcome_OUTCOME_REFUSED, Error: transport.EncodeError(entry.Errorf(entry.CodeNoncanonicalKey, "use %s", canonicalKey))}
		}
		return handle(data)
	})
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	for _, data := range delayed {
		f.Commit(f.Log, data)
	}
	f.requireUploaded(outbox, payloads...)
}

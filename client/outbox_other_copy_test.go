package client_test

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOutboxRefusesNoEntryThatARecoveryKeepsUnderAnotherChainHash(t *testing.T) {
	f, outbox := newFixture(t, 1), openOutbox(t, t.TempDir())
	recovered, lost := f.Log, f.Log.Fork(f.Log.GetPosition())
	// The former leader's log has the unanswered copy, and its successor issues the receipt.
	enqueuePayloads(t, outbox, "p")
	f.interruptUpload(outbox, "p", true)
	lost.Admin.Append(entry.Entry{Kind: entry.KindEvents})
	testutil.RequireNoError(t, f.repeatAfterRestore(outbox, lost, "p"))
	f.restoreLog(recovered)
	f.requirePayloads("p")

	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.NewClient(f.client.GetSigner()), nil))
	var err error
	if result := testutil.Must(outbox.GetResult([]byte("p"))); result.Outcome != client.Saved {
		err = fmt.Errorf("the outcome is %s: %w", result.Outcome, result.Err)
	}
	testutil.RequireNoError(t, f.repeatAfterRestore(outbox, recovered, "p"))
	f.requireUploaded(outbox, "p")
	testutil.ExpectFailure(t, "the outcome is refused: chain_mismatch", err)
}

func TestOutboxSavesAnEntryOnceThatAFollowerHasForwardedToTwoLeaders(t *testing.T) {
	f, outbox := newFixture(t, 1), openOutbox(t, t.TempDir())
	recovered := f.Log.Fork(f.Log.GetPosition())
	f.Log.Admin.Append(entry.Entry{Kind: entry.KindEvents})
	// The former leader's log gets a copy, and the client's only attempt gets the receipt of its successor.
	f.SetBehavior(fakecluster.Behavior{InterceptAppend: func(data []byte, handle appendHandler) *api.AppendResult {
		f.Commit(recovered, data)
		return handle(data)
	}})
	enqueuePayloads(t, outbox, "p")
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	testutil.ExpectFailure(t, "the log has [p p]", f.repeatAfterRestore(outbox, recovered, "p"))
}

package client_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestLaterReceiptsDoNotVouchForOneThatCouldNotBeChecked(t *testing.T) {
	f := newFixture(t, 1)
	directory := t.TempDir()
	outbox := openOutbox(t, directory)
	requireCodes := func(expected map[string]entry.Code) {
		t.Helper()
		for id, code := range expected {
			requireEqual(t, "the code of "+id, entry.GetCode(testutil.Must(outbox.GetResult([]byte(id))).Err), code)
		}
	}
	enqueuePayloads(t, outbox, "kept", "lost")
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))

	f.Log = f.Log.Fork(f.Log.GetPosition() - 1)
	f.Log.AppendCheckpoint()
	f.SetBehavior(fakecluster.Behavior{Log: f.Log, AlterMessage: func(message proto.Message) {
		if response, isProof := message.(*api.GetLeafProofResponse); isProof {
			response.InclusionProof = nil
		}
	}})
	enqueuePayloads(t, outbox, "later")
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	requireCodes(map[string]entry.Code{"kept": entry.CodeOutcomeUnknown, "lost": entry.CodeOutcomeUnknown, "later": ""})
	testutil.RequireNoError(t, outbox.Close())

	f.SetBehavior(fakecluster.Behavior{Log: f.Log})
	outbox = openOutbox(t, directory)
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	requireCodes(map[string]entry.Code{"kept": "", "lost": entry.CodeChainMismatch, "later": ""})
	enqueuePayloads(t, outbox, "kept", "lost", "later")
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	f.requireUploaded(outbox, "kept", "later", "lost")
}

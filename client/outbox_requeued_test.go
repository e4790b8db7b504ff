package client_test

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestLostOutboxEntriesPrecedeSignedQueuedOnes(t *testing.T) {
	for _, startsSession := range []bool{false, true} {
		t.Run(fmt.Sprint(startsSession), func(t *testing.T) {
			f := newFixture(t, 3)
			outbox, backupPosition := openOutbox(t, t.TempDir()), f.Log.GetPosition()
			if enqueuePayloads(t, outbox, "lost 1", "lost 2"); startsSession {
				testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
			}
			enqueuePayloads(t, outbox, "signed")
			f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
				if hasPayload(decoded, "signed") {
					return fakecluster.NewRefusal(entry.Errorf(entry.CodeLimitExceeded, "refused by the test"))
				}
				return handle(data)
			})
			testutil.RequireCode(t, outbox.Upload(t.Context(), f.client, nil), entry.CodeLimitExceeded)
			enqueuePayloads(t, outbox, "unsigned")

			f.Log = f.Log.Fork(backupPosition)
			f.SetBehavior(fakecluster.Behavior{Log: f.Log})
			testutil.RequireNoError(t, outbox.CheckReceipts(t.Context(), f.client))
			enqueuePayloads(t, outbox, "lost 1")
			enqueuePayloads(t, outbox, "lost 2", "signed", "unsigned", "new")
			requireQueuedCount(t, outbox, 5)
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
			f.requireUploaded(outbox, "lost 1", "lost 2", "signed", "unsigned", "new")
		})
	}
}

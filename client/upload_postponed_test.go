package client_test

import (
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestUnorderedUploadPassesConditionsThatAPortCannotResolve(t *testing.T) {
	t.Parallel()
	// The cluster has no ConditionService.
	cluster := fakecluster.StartWithoutShards(t, 1)
	cluster.CreateShard("nl")
	cluster.Log = cluster.CreateShard(shard)
	f, outbox := newClusterFixture(t, cluster), openOutbox(t, t.TempDir())
	outbox.IsUnordered = true
	for _, payload := range []string{"first", "second"} {
		enqueuePayloads(t, outbox, payload)
		testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("if " + payload), Events: []entry.Event{newEvent("conditional")}, IfLastPosition: new(uint64)}))
	}
	enqueuePayloads(t, outbox, "third")
	testutil.RequireCode(t, outbox.Upload(t.Context(), f.client, nil), entry.CodeUnsupportedVersion)
	f.requirePayloads("first", "second", "third")
	requireQueuedCount(t, outbox, 2)
}

func TestConditionThatAnEarlierAttemptSavedIsNotPostponed(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		outbox := openOutbox(t, t.TempDir())
		outbox.IsUnordered, outbox.ReceiptDirectory = true, filepath.Join(t.TempDir(), "absent")
		testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("conditional"), Events: []entry.Event{newEvent("conditional")}, IfLastPosition: new(uint64)}))
		enqueuePayloads(t, outbox, "plain")
		testutil.RequireCode(t, outbox.Upload(t.Context(), f.client, nil), entry.CodeInternal)
		outbox.ReceiptDirectory = ""
		hasSeenFiller := false
		f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
			if hasSeenFiller = hasSeenFiller || len(decoded.Events) == 0; !hasSeenFiller {
				return fakecluster.NewRefusal(entry.Errorf(entry.CodeNotReady, "cannot look up the key's latest event"))
			}
			return handle(data)
		})
		testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
		f.requireUploaded(outbox, "conditional", "plain")
	})
}

package commands

import (
	"fmt"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestOutboxResolvesConditionsOverOneNewConnection(t *testing.T) {
	t.Parallel()
	cluster, _ := openPortAfterHold(t)
	outbox := testutil.Must(client.OpenOutbox(t.TempDir(), "nl/ams"))
	defer func() { testutil.RequireNoError(t, outbox.Close()) }()
	entries := make([]client.OutboxEntry, 64)
	for index := range entries {
		key := fmt.Appendf(nil, "drum%d", index)
		entries[index] = client.OutboxEntry{ID: key, Events: []entry.Event{entry.NewEvent("claimed", key, nil)}, IfLastPosition: new(uint64)}
	}
	testutil.RequireNoError(t, outbox.Enqueue(entries...))
	var dialCount atomic.Int32
	ctx := httptrace.WithClientTrace(harness.NewContext(t), &httptrace.ClientTrace{ConnectStart: func(_, _ string) {
		dialCount.Add(1)
		time.Sleep(100 * time.Millisecond) // The round trip of a slow link.
	}})
	testutil.RequireNoError(t, outbox.Upload(ctx, cluster.Client, func(result client.OutboxResult) {
		if result.Outcome != client.Saved {
			t.Errorf("entry %s is not saved: %v", result.ID, result.Err)
		}
		if string(result.ID) == "drum0" {
			for _, endpoint := range testutil.Must(cluster.Client.ListEndpoints(ctx, "nl/ams")) {
				endpoint.HTTPClient.CloseIdleConnections()
			}
			dialCount.Store(0)
		}
	}))
	if actual := int(dialCount.Load()); actual > 2*len(cluster.Nodes) {
		t.Errorf("the upload opened %d connections to %d nodes", actual, len(cluster.Nodes))
	}
}

package client_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestBusyKeyIsErasableWhileAnotherKeysEventIsEvicted(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		evicted := f.scanner.AppendEvent("scan", "other", "evicted")
		f.scanner.AppendEvent("scan", "busy", "local")
		keyHash := entry.HashKey(f.Log.ID, []byte("busy"))
		requireEqual(t, "targets", len(testutil.Must(f.client.ListBoundedTargets(t.Context(), shard, keyHash))), 1)
		f.SetBehavior(fakecluster.Behavior{UnreadablePosition: evicted})
		_, err := f.client.ListBoundedTargets(t.Context(), shard, keyHash)
		testutil.ExpectFailure(t, "is evicted", err)
	})
}

package proxy

import (
	"context"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestNoPositionOfAnAbandonedHistoryIsResumed(t *testing.T) {
	t.Parallel()
	cluster, directory := fakecluster.Start(t, 1), t.TempDir()
	logClient := cluster.NewClient(cluster.Country.AdminSigner)
	// Each read has a new store, as after a restart.
	beginRead := func(resumedPosition uint64) (func(client.Cursor), error) {
		return NewCursorStore(logClient, directory).BeginRead(t.Context(), fakecluster.Shard, resumedPosition, false)
	}
	for range 9 {
		cluster.Log.Admin.AppendEvent("scan", "box", "")
	}
	current := testutil.Must(logClient.GetRecord(t.Context(), fakecluster.Shard, 10))
	// The shard has another entry at position 5, and none at 20.
	for _, abandonedPosition := range []uint64{5, 20} {
		testutil.Must(beginRead(0))(client.Cursor{Position: abandonedPosition})
		for range 2 {
			_, err := beginRead(abandonedPosition)
			testutil.RequireCode(t, err, entry.CodeChainMismatch)
			testutil.Must(beginRead(0))(client.Cursor{Position: current.Position, ChainHash: current.ChainHash})
		}
		_, err := beginRead(abandonedPosition + 1)
		testutil.RequireNoError(t, err)
	}
}

func TestSubscriptionDoesNotBeginWithoutARecordOfItsDeliveries(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.Start(t, 1)
	logClient := cluster.NewClient(cluster.Country.AdminSigner)
	testutil.Must(logClient.GetShardID(t.Context(), fakecluster.Shard)) // A cancelled load of the registry has either of two codes.
	store := NewCursorStore(logClient, t.TempDir())
	testutil.Must(store.BeginRead(t.Context(), fakecluster.Shard, 0, true))(client.Cursor{Position: 1})
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // The latest delivery cannot be checked, as in an outage.
	_, err := store.BeginRead(ctx, fakecluster.Shard, 0, true)
	testutil.RequireCode(t, err, entry.CodeCanceled)
}

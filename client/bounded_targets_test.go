package client_test

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestExpandedTargetsCoverTheSameEvents(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		cluster := fakecluster.StartInVirtualTime(t, 3)
		admin, logClient := cluster.Log.Admin, cluster.NewClient(cluster.Country.AdminSigner)
		busy, idle := entry.HashKey(cluster.Log.ID, []byte("busy")), entry.HashKey(cluster.Log.ID, []byte("idle"))
		first := admin.AppendEvent("moved", "busy", "")
		bound := admin.AppendEvents(admin.NewEvent("moved", "idle", ""), admin.NewEvent("moved", "busy", ""))
		admin.AppendEvent("moved", "busy", "")
		position := admin.Append(entry.NewTombstones([]entry.Target{
			{KeyHash: busy, Position: bound, Index: entry.BoundedIndex}, {KeyHash: idle, Position: bound, Index: entry.BoundedIndex},
		})[0])
		admin.AppendEvent("moved", "idle", "")
		cluster.Log.Compact()

		record := testutil.Must(logClient.GetRecord(t.Context(), shard, position))
		expected := []entry.Target{{KeyHash: idle}, {KeyHash: busy, Position: first}, {KeyHash: busy, Position: bound, Index: 1}}
		if actual := testutil.Must(client.ExpandBoundedTargets(t.Context(), logClient, shard, &record, client.Query{})); !slices.Equal(actual, expected) {
			t.Errorf("ExpandBoundedTargets = %v, expected %v", actual, expected)
		}
	})
}

package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestLibraryErasesAHeldKeyOnlyIfTheHoldIsNamed(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.Start(t, 1)
	admin, key := cluster.NewClient(cluster.Country.AdminSigner), []byte("box")
	cluster.Log.AddWriter("customs", entry.PermissionAppend).AppendEvent("customs_hold.vet", "box", "")
	_, err := admin.Erase(t.Context(), shard, key)
	testutil.RequireCode(t, err, entry.CodeUnsafeChange)
	_, err = admin.PlanErasureWithHolds(t.Context(), shard, client.RemovableHolds{"customs_hold"}, key)
	testutil.RequireCode(t, err, entry.CodeUnsafeChange)
	_, err = admin.PlanErasureWithHolds(t.Context(), shard, client.RemovableHolds{"customs_hold.vet"}, key)
	testutil.RequireNoError(t, err)
}

func TestTombstoneThatWouldWatchTooManyContainersIsHalved(t *testing.T) {
	t.Parallel()
	const containerCount = entry.MaxWatchedKeys/2 + 1
	cluster, lots := fakecluster.Start(t, 1), [][]byte{[]byte("first"), []byte("second")}
	var events []entry.Event
	for _, lot := range lots {
		for index := range containerCount {
			events = append(events, cluster.Log.Admin.NewEvent("packing", string(lot), fmt.Sprintf(
				`{"type":"AggregationEvent","action":"ADD","eventTime":"2020-01-01T00:00:00Z","parentID":"%[1]s-%[2]d","childQuantityList":[{"epcClass":%[1]q}]}`, lot, index)))
		}
	}
	for part := range slices.Chunk(events, entry.MaxEvents) {
		cluster.Log.Admin.AppendEvents(part...)
	}
	tombstones := testutil.Must(cluster.NewClient(cluster.Country.AdminSigner).PlanErasure(t.Context(), shard, lots...))
	requireEqual(t, "count of tombstones", len(tombstones), len(lots))
	for _, content := range tombstones {
		requireEqual(t, "count of watched keys", len(content.Tombstone.Condition.WatchedKeyHashes), containerCount)
	}
}

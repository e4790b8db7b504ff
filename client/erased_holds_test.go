package client_test

import (
	"errors"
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

// startClusterWithLots returns the administrator's client of a cluster in which each of lots is in containerCount containers.
func startClusterWithLots(t *testing.T, containerCount int, lots ...[]byte) (*fakecluster.Cluster, *client.Client) {
	testutil.SkipIfShort(t)
	t.Parallel()
	cluster := fakecluster.Start(t, 1)
	var events []entry.Event
	for _, lot := range lots {
		for index := range containerCount {
			events = append(events, cluster.Log.Admin.NewEvent("packing", string(lot), fmt.Sprintf(
				`{"type":"AggregationEvent","action":"ADD","eventTime":"2020-01-01T00:00:00Z","parentID":"%[1]s-%[2]d","childQuantityList":[{"epcClass":%[1]q}]}`, lot, index)))
		}
	}
	writer := cluster.Log.AddWriter("packer", entry.PermissionAppend)
	for part := range slices.Chunk(events, entry.MaxEvents) {
		writer.AppendEvents(part...)
	}
	return cluster, cluster.NewClient(cluster.Country.AdminSigner)
}

func TestTombstoneThatWouldWatchTooManyContainersIsHalved(t *testing.T) {
	const containerCount = entry.MaxWatchedKeys/2 + 1
	lots := [][]byte{[]byte("first"), []byte("second")}
	_, admin := startClusterWithLots(t, containerCount, lots...)
	tombstones := testutil.Must(admin.PlanErasure(t.Context(), shard, lots...))
	requireEqual(t, "count of tombstones", len(tombstones), len(lots))
	for _, content := range tombstones {
		requireEqual(t, "count of watched keys", len(content.Tombstone.Condition.WatchedKeyHashes), containerCount)
	}
}

func TestKeyInMoreContainersThanAConditionCoversIsCheckedAgain(t *testing.T) {
	cluster, admin := startClusterWithLots(t, entry.MaxWatchedKeys+1, []byte("lot"))
	_, err := admin.PlanErasure(t.Context(), shard, []byte("lot"))
	testutil.RequireCode(t, err, entry.CodeLimitExceeded)
	plans := testutil.Must(admin.PlanErasureRequest(t.Context(), client.ErasureRequest{Shards: []entry.ShardName{shard}, Keys: []string{"lot"}}))
	customs := cluster.Log.AddWriter("customs", entry.PermissionAppend)
	// The fake nodes ignore conditions, so only a second check can refuse the tombstone.
	customs.AppendEvent("customs_hold", "lot-7", "")
	testutil.RequireCode(t, admin.AppendErasure(t.Context(), &plans[0])[0].Err, entry.CodeUnsafeChange)
	customs.AppendEvent("customs_release", "lot-7", "")
	result := admin.AppendErasure(t.Context(), &plans[0])[0]
	testutil.RequireNoError(t, errors.Join(result.Err, result.CheckErr))
}

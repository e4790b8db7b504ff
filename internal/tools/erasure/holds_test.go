package erasure

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const shard = "nl/rtm"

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

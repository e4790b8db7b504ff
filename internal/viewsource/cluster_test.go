package viewsource

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOnlyAConfirmedHeadProvesThatATombstoneIsAbsent(t *testing.T) {
	testutil.SkipIfShort(t)
	cluster := fakecluster.Start(t, 3)
	eraser := cluster.Log.AddWriter("eraser", entry.PermissionRead|entry.PermissionErase)
	position := eraser.EraseKey("container")
	source := &Cluster{Client: cluster.NewClient(eraser.Signers[0]), Shard: fakecluster.Shard, ShardID: cluster.Log.ID}

	cluster.SetBehavior(fakecluster.Behavior{IsIsolated: true, MaxPosition: position - 1})
	if _, err := source.GetTombstone(t.Context(), position); entry.GetCode(err) != entry.CodeNoQuorum {
		t.Errorf("with lagging replicas and no majority, GetTombstone returned %v, expected code %s", err, entry.CodeNoQuorum)
	}
	cluster.SetBehavior(fakecluster.Behavior{})
	if tombstone, err := source.GetTombstone(t.Context(), position); err != nil || len(tombstone.Targets) != 1 {
		t.Errorf("with a majority, GetTombstone returned %v and %v", tombstone, err)
	}
	for _, cited := range []uint64{position - 1, position + 1} {
		if _, err := source.GetTombstone(t.Context(), cited); entry.GetCode(err) != entry.CodeInvalidStub {
			t.Errorf("GetTombstone(%d) returned %v, expected code %s", cited, err, entry.CodeInvalidStub)
		}
	}
}

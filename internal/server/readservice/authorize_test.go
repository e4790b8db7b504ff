package readservice_test

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestLaggingReplicaWithoutAMajorityDeniesNoPermission(t *testing.T) {
	replica, _ := startFilledReplica(t)
	reader := replica.Log.AddWriter("new reader", entry.PermissionRead)
	replica.IsIsolated.Store(true)
	_, err := newReadClient(t, replica, reader.Signers[0]).Read(t.Context(), connect.NewRequest(&api.ReadRequest{Shard: string(replica.Log.Name)}))
	testutil.RequireCode(t, err, entry.CodeNoQuorum)
}

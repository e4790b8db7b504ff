package operator

import (
	"bytes"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestCompactSendsEveryReplicaTheRootOfTheConfirmedHead(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	cluster.Log.Admin.AppendEvent("scan", "key", "payload")
	operator := Operator{Client: cluster.NewClient(cluster.Country.AdminSigner), Country: "nl"}
	testutil.Must(operator.Compact(t.Context(), fakecluster.Shard))
	expected := cluster.Log.CopyVerifier().ComputeRoot()
	for _, node := range cluster.Nodes {
		requests := node.ListCompactRequests()
		if len(requests) == 0 || requests[0].MinPosition != cluster.Log.GetPosition() || !bytes.Equal(requests[0].Root, expected[:]) {
			t.Errorf("node %s received %v, expected position %d and root %s", node.Name, requests, cluster.Log.GetPosition(), expected)
		}
	}
}

package view

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestViewStartsFromOneReplicaWhenNoMajorityListsAttestations(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	cluster := fakecluster.Start(t, 3)
	position := cluster.Log.Admin.AppendEvent("plain", "k", "kept")
	cluster.SetBehavior(fakecluster.Behavior{IsDown: true})
	cluster.Nodes[0].SetBehavior(fakecluster.Behavior{IsIsolated: true})
	v, _ := openClusterView(t, cluster, cluster.Country.AdminSigner)
	requireStateAt(t, v, position, "kept;")
}

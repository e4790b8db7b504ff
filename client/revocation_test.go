package client_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// alterMajority stops one node of three, and has alter change the writer states of another.
func alterMajority(cluster *fakecluster.Cluster, alter func(*api.GetWriterStateResponse)) {
	cluster.Nodes[2].SetBehavior(fakecluster.Behavior{IsDown: true})
	cluster.Nodes[1].SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
		if response, isWriterState := message.(*api.GetWriterStateResponse); isWriterState && response.RevokedKey != nil {
			alter(response)
		}
	}})
}

func TestReplicaWithoutHistoryDoesNotDenyThatAKeyHeldAGrant(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.StartWithoutShards(t, 3)
	log := cluster.CreateShard("nl")
	alterMajority(cluster, func(response *api.GetWriterStateResponse) { response.RevokedKey.HasHeldGrant = false })
	logClient := cluster.NewClient(cluster.Country.AdminSigner)
	// The order of a majority's answers varies.
	for index := range 12 {
		scanner := log.AddWriter(fmt.Sprint("scanner ", index), entry.PermissionAppend)
		log.Admin.Revoke(scanner)
		if planned := testutil.Must(logClient.PlanRootRevocation(t.Context(), "nl", scanner.GetPublicKey()))["nl"]; len(planned) != 1 || planned[0].Kind != entry.KindRevokeKey {
			t.Fatalf("got %d entries for key %d, expected its revocation", len(planned), index)
		}
	}
}

package node

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

func TestNodeWithoutAReplicaAnswersThatItHasNoHead(t *testing.T) {
	c := startCluster(t, 3, nil)
	spare := c.addNode()
	response := requireValue(transport.Call(t.Context(), c.nodes[0].running.env.GetPeerClient(spare.Node).FetchHead, &api.FetchHeadRequest{Shard: string(testShard)}))(t)
	if len(response.GetHead()) > 0 || response.GetHasNeverJoined() {
		t.Fatalf("the response is %v, expected an empty one", response)
	}
}

package recovery

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// The store has the registry from before a move, because its uploader is independent of the shard's.
func TestRewriteAfterAMoveKeepsTheStoredReceiptsRestorable(t *testing.T) {
	t.Parallel()
	const storedPosition = 10
	history, bucket := appendEventsThrough(logtest.NewLog(t), storedPosition), uploadHistories(t)
	owner, storedRegistry := startArchivingNode(t, history, bucket), history.Country.GetRegistry()
	owner.storeThrough(storedPosition)
	testutil.RequireNoError(t, owner.uploader.UploadThrough(t.Context(), storedPosition))

	node, signer := logtest.NewNode("nl", 98, "other.invalid:7400")
	history.Country.Configure(entry.PutNode{Node: node}, entry.AddReplicaSet{Shard: history.Name, Nodes: []uint16{node.Number}, StartPosition: storedPosition})
	history.Country.NodeSigners = []*entry.Signer{signer}
	owner.storeThrough(history.Admin.EraseEvent("key", 5, 0))
	testutil.RequireNoError(t, owner.uploader.EraseThrough(t.Context(), history.GetPosition()))

	_, err := FindStoredHistory(t.Context(), storedRegistry, history.Name, startRestoredNode(t, history, 0, bucket).shard, nil)
	testutil.ExpectFailure(t, "--accept-loss-after nl/rtm=0", err)
}

package erasure

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// eraseConcurrently gives an item in a held tote one event for each of actions, in years that follow its packing in 2001.
// It plans the erasure of each of the item's last two events, and only then appends both. It returns the result of the second.
func eraseConcurrently(t *testing.T, cluster *harness.Cluster, actions ...string) client.TombstoneResult {
	t.Helper()
	cluster.MustRun(formatEvent("tote", "customs_hold.vet"), "append", "nl/rtm")
	for index, action := range append([]string{"ADD"}, actions...) {
		cluster.MustRun(formatAggregation(action, 2001+index, "", "tote", "item"), "append", "nl/rtm")
	}
	var plans []client.ErasurePlan
	for _, record := range listRecords(t, cluster, client.Query{Key: []byte("item")})[len(actions)-1:] {
		request := client.ErasureRequest{Shards: []entry.ShardName{portShard}, Events: []client.EventReference{{Position: record.Position}}}
		plans = append(plans, testutil.Must(cluster.Client.PlanErasureRequest(t.Context(), request))...)
	}
	first := cluster.Client.AppendErasure(t.Context(), &plans[0])[0]
	testutil.RequireNoError(t, errors.Join(first.Err, first.CheckErr))
	return cluster.Client.AppendErasure(t.Context(), &plans[1])[0]
}

func TestSecondOfTwoErasuresThatTogetherLiftAHoldIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	requireHoldRefusal(t, eraseConcurrently(t, cluster, "OBSERVE").Err)
}

func TestSecondOfTwoErasuresThatTogetherPutAKeyUnderAHoldIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	var failure error
	if result := eraseConcurrently(t, cluster, "DELETE", "DELETE"); result.Outcome == client.Saved {
		failure = errors.New("both unpackings are erased")
	}
	testutil.ExpectFailure(t, "both unpackings are erased", failure)
}

// submitBesideAnErasure submits the erasure of one of the two packings of an item in a held tote. The other is erased after the first check.
func submitBesideAnErasure(t *testing.T, level entry.FeatureLevel) (client.Result, error) {
	t.Helper()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{FeatureLevel: level}), t.Context()
	cluster.MustRun(formatEvent("tote", "customs_hold.vet")+formatAggregation("ADD", 2001, "", "tote", "item")+formatAggregation("OBSERVE", 2002, "", "tote", "item"), "append", "nl/rtm")
	packings := listRecords(t, cluster, client.Query{Key: []byte("item")})
	tombstones := testutil.Must(cluster.Client.PlanEventErasure(ctx, portShard, packings[0].Position, 0))
	proposal := &client.Proposal{}
	proposal.Entries = testutil.Must(cluster.Client.Prepare(ctx, portShard, tombstones...))
	for _, path := range cluster.RootKeyPaths {
		proposal.Entries[0].Entry.Sign(proposal.Entries[0].ShardID, testutil.Must(client.LoadKey(path)))
	}
	results, err := cluster.Client.SubmitCheckedProposal(ctx, proposal, nil, func() []client.Result {
		cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(packings[1].Position))
		return cluster.Client.SubmitProposal(ctx, proposal)
	})
	return results[0], err
}

func TestTombstoneIsRefusedForAnErasureThatFollowsItsCheck(t *testing.T) {
	t.Parallel()
	result, err := submitBesideAnErasure(t, entry.LatestFeatureLevel)
	if requireHoldRefusal(t, err); result.Outcome == client.Saved || strings.Contains(err.Error(), "is saved") {
		t.Errorf("Outcome = %s and err = %v, expected a refusal", result.Outcome, err)
	}
}

func TestErasureThatFollowsACheckIsReportedBeforeFeatureLevel4(t *testing.T) {
	t.Parallel()
	_, err := submitBesideAnErasure(t, entry.FeatureLevelPrunedCreator)
	requireHoldRefusal(t, err)
	testutil.ExpectFailure(t, "is saved, but concurrent events made it remove", err)
}

func TestBulkErasureBesideAHoldFailsNoConditionOfItsOwn(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	keys := makeItemKeys(2*entry.MaxTargets + 1)
	var lines strings.Builder
	for _, key := range keys {
		lines.WriteString(formatPacking(string(key), "tote"))
	}
	cluster.MustRun(lines.String()+formatAggregation("DELETE", 2100, "", "tote")+formatEvent("tote", "customs_hold.vet"), "append", "nl/rtm")
	start := testutil.Must(cluster.Client.GetConfirmedHead(t.Context(), portShard, 0)).Size
	for _, result := range testutil.Must(cluster.Client.Erase(t.Context(), portShard, keys...)) {
		testutil.RequireNoError(t, result.Err)
	}
	// A failed condition leaves an entry without events.
	end := testutil.Must(cluster.Client.GetConfirmedHead(t.Context(), portShard, 0)).Size
	for position := start + 1; position <= end; position++ {
		if testutil.Must(cluster.Client.GetRecord(t.Context(), portShard, position)).Entry.Kind == entry.KindEvents {
			t.Errorf("position %d has the fallback of a tombstone", position)
		}
	}
}

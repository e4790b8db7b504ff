package erasure

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/proof"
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
	requireHoldRefusal(t, eraseConcurrently(t, cluster, "DELETE", "DELETE").Err)
}

// planUnpackingErasures gives an item two unpackings from a tote, and returns a function that plans the erasure of one.
func planUnpackingErasures(t *testing.T, cluster *harness.Cluster) func(index int) *client.ErasurePlan {
	t.Helper()
	for index, action := range []string{"ADD", "DELETE", "DELETE"} {
		cluster.MustRun(formatAggregation(action, 2001+index, "", "tote", "item"), "append", "nl/rtm")
	}
	unpackings := listRecords(t, cluster, client.Query{Key: []byte("item")})[1:]
	return func(index int) *client.ErasurePlan {
		request := client.ErasureRequest{Shards: []entry.ShardName{portShard}, Events: []client.EventReference{{Position: unpackings[index].Position}}}
		return &testutil.Must(cluster.Client.PlanErasureRequest(t.Context(), request))[0]
	}
}

func TestTwoErasuresPutNoKeyUnderAHoldThatIsOpenedBetweenTheirChecks(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	planErasure := planUnpackingErasures(t, cluster)
	earlierPlan := planErasure(0)
	cluster.MustRun(formatEvent("tote", "customs_hold.vet"), "append", "nl/rtm")
	testutil.RequireNoError(t, cluster.Client.AppendErasure(t.Context(), planErasure(1))[0].Err)
	requireHoldRefusal(t, cluster.Client.AppendErasure(t.Context(), earlierPlan)[0].Err)
}

// submitErasuresBeforeAHold submits the erasures of both unpackings of planUnpackingErasures, and opens a hold of the tote after both checks.
// It returns the result of the erasure that is sent last.
func submitErasuresBeforeAHold(t *testing.T, level entry.FeatureLevel) (client.Result, error) {
	t.Helper()
	startCluster := harness.StartCluster
	if level < entry.FeatureLevelProvedFacts {
		startCluster = harness.StartReleasedCluster
	}
	cluster, ctx := startCluster(t, devcluster.Options{FeatureLevel: level}), t.Context()
	planErasure := planUnpackingErasures(t, cluster)
	first, last := signProposal(t, cluster, planErasure(0).Tombstones), signProposal(t, cluster, planErasure(1).Tombstones)
	results, err := cluster.Client.SubmitCheckedProposal(ctx, last, nil, func() []client.Result {
		testutil.RequireNoError(t, testutil.Must(cluster.Client.SubmitCheckedProposal(ctx, first, nil, func() []client.Result {
			cluster.MustRun(formatEvent("tote", "customs_hold.vet"), "append", "nl/rtm")
			return cluster.Client.SubmitProposal(ctx, first)
		}))[0].Err)
		return cluster.Client.SubmitProposal(ctx, last)
	})
	return results[0], err
}

func TestTwoErasuresPutNoKeyUnderAHoldThatFollowsBothChecks(t *testing.T) {
	t.Parallel()
	result, err := submitErasuresBeforeAHold(t, entry.LatestFeatureLevel)
	if requireHoldRefusal(t, err); result.Outcome == client.Saved {
		t.Errorf("Outcome = %s and err = %v, expected a refusal", result.Outcome, err)
	}
}

func TestHoldThatTwoErasuresAddIsReportedBeforeFeatureLevel4(t *testing.T) {
	t.Parallel()
	_, err := submitErasuresBeforeAHold(t, entry.FeatureLevelPrunedCreator)
	requireHoldRefusal(t, err)
	testutil.ExpectFailure(t, "is saved, but concurrent events made it put a key under", err)
}

func signProposal(t *testing.T, cluster *harness.Cluster, tombstones []entry.Entry) *client.Proposal {
	t.Helper()
	proposal := &client.Proposal{}
	proposal.Entries = testutil.Must(cluster.Client.Prepare(t.Context(), portShard, tombstones...))
	for _, path := range cluster.RootKeyPaths {
		for index := range proposal.Entries {
			proposal.Entries[index].Entry.Sign(proposal.Entries[index].ShardID, testutil.Must(client.LoadKey(path)))
		}
	}
	return proposal
}

func TestTombstoneIsRefusedForAnErasureThatFollowsItsCheck(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{}), t.Context()
	cluster.MustRun(formatEvent("tote", "customs_hold.vet")+formatAggregation("ADD", 2001, "", "tote", "item")+formatAggregation("OBSERVE", 2002, "", "tote", "item"), "append", "nl/rtm")
	packings := listRecords(t, cluster, client.Query{Key: []byte("item")})
	tombstones := testutil.Must(cluster.Client.PlanEventErasure(ctx, portShard, packings[0].Position, 0))
	proposal := signProposal(t, cluster, tombstones)
	results, err := cluster.Client.SubmitCheckedProposal(ctx, proposal, nil, func() []client.Result {
		cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(packings[1].Position))
		return cluster.Client.SubmitProposal(ctx, proposal)
	})
	if requireHoldRefusal(t, err); results[0].Outcome == client.Saved || strings.Contains(err.Error(), "is saved") {
		t.Errorf("Outcome = %s and err = %v, expected a refusal", results[0].Outcome, err)
	}
}

// requireErasureRefusal runs erase with arguments, and expects a refusal for customs_hold.vet that has reason.
func requireErasureRefusal(t *testing.T, cluster *harness.Cluster, reason string, arguments ...string) {
	t.Helper()
	result := cluster.Run("", append([]string{"erase"}, arguments...)...)
	if result.ExitCode != 3 || !strings.Contains(result.Stderr, "customs_hold.vet") || !strings.Contains(result.Stderr, reason) || !strings.Contains(result.Stderr, "Nothing was erased") {
		t.Fatalf("expected a refusal with the hold and %q: %s", reason, result)
	}
}

func TestErasureThatAConcurrentOneWouldMakeHarmfulIsRefusedBeforeFeatureLevel4(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelPrunedCreator, NodeCount: 1, ReplicaCount: 1})
	appendActions := func(key, parent string, actions ...string) (positions []string) {
		for index, action := range actions {
			cluster.MustRun(formatAggregation(action, 2001+index, "", parent, key), "append", "nl/rtm")
		}
		for _, record := range listRecords(t, cluster, client.Query{Key: []byte(key)}) {
			positions = append(positions, fmt.Sprint(record.Position))
		}
		return positions
	}
	cluster.MustRun(formatEvent("tote", "customs_hold.vet"), "append", "nl/rtm")
	packed := appendActions("packed", "tote", "ADD", "OBSERVE")
	requireErasureRefusal(t, cluster, "concurrent erasure", "nl/rtm", "--position", packed[0])
	cluster.MustRun("", "erase", "nl/rtm", "--position", packed[0], "--remove-hold", "customs_hold.vet")
	requireErasureRefusal(t, cluster, "concurrent erasure", "nl/rtm", "--position", appendActions("unpacked", "tote", "ADD", "DELETE", "DELETE")[1])
	manyPackings := slices.Repeat([]string{"OBSERVE"}, 9)
	requireErasureRefusal(t, cluster, "too many", "nl/rtm", "--position", appendActions("observed", "tote", manyPackings...)[0])

	// No concurrent erasure makes these harmful.
	cluster.MustRun("", "erase", "nl/rtm", "--position", appendActions("departed", "tote", "ADD", "DELETE")[0])
	cluster.MustRun("", "erase", "nl/rtm", "--position", appendActions("free", "crate", manyPackings...)[0])
	cluster.MustRun("", "erase", "nl/rtm", "--key", "unpacked")
}

func TestErasureThatAConcurrentOneInAnotherShardWouldMakeHarmfulIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1})
	cluster.MustRun(formatAggregation("ADD", 2001, "", "tote", "item")+formatAggregation("ADD", 2001, "", "crate", "free"), "append", "nl")
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun(formatAggregation("OBSERVE", 2002, "", "tote", "item")+formatAggregation("OBSERVE", 2002, "", "crate", "free")+formatEvent("tote", "customs_hold.vet"), "append", "nl/rtm")
	position := listRecords(t, cluster, client.Query{Key: []byte("item")})[0].Position
	requireErasureRefusal(t, cluster, "which contents", "nl", "--key", "item")
	requireErasureRefusal(t, cluster, "which contents", "nl/rtm", "--port-only", "--key", "item")
	requireErasureRefusal(t, cluster, "concurrent erasure", "nl/rtm", "--position", fmt.Sprint(position))
	cluster.MustRun("", "erase", "nl/rtm", "--port-only", "--key", "free")
	cluster.MustRun(formatEvent("tote", "customs_release.vet"), "append", "nl/rtm")
	cluster.MustRun("", "erase", "nl", "--key", "item")
}

func TestErasureOfASpellingThatAConcurrentOneOfAnotherWouldMakeHarmfulIsRefused(t *testing.T) {
	t.Parallel()
	const link = "https://id.gs1.org/00/195212340000000010"
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1})
	cluster.MustRun(formatAggregation("ADD", 2001, "", "tote", link)+formatEvent("tote", "customs_hold.vet"), "append", "nl/rtm")
	urns := epcis.ListSpellings(link)[1:3]
	for index, urn := range urns {
		payload := fmt.Sprintf(`{"type":"AggregationEvent","action":"DELETE","eventTime":"%d-01-01T00:00:00Z","parentID":"tote","childEPCs":[%q]}`, 2002+index, urn)
		cluster.AppendVerbatim(portShard, entry.NewEvent("loading", []byte(urn), []byte(payload)))
	}
	cluster.Migrate()
	// Each is harmless while the other's unpacking remains.
	first, second := testutil.Must(cluster.Client.PlanErasure(t.Context(), portShard, []byte(urns[0]))), testutil.Must(cluster.Client.PlanErasure(t.Context(), portShard, []byte(urns[1])))
	testutil.RequireNoError(t, cluster.Client.AppendEntries(t.Context(), portShard, first...)[0].Err)
	testutil.RequireCode(t, cluster.Client.AppendEntries(t.Context(), portShard, second...)[0].Err, entry.CodeConditionFailed)
	_, err := cluster.Client.PlanErasure(t.Context(), portShard, []byte(urns[1]))
	requireHoldRefusal(t, err)
}

func TestHoldThatTwoErasuresRemoveIsReportedBeforeFeatureLevel4(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartReleasedCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, FeatureLevel: entry.FeatureLevelPrunedCreator}), t.Context()
	cluster.MustRun("", "shard", "create", "nl/rtm")
	testutil.Must(cluster.Client.GetRegistry(ctx, "nl"))
	for index, action := range []string{"ADD", "OBSERVE"} {
		cluster.MustRun(formatAggregation(action, 2001+index, "", "tote", "item"), "append", "nl/rtm")
	}
	packings := listRecords(t, cluster, client.Query{Key: []byte("item")})
	proposal := signProposal(t, cluster, testutil.Must(cluster.Client.PlanEventErasure(ctx, portShard, packings[0].Position, 0)))
	results, err := cluster.Client.SubmitCheckedProposal(ctx, proposal, nil, func() []client.Result {
		cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(packings[1].Position))
		cluster.MustRun(formatEvent("tote", "customs_hold.vet"), "append", "nl")
		return cluster.Client.SubmitProposal(ctx, proposal)
	})
	requireHoldRefusal(t, err)
	testutil.RequireNoError(t, results[0].Err)
	testutil.ExpectFailure(t, "is saved, but concurrent events made it remove", err)
}

func TestBulkErasureBesideAHoldFailsNoConditionOfItsOwn(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	keys := makeItemKeys(2*entry.MaxTargets + 1)
	var lines strings.Builder
	for _, key := range keys {
		lines.WriteString(formatPacking(string(key), "tote") + formatAggregation("OBSERVE", 2002, "", "tote", string(key)))
	}
	cluster.MustRun(lines.String()+formatEvent("tote", "customs_hold.vet"), "append", "nl/rtm")
	// Each item keeps a packing, so each tombstone watches all others.
	request := client.ErasureRequest{Shards: []entry.ShardName{portShard}}
	for part := range slices.Chunk(keys, proof.MaxSelectorKeys) {
		for _, record := range listRecords(t, cluster, client.Query{Keys: part}) {
			for index, event := range record.Entry.Events {
				if string(event.Key) != "tote" && strings.Contains(string(event.Payload), "OBSERVE") {
					request.Events = append(request.Events, client.EventReference{Position: record.Position, Index: &index})
				}
			}
		}
	}
	start := testutil.Must(cluster.Client.GetConfirmedHead(t.Context(), portShard, 0)).Size
	plan := testutil.Must(cluster.Client.PlanErasureRequest(t.Context(), request))[0]
	if len(plan.Tombstones) != 3 || !plan.Tombstones[2].Tombstone.Condition.WatchesTombstones() {
		t.Fatalf("the plan has %d tombstones, expected 3 that watch all others", len(plan.Tombstones))
	}
	for _, result := range cluster.Client.AppendErasure(t.Context(), &plan) {
		testutil.RequireNoError(t, errors.Join(result.Err, result.CheckErr))
	}
	// A failed condition leaves an entry without events.
	end := testutil.Must(cluster.Client.GetConfirmedHead(t.Context(), portShard, 0)).Size
	for position := start + 1; position <= end; position++ {
		if testutil.Must(cluster.Client.GetRecord(t.Context(), portShard, position)).Entry.Kind == entry.KindEvents {
			t.Errorf("position %d has the fallback of a tombstone", position)
		}
	}
}

func TestPlannedErasureOfTheFormerContentsOfAHeldContainerIsSavedWhole(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	keys := makeItemKeys(entry.MaxTargets + 1)
	lines := formatPacking(string(keys[0]), "tote") + formatPacking(string(keys[entry.MaxTargets]), "tote")
	cluster.MustRun(lines+formatAggregation("DELETE", 2100, "", "tote")+formatEvent("tote", "customs_hold.vet"), "append", "nl/rtm")
	tombstones := testutil.Must(cluster.Client.PlanErasure(t.Context(), portShard, keys...))
	for _, result := range cluster.Client.AppendEntries(t.Context(), portShard, tombstones...) {
		testutil.RequireNoError(t, result.Err)
	}
}

func TestPlannedErasureOfAPortsKeysThatWerePackedInTheCountrysShardIsSavedWhole(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1})
	keys := makeItemKeys(entry.MaxTargets + 1)
	formatEvents := func(action string, year int) string {
		return formatAggregation(action, year, "", "tote", string(keys[0])) + formatAggregation(action, year, "", "tote", string(keys[entry.MaxTargets]))
	}
	cluster.MustRun(formatEvents("ADD", 2001)+formatAggregation("DELETE", 2002, "", "tote")+formatEvent("tote", "customs_hold.vet"), "append", "nl")
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun(formatEvents("DELETE", 2003), "append", "nl/rtm")
	// The client's registry is older than the port.
	testutil.Must(cluster.Client.GetRegistry(t.Context(), "nl"))
	tombstones := testutil.Must(cluster.Client.PlanErasure(t.Context(), portShard, keys...))
	for _, result := range cluster.Client.AppendEntries(t.Context(), portShard, tombstones...) {
		testutil.RequireNoError(t, result.Err)
	}
}

// planPackingErasures packs count items into a held tote twice, and returns the tombstone of each first packing. Each fails on any other.
func planPackingErasures(t *testing.T, cluster *harness.Cluster, count int) (tombstones []entry.Entry) {
	t.Helper()
	lines := formatEvent("tote", "customs_hold.vet")
	for _, key := range makeItemKeys(count) {
		lines += formatAggregation("ADD", 2001, "", "tote", string(key)) + formatAggregation("OBSERVE", 2002, "", "tote", string(key))
	}
	cluster.MustRun(lines, "append", "nl/rtm")
	for _, key := range makeItemKeys(count) {
		position := listRecords(t, cluster, client.Query{Key: key})[0].Position
		tombstones = append(tombstones, testutil.Must(cluster.Client.PlanEventErasure(t.Context(), portShard, position, 0))...)
	}
	return tombstones
}

func TestProposalWhoseTombstonesFailEachOthersConditionsIsSavedWhole(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), t.Context()
	proposal := signProposal(t, cluster, planPackingErasures(t, cluster, client.MaxErasureAttempts+1))
	results, err := cluster.Client.SubmitCheckedProposal(ctx, proposal, nil, func() []client.Result { return cluster.Client.SubmitProposal(ctx, proposal) })
	testutil.RequireNoError(t, err)
	for _, result := range results {
		testutil.RequireNoError(t, result.Err)
	}
}

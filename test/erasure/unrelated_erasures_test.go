package erasure

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// eraseUnrelatedKey saves a tombstone of a key without events.
func eraseUnrelatedKey(t *testing.T, cluster *harness.Cluster) error {
	tombstones, err := cluster.Client.PlanErasure(t.Context(), portShard, []byte("unrelated"))
	if err != nil {
		return err
	}
	return cluster.Client.AppendEntries(t.Context(), portShard, tombstones...)[0].Err
}

// eraseFirstOfTwoPackings erases the first of an item's two packings into a held tote. It calls
// afterPlan, with the position of the second, between each repeated check and its tombstone.
func eraseFirstOfTwoPackings(t *testing.T, afterPlan func(cluster *harness.Cluster, position uint64) error) error {
	t.Helper()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), t.Context()
	cluster.MustRun(formatEvent("tote", "customs_hold.vet"), "append", "nl/rtm")
	for index, action := range []string{"ADD", "OBSERVE"} {
		cluster.MustRun(formatAggregation(action, 2001+index, "", "tote", "item"), "append", "nl/rtm")
	}
	packings := listRecords(t, cluster, client.Query{Key: []byte("item")})
	tombstones := testutil.Must(cluster.Client.PlanEventErasure(ctx, portShard, packings[0].Position, 0))
	testutil.RequireNoError(t, eraseUnrelatedKey(t, cluster))
	return cluster.Client.AppendTombstones(ctx, portShard, tombstones, func([]entry.Target) ([]entry.Entry, error) {
		planned, err := cluster.Client.PlanEventErasure(ctx, portShard, packings[0].Position, 0)
		if err != nil {
			return nil, err
		}
		return planned, afterPlan(cluster, packings[1].Position)
	})[0].Err
}

func TestUnrelatedErasureDuringEachCheckFailsNoErasure(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, eraseFirstOfTwoPackings(t, func(cluster *harness.Cluster, _ uint64) error { return eraseUnrelatedKey(t, cluster) }))
}

func TestRelatedErasureDuringACheckIsNotSkipped(t *testing.T) {
	t.Parallel()
	requireHoldRefusal(t, eraseFirstOfTwoPackings(t, func(cluster *harness.Cluster, position uint64) error {
		if result := cluster.Run("", "erase", "nl/rtm", "--position", fmt.Sprint(position)); result.ExitCode != 0 {
			return fmt.Errorf("erase the second packing: %s", result)
		}
		return nil
	}))
}

// submitBesideWrites submits the erasure of an item's first unpacking from a tote, after an event of toteEventType.
// It calls write between each check and its tombstone, with the number of that attempt.
func submitBesideWrites(t *testing.T, toteEventType string, write func(cluster *harness.Cluster, attemptNumber int)) (client.Result, error) {
	t.Helper()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{}), t.Context()
	proposal := signProposal(t, cluster, planUnpackingErasures(t, cluster)(0).Tombstones)
	cluster.MustRun(formatEvent("tote", toteEventType), "append", "nl/rtm")
	attemptNumber := 0
	results, err := cluster.Client.SubmitCheckedProposal(ctx, proposal, nil, func() []client.Result {
		attemptNumber++
		write(cluster, attemptNumber)
		return cluster.Client.SubmitProposal(ctx, proposal)
	})
	return results[0], err
}

func TestUnrelatedErasureBeforeEachTombstoneFailsNoErasureWithoutAHold(t *testing.T) {
	t.Parallel()
	result, err := submitBesideWrites(t, "scanned", func(cluster *harness.Cluster, _ int) { testutil.RequireNoError(t, eraseUnrelatedKey(t, cluster)) })
	testutil.RequireNoError(t, errors.Join(err, result.Err))
}

func TestUnrelatedErasureBeforeEachTombstoneFailsNoErasureBesideAHold(t *testing.T) {
	t.Parallel()
	result, err := submitBesideWrites(t, "customs_hold.vet", func(cluster *harness.Cluster, _ int) { testutil.RequireNoError(t, eraseUnrelatedKey(t, cluster)) })
	testutil.RequireNoError(t, err)
	testutil.ExpectFailure(t, "after the check for holds", result.Err)
}

func TestBusyFormerContainerFailsNoErasureThatAnUnrelatedOneHasDelayed(t *testing.T) {
	t.Parallel()
	result, err := submitBesideWrites(t, "scanned", func(cluster *harness.Cluster, attemptNumber int) {
		if cluster.MustRun(formatEvent("tote", "scanned"), "append", "nl/rtm"); attemptNumber == 1 {
			testutil.RequireNoError(t, eraseUnrelatedKey(t, cluster))
		}
	})
	testutil.RequireNoError(t, errors.Join(err, result.Err))
}

func TestConditionThatWatchesContainersFailsOnTheirHold(t *testing.T) {
	t.Parallel()
	result, err := submitBesideWrites(t, "scanned", func(cluster *harness.Cluster, attemptNumber int) {
		if attemptNumber == 1 {
			testutil.RequireNoError(t, eraseUnrelatedKey(t, cluster))
			return
		}
		cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(listRecords(t, cluster, client.Query{Key: []byte("item")})[2].Position))
		cluster.MustRun(formatEvent("tote", "customs_hold.vet"), "append", "nl/rtm")
	})
	if requireHoldRefusal(t, err); result.Outcome == client.Saved {
		t.Errorf("Outcome = %s and err = %v, expected a refusal", result.Outcome, err)
	}
}

package erasure

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// formatPackingCopies returns the two lines of the packing of child into parent.
func formatPackingCopies(parent, child string) (parentCopy, childCopy string) {
	copies := strings.SplitAfter(formatAggregation("ADD", 2001, "", parent, child), "\n")
	return copies[1], copies[0]
}

func TestEraserWithoutReadInOtherShardsErasesOnlyKeysWithoutContents(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1})
	parentCopy, childCopy := formatPackingCopies("box", "pallet")
	cluster.MustRun(parentCopy+formatEvent("box", "customs_hold.vet"), "append", "nl")
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun(childCopy+formatEvent("box", "scanned")+formatEvent("plain", "scanned"), "append", "nl/rtm")
	keyPath := filepath.Join(t.TempDir(), "eraser.key")
	cluster.MustRun("", "key", "generate", keyPath)
	cluster.MustRun("", "grant", "nl/rtm", "--public-key", testutil.Must(client.LoadKey(keyPath)).GetPublicKey().String(), "--subject", "eraser", "--allow", "erase,read")

	cluster.MustRun("", "erase", "nl/rtm", "--port-only", "--key", "plain", "--key-file", keyPath)
	result := cluster.Run("", "erase", "nl/rtm", "--port-only", "--key", "box", "--key-file", keyPath)
	if result.ExitCode == 0 || !strings.Contains(result.Stderr, `key "box" has had contents in nl/rtm`) || !strings.Contains(result.Stderr, "Nothing was erased") {
		t.Fatalf("expected a refusal that names the key with contents: %s", result)
	}
}

func TestProposalIsRefusedForTheHoldOfAContainerWhoseEventsAreErased(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}}), t.Context()
	cluster.MustRun("", "shard", "create", "nl/rtm")
	testutil.Must(cluster.Client.GetRegistry(ctx, "nl"))
	for _, testCase := range []struct {
		key                      string
		isByPosition, hasContent bool
	}{{"erased-key", false, true}, {"erased-event", true, true}, {"without-content", false, false}} {
		key := testCase.key
		_, childCopy := formatPackingCopies(key, key+"-pallet")
		// The first erasure of the whole key ends this link.
		cluster.MustRun(childCopy, "append", "nl/rtm")
		cluster.MustRun(formatEvent(key, "scanned"), "append", "nl/rtm")
		if testCase.isByPosition {
			cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(listRecords(t, cluster, client.Query{Key: []byte(key)})[0].Position))
		} else if cluster.MustRun("", "erase", "nl/rtm", "--port-only", "--key", key); testCase.hasContent {
			cluster.MustRun(childCopy, "append", "nl/rtm")
		}
		proposal := signProposal(t, cluster, testutil.Must(cluster.Client.PlanErasureWithHolds(ctx, portShard, client.RemovableHolds{client.AllHolds}, []byte(key))))
		cluster.MustRun(formatEvent(key, "customs_hold.vet"), "append", "nl")
		if _, err := cluster.Client.PlanErasure(ctx, portShard, []byte(key)); testCase.hasContent {
			requireHoldRefusal(t, err)
		}
		results, err := cluster.Client.SubmitCheckedProposal(ctx, proposal, nil, func() []client.Result { return cluster.Client.SubmitProposal(ctx, proposal) })
		if !testCase.hasContent {
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, results[0].Err)
		} else if requireHoldRefusal(t, err); results != nil {
			t.Errorf("%s: results = %v, expected a refusal before the submission", key, results)
		}
	}
}

func TestErasedContainerHasNoContentInAShardWithoutItsEvents(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	parentCopy, childCopy := formatPackingCopies("box", "pallet")
	cluster.MustRun(parentCopy, "append", "nl")
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun(childCopy, "append", "nl/rtm")
	cluster.MustRun("", "erase", "nl/*", "--key", "box")
	cluster.MustRun(formatEvent("box", "customs_hold.vet"), "append", "nl/rtm")
	var err error
	if answer := cluster.MustRun("", "get", "nl/rtm", "pallet", "--json").Stdout; strings.Contains(answer, `"vet"`) {
		err = fmt.Errorf("the former content has the later hold of the erased container: %s", answer)
	}
	testutil.ExpectFailure(t, "has the later hold of the erased container", err)
}

func TestErasureOfAllShardsKeepsAHoldThatIsOpenedAfterItsPlan(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1}), t.Context()
	cluster.MustRun("", "shard", "create", "nl/rtm")
	testutil.Must(cluster.Client.GetRegistry(ctx, "nl"))
	_, childCopy := formatPackingCopies("box", "pallet")
	cluster.MustRun(childCopy+formatEvent("box", "scanned"), "append", "nl/rtm")
	plans := testutil.Must(cluster.Client.PlanErasureRequest(ctx, client.ErasureRequest{Shards: []entry.ShardName{portShard, countryShard}, Keys: []string{"box"}}))
	cluster.MustRun(formatEvent("box", "customs_hold.vet"), "append", "nl")
	hasHold := func() bool {
		return strings.Contains(cluster.MustRun("", "get", "nl/rtm", "pallet", "--json").Stdout, `"vet"`)
	}
	if !hasHold() {
		t.Fatal("the content lacks its container's hold before the erasure")
	}
	result := cluster.Client.AppendErasure(ctx, &plans[0])[0]
	if !hasHold() {
		t.Fatalf("the content has lost the hold, with the error %v", errors.Join(result.Err, result.CheckErr))
	}
	testutil.RequireCode(t, result.Err, entry.CodeUnsafeChange)
}

func TestErasureKeepsAHoldThatIsOpenedInAFirstPortAfterItsPlan(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1}), t.Context()
	_, childCopy := formatPackingCopies("box", "pallet")
	cluster.MustRun(childCopy+formatEvent("box", "scanned"), "append", "nl")
	plans := testutil.Must(cluster.Client.PlanErasureRequest(ctx, client.ErasureRequest{Shards: []entry.ShardName{countryShard}, Keys: []string{"box"}}))
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun(formatEvent("box", "customs_hold.vet"), "append", "nl/rtm")
	hasHold := func() bool {
		return strings.Contains(cluster.MustRun("", "get", "nl/rtm", "pallet", "--json").Stdout, `"vet"`)
	}
	if !hasHold() {
		t.Fatal("the content lacks its container's hold before the erasure")
	}
	result := cluster.Client.AppendErasure(ctx, &plans[0])[0]
	var err error
	if !hasHold() {
		err = fmt.Errorf("the content has lost the hold, with the error %q", fmt.Sprint(errors.Join(result.Err, result.CheckErr)))
	}
	testutil.ExpectFailure(t, `has lost the hold, with the error "<nil>"`, err)
}

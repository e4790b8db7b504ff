package erasure

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

const (
	unrelatedLink     = "https://id.gs1.org/00/195212340000000010"
	unrelatedSpelling = "https://brand.example/00/195212340000000010"
)

// referenceFixture has an erased hold of the key "parcel" at position, and an event of unrelatedLink.
type referenceFixture struct {
	*harness.Cluster
	t        *testing.T
	shardID  entry.Hash
	position uint64
}

func startReferenceFixture(t *testing.T, level entry.FeatureLevel) *referenceFixture {
	f := &referenceFixture{Cluster: harness.StartCluster(t, devcluster.Options{FeatureLevel: level, NodeCount: 1, ReplicaCount: 1, ViewCount: 1}), t: t}
	f.shardID = testutil.Must(f.Client.GetShardID(t.Context(), portShard))
	f.MustRun(formatEvent(unrelatedLink, "gate_in"), "append", "nl/rtm")
	f.position = harness.DecodeLine[harness.ResultLine](t, f.MustRun(formatEvent("parcel", "customs_hold.vet"), "append", "nl/rtm")).Position
	f.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(f.position))
	return f
}

// appendReference appends a reference from the hold to unrelatedLink, after a target for each of keys.
func (f *referenceFixture) appendReference(holdKeys [][]byte, keys ...string) error {
	return f.Client.AppendEntries(f.t.Context(), portShard, f.buildReference(holdKeys, keys...))[0].Err
}

// saveUncheckedReference saves a forged reference as an earlier release would. The root keys need no proof.
func (f *referenceFixture) saveUncheckedReference() {
	proposed := testutil.Must(f.Client.Prepare(f.t.Context(), portShard, f.buildReference(nil, "parcel")))[0]
	for _, path := range f.RootKeyPaths {
		proposed.Entry.Sign(proposed.ShardID, testutil.Must(client.LoadKey(path)))
	}
	testutil.RequireNoError(f.t, f.Client.Submit(f.t.Context(), portShard, proposed.Entry.Encode())[0].Err)
}

func (f *referenceFixture) buildReference(holdKeys [][]byte, keys ...string) entry.Entry {
	tombstone := &entry.Tombstone{HoldKeys: holdKeys}
	for _, key := range keys {
		tombstone.Targets = append(tombstone.Targets, entry.Target{KeyHash: entry.HashKey(f.shardID, []byte(key)), Position: f.position})
	}
	tombstone.Targets = append(tombstone.Targets, entry.Target{KeyHash: epcis.HashHoldReference(f.shardID, unrelatedLink), Position: f.position})
	return entry.Entry{Kind: entry.KindTombstone, Tombstone: tombstone}
}

func (f *referenceFixture) checkUnrelatedLink() error {
	position := testutil.Must(f.Client.GetConfirmedHead(f.t.Context(), portShard, 0)).Size
	if answer := f.MustRun("", "get", "nl/rtm", unrelatedLink, "--min-position", fmt.Sprint(position)).Stdout; strings.Contains(answer, `"name":"vet"`) {
		return fmt.Errorf("get shows another key's hold: %s", answer)
	}
	return nil
}

func TestForgedHoldReferencePutsNoShipmentOnHold(t *testing.T) {
	t.Parallel()
	f := startReferenceFixture(t, entry.FeatureLevelInitial)
	f.MustRun("", "upgrade", "finalize", "nl")
	holdKeys := [][]byte{[]byte("parcel"), []byte(unrelatedSpelling)}
	testutil.RequireNoError(t, f.appendReference(nil))
	testutil.RequireNoError(t, f.appendReference(holdKeys, unrelatedSpelling))
	testutil.RequireNoError(t, f.checkUnrelatedLink())
	testutil.RequireCode(t, f.appendReference(nil, "parcel"), entry.CodeInvalidTarget)
	testutil.RequireCode(t, f.appendReference(holdKeys, "parcel"), entry.CodeInvalidTarget)
	testutil.RequireCode(t, f.appendReference(holdKeys, "parcel", unrelatedSpelling), entry.CodeInvalidTarget)
	testutil.RequireNoError(t, f.checkUnrelatedLink())
	// The check of an erasure reads references too.
	testutil.Must(f.Client.PlanErasureRequest(t.Context(), client.ErasureRequest{Shards: []entry.ShardName{portShard}, Keys: []string{unrelatedLink}}))
}

func TestHoldReferenceCountsInNoShardWithoutUnlistedSpellings(t *testing.T) {
	t.Parallel()
	f := startReferenceFixture(t, entry.FeatureLevelRecordedFacts)
	f.saveUncheckedReference()
	testutil.RequireNoError(t, f.checkUnrelatedLink())
}

func TestForgedHoldReferenceAtTheFirstFeatureLevelPutsNoShipmentOnHold(t *testing.T) {
	t.Parallel()
	f := startReferenceFixture(t, entry.FeatureLevelInitial)
	testutil.RequireCode(t, f.appendReference(nil, "parcel"), entry.CodeInvalidTarget)
	testutil.RequireNoError(t, f.checkUnrelatedLink())
	f.saveUncheckedReference()
	testutil.ExpectFailure(t, "get shows another key's hold", f.checkUnrelatedLink())
}

// eraseHoldAndOpenView opens a hold on key and erases that event. The view has reached the tombstone's position.
func eraseHoldAndOpenView(t *testing.T, cluster *harness.Cluster, key string) (*view.View, uint64) {
	t.Helper()
	position := cluster.AppendVerbatim(portShard, entry.NewEvent("customs_hold.vet", []byte(key), nil))
	position = harness.DecodeLine[harness.ResultLine](t, cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(position))).Position
	v := testutil.Must(view.Open(t.Context(), cluster.Client, custody.NewDefinition(), []entry.ShardName{portShard}, view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}))
	t.Cleanup(func() { _ = v.Close() })
	testutil.Must(v.Get(t.Context(), portShard, nil, position))
	return v, position
}

// getWithoutMajority returns the failure of a get of unrelatedLink, while another key has an erased hold and two of three nodes are down.
func getWithoutMajority(t *testing.T, level entry.FeatureLevel, timeout time.Duration) error {
	t.Helper()
	cluster := harness.StartCluster(t, devcluster.Options{FeatureLevel: level})
	cluster.MustRun(formatEvent(unrelatedLink, "gate_in")+formatEvent("plain", "gate_in"), "append", "nl/rtm")
	v, position := eraseHoldAndOpenView(t, cluster, "parcel")
	cluster.Nodes[0].Kill()
	cluster.Nodes[1].Kill()
	_, _, err := custody.GetShipment(t.Context(), v, portShard, "plain", position)
	testutil.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, _, err = custody.GetShipment(ctx, v, portShard, unrelatedLink, position)
	if err != nil {
		return fmt.Errorf("the GS1 identifier has no answer: %w", err)
	}
	return nil
}

func TestErasedHoldMakesNoQueryNeedAMajority(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, getWithoutMajority(t, entry.LatestFeatureLevel, time.Minute))
}

func TestErasedHoldMakesNoQueryNeedAMajorityInAShardFromTheFirstFeatureLevel(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "the GS1 identifier has no answer", getWithoutMajority(t, entry.FeatureLevelInitial, 3*time.Second))
}

func TestHoldReferenceOfEachPlannerIsAcceptedAtTheLatestFeatureLevel(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1}), t.Context()
	positions := make([]uint64, 4)
	for index := range positions {
		positions[index] = cluster.AppendVerbatim(portShard, entry.NewEvent("customs_hold", []byte(unrelatedSpelling), nil))
	}
	cluster.MustRun("", "upgrade", "finalize", "nl")
	cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(positions[0]))
	cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(positions[1]), "--remove-hold", "all")
	testutil.RequireNoError(t, cluster.Client.AppendEntries(ctx, portShard, testutil.Must(cluster.Client.PlanEventErasure(ctx, portShard, positions[2], 0))...)[0].Err)
	cluster.MustRun("", "erase", "nl/rtm", "--key", unrelatedLink, "--remove-hold", "customs_hold")
	cluster.MustRun(fmt.Sprintf(`{"position":%d,"index":0,"key":%q}`, positions[3], unrelatedSpelling), "erase", "nl/rtm", "--from-file", "-")
	if references := testutil.Must(cluster.Client.FindHoldReferences(ctx, portShard, []string{unrelatedLink}))[unrelatedLink]; len(references) != len(positions) {
		t.Errorf("the link has the references %v, expected one for each of %v", references, positions)
	}
}

func TestLibraryShowsAnErasedHoldUnderAnUnlistedSpelling(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1})
	cluster.MustRun(formatPacking("item", unrelatedLink), "append", "nl/rtm")
	v, position := eraseHoldAndOpenView(t, cluster, unrelatedSpelling)
	for _, key := range []string{unrelatedLink, "item"} {
		if shipment, _, err := custody.GetShipment(t.Context(), v, portShard, key, position); err != nil || len(shipment.Holds) != 1 {
			t.Errorf("GetShipment of %s = %+v, %v; expected one hold", key, shipment, err)
		}
	}
}

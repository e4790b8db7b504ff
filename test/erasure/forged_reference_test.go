package erasure

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

const (
	unrelatedLink     = "https://id.gs1.org/00/195212340000000010"
	unrelatedSpelling = "https://brand.example/00/195212340000000010"
)

// appendForgedReference saves, under the root keys, a hold reference from the event of "parcel" at position to unrelatedLink.
func appendForgedReference(t *testing.T, cluster *harness.Cluster, position uint64) {
	shardID := testutil.Must(cluster.Client.GetShardID(t.Context(), portShard))
	reference := codec.HashTagged("chainlog hold reference\x00", append(shardID[:], unrelatedLink...))
	targets := []entry.Target{{KeyHash: entry.HashKey(shardID, []byte("parcel")), Position: position}, {KeyHash: entry.KeyHash(reference[:]), Position: position}}
	proposed := testutil.Must(cluster.Client.Prepare(t.Context(), portShard, entry.NewTombstones(targets)...))[0]
	for _, path := range cluster.RootKeyPaths {
		proposed.Entry.Sign(proposed.ShardID, testutil.Must(client.LoadKey(path)))
	}
	testutil.RequireNoError(t, cluster.Client.Submit(t.Context(), portShard, proposed.Entry.Encode())[0].Err)
}

func TestForgedReferenceOrAliasPutsNoShipmentOnHold(t *testing.T) {
	t.Parallel()
	const heldSpelling = "https://brand.example/00/195212340000000027"
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	cluster.MustRun(formatEvent(unrelatedLink, "gate_in")+formatEvent("parcel", "gate_in"), "append", "nl/rtm")
	heldPosition := cluster.AppendVerbatim(portShard, entry.NewEvent("customs_hold.vet", []byte(heldSpelling), nil))
	position := cluster.AppendVerbatim(portShard, entry.NewEvent("customs_hold.vet", []byte("parcel"), nil))
	aliasKey := []byte(spelling.GetAliasKey(testutil.Must(cluster.Client.GetShardID(t.Context(), portShard)), unrelatedLink))
	forge := func() uint64 {
		appendForgedReference(t, cluster, position)
		return cluster.AppendVerbatim(portShard, entry.NewEvent(spelling.AliasType, aliasKey, []byte("parcel")), entry.NewEvent(spelling.AliasType, aliasKey, []byte(heldSpelling)))
	}
	forge()
	cluster.Migrate()
	forgedPosition := forge()
	for key, expected := range map[string]bool{unrelatedLink: false, "parcel": true, "https://id.gs1.org/00/195212340000000027": true} {
		if answer := cluster.MustRun("", "get", "nl/rtm", key).Stdout; strings.Contains(answer, `"name":"vet"`) != expected {
			t.Errorf("get of %s = %s, expected a hold: %t", key, answer, expected)
		}
	}
	cluster.MustRun("", "erase", "nl/rtm", "--key", unrelatedLink)
	if testutil.Must(cluster.Client.GetRecord(t.Context(), portShard, heldPosition)).Entry.HasStubs() {
		t.Error("the erasure has followed a forged alias")
	}
	cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(forgedPosition), "--index", "1")
}

func TestForgedReferenceOfAnUnknownKeysHoldPutsNoShipmentOnHold(t *testing.T) {
	t.Parallel()
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	cluster.MustRun(formatEvent(unrelatedLink, "gate_in"), "append", "nl/rtm")
	appendForgedReference(t, cluster, cluster.AppendVerbatim(portShard, entry.NewEvent("customs_hold.vet", []byte("parcel"), nil)))
	cluster.Migrate("--accept-unknown-holds")
	var err error
	if answer := cluster.MustRun("", "get", "nl/rtm", unrelatedLink).Stdout; strings.Contains(answer, `"name":"vet"`) {
		err = fmt.Errorf("get shows another key's hold: %s", answer)
	}
	testutil.ExpectFailure(t, "get shows another key's hold", err)
}

// eraseHoldAndOpenView opens a hold on key, migrates a released cluster, and erases that event. The view has reached the tombstone's position.
func eraseHoldAndOpenView(t *testing.T, cluster *harness.Cluster, key string) (*view.View, uint64) {
	t.Helper()
	position := cluster.AppendVerbatim(portShard, entry.NewEvent("customs_hold.vet", []byte(key), nil))
	if cluster.Executable != harness.GetExecutable(t) {
		cluster.Migrate()
	}
	position = harness.DecodeLine[harness.ResultLine](t, cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(position))).Position
	v := testutil.Must(view.Open(t.Context(), cluster.Client, custody.NewDefinition(), []entry.ShardName{portShard}, view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}))
	t.Cleanup(func() { _ = v.Close() })
	testutil.Must(v.Get(t.Context(), portShard, nil, position))
	return v, position
}

// requireGetWithoutMajority gets unrelatedLink while another key has an erased hold, and two of three nodes are down.
func requireGetWithoutMajority(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	cluster.MustRun(formatEvent(unrelatedLink, "gate_in")+formatEvent("plain", "gate_in"), "append", "nl/rtm")
	v, position := eraseHoldAndOpenView(t, cluster, "parcel")
	cluster.Nodes[0].Kill()
	cluster.Nodes[1].Kill()
	for _, key := range []string{"plain", unrelatedLink} {
		_, _, err := custody.GetShipment(t.Context(), v, portShard, key, position)
		testutil.RequireNoError(t, err)
	}
}

func TestErasedHoldMakesNoQueryNeedAMajority(t *testing.T) {
	t.Parallel()
	requireGetWithoutMajority(t, harness.StartCluster(t, devcluster.Options{}))
}

func TestErasedHoldMakesNoQueryNeedAMajorityInAShardFromTheFirstFeatureLevel(t *testing.T) {
	t.Parallel()
	requireGetWithoutMajority(t, harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial}))
}

func TestLibraryShowsAnErasedHoldUnderAnUnlistedSpelling(t *testing.T) {
	t.Parallel()
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1})
	cluster.MustRun(formatPacking("item", unrelatedLink), "append", "nl/rtm")
	v, position := eraseHoldAndOpenView(t, cluster, unrelatedSpelling)
	for _, key := range []string{unrelatedLink, "item"} {
		if shipment, _, err := custody.GetShipment(t.Context(), v, portShard, key, position); err != nil || len(shipment.Holds) != 1 {
			t.Errorf("GetShipment of %s = %+v, %v; expected one hold", key, shipment, err)
		}
	}
}

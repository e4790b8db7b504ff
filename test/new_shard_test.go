package test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestWildcardViewsServeAndAttestAShardThatOpensLater(t *testing.T) {
	cluster := startViewCluster(t)
	cluster.MustRun("", "shard", "create", "nl/ams", "--grants-from", "nl/rtm")
	cluster.MustRun(harness.FormatEvents("opened", 1), "append", "nl/ams")
	if shipment := harness.DecodeLine[shipmentLine](t, cluster.MustRun("", "get", "nl/ams", "opened-0")); shipment.State.EventCount != 1 {
		t.Errorf("the view of the new shard answered %+v, expected 1 event", shipment)
	}
	cluster.MustRun("", "checkpoint", "nl/ams", "--wait-attested")
}

func TestWildcardViewStartsDespiteAShardThatItsKeyMayNotRead(t *testing.T) {
	cluster := startViewCluster(t)
	cluster.MustRun("", "shard", "create", "nl/ams")
	cluster.Views[0].Kill()
	cluster.MustStart(cluster.Views[0])
	cluster.MustRun("", "digest", "nl/rtm", "--view", cluster.Views[0].Address)
	cluster.MustRun("", "shard", "copy-grants", "nl/ams", "--from", "nl/rtm")
	cluster.MustRun("", "digest", "nl/ams", "--view", cluster.Views[0].Address)
}

func TestViewAddsANewShardOnlyOnceItsKeyMayReadIt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	signer := entry.GenerateSigner()
	grantRead := func(shard string) {
		cluster.MustRun("", "grant", shard, "--public-key", signer.GetPublicKey().String(), "--subject", "view", "--allow", "read")
	}
	grantRead("nl/rtm")
	viewClient, err := cluster.Client.WithKey(signer)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { viewClient.Close() })
	options := view.Options{FollowedCountries: []string{"nl"}, CacheDirectory: filepath.Join(t.TempDir(), "cache")}
	custodyView, err := view.Open(t.Context(), viewClient, custody.NewDefinition(), []entry.ShardName{"nl/rtm"}, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = custodyView.Close() })
	readNewEvent := func(shard entry.ShardName) {
		t.Helper()
		position := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(harness.FormatEvents("opened", 1), "append", string(shard))).Position
		if row, err := custodyView.Get(harness.NewContext(t), shard, []byte("opened-0"), position); err != nil || !row.Found {
			t.Fatalf("read of %s returned %+v, %v; expected a row", shard, row, err)
		}
	}

	cluster.MustRun("", "shard", "create", "nl/ams")
	cluster.MustRun("", "shard", "create", "nl/vli")
	grantRead("nl/vli")
	readNewEvent("nl/vli")
	if shards := custodyView.ListShards(); len(shards) != 2 {
		t.Fatalf("the view holds %v, expected only the two shards that its key may read", shards)
	}
	grantRead("nl/ams")
	readNewEvent("nl/ams")
	readNewEvent("nl/rtm")
}

func TestWildcardRelayCarriesAShardThatOpensLater(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	address := startRelayProcess(t, cluster).Address
	cluster.MustRun("", "shard", "create", "nl/ams")
	harness.WaitUntil(t, "a consumer of the new shard reads from the relay", func() bool {
		position := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(harness.FormatEvents("opened", 1), "append", "nl/ams")).Position
		consumer, err := cluster.Client.NewConsumer(t.Context(), "nl/ams", client.ConsumerOptions{From: position, Relays: []string{address}})
		if err != nil {
			t.Fatal(err)
		}
		defer consumer.Close()
		for range 2 {
			if _, err := consumer.Next(harness.NewContext(t)); err != nil {
				t.Fatal(err)
			}
			cluster.MustRun(harness.FormatEvents("opened", 1), "append", "nl/ams")
		}
		return strings.Contains(consumer.GetSource(), address)
	})
}

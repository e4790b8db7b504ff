package commands

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestOnlyCanonicalKeysAreAdmittedAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	const link = "https://id.gs1.org/00/195212340000000010"
	cluster, ctx := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, ReplicaCount: 1, ViewCount: 1}), harness.NewContext(t)
	canonicalKeys := map[string]string{
		"urn:epc:id:bic:CSQU3054383": "CSQU3054383", "urn:epc:id:sscc:9521234.1000000001": link,
		"HTTPS://ID.GS1.ORG/00/195212340000000027": "https://id.gs1.org/00/195212340000000027", "https://brand.example/01/9521234000013?17=270101": "https://id.gs1.org/01/09521234000013",
	}
	savedHolds := map[string][]byte{}
	for spelling := range canonicalKeys {
		savedHolds[spelling] = cluster.SignVerbatim("nl/rtm", entry.NewEvent("customs_hold", []byte(spelling), nil))
		testutil.RequireNoError(t, cluster.Client.Submit(ctx, "nl/rtm", savedHolds[spelling])[0].Err)
	}
	cluster.Migrate()
	writer := cluster.Client.NewWriter("nl/rtm", client.WriterOptions{Timeout: harness.Timeout})
	defer writer.Close()
	for spelling, canonicalKey := range canonicalKeys {
		requireHold := func(expected bool) {
			t.Helper()
			for _, key := range []string{spelling, canonicalKey} {
				if actual := harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", "get", "nl/rtm", key)).State.CustomsHold; actual != expected {
					t.Errorf("customs_hold of %s is %t, expected %t", key, actual, expected)
				}
			}
		}
		if result := cluster.Client.Submit(ctx, "nl/rtm", savedHolds[spelling])[0]; result.Outcome != client.Saved {
			t.Errorf("the saved entry with key %s got %v, expected its receipt", spelling, result.Err)
		}
		release := entry.NewEvent("customs_release", []byte(spelling), nil)
		result := cluster.Client.SubmitNew(ctx, "nl/rtm", cluster.SignVerbatim("nl/rtm", entry.NewEvent("scanned", []byte("box"), nil), release))[0]
		if testutil.RequireCode(t, result.Err, entry.CodeNoncanonicalKey); !strings.Contains(result.Err.Error(), strconv.Quote(canonicalKey)) {
			t.Errorf("the refusal %q does not name %s", result.Err, canonicalKey)
		}
		requireHold(true)
		testutil.Must(writer.Append(ctx, release))
		requireHold(false)
		records := testutil.Must(cluster.Client.GetHistory(ctx, "nl/rtm", []byte(spelling)))
		if len(records) != 2 || string(records[1].Entry.Events[0].Key) != canonicalKey {
			t.Fatalf("the history of %s is %v, expected its hold and a release under %s", spelling, records, canonicalKey)
		}
		testutil.RequireNoError(t, testutil.Must(cluster.Client.Erase(ctx, "nl/rtm", []byte(spelling)))[0].Err)
		for _, record := range records {
			if !testutil.Must(cluster.Client.GetRecord(ctx, "nl/rtm", record.Position)).Entry.HasStubs() {
				t.Errorf("Erase of %s left the event at position %d", spelling, record.Position)
			}
		}
	}
}

func TestLibraryAPIAndCommandsAgree(t *testing.T) {
	t.Parallel()
	const urn = "urn:epc:id:sscc:9521234.1000000001"
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, Shards: []entry.ShardName{"nl"}, ReplicaCount: 1, ViewCount: 1})
	for _, key := range []string{"held", "released", urn} {
		cluster.AppendVerbatim("nl", entry.NewEvent("customs_hold", []byte(key), []byte(`{"holder":"carrier"}`)))
	}
	cluster.Migrate()
	cluster.MustRun(`{"key":"`+urn+`","type":"customs_release"}`, "append", "nl")
	cluster.MustRun("", "shard", "create", "nl/ams")
	position := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(`{"key":"released","type":"customs_release"}`, "append", "nl/ams")).Position

	ctx := harness.NewContext(t)
	openView := func(shards ...entry.ShardName) *view.View {
		opened := testutil.Must(view.Open(ctx, cluster.Client, custody.NewDefinition(), shards, view.Options{Logger: slog.New(slog.DiscardHandler)}))
		t.Cleanup(func() { _ = opened.Close() })
		return opened
	}
	local, remote := openView("nl", "nl/ams"), &viewservice.Client{Log: cluster.Client, Timeout: harness.Timeout}
	query := viewservice.Query{Addresses: []string{cluster.Views[0].Address}, Shard: "nl/ams", MinPosition: position}
	callGetShipment := func(key string) (*api.GetShipmentResponse, error) {
		return viewservice.CallViews(ctx, remote, query, func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.GetShipmentResponse], error) {
			return service.GetShipment(ctx, connect.NewRequest(&api.GetShipmentRequest{Query: query, Key: key}))
		})
	}
	callListHoldings := func() (*api.ListHoldingsResponse, error) {
		return viewservice.CallViews(ctx, remote, query, func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.ListHoldingsResponse], error) {
			return service.ListHoldings(ctx, connect.NewRequest(&api.ListHoldingsRequest{Query: query, Party: "carrier"}))
		})
	}
	for key, expected := range map[string]bool{"held": true, "released": false, urn: false} {
		shipment, _, err := custody.GetShipment(ctx, local, "nl/ams", key, position)
		testutil.RequireNoError(t, err)
		for name, actual := range map[string]bool{
			"get": harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", "get", "nl/ams", key)).State.CustomsHold,
			"Go":  shipment != nil && shipment.IsOnCustomsHold, "HTTP": testutil.Must(callGetShipment(key)).GetShipment().GetCustomsHold(),
		} {
			if actual != expected {
				t.Errorf("%s: customs_hold of %s is %t, expected %t", name, key, actual, expected)
			}
		}
	}
	for name, actual := range map[string][]string{
		"holdings": harness.DecodeLine[struct{ Keys []string }](t, cluster.MustRun("", "holdings", "nl/ams", "carrier")).Keys,
		"Go":       testutil.Must(custody.ListHoldings(ctx, local, "nl/ams", "carrier", position, 10)).Keys, "HTTP": testutil.Must(callListHoldings()).Keys,
	} {
		if expected := []string{"held", epcis.NormalizeIdentifier(urn), "released"}; !slices.Equal(actual, expected) {
			t.Errorf("%s: carrier holds %v, expected %v", name, actual, expected)
		}
	}

	_, _, err := custody.GetShipment(ctx, openView("nl/ams"), "nl/ams", "held", position)
	testutil.RequireCode(t, err, entry.CodeUnknownShard)

	// A key that may read only the port must not learn the events of the country's shard.
	config, signer := testutil.Must(client.LoadConfig(cluster.ConfigPath)), entry.GenerateSigner()
	config.KeyFile = filepath.Join(t.TempDir(), "reader.key")
	testutil.RequireNoError(t, client.SaveKey(config.KeyFile, signer))
	query.MinPosition = harness.DecodeLine[harness.ResultLine](t, cluster.MustRun("", "grant", "nl/ams", "--public-key", signer.GetPublicKey().String(), "--subject", "reader", "--allow", "read")).Position
	remote = &viewservice.Client{Log: testutil.Must(client.Open(config)), Timeout: harness.Timeout}
	defer remote.Log.Close()
	_, err = callGetShipment("held")
	testutil.RequireCode(t, err, entry.CodePermissionDenied)
	_, err = callListHoldings()
	testutil.RequireCode(t, err, entry.CodePermissionDenied)
}

func TestHoldOfAContainerNumberNeedsNoMajority(t *testing.T) {
	t.Parallel()
	const heldKey, releasedKey = "CSQU3054383", "MSKU9070323"
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, ViewCount: 1})
	requireHold := func(key string, expected bool, position uint64) {
		t.Helper()
		if answer := harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", "get", "nl/rtm", key, "--min-position", strconv.FormatUint(position, 10))); answer.State.CustomsHold != expected {
			t.Errorf("customs_hold of %s is %t, expected %t", key, !expected, expected)
		}
	}
	cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold", []byte(releasedKey), nil))
	releasePosition := cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_release", []byte("urn:epc:id:bic:"+releasedKey), nil))
	cluster.Migrate()
	requireHold(releasedKey, false, releasePosition)
	cluster.MustRun("", "erase", "nl/rtm", "--position", strconv.FormatUint(releasePosition, 10))
	position := cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold", []byte(heldKey), nil))
	requireHold(releasedKey, false, position)
	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	requireHold(heldKey, true, position)
}

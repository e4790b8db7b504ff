package commands

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func fetchShipment(t *testing.T, cluster *harness.Cluster, shard entry.ShardName, key string, minPosition uint64) (*api.GetShipmentResponse, error) {
	query := viewservice.Query{Addresses: []string{cluster.Views[0].Address}, Shard: shard, MinPosition: minPosition}
	return viewservice.CallViews(t.Context(), &viewservice.Client{Log: cluster.Client, Timeout: harness.Timeout}, query,
		func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.GetShipmentResponse], error) {
			return service.GetShipment(ctx, connect.NewRequest(&api.GetShipmentRequest{Query: query, Key: key}))
		})
}

func fetchHoldings(t *testing.T, cluster *harness.Cluster, shard entry.ShardName, party string, minPosition uint64) (*api.ListHoldingsResponse, error) {
	query := viewservice.Query{Addresses: []string{cluster.Views[0].Address}, Shard: shard, MinPosition: minPosition}
	return viewservice.CallViews(t.Context(), &viewservice.Client{Log: cluster.Client, Timeout: harness.Timeout}, query,
		func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.ListHoldingsResponse], error) {
			return service.ListHoldings(ctx, connect.NewRequest(&api.ListHoldingsRequest{Query: query, Party: party}))
		})
}

func TestLinkWithAMisplacedQualifierIsRefusedByQueriesAndErasures(t *testing.T) {
	t.Parallel()
	const product, otherHost = "https://id.gs1.org/01/09521234000013", "https://brand.example/01/09521234000013"
	const link, storedLink = otherHost + "?21=S1", otherHost + "?21=S2"
	cluster, ctx := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1, ViewCount: 1}), t.Context()
	for _, key := range []string{product, otherHost, storedLink} {
		cluster.AppendVerbatim("nl/rtm", entry.NewEvent("scanned", []byte(key), nil))
	}
	cluster.Migrate()
	for _, arguments := range [][]string{
		{"get", "nl/rtm", link}, {"holdings", "nl/rtm", link}, {"history", "nl/rtm", link}, {"erase", "nl/rtm", "--key", link}, {"erase", "nl/rtm", "--from-file", "-"},
		{"prove", "nl/rtm", "--key", link, "--output", filepath.Join(t.TempDir(), "history.json")}, {"audit", "nl/rtm", "--key", link},
	} {
		if result := cluster.Run(link, arguments...); result.ExitCode == 0 || !strings.Contains(result.Stderr, "has a qualifier before its key") {
			t.Errorf("expected a refusal of the link: %s", result)
		}
	}
	errs := map[string]error{}
	_, errs["GetShipment"] = fetchShipment(t, cluster, "nl/rtm", link, 0)
	_, errs["ListHoldings"] = fetchHoldings(t, cluster, "nl/rtm", link, 0)
	_, errs["GetHistory"] = cluster.Client.GetHistory(ctx, "nl/rtm", []byte(link))
	_, errs["Erase"] = cluster.Client.Erase(ctx, "nl/rtm", []byte(link))
	errs["FindRecords"] = nil
	for _, err := range cluster.Client.FindRecords(ctx, "nl/rtm", client.Query{Key: []byte(link)}) {
		errs["FindRecords"] = err
	}
	for name, err := range errs {
		if entry.GetCode(err) != entry.CodeInvalidArgument {
			t.Errorf("%s: err = %v, expected invalid_argument", name, err)
		}
	}

	// A proof or an audit of a stored link covers only its own event.
	proofPath := filepath.Join(t.TempDir(), "stored.json")
	cluster.MustRun("", "prove", "nl/rtm", "--key", storedLink, "--output", proofPath)
	for _, arguments := range [][]string{{"verify", proofPath, "--key", storedLink}, {"audit", "nl/rtm", "--key", storedLink}} {
		if result := cluster.MustRun("", arguments...); strings.Count(result.Stdout, `"type":"scanned"`) != 1 || !strings.Contains(result.Stdout, storedLink) {
			t.Errorf("expected only the event of %s: %s", storedLink, result)
		}
	}
	if result := cluster.Run("", "verify", proofPath, "--key", product); result.ExitCode == 0 {
		t.Errorf("the link's proof passes for the product's: %s", result)
	}

	// A stored event under such a link counts for the product, and so does its erasure.
	requireEventCount := func(expected int) {
		t.Helper()
		if result := cluster.MustRun("", "history", "nl/rtm", product); strings.Count(result.Stdout, `"key":"https:`) != expected {
			t.Errorf("expected %d events with content: %s", expected, result)
		}
	}
	requireEventCount(3)
	cluster.MustRun("", "erase", "nl/rtm", "--key", product)
	requireEventCount(0)
}

func TestViewServesAPortAtAReceiptOfItsCountryShard(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	cluster.MustRun(harness.FormatEvents("filler", 100), "append", "nl")
	const line = `{"key":"box","type":"gate_in","payload":{"holder":"carrier"}}`
	countryPosition := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(line, "append", "nl/rtm")).Position
	cluster.MustRun("", "shard", "create", "nl/rtm")
	portPosition := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(line, "append", "nl/rtm")).Position
	if portPosition >= countryPosition {
		t.Fatalf("portPosition = %d, expected less than countryPosition = %d", portPosition, countryPosition)
	}
	// The view opens the new port by itself.
	cluster.MustRun("", "get", "nl/rtm", "box")
	for _, minPosition := range []uint64{countryPosition, countryPosition + portPosition} {
		if response := testutil.Must(fetchShipment(t, cluster, "nl/rtm", "box", minPosition)); response.GetShipment().GetEventCount() != 2 {
			t.Errorf("GetShipment at %d = %v, expected 2 events", minPosition, response)
		}
	}
	if keys := testutil.Must(fetchHoldings(t, cluster, "nl/rtm", "carrier", countryPosition)).Keys; !slices.Equal(keys, []string{"box"}) {
		t.Errorf("carrier holds %v, expected box", keys)
	}
}

package commands

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// startShortRetentionCluster starts a cluster in whose views the type delivered keeps a row for one second.
func startShortRetentionCluster(t *testing.T) *harness.Cluster {
	cluster := harness.CreateCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/ams", "nl/rtm"}, ViewCount: 2})
	directory, sourcePath := t.TempDir(), filepath.Join(harness.GetModuleRoot(), "internal", "custody", "rules", "reduce.go")
	patchedPath, overlayPath, executable := filepath.Join(directory, "reduce.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "chainlog")
	patched := bytes.Replace(testutil.Must(os.ReadFile(sourcePath)), []byte("EndedRetention = 24 * time.Hour"), []byte("EndedRetention = time.Second"), 1)
	testutil.RequireNoError(t, os.WriteFile(patchedPath, patched, 0o600))
	testutil.RequireNoError(t, os.WriteFile(overlayPath, fmt.Appendf(nil, `{"Replace":{%q:%q}}`, sourcePath, patchedPath), 0o600))
	testutil.RequireNoError(t, harness.BuildExecutable(executable, "-overlay", overlayPath))
	for _, process := range cluster.Views {
		process.Command[0] = executable
	}
	testutil.RequireNoError(t, cluster.StartProcesses(harness.NewContext(t)))
	return cluster
}

type custodyAnswer struct {
	Found bool
	State struct {
		Holder, Container string
		CustomsHold       bool `json:"customs_hold"`
	}
	Keys []string
}

func TestRecreatedRowsKeepTheirContainersHoldsAndHolders(t *testing.T) {
	t.Parallel()
	cluster := startShortRetentionCluster(t)
	appendEvent := func(shard, key, eventType, payload string) uint64 {
		line := fmt.Sprintf(`{"key":%q,"type":%q,"payload":%s}`, key, eventType, payload)
		return harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(line, "append", shard)).Position
	}
	formatPacking := func(parent, child string) string {
		return fmt.Sprintf(`{"type":"AggregationEvent","action":"ADD","eventTime":"2026-01-01T00:00:00Z","parentID":%q,"childEPCs":[%q]}`, parent, child)
	}
	appendEvent("nl/rtm", "urn:parcel", "delivered", formatPacking("urn:crate", "urn:parcel"))
	for child, parent := range map[string]string{"urn:carton": "urn:pallet", "urn:pallet": "urn:container"} {
		for _, key := range []string{child, parent} {
			appendEvent("nl/rtm", key, "delivered", formatPacking(parent, child))
		}
	}
	appendEvent("nl/rtm", "urn:container", "customs_hold.vet", `{}`)
	appendEvent("nl/rtm", "urn:carton", "delivered", `{"holder":"importer","eventTime":"2026-01-07T00:00:00Z"}`)
	erasedPosition := appendEvent("nl/rtm", "urn:carton", "delivered", `{"holder":"erased","eventTime":"2026-01-08T00:00:00Z"}`)
	harness.WaitUntil(t, "only the container has a row", func() bool {
		time.Sleep(time.Second)
		cluster.MustRun("", "checkpoint", "nl/rtm")
		return harness.DecodeLine[struct {
			RowCount int `json:"row_count"`
		}](t, cluster.MustRun("", "digest", "nl/rtm")).RowCount == 1
	})
	cluster.MustRun("", "snapshots", "nl/rtm", "--wait")
	cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(erasedPosition), "--no-links")
	queryViews := func(arguments ...string) custodyAnswer {
		return harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", arguments...))
	}
	requireHoldings := func(shards, party string, process *devcluster.Process, expected ...string) {
		t.Helper()
		if keys := queryViews("holdings", shards, party, "--view", process.Address).Keys; !slices.Equal(keys, expected) {
			t.Errorf("holdings %s %s on %s = %v, expected %v", shards, party, process.Name, keys, expected)
		}
	}
	requireCustody := func(source string, answer custodyAnswer) {
		t.Helper()
		if state := answer.State; !state.CustomsHold || state.Container != "urn:pallet" || state.Holder != "importer" {
			t.Errorf("%s has state %+v, expected a hold, container urn:pallet and holder importer", source, state)
		}
	}
	if answer := queryViews("get", "nl/*", "urn:carton"); !answer.State.CustomsHold || answer.State.Holder != "" {
		t.Errorf("the expired carton has state %+v, expected its hold and no holder", answer.State)
	}
	const lateHandOver = `{"holder":"carrier","eventTime":"2026-01-05T00:00:00Z"}`
	appendEvent("nl/ams", "urn:carton", "scanned", lateHandOver)
	requireCustody("get with a row only in another shard", queryViews("get", "nl/*", "urn:carton"))
	requireHoldings("nl/*", "importer", cluster.Views[0], "urn:carton")
	requireHoldings("nl/rtm", "importer", cluster.Views[0])

	// Each step from the parcel to its holder is in another shard than the one before.
	appendEvent("nl/ams", "urn:parcel", "scanned", `{}`)
	appendEvent("nl/ams", "urn:trailer", "scanned", `{"holder":"haulier"}`)
	appendEvent("nl/ams", "urn:crate", "packing", formatPacking("urn:trailer", "urn:crate"))
	requireHoldings("nl/*", "haulier", cluster.Views[0], "urn:crate", "urn:parcel", "urn:trailer")

	appendEvent("nl/rtm", "urn:other", "scanned", lateHandOver)
	position := appendEvent("nl/rtm", "urn:carton", "scanned", lateHandOver)
	cluster.Views[0].Kill()
	testutil.RequireNoError(t, os.RemoveAll(cluster.Views[0].DataDirectory))
	cluster.MustStart(cluster.Views[0])
	for _, process := range cluster.Views {
		requireCustody("get on "+process.Name, queryViews("get", "nl/rtm", "urn:carton", "--view", process.Address))
		for _, shards := range []string{"nl/rtm", "nl/*"} {
			requireHoldings(shards, "carrier", process, "urn:other")
			requireHoldings(shards, "importer", process, "urn:carton")
			requireHoldings(shards, "erased", process)
		}
	}

	var answer custodyAnswer
	response, err := startProxy(t, cluster).sendRequest("get?shard=nl/rtm&key=urn:carton", "")
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(&answer))
	requireCustody("the proxy", answer)

	views := &viewservice.Client{Log: cluster.Client, Timeout: harness.Timeout}
	getShipment := func() (*api.GetShipmentResponse, error) {
		query := viewservice.Query{Addresses: []string{cluster.Views[0].Address}, Shard: "nl/rtm", MinPosition: position}
		return viewservice.CallViews(t.Context(), views, query, func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.GetShipmentResponse], error) {
			return service.GetShipment(ctx, connect.NewRequest(&api.GetShipmentRequest{Query: query, Key: "urn:carton"}))
		})
	}
	shipment := testutil.Must(getShipment()).GetShipment()
	answer.State.Holder, answer.State.Container, answer.State.CustomsHold = shipment.GetHolder(), shipment.GetContainer(), shipment.GetCustomsHold()
	requireCustody("ViewService.GetShipment", answer)

	cluster.Nodes[0].Kill()
	requireCustody("get with a killed node", queryViews("get", "nl/rtm", "urn:carton"))
	// The restart empties the fact cache, which has the carton's history.
	cluster.Views[0].Kill()
	cluster.MustStart(cluster.Views[0])
	queryViews("get", "nl/rtm", "urn:other", "--view", cluster.Views[0].Address, "--min-position", fmt.Sprint(position))
	cluster.Nodes[1].Kill()
	views.Timeout = 2 * time.Second
	_, err = getShipment()
	testutil.RequireCode(t, err, entry.CodeNotReady)
}

package test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// observedSource calls observe with the keys of each request for rows.
type observedSource struct {
	viewservice.Source
	observe func(shard entry.ShardName, keys []string)
}

func (s observedSource) ReadRows(ctx context.Context, query *custody.Query, keys []string, listsChildren, hasAllFacts bool) (custody.StoredRows, error) {
	s.observe(query.Shard, keys)
	return s.Source.ReadRows(ctx, query, keys, listsChildren, hasAllFacts)
}

func TestQueryOfTwoCountriesSendsNoStoredKeyToTheOther(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/rtm", "de/ham"}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	packing := `{"key":"item","type":"packing","payload":{"type":"AggregationEvent","action":"ADD","eventTime":"2001-01-01T00:00:00Z","parentID":"dutch-tote","childEPCs":["item"]}}`
	receipt := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(packing, "append", "nl/rtm"))
	views := viewservice.Source{
		Client:    &viewservice.Client{Log: cluster.Client, Timeout: harness.Timeout},
		Addresses: map[entry.ShardName][]string{"nl/rtm": {cluster.ListViews("nl")[0].Address}, "de/ham": {cluster.ListViews("de")[0].Address}},
		History:   &viewservice.HistoryCheck{},
	}
	var isSent atomic.Bool
	reader := custody.Reader{Log: cluster.Client, Queries: []custody.Query{{Shard: "nl/rtm", MinPosition: receipt.Position}, {Shard: "de/ham"}}}
	reader.Source = observedSource{views, func(shard entry.ShardName, keys []string) {
		if shard == "de/ham" && slices.Contains(keys, "dutch-tote") {
			isSent.Store(true)
		}
	}}
	testutil.Must(reader.GetShipment(t.Context(), "item"))
	var failure error
	if isSent.Load() {
		failure = errors.New("the German view got a key from a Dutch record")
	}
	testutil.ExpectFailure(t, "got a key from a Dutch record", failure)
}

package commands

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// submitConditionalRelease sends one request with an entry for each of earlierEvents, and then a release of key with
// the condition lastPosition. It returns an error if the release is saved.
func submitConditionalRelease(t *testing.T, cluster *harness.Cluster, shard entry.ShardName, key string, lastPosition uint64, earlierEvents ...entry.Event) error {
	t.Helper()
	ctx, events := harness.NewContext(t), slices.Concat(earlierEvents, []entry.Event{entry.NewEvent("customs_release", []byte(key), nil)})
	request, contents := &api.AppendRequest{Shard: string(shard)}, make([]entry.Entry, len(events))
	for index := range contents {
		contents[index].Kind = entry.KindEvents
	}
	for index, proposed := range testutil.Must(cluster.Client.Prepare(ctx, shard, contents...)) {
		// Prepare would normalize the key.
		proposed.Entry.Events = events[index : index+1]
		for _, path := range cluster.RootKeyPaths {
			proposed.Entry.Sign(proposed.ShardID, testutil.Must(client.LoadKey(path)))
		}
		request.ConditionalEntries = append(request.ConditionalEntries, &api.ConditionalEntry{Entry: proposed.Entry.Encode()})
	}
	request.ConditionalEntries[len(earlierEvents)].IfLastPosition = &lastPosition
	endpoint := testutil.Must(cluster.Client.ListEndpoints(ctx, shard))[0]
	response := testutil.Must(transport.Call(ctx, apiconnect.NewAppendServiceClient(endpoint.HTTPClient, endpoint.URL, transport.ClientOptions).Append, request))
	if position := response.Results[len(earlierEvents)].GetPosition(); position != 0 {
		return fmt.Errorf("the release is saved after the hold, at position %d", position)
	}
	return nil
}

func TestConditionAtFeatureLevel1CoversAConcurrentUnlistedSpelling(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1, FeatureLevel: entry.FeatureLevelInitial})
	cluster.MustRun(`{"key":"other","type":"gate_in","if_last_position":0}`, "append", "nl/rtm")
	hold := entry.NewEvent("customs_hold", []byte("HTTPS://ID.GS1.ORG/401/06141410"), nil)
	testutil.ExpectFailure(t, "the release is saved", submitConditionalRelease(t, cluster, "nl/rtm", "https://id.gs1.org/401/06141410", 0, hold))
}

func TestPortsConditionCoversAConcurrentEventOfTheCountryShard(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1})
	cluster.MustRun("", "shard", "create", "NLAMS")
	cluster.MustRun(`{"key":"other","type":"gate_in","if_last_position":0}`, "append", "nl/ams")
	// These are the two steps of Writer.AppendIf.
	portPosition := testutil.Must(cluster.Client.ResolveCondition(harness.NewContext(t), "nl/ams", []byte("box"), 0))
	cluster.MustRun(`{"key":"box","type":"customs_hold"}`, "append", "nl")
	testutil.ExpectFailure(t, "the release is saved", submitConditionalRelease(t, cluster, "nl/ams", "box", portPosition))
}

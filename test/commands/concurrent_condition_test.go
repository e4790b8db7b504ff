package commands

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

func TestConditionCoversAnUnlistedSpellingBeforeAndAfterTheMigration(t *testing.T) {
	t.Parallel()
	const link = "https://id.gs1.org/401/06141410"
	cluster := harness.StartReleasedCluster(t, devcluster.Options{ReplicaCount: 1, FeatureLevel: entry.FeatureLevelInitial})
	hold := entry.NewEvent("customs_hold", []byte("HTTPS://ID.GS1.ORG/401/06141410"), nil)
	testutil.RequireNoError(t, submitConditionalRelease(t, cluster, "nl/rtm", link, 0, hold))
	cluster.Migrate()
	testutil.RequireNoError(t, submitConditionalRelease(t, cluster, "nl/rtm", link, 0))
	cluster.MustRun(`{"key":"https://id.gs1.org/401/06141411","type":"customs_release","if_last_position":0}`, "append", "nl/rtm")
}

func TestConditionCountsAnErasedUnlistedSpelling(t *testing.T) {
	t.Parallel()
	const linkPrefix, storedPrefix = "https://id.gs1.org/401/0614141", "HTTPS://ID.GS1.ORG/401/0614141"
	cluster := harness.StartReleasedCluster(t, devcluster.Options{ReplicaCount: 1, FeatureLevel: entry.FeatureLevelInitial})
	cluster.AppendVerbatim("nl/rtm", entry.NewEvent("gate_in", []byte(storedPrefix+"0"), nil), entry.NewEvent("gate_in", []byte(storedPrefix+"1"), nil))
	cluster.MustRun("", "erase", "nl/rtm", "--key", storedPrefix+"0")
	cluster.Migrate()
	cluster.MustRun("", "erase", "nl/rtm", "--key", storedPrefix+"1")
	cluster.MustRun("", "compact", "nl/rtm")
	removeIndex(t, cluster, cluster.Nodes[0])
	checkRefusal := func(serial string) error {
		if result := cluster.Run(`{"key":"`+linkPrefix+serial+`","type":"gate_in","if_last_position":0}`, "append", "nl/rtm"); result.ExitCode != 3 {
			return fmt.Errorf("the append has exit code %d", result.ExitCode)
		}
		return nil
	}
	testutil.RequireNoError(t, checkRefusal("1"))
	testutil.ExpectFailure(t, "exit code 0", checkRefusal("0"))
}

// removeIndex restarts replica without its index, which then lacks every posting of an earlier release's erased spellings.
func removeIndex(t *testing.T, cluster *harness.Cluster, replica *devcluster.Process) {
	replica.Stop()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(replica.DataDirectory, "storage", "index")))
	cluster.MustStart(replica)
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

func TestMigrationStopsAtAHoldThatWasErasedWithoutAReferenceBeforeItsIndex(t *testing.T) {
	t.Parallel()
	const link, storedKey = "https://id.gs1.org/401/06141410", "HTTPS://ID.GS1.ORG/401/06141410"
	cluster := harness.StartReleasedCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1, FeatureLevel: entry.FeatureLevelInitial})
	cluster.AppendVerbatim("nl/rtm", entry.NewEvent("gate_in", []byte(link), nil))
	target := entry.Target{
		KeyHash:  entry.HashKey(testutil.Must(cluster.Client.GetShardID(t.Context(), "nl/rtm")), []byte(storedKey)),
		Position: cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold.vet", []byte(storedKey), nil)),
	}
	checkHold := func() error {
		if answer := cluster.MustRun("", "get", "nl/rtm", link).Stdout; !strings.Contains(answer, `"name":"vet"`) {
			return fmt.Errorf("get omits the open hold: %s", answer)
		}
		return nil
	}
	testutil.RequireNoError(t, checkHold())
	testutil.RequireNoError(t, cluster.Client.AppendEntries(t.Context(), "nl/rtm", entry.NewTombstones([]entry.Target{target})...)[0].Err)
	cluster.MustRun("", "compact", "nl/rtm")
	removeIndex(t, cluster, cluster.Nodes[0])
	cluster.SetExecutable(harness.GetExecutable(t))
	// Nothing ties the stub to the link, so only the stored key identifies it.
	for _, flags := range [][]string{nil, {"--erased-key", link}} {
		if result := cluster.Run("", append([]string{"upgrade", "migrate", "nl"}, flags...)...); result.ExitCode == 0 || !strings.Contains(result.Stderr, fmt.Sprint("customs_hold.vet at position ", target.Position)) {
			t.Fatalf("expected a refusal that names the hold: %s", result)
		}
	}
	cluster.Migrate("--erased-key", storedKey)
	testutil.RequireNoError(t, checkHold())
}

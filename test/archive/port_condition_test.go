package archive

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestConditionOfPortWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	store := filepath.Join(t.TempDir(), "store")
	cluster := harness.StartCluster(t, devcluster.Options{
		Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	appendScan := func() uint64 {
		return harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(`{"key":"box","type":"scan"}`, "append", "NLAMS")).Position
	}
	cluster.MustRun(harness.FormatEvents("earlier", 1000), "append", "nl")
	countryPosition := appendScan()
	cluster.MustRun(harness.FormatEvents("filler", segmentRecordCount), "append", "nl")
	cluster.MustRun("", "checkpoint", "nl")
	cluster.MustRun("", "compact", "nl")
	harness.WaitUntil(t, "the first segment is evicted", func() bool {
		return len(testutil.Must(filepath.Glob(cluster.Nodes[0].DataDirectory+"/storage/shards/nl/*/0000000000000001.records"))) == 0
	})
	cluster.MustRun("", "shard", "create", "NLAMS")
	testutil.RequireNoError(t, os.Rename(store, store+".offline"))

	testutil.Must(cluster.Client.ResolveCondition(t.Context(), "nl/ams", []byte("absent"), 0))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, countryErr := cluster.Client.ResolveCondition(ctx, "nl/ams", []byte("box"), countryPosition)
	testutil.RequireNoError(t, countryErr)

	writer, claim, position := cluster.Client.NewWriter("nl/ams", client.WriterOptions{}), entry.NewEvent("claimed", []byte("box"), nil), countryPosition+appendScan()
	defer writer.Close()
	_, err := writer.AppendIf(t.Context(), position, claim)
	testutil.RequireNoError(t, err)
	_, err = writer.AppendIf(t.Context(), position, claim)
	testutil.RequireCode(t, err, entry.CodeConditionFailed)
}

func TestConditionOfPortWithEvictedEventsInBothShards(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	store := filepath.Join(t.TempDir(), "store")
	cluster := harness.StartCluster(t, devcluster.Options{
		Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	appendScan := func(shard, key string) uint64 {
		return harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(`{"type":"scan","key":"`+key+`"}`, "append", shard)).Position
	}
	cluster.MustRun(harness.FormatEvents("earlier", 100), "append", "nl")
	countryPosition := appendScan("nl", "box")
	positions := map[string]uint64{"erased": appendScan("nl", "erased")}
	cluster.MustRun("", "erase", "nl", "--key", "erased")
	cluster.MustRun("", "checkpoint", "nl")
	cluster.MustRun("", "shard", "create", "nl/ams")
	positions["box"] = countryPosition + appendScan("nl/ams", "box")
	latePosition := appendScan("nl", "late") + appendScan("nl/ams", "late")
	for shard, directory := range map[string]string{"nl": "nl", "nl/ams": "nl.ams"} {
		cluster.MustRun(harness.FormatEvents("filler", segmentRecordCount), "append", shard)
		cluster.MustRun("", "checkpoint", shard)
		cluster.MustRun("", "compact", shard)
		harness.WaitUntil(t, "the first segment is evicted", func() bool {
			return len(testutil.Must(filepath.Glob(cluster.Nodes[0].DataDirectory+"/storage/shards/"+directory+"/*/0000000000000001.records"))) == 0
		})
	}
	testutil.RequireNoError(t, os.Rename(store, store+".offline"))

	writer := cluster.Client.NewWriter("nl/ams", client.WriterOptions{})
	defer writer.Close()
	for key, position := range positions {
		claim := entry.NewEvent("claimed", []byte(key), nil)
		_, err := writer.AppendIf(t.Context(), 0, claim)
		if testutil.RequireCode(t, err, entry.CodeConditionFailed); entry.AsError(err).LastPosition != position {
			t.Errorf("LastPosition of %s is %d, expected %d", key, entry.AsError(err).LastPosition, position)
		}
		testutil.Must(writer.AppendIf(t.Context(), position, claim))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := cluster.Client.ResolveCondition(ctx, "nl/ams", []byte("late"), latePosition)
	testutil.RequireNoError(t, err)
}

package view

import (
	"errors"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestFollowedShardIsAddedOnceItsCacheCanBeCreatedAndKeepsItsRows(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		const followedShard = "nl/ams"
		cluster, options := fakecluster.StartInVirtualTime(t, 3), newSharedOptions(t)
		log := cluster.CreateShard(followedShard)
		position := log.Admin.AppendEvent("plain", "k", "a")
		options.FollowedCountries, options.ReadTimeout, options.Logger = []string{"nl"}, testTimeout, slog.New(slog.DiscardHandler)
		logClient := cluster.NewClient(cluster.Country.AdminSigner)
		v := testutil.Must(Open(t.Context(), logClient, newTrailDefinition(), []entry.ShardName{testShard}, options))
		defer func() { _ = v.Close() }()
		// The file makes the creation of the directory for heads fail.
		testutil.RequireNoError(t, v.WaitUntilReady(t.Context()))
		synctest.Wait()
		blockingPath := options.CacheDirectory
		testutil.RequireNoError(t, errors.Join(os.Rename(blockingPath, blockingPath+".moved"), os.WriteFile(blockingPath, nil, 0o600)))
		time.Sleep(10 * time.Second)
		synctest.Wait()
		if _, err := v.failures.getFirstFailure(); err != nil || len(v.ListShards()) != 1 {
			t.Fatalf("the view has the shards %v and the failure %v, expected one shard and none", v.ListShards(), err)
		}
		testutil.RequireNoError(t, errors.Join(os.Remove(blockingPath), os.Rename(blockingPath+".moved", blockingPath)))
		testutil.Must(v.Get(t.Context(), followedShard, []byte("k"), position))
		testutil.RequireNoError(t, v.Close())

		v = testutil.Must(Open(t.Context(), logClient, newTrailDefinition(), []entry.ShardName{testShard}, options))
		testutil.Must(v.Get(t.Context(), followedShard, []byte("k"), position))
		if status := v.GetStatus()[0]; status.Shard != followedShard || status.ResumedFrom != position {
			t.Errorf("status = %+v, expected %s to resume from %d", status, followedShard, position)
		}
	})
}

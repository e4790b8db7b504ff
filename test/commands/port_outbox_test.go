package commands

import (
	"errors"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestOutboxOfAPortWithoutAShardWritesToTheCountryShard(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1})
	cluster.MustRun(harness.FormatEvents("direct", 1), "append", "NLAMS")
	var err error
	if result := cluster.Run(harness.FormatEvents("queued", 1), "append", "NLAMS", "--outbox-directory", t.TempDir()); result.ExitCode != 0 {
		err = errors.New(result.String())
	}
	testutil.ExpectFailure(t, string(entry.CodeUnknownShard), err)
}

package erasure

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestBackupOfAPortErasesItsEarlierEvents(t *testing.T) {
	t.Parallel()
	type shardResult struct {
		Shard       string `json:"shard"`
		ErasedCount int    `json:"erased_count"`
	}
	cluster, directory := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}}), t.TempDir()
	cluster.MustRun(`{"key":"person","type":"gate_in","payload":"erased-payload"}`, "append", "NLAMS")
	cluster.MustRun("", "shard", "create", "NLAMS")
	cluster.MustRun("", "backup", "nl/*", directory)
	cluster.MustRun("", "erase", "NLAMS,nl", "--key", "person")
	for directory, expected := range map[string][]shardResult{
		directory:   {{"nl/ams", 0}, {"nl", 1}, {"nl/_registry", 0}},
		t.TempDir(): {{"nl/ams", 0}, {"nl/_registry", 0}},
	} {
		if actual := harness.DecodeLines[shardResult](t, cluster.MustRun("", "backup", "NLAMS", directory)); !slices.Equal(actual, expected) {
			t.Errorf("the shards and their erased counts are %v, expected %v", actual, expected)
		}
	}
}

package test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestOnlyNodeReplacesItsDamagedRegistryCopyFromItsOwnReplica(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	successor := addNode(t, cluster)
	cluster.MustRun("", "node", "replace", "nl", "nl-1", "--with", successor.Name)
	cluster.Nodes[0].Stop()
	successor.Stop()
	paths := testutil.Must(filepath.Glob(filepath.Join(successor.DataDirectory, "storage", "shards", "zz.registry-copy", "*", "*.records")))
	testutil.RequireNoError(t, os.WriteFile(paths[0], bytes.Replace(testutil.Must(os.ReadFile(paths[0])), []byte("nl/rtm"), []byte("nl/xxx"), 1), 0o600))

	cluster.MustStart(successor)
	cluster.MustRun(harness.FormatEvents("key", 1), "append", "nl/rtm")
}

package test

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestPortGrantsAttestersWithoutAMajorityOfTheCountryShard(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 6, Shards: []entry.ShardName{"nl"}})
	cluster.MustRun("", "shard", "create", "nl/ams")
	formatGrant := func(subject string) []string {
		_, publicKey := generateKey(t)
		return []string{"grant", "nl/ams", "--public-key", publicKey, "--subject", subject, "--allow", "read,attest"}
	}
	present := formatGrant("present")
	cluster.MustRun("", append(present, "--expires", "30d")...)
	required := slices.Concat(listReplicaNames(t, cluster, "nl/ams"), listReplicaNames(t, cluster, "nl/_registry"))
	names := slices.DeleteFunc(listReplicaNames(t, cluster, "nl"), func(name string) bool { return slices.Contains(required, name) })
	if len(names) < 2 {
		t.Fatalf("nodes %v serve only shard nl, expected at least 2", names)
	}
	for _, name := range names[:2] {
		cluster.GetNode(name).Kill()
	}
	cluster.MustRun("", present...)
	cluster.MustRun("", formatGrant("added")...)
}

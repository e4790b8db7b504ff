package erasure

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// formatPackingCopies returns the two lines of the packing of child into parent.
func formatPackingCopies(parent, child string) (parentCopy, childCopy string) {
	copies := strings.SplitAfter(formatAggregation("ADD", 2001, "", parent, child), "\n")
	return copies[1], copies[0]
}

func TestEraserNeedsReadInEachShardThatGetMerges(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1})
	parentCopy, childCopy := formatPackingCopies("box", "pallet")
	cluster.MustRun(parentCopy+formatEvent("box", "customs_hold.vet"), "append", "nl")
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun(childCopy+formatEvent("box", "scanned")+formatEvent("plain", "scanned"), "append", "nl/rtm")
	keyPath := filepath.Join(t.TempDir(), "eraser.key")
	cluster.MustRun("", "key", "generate", keyPath)
	cluster.MustRun("", "grant", "nl/rtm", "--public-key", testutil.Must(client.LoadKey(keyPath)).GetPublicKey().String(), "--subject", "eraser", "--allow", "erase,read")

	result := cluster.Run("", "erase", "nl/rtm", "--port-only", "--key", "box", "--key-file", keyPath)
	if result.ExitCode == 0 || !strings.Contains(result.Stderr, "histories were not read") || !strings.Contains(result.Stderr, "Nothing was erased") {
		t.Fatalf("expected a refusal for lack of the read permission: %s", result)
	}
	cluster.MustRun("", "grant", "nl", "--public-key", testutil.Must(client.LoadKey(keyPath)).GetPublicKey().String(), "--subject", "eraser", "--allow", "read")
	cluster.MustRun("", "erase", "nl/rtm", "--port-only", "--key", "plain", "--key-file", keyPath)
	if result := cluster.Run("", "erase", "nl/rtm", "--port-only", "--key", "box", "--key-file", keyPath); result.ExitCode != 3 || !strings.Contains(result.Stderr, "customs_hold.vet") {
		t.Fatalf("expected a refusal that names the hold: %s", result)
	}
}

func TestProposalIsRefusedForTheHoldOfAContainerWhoseEventsAreErased(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun(formatPacking("pallet", "box"), "append", "nl/rtm")
	cluster.MustRun("", "erase", "nl/rtm", "--position", formatPosition(listRecords(t, cluster, client.Query{Key: []byte("box")})[0].Position))
	path := filepath.Join(t.TempDir(), "erasure.json")
	cluster.MustRun("", "erase", "nl/rtm", "--port-only", "--key", "box", "--prepare", path)
	for _, keyPath := range cluster.RootKeyPaths {
		cluster.MustRun("", "sign", path, "--key-file", keyPath)
	}
	cluster.MustRun(formatEvent("box", "customs_hold.vet"), "append", "nl")
	if result := cluster.Run("", "erase", "nl/rtm", "--port-only", "--key", "box"); result.ExitCode != 3 || !hasVetHold(cluster, "pallet") {
		t.Fatalf("expected a refusal, and the container's hold on its content: %s", result)
	}
	var err error
	if result := cluster.Run("", "submit", path); !hasVetHold(cluster, "pallet") {
		err = fmt.Errorf("the content has lost the hold: %s", result)
	}
	// The proposal and the port have only the key's hash, which differs in the country's shard.
	testutil.ExpectFailure(t, "has lost the hold", err)
}

func TestErasedContainerHasNoContentInAShardWithoutItsEvents(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	parentCopy, childCopy := formatPackingCopies("box", "pallet")
	cluster.MustRun(parentCopy, "append", "nl")
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun(childCopy, "append", "nl/rtm")
	cluster.MustRun("", "erase", "nl/*", "--key", "box")
	cluster.MustRun(formatEvent("box", "customs_hold.vet"), "append", "nl/rtm")
	var err error
	if answer := cluster.MustRun("", "get", "nl/rtm", "pallet", "--json").Stdout; strings.Contains(answer, `"vet"`) {
		err = fmt.Errorf("the former content has the later hold of the erased container: %s", answer)
	}
	testutil.ExpectFailure(t, "has the later hold of the erased container", err)
}

package erasure

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// eraseBusyContainer erases "tote", which gets events between the plan and the tombstone. It fails if a later hold of "tote" reaches "box".
func eraseBusyContainer(t *testing.T, cluster *harness.Cluster) error {
	t.Helper()
	ctx, key := t.Context(), []byte("tote")
	writer := cluster.Client.NewWriter(portShard, client.WriterOptions{})
	defer writer.Close()
	plans := planKeys(t, cluster, "tote")
	testutil.Must(writer.Append(ctx, entry.Event{Type: "customs_hold.busy", Key: key}, entry.Event{Type: "customs_release.busy", Key: key}))
	testutil.RequireNoError(t, appendPlans(t, cluster, plans))
	position := testutil.Must(writer.Append(ctx, entry.Event{Type: "customs_hold.later", Key: key})).Position
	if answer := cluster.MustRun("", "get", "nl/rtm", "box", "--min-position", fmt.Sprint(position)).Stdout; strings.Contains(answer, `"name":"later"`) {
		return fmt.Errorf("the erased container keeps its contents: %s", answer)
	}
	return nil
}

func TestErasureOfABusyContainerEndsALinkWhoseParentEventIsErased(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	events := []entry.Event{newPackingEvent("tote", "box", "tote"), newPackingEvent("box", "box", "tote")}
	result := cluster.Client.AppendEntries(t.Context(), portShard, entry.Entry{Kind: entry.KindEvents, Events: events})[0]
	testutil.RequireNoError(t, result.Err)
	cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(result.Receipt.Position), "--index", "0")
	testutil.RequireNoError(t, eraseBusyContainer(t, cluster))
}

func TestErasureOfABusyContainerEndsALinkThatOnlyItsChildHas(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	cluster.AppendVerbatim(portShard, newPackingEvent("box", "box", "tote"))
	cluster.MustRun(formatEvent("tote", "scanned"), "append", "nl/rtm")
	testutil.RequireNoError(t, eraseBusyContainer(t, cluster))
}

func TestErasureOfAContainerWhoseFirstEventFollowsThePlanEndsItsLinks(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	_, childCopy := formatPackingCopies("tote", "box")
	cluster.MustRun(childCopy, "append", "nl/rtm")
	// At the plan's position the shard has no event of the container, as in TestErasedContainerHasNoContentInAShardWithoutItsEvents.
	testutil.ExpectFailure(t, "the erased container keeps its contents", eraseBusyContainer(t, cluster))
}

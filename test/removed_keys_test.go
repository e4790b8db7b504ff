package test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/removedkeys"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestNewViewOfAnOldShardAnswersWithoutReplicas(t *testing.T) {
	t.Parallel()
	c := viewCluster{harness.StartCluster(t, devcluster.Options{ViewCount: 2, ConfigureNode: func(config *node.Config) {
		config.InitialLogAge = node.Duration(48 * time.Hour)
	}}), t}
	var input strings.Builder
	for number := range removedkeys.DefaultSealCount {
		fmt.Fprintf(&input, `{"key":"old-%d","type":"delivered","payload":{"holder":"importer"}}`+"\n", number)
	}
	c.MustRun(input.String(), "append", "nl/rtm")
	// The first checkpoint ends the backdating, and the second removes the rows.
	for range 2 {
		c.appendEvent("box", "loaded", `{"holder":"carrier"}`)
		c.createSnapshot()
	}
	c.MustRun("", "erase", "nl/rtm", "--key", "old-0")
	c.MustRun("", "compact", "nl/rtm")
	c.appendEvent("old-1", "scanned", `{}`)
	checkpoint, ctx := c.createSnapshot().Checkpoint, harness.NewContext(t)

	v := testutil.Must(view.Open(ctx, c.Client, custody.NewDefinition(), []entry.ShardName{"nl/rtm"}, view.Options{Logger: slog.New(slog.DiscardHandler)}))
	t.Cleanup(func() { _ = v.Close() })
	testutil.RequireNoError(t, v.WaitUntilReady(ctx))
	harness.WaitUntil(t, "the view has its removed keys", func() bool { return !v.GetStatus()[0].LacksRemovedKeys })
	if status := v.GetStatus()[0]; status.RestoredFrom != checkpoint || status.RemovedKeyBytes == 0 {
		t.Errorf("status is %+v, expected a start from position %d, and a run", status, checkpoint)
	}
	requireHolder := func(key, expected string) {
		t.Helper()
		shipment, _, err := custody.GetShipment(ctx, v, "nl/rtm", key, 0)
		if err != nil || (shipment == nil) != (expected == "") || shipment != nil && shipment.Holder != expected {
			t.Errorf("GetShipment(%s) = %+v, %v; expected the holder %q", key, shipment, err, expected)
		}
	}
	requireHolder("old-1", "importer")
	requireHolder("old-0", "")
	for _, process := range c.Nodes {
		process.Kill()
	}
	requireHolder("box", "carrier")
	requireHolder("urn:epc:id:sscc:4012345.0000000001", "")
}

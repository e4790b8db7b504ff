package test

import (
	"fmt"
	"os"
	"testing"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestErasedHoldStaysOpenInRunningAndRestoredViews(t *testing.T) {
	c := startViewCluster(t)
	c.appendEvent("box", "received", `{"type":"gate","eventTime":"2026-01-07T00:00:00Z","holder":"importer"}`)
	position := c.appendEvent("box", "customs_hold.vet", `{"driver":"Jansen"}`)
	c.appendEvent("box", "customs_hold.tax", `{}`)
	c.appendEvent("erased", "customs_hold", `{}`)
	checkpoint := c.createSnapshot().Checkpoint
	c.Views[0].Kill()
	if err := os.RemoveAll(c.Views[0].DataDirectory); err != nil {
		t.Fatal(err)
	}
	// The restored view applies these events to rows that compaction has stubbed in the snapshot.
	c.appendEvent("box", "customs_release.tax", `{"eventTime":"2026-01-05T00:00:00Z","holder":"carrier"}`)
	c.appendEvent("erased", "scanned", `{}`)
	c.MustRun("", "erase", "nl/rtm", "--position", position)
	c.MustRun("", "erase", "nl/rtm", "--key", "erased", "--remove-hold", "customs_hold")
	c.MustRun("", "compact", "nl/rtm")
	c.MustStart(c.Views[0])
	for _, process := range c.Views {
		if state := c.getShipment("box", "--view", process.Address).State; !state.CustomsHold || state.Holder != "importer" || state.EventCount != 3 {
			t.Errorf("%s has state %+v, expected an open hold, holder importer and 3 events", process.Name, state)
		}
		if c.getShipment("erased", "--view", process.Address).Found {
			t.Errorf("%s has a row for the erased key", process.Name)
		}
	}
	if restored, running := c.getDigest(c.Views[0]), c.getDigest(c.Views[1]); restored.RestoredFrom != checkpoint || restored.StateDigest != running.StateDigest {
		t.Errorf("the restored view has digest %+v, expected %s from checkpoint %d", restored, running.StateDigest, checkpoint)
	}
	// A replay takes each grant's issuers from the verifier, and a rebuilt row from proved entries.
	ctx := harness.NewContext(t)
	replayed := testutil.Must(view.Open(ctx, c.Client, custody.NewDefinition(), []entry.ShardName{"nl/rtm"}, view.Options{IgnoreSnapshots: true}))
	t.Cleanup(func() { _ = replayed.Close() })
	digest := testutil.Must(replayed.ComputeDigest(ctx, "nl/rtm", c.getShipment("box").Position)).StateDigest.String()
	if expected := c.getDigest(c.Views[1]).StateDigest; digest != expected {
		t.Errorf("a replay has state digest %s, expected %s", digest, expected)
	}
}

func TestReleaseLiftsHoldUnderOtherSpelling(t *testing.T) {
	t.Parallel()
	c := viewCluster{harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, ViewCount: 1}), t}
	const link, urn = "https://id.gs1.org/01/04012345123456/21/", "urn:epc:id:sgtin:4012345.012345."
	steps := []struct {
		key, eventType string
		expectedHold   bool
	}{
		{link, "customs_hold.vet", true},
		{urn, "customs_release.tax", true},
		{urn, "customs_release.vet", false},
		{link, "customs_hold.vet", true},
		{urn, "customs_hold.vet", true},
		{link, "customs_release.vet", false},
	}
	// The shipment with serial number N gets the steps up to N.
	for serial := range steps {
		for _, step := range steps[:serial+1] {
			c.AppendVerbatim("nl/rtm", entry.NewEvent(step.eventType, fmt.Append(nil, step.key, serial), []byte("{}")))
		}
	}
	c.Migrate()
	for serial, step := range steps {
		if state := c.getShipment(fmt.Sprint(link, serial)).State; state.CustomsHold != step.expectedHold {
			t.Errorf("after %s under %s, customs_hold is %t, expected %t", step.eventType, step.key, state.CustomsHold, step.expectedHold)
		}
	}
}

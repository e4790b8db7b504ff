package custody

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

func TestPlainReleaseLiftsAHoldOnlyWithThePermission(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		source := memorysource.NewShard(logtest.NewLog(t))
		log := source.Log
		openView := func(source viewsource.Source, attests bool) *view.View {
			v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source},
				view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute, Attest: attests}))
			t.Cleanup(func() { _ = v.Close() })
			return v
		}
		carrier, inspector := log.AddWriter("carrier", entry.PermissionAppend), log.AddWriter("inspector", entry.PermissionAppend)
		expectedHolds, releasePositions := map[string]bool{}, map[string]uint64{}
		holdAndRelease := func(key string, releaser *logtest.Writer, releaseType string, isStillHeld bool) {
			inspector.AppendEvent("customs_hold", key, "{}")
			expectedHolds[key], releasePositions[key] = isStillHeld, releaser.AppendEvent(releaseType, key, "{}")
		}
		requireHolds := func(description string, v *view.View) {
			source.Publish()
			for key, expected := range expectedHolds {
				shipment, _, err := GetShipment(t.Context(), v, viewtest.Shard, key, log.GetPosition())
				if err != nil || (len(shipment.Holds) != 0) != expected {
					t.Errorf("%s: GetShipment of %s = %+v, %v; expected a hold: %t", description, key, shipment, err, expected)
				}
			}
		}
		holdAndRelease("released before the rule", carrier, "released", false)
		inspector.AppendEvent("hold", "held before the rule", "{}")
		log.StartHoldRule(log.Admin, inspector)
		expectedHolds["held before the rule"], releasePositions["held before the rule"] = true, carrier.AppendEvent("released", "held before the rule", "{}")
		holdAndRelease("release by the carrier", carrier, "release", true)
		holdAndRelease("released by the carrier", carrier, "released", true)
		holdAndRelease("released by the inspector", inspector, "released", false)
		checkpoint := log.AppendCheckpoint()

		tailing := openView(source, false)
		requireHolds("while tailing", tailing)
		for _, subject := range []string{"first", "second"} {
			attester := openView(&memorysource.Attester{Source: source, Writer: log.AddWriter(subject, entry.PermissionAttest)}, true)
			testutil.WaitUntil(t, "the checkpoint is attested", func() bool { return attester.GetStatus()[0].AttestedCheckpoint == checkpoint })
			testutil.RequireNoError(t, attester.Close())
		}
		requireHolds("from a snapshot", openView(source, false))
		for key, position := range releasePositions {
			log.Admin.EraseEvent(key, position, 0)
		}
		log.Admin.Revoke(inspector)
		log.AppendCheckpoint()
		requireHolds("after the erasure of the releases", tailing)
		source.Compact()
		requireHolds("from a snapshot with stubs", openView(source, false))
		requireHolds("from a log with stubs", openView(memorysource.NewShard(log), false))
	})
}

package custody

import (
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

func TestSilentShipmentKeepsItsHolderContainerAndHolds(t *testing.T) {
	c := newTester(t)
	c.Append("barrel", "storing", `{"holder":"urn:warehouse"}`)
	c.appendEPCISAt(1, formatPacking("ADD", container, carton))
	c.appendEPCISAt(2, formatHandOver(container, "urn:warehouse"))
	c.Append(epcis.NormalizeIdentifier(container), "customs_hold", `{}`)
	const departure = `"type":"ObjectEvent","action":"OBSERVE","bizStep":"departing","epcList":["barrel"]`
	c.appendEPCIS(departure)
	c.appendEPCIS(departure + errorDeclaration)
	c.AdvanceClock(3000 * day)
	c.requireHoldings("urn:warehouse", "barrel", carton, container)
	c.requireContainer(carton, container)
	c.requireHold(carton, true)
	c.EraseKey("barrel")
	c.requireHoldings("urn:warehouse", carton, container)
}

// buildShipmentEvents returns an event for each of 1,000 keys, with a hand-over in a payload of about 700 bytes.
func buildShipmentEvents(dayNumber int, eventType string) (events []entry.Event) {
	payload := fmt.Appendf(nil, `{"holder":"terminal","eventTime":"2025-01-01T00:00:00Z","note":"%0634d"}`, 0)
	for index := range entry.MaxEvents {
		events = append(events, entry.NewEvent(eventType, fmt.Appendf(nil, "shipment-%06d-%04d", dayNumber, index), payload))
	}
	return events
}

func TestRowCountStaysFlatUnderNewShipmentsThatEnd(t *testing.T) {
	c := newTester(t)
	for dayNumber := range 4 {
		for _, eventType := range []string{"delivered", "customs_release"} {
			c.AppendEvents(viewtest.DefaultSubject, buildShipmentEvents(dayNumber, eventType)...)
		}
		c.AdvanceClock(day - time.Hour)
		if rowCount := testutil.Must(c.View.ComputeDigest(t.Context(), viewtest.Shard, 0)).RowCount; rowCount != entry.MaxEvents {
			t.Fatalf("RowCount = %d on day %d, expected only that day's %d", rowCount, dayNumber, entry.MaxEvents)
		}
	}
}

// BenchmarkMemoryOfNewShipments reports the live heap and the mapped rows of a view that has got 1,000 new shipments each day.
func BenchmarkMemoryOfNewShipments(b *testing.B) {
	measureHeap := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	for _, eventType := range []string{"delivered", "storing"} {
		for _, dayCount := range []int{100, 200, 400} {
			b.Run(fmt.Sprint(eventType, "/", dayCount), func(b *testing.B) {
				source := memorysource.NewShard(logtest.NewLog(b))
				for dayNumber := range dayCount {
					source.Log.Admin.AppendEvents(buildShipmentEvents(dayNumber, eventType)...)
					source.Log.AdvanceClock(day - time.Minute)
					source.Log.AppendCheckpoint()
				}
				source.Publish()
				for b.Loop() {
					initialBytes := measureHeap()
					v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source},
						view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}))
					testutil.Must(v.ReadAt(b.Context(), view.Positions{viewtest.Shard: source.Log.GetPosition()}, func(*view.Reader) error { return nil }))
					b.ReportMetric((measureHeap()-initialBytes)/1e6, "heap-MB")
					b.ReportMetric(float64(v.GetStatus()[0].MemoryBytes)/1e6, "rows-MB")
					testutil.RequireNoError(b, v.Close())
				}
			})
		}
	}
}

func TestLotKeepsItsRowAfterSomeOfItLeavesOrEnds(t *testing.T) {
	for _, step := range []string{"shipping", "destroying"} {
		c := newTester(t)
		c.appendEPCISAt(1, formatHandOver(lot, "urn:warehouse"))
		c.appendEPCISAt(2, formatQuantityPacking("ADD", "urn:pallet", formatKilograms(800)))
		c.Append("urn:pallet", "customs_hold", `{}`)
		formatStep := func(amount string) string {
			return fmt.Sprintf(`"type":"ObjectEvent","action":"OBSERVE","bizStep":%q,"quantityList":[{"epcClass":%q%s}]`, step, lot, amount)
		}
		c.appendEPCISAt(3, formatStep(formatKilograms(1)))
		c.AdvanceClock(15 * day)
		c.requireHold(lot, true)
		c.requireHoldings("urn:warehouse", lot)
		c.Append(epcis.NormalizeIdentifier(lot), step, `{}`)
		c.AdvanceClock(15 * day)
		c.requireHoldings("urn:warehouse")
		c.requireHold(lot, true)
		c.Append("urn:pallet", "customs_release", `{}`)
		c.requireNoShipment(lot)
	}
}

func formatBarrelStep(step string) string {
	return fmt.Sprintf(`"type":"ObjectEvent","action":"OBSERVE","bizStep":%q,"epcList":["barrel"]`, step)
}

func TestLateUploadOfADepartureKeepsTheRow(t *testing.T) {
	for _, laterEvent := range []string{formatHandOver("barrel", "urn:warehouse"), formatBarrelStep("storing")} {
		for _, step := range []string{"shipping", "departing", "decommissioning"} {
			c := newTester(t)
			c.appendEPCISAt(1, formatHandOver("barrel", "urn:warehouse"))
			c.appendEPCISAt(3, laterEvent)
			c.appendEPCISAt(2, formatBarrelStep(step))
			c.AdvanceClock(3000 * day)
			c.requireHoldings("urn:warehouse", "barrel")
			c.requireHolder("barrel", "urn:warehouse")
			c.appendEPCISAt(4, formatBarrelStep(step))
			c.AdvanceClock(15 * day)
			c.requireNoShipment("barrel")
		}
	}
}

func TestSecondLateUploadAfterTheRetentionKeepsTheRow(t *testing.T) {
	c := newTester(t)
	c.appendEPCISAt(2, formatHandOver("barrel", "urn:warehouse"))
	for range 2 {
		c.appendEPCISAt(1, formatBarrelStep("shipping"))
		c.requireHoldings("urn:warehouse", "barrel")
		c.AdvanceClock(15 * day)
	}
	c.requireHoldings("urn:warehouse", "barrel")
	c.appendEPCISAt(3, formatBarrelStep("shipping"))
	c.AdvanceClock(15 * day)
	c.requireNoShipment("barrel")
}

func TestRowThatRestartsAfterTheErasureOfItsPinKeepsItsHolder(t *testing.T) {
	c := newTester(t)
	c.appendEPCISAt(1, formatHandOver("barrel", "urn:warehouse"))
	pinPosition := c.Append("barrel", "storing", `{}`)
	c.appendEPCISAt(2, formatBarrelStep("shipping"))
	c.AdvanceClock(15 * day)
	c.appendEPCISAt(3, formatBarrelStep("shipping"))
	c.requireHoldings("urn:warehouse", "barrel")
	c.EraseEvent("barrel", pinPosition, 0)
	c.requireHoldings("urn:warehouse", "barrel")
	c.AdvanceClock(15 * day)
	c.requireNoShipment("barrel")
}

func TestEarlierPositionHasAPinnedRowThatAnEventContinued(t *testing.T) {
	c := newTester(t)
	c.appendEPCISAt(2, formatHandOver("barrel", "urn:warehouse"))
	c.appendEPCISAt(1, formatBarrelStep("shipping"))
	c.AdvanceClock(15 * day)
	options := ReadOptions{MinPosition: c.Append("barrel", "inspected", `{}`) - 1, IsExactPosition: true}
	if shipments, err := readShipments(t.Context(), c.View, viewtest.Shard, []string{"barrel"}, options); err != nil || shipments[0] == nil || shipments[0].Holder != "urn:warehouse" {
		t.Errorf("readShipments = %+v, %v; expected the holder urn:warehouse", shipments, err)
	}
}

package custody

import (
	"cmp"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

func TestFirstHoldingsSearchFullRequestsAndReadOnlyExpiredRows(t *testing.T) {
	const entryCount, eventsPerEntry, maxSearchCount = 16, 256, 8
	source := &countingSource{Source: memorysource.NewShard(logtest.NewLog(t)), onSearch: func() {}}
	writer := source.Log.AddWriter("writer", entry.PermissionAppend)
	writer.AppendEvents(writer.NewEvent("delivered", "box-7", `{"holder":"importer"}`))
	source.Log.AdvanceClock(2 * day)
	source.Log.AppendCheckpoint()
	for number := range entryCount {
		var events []entry.Event
		for offset := range eventsPerEntry {
			events = append(events, writer.NewEvent("scanned", fmt.Sprint("box-", number*eventsPerEntry+offset), `{}`))
		}
		writer.AppendEvents(events...)
	}
	source.Publish()
	v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source},
		view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}))
	t.Cleanup(func() { _ = v.Close() })
	page := testutil.Must(ListHoldings(t.Context(), v, viewtest.Shard, "importer", source.Log.GetPosition(), 10))
	if searchCount := source.searchCount.Load(); !slices.Equal(page.Keys, []string{"box-7"}) || searchCount > maxSearchCount {
		t.Errorf("Keys = %v after %d searches, expected box-7 and at most %d", page.Keys, searchCount, maxSearchCount)
	}
}

func TestQueriesOfAnOldShardSearchOnlyForRemovedKeys(t *testing.T) {
	const link = "https://id.gs1.org/00/040123450000000016"
	source := &countingSource{Source: memorysource.NewShard(logtest.NewLog(t)), onSearch: func() {}}
	writer := source.Log.AddWriter("writer", entry.PermissionAppend)
	writer.AppendEvent("delivered", "expired", `{"holder":"importer"}`)
	source.Log.AdvanceClock(700 * day)
	source.Log.AppendCheckpoint()
	writer.AppendEvent("scanned", "pallet", `{"holder":"carrier"}`)
	packing := `{"eventTime":"2020-01-01T00:00:00Z",` + formatPacking("ADD", "pallet", link) + "}"
	position := writer.AppendEvents(writer.NewEvent("packing", "pallet", packing), writer.NewEvent("packing", link, packing))
	v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source},
		view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}))
	t.Cleanup(func() { _ = v.Close() })
	for key, expected := range map[string]string{"pallet": "carrier", link: "carrier", "new": ""} {
		if shipment, _, err := GetShipment(t.Context(), v, viewtest.Shard, key, position); err != nil || cmp.Or(shipment, &Shipment{}).Holder != expected {
			t.Errorf("GetShipment(%s) = %+v, %v; expected the holder %q", key, shipment, err, expected)
		}
	}
	page := testutil.Must(ListHoldings(t.Context(), v, viewtest.Shard, "carrier", position, 10))
	if searchCount := source.searchCount.Load(); !slices.Equal(page.Keys, []string{link, "pallet"}) || searchCount != 0 {
		t.Errorf("Keys = %v after %d searches, expected both keys and no search", page.Keys, searchCount)
	}
	position = writer.AppendEvent("scanned", "expired", `{}`)
	source.Publish()
	if shipment, _, err := GetShipment(t.Context(), v, viewtest.Shard, "expired", position); err != nil || shipment.Holder != "importer" || source.searchCount.Load() != 1 {
		t.Errorf("GetShipment = %+v, %v after %d searches; expected importer and 1", shipment, err, source.searchCount.Load())
	}
}

// compareRemovedKeys checks that each view that has its set has the attester's.
func (m *custodyMachine) compareRemovedKeys(t *rapid.T) {
	expected := testutil.Must(m.views[0].GetRemovedKeys(t.Context(), viewtest.Shard))
	for viewIndex, v := range m.views {
		actual := testutil.Must(v.GetRemovedKeys(t.Context(), viewtest.Shard))
		if testutil.RequireNoError(t, actual.WaitUntilLoaded(t.Context())); v.GetStatus()[0].LacksRemovedKeys {
			continue
		}
		for _, key := range modelKeys {
			if position := m.Log.GetPosition(); actual.MayContain([]byte(key), position) != expected.MayContain([]byte(key), position) {
				t.Fatalf("view %d and the attester disagree on whether %s is removed", viewIndex, key)
			}
		}
	}
}

func TestRestartedViewMatchesModelAndHasTheSameRemovedKeys(t *testing.T) {
	testutil.SkipIfShort(t)
	createDirectory := t.TempDir
	rapid.Check(t, func(t *rapid.T) {
		m, directory := newCustodyMachine(t, NewDefinition(), true, true), createDirectory()
		restartViews := func(t *rapid.T) {
			m.startViews(t)
			m.openView(t, m.Source, view.Options{CacheDirectory: filepath.Join(directory, "cache"), SharedMemoryDirectory: directory})
		}
		for range 3 {
			restartViews(t)
			for range 2 {
				m.deliverNew(t)
				m.appendTypes(t)
				m.appendSnapshot(t)
				m.Log.AdvanceClock(time.Duration(rapid.IntRange(0, 1).Draw(t, "yearCount")) * 365 * day)
				m.eraseDelivery(t)
				m.compareViews(t)
				m.compareRemovedKeys(t)
			}
		}
	})
}

package custody

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

// laggingSource has streams that stall before the first tombstone.
type laggingSource struct{ viewsource.Source }

type laggingStream struct{ viewsource.Stream }

func (s laggingSource) OpenStream(ctx context.Context, options viewsource.StreamOptions) (viewsource.Stream, error) {
	stream, err := s.Source.OpenStream(ctx, options)
	return laggingStream{stream}, err
}

func (s laggingStream) ReadRecords(ctx context.Context) ([]client.Record, error) {
	records, err := s.Stream.ReadRecords(ctx)
	if slices.ContainsFunc(records, func(record client.Record) bool { return record.Entry.Kind == entry.KindTombstone }) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return records, err
}

func TestErasureOfContainerAheadOfViewDoesNotRepackItsContents(t *testing.T) {
	_, source, _ := openViewOfReusedTote(t, 1)
	v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: laggingSource{source}},
		view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}))
	t.Cleanup(func() { _ = v.Close() })
	testutil.Must(v.Get(t.Context(), viewtest.Shard, nil, source.Log.GetPosition()))
	source.Log.Admin.EraseKey("tote")
	source.Publish()
	source.Compact()
	if shipment, _, err := GetShipment(t.Context(), v, viewtest.Shard, "item0", 0); err != nil || shipment.Container != "" {
		t.Errorf("GetShipment = %+v, %v; expected no container", shipment, err)
	}
}

func TestHoldingsReadNoHistoryOfReusedContainerThatPartyNeverHeld(t *testing.T) {
	v, source, writer := openViewOfReusedTote(t, 3)
	for number := range MaxFactCount + 2 {
		writer.AppendEvent("loaded", "tote", fmt.Sprintf(`{"holder":"party%d"}`, number))
	}
	position := writer.AppendEvent("loaded", "box", `{"holder":"importer"}`)
	source.Publish()
	page := testutil.Must(ListHoldings(t.Context(), v, viewtest.Shard, "importer", position, 5))
	if searchCount := source.searchCount.Load(); !slices.Equal(page.Keys, []string{"box"}) || searchCount != 0 {
		t.Errorf("Keys = %v after %d searches, expected only box after none", page.Keys, searchCount)
	}
}

func TestHoldingsReadNoHistoryOfOftenPackedKeyThatPartyNeverHeld(t *testing.T) {
	testutil.RequireNoError(t, checkHoldingsBesideOftenPackedKey(t, true))
}

func TestFirstHoldingsReadNoHistoryOfOftenPackedKeyThatPartyNeverHeld(t *testing.T) {
	testutil.ExpectFailure(t, "searches of histories", checkHoldingsBesideOftenPackedKey(t, false))
}

// checkHoldingsBesideOftenPackedKey returns an error if a page searches a history. With hasIndex, a query precedes each packing.
func checkHoldingsBesideOftenPackedKey(t *testing.T, hasIndex bool) error {
	v, source, writer := openViewOfReusedTote(t, 0)
	for number := range MaxFactCount + 1 {
		if hasIndex {
			source.Publish()
			testutil.Must(ListHoldings(t.Context(), v, viewtest.Shard, "importer", source.Log.GetPosition(), 5))
		}
		crate := fmt.Sprint("crate", number)
		packing := fmt.Sprintf(`{"eventTime":"2020-01-03T00:00:%02dZ",%s}`, number, formatPacking("ADD", crate, "tray"))
		writer.AppendEvents(writer.NewEvent("packing", crate, packing), writer.NewEvent("packing", "tray", packing))
	}
	position := writer.AppendEvent("loaded", "box", `{"holder":"importer"}`)
	source.Publish()
	if page := testutil.Must(ListHoldings(t.Context(), v, viewtest.Shard, "importer", position, 5)); !slices.Equal(page.Keys, []string{"box"}) {
		t.Fatalf("Keys = %v, expected only box", page.Keys)
	}
	if searchCount := source.searchCount.Load(); searchCount != 0 {
		return fmt.Errorf("%d searches of histories, expected none", searchCount)
	}
	return nil
}

// So no view can list these holdings while the key's history is unavailable.
func TestEqualRowsHaveDifferentHoldersAfterOneErasure(t *testing.T) {
	const handOver = `{"holder":"carrier","eventTime":"2020-01-01T00:00:00Z"}`
	var states [][]byte
	for secondPayload, expectedKeys := range map[string][]string{handOver: {"box"}, `{}`: nil} {
		c := newTester(t)
		position := c.Append("box", "loaded", handOver)
		c.Append("box", "loaded", secondPayload)
		states = append(states, testutil.Must(c.View.Get(t.Context(), viewtest.Shard, []byte("box"), c.Append("box", "scanned", `{}`))).State)
		c.EraseEvent("box", position, 0)
		c.requireHoldings("carrier", expectedKeys...)
	}
	if !bytes.Equal(states[0], states[1]) {
		t.Errorf("the states before the erasure differ: %q", states)
	}
}

func TestRetriedHoldingsFinishDespiteSlowHistoryOfReusedContainer(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		_, source, _ := openViewOfReusedTote(t, 1)
		v, err := openSlowView(t, source.Source), error(ErrIndexIncomplete)
		for callCount := 0; err != nil && callCount < 100; callCount++ {
			_, err = ListHoldings(t.Context(), v, viewtest.Shard, "carrier", 0, 10)
		}
		testutil.RequireNoError(t, err)
	})
}

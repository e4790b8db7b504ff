package custody

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

func TestExpiredRowUnderAnotherHostsLinkCounts(t *testing.T) {
	for _, otherAliasCount := range []int{0, MaxFactCount} {
		t.Run(fmt.Sprint(otherAliasCount, " other aliases"), func(t *testing.T) { checkExpiredRowUnderAnotherHostsLink(t, otherAliasCount) })
	}
}

func checkExpiredRowUnderAnotherHostsLink(t *testing.T, otherAliasCount int) {
	const link, storedKey = "https://id.gs1.org/00/195212340000000010", "https://id.ridgeway.example/00/195212340000000010"
	source := memorysource.NewShard(logtest.NewLog(t))
	writer := source.Log.AddWriter("writer", entry.PermissionAppend)
	handOverPosition := writer.AppendEvents(writer.NewEvent("delivered", storedKey, `{"holder":"importer"}`))
	// The alias row evicts the first alias if there are many. No event under its key makes it expire.
	alias := spelling.NewAlias(source.Log.ID, storedKey)
	writer.AppendEvents(writer.NewEvent(alias.Type, string(alias.Key), storedKey), writer.NewEvent(alias.Type, string(alias.Key), storedKey+"?source=gate"))
	for number := range otherAliasCount {
		writer.AppendEvents(writer.NewEvent(alias.Type, string(alias.Key), fmt.Sprint(link, "?scan=", number)))
	}
	writer.AppendEvents(writer.NewEvent("delivered", string(alias.Key), ""))
	source.Log.AdvanceClock(2 * day)
	source.Log.AppendCheckpoint()
	writer.AppendEvents(writer.NewEvent("scanned", link, `{}`))
	source.Publish()
	v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source}, view.Options{}))
	t.Cleanup(func() { _ = v.Close() })
	requireAnswers := func(expectedHolder string, expectedKeys ...string) {
		t.Helper()
		position := source.Log.GetPosition()
		// The second GetShipment uses the index that ListHoldings has built.
		for range 2 {
			if shipment, _, err := GetShipment(t.Context(), v, viewtest.Shard, link, position); err != nil || shipment.Holder != expectedHolder {
				t.Errorf("GetShipment returned %+v and %v, expected holder %q", shipment, err, expectedHolder)
			}
			if page, err := ListHoldings(t.Context(), v, viewtest.Shard, "importer", position, 10); err != nil || !slices.Equal(page.Keys, expectedKeys) {
				t.Errorf("ListHoldings returned %v and %v, expected %v", page.Keys, err, expectedKeys)
			}
		}
		rows, _, _, err := ReadStoredRows(t.Context(), v, viewtest.Shard, []string{link}, ReadOptions{MinPosition: position, IsExactPosition: true, HasAllFacts: true}, 1<<20)
		testutil.RequireNoError(t, err)
		merger := new(Merger)
		if testutil.RequireNoError(t, merger.AddRows(rows)); merger.GetShipment(link).Holder != expectedHolder {
			t.Errorf("the rows with all facts give %+v, expected holder %q", merger.GetShipment(link), expectedHolder)
		}
	}
	requireAnswers("importer", link)
	source.Log.Admin.EraseEvent(storedKey, handOverPosition, 0)
	source.Publish()
	requireAnswers("")

	writer.AppendEvents(writer.NewEvent("delivered", storedKey, `{"holder":"importer"}`))
	source.Log.AdvanceClock(2 * day)
	source.Log.AppendCheckpoint()
	position := writer.AppendEvents(writer.NewEvent("scanned", storedKey+"?source=gate", `{}`))
	source.Publish()
	shipment, _, err := GetShipment(t.Context(), v, viewtest.Shard, link, position)
	if err != nil || shipment.Holder != "importer" {
		t.Errorf("GetShipment returned %+v and %v beside a second unlisted spelling, expected the holder importer", shipment, err)
	}
}

func TestEarlierPositionHasTheErasedReleaseUnderABICURN(t *testing.T) {
	const number, urn = "CSQU3054383", "urn:epc:id:bic:CSQU3054383"
	c := newTester(t)
	c.Append(number, "customs_hold", `{}`)
	c.EraseEvent(urn, c.AppendVerbatim(viewtest.DefaultSubject, entry.NewEvent("customs_release", []byte(urn), nil)), 0)
	options := ReadOptions{MinPosition: c.Append(number, "customs_release", `{}`) - 1, IsExactPosition: true}
	if rows, _, _, err := ReadStoredRows(t.Context(), c.View, viewtest.Shard, []string{number}, options, 1<<20); err != nil || len(rows.Rows) != 2 {
		t.Errorf("ReadStoredRows = %d rows, %v; expected both spellings", len(rows.Rows), err)
	}
}

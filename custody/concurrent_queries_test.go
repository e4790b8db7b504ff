package custody

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

// Each entry hands one container to a party, and repacks an item into that container. The containers soon drop facts, and one has had a row expire.
func TestQueriesReflectTheirPositionsWhileEntriesAreApplied(t *testing.T) {
	const entryCount, containerCount, itemCount = 400, 3, 6
	source, random := memorysource.NewShard(logtest.NewLog(t)), rand.New(rand.NewPCG(1, 2))
	expireKeys(source.Log, "container0")
	v, admin, firstPosition := openView(t, source, source), source.Log.Admin, source.Log.GetPosition()
	var entries [][]entry.Event
	holders, parents := []map[string]string{{}}, map[string]string{}
	for range entryCount {
		container, item := fmt.Sprint("container", random.IntN(containerCount)), fmt.Sprint("item", random.IntN(itemCount))
		party, packing := modelParties[random.IntN(2)], `{"eventTime":"2100-01-01T00:00:00Z","eventID":"`+fmt.Sprint(len(entries))+`",`+formatPacking("ADD", container, item)+`}`
		entries = append(entries, []entry.Event{
			admin.NewEvent("packing", container, packing), admin.NewEvent("packing", item, packing), admin.NewEvent("loaded", container, `{"holder":"`+party+`"}`),
		})
		current := maps.Clone(holders[len(holders)-1])
		parents[item], current[container] = container, party
		for child, parent := range parents {
			current[child] = current[parent]
		}
		holders = append(holders, current)
	}
	queryOnce := func(item string) (position uint64) {
		page := testutil.Must(ListHoldings(t.Context(), v, viewtest.Shard, modelParties[0], 0, containerCount+itemCount))
		expected := holders[page.Position-firstPosition]
		if keys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool { return expected[key] != modelParties[0] }); !slices.Equal(page.Keys, keys) {
			t.Errorf("the page at position %d has %v, expected %v", page.Position, page.Keys, keys)
		}
		shipment, position, err := GetShipment(t.Context(), v, viewtest.Shard, item, 0)
		if holder := holders[max(position, firstPosition)-firstPosition][item]; err != nil || cmp.Or(shipment, &Shipment{}).Holder != holder {
			t.Errorf("%s is %+v, %v at position %d; expected the holder %q", item, shipment, err, position, holder)
		}
		return position
	}
	var group sync.WaitGroup
	for number := range 2 {
		group.Go(func() {
			for position := firstPosition; !t.Failed() && position < firstPosition+entryCount; {
				position = queryOnce(fmt.Sprint("item", number))
			}
		})
	}
	for _, events := range entries {
		position := admin.AppendEvents(events...)
		source.Publish()
		testutil.Must(v.Get(t.Context(), viewtest.Shard, nil, position))
	}
	group.Wait()
}

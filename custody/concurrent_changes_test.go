package custody

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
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

func TestHoldingsCoverReusedKeysThatChangeDuringTheCall(t *testing.T) {
	const toteCount = 10
	for name, test := range map[string]struct{ expiredPayload, earlierPayload, concurrentPayload string }{
		"new row":   {`{"holder":"carrier"}`, "", `{}`},
		"hand-over": {`{"holder":"depot"}`, `{}`, `{"holder":"carrier"}`},
	} {
		t.Run(name, func(t *testing.T) {
			source := &countingSource{Source: memorysource.NewShard(logtest.NewLog(t))}
			writer := source.Log.AddWriter("writer", entry.PermissionAppend)
			appendPacking := func(key string, number int) {
				packing := formatPacking("ADD", fmt.Sprint("tote", number), fmt.Sprint("item", number))
				writer.AppendEvent("packing", fmt.Sprint(key, number), `{"eventTime":"2020-01-01T00:00:00Z",`+packing+`}`)
			}
			for number := range toteCount {
				if number%2 == 0 {
					appendPacking("tote", number)
					appendPacking("item", number)
				}
				writer.AppendEvent("delivered", fmt.Sprint("tote", number), test.expiredPayload)
			}
			source.Log.AdvanceClock(2 * day)
			source.Log.AppendCheckpoint()
			for number := 0; number < toteCount && test.earlierPayload != ""; number++ {
				writer.AppendEvent("scanned", fmt.Sprint("tote", number), test.earlierPayload)
			}
			source.Publish()
			v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source},
				view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}))
			t.Cleanup(func() { _ = v.Close() })
			var mutex sync.Mutex
			changedCount := 0
			source.onSearch = func() {
				mutex.Lock()
				defer mutex.Unlock()
				if changedCount < toteCount {
					position := writer.AppendEvent("scanned", fmt.Sprint("tote", changedCount), test.concurrentPayload)
					changedCount++
					source.Publish()
					testutil.Must(v.Get(t.Context(), viewtest.Shard, nil, position))
				}
			}
			for callIndex := range toteCount {
				page := testutil.Must(ListHoldings(t.Context(), v, viewtest.Shard, "carrier", source.Log.GetPosition(), 2*toteCount))
				if callIndex == 0 && source.searchCount.Load() == 0 {
					t.Error("the first call searched no history, so no key changed during it")
				}
				var expected []string
				for number := range 2 * toteCount {
					key := fmt.Sprint([]string{"item", "tote"}[number/toteCount], number%toteCount)
					shipments, err := readShipments(t.Context(), v, viewtest.Shard, []string{key}, ReadOptions{MinPosition: page.Position, IsExactPosition: true})
					if testutil.RequireNoError(t, err); shipments[0] != nil && shipments[0].Holder == "carrier" {
						expected = append(expected, key)
					}
				}
				if callIndex != 0 && !slices.Contains(expected, "tote1") || !slices.Equal(page.Keys, expected) {
					t.Errorf("Keys = %v at position %d, expected %v, with tote1 after the first call", page.Keys, page.Position, expected)
				}
				source.onSearch()
			}
		})
	}
}

func TestChildKeysKeepAParentThatExpiresDuringTheRefresh(t *testing.T) {
	t.Run("key", func(t *testing.T) { checkChildKeysDuringAnExpiry(t, false, "[pallet]") })
	t.Run("hashed key", func(t *testing.T) { checkChildKeysDuringAnExpiry(t, true, "[container pallet]") })
}

func checkChildKeysDuringAnExpiry(t *testing.T, isHashed bool, expectedKeys string) {
	source := &countingSource{Source: memorysource.NewShard(logtest.NewLog(t))}
	source.Log.AdvanceClock(2 * day)
	source.Log.AppendCheckpoint()
	for _, keys := range [][]string{{"container", "pallet"}, {"pallet", "item"}} {
		for _, key := range keys {
			source.Log.Admin.AppendEvent("packing", key, `{"eventTime":"2020-01-01T00:00:00Z",`+formatPacking("ADD", keys[0], keys[1])+`}`)
		}
	}
	position := source.Log.Admin.AppendEvent("delivered", "pallet", `{}`)
	source.Publish()
	v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source},
		view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}))
	t.Cleanup(func() { _ = v.Close() })
	source.onSearch = sync.OnceFunc(func() {
		source.Log.AdvanceClock(2 * day)
		checkpoint := source.Log.AppendCheckpoint()
		source.Publish()
		testutil.Must(v.ReadAt(t.Context(), view.Positions{viewtest.Shard: checkpoint}, func(*view.Reader) error { return nil }))
	})
	expireRows := source.onSearch
	source.onSearch = func() {}
	testutil.Must(ListCandidatesAfter(t.Context(), v, viewtest.Shard, "carrier", "", position, 1))
	source.onSearch, position = expireRows, source.Log.Admin.AppendEvent("scanned", "unrelated", `{}`)
	source.Publish()
	key := "container"
	if isHashed {
		key = formatHashedKey(source.Log.ID, key)
	}
	stored, _, _, err := ReadStoredRows(t.Context(), v, viewtest.Shard, []string{key}, ReadOptions{MinPosition: position, IsExactPosition: true, ListsChildren: true}, 1)
	if testutil.RequireNoError(t, err); fmt.Sprintf("%s", stored.Rows[0].ChildKeys) != expectedKeys {
		t.Errorf("ChildKeys = %s, expected %s", stored.Rows[0].ChildKeys, expectedKeys)
	}
}

func TestChildKeysKeepAChildWhoseEventsAreErasedDuringEveryRefresh(t *testing.T) {
	source := &countingSource{Source: memorysource.NewShard(logtest.NewLog(t)), onSearch: func() {}}
	admin := source.Log.Admin
	for _, key := range []string{"container", "item"} {
		admin.AppendEvent("packing", key, `{"eventTime":"2020-01-01T00:00:00Z",`+formatPacking("ADD", "container", "item")+`}`)
	}
	admin.AppendEvent("delivered", "item", `{}`)
	source.Log.AdvanceClock(2 * day)
	source.Log.AppendCheckpoint()
	position := admin.AppendEvent("scanned", "item", `{}`)
	source.Publish()
	v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source},
		view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}))
	t.Cleanup(func() { _ = v.Close() })
	testutil.Must(ListCandidatesAfter(t.Context(), v, viewtest.Shard, "carrier", "", position, 1))
	var mutex sync.Mutex
	source.onSearch = func() {
		mutex.Lock()
		defer mutex.Unlock()
		tombstone := admin.EraseEvent("item", admin.AppendEvent("customs_release", "item", `{}`), 0)
		source.Publish()
		testutil.Must(v.Get(t.Context(), viewtest.Shard, []byte("item"), tombstone))
	}
	position = admin.AppendEvent("scanned", "unrelated", `{}`)
	source.Publish()
	stored, _, _, err := ReadStoredRows(t.Context(), v, viewtest.Shard, []string{"container"}, ReadOptions{MinPosition: position, IsExactPosition: true, ListsChildren: true}, 1)
	if testutil.RequireNoError(t, err); fmt.Sprintf("%s", stored.Rows[0].ChildKeys) != "[item]" {
		t.Errorf("ChildKeys = %s, expected item", stored.Rows[0].ChildKeys)
	}
}

func TestPagesCoverAChildOfAnExpiredParentThatReturnsDuringTheFirst(t *testing.T) {
	const childCount = 10
	source := &countingSource{Source: memorysource.NewShard(logtest.NewLog(t))}
	admin := source.Log.Admin
	for number := range childCount {
		parent, child := fmt.Sprint("a", number), fmt.Sprint("z", number)
		for _, key := range []string{parent, child} {
			admin.AppendEvent("delivered", key, `{"eventTime":"2020-01-01T00:00:00Z",`+formatPacking("ADD", parent, child)+`}`)
		}
		admin.AppendEvent("delivered", parent, `{"holder":"carrier"}`)
	}
	source.Log.AdvanceClock(2 * day)
	source.Log.AppendCheckpoint()
	for number := range 2 * childCount {
		admin.AppendEvent("loaded", fmt.Sprint("m", number), `{"holder":"carrier"}`)
	}
	source.Publish()
	v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source},
		view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}))
	t.Cleanup(func() { _ = v.Close() })
	var mutex sync.Mutex
	returnedCount := 0
	source.onSearch = func() {
		mutex.Lock()
		defer mutex.Unlock()
		if returnedCount < childCount {
			position := admin.AppendEvent("scanned", fmt.Sprint("z", returnedCount), `{}`)
			returnedCount++
			source.Publish()
			testutil.Must(v.Get(t.Context(), viewtest.Shard, nil, position))
		}
	}
	first := testutil.Must(ListCandidatesAfter(t.Context(), v, viewtest.Shard, "carrier", "", source.Log.GetPosition(), childCount+1))
	source.onSearch = func() {}
	second := testutil.Must(ListCandidatesAfter(t.Context(), v, viewtest.Shard, "carrier", first.Keys[childCount], first.Position, 4*childCount))
	for number := range returnedCount {
		if keys := slices.Concat(first.Keys, second.Keys); !slices.Contains(keys, fmt.Sprint("a", number)) && !slices.Contains(keys, fmt.Sprint("z", number)) {
			t.Errorf("the pages have %v, expected z%d or its parent", keys, number)
		}
	}
}

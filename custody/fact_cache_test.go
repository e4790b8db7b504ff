package custody

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

// interceptedSource counts its searches, fails them while isDown is set, and calls afterSearch, if any, after each.
type interceptedSource struct {
	*memorysource.Source
	searchCount atomic.Int64
	isDown      atomic.Bool
	afterSearch func()
}

func (s *interceptedSource) FindKeyRecords(ctx context.Context, keys [][]byte, to uint64) iter.Seq2[*client.Record, error] {
	return func(yield func(*client.Record, error) bool) {
		if s.searchCount.Add(1); s.isDown.Load() {
			yield(nil, entry.Errorf(entry.CodeUnavailable, "the object store is unavailable"))
			return
		}
		if s.Source.FindKeyRecords(ctx, keys, to)(yield); s.afterSearch != nil {
			s.afterSearch()
		}
	}
}

// openView returns a view of source, which wraps shard, at the end of the log.
func openView(t *testing.T, shard *memorysource.Source, source viewsource.Source) *view.View {
	shard.Publish()
	v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source},
		view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}))
	t.Cleanup(func() { _ = v.Close() })
	testutil.Must(v.Get(t.Context(), viewtest.Shard, nil, shard.Log.GetPosition()))
	return v
}

func getFactCache(ctx context.Context, v *view.View) (cache *factCache) {
	testutil.Must(v.ReadRows(ctx, view.Positions{viewtest.Shard: 0}, func(reader *view.Reader) error {
		cache = &getIndex(reader, viewtest.Shard).factCache
		return nil
	}))
	return cache
}

// findMarker returns where the fact cache and the indexes have marker. It reads no history.
func findMarker(ctx context.Context, v *view.View, marker string) (locations []string) {
	for _, kind := range []indexKind{holderIndex, candidateIndex} {
		index := testutil.Must(readKeyIndex(ctx, v, kind, view.Positions{viewtest.Shard: 0}))
		_, _, found := index.State.tree.GetOwner(marker)
		for posting := range index.State.tree.VisitPostings {
			found = found || strings.Contains(posting.Term+posting.Key, marker)
		}
		if index.Release(); found {
			locations = append(locations, string(kind))
		}
	}
	cache := getFactCache(ctx, v)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, cached := range cache.entries {
		content := bytes.Clone(cached.mergedFacts)
		for _, event := range cached.tail {
			content = append(append(content, event.Key...), event.Payload...)
		}
		for _, state := range cached.timeline.states {
			content = append(content, state.reducer.EncodeState()...)
		}
		if bytes.Contains(content, []byte(marker)) {
			return append(locations, "fact cache")
		}
	}
	return locations
}

func requireNoMarker(t *testing.T, v *view.View, marker string) {
	t.Helper()
	if locations := findMarker(t.Context(), v, marker); len(locations) != 0 {
		t.Errorf("%q is in %v after its erasure", marker, locations)
	}
}

// appendFormerParcel gives the key parcel the holder party, by a hand-over that the row of its former container has dropped.
func appendFormerParcel(writer *logtest.Writer, party string) (handOver uint64) {
	appendPacking := func(action, day string) {
		for _, key := range []string{"container", "parcel"} {
			writer.AppendEvent("packing", key, `{"eventTime":"2020-01-`+day+`T00:00:00Z",`+formatPacking(action, "container", "parcel")+`}`)
		}
	}
	appendPacking("ADD", "01")
	handOver = writer.AppendEvent("loaded", "container", formatHolder(party, "2020-01-02T00:00:00Z"))
	appendPacking("DELETE", "03")
	for number := range 4 * MaxFactCount {
		writer.AppendEvent("loaded", "container", fmt.Sprintf(`{"holder":"party%d"}`, number))
	}
	return handOver
}

func TestConcurrentGetsReadAHistoryOnceAndEventsExtendIt(t *testing.T) {
	source := &interceptedSource{Source: memorysource.NewShard(logtest.NewLog(t))}
	appendFormerParcel(source.Log.Admin, "carrier")
	v := openView(t, source.Source, source)
	for _, step := range []struct{ payload, holder string }{
		{`{"temperature":4}`, "carrier"}, {`{"holder":"later"}`, "carrier"}, {formatHolder("late upload", "2020-01-02T12:00:00Z"), "late upload"}, {`{}`, "late upload"},
	} {
		position := source.Log.Admin.AppendEvent("scanned", "container", step.payload)
		source.Publish()
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				if shipment, _, err := GetShipment(t.Context(), v, viewtest.Shard, "parcel", position); err != nil || shipment.Holder != step.holder {
					t.Errorf("GetShipment = %+v, %v after %s; expected the holder %s", shipment, err, step.payload, step.holder)
				}
			})
		}
		group.Wait()
	}
	if searchCount := source.searchCount.Load(); searchCount != 1 {
		t.Errorf("the view searched %d times, expected once", searchCount)
	}
}

func TestFailedHistoryReadGivesNotReadyAndDelaysNoOtherParty(t *testing.T) {
	source := &interceptedSource{Source: memorysource.NewShard(logtest.NewLog(t))}
	appendFormerParcel(source.Log.Admin, "carrier")
	source.Log.Admin.AppendEvent("loaded", "box", `{"holder":"importer"}`)
	source.isDown.Store(true)
	v := openView(t, source.Source, source)
	if shipment, _, err := GetShipment(t.Context(), v, viewtest.Shard, "parcel", 0); entry.GetCode(err) != entry.CodeNotReady {
		t.Errorf("GetShipment = %+v, %v; expected not_ready", shipment, err)
	}
	if page, err := ListHoldings(t.Context(), v, viewtest.Shard, "carrier", 0, 5); entry.GetCode(err) != entry.CodeNotReady {
		t.Errorf("the carrier's page is %+v, %v; expected not_ready", page, err)
	}
	if page, err := ListHoldings(t.Context(), v, viewtest.Shard, "importer", 0, 5); err != nil || len(page.Keys) != 1 {
		t.Errorf("the importer's page is %+v, %v; expected box", page, err)
	}
	source.isDown.Store(false)
	if page, err := ListHoldings(t.Context(), v, viewtest.Shard, "carrier", 0, 5); err != nil || fmt.Sprint(page.Keys) != "[parcel]" {
		t.Errorf("the carrier's page is %+v, %v after the outage; expected parcel", page, err)
	}
}

func TestErasedMarkerLeavesTheCacheAndTheIndexesDuringAnOutage(t *testing.T) {
	const marker = "planted-marker"
	for _, erasesKey := range []bool{false, true} {
		for _, isExpired := range []bool{false, true} {
			source := &interceptedSource{Source: memorysource.NewShard(logtest.NewLog(t))}
			admin := source.Log.Admin
			position := appendFormerParcel(admin, marker)
			if isExpired {
				expireKeys(source.Log, "container")
			}
			v := openView(t, source.Source, source)
			testutil.Must(ListHoldings(t.Context(), v, viewtest.Shard, marker, 0, 5))
			if locations := findMarker(t.Context(), v, marker); len(locations) < 2 {
				t.Fatalf("the marker is in %v before its erasure, expected an index and the cache", locations)
			}
			if source.isDown.Store(true); erasesKey {
				position = admin.EraseKey("container")
			} else {
				position = admin.EraseEvent("container", position, 0)
			}
			source.Publish()
			testutil.Must(v.Get(t.Context(), viewtest.Shard, nil, position))
			requireNoMarker(t, v, marker)
		}
	}
}

func TestErasedKeyLeavesTheIndexesWithoutAQuery(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		c := newTester(t)
		c.Append("marker", "loaded", `{"holder":"carrier"}`)
		var state *keyIndex
		testutil.Must(view.ReadDerived(t.Context(), c.View, string(holderIndex), view.Positions{viewtest.Shard: 0}, func() *keyIndex {
			state = newKeyIndex(c.View, holderIndex, view.Positions{viewtest.Shard: 0})
			return state
		})).Release()
		c.EraseKey("marker")
		time.Sleep(time.Second)
		if synctest.Wait(); state.tree.GetOwnerCount() != 0 {
			t.Errorf("the index has %d keys, expected none", state.tree.GetOwnerCount())
		}
	})
}

func TestFactCacheEvictsTheEntryWithTheEarliestRead(t *testing.T) {
	var cache factCache
	for number := range byte(3) {
		cache.addRow(entry.KeyHash{number}, nil)
		cache.findState(factRequest{keyHash: entry.KeyHash{number}}, 0)
	}
	cache.findState(factRequest{keyHash: entry.KeyHash{0}}, 0)
	cache.resizeEntry(cache.entries[entry.KeyHash{2}], 0, maxFactCacheBytes-cache.entries[entry.KeyHash{0}].stateBytes-stateOverheadBytes/2)
	if cache.IsWatching(entry.KeyHash{1}) || cache.entryCount.Load() != 2 {
		t.Errorf("the cache has %d entries, expected all but the second", cache.entryCount.Load())
	}
	cache.OnEvent(entry.KeyHash{0}, &view.Event{Position: 1})
	if cache.OnErase(entry.KeyHash{0}); cache.entryCount.Load() != 0 || cache.byteCount != 0 {
		t.Errorf("the cache has %d entries and %d bytes, expected none", cache.entryCount.Load(), cache.byteCount)
	}
}

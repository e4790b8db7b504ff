package custody

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
)

// joinedShards are three shards in memory.
type joinedShards []*countingSource

func newJoinedShards(t testutil.TB) (shards joinedShards) {
	first := logtest.NewLog(t)
	for _, log := range []*logtest.Log{first, first.Country.CreateShard("nl/ams"), first.Country.CreateShard("nl/vli")} {
		shards = append(shards, &countingSource{Source: memorysource.NewShard(log), onSearch: func() {}})
	}
	return shards
}

func (s joinedShards) publishEntries() view.Positions {
	positions := view.Positions{}
	for _, source := range s {
		source.Publish()
		positions[source.Log.Name] = source.Log.GetPosition()
	}
	return positions
}

func (s joinedShards) openView() *view.View {
	s.publishEntries()
	sources := map[entry.ShardName]viewsource.Source{}
	for _, source := range s {
		sources[source.Log.Name] = source
	}
	return testutil.Must(view.OpenSources(NewDefinition(), sources, view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute, IgnoreSnapshots: true}))
}

func (s joinedShards) newReader(source Source) *Reader {
	reader, positions := &Reader{Source: source}, s.publishEntries()
	for _, shard := range s {
		reader.Queries = append(reader.Queries, Query{Shard: shard.Log.Name, MinPosition: positions[shard.Log.Name]})
	}
	return reader
}

func expireKeys(log *logtest.Log, keys ...string) {
	for _, key := range keys {
		log.Admin.AppendEvent("delivered", key, `{}`)
	}
	log.AdvanceClock(2 * day)
	log.AppendCheckpoint()
}

// getHolders returns the holder of each of modelKeys in a new view, which has no index of expired rows.
func (s joinedShards) getHolders(ctx context.Context) map[string]string {
	v, holders := s.openView(), map[string]string{}
	defer func() { _ = v.Close() }()
	for _, key := range modelKeys {
		if shipment := testutil.Must(s.newReader(viewSource{v}).GetShipment(ctx, key)); shipment != nil {
			holders[key] = shipment.Holder
		}
	}
	return holders
}

// changingSource calls change before or after each call of ListExpiredCandidates.
type changingSource struct {
	viewSource
	change   func()
	isBefore bool
}

func (s changingSource) ListExpiredCandidates(ctx context.Context, minPositions view.Positions, party string) (ExpiredCandidates, error) {
	if s.isBefore {
		s.change()
	}
	defer s.change()
	return s.viewSource.ListExpiredCandidates(ctx, minPositions, party)
}

func TestHoldingsOfJoinedShardsMatchTheirHistories(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		shards, m := newJoinedShards(t), &custodyMachine{hasRelations: true}
		v := shards.openView()
		defer func() { _ = v.Close() }()
		var erasures []func()
		for range 8 {
			log, o := shards[rapid.IntRange(0, len(shards)-1).Draw(t, "shard")].Log, m.drawOccurrence(t)
			action := rapid.SampledFrom([]string{"deliver", "deliver", "deliver", "repeat", "withdraw", "erase"}).Draw(t, "action")
			if action == "repeat" || action == "withdraw" {
				o = rapid.SampledFrom(m.occurrences).Draw(t, "occurrence")
			}
			var events []entry.Event
			for _, event := range mapOccurrence(o, action == "withdraw") {
				events = append(events, log.Admin.NewEvent(event.Type, event.Key, string(event.Payload)))
			}
			position := log.Admin.AppendEvents(events...)
			for index, event := range events {
				erasures = append(erasures, func() { log.Admin.EraseEvent(string(event.Key), position, index) }, func() { log.Admin.EraseKey(string(event.Key)) })
			}
			if action == "erase" {
				rapid.SampledFrom(erasures).Draw(t, "erasure")()
			}
			for _, key := range rapid.Permutation(modelKeys).Draw(t, "keys")[rapid.IntRange(0, len(modelKeys)).Draw(t, "keptCount"):] {
				log.Admin.AppendEvent("delivered", key, `{}`)
			}
			shards[rapid.IntRange(0, len(shards)-1).Draw(t, "scanShard")].Log.Admin.AppendEvent("scanned", rapid.SampledFrom(modelKeys).Draw(t, "key"), `{}`)
			shards.compareHoldings(t, v, log)
		}
	})
}

// compareHoldings lists the holdings of each party, and expires the ended rows of log during the first call.
func (s joinedShards) compareHoldings(t *rapid.T, v *view.View, log *logtest.Log) {
	earlierHolders, holders := s.getHolders(t.Context()), map[string]string(nil)
	source := changingSource{viewSource{v}, sync.OnceFunc(func() {
		expireKeys(log)
		testutil.Must(v.Get(t.Context(), log.Name, nil, s.publishEntries()[log.Name]))
		holders = s.getHolders(t.Context())
	}), rapid.Bool().Draw(t, "isBefore")}
	for _, party := range append([]string{rapid.SampledFrom(modelParties).Draw(t, "party")}, modelParties...) {
		holdings := testutil.Must(s.newReader(source).ListHoldings(t.Context(), party, "", 0))
		for _, key := range modelKeys {
			if isListed := slices.Contains(holdings.Keys, key); isListed != (holders[key] == party) && isListed != (earlierHolders[key] == party) {
				t.Fatalf("%s holds %v; the holders were %v before the call and %v after it", party, holdings.Keys, earlierHolders, holders)
			}
		}
		earlierHolders = holders
		expected := slices.DeleteFunc(slices.Clone(modelKeys), func(key string) bool { return holders[key] != party })
		request := PageRequest{Party: party, MaxCount: len(modelKeys)}
		if page := testutil.Must(ListJoinedHoldings(t.Context(), v, s.publishEntries(), request)); !slices.Equal(page.Keys, expected) {
			t.Fatalf("the index of all shards lists %v for %s, expected %v", page.Keys, party, expected)
		}
	}
}

func TestQueriesOfJoinedShardsSearchOnlyForNewKeys(t *testing.T) {
	shards := newJoinedShards(t)
	for index, source := range shards {
		expireKeys(source.Log, "ended")
		source.Log.Admin.AppendEvent("loaded", modelKeys[index], `{"holder":"carrier"}`)
	}
	v := shards.openView()
	defer func() { _ = v.Close() }()
	for callIndex := range 2 {
		holdings := testutil.Must(shards.newReader(viewSource{v}).ListHoldings(t.Context(), "carrier", "", 0))
		shipment := testutil.Must(shards.newReader(viewSource{v}).GetShipment(t.Context(), modelKeys[0]))
		if !slices.Equal(holdings.Keys, modelKeys[:len(shards)]) || shipment.Holder != "carrier" {
			t.Errorf("Keys = %v and Holder = %q, expected one key of each shard and carrier", holdings.Keys, shipment.Holder)
		}
		for _, source := range shards {
			if searchCount := source.searchCount.Swap(0); callIndex != 0 && searchCount != 0 {
				t.Errorf("the second queries searched %s %d times, expected 0", source.Log.Name, searchCount)
			}
		}
	}
}

func TestJoinIndexDropsErasedAndUnneededKeys(t *testing.T) {
	shards := newJoinedShards(t)
	for _, key := range []string{"erased", "ended"} {
		shards[0].Log.Admin.AppendEvent("delivered", key, `{"holder":"carrier"}`)
		shards[1].Log.Admin.AppendEvent("scanned", key, `{}`)
	}
	expireKeys(shards[0].Log)
	v := shards.openView()
	defer func() { _ = v.Close() }()
	requireCandidates := func(expected ...string) {
		t.Helper()
		candidates := testutil.Must(ListExpiredCandidates(t.Context(), v, shards.publishEntries(), "carrier"))
		if slices.Sort(candidates.Keys); !slices.Equal(candidates.Keys, expected) {
			t.Errorf("Keys = %v, expected %v", candidates.Keys, expected)
		}
	}
	requireCandidates("ended", "erased")
	shards[0].Log.Admin.EraseKey("erased")
	requireCandidates("ended")
	expireKeys(shards[1].Log, "ended", "erased")
	requireCandidates()
	index := testutil.Must(readKeyIndex(t.Context(), v, candidateIndex, shards.publishEntries()))
	defer index.Release()
	if count := index.State.tree.GetOwnerCount(); count != 0 {
		t.Errorf("the index has %d elements, expected 0", count)
	}
}

func TestHandOversWithEqualOrdersGiveOneHolderInAnyOrderOfShards(t *testing.T) {
	shards := newJoinedShards(t)[1:]
	for index, source := range shards {
		source.Log.Admin.AppendEvent("loaded", "box", formatHolder(modelParties[index], "2020-01-01T00:00:00Z"))
	}
	v := shards.openView()
	defer func() { _ = v.Close() }()
	for range 2 {
		holder := testutil.Must(shards.newReader(viewSource{v}).GetShipment(t.Context(), "box")).Holder
		if page := testutil.Must(ListJoinedHoldings(t.Context(), v, shards.publishEntries(), PageRequest{Party: holder, MaxCount: 1})); len(page.Keys) != 1 {
			t.Errorf("get names %s with %s first, whose holdings are %v", holder, shards[0].Log.Name, page.Keys)
		}
		slices.Reverse(shards)
	}
}

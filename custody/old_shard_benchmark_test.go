package custody

import (
	"flag"
	"fmt"
	"log/slog"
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

var oldShardKeyCount = flag.Int("old-shard-keys", 500_000, "the number of expired keys, and of live ones, in BenchmarkOldShard")

// canonicalSource is a shard that has never existed at feature level 1.
type canonicalSource struct{ *memorysource.Source }

func (canonicalSource) MayHaveUnlistedSpellings() bool { return false }

// BenchmarkOldShard times a shard whose first keys have expired, each after one event.
func BenchmarkOldShard(b *testing.B) {
	const eventsPerEntry, entriesPerCheckpoint = 250, 40
	source, keyCount := canonicalSource{memorysource.NewShard(logtest.NewLog(b))}, *oldShardKeyCount
	formatKey := func(number int) string {
		return epcis.NormalizeIdentifier(fmt.Sprintf("urn:epc:id:sscc:4012345.%010d", number))
	}
	for first := 0; first < 2*keyCount; first += eventsPerEntry {
		events := make([]entry.Event, eventsPerEntry)
		for index := range events {
			events[index] = source.Log.Admin.NewEvent([]string{"delivered", "loaded"}[first/keyCount], formatKey(first+index), `{"holder":"carrier"}`)
		}
		if source.Log.Admin.AppendEvents(events...); first/eventsPerEntry%entriesPerCheckpoint == 0 {
			source.Log.AdvanceClock(2 * day)
			source.Log.AppendCheckpoint()
		}
	}
	openView := func(b *testing.B, definition view.Definition) *view.View {
		v := testutil.Must(view.OpenSources(definition, map[entry.ShardName]viewsource.Source{viewtest.Shard: source},
			view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Hour}))
		testutil.Must(v.Get(b.Context(), viewtest.Shard, nil, source.Log.GetPosition()))
		return v
	}
	for _, tracksRemovedKeys := range []bool{false, true} {
		b.Run(fmt.Sprint("replay/tracks=", tracksRemovedKeys), func(b *testing.B) {
			definition := NewDefinition()
			definition.TracksRemovedKeys = tracksRemovedKeys
			for b.Loop() {
				testutil.RequireNoError(b, openView(b, definition).Close())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(2*keyCount*b.N), "ns/event")
		})
	}
	v := openView(b, NewDefinition())
	b.Cleanup(func() { _ = v.Close() })
	b.Run("get", func(b *testing.B) {
		keys := make([]string, 1<<16)
		for index := range keys {
			keys[index] = formatKey(keyCount + index*7919%keyCount)
		}
		for index := 0; b.Loop(); index++ {
			if shipment, _, err := GetShipment(b.Context(), v, viewtest.Shard, keys[index%len(keys)], 0); shipment == nil {
				b.Fatalf("GetShipment returned no shipment; error: %v", err)
			}
		}
	})
	b.Run("holdings", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			started := openView(b, NewDefinition())
			b.StartTimer()
			testutil.Must(ListHoldings(b.Context(), started, viewtest.Shard, "nobody", 0, 10))
			testutil.RequireNoError(b, started.Close())
		}
		b.ReportMetric(float64(b.Elapsed())/float64(keyCount*b.N), "ns/row")
	})
}

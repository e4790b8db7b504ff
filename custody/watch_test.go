package custody

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

// steppedWatcher reads only after a wakeup, without waiting for one, so a missing term fails a test at once.
type steppedWatcher struct {
	*watcher
	previous *watchAnswer
	// received and receivedKeys are the result of all updates.
	received     *Shipment
	receivedKeys map[string]bool
}

// startWatchers returns one watcher of each of modelKeys and modelParties.
func startWatchers(t *rapid.T, v *view.View, positions view.Positions) (watchers []*steppedWatcher) {
	addWatcher := func(options WatchOptions) {
		w := testutil.Must(newWatcher(t.Context(), v, slices.Sorted(maps.Keys(positions)), options))
		w.shards[0].wakeWatcher()
		watchers = append(watchers, &steppedWatcher{watcher: w, receivedKeys: map[string]bool{}})
	}
	for _, key := range modelKeys {
		addWatcher(WatchOptions{Key: key})
	}
	for _, party := range modelParties {
		addWatcher(WatchOptions{Party: party})
	}
	return watchers
}

// requireCurrentState compares the result of the pending updates with a new query at positions.
func (w *steppedWatcher) requireCurrentState(t *rapid.T, positions view.Positions) {
	testutil.Must(w.view.ReadAt(t.Context(), positions, func(*view.Reader) error { return nil }))
	testutil.RequireNoError(t, w.checkShards(t.Context(), w.hasUntrackedInput))
	for len(w.wakeups) != 0 {
		answer := testutil.Must(w.readAnswer(t.Context(), <-w.wakeups))
		answer.setPrevious(w.previous)
		update := answer.newUpdate(w.previous)
		if w.previous = answer; update.Kind == UpdateChanged && len(update.AddedKeys)+len(update.RemovedKeys) == 0 && reflect.DeepEqual(update.Shipment, w.received) {
			t.Fatalf("the watcher of %+v got an update without a change", w.options)
		} else if update.Kind != "" {
			w.received = update.Shipment
		}
		for _, key := range slices.Concat(update.AddedKeys, update.RemovedKeys) {
			if w.receivedKeys[key] = !w.receivedKeys[key]; !w.receivedKeys[key] {
				delete(w.receivedKeys, key)
			}
		}
	}
	reader := &Reader{Source: viewSource{w.view}, OmitsSelfAssigned: w.reader.OmitsSelfAssigned}
	for _, shard := range slices.Sorted(maps.Keys(positions)) {
		reader.Queries = append(reader.Queries, Query{Shard: shard, MinPosition: positions[shard]})
	}
	if w.options.Key != "" {
		if expected := testutil.Must(reader.GetShipment(t.Context(), w.options.Key)); !reflect.DeepEqual(w.received, expected) {
			t.Fatalf("the watcher of %s has\n%+v; expected\n%+v", w.options.Key, w.received, expected)
		}
	} else if actual, expected := slices.Sorted(maps.Keys(w.receivedKeys)), testutil.Must(reader.ListHoldings(t.Context(), w.options.Party, "", 0)).Keys; !slices.Equal(actual, expected) {
		t.Fatalf("the watcher of %s has %v, expected %v", w.options.Party, actual, expected)
	}
}

func TestWatchersMatchQueries(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := newCustodyMachine(t, NewDefinition(), true, rapid.Bool().Draw(t, "hasExpiry"))
		watchers := startWatchers(t, m.views[0], view.Positions{viewtest.Shard: 0})
		actions := []func(*rapid.T){m.deliverNew, m.deliverAgain, m.eraseDelivery, m.appendSnapshot, m.appendTypes, m.deliverWithoutTime}
		for range 12 {
			if len(m.deliveries) == 0 {
				m.deliverNew(t)
			} else {
				actions[rapid.IntRange(0, len(actions)-1).Draw(t, "actionIndex")](t)
			}
			m.Publish()
			for _, w := range watchers {
				w.requireCurrentState(t, view.Positions{viewtest.Shard: m.Log.GetPosition()})
			}
		}
	})
}

func TestWatchersOfSeveralShardsMatchQueries(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		shards := newJoinedShards(t)[:2]
		v := shards.openView()
		defer func() { _ = v.Close() }()
		watchers := startWatchers(t, v, shards.publishEntries())
		for step := range 12 {
			log, key := shards[rapid.IntRange(0, 1).Draw(t, "shard")].Log, rapid.SampledFrom(modelKeys).Draw(t, "key")
			eventTime := fmt.Sprintf(`"eventTime":"2025-01-%02dT00:00:00Z"`, step+1)
			switch action := rapid.SampledFrom([]string{"hand over", "ADD", "hand over", "ADD", "DELETE", "customs_hold", "scanned", "erase", "expire"}).Draw(t, "action"); action {
			case "hand over":
				log.Admin.AppendEvent("moved", key, fmt.Sprintf(`{"holder":%q,%s}`, rapid.SampledFrom(modelParties).Draw(t, "party"), eventTime))
			case "ADD", "DELETE":
				parent := rapid.SampledFrom(modelKeys).Draw(t, "parent")
				for _, row := range []string{parent, key} {
					log.Admin.AppendEvent("packing", row, fmt.Sprintf(`{%s,%s}`, formatPacking(action, parent, key), eventTime))
				}
			case "erase":
				log.Admin.EraseKey(key)
			case "expire":
				expireKeys(log, key)
			default:
				log.Admin.AppendEvent(action, key, `{}`)
			}
			positions := shards.publishEntries()
			for _, w := range watchers {
				w.requireCurrentState(t, positions)
			}
		}
	})
}

func TestWatchersOfPartiesMatchQueries(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		shards := newJoinedShards(t)[:1]
		log := shards[0].Log
		writers := []*logtest.Writer{log.Admin}
		for _, party := range modelParties {
			writers = append(writers, log.Admin.Delegate(entry.Grant{Subject: party, Party: party, Permissions: entry.PermissionAppend}))
		}
		v := shards.openView()
		defer func() { _ = v.Close() }()
		watchers := startWatchers(t, v, shards.publishEntries())
		for _, w := range watchers {
			w.reader.OmitsSelfAssigned = true
		}
		for range 16 {
			log.AdvanceClock(time.Second)
			writer, key := writers[rapid.IntRange(0, len(writers)-1).Draw(t, "writerIndex")], rapid.SampledFrom(modelKeys).Draw(t, "key")
			eventTime := fmt.Sprintf(`"eventTime":"2025-01-%02dT00:00:00Z"`, rapid.IntRange(1, 9).Draw(t, "day"))
			switch action := rapid.SampledFrom([]string{"hand over", "ADD", "hand over", "ADD", "DELETE", "customs_hold", "erase"}).Draw(t, "action"); action {
			case "hand over":
				writer.AppendEvent("moved", key, fmt.Sprintf(`{"holder":%q,%s}`, rapid.SampledFrom(modelParties).Draw(t, "party"), eventTime))
			case "ADD", "DELETE":
				parent := rapid.SampledFrom(modelKeys).Draw(t, "parent")
				for _, row := range []string{parent, key} {
					writer.AppendEvent("packing", row, fmt.Sprintf(`{%s,%s}`, formatPacking(action, parent, key), eventTime))
				}
			case "erase":
				log.Admin.EraseKey(key)
			default:
				log.Admin.AppendEvent(action, key, `{}`)
			}
			shards.publishEntries()
			for _, w := range watchers {
				w.requireCurrentState(t, view.Positions{viewtest.Shard: log.GetPosition()})
			}
		}
	})
}

// pullUpdates returns a function that waits for the next update of a watch.
func (c custodyTester) pullUpdates(options WatchOptions) (getUpdate func() Update, stop func()) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	next, stop := iter.Pull2(Watch(ctx, c.View, view.Positions{viewtest.Shard: 0}, options))
	c.t.Cleanup(cancel)
	c.t.Cleanup(stop)
	return func() Update {
		c.t.Helper()
		update, err, _ := next()
		testutil.RequireNoError(c.t, err)
		return update
	}, stop
}

func (c custodyTester) getWatchSet() *watchSet {
	return &testutil.Must(getCurrentIndex(c.t.Context(), c.View, viewtest.Shard, 0)).watches
}

func TestSlowWatcherGetsOnlyTheLatestState(t *testing.T) {
	for _, options := range []WatchOptions{{Key: "box"}, {Party: "carrier"}} {
		c := newTester(t)
		getSlowUpdate, stopSlowWatch := c.pullUpdates(options)
		if update := getSlowUpdate(); update.Kind != UpdateCurrent || update.Shipment != nil || len(update.AddedKeys) != 0 {
			t.Fatalf("the first update is %+v, expected an empty state", update)
		}
		// Each call waits for the view, while the caller of Watch does not run.
		for index := range 500 {
			c.Append("box", "moved", fmt.Sprintf(`{"holder":"carrier","index":%d}`, index))
		}
		c.Append("erased", "moved", `{"holder":"carrier"}`)
		c.EraseKey("erased")
		c.EraseEvent("box", c.Append("box", "moved", `{"holder":"erased"}`), 0)
		// A later watch of the same topic starts with a new read, which the slow one also gets.
		getLaterUpdate, stopLaterWatch := c.pullUpdates(options)
		for kind, update := range map[UpdateKind]Update{UpdateCurrent: getLaterUpdate(), UpdateChanged: getSlowUpdate()} {
			isLatest := slices.Equal(update.AddedKeys, []string{"box"}) || update.Shipment != nil && update.Shipment.Holder == "carrier" && update.Shipment.EventCount == 500
			if update.Kind != kind || !isLatest {
				t.Errorf("the update is %+v with %+v, expected the state after the erasures as %s", update, update.Shipment, kind)
			}
		}
		stopSlowWatch()
		if c.EraseKey("box"); getLaterUpdate().Kind != UpdateChanged {
			t.Error("the remaining watch has missed the erasure")
		}
		stopLaterWatch()
		testutil.WaitUntil(t, "the ended watches have no terms", c.getWatchSet().isEmpty)
	}
}

func TestWatchEndsWithItsContextOrItsView(t *testing.T) {
	t.Parallel()
	v := newJoinedShards(t).openView()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	requireError := func(ctx context.Context, stop func(), isExpected func(error) bool) {
		for _, err := range Watch(ctx, v, view.Positions{viewtest.Shard: 0}, WatchOptions{Key: "box"}) {
			if err == nil {
				stop()
			} else if !isExpected(err) {
				t.Errorf("the watch has ended with the unexpected error %v", err)
			}
		}
	}
	requireError(ctx, cancel, func(err error) bool { return errors.Is(err, context.Canceled) })
	requireError(t.Context(), func() { _ = v.Close() }, func(err error) bool { return entry.GetCode(err) == entry.CodeClosed })
}

// Watches start and end while the key changes, so that topics are created, joined and removed concurrently.
func TestEachWatchStartsAtItsMinimumPosition(t *testing.T) {
	c := newTester(t)
	var group sync.WaitGroup
	defer group.Wait()
	for range 300 {
		position := c.Append("box", "moved", `{}`)
		group.Go(func() {
			for update, err := range Watch(t.Context(), c.View, view.Positions{viewtest.Shard: position}, WatchOptions{Key: "box"}) {
				if err != nil || update.Shipment == nil || update.Shipment.LastPosition < position {
					t.Errorf("the first update is %+v with the error %v, expected the event at position %d", update, err, position)
				}
				break
			}
		})
	}
}

func TestWatchFollowsEverySpelling(t *testing.T) {
	const link, urn = "https://id.gs1.org/00/106141412345678908", "urn:epc:id:sscc:0614141.1234567890"
	c := newTester(t)
	c.Append(link, "moved", `{"holder":"carrier"}`)
	getShipment, _ := c.pullUpdates(WatchOptions{Key: link})
	getHoldings, _ := c.pullUpdates(WatchOptions{Party: "carrier"})
	getShipment()
	getHoldings()
	for _, keys := range [][]string{{urn, link}, {link, urn}} {
		position := c.Append(keys[0], "scanned", `{}`)
		if update := getShipment(); update.Shipment.LastPosition != position || update.Shard != viewtest.Shard || update.Positions[update.Shard] != position {
			t.Errorf("the update is %+v, expected position %d", update, position)
		}
		if update := getHoldings(); !slices.Equal(slices.Concat(update.AddedKeys, update.RemovedKeys), keys) {
			t.Errorf("the update is %+v, expected %s in place of %s", update, keys[0], keys[1])
		}
	}
}

func TestWatchRefusesBadOptionsAndExcessTerms(t *testing.T) {
	c := newTester(t)
	c.getWatchSet().termCount.Store(maxWatchTermCount - 1)
	for options, expected := range map[WatchOptions]entry.Code{{}: entry.CodeInvalidArgument, {Key: "a", Party: "b"}: entry.CodeInvalidArgument, {Key: "a"}: entry.CodeOverloaded} {
		for _, err := range Watch(t.Context(), c.View, view.Positions{viewtest.Shard: 0}, options) {
			if entry.GetCode(err) != expected {
				t.Fatalf("a watch of %+v has the error %v, expected %s", options, err, expected)
			}
		}
	}
	testutil.WaitUntil(t, "the refused watch has no terms", func() bool { return c.getWatchSet().termCount.Load() == maxWatchTermCount-1 })
}

// BenchmarkWatchers measures the time from before an append to the update, with 10,000 watchers of topicCount keys, or parties that hold holdingCount keys each.
func BenchmarkWatchers(b *testing.B) {
	const watcherCount = 10_000
	for _, size := range []struct{ topicCount, holdingCount int }{{watcherCount, 0}, {100, 0}, {1, 0}, {watcherCount, 20}, {100, 1000}, {1, 100_000}} {
		b.Run(fmt.Sprintf("%+v", size), func(b *testing.B) {
			tester, receipts := viewtest.New(b, NewDefinition()), make(chan time.Time, watcherCount)
			ctx, cancel := context.WithCancel(b.Context())
			var group sync.WaitGroup
			defer group.Wait()
			defer cancel()
			for topic := range size.topicCount {
				var events []entry.Event
				for index := range size.holdingCount {
					events = append(events, entry.NewEvent("moved", fmt.Append(nil, "crate", topic, "-", index), fmt.Appendf(nil, `{"holder":"%d"}`, topic)))
				}
				for part := range slices.Chunk(events, 100) {
					tester.AppendEvents(viewtest.DefaultSubject, part...)
				}
			}
			for index := range watcherCount {
				options := WatchOptions{Party: fmt.Sprint(index % size.topicCount)}
				if size.holdingCount == 0 {
					options = WatchOptions{Key: "box" + options.Party}
				}
				group.Go(func() {
					for _, err := range Watch(ctx, tester.View, view.Positions{viewtest.Shard: 0}, options) {
						if receipts <- time.Now(); err != nil && ctx.Err() == nil {
							panic(err)
						}
					}
				})
			}
			for range watcherCount {
				<-receipts
			}
			var latencies []time.Duration
			for index := 0; b.Loop(); index++ {
				time.Sleep(time.Duration(watcherCount/size.topicCount) * 20 * time.Microsecond)
				topic, key, startTime := index%size.topicCount, fmt.Sprint("box", index), time.Now()
				if size.holdingCount == 0 {
					key = fmt.Sprint("box", topic)
				}
				tester.Append(key, "moved", fmt.Sprintf(`{"holder":"%d"}`, topic))
				for range watcherCount / size.topicCount {
					latencies = append(latencies, (<-receipts).Sub(startTime))
				}
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

package view

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// payloadIndex lists a row of reduceTrail under each of its payloads.
var payloadIndex = OrderedIndex{Name: "payloads", GetTerms: func(_, state []byte) ([]string, error) {
	if bytes.Contains(state, []byte("bad")) {
		return nil, errors.New("bad payload")
	}
	return strings.Split(string(state), ";"), nil
}}

// applyEntries returns once v has all entries, and no row is pending.
func (f *fixture) applyEntries(t *rapid.T, v *testView) {
	f.Publish()
	testutil.Must(v.ReadAt(t.Context(), Positions{testShard: f.Log.GetPosition()}, func(*Reader) error { return nil }))
}

func TestVersionsScansAndOrderedIndexesMatchModel(t *testing.T) {
	keys, payloads := []string{"a", "b", "c", "d"}, []string{"x", "y", "z"}
	type pinnedModel struct {
		version *Version
		// states lacks the keys that an erasure or expiry has named since.
		states map[string]string
	}
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		v, pins := f.openView(f.Source, Options{}), []pinnedModel(nil)
		getState := func(key string) string {
			return string(testutil.Must(v.Get(t.Context(), testShard, []byte(key), f.Log.GetPosition())).State)
		}
		lastPositions := map[string]uint64{}
		for range 12 {
			key := rapid.SampledFrom(keys).Draw(t, "key")
			action := rapid.SampledFrom([]string{"append", "append", "append", "pin", "pin", "release", "erase key", "erase event", "expire"}).Draw(t, "action")
			switch {
			case action == "append":
				lastPositions[key] = f.admin.AppendEvent("scanned", key, rapid.SampledFrom(payloads).Draw(t, "payload"))
			case action == "pin":
				pin := pinnedModel{testutil.Must(v.PinVersion(t.Context(), Positions{testShard: f.Log.GetPosition()})), map[string]string{}}
				for _, key := range keys {
					pin.states[key] = getState(key)
				}
				pins = append(pins, pin)
			case action == "release" && len(pins) != 0:
				index := rapid.IntRange(0, len(pins)-1).Draw(t, "pin")
				pins[index].version.Release()
				pins = slices.Delete(pins, index, index+1)
			case action == "erase key":
				f.admin.EraseKey(key)
			case action == "erase event" && lastPositions[key] != 0:
				f.admin.EraseEvent(key, lastPositions[key], 0)
			case action == "expire":
				f.admin.AppendEvent("expiring", key, "x")
				f.Log.AdvanceClock(31 * day)
				f.Log.AppendCheckpoint()
			}
			f.applyEntries(t, v)
			for _, pin := range pins {
				if action == "expire" || strings.HasPrefix(action, "erase") {
					delete(pin.states, key)
				}
				comparePinnedRows(t, pin.version, pin.states, keys, getState)
			}
			states := map[string]string{}
			for _, key := range keys {
				if state := getState(key); state != "" {
					states[key] = state
				}
			}
			compareListedRows(t, v, states, rapid.SampledFrom(append(payloads, "")).Draw(t, "term"))
		}
		for _, pin := range pins {
			pin.version.Release()
		}
	})
}

// comparePinnedRows checks the rows in expected. Any other must be absent or current, so that it has no erased event.
func comparePinnedRows(t *rapid.T, version *Version, expected map[string]string, keys []string, getCurrent func(string) string) {
	for _, key := range keys {
		var row Row
		testutil.RequireNoError(t, version.ReadRows(t.Context(), func(reader *Reader) error {
			row = reader.Get(testShard, []byte(key))
			return nil
		}))
		if state, isExact := expected[key]; isExact && (string(row.State) != state || row.Position != version.GetPosition(testShard)) {
			t.Fatalf("%s is %q at position %d, expected %q at %d", key, row.State, row.Position, state, version.GetPosition(testShard))
		} else if !isExact && !strings.HasPrefix(getCurrent(key), string(row.State)) {
			t.Fatalf("%s is %q after its erasure or expiry, expected a prefix of %q", key, row.State, getCurrent(key))
		}
	}
}

// compareListedRows checks a scan, and unless term is empty its pages in payloadIndex.
func compareListedRows(t *rapid.T, v *testView, expected map[string]string, term string) {
	scanned := map[string]string{}
	for row, err := range v.ScanRows(t.Context(), testShard, 0) {
		testutil.RequireNoError(t, err)
		scanned[string(row.Key)] += string(row.State)
	}
	if !maps.Equal(scanned, expected) {
		t.Fatalf("the scan has %v, expected %v", scanned, expected)
	}
	var listed []string
	for page := (KeyPage{IsTruncated: term != "", Keys: []string{""}}); page.IsTruncated; listed = append(listed, page.Keys...) {
		page = testutil.Must(payloadIndex.ListKeys(t.Context(), v.View, testShard, term, page.Keys[0], 0, 1))
	}
	expectedKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool { return term == "" || !strings.Contains(expected[key], term) })
	if !slices.Equal(listed, expectedKeys) {
		t.Fatalf("the term %s lists %v, expected %v", term, listed, expectedKeys)
	}
}

func TestScanDelaysNoEntryAndReflectsOnePosition(t *testing.T) {
	const rowCount = 3 * rowsPerStep
	f := newFixture(t)
	appendToAll := func(payload string) (position uint64) {
		for start := 0; start < rowCount; start += rowsPerStep {
			var events []entry.Event
			for number := range rowsPerStep {
				events = append(events, f.admin.NewEvent("scanned", fmt.Sprint(start+number), payload))
			}
			position = f.admin.AppendEvents(events...)
		}
		f.Publish()
		return position
	}
	position, scannedCount := appendToAll("x"), 0
	v := f.openView(f.Source, Options{})
	for row, err := range v.ScanRows(t.Context(), testShard, position) {
		if scannedCount++; err != nil || string(row.State) != "x;" || row.Position != position {
			t.Fatalf("the scan has %+v, %v; expected x at position %d", row, err, position)
		} else if scannedCount%rowsPerStep == 1 {
			testutil.Must(v.Get(t.Context(), testShard, nil, appendToAll("y")))
		}
	}
	if versions := &v.shards.Load().byName[testShard].table.versions; scannedCount != rowCount || versions.byteCount != 0 || len(versions.rows) != 0 {
		t.Errorf("the scan has %d rows and leaves %d saved bytes, expected %d and 0", scannedCount, versions.byteCount, rowCount)
	}
}

func TestOrderedIndexFailsOnlyWhileARowHasNoTerms(t *testing.T) {
	f := newFixture(t)
	f.admin.AppendEvent("scanned", "good", "x")
	position := f.admin.AppendEvent("scanned", "other", "bad")
	f.Publish()
	v := f.openView(f.Source, Options{})
	if _, err := payloadIndex.ListKeys(t.Context(), v.View, testShard, "x", "", position, 5); err == nil || !strings.Contains(err.Error(), `"other"`) {
		t.Errorf("error = %v, expected one that names the key other", err)
	}
	position = f.admin.EraseKey("other")
	f.Publish()
	if page, err := payloadIndex.ListKeys(t.Context(), v.View, testShard, "x", "", position, 5); err != nil || !slices.Equal(page.Keys, []string{"good"}) {
		t.Errorf("the page is %+v, %v; expected good", page, err)
	}
	testutil.RequireNoError(t, v.Close())
	if _, err := payloadIndex.ListKeys(t.Context(), v.View, testShard, "x", "", position, 5); entry.GetCode(err) != entry.CodeClosed {
		t.Errorf("error = %v after Close, expected closed", err)
	}
}

func TestViewEndsTheFollowersWithTheEarliestQueries(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		const maxCount = 4 * maxFollowedRowFactor
		f := newFixture(t)
		f.admin.AppendEvent("scanned", "a", "x")
		f.Publish()
		v := f.openView(f.Source, Options{})
		for number := range 2*maxCount + 1 {
			index := OrderedIndex{Name: fmt.Sprint(number % (2 * maxCount)), GetTerms: payloadIndex.GetTerms}
			if page := testutil.Must(index.ListKeys(t.Context(), v.View, testShard, "x", "", f.Log.GetPosition(), 5)); len(page.Keys) != 1 {
				t.Fatalf("index %d lists %v, expected a", number, page.Keys)
			}
			time.Sleep(time.Second)
		}
		feedCount := 0
		if v.shards.Load().byName[testShard].table.feeds.visitFeeds(func(*changeFeed) { feedCount++ }); feedCount != maxCount {
			t.Errorf("the shard has %d feeds, expected %d", feedCount, maxCount)
		}
	})
}

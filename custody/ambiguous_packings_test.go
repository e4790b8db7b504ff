package custody

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

// reduceDays returns the rows after the EPCIS events of days, whose index is the day of their eventTime.
func reduceDays(t *testing.T, days [][]string) *Merger {
	states, position := map[string][]byte{}, uint64(1)
	for dayOfYear, events := range days {
		for _, members := range events {
			position++
			for event := range (custodyTester{t: t}).mapEPCIS(dayOfYear, members) {
				states[event.Key] = testutil.Must(reduceEvent(states[event.Key], &view.Event{
					Key: []byte(event.Key), Type: event.Type, Payload: event.Payload, Position: position, Timestamp: time.Unix(1<<31, 0),
				}))
			}
		}
	}
	merger := &Merger{FollowsQuantities: true}
	for key, state := range states {
		testutil.RequireNoError(t, merger.AddRows(StoredRows{Shard: viewtest.Shard, Rows: []StoredRow{{Key: key, State: state}}}))
	}
	return merger
}

// The model is the view itself on logs without declarations: one for each subset of the ambiguous events.
func TestAmbiguousEventsGiveAnAnswerThatHoldsForEachSubset(t *testing.T) {
	t.Parallel()
	keys := []string{"box", "urn:tote", "urn:crate"}
	candidates := []string{formatPacking("DELETE", "urn:tote", ""), formatPacking("DELETE", "urn:crate", ""), formatQuantityPacking("OBSERVE", "urn:tote", "")}
	for _, action := range []string{"ADD", "DELETE"} {
		candidates = append(candidates, formatPacking(action, "urn:tote", "box"), formatPacking(action, "urn:crate", "box"),
			formatPacking(action, "urn:crate", "urn:tote"), formatQuantityPacking(action, "urn:tote", formatKilograms(5)))
	}
	var holds []string
	for _, key := range keys {
		candidates = append(candidates, formatHandOver(key, "holder of "+key))
		holds = append(holds, fmt.Sprintf(`"type":"ObjectEvent","bizStep":"customs_hold","epcList":[%q]`, key))
	}
	rapid.Check(t, func(random *rapid.T) {
		days := [][]string{holds, {formatHandOver("box", "shipper")}, {formatPacking("ADD", "urn:tote", "box"), formatQuantityPacking("ADD", "urn:tote", formatKilograms(5))}}
		subsets := [][][]string{slices.Clone(days)}
		for _, members := range rapid.SliceOfN(rapid.SampledFrom(candidates), 3, 8).Draw(random, "events") {
			events, choices := []string{members}, [][]string{{members}}
			if len(subsets) < 9 && rapid.Bool().Draw(random, "isAmbiguous") {
				events = formatAmbiguousEvents(members)
				choices = [][]string{nil, events[:1], events[:2]}
			}
			var extended [][][]string
			for _, subset := range subsets {
				for _, choice := range choices {
					extended = append(extended, append(slices.Clone(subset), choice))
				}
			}
			days, subsets = append(days, events), extended
		}
		ambiguous := reduceDays(t, days)
		for _, subset := range subsets {
			model := reduceDays(t, subset)
			for _, key := range append([]string{lot}, keys...) {
				actual, expected := ambiguous.GetShipment(key), model.GetShipment(key)
				if actual.Holder != "" && actual.Holder != expected.Holder {
					random.Fatalf("the holder of %s is %q, and %q after the subset %q", key, actual.Holder, expected.Holder, subset[3:])
				}
				for _, hold := range expected.Holds {
					if !slices.ContainsFunc(actual.Holds, func(other Hold) bool { return other.Key == hold.Key }) {
						random.Fatalf("%s lacks the hold of %s, which it has after the subset %q", key, hold.Key, subset[3:])
					}
				}
			}
		}
	})
}

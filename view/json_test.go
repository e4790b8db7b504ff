package view

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

type nestedState struct{ Payloads []json.RawMessage }

func newNestedIndex() func() Index {
	return NewJSONIndex(func(*nestedState) []string { return []string{"term"} })
}

func newNestedArray(depth int) string {
	return strings.Repeat("[", depth) + strings.Repeat("]", depth)
}

func TestJSONReducerSkipsAnEventWhoseStateCannotBeDecoded(t *testing.T) {
	f := newFixture(t)
	f.definition.NewIndex = newNestedIndex()
	f.definition.Reduce = NewJSONReducer(func(state *nestedState, event *Event) error {
		state.Payloads = append(state.Payloads, event.Payload)
		return nil
	})
	for _, payload := range []string{"1", newNestedArray(9999), "2"} {
		f.admin.AppendEvent("plain", "k", payload)
	}
	if row := f.openView(f.Source, Options{}).getAtHead("k"); string(row.State) != `{"Payloads":[1,2]}` || row.SkippedCount != 1 {
		t.Errorf("the row has state %.50q and SkippedCount %d, expected the payloads 1 and 2, and 1", row.State, row.SkippedCount)
	}
}

func TestJSONIndexOmitsARestoredStateAboveTheMaximumDepth(t *testing.T) {
	index := newNestedIndex()().(*jsonIndex[nestedState])
	if index.OnChange(Change{NewState: []byte(`{"Payloads":` + newNestedArray(10_000) + "}")}); len(index.sets) != 0 {
		t.Errorf("the index has %d terms, expected none", len(index.sets))
	}
}

func TestIndexOfAStartedViewListsARowWhoseEventsAreAllErased(t *testing.T) {
	f := newFixture(t)
	f.definition.NewIndex, f.definition.ReduceErased = newNestedIndex(), true
	f.definition.Reduce = NewJSONReducer(func(*nestedState, *Event) error { return nil })
	f.admin.EraseEvent("k", f.admin.AppendEvent("plain", "k", "1"), 0)
	f.appendSnapshot(f.openAttesters()...)
	f.Compact()
	for _, options := range []Options{{}, {IgnoreSnapshots: true}} {
		rowCount := 0
		_, err := f.openView(f.Source, options).ReadAt(t.Context(), Positions{testShard: f.Log.GetPosition()}, func(reader *Reader) error {
			rowCount = len(slices.Collect(reader.FindRows(testShard, "term")))
			return nil
		})
		if err != nil || rowCount != 1 {
			t.Errorf("with IgnoreSnapshots %t, the index lists %d rows, expected 1; error: %v", options.IgnoreSnapshots, rowCount, err)
		}
	}
}

package view

import (
	"context"
	"iter"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

func TestKeyLeavesTheIndexWithItsLastEvent(t *testing.T) {
	t.Parallel()
	// With an empty payload, the erasure does not change the state.
	for _, payload := range []string{"", "content"} {
		f := newFixture(t)
		f.definition.ReduceErased = true
		f.definition.Reduce = func(_ []byte, event *Event) ([]byte, error) { return append([]byte(event.Type), event.Payload...), nil }
		position := f.admin.AppendEvent("plain", "k", payload)
		v := f.openView(f.Source, Options{})
		v.requireState("plain" + payload)
		f.admin.EraseEvent("k", position, 0)
		v.requireState("plain")
		_, err := v.ReadAt(t.Context(), Positions{f.Log.Name: 0}, func(reader *Reader) error {
			if index := reader.GetIndex(f.Log.Name).(*mirrorIndex); index.states["k"] != "" || index.wrongStateCount != 0 {
				t.Errorf("with payload %q the index is %+v, expected it to lack the key", payload, index)
			}
			return nil
		})
		testutil.RequireNoError(t, err)
	}
}

// unerasedSource serves the records in byPosition, like a replica that has not applied their tombstones.
type unerasedSource struct {
	viewsource.Source
	byPosition map[uint64]*client.Record
}

func (s unerasedSource) FindKeyRecords(ctx context.Context, keys [][]byte, to uint64) iter.Seq2[*client.Record, error] {
	return func(yield func(*client.Record, error) bool) {
		for record, err := range s.Source.FindKeyRecords(ctx, keys, to) {
			if err == nil && s.byPosition[record.Position] != nil {
				record = s.byPosition[record.Position]
			}
			if !yield(record, err) {
				return
			}
		}
	}
}

type payloadList []string

func (l *payloadList) AddEvent(event *Event) { *l = append(*l, string(event.Payload)) }
func (l *payloadList) EraseKey(uint64)       { *l = nil }

func TestHistoryOmitsErasedPayloadsThatAReplicaStillServes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	source := unerasedSource{f.Source, map[uint64]*client.Record{}}
	appendEvent := func(payload string) uint64 {
		position := f.admin.AppendEvent("plain", "k", payload)
		for record, err := range f.FindKeyRecords(t.Context(), [][]byte{[]byte("k")}, position) {
			testutil.RequireNoError(t, err)
			source.byPosition[position] = record
		}
		return position
	}
	appendEvent("erased with its key")
	f.admin.EraseKey("k")
	f.admin.EraseEvent("k", appendEvent("erased alone"), 0)
	position := appendEvent("kept")
	histories := testutil.Must(ReadHistories(t.Context(), f.openView(source, Options{}).View, f.Log.Name, []string{"k"}, position, func() *payloadList { return &payloadList{} }))
	if expected := (payloadList{"", "kept"}); !slices.Equal(*histories["k"], expected) {
		t.Errorf("the history has the payloads %q, expected %q", *histories["k"], expected)
	}
}

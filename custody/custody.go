// Package custody is the view that answers who holds a shipment, which customs holds are open on
// it, and what a party holds. It accepts events of any type, with any payload. docs/reference/custody.md
// has the rules.
package custody

import (
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/view"
)

// Name and Version identify the view's snapshots.
const (
	Name    = "custody"
	Version = 9
)

// NewDefinition returns the view's definition.
func NewDefinition() view.Definition {
	return view.Definition{
		Name:              Name,
		Version:           Version,
		Reduce:            reduceEvent,
		ReduceErased:      true,
		ReduceLinks:       true,
		GetRetention:      rules.GetRetention,
		MinRetention:      EndedRetention,
		IsPinned:          rules.HasLateFinalEvent,
		LocatePayload:     rules.LocateLastPayload,
		TracksRemovedKeys: true,
		NewIndex:          func() view.Index { return &index{fullRowFactCount: fullRowFactCount} },
	}
}

func reduceEvent(encoded []byte, event *view.Event) ([]byte, error) {
	return reduceWithLimit(encoded, event, MaxFactCount)
}

func reduceWithLimit(encoded []byte, event *view.Event, maxFactCount int) ([]byte, error) {
	return rules.Reduce(encoded, (*rules.Event)(event), maxFactCount)
}

package client

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// cloneWithCanonicalKeys returns a shallow copy of events, with the results of epcis.NormalizeKey.
func cloneWithCanonicalKeys(events []entry.Event) []entry.Event {
	events = slices.Clone(events)
	for index := range events {
		events[index].Key = epcis.NormalizeKey(events[index].Key)
	}
	return events
}

// hasNoncanonicalKey reports the refusal of an entry that an earlier release signed. A replica
// that has not learned of the feature level could still admit a delayed copy.
func hasNoncanonicalKey(result Result) bool {
	return entry.GetCode(result.Err) == entry.CodeNoncanonicalKey
}

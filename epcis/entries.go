package epcis

import (
	"iter"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Outbox IDs depend on where entries end, so these must not change.
const (
	// eventOverheadBytes allows for what an event adds to an entry beyond its source type, key and payload.
	eventOverheadBytes = 160
	// addedMemberBytes is the part of that for the members that narrowing adds.
	addedMemberBytes = 113
)

// LogEntry is the events of one entry to append.
type LogEntry struct {
	Events []entry.Event
	// SourceEvents identify the entry across versions, as in an outbox.
	SourceEvents []entry.Event
}

// MapEntries yields the results of MapEvent as one entry, or as several if they exceed an entry's limits.
func (document *Document) MapEntries(index int) iter.Seq[LogEntry] {
	return func(yield func(LogEntry) bool) {
		current, sizeBytes, hasSource := LogEntry{}, 0, false
		for mapped := range document.MapEvent(index) {
			payloadBytes := max(len(mapped.SourcePayload), len(mapped.Payload)-addedMemberBytes)
			eventBytes := len(mapped.SourceType) + len(mapped.SourceKey) + payloadBytes + eventOverheadBytes
			if len(current.Events) == entry.MaxEvents || (sizeBytes > 0 && sizeBytes+eventBytes > entry.MaxEntryBytes) {
				if !yield(current) {
					return
				}
				current, sizeBytes, hasSource = LogEntry{}, 0, false
			}
			current.Events, sizeBytes = append(current.Events, entry.Event{Type: mapped.Type, Key: []byte(mapped.Key), Payload: mapped.Payload}), sizeBytes+eventBytes
			// Stored outbox IDs omit supplements, so those identify only an entry that has nothing else.
			if hasSource = hasSource || !mapped.isSupplement; !mapped.isSupplement || !hasSource {
				current.SourceEvents = append(current.SourceEvents, entry.Event{Type: mapped.SourceType, Key: []byte(mapped.SourceKey), Payload: mapped.SourcePayload})
			}
		}
		yield(current)
	}
}

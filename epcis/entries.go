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

// EntrySize measures a stored entry as MapEntries does.
type EntrySize struct {
	eventCount, sizeBytes int
	// startsWithWholeEvent is meaningful for an entry of entry.MaxEvents events, whose first payload then lists all their keys.
	startsWithWholeEvent bool
}

// MeasureEntry counts each stub of events with the size of the last event that has a payload.
func MeasureEntry(events []entry.Event) EntrySize {
	size, stubCount, eventBytes := EntrySize{eventCount: len(events)}, 0, 0
	for index := range events {
		if event := &events[index]; event.IsStub() {
			stubCount++
		} else {
			eventBytes = len(event.Type) + len(event.Key) + len(event.Payload) + eventOverheadBytes
			size.sizeBytes += eventBytes
		}
	}
	size.sizeBytes += stubCount * eventBytes
	size.startsWithWholeEvent = len(events) > 0 && len(events[0].Payload) > eventBytes+entry.MaxEvents
	return size
}

// MayContinueIn reports whether MapEntries can have split one event into an entry of this size and the next one.
func (size EntrySize) MayContinueIn(next EntrySize) bool {
	// An event that exceeds an entry starts with its first key alone.
	if size.eventCount == 1 && next.eventCount == entry.MaxEvents {
		return !next.startsWithWholeEvent
	}
	// Half of the limit allows for stubs and source keys.
	return size.eventCount == entry.MaxEvents || size.sizeBytes+next.sizeBytes > entry.MaxEntryBytes/2
}

// isFull reports whether MapEntries can have ended an entry of this size before the end of its event.
func (size EntrySize) isFull() bool {
	return size.eventCount == entry.MaxEvents || size.sizeBytes > entry.MaxEntryBytes/4
}

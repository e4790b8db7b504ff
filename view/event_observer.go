package view

import (
	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// EventObserver is an Index that extends results of [ReadHistories]. Its methods are called before the commit of each entry, and exclude no reader.
type EventObserver interface {
	// OnPosition announces the next entry. If it returns false, the other methods are not called for that entry.
	OnPosition(position uint64) (isWatching bool)
	// IsWatching reports whether OnEvent is to receive an event of keyHash.
	IsWatching(keyHash entry.KeyHash) bool
	// OnEvent is like HistoryReducer.AddEvent.
	OnEvent(keyHash entry.KeyHash, event *Event)
}

// eventForwarder passes a table's records to its index, if that is an EventObserver.
type eventForwarder struct {
	observer EventObserver
	builder  rowBuilder
	keyHash  entry.KeyHash
}

func (f *eventForwarder) setIndex(index Index) {
	f.observer, _ = index.(EventObserver)
	f.builder = newForwardingBuilder(func(event *Event) { f.observer.OnEvent(f.keyHash, event) })
}

func (f *eventForwarder) forwardRecord(record *client.Record) {
	if f.observer == nil || !f.observer.OnPosition(record.Position) || record.Rejected != nil {
		return
	}
	for index := range record.Entry.Events {
		if event := &record.Entry.Events[index]; f.observer.IsWatching(event.KeyHash) {
			f.keyHash = event.KeyHash
			f.builder.addEvent(&snapshot.Row{}, record, index, event.ErasedBy == 0)
			f.builder.event = Event{}
		}
	}
}
